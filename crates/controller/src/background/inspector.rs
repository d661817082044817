//! Answers operators' questions about what is stored: one page, the space used, and whether all
//! of it is intact.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use silt_api::{Page, Scrub, Storage};
use silt_base::{Error, ErrorKind, Key, Lsn, Result, Shard};
use silt_log_client::scrub::{Check, FOLDERS};
use silt_objects::{
    Objects, classify, first_members_path, image_prefix, later_members_prefix, tenant_prefix,
    timeline_prefix,
};
use silt_wire::protocol::pages::ScrubReport;

use super::LONG_CALL;
use super::storage_size::add_size;
use crate::cluster::{READ_HEAD_START, Shards};
use crate::history::{History, Point};
use crate::rollback::members_object;
use crate::rows::{Row, Rows, Tenant, Timeline};

const SCRUBS_AT_ONCE: usize = 4;
const PROBLEMS_MAX: usize = 1000;

pub struct Inspector {
    pub rows: Rows,
    pub shards: Arc<Shards>,
    pub history: Arc<History>,
    pub objects: Objects,
}

impl Inspector {
    pub async fn page(&self, point: &Point, key: Key) -> Result<Page> {
        let (tenant, lsn) = (&point.timeline.tenant, point.position);
        let shard = Shard::of(key, tenant.shard_count);
        let ancestry = &self.history.ancestry(&point.timeline).await?;
        let read = self.shards.ask_any(tenant.id, shard, READ_HEAD_START, |server| async move {
            server.read(ancestry.subject(shard), lsn, vec![key], false).await
        });
        let page = read.await?.pages.pop().ok_or_else(|| Error::internal("an empty answer"))?;
        let key = silt_postgres::key::describe(key);
        let absent = || Error::not_found(format_args!("there is no page {key} at {lsn}"));
        let bytes = page.value.ok_or_else(absent)?.to_vec();
        let (records_replayed, layers_visited) = (page.records_replayed, page.layers_visited);
        Ok(Page { key, lsn, bytes, records_replayed, layers_visited })
    }

    pub async fn storage(&self, tenant: &Tenant) -> Result<Storage> {
        let import = tenant.owns_image.then(|| image_prefix(tenant.facts.image));
        let mut total = Storage::default();
        for prefix in import.into_iter().chain([tenant_prefix(tenant.facts.id)]) {
            total = add_size(&self.objects, &prefix, total).await?;
        }
        Ok(total)
    }

    pub async fn scrub(&self, tenant: &Tenant) -> Result<Scrub> {
        let mut total = Scrub::default();
        let image = silt_layers::scrub_image(&self.objects, tenant.facts.image).await;
        let image = image.map(|found| ScrubReport {
            objects: found.layers,
            bytes: found.bytes,
            problems: found.problems,
            reaches: found.reaches,
        });
        add(&mut total, "the image", as_report(image)?);

        // A restored catalog does not know of all uploads.
        let folders = self.objects.list_with_delimiter(Some(&tenant_prefix(tenant.facts.id))).await;
        let folders = &HashSet::<_>::from_iter(folders.map_err(classify)?.common_prefixes);
        let scrub = |timeline: Timeline| async move {
            let has_objects = folders.contains(&timeline_prefix(timeline.tenant.id, timeline.id));
            let log = match has_objects || timeline.membership.is_some() {
                true => self.scrub_log(&timeline).await?,
                false => ScrubReport::default(),
            };
            Ok::<_, Error>((timeline.id, log, self.scrub_timeline(&timeline, has_objects).await?))
        };
        let timelines = self.rows.scan(Timeline::of(tenant.facts.id));
        let mut scrubs = timelines.map_ok(scrub).try_buffer_unordered(SCRUBS_AT_ONCE).boxed();
        while let Some((timeline, log, reports)) = scrubs.try_next().await? {
            total.timelines += 1;
            add(&mut total, &format!("timeline {timeline}"), log);
            for (number, report) in reports.into_iter().enumerate() {
                add(&mut total, &format!("timeline {timeline}, shard {number}"), report);
            }
        }
        Ok(total)
    }

    /// Checks its archived WAL, its dates and the records of its acceptors.
    async fn scrub_log(&self, timeline: &Timeline) -> Result<ScrubReport> {
        let (tenant, id) = (timeline.tenant.id, timeline.id);
        let members: Check = |_, path, object| members_object::ending(path, &object).map(drop);
        let folders = FOLDERS.map(|(name, check)| (timeline_prefix(tenant, id).join(name), check));
        let mut objects = vec![(first_members_path(tenant, id), members)];
        for (folder, check) in
            folders.into_iter().chain([(later_members_prefix(tenant, id), members)])
        {
            let paths = silt_objects::list(&self.objects, &folder).await?;
            objects.extend(paths.into_iter().map(|path| (path, check)));
        }
        let note = silt_objects::deletion_note_path(tenant, Some(id));
        objects.retain(|(path, _)| *path != note);
        let mut report = ScrubReport::default();
        for (path, check) in objects {
            let object = async { self.objects.get(&path).await?.bytes().await };
            let object = match object.await.map_err(classify) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                object => object?,
            };
            report.objects += 1;
            report.bytes += object.len() as u64;
            report
                .problems
                .extend(check(id, &path, object).err().map(|it| format!("{path}: {it}")));
        }
        Ok(report)
    }

    /// A report for each shard, or none if the timeline has uploaded nothing or is on its way out.
    async fn scrub_timeline(
        &self,
        timeline: &Timeline,
        has_objects: bool,
    ) -> Result<Vec<ScrubReport>> {
        let uploads = self.history.uploads(timeline).await?;
        if !has_objects && uploads.shards.iter().all(|uploaded| *uploaded == timeline.start)
            || self.is_on_its_way_out(timeline).await?
        {
            return Ok(Vec::new());
        }
        let shards = Shard::all(timeline.tenant.shard_count).zip(uploads.shards);
        let scrubs = shards.map(|(shard, confirmed)| async move {
            as_report(self.scrub_shard(timeline, shard, confirmed).await)
        });
        let reports = futures::future::try_join_all(scrubs).await?;
        Ok(if self.is_on_its_way_out(timeline).await? { Vec::new() } else { reports })
    }

    async fn is_on_its_way_out(&self, timeline: &Timeline) -> Result<bool> {
        match self.rows.get(&timeline.key()).await? {
            Some(row) => self.history.is_unreachable(&row).await,
            None => Ok(true),
        }
    }

    async fn scrub_shard(
        &self,
        timeline: &Timeline,
        shard: Shard,
        confirmed: Lsn,
    ) -> Result<ScrubReport> {
        let ancestry = &self.history.ancestry(timeline).await?;
        let scrub =
            self.shards.ask_any(timeline.tenant.id, shard, LONG_CALL, |server| async move {
                server.with_timeout(LONG_CALL).scrub(ancestry.subject(shard)).await
            });
        let mut report = scrub.await?;
        if confirmed > report.reaches.max(timeline.start) {
            report.problems.push(format!("the manifest that reaches {confirmed} is missing"));
        }
        Ok(report)
    }
}

/// What is missing or damaged is a finding. Any other failure is the scrub's own.
fn as_report(outcome: Result<ScrubReport>) -> Result<ScrubReport> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::Damaged | ErrorKind::NotFound) => {
            Ok(ScrubReport { problems: vec![error.to_string()], ..ScrubReport::default() })
        }
        outcome => outcome,
    }
}

fn add(total: &mut Scrub, what: &str, report: ScrubReport) {
    total.objects += report.objects;
    total.bytes += report.bytes;
    total.problems.extend(report.problems.iter().map(|problem| format!("{what}: {problem}")));
    total.problems.truncate(PROBLEMS_MAX);
}

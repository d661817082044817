//! Checks that all that a tenant's branches can reach is in object storage and intact, and has page
//! servers repair what is not.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use silt_api::Scrub;
use silt_base::{Error, ErrorKind, Lsn, Result, Shard};
use silt_objects::Objects;
use silt_postgres::key::describe;
use silt_wire::protocol::pages::ScrubReport;

use super::LONG_CALL;
use crate::cluster::Shards;
use crate::history::History;
use crate::metrics::METRICS;
use crate::rows::{Damage, Owners, Row, Rows, TenantFacts, Timeline};

const SCRUBS_AT_ONCE: usize = 4;
const PROBLEMS_MAX: usize = 1000;

pub struct Scrubber {
    pub rows: Rows,
    pub shards: Arc<Shards>,
    pub history: Arc<History>,
    pub objects: Objects,
}

/// What was found, after this many repairs.
type Findings = (ScrubReport, u64);

impl Scrubber {
    /// Also records whether damage is left, for the alert.
    pub async fn scrub(&self, tenant: &TenantFacts, with_image: bool) -> Result<Scrub> {
        let mut total = Scrub::default();
        if with_image {
            add(&mut total, "the image", self.scrub_image(tenant).await?);
        }
        let scrub = |timeline: Timeline| async move {
            Ok::<_, Error>((timeline.id, self.scrub_timeline(&timeline).await?))
        };
        let timelines = self.rows.scan(Timeline::of(tenant.id));
        let mut scrubs = timelines.map_ok(scrub).try_buffer_unordered(SCRUBS_AT_ONCE).boxed();
        while let Some((timeline, reports)) = scrubs.try_next().await? {
            total.timelines += 1;
            for (number, report) in reports.into_iter().enumerate() {
                add(&mut total, &format!("timeline {timeline}, shard {number}"), report);
            }
        }
        METRICS.objects_repaired.inc_by(total.repaired);
        let (damage, is_sound) = (&Damage { tenant: tenant.id }, total.problems.is_empty());
        let record = self.rows.transact(|transaction| async move {
            let exists = transaction.get(&Owners::at(tenant.id)).await?.is_some();
            match transaction.get(&damage.key()).await? {
                Some(_) if is_sound => transaction.delete(damage.key()),
                None if !is_sound && exists => transaction.put(damage),
                _ => {}
            }
            Ok(())
        });
        record.await.map(|()| total)
    }

    async fn scrub_image(&self, tenant: &TenantFacts) -> Result<Findings> {
        let check = || async {
            let found = silt_layers::scrub_image(&self.objects, tenant.image).await;
            as_report(found.map(|found| ScrubReport {
                objects: found.layers,
                bytes: found.bytes,
                problems: found.problems,
                unreadable: found.unreadable,
                reaches: found.reaches,
            }))
        };
        let report = check().await?;
        match self.rows.first(&Timeline::of(tenant.id)).await? {
            Some(any) if !report.problems.is_empty() => {
                let shard = Shard { number: 0, count: self.shards.count(tenant.id).await? };
                let repaired = self.repair(&any, shard, true).await?;
                Ok((check().await?, repaired))
            }
            _ => Ok((report, 0)),
        }
    }

    /// A report for each shard, or none if the timeline has uploaded nothing or is on its way out.
    async fn scrub_timeline(&self, timeline: &Timeline) -> Result<Vec<Findings>> {
        let uploads = self.history.uploads(timeline).await?;
        if uploads.shards.iter().all(|uploaded| *uploaded == timeline.start)
            || self.is_on_its_way_out(timeline).await?
        {
            return Ok(Vec::new());
        }
        let shards = Shard::all(self.shards.count(timeline.tenant.id).await?);
        let shards = shards.map(|shard| (shard, uploads.of(shard)));
        let scrubs = shards.map(|(shard, confirmed)| async move {
            let report = as_report(self.scrub_shard(timeline, shard, confirmed).await)?;
            if report.problems.is_empty() || self.is_on_its_way_out(timeline).await? {
                return Ok::<_, Error>((report, 0));
            }
            let repaired = self.repair(timeline, shard, false).await?;
            Ok((as_report(self.scrub_shard(timeline, shard, confirmed).await)?, repaired))
        });
        let reports = futures::future::try_join_all(scrubs).await?;
        if usize::from(self.shards.count(timeline.tenant.id).await?) != reports.len() {
            return Err(Error::unavailable("the tenant was split during the scrub"));
        }
        Ok(if self.is_on_its_way_out(timeline).await? { Vec::new() } else { reports })
    }

    /// Asks every page server, since any may have read it once. They take turns, so that each adds
    /// to what the others have mended.
    async fn repair(&self, timeline: &Timeline, shard: Shard, is_image: bool) -> Result<u64> {
        let (ancestry, mut repaired) = (self.history.ancestry(timeline).await?, 0);
        for server in self.shards.servers_that_are_up() {
            match server.with_timeout(LONG_CALL).repair(ancestry.subject(shard), is_image).await {
                Ok(count) => repaired += count,
                Err(error) => tracing::debug!(%error, "a page server has repaired nothing"),
            }
        }
        Ok(repaired)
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
        let scrub = self.shards.ask_any(timeline.tenant.id, shard, |server| async move {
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

fn add(total: &mut Scrub, what: &str, (report, repaired): Findings) {
    total.repaired += repaired;
    let ends = report.unreadable.iter().map(|it| (describe(*it.start()), describe(*it.end())));
    total.unreadable.extend(ends.map(|(first, last)| format!("{what}: pages {first} to {last}")));
    total.unreadable.truncate(PROBLEMS_MAX);
    total.objects += report.objects;
    total.bytes += report.bytes;
    total.problems.extend(report.problems.iter().map(|problem| format!("{what}: {problem}")));
    total.problems.truncate(PROBLEMS_MAX);
}

//! An old catalog adopts the branches and tenants that were made and written after it was copied.
//!
//! Each timeline that has had a writer has a [`BranchRecord`] in object storage, until it is reclaimed.
//! Its row comes back without members, so its WAL is then searched for like any other's.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_api::{BRANCH_NAME_LENGTH_MAX, FIRST_BRANCH, TENANT_NAME_LENGTH_MAX, Timestamp};
use silt_base::{Error, ErrorKind, Result};
use silt_consensus::old_catalog::generation_floor;
use silt_objects::{
    FIRST_MEMBERS, classify, deletion_note_path, first_members_path, first_members_prefix,
};
use silt_wire::Role;

use super::{CatalogRestore, deadlines, members_object};
use crate::branches::new_branch;
use crate::cluster::set_owners;
use crate::rows::{
    AuditEntry, Branch, BranchId, BranchRecord, DeletedTenant, DeletionHold, Key, Node, Owner,
    Owners, Pin, Row, Safeguards, Tenant, TenantFacts, Timeline, TimelineRef, Transaction,
    Transfer, TransferId,
};

const OBJECTS_AT_ONCE: usize = 32;
/// A new cluster's first snapshot may know no page server. An owner that is gone is replaced on first use.
const NO_SERVER: &str = "nobody";

impl CatalogRestore {
    pub(super) async fn adopt_later_branches(&self) -> Result<()> {
        let folder = self.late_for.map_or(FIRST_MEMBERS.into(), first_members_prefix);
        let paths = silt_objects::list(&self.objects, &folder).await?;
        let written = &HashSet::from_iter(paths.iter().filter_map(timeline_of));
        let staged = |it: Branch| ready(Ok(it.safeguards.is_staging.then(|| it.timeline_ref())));
        let staging: &HashSet<_> =
            &self.rows.scan(Key::all()).try_filter_map(staged).try_collect().await?;
        let found = stream::iter(written.clone())
            .map(|timeline| self.record_with_news(timeline, staging.contains(&timeline)))
            .buffer_unordered(OBJECTS_AT_ONCE);
        let mut records =
            with_unwritten(found.try_collect::<Vec<_>>().await?.into_iter().flatten());
        let name = |it: &BranchRecord| (it.branch.tenant, it.branch.name.clone());
        let notes = self.deletion_notes(&records).await?;
        let is_noted =
            |it: &Timeline| notes.contains(&deletion_note_path(it.tenant.id, Some(it.id)));
        records.sort_by_key(|it| it.timeline.created_at);
        // Only the note on a branch's newest timeline is kept true.
        let is_deleted: HashMap<_, _> =
            records.iter().map(|it| ((name(it), it.branch.id.0), is_noted(&it.timeline))).collect();
        let named = records.iter().filter(|it| !is_deleted[&(name(it), it.branch.id.0)]);
        let last_of_name: HashMap<_, _> = named.map(|it| (name(it), it.timeline.id)).collect();
        for BranchRecord { tenant, .. } in &mut records {
            tenant.is_being_deleted = notes.contains(&deletion_note_path(tenant.facts.id, None));
        }
        records.sort_by_key(|it| (!it.tenant.is_being_deleted, it.tenant.created_at));
        let last_tenant: HashMap<_, _> =
            records.iter().map(|it| (it.tenant.facts.name.clone(), it.tenant.facts.id)).collect();
        for record in records.iter_mut().filter(|it| !it.tenant.is_being_deleted) {
            let TenantFacts { name, id, .. } = &mut record.tenant.facts;
            if last_tenant[name.as_str()] != *id && self.rows.get(&Owners::at(*id)).await?.is_none()
            {
                *name = recovered(name, id.0, TENANT_NAME_LENGTH_MAX);
            }
        }
        records.sort_by_key(|it| it.timeline.depth);
        for record in &records {
            let is_last = last_of_name.get(&name(record)) == Some(&record.timeline.id);
            let adopt = self.rows.transact(|transaction| async move {
                self.adopt(&transaction, record.clone(), is_last, written).await
            });
            let (tenant, branch) = (&record.tenant.facts.name, &record.branch.name);
            match adopt.await {
                Ok(None) => {}
                Ok(Some(now)) => tracing::warn!(tenant, branch, now, "recovered a later branch"),
                Err(error) if error.kind() == ErrorKind::NotKept => {
                    self.report_loss(&format!("{tenant}/{branch}"), &error).await?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The notes that there are on the tenants and timelines of `records`.
    async fn deletion_notes(&self, records: &[BranchRecord]) -> Result<HashSet<Path>> {
        let mut paths = HashSet::new();
        for Timeline { tenant, id, .. } in records.iter().map(|it| &it.timeline) {
            paths.extend([None, Some(*id)].map(|timeline| deletion_note_path(tenant.id, timeline)));
        }
        let look = |path: Path| async move {
            match self.objects.head(&path).await.map_err(classify) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                found => found.map(|_| Some(path)),
            }
        };
        let found = stream::iter(paths).map(look).buffer_unordered(OBJECTS_AT_ONCE);
        found.try_filter_map(|path| ready(Ok(path))).try_collect().await
    }

    /// The record of a timeline that the catalog lacks, or whose load it has not seen end.
    async fn record_with_news(
        &self,
        timeline: TimelineRef,
        is_staging: bool,
    ) -> Result<Option<BranchRecord>> {
        if !is_staging && self.rows.get(&Timeline::at(timeline)).await?.is_some() {
            return Ok(None);
        }
        let path = first_members_path(timeline.tenant, timeline.id);
        let object = async { self.objects.get(&path).await?.bytes().await }.await.map_err(classify);
        let record = object.and_then(|object| members_object::branch_record(&path, &object));
        let nameless = || Error::not_found("it has had a writer, but its branch was not recorded");
        match record.and_then(|record| record.ok_or_else(nameless)) {
            // The catalog has its branch, or has just reclaimed it, or has named the loss before.
            Err(error)
                if error.kind() == ErrorKind::NotFound
                    && (is_staging || self.late_for.is_some()) =>
            {
                Ok(None)
            }
            // One object must not keep all tenants waiting.
            Err(error) if matches!(error.kind(), ErrorKind::Damaged | ErrorKind::NotFound) => {
                self.report_loss(path.as_ref(), &error).await?;
                Ok(None)
            }
            record => record.map(Some),
        }
    }

    async fn report_loss(&self, branch: &str, error: &Error) -> Result<()> {
        tracing::error!(branch, %error, "cannot recover a later branch");
        let entry = &AuditEntry::new(None, AuditEntry::BRANCH_LOST, branch).with_detail(error);
        let record = self.rows.transact(|transaction| async move {
            if !self.is_finished(&transaction).await? {
                transaction.put(entry);
            }
            Ok(())
        });
        record.await
    }

    /// Returns what the branch is called now, or `None` if there was nothing to do.
    async fn adopt(
        &self,
        transaction: &Transaction,
        record: BranchRecord,
        is_last_of_its_name: bool,
        written: &HashSet<TimelineRef>,
    ) -> Result<Option<String>> {
        let BranchRecord { tenant, mut branch, timeline, eras, pin, .. } = record;
        if self.is_finished(transaction).await? || transaction.get(&timeline.key()).await?.is_some()
        {
            return Ok(None);
        }
        if !self.is_base_kept(transaction, &timeline).await? {
            return Err(Error::not_kept("the state that it was forked from is not kept"));
        }
        let tenant = self.find_or_adopt(transaction, tenant).await?;
        if !is_last_of_its_name || !free_name(transaction, &branch, &timeline, written).await? {
            branch = set_aside(branch);
        }
        let path = format!("{}/{}", tenant.name, branch.name);
        AuditEntry::new(None, "branch.recover", &branch.name).of(&tenant).record(transaction);
        eras.inspect(|row| transaction.put(row));
        pin.or(timeline.pin()).inspect(|row| transaction.put(row));
        let (membership, announcement) = (None, None);
        let timeline = Timeline { tenant, membership, announcement, is_ended: false, ..timeline };
        transaction.put(&timeline);
        // The steps that do this to all rows are over.
        if self.late_for.is_some()
            && let Some(hold) = transaction.get(&Key::<DeletionHold>::all()).await?
        {
            let newest_timeline = hold.newest_timeline.max(timeline.created_at);
            transaction.put(&DeletionHold { newest_timeline, ..hold });
            self.put_in_doubt(transaction, timeline);
            (branch.expires_at, branch.time_to_live) = (None, None);
        }
        transaction.put(&Branch { change: None, ..branch });
        Ok(Some(path))
    }

    async fn is_base_kept(&self, transaction: &Transaction, timeline: &Timeline) -> Result<bool> {
        let Some(parent) = timeline.parent_ref() else { return Ok(true) };
        let Some(parent) = transaction.get(&Timeline::at(parent)).await? else { return Ok(false) };
        let needed_pin = match timeline.start < parent.horizon {
            true => Pin::on_position(parent.id, timeline.start),
            false if parent.is_ended => Pin::on(parent.id),
            false => return Ok(true),
        };
        let Some(pin) = self.rows.first(&needed_pin).await? else { return Ok(false) };
        Ok(transaction.get(&pin.key()).await?.is_some())
    }

    async fn find_or_adopt(
        &self,
        transaction: &Transaction,
        mut tenant: Tenant,
    ) -> Result<TenantFacts> {
        let id = tenant.facts.id;
        if transaction.get(&Owners::at(id)).await?.is_some() {
            // Its timelines have the name under which it was adopted, if it was.
            let facts =
                self.rows.first(&Timeline::of(id)).await?.map_or(tenant.facts, |it| it.tenant);
            let known = self.rows.tenant_until_purged(&facts).await?;
            return known
                .map(|it| it.facts)
                .ok_or_else(|| Error::not_kept("its tenant was purged"));
        }
        if !tenant.is_being_deleted && transaction.get(&tenant.key()).await?.is_some() {
            tenant.facts.name = recovered(&tenant.facts.name, id.0, TENANT_NAME_LENGTH_MAX);
        }
        let nodes = self.rows.all(Key::<Node>::all()).await?;
        let servers = nodes.iter().filter(|it| it.role == Role::PageServer).map(|it| it.name);
        let servers = servers.cycle().chain(std::iter::repeat(NO_SERVER.parse()?));
        let generation = generation_floor(self.lost);
        let owner = |node| Owner { node, generation, since: Timestamp::now() };
        let shards = Vec::from_iter(servers.take(tenant.facts.shard_count.into()).map(owner));
        set_owners(transaction, None, Some(&Owners { tenant: id, shards }));
        // Or the lease of its import would expire, and take the image.
        transaction.delete(Transfer::at(TransferId::of_import(tenant.facts.image)));
        let facts = tenant.facts.clone();
        tenant.policy.purge_at = tenant.is_being_deleted.then(deadlines::never);
        match tenant.policy.purge_at {
            Some(purge_at) => {
                let (deleted_at, is_being_purged) = (Timestamp::now(), false);
                transaction.put(&DeletedTenant { deleted_at, purge_at, is_being_purged, tenant });
            }
            None => transaction.put(&tenant),
        }
        Ok(facts)
    }
}

/// Whether `later` can have its name. Only its own earlier self gives way, and only if that was never
/// written: nothing has sealed such a timeline, so it would go on as if it were the present one.
async fn free_name(
    transaction: &Transaction,
    later: &Branch,
    timeline: &Timeline,
    written: &HashSet<TimelineRef>,
) -> Result<bool> {
    let Some(holder) = transaction.get(&later.key()).await? else { return Ok(true) };
    if holder.id != later.id || holder.change.is_some() || written.contains(&holder.timeline_ref())
    {
        return Ok(false);
    }
    let held = transaction.get(&Timeline::at(holder.timeline_ref())).await?;
    if !held.is_some_and(|it| it.membership.is_none() && it.created_at < timeline.created_at) {
        return Ok(false);
    }
    let mut earlier = set_aside(holder);
    earlier.safeguards.is_protected = false;
    transaction.put(&earlier);
    Ok(true)
}

/// The branch under a name, an id and passwords that no client knows.
pub fn set_aside(branch: Branch) -> Branch {
    let name = recovered(&branch.name, branch.timeline.0, BRANCH_NAME_LENGTH_MAX);
    Branch { name, id: BranchId::generate(), salt: rand::random(), ..branch }
}

fn timeline_of(path: &Path) -> Option<TimelineRef> {
    let [_, tenant, id] = &Vec::from_iter(path.parts())[..] else { return None };
    Some(TimelineRef { tenant: tenant.as_ref().parse().ok()?, id: id.as_ref().parse().ok()? })
}

/// Adds the timelines that may have had no writer: a tenant's first, and those that got a load.
fn with_unwritten(stored: impl Iterator<Item = BranchRecord>) -> Vec<BranchRecord> {
    let mut all = BTreeMap::new();
    for mut record in stored {
        if let Some(loaded) = record.loaded_for.take() {
            all.entry(loaded.timeline.id).or_insert(*loaded);
        }
        let is_first = |it: &Timeline| it.parent.is_none() && it.start == record.timeline.start;
        if let Some(timeline) = record.parent.clone().filter(is_first) {
            let (tenant, safeguards) = (record.tenant.clone(), Safeguards::PROTECTED);
            let branch =
                Branch { safeguards, ..new_branch(FIRST_BRANCH, &timeline, tenant.created_at) };
            let first = BranchRecord {
                tenant,
                branch,
                timeline,
                eras: None,
                pin: None,
                parent: None,
                loaded_for: None,
            };
            all.entry(first.timeline.id).or_insert(first);
        }
        all.insert(record.timeline.id, record);
    }
    all.into_values().collect()
}

/// For what cannot have its own `name` back, such as `main-recovered-0c1f93a2`.
fn recovered(name: &str, id: u128, length_max: usize) -> String {
    let suffix = format!("-recovered-{:08x}", id as u32);
    format!("{}{suffix}", &name[..name.floor_char_boundary(length_max - suffix.len())])
}

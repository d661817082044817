//! Finds out where a timeline's WAL is, after an old catalog has taken the place of a lost one.
//!
//! The lost catalog may have moved it. Acceptors redirect readers and writers, but a change that
//! began from the old membership would give a generation two meanings, and so two quorums. So before
//! any change, the newest membership is taken from a quorum of its own members, and is given a
//! generation that the lost catalog cannot have used.
//!
//! A timeline that had no writer may have had one since.
//! Taking it for unwritten would drop its commits and use their LSNs again. So that needs all of
//! these, and otherwise the timeline waits for its acceptors or for `silt rescue`:
//!
//! - Every acceptor in the catalog says that it has never heard of the timeline.
//! - Of the disks that were in use when the catalog was lost, at most one is out of reach. A commit
//!   is on two, so one of those that answered would have it.
//! - Object storage has neither layers nor archived WAL of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use silt_base::{Error, Lsn, Member, Membership, Result, Shard};
use silt_layers::TimelineName;
use silt_log_client::{Acceptors, Census, archive};
use silt_objects::Objects;

use super::Nodes;
use crate::rows::{
    CatalogLoss, Key, Owners, Row, Rows, TenantFacts, Timeline, TimelineRef, WriteOff,
    set_membership,
};

/// A commit is on a majority of three, so it survives this many missing disks.
const MISSING_DISKS_MAX: usize = 1;

#[derive(Clone)]
pub struct WalSearch {
    pub rows: Rows,
    pub nodes: Arc<Nodes>,
    pub acceptors: Acceptors,
    pub objects: Objects,
}

impl WalSearch {
    /// Replaces a membership that is unknown or in doubt by the truth, or says why that cannot be
    /// told yet.
    pub async fn settle(&self, timeline: TimelineRef) -> Result<()> {
        let Some(loss) = self.rows.get(&Key::<CatalogLoss>::all()).await? else { return Ok(()) };
        let row = self.rows.get(&Timeline::at(timeline)).await?;
        let Some(row) = &row.filter(|row| loss.casts_doubt_on(row)) else { return Ok(()) };
        if self.rows.get(&WriteOff::at(timeline.id)).await?.is_some() {
            return Ok(());
        }
        let log = self.acceptors.log(timeline.tenant, &row.spec());
        let census = log.census(self.suspects(row).await?, |_| false).await;
        let known = row.membership.clone().filter(|_| !row.has_unknown_members());
        let Some(newest) = known.max(census.membership.clone()) else {
            self.check_unwritten(row, &census).await?;
            return self.store(row, None).await;
        };
        if newest.is_quorum(|it| !census.silent.contains(it) && !census.displaced.contains(it)) {
            let generation = newest.generation.max(loss.generation);
            return self.store(row, Some(Membership { generation, ..newest })).await;
        }
        if row.membership.as_ref() != Some(&newest) {
            self.store(row, Some(newest)).await?;
        }
        Err(Error::unavailable(format_args!(
            "most acceptors of timeline {timeline} are down or on other disks; check that their \
             volumes are mounted, or see `silt rescue`"
        )))
    }

    /// Fails as busy if the membership is no longer that of `before`.
    async fn store(&self, before: &Timeline, found: Option<Membership>) -> Result<()> {
        let found = &found;
        let store = self.rows.transact(|transaction| async move {
            let (key, write_off) = (before.key(), WriteOff::at(before.id));
            let (Some(mut row), None) =
                tokio::try_join!(transaction.get(&key), transaction.get(&write_off))?
            else {
                return Ok(());
            };
            match found {
                _ if row.membership != before.membership => {
                    return Err(Error::busy("its acceptors have just changed"));
                }
                Some(found) => set_membership(&transaction, &mut row, found.clone()),
                None => transaction.put(&Timeline { membership: None, ..row }),
            }
            Ok(())
        });
        store.await
    }

    /// The acceptors that may hold the timeline's WAL: its members, or all if those are in doubt.
    pub async fn suspects(&self, timeline: &Timeline) -> Result<BTreeSet<Member>> {
        let mut suspects =
            BTreeSet::from_iter(timeline.membership.iter().flat_map(Membership::everyone));
        let loss = self.rows.get(&Key::<CatalogLoss>::all()).await?;
        if let Some(loss) = loss.filter(|loss| loss.casts_doubt_on(timeline)) {
            suspects.extend(self.nodes.every_acceptor().await?);
            suspects.extend(loss.acceptors.into_iter().filter(|_| timeline.has_unknown_members()));
        }
        Ok(suspects)
    }

    /// For each of `count` shards, the LSN that its newest manifest reaches. An old catalog knows less.
    pub async fn in_manifests(&self, timeline: &Timeline, count: u8) -> Result<Vec<Lsn>> {
        let TenantFacts { id: tenant, first_shard_count, .. } = timeline.tenant;
        let reaches = Shard::all(count).map(|shard| async move {
            let name = TimelineName { tenant, timeline: timeline.id, shard, first_shard_count };
            Ok(silt_layers::uploaded_through(&self.objects, name).await?.unwrap_or(timeline.start))
        });
        futures::future::try_join_all(reaches).await
    }

    /// Fails unless the timeline has never had a commit. No acceptor in `census` has heard of it.
    async fn check_unwritten(&self, timeline: &Timeline, census: &Census) -> Result<()> {
        let tenant = timeline.tenant.id;
        let is_listed = |member: &Member| {
            self.nodes.roster().get(member.node).is_some_and(|it| it.row.member() == Some(*member))
        };
        let missing = Vec::from_iter(census.silent.union(&census.displaced).copied());
        let owners = self.rows.get(&Owners::at(tenant)).await?;
        let count = owners.map_or(timeline.tenant.first_shard_count, |owners| owners.count());
        let doubt = if missing.len() > MISSING_DISKS_MAX || missing.iter().any(is_listed) {
            let names = Vec::from_iter(missing.iter().map(|member| member.node.to_string()));
            format!("it may be on a disk of {}", names.join(", "))
        } else if !archive::is_empty(&self.objects, tenant, timeline.id).await?
            || self.in_manifests(timeline, count).await?.iter().any(|lsn| *lsn > timeline.start)
        {
            "object storage shows that it was written".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::unavailable(format_args!(
            "no acceptor that answers has the WAL of timeline {}, but {doubt}; start every \
             acceptor on its disk, or see `silt rescue`",
            timeline.reference()
        )))
    }
}

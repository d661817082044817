//! An operator's way out for a timeline that has lost a majority of its acceptors for good.
//!
//! The timeline is never written again. Page servers and forks may have seen commits that no
//! survivor has, so new WAL at the same LSNs would give wrong pages. For the same reason a
//! survivor's uncommitted tail is not used: it may be a deposed writer's. Instead the committed WAL
//! is uploaded, a [`WriteOff`] stands in for the seal, and the branch moves to a fork at that end.
//!
//! Page servers ingest only committed WAL, so what they hold in memory is kept too. That takes
//! every shard: the timeline ends where the shard that is furthest behind does.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use silt_api::{Rescue, Stranded};
use silt_base::{Error, Lsn, Member, NodeName, Result, Shard, TimelineId};
use silt_consensus::reconfiguration::is_running;
use silt_log_client::archive;
use silt_objects::Objects;

use super::{LONG_CALL, Uploader};
use crate::branches::{Branches, record_rescue};
use crate::cluster::{Nodes, Shards};
use crate::history::{self, History};
use crate::rows::{AcceptedDisk, Branch, Pin, Row, Rows, Timeline, TimelineRef, WriteOff};

const TIMELINES_AT_ONCE: usize = 128;
/// How long to wait for a time that is only shown to people.
const TIME_PATIENCE: Duration = Duration::from_secs(2);
/// How long a page server has to say what it holds.
const SERVER_PATIENCE: Duration = Duration::from_secs(5);
/// The roster may be wrong, so the acceptors are asked for this long before they are given up.
const LAST_CALL: Duration = Duration::from_secs(1);
/// The healer may have begun to replace one lost acceptor, and turn back when it sees the second.
const ATTEMPTS_MAX: u32 = 3;

pub struct Rescuer {
    pub rows: Rows,
    pub nodes: Arc<Nodes>,
    pub shards: Arc<Shards>,
    pub history: Arc<History>,
    pub objects: Objects,
    pub branches: Arc<Branches>,
    pub uploader: Arc<Uploader>,
}

/// The committed WAL of a stranded timeline that is within reach.
struct Recoverable {
    /// How far every shard has it, or can get it.
    end: Lsn,
    /// For each shard, the page server that is ahead of the shard's uploads by most.
    holders: Vec<(Shard, NodeName)>,
    /// The page servers that did not say what they hold.
    silent: BTreeSet<NodeName>,
}

impl Rescuer {
    /// Whether the timeline has members, and no majority of them is running.
    pub fn is_stranded(&self, timeline: &Timeline) -> bool {
        let roster = self.nodes.roster();
        let membership = timeline.membership.as_ref();
        membership.is_some_and(|it| !it.is_quorum(|member| is_running(&*roster, *member)))
    }

    /// What a rescue of each of these stranded timelines would keep. Skips those that had one.
    pub async fn describe(&self, timelines: Vec<Timeline>) -> Result<Vec<Stranded>> {
        let mut tenants = Vec::from_iter(timelines.iter().map(|timeline| timeline.tenant.id));
        tenants.dedup();
        let mut names = HashMap::new();
        for tenant in tenants {
            let branches = self.rows.all(Branch::of(tenant)).await?.into_iter();
            let named = branches.filter(|branch| !branch.is_reserved());
            names.extend(named.map(|branch| (branch.timeline, branch.name)));
        }
        let described = stream::iter(timelines).map(|it| self.describe_one(it, &names));
        let described: Vec<_> = described.buffered(TIMELINES_AT_ONCE).try_collect().await?;
        Ok(described.into_iter().flatten().collect())
    }

    async fn describe_one(
        &self,
        timeline: Timeline,
        names: &HashMap<TimelineId, String>,
    ) -> Result<Option<Stranded>> {
        if self.rows.get(&WriteOff::at(timeline.id)).await?.is_some() {
            return Ok(None);
        }
        let Recoverable { end: kept_through, silent, .. } = self.recoverable(&timeline).await?;
        let mut missing = self.missing_members(&timeline);
        missing.extend(silent.iter().map(|node| format!("{node} is silent and may hold more")));
        let last_commit = async {
            let pages = self.history.pages(&timeline).await.ok()?;
            silt_postgres::history::last_commit_time(&pages, kept_through).await.ok()
        };
        let last_commit = tokio::time::timeout(TIME_PATIENCE, last_commit).await.ok().flatten();
        let pins = self.rows.all(Pin::on(timeline.id)).await?;
        Ok(Some(Stranded {
            missing,
            tenant: timeline.tenant.name,
            tenant_id: timeline.tenant.id,
            timeline: timeline.id,
            branch: names.get(&timeline.id).cloned(),
            kept_through,
            last_commit_at: last_commit.map(Into::into),
            readers_beyond: pins.iter().filter(|pin| pin.position > kept_through).count() as u64,
        }))
    }

    fn missing_members(&self, timeline: &Timeline) -> Vec<String> {
        let roster = self.nodes.roster();
        let members = timeline.membership.iter().flat_map(|membership| membership.everyone());
        let missing = members.filter(|member| !is_running(&*roster, *member)).map(|member| {
            let why = match roster.get(member.node) {
                None => "was removed",
                Some(node) if node.row.member() != Some(member) => "is on another disk",
                Some(_) => "is down",
            };
            format!("{} {why}", member.node)
        });
        missing.collect()
    }

    /// The disks that its members' nodes run on instead. To give up the members is to accept those.
    fn new_disks(&self, timeline: &Timeline) -> Vec<AcceptedDisk> {
        let roster = self.nodes.roster();
        let members = timeline.membership.iter().flat_map(|membership| membership.everyone());
        let new = |old: Member| roster.get(old.node)?.row.member().filter(|disk| *disk != old);
        members.filter_map(new).map(|member| AcceptedDisk { member }).collect()
    }

    async fn recoverable(&self, timeline: &Timeline) -> Result<Recoverable> {
        let (tenant, ancestry) = (timeline.tenant.id, &self.history.ancestry(timeline).await?);
        let survivors = self.history.log(timeline).last_known_saved(Lsn::MAX).await;
        let shards = Shard::all(timeline.tenant.shard_count);
        let answers = try_join_all(shards.map(|shard| {
            self.shards.ask_all(tenant, shard, move |server| async move {
                server.with_timeout(SERVER_PATIENCE).ingested(ancestry.subject(shard)).await
            })
        }));
        let answers = answers.await?;
        // Read after the answers, since a server may upload and then drop the timeline.
        let mut reached = self.history.uploads(timeline).await?.shards;
        let (mut holders, mut silent) = (Vec::new(), BTreeSet::new());
        for (shard, answers) in Shard::all(timeline.tenant.shard_count).zip(answers) {
            let (reached, mut holder) = (&mut reached[usize::from(shard.number)], None);
            for (node, answer) in answers {
                match answer {
                    Ok(Some(held)) if held > *reached => (*reached, holder) = (held, Some(node)),
                    Ok(_) => {}
                    Err(_) => drop(silent.insert(node)),
                }
            }
            holders.extend(holder.map(|node| (shard, node)));
        }
        let end = reached.into_iter().min().max(survivors.ok()).unwrap_or(timeline.start);
        // The lost acceptors may have moved WAL to object storage that the survivor never got.
        let end = archive::reach(&self.objects, tenant, timeline.id, end).await?;
        Ok(Recoverable { end, holders, silent })
    }

    /// Has each holder upload what it has ingested. Only a shard's owner may, so it becomes that.
    async fn upload_held(&self, timeline: &Timeline, holders: &[(Shard, NodeName)]) -> Result<()> {
        let (tenant, ancestry) = (timeline.tenant.id, &self.history.ancestry(timeline).await?);
        let uploads = holders.iter().map(|&(shard, node)| async move {
            let owner = self.shards.give_to(tenant, shard, node).await?.with_timeout(LONG_CALL);
            // Nothing is lost yet if the shard has moved again, and the rescue may be repeated.
            owner.upload(ancestry.subject(shard), Lsn::ZERO).await.map_err(Error::unavailable)
        });
        try_join_all(uploads).await.map(drop)
    }

    /// Ends the timeline where its recoverable WAL does, and returns that LSN. Safe to repeat.
    pub async fn rescue(&self, reference: TimelineRef, agreed: &Rescue) -> Result<Lsn> {
        let mut attempts = 0..ATTEMPTS_MAX;
        let end = loop {
            attempts.next().ok_or_else(|| Error::conflict("its acceptors keep changing"))?;
            let timeline = self.rows.get(&Timeline::at(reference)).await?;
            let timeline = timeline.ok_or_else(|| Error::not_found("there is no such timeline"))?;
            if let Some(earlier) = self.rows.get(&WriteOff::at(reference.id)).await? {
                break earlier.end;
            }
            if let Some(end) = self.write_off(&timeline, agreed).await? {
                break end;
            }
        };
        if let Some(name) = &agreed.branch {
            self.branches.finish_change(reference.tenant, name).await?;
        }
        Ok(end)
    }

    /// `None` if the membership has changed meanwhile, so that all must be looked at again.
    async fn write_off(&self, timeline: &Timeline, agreed: &Rescue) -> Result<Option<Lsn>> {
        let log = self.history.log(timeline).with_patience(LAST_CALL);
        if timeline.is_in_doubt() {
            self.nodes.every_acceptor().await?;
            if self.history.search.settle(timeline.reference()).await.is_ok() {
                return Ok(None);
            }
            // The old catalog may not know of every manifest. An owner finds and confirms the newest.
            let ancestry = &self.history.ancestry(timeline).await?;
            let confirm = Shard::all(timeline.tenant.shard_count).map(|shard| {
                self.shards.ask_owner(timeline.tenant.id, shard, move |owner| async move {
                    owner.with_timeout(LONG_CALL).upload(ancestry.subject(shard), Lsn::ZERO).await
                })
            });
            try_join_all(confirm).await?;
        }
        if !self.is_stranded(timeline) || log.head().await.is_ok() {
            return Err(Error::conflict("a majority of its acceptors is running; nothing is lost"));
        }
        self.upload_held(timeline, &self.recoverable(timeline).await?.holders).await?;
        let (end, accepted) = (self.recoverable(timeline).await?.end, agreed.accept_loss_after);
        if end < accepted {
            return Err(Error::conflict(format_args!(
                "only the WAL through {end} is within reach now, not through {accepted}"
            )));
        }
        let end = self.uploader.upload(timeline, end).await?.max(end);
        let record = self.rows.transact(|transaction| async move {
            if let Some(earlier) = transaction.get(&WriteOff::at(timeline.id)).await? {
                return Ok(Some(earlier.end));
            }
            let row = history::row_of(&transaction, timeline.reference()).await?;
            if row.membership != timeline.membership {
                return Ok(None);
            }
            if !row.is_ended {
                record_rescue(&transaction, &row, agreed.branch.as_deref()).await?;
            }
            // Its WAL will never move, so it must not keep a survivor from being drained.
            row.seats().for_each(|seat| transaction.delete(seat.key()));
            self.new_disks(&row).into_iter().for_each(|disk| transaction.put(&disk));
            transaction.put(&WriteOff { timeline: row.id, end });
            Ok(Some(end))
        });
        let Some(end) = record.await? else { return Ok(None) };
        tracing::warn!(timeline = %timeline.id, %end, "an operator gave up the WAL after this LSN");
        Ok(Some(end))
    }
}

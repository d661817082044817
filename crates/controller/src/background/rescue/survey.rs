//! What is left of a stranded timeline's WAL, and who has not said. It changes nothing.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use silt_api::Stranded;
use silt_base::{Error, ErrorKind, Lsn, Member, NodeName, Result, Shard, Term, TimelineId};
use silt_consensus::{Status, TermLsn};
use silt_log_client::{Census, archive};
use silt_postgres::tail;
use silt_wire::protocol::pages::Moment;

use super::Rescuer;
use crate::branches::tail_name;
use crate::rows::{Branch, Pin, Timeline, WriteOff};

const TIMELINES_AT_ONCE: usize = 128;
/// How long a listing waits for a page.
const PAGE_PATIENCE: Duration = Duration::from_secs(2);
/// How long a page server has to say what it holds.
const SERVER_PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct Survey {
    /// How far every shard has committed WAL, or can get it.
    pub end: Lsn,
    /// For each shard, the page server that is ahead of the shard's uploads by most.
    pub holders: Vec<(Shard, NodeName)>,
    /// The page servers that did not say what they hold.
    silent_servers: BTreeSet<NodeName>,
    pub acceptors: Census,
    /// The acceptors that only a lost catalog knew, which may have put the WAL on them.
    not_joined: Vec<NodeName>,
    /// The acceptor whose tail a pin proves committed the furthest, and how far.
    pub proven: Option<(Lsn, Member)>,
}

/// What a rescue does with a survivor's tail.
pub(super) enum TailFate {
    /// There is none, nobody can read it, or it is a deposed writer's.
    Dropped,
    /// The branch goes on with it, from the end of the committed WAL.
    Joined,
    /// It cannot be checked, so it may lack saved commits. On a branch of its own, both are kept.
    OwnBranch,
    /// Likewise, but there are no pages left to put it on.
    Object(Path),
}

impl Survey {
    /// The acceptor that an election would follow, if it has WAL beyond `end`.
    pub fn donor(&self) -> Option<(Member, &Status)> {
        let statuses = self.acceptors.statuses.iter().map(|(member, status)| (*member, status));
        let is_member = |(member, status): &(Member, &Status)| status.membership.includes(*member);
        let best = statuses.max_by_key(|it| (it.1.reach(), is_member(it))).filter(is_member);
        best.filter(|(_, status)| status.end > self.end)
    }
}

impl Rescuer {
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
        let survey = self.survey(&timeline).await?;
        let last_commit = async {
            let end = self.history.locate(&timeline, Moment::LastCommit, survey.end).await?;
            self.history.time_of(&timeline, end).await
        };
        let (last_commit, fate) = tokio::join!(
            tokio::time::timeout(PAGE_PATIENCE, last_commit),
            tokio::time::timeout(PAGE_PATIENCE, self.tail_fate(&timeline, &survey)),
        );
        let (mut kept_through, mut tail) = (survey.end, None);
        if let Some((Member { node, .. }, &Status { end, .. })) = survey.donor() {
            let timeline_state = match fate {
                Ok(Ok(TailFate::OwnBranch)) => &format!(
                    "it cannot be checked, so it is kept apart, as the branch {}",
                    tail_name(timeline.id)
                ),
                Ok(Ok(TailFate::Object(path))) => &format!(
                    "it may hold acknowledged commits, but cannot be checked and its start has \
                     expired, so no branch gets it; it is kept as the object {path}"
                ),
                Ok(Ok(TailFate::Joined)) => {
                    kept_through = end;
                    "it is kept, and may include commits that were never acknowledged"
                }
                Ok(Ok(TailFate::Dropped)) => {
                    "it cannot be joined to the committed WAL, and is dropped"
                }
                _ => "it is kept if it proves to fit the committed WAL",
            };
            tail = Some(format!(
                "only {node} has the WAL from {} to {end}; {timeline_state}",
                survey.end
            ));
        }
        let pins = self.rows.all(Pin::on(timeline.id)).await?;
        Ok(Some(Stranded {
            missing: self.missing(&timeline, &survey),
            tenant: timeline.tenant.name,
            tenant_id: timeline.tenant.id,
            timeline: timeline.id,
            branch: names.get(&timeline.id).cloned(),
            kept_through,
            tail,
            last_commit_at: last_commit.ok().and_then(Result::ok),
            readers_beyond: pins.iter().filter(|pin| pin.position > survey.end).count() as u64,
        }))
    }

    fn missing(&self, timeline: &Timeline, survey: &Survey) -> Vec<String> {
        let (roster, Census { displaced, silent, .. }) = (self.nodes.roster(), &survey.acceptors);
        let members = displaced.iter().chain(silent).filter(|it| is_member(timeline, **it));
        let members = members.map(|&Member { node, .. }| match roster.get(node) {
            _ if displaced.iter().any(|it| it.node == node) => format!("{node} is on another disk"),
            None => format!("{node} is not in the cluster"),
            Some(known) if known.is_down() => format!("{node} is down"),
            Some(_) => format!("{node} does not answer"),
        });
        let others = silent.iter().filter(|it| !is_member(timeline, **it)).map(|it| &it.node);
        let others = others.chain(&survey.silent_servers);
        let others = others.map(|node| format!("{node} is silent and may hold more"));
        let not_joined = |node| format!("{node} has not joined and may hold more");
        members.chain(others).chain(survey.not_joined.iter().map(not_joined)).collect()
    }

    /// A silence is accepted only from a node that is down, and that the operator has said is
    /// `switched_off`. Any may have the only copy, and a member could still serve the writer. Nothing on
    /// the network shows that a process has ended: a firewall can refuse connections in its place.
    pub(super) fn check_silences(
        &self,
        timeline: &Timeline,
        survey: &Survey,
        switched_off: &[NodeName],
    ) -> Result<()> {
        let (roster, silent) = (self.nodes.roster(), &survey.acceptors.silent);
        let nodes = silent.iter().map(|member| &member.node).chain(&survey.silent_servers);
        let is_up = |node: &&NodeName| roster.get(**node).is_some_and(|known| !known.is_down());
        if let Some(node) = nodes.clone().chain(switched_off).find(is_up) {
            return Err(Error::conflict(format_args!(
                "{node} was running a moment ago, and may hold more; wait until it answers or is down"
            )));
        }
        let members = silent.iter().filter(|it| is_member(timeline, **it)).map(|it| it.node);
        let members = members.chain(survey.not_joined.iter().copied());
        let unaccounted = members.filter(|node| !switched_off.contains(node));
        let unaccounted = Vec::from_iter(unaccounted.map(|node| node.to_string())).join(",");
        if !unaccounted.is_empty() {
            return Err(Error::conflict(format_args!(
                "cannot read or fence {unaccounted}. Start each on its disk, or on an empty one if that \
                 is lost; or make sure that it is off, and add --switched-off {unaccounted}"
            )));
        }
        // To remove a node from the cluster is to say that it is off, too.
        let mut others = nodes.filter(|node| roster.get(**node).is_some());
        if let Some(node) = others.find(|node| !switched_off.contains(node)) {
            return Err(Error::conflict(format_args!(
                "{node} does not answer, and may have the last commits. Bring it back, without a restart \
                 if it is a page server that still runs; or make sure that it is off, and name it in \
                 --switched-off"
            )));
        }
        Ok(())
    }

    pub(super) async fn survey(&self, timeline: &Timeline) -> Result<Survey> {
        let (tenant, ancestry) = (timeline.tenant.id, &self.history.ancestry(timeline).await?);
        let (search, mut not_joined) = (&self.history.search, Vec::new());
        // Before the census, so that one which joins meanwhile is in either.
        if timeline.is_membership_unverified() || !search.rollback_guard.was_vouched_for() {
            not_joined = search.acceptor_names.not_joined(&self.nodes).await?;
        }
        let acceptors = search.census(timeline).await?;
        let is_listed = |it: &Member, node| it.node == node && is_member(timeline, *it);
        not_joined.retain(|node| !acceptors.silent.iter().any(|it| is_listed(it, *node)));
        let shards = Shard::all(timeline.tenant.shard_count);
        let answers = try_join_all(shards.map(|shard| {
            self.shards.ask_all(tenant, shard, move |server| async move {
                server.with_timeout(SERVER_PATIENCE).ingested(ancestry.subject(shard)).await
            })
        }));
        let answers = answers.await?;
        // Read after the answers, since a server may upload and then drop the timeline.
        let mut reached = self.history.uploads(timeline).await?.shards;
        let (mut holders, mut silent_servers) = (Vec::new(), BTreeSet::new());
        for (shard, answers) in Shard::all(timeline.tenant.shard_count).zip(answers) {
            let (reached, mut holder) = (&mut reached[usize::from(shard.number)], None);
            for (node, answer) in answers {
                match answer {
                    Ok(Some(held)) if held > *reached => (*reached, holder) = (held, Some(node)),
                    Ok(_) => {}
                    Err(_) => drop(silent_servers.insert(node)),
                }
            }
            holders.extend(holder.map(|node| (shard, node)));
        }
        let committed = acceptors.statuses.values().map(|status| status.commit).max();
        let known = reached.into_iter().min().max(committed).unwrap_or(timeline.start);
        let proven = self.prove_tails(timeline, &acceptors).await?.filter(|(end, _)| *end > known);
        let end = proven.map_or(known, |(end, _)| end);
        // The lost acceptors may have moved WAL to object storage that the survivor never got.
        let end = archive::reach(&self.objects, tenant, timeline.id, end).await?;
        Ok(Survey { end, holders, silent_servers, acceptors, not_joined, proven })
    }

    /// Only committed WAL is ever pinned.
    async fn prove_tails(
        &self,
        timeline: &Timeline,
        census: &Census,
    ) -> Result<Option<(Lsn, Member)>> {
        let pins = self.rows.all(Pin::on(timeline.id)).await?;
        let proofs = census.statuses.iter().flat_map(|(member, status)| {
            pins.iter().filter_map(move |&Pin { position, author, .. }| {
                Some((
                    status.history.proven_end(status.end, TermLsn { position, author })?,
                    *member,
                ))
            })
        });
        Ok(proofs.max())
    }

    /// The branch goes on with the donor's WAL unless that would drop a commit, as it does if the
    /// donor's writer was deposed. If that cannot be told, the tail is set aside.
    pub(super) async fn tail_fate(&self, timeline: &Timeline, survey: &Survey) -> Result<TailFate> {
        let Some((donor, status)) = survey.donor() else { return Ok(TailFate::Dropped) };
        if timeline.is_ended {
            // Only a pin's holder reads on here, and a pin with an author has had its say.
            let pins = self.rows.all(Pin::on(timeline.id)).await?;
            if !pins.iter().any(|pin| pin.position > survey.end && pin.author == Term(0)) {
                return Ok(TailFate::Dropped);
            }
        } else if status.commit == survey.end {
            return Ok(TailFate::Joined);
        } else {
            let wal = self.history.log(timeline).fetch_tail(donor, status).await?.concat();
            let pages = self.history.pages(timeline).await?;
            match tail::matches(&pages, survey.end, status.commit, &wal).await {
                Ok(true) if survey.end >= timeline.horizon => return Ok(TailFate::Joined),
                Ok(false) => return Ok(TailFate::Dropped),
                Err(error) if error.kind() != ErrorKind::NotKept => return Err(error),
                Err(_) if status.commit >= timeline.horizon => {
                    let differing = async {
                        let changed = pages.changed(status.commit, survey.end).await?;
                        let overlap = (status.commit, survey.end);
                        tail::differences(&pages, overlap, wal.into(), &changed).await
                    };
                    if Box::pin(differing).await.is_ok_and(|keys| keys.is_empty()) {
                        return Ok(TailFate::Joined);
                    }
                }
                Ok(true) | Err(_) => {}
            }
        }
        if status.commit >= timeline.horizon {
            return Ok(TailFate::OwnBranch);
        }
        let tail = status.commit..status.end;
        Ok(TailFate::Object(archive::set_aside_path(timeline.tenant.id, timeline.id, &tail)))
    }
}

/// Any acceptor may be one if the catalog has forgotten them.
fn is_member(timeline: &Timeline, acceptor: Member) -> bool {
    timeline.membership.as_ref().is_some_and(|it| it.members.is_empty() || it.includes(acceptor))
}

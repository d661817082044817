//! Moves a timeline's log to other acceptors, by joint quorum.
//!
//! The catalog holds the whole state of a move, so whoever finds a joint membership carries on.
//! The decisions are in [`silt_consensus::reconfiguration`]; this is only their I/O.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use silt_base::{Error, ErrorKind, Member, Membership, Result, planted};
use silt_consensus::UnsavedCommits;
use silt_consensus::old_catalog::is_recovered;
use silt_consensus::reconfiguration::{HandOver, Step, next_step};
use silt_log_client::{Log, Witnesses};

use super::roster::{Known, Roster};
use super::{Nodes, placement};
use crate::computes::Computes;
use crate::metrics::METRICS;
use crate::rollback::WalSearch;
use crate::rows::{
    AcceptedDisk, Crowded, MemberIndex, Pin, Row, Rows, Timeline, TimelineRef, Transaction, Work,
    WriteOff,
};

const RECONSIDER_INTERVAL: Duration = Duration::from_millis(100);
const COUNTED_MAX: usize = 100;

pub struct Memberships {
    rows: Rows,
    nodes: Arc<Nodes>,
    search: Arc<WalSearch>,
    computes: Arc<Computes>,
}

impl Memberships {
    pub fn new(
        rows: Rows,
        nodes: Arc<Nodes>,
        search: Arc<WalSearch>,
        computes: Arc<Computes>,
    ) -> Self {
        Self { rows, nodes, search, computes }
    }

    /// Replaces the timeline's retired members where there are others to take their seats. Fails at
    /// once if too few of its members are running for that.
    pub async fn repair(&self, timeline: TimelineRef) -> Result<()> {
        self.verify(timeline).await?;
        let (mut last, mut failure) = (None, None);
        while let Some((step, before, row)) = self.take_step(timeline, last).await? {
            let log = self.search.log(&row);
            let former = Vec::from_iter(before.everyone());
            match step {
                Step::Rest => break,
                Step::Wait => return Err(failure.unwrap_or_else(|| lacks_members(timeline))),
                Step::Begin(_) => {}
                Step::HandOver => {
                    failure = self.hand_over(timeline, &log, &before).await.err();
                    let succeeded = failure.is_none();
                    last = Some(HandOver { generation: before.generation, succeeded });
                }
                Step::Finish(Membership { members: successors, .. }) => {
                    // Only for tests, in place of a controller that dies just now.
                    if !planted::is_on("endings-go-unannounced") {
                        log.announce(&former).await;
                    }
                    METRICS.memberships_changed.inc();
                    tracing::info!(timeline = %timeline.id, ?successors, "moved a log");
                    break;
                }
                Step::Abandon(_) => {
                    log.announce(&former).await;
                    tracing::warn!(timeline = %timeline.id, "abandoned a membership change");
                    break;
                }
            }
        }
        Ok(())
    }

    /// Carries on a move whose controller may have died, even between its ending and the word of that.
    pub async fn finish_move(&self, timeline: TimelineRef) -> Result<()> {
        self.repair(timeline).await?;
        let row = self.reachable(timeline).await?;
        if let Some(row) = row.filter(|row| !row.is_membership_unverified()) {
            self.search.log(&row).announce_if_missed().await;
        }
        Ok(())
    }

    /// Moves one of the timeline's members to a zone that has none, if that can be done now.
    pub async fn spread(&self, timeline: TimelineRef) -> Result<()> {
        let plan = |row: &Timeline| {
            let now = row.membership.clone().filter(|now| now.successors.is_none())?;
            let successors = Some(placement::spread(&self.nodes.roster(), &now.members)?);
            Some(Membership { generation: now.generation.next(), successors, ..now })
        };
        let row = self.reachable(timeline).await?;
        let Some(row) = row.filter(|row| plan(row).is_some()) else { return Ok(()) };
        self.search.check_current(&row).await?;
        self.search.settle(timeline).await?;
        let begin = self.rows.transact(|transaction| async move {
            let (row, write_off) = (Timeline::at(timeline), WriteOff::at(timeline.id));
            let rows = tokio::try_join!(transaction.get(&row), transaction.get(&write_off))?;
            let (Some(mut row), None) = rows else { return Ok(()) };
            row.check_membership_verified()?;
            let Some(joint) = plan(&row) else { return Ok(()) };
            let mut roster = self.nodes.roster();
            joint.successors.iter().flatten().for_each(|member| roster.count_placed(member.node));
            set_membership(&transaction, &roster, &mut row, joint);
            transaction.put(&Work::FinishMove(timeline).backstop());
            Ok(())
        });
        begin.await?;
        self.repair(timeline).await?;
        let members = |row: Timeline| row.membership.map(|it| it.members);
        match self.reachable(timeline).await?.and_then(members) == members(row) {
            true => Err(Error::unavailable(format_args!("the WAL of {timeline} has not moved"))),
            false => Ok(()),
        }
    }

    /// Finds out which acceptors' disks are no stand-ins, for choosing a timeline's first members.
    ///
    /// A disk may be one for as long as timelines await another disk of its node, unless a rescue
    /// has accepted it. Each is read until it passes, and again after its node has restarted.
    pub async fn check_disks(&self) -> Result<()> {
        let doubt = |node: &Known| Some((node.doubtful_disk()?, node.row.boot));
        let doubtful = Vec::from_iter(self.nodes.roster().all().filter_map(doubt));
        let check = async |(disk, boot)| {
            if !self.is_another_disk_awaited(disk).await?
                || self.rows.get(&AcceptedDisk::at(disk)).await?.is_some()
            {
                self.nodes.roster().note_own_disk(disk, boot);
            }
            Ok(())
        };
        try_join_all(doubtful.into_iter().map(check)).await.map(drop)
    }

    async fn is_another_disk_awaited(&self, current: Member) -> Result<bool> {
        let seats = self.seats_on_other_disks(current).await?;
        for seat in &seats {
            if self.awaiting(seat.timeline, current).await?.is_some() {
                return Ok(true);
            }
        }
        if seats.len() < COUNTED_MAX {
            return Ok(false);
        }
        // There may be more than were listed. This comes last, since it reads the disk's own seats too.
        let mut all = self.rows.scan(MemberIndex::on(current.node));
        while let Some(seat) = all.try_next().await? {
            if seat.member != current && self.awaiting(seat.timeline, current).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The timeline, which has a seat on another disk of that node, unless it casts no doubt on `current`.
    async fn awaiting(&self, timeline: TimelineRef, current: Member) -> Result<Option<Timeline>> {
        let Some(row) = self.reachable(timeline).await? else { return Ok(None) };
        // That one timeline is gone does not show that the disk is real. The WAL of another does.
        let is_harmless = row.check_has_head().is_err()
            && self.rows.first(&MemberIndex::of(current)).await?.is_some()
            && Box::pin(self.search.was_reclaimed(&row)).await;
        Ok((!is_harmless).then_some(row))
    }

    /// The timeline, unless it has neither a name nor a pin. Nobody needs its WAL then, for good, so
    /// it awaits no disk, just as if its reclaim had finished.
    async fn reachable(&self, timeline: TimelineRef) -> Result<Option<Timeline>> {
        let Some(row) = self.rows.get(&Timeline::at(timeline)).await? else { return Ok(None) };
        let is_unreachable = row.is_ended && self.rows.first(&Pin::on(row.id)).await?.is_none();
        Ok((!is_unreachable).then_some(row))
    }

    /// How many timelines still count on another disk of `current`'s node. Stops at 100 or so.
    pub async fn count_on_other_disks(&self, current: Member) -> Result<usize> {
        Ok(self.seats_on_other_disks(current).await?.len())
    }

    async fn seats_on_other_disks(&self, current: Member) -> Result<Vec<MemberIndex>> {
        let (seats, own_end) = (MemberIndex::on(current.node), MemberIndex::past(current));
        let (first, later) = tokio::try_join!(
            self.rows.page(&seats, None, COUNTED_MAX),
            self.rows.page(&seats, Some(&own_end), COUNTED_MAX),
        )?;
        Ok(first.into_iter().filter(|seat| seat.member < current).chain(later).collect())
    }

    /// Refuses a move that would let stand-ins commit alone, while a stranded timeline shows that
    /// their nodes' volumes are still awaited. A rescue ends that wait, and so does their return.
    async fn check_no_majority_stands_in(&self, joint: &Membership) -> Result<()> {
        // Every disk is doubtful until it is checked, so only then can the move be judged.
        let is_clear = placement::doubtful_majority(&self.nodes.roster(), joint).is_empty();
        if is_clear {
            return Ok(());
        }
        self.check_disks().await?;
        let doubtful = placement::new_doubtful_majority(&self.nodes.roster(), joint);
        for &disk in &doubtful {
            for seat in self.seats_on_other_disks(disk).await? {
                let row = self.awaiting(seat.timeline, disk).await?;
                let is_stranded = |it| placement::is_quorum_displaced(&self.nodes.roster(), &it);
                if row.and_then(|row| row.membership).is_some_and(is_stranded) {
                    return Err(placement::on_new_disks(doubtful));
                }
            }
        }
        Ok(())
    }

    /// Makes sure that the catalog's membership is the newest, if a step would start from it.
    async fn verify(&self, timeline: TimelineRef) -> Result<()> {
        let Some(row) = self.rows.get(&Timeline::at(timeline)).await? else { return Ok(()) };
        let is_due = |now| next_step(&*self.nodes.roster(), now, None) != Step::Rest;
        if !row.is_membership_unverified() {
            if !row.membership.as_ref().is_some_and(is_due) {
                return Ok(());
            }
            self.search.check_current(&row).await?;
        }
        self.search.settle(timeline).await
    }

    /// Decides the next step, and stores its membership if it has one. Returns the step, the
    /// membership before it, and the row after it.
    pub async fn take_step(
        &self,
        timeline: TimelineRef,
        last: Option<HandOver>,
    ) -> Result<Option<(Step, Membership, Timeline)>> {
        let take = self.rows.transact(|transaction| async move {
            let row = transaction.get(&Timeline::at(timeline)).await?;
            let Some((before, mut row)) = row.and_then(|row| Some((row.membership.clone()?, row)))
            else {
                return Ok(None);
            };
            if transaction.get(&WriteOff::at(timeline.id)).await?.is_some() {
                return Ok(None);
            }
            row.check_membership_verified()?;
            let mut step = self.propose(&before, last);
            match &step {
                Step::Begin(joint) => {
                    if let Err(refusal) = self.check_no_majority_stands_in(joint).await {
                        step = Step::Begin(self.propose_warily(&before).ok_or(refusal)?);
                    }
                    transaction.put(&Work::FinishMove(timeline).backstop());
                }
                Step::Finish(proposed) | Step::Abandon(proposed) => {
                    let ending = self.search.choose_ending(timeline, &before, proposed).await?;
                    step = match ending.members == before.members {
                        true => Step::Abandon(ending),
                        false => Step::Finish(ending),
                    };
                }
                Step::Rest | Step::Wait | Step::HandOver => {}
            }
            if let Some(next) = step.membership() {
                set_membership(&transaction, &self.nodes.roster(), &mut row, next.clone());
            }
            Ok(Some((step, before, row)))
        });
        take.await
    }

    fn propose(&self, now: &Membership, last: Option<HandOver>) -> Step {
        let mut roster = self.nodes.roster();
        let step = next_step(&*roster, now, last);
        // A joint membership needs more acceptors than the old one, so it is not left standing.
        if step == Step::Wait && is_optional(&roster, now) {
            let (generation, members) = (now.generation.next(), now.members.clone());
            return Step::Abandon(Membership { generation, members, successors: None });
        }
        if let Step::Begin(joint) = &step {
            joint.successors.iter().flatten().for_each(|member| roster.count_placed(member.node));
        }
        step
    }

    /// A move that passes over doubtful disks, which are preferred for being empty.
    fn propose_warily(&self, now: &Membership) -> Option<Membership> {
        let roster = self.nodes.roster();
        let Step::Begin(joint) = next_step(&placement::Wary(&roster), now, None) else {
            return None;
        };
        let is_safe = placement::new_doubtful_majority(&roster, &joint).is_empty();
        is_safe.then_some(joint)
    }

    /// Stops early if a disk that it needs vanishes: a joint membership may then have no quorum
    /// where the old members alone have one.
    async fn hand_over(&self, timeline: TimelineRef, log: &Log, joint: &Membership) -> Result<()> {
        let is_wanted = || next_step(&*self.nodes.roster(), joint, None) == Step::HandOver;
        let unwanted = async {
            while is_wanted() {
                tokio::time::sleep(RECONSIDER_INTERVAL).await;
            }
        };
        let hand_over = async {
            let head = match log.hand_over().await {
                // If a lost catalog has purged it, no reclaim will come to free its seats.
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    return log.hand_over_tombstone().await;
                }
                head => head?,
            };
            // The successors will not know of them, so a fork would have to wait for the host.
            // The move may be what the writer needs to save anything, so a failure does not stop it.
            if head.unsaved == UnsavedCommits::Announced {
                Box::pin(self.computes.try_to_save_commits(timeline.id)).await;
            }
            // The successors have only copies of the WAL so far, which tell nothing of its dates.
            let wal = log.start()..log.head().await?;
            log.store_dates(wal, Witnesses::Majority, &self.search.objects).await?;
            // A majority of the successors is enough for safety, but no reason to give up a good copy.
            let is_optional = is_optional(&self.nodes.roster(), joint);
            match !is_optional || log.catch_up().await? {
                true => Ok(()),
                false => Err(Error::unavailable("an acceptor has not caught up")),
            }
        };
        tokio::select! {
            outcome = hand_over => outcome,
            () = unwanted => Err(Error::unavailable("an acceptor went away during the hand-over")),
        }
    }
}

/// Whether the membership is joint, and its old members could just as well stay.
fn is_optional(roster: &Roster, joint: &Membership) -> bool {
    joint.successors.is_some()
        && !is_recovered(joint)
        && placement::are_all_well(roster, &joint.members)
}

fn lacks_members(timeline: TimelineRef) -> Error {
    Error::unavailable(format_args!(
        "the WAL of timeline {timeline} cannot move: most of its acceptors are down or on other \
         disks; check that their volumes are mounted, or see `silt rescue`"
    ))
}

/// Stores a timeline's new membership, and keeps the indexes by acceptor and by zones in step.
pub fn set_membership(
    transaction: &Transaction,
    roster: &Roster,
    timeline: &mut Timeline,
    membership: Membership,
) {
    unindex(transaction, timeline);
    timeline.membership = Some(membership);
    timeline.seats().for_each(|seat| transaction.put(&seat));
    crowding(roster, timeline).inspect(|row| transaction.put(row));
    transaction.put(timeline);
}

/// Takes the timeline out of both indexes.
pub fn unindex(transaction: &Transaction, timeline: &Timeline) {
    timeline.seats().for_each(|seat| transaction.delete(seat.key()));
    // Zones may have been renamed since it was entered.
    let members = timeline.membership.as_ref().map_or(0, |it| it.members.len());
    for zones in 1..members as u32 {
        transaction.delete(Crowded { zones, timeline: timeline.reference() }.key());
    }
}

/// The row that the timeline should have, if some of its members share a zone.
pub fn crowding(roster: &Roster, timeline: &Timeline) -> Option<Crowded> {
    let members = &timeline.membership.as_ref()?.members;
    let zones = placement::zone_count(roster, members.iter().map(|member| member.node));
    (zones < members.len()).then(|| Crowded { zones: zones as u32, timeline: timeline.reference() })
}

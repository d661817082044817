//! The store's part in [`Recovery`]: testifying to peers, and keeping its own doubts.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use silt_base::{Error, Member, Membership, NodeName, Result, planted};
use silt_consensus::{Epoch, Recovery, RecoveryResponse, Request, Status, Trust, Uptime};

use super::boot_witness::{BootWitness, Left};
use super::tables::Tables;
use super::{LogId, Store, Task};
use crate::uptime::{GAP_MAX, GapWatch};

/// Rows of the index that are read for one answer. Commits wait meanwhile.
const ROWS_AT_ONCE: usize = if cfg!(test) { 4 } else { 512 };
/// A wait is worth an operator's notice once it has lasted this long.
const WAIT_MIN: Duration = Duration::from_secs(2);
/// It is over if nobody has asked for this long. A controller that wants a move asks more often.
const WAIT_FORGOTTEN: Duration = Duration::from_secs(120);

impl Store {
    /// Carries on from the last process, if it ran since the machine's boot and has left this very
    /// disk, or has left a ticket. Must come before this start jumps to `first_sequence`. Returns
    /// whether the disk may still be an old copy.
    pub(super) fn consult_boot_witness(
        &self,
        node_directory: Option<&Path>,
        first_sequence: u64,
    ) -> Result<bool> {
        let mut tables = self.tables.lock();
        if !self.is_new {
            tables.recovery = Recovery::suspect(Epoch(first_sequence));
        }
        tables.boot_witness = node_directory.and_then(|it| BootWitness::of(it, self.me));
        let last_stretch = tables.summary.identity.last_stretch();
        let left = tables.boot_witness.as_ref().and_then(|it| it.load(&last_stretch));
        let may_be_old = !self.is_new && left.is_none();
        tables.vm_generation = self.uptime.vm_generation();
        self.open_ticket_file(&mut tables)?;
        if let Some(Left { recovery, vm_generation, succession }) = left {
            (tables.recovery, tables.succession) = (recovery, succession);
            tables.vm_generation = vm_generation.or(tables.vm_generation);
        }
        tables.announce_jump(first_sequence)?;
        Ok(may_be_old)
    }

    pub fn must_compare(&self, peer: Member) -> bool {
        self.tables.lock().recovery.must_compare(peer)
    }

    /// See [`Recovery::note_compared`].
    pub fn note_compared(&self, peer: Member) {
        let mut tables = self.tables.lock();
        tables.recovery.note_compared(peer);
        tables.forget_waits_for_marks();
    }

    /// See [`Recovery::rule_out_a_vouch`].
    pub fn rule_out_a_vouch(&self) {
        let mut tables = self.tables.lock();
        if tables.recovery.rule_out_a_vouch() {
            tables.forget_waits_for_marks();
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.tables.lock().recovery.epoch()
    }

    /// Takes a peer's epoch, and returns the latest that it is known to have begun.
    pub fn note_epoch(&self, peer: Member, epoch: Epoch) -> Result<Epoch> {
        let mut tables = self.tables.lock();
        if tables.recovery.note_epoch(peer, epoch) {
            tables.save_recovery()?;
        }
        Ok(tables.recovery.epoch_of(peer))
    }

    /// See [`Recovery::note_own_epoch`].
    pub fn note_own_epoch(&self, known: Epoch) -> Result<bool> {
        self.change_recovery(|recovery| recovery.note_own_epoch(known))
    }

    /// See [`Recovery::tell_uptimes`].
    pub fn tell_uptimes(&self) -> Vec<Uptime> {
        self.tables.lock().recovery.tell_uptimes(self.me, self.uptime.now())
    }

    /// See [`Recovery::note_uptimes`].
    pub fn note_uptimes(&self, told: &[Uptime]) -> Result<()> {
        let change = self.change_recovery(|recovery| {
            let epoch = recovery.epoch();
            let is_changed = recovery.note_uptimes(self.me, told, self.uptime.now());
            if recovery.epoch() != epoch {
                tracing::warn!(
                    "a peer has seen this machine further on, so it must hear its peers"
                );
            }
            is_changed
        });
        change.map(drop)
    }

    /// Blocks for as long as `goes_on`, and begins a suspect epoch after each gap or restore.
    pub fn watch_for_gaps(&self, goes_on: impl Fn() -> bool) -> Result<()> {
        let mut watch = GapWatch::new(self.uptime.clone());
        // A copy, since a wait for the lock would pass for the cause of a gap.
        let mut vm_generation = self.tables.lock().vm_generation;
        while goes_on() {
            let (uptime, gap) = watch.nap();
            let is_stop = self.is_watch_late(uptime);
            if let Some(present) = self.vm_generation_after(vm_generation) {
                tracing::warn!(
                    "this machine was resumed from a snapshot, so it must hear its peers"
                );
                let mut tables = self.tables.lock();
                // Nobody says how much. This differs between two restores of one snapshot.
                tables.recovery.note_lost_time(Duration::new(0, uptime.subsec_nanos()));
                (tables.vm_generation, vm_generation) = (Some(present), Some(present));
                tables.save_recovery()?;
            }
            if let Some(gap) = gap.filter(|_| !planted::is_on("resumed-counts")) {
                tracing::warn!(
                    ?gap,
                    "this machine has not been running, so it must hear its peers"
                );
                let mut tables = self.tables.lock();
                tables.recovery.note_lost_time(gap);
                tables.save_recovery()?;
            }
            let millis = uptime.as_millis() as u64;
            if is_stop {
                *self.last_stop.lock() = Some(UNIX_EPOCH.elapsed().unwrap_or_default());
                self.unchecked_stop.store(millis, Ordering::Release);
            }
            self.watched_until.store(millis, Ordering::Release);
        }
        Ok(())
    }

    fn is_watch_late(&self, now: Duration) -> bool {
        let watched_until = Duration::from_millis(self.watched_until.load(Ordering::Acquire));
        now.saturating_sub(watched_until) > GAP_MAX
    }

    /// Names the last long stop of this process, whatever its cause, if a restore may hide in it.
    /// No reply counts until it is passed to [`Self::note_checked`].
    pub fn unchecked_stop(&self) -> Option<u64> {
        Some(self.unchecked_stop.load(Ordering::Acquire)).filter(|&stop| stop != 0)
    }

    /// Whether a long stop has yet to be checked, even one that the watch has not seen so far.
    fn is_after_a_stop(&self, now: Duration) -> bool {
        self.is_watch_late(now) || self.unchecked_stop().is_some()
    }

    /// A restore may hide in a stop. Records wait for the gap that keeps them from reaching the
    /// marks of lost ones, and for the witnesses that can be asked at once.
    pub fn must_hold_back_records(&self) -> bool {
        self.is_after_a_stop(self.uptime.now())
    }

    /// Does nothing if there has been another stop since.
    pub fn note_checked(&self, stop: u64) {
        self.unchecked_stop.compare_exchange(stop, 0, Ordering::AcqRel, Ordering::Acquire).ok();
    }

    /// The hypervisor's present generation, if it has resumed a snapshot since `known`.
    fn vm_generation_after(&self, known: Option<u64>) -> Option<u64> {
        let known = known.filter(|_| !planted::is_on("resumed-counts"))?;
        self.uptime.vm_generation().filter(|&present| present != known && present != 0)
    }

    /// See [`Recovery::stamp`]. A reply may overtake the watch after a restore, and must not count then.
    pub(super) fn stamp_recovery_status(&self, status: &mut Status, asked: &Membership) {
        let tables = &mut *self.tables.lock();
        let now = self.uptime.now();
        tables.recovery.stamp(status, asked, now);
        let is_resumed = self.vm_generation_after(tables.vm_generation).is_some();
        if is_resumed || self.is_after_a_stop(now) {
            status.recovery_status.trust = Trust::Recovering;
        }
        if status.recovery_status.trust == Trust::Recovering && status.membership.includes(self.me)
        {
            let recovery = &tables.recovery;
            let lacks_marks = recovery.lacks_marks(self.me, &status.membership);
            let is_unheard = |&peer: &Member| {
                peer != self.me
                    && (!recovery.has_heard(peer) || lacks_marks && recovery.must_compare(peer))
            };
            for peer in status.membership.everyone().filter(is_unheard) {
                tables.awaited.entry(peer).or_insert(now..now).end = now;
            }
        }
    }

    /// The peers for want of which replies have not counted, lately and for a while.
    pub fn awaited(&self) -> Vec<Member> {
        let (Tables { awaited, recovery, .. }, now) = (&mut *self.tables.lock(), self.uptime.now());
        let is_unheard = |peer| !recovery.has_heard(peer) || recovery.must_compare(peer);
        awaited.retain(|&peer, wait| is_unheard(peer) && now < wait.end + WAIT_FORGOTTEN);
        let long = awaited.iter().filter(|(_, wait)| wait.start + WAIT_MIN <= wait.end);
        long.map(|(&peer, _)| peer).collect()
    }

    pub fn has_heard(&self, peer: Member) -> bool {
        self.tables.lock().recovery.has_heard(peer)
    }

    /// Only for showing to people.
    pub fn waits_for_node(&self, node: NodeName) -> bool {
        let recovery = &self.tables.lock().recovery;
        !recovery.has_heard_node(node) || recovery.has_compared_with_nobody()
    }

    /// Does nothing if another epoch has begun since the peer took `epoch`.
    pub fn note_heard(&self, peer: Member, epoch: Epoch) -> Result<bool> {
        self.change_recovery(|recovery| {
            (recovery.epoch() == epoch).then(|| recovery.note_heard(peer)).is_some()
        })
    }

    /// See [`Recovery::vouch`].
    pub fn vouch(&self) -> Result<()> {
        let mut tables = self.tables.lock();
        tables.recovery.vouch();
        tables.save_recovery()
    }

    /// What `suspect` must know of some timelines, beginning with `from`, and where to go on.
    pub fn testify(&self, suspect: Member, from: LogId) -> Result<Page> {
        // Under the lock no timeline leaves memory, so one that is not there is right in the index.
        let tables = self.tables.lock();
        if !tables.recovery.ticket.allows_testimony() {
            // Any other kind of error would count as a failure of the store.
            return Err(Error::busy("the ticket of its last stop is not used up yet"));
        }
        let mut stored = self.index.timelines_from(from, ROWS_AT_ONCE + 1)?;
        let next = stored.split_off(ROWS_AT_ONCE.min(stored.len())).pop().map(|(id, _)| id);
        let mut timelines = BTreeMap::from_iter(stored.iter().map(|(id, stored)| (*id, stored)));
        let is_in_page = |id: LogId| from <= id && next.is_none_or(|next| id < next);
        let open_timelines = tables.open_timelines().filter(|&(&id, _)| is_in_page(id));
        timelines.extend(open_timelines.map(|(&id, resident)| (id, &resident.timeline)));
        let testimonies = timelines.into_iter().filter_map(|(id, timeline)| {
            Some((id, RecoveryResponse::of(&timeline.acceptor, suspect)?))
        });
        Ok(Page { testimonies: testimonies.collect(), next })
    }

    /// See [`Recovery::weigh`].
    pub fn weigh(
        &self,
        peer: Member,
        id: LogId,
        recovery_response: &RecoveryResponse,
    ) -> Result<Option<Task>> {
        let mut tables = self.tables.lock();
        let state = tables.acceptor(id)?;
        let action = tables.recovery.weigh((self.me, peer), id, &state, recovery_response);
        let RecoveryResponse { start, membership, .. } = recovery_response;
        Ok(action.map(|it| Task::Request(Request::lone(self.me, *start, membership.clone(), it))))
    }

    /// See [`Recovery::unrecorded`].
    pub fn unrecorded(&self, id: LogId) -> Result<Option<Task>> {
        let tables = self.tables.lock();
        Ok(tables.recovery.unrecorded(self.me, id, &tables.acceptor(id)?).map(Task::Request))
    }

    /// The timelines on which a peer was ahead, and still is.
    pub fn debts(&self) -> Result<Vec<(LogId, RecoveryResponse)>> {
        let owed = Vec::from_iter(self.tables.lock().recovery.debts().map(|(id, _)| id));
        let mut is_changed = false;
        for id in owed {
            let mut tables = self.tables.lock();
            let state = tables.acceptor(id)?;
            is_changed |= tables.recovery.discharge(self.me, id, &state);
        }
        let mut tables = self.tables.lock();
        if is_changed {
            tables.save_recovery()?;
        }
        Ok(tables
            .recovery
            .debts()
            .map(|(id, recovery_response)| (id, recovery_response.clone()))
            .collect())
    }

    /// `change` says whether it has changed anything.
    pub(super) fn change_recovery(
        &self,
        change: impl FnOnce(&mut Recovery<LogId>) -> bool,
    ) -> Result<bool> {
        let mut tables = self.tables.lock();
        let is_changed = change(&mut tables.recovery);
        if is_changed {
            tables.save_recovery()?;
        }
        Ok(is_changed)
    }
}

pub struct Page {
    pub testimonies: Vec<(LogId, RecoveryResponse)>,
    pub next: Option<LogId>,
}

impl Tables {
    /// Must come before the journal has the jump, which would otherwise pass for a start elsewhere.
    pub(super) fn announce_jump(&mut self, first_sequence: u64) -> Result<()> {
        self.succession.jump_to = first_sequence;
        self.save_recovery()
    }

    /// The next reply brings back those that go on.
    fn forget_waits_for_marks(&mut self) {
        self.awaited.retain(|&peer, _| !self.recovery.has_heard(peer));
    }

    fn save_recovery(&mut self) -> Result<()> {
        let Some(witness) = &mut self.boot_witness else { return Ok(()) };
        let sequence = self.summary.identity.sequence();
        witness.store(sequence, &self.recovery, self.vm_generation, self.succession)
    }
}

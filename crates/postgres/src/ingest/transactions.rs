//! Follows transaction status and the counters, as crash recovery would.

use silt_base::{Lsn, Result, Value, checksum};

use super::{Before, Output};
use crate::slru::{Outcome, Patches, Slru};
use crate::state::{
    self, ClockSteps, CommitTime, CommitTimeSpan, Control, Counters, Item, LatestCommit, Misdating,
    NextXid, Origins, Parameters, Running, follows,
};
use crate::wal::checkpoint::Checkpoint;
use crate::wal::effect::{Effect, Ending, TransactionEffect};
use crate::{Store, key};

pub struct Transactions {
    control: Control,
    counters: Counters,
    next_xid: NextXid,
    latest_commit: LatestCommit,
    clock_steps: ClockSteps,
    misdating: Misdating,
    running: Option<Running>,
    origins: Option<Origins>,
}

impl Transactions {
    pub async fn read(&Before { store, at }: &Before<'_, impl Store>) -> Result<Self> {
        let (control, counters, next_xid, latest_commit, clock_steps, misdating, running, origins) =
            futures::try_join!(
                state::read(store, at),
                state::read(store, at),
                state::read(store, at),
                state::read(store, at),
                state::read(store, at),
                state::read_if_present(store, at),
                state::read_if_present(store, at),
                state::read_if_present(store, at)
            )?;
        let misdating = misdating.unwrap_or_default();
        Ok(Self {
            control,
            counters,
            next_xid,
            latest_commit,
            clock_steps,
            misdating,
            running,
            origins,
        })
    }

    /// Applies one record, which transaction `xid` wrote and which ends at `end`.
    pub fn apply(&mut self, xid: u32, end: Lsn, effect: &Effect, output: &mut Output) {
        let next_xid = self.next_xid;
        self.next_xid.pass(xid);
        if let Effect::Transactions(effect) = effect {
            let Self { control, counters, latest_commit, clock_steps, misdating, .. } = *self;
            self.apply_effect(effect, output);
            if let TransactionEffect::End(ending) = effect
                && ending.outcome == Outcome::Committed
            {
                self.note_commit_time(ending, next_xid);
                self.latest_commit.last_end = Some(end);
            }
            self.follow_origins(effect, output);
            if self.control != control {
                output.item(&self.control);
            }
            if self.counters != counters {
                output.item(&self.counters);
            }
            if self.latest_commit != latest_commit {
                output.item(&self.latest_commit);
            }
            if self.clock_steps != clock_steps {
                output.item(&self.clock_steps);
            }
            if self.misdating != misdating {
                output.item(&self.misdating);
            }
        }
        if self.next_xid != next_xid {
            output.item(&self.next_xid);
        }
    }

    fn apply_effect(&mut self, effect: &TransactionEffect, output: &mut Output) {
        match *effect {
            TransactionEffect::End(ref ending) => self.end(ending, output),
            TransactionEffect::Prepare { xid, subtransactions, state, .. } => {
                self.next_xid.pass(xid);
                for xid in subtransactions {
                    self.next_xid.pass(u32::from_le_bytes(*xid));
                }
                if self.running.take_if(|it| !it.covers(xid, self.next_xid)).is_some() {
                    output.erase(Running::KEY..=Running::KEY);
                }
                let file = [state, &checksum(state).to_le_bytes()].concat();
                output.write(key::prepared(xid), Value::Image(file.into()));
            }
            TransactionEffect::CreateMulti { multi, first_member, members } => {
                self.create_multi(multi, first_member, members, output);
            }
            TransactionEffect::ZeroPage(slru, page) => output.push(slru.zero(page)),
            TransactionEffect::TruncateOutcomes { oldest, database } => {
                self.next_xid.reach(oldest);
                self.counters.advance_oldest_xid(oldest, database);
                self.truncate(Slru::Xact, output);
            }
            TransactionEffect::TruncateCommitTimes { oldest } => {
                self.truncate_commit_times(oldest, output)
            }
            TransactionEffect::TruncateMultis { oldest, database, oldest_member } => {
                if follows(oldest, self.counters.next_multi) {
                    self.counters.advance_multi(oldest, oldest_member);
                }
                self.counters.advance_oldest_multi(oldest, database);
                self.counters.oldest_member = oldest_member;
                self.truncate(Slru::MultiOffsets, output);
                self.truncate(Slru::MultiMembers, output);
            }
            TransactionEffect::Checkpoint { ref body, is_shutdown } => {
                self.checkpoint(body, is_shutdown);
            }
            TransactionEffect::Running { xids, next } => {
                let xids = xids.iter().copied().map(u32::from_le_bytes);
                let running = self.running.insert(Running::new(xids, next, self.next_xid));
                output.write(Running::KEY, Value::Image(running.encode()));
            }
            TransactionEffect::Origin(..) => {}
            TransactionEffect::NextOid(oid) => self.counters.next_oid = oid,
            TransactionEffect::Parameters(parameters) => self.set_parameters(parameters, output),
        }
    }

    fn follow_origins(&mut self, effect: &TransactionEffect, output: &mut Output) {
        let has_changed = match &mut self.origins {
            Some(origins) => effect.origin_progress().is_some_and(|(id, it)| origins.apply(id, it)),
            None => {
                matches!(effect, TransactionEffect::Checkpoint { body, .. } if body.follows_origins)
            }
        };
        if has_changed {
            output.write(Origins::KEY, Value::Image(self.origins.get_or_insert_default().encode()));
        }
    }

    fn end(&mut self, ending: &Ending, output: &mut Output) {
        let committed = ending.outcome == Outcome::Committed;
        let mut patches = Patches::default();
        for xid in ending.xids() {
            self.next_xid.pass(xid);
            patches.set_outcome(xid, ending.outcome);
            if committed && let Some(span) = &mut self.counters.commit_times {
                patches.set_commit_time(xid, ending.origin_time, ending.origin);
                if follows(xid, span.newest) {
                    span.newest = xid;
                }
            }
        }
        patches.into_changes().for_each(|change| output.push(change));
        if ending.was_prepared {
            output.erase(key::prepared(ending.xid)..=key::prepared(ending.xid));
        }
    }

    /// A transaction reads the clock after writing all its other records. So if one of those lies
    /// after the latest commit, only a clock that went back can give it an earlier time. The log
    /// shows that for the transaction that was the last to raise the next id, to `next_xid_before`.
    fn note_commit_time(&mut self, commit: &Ending, next_xid_before: NextXid) {
        let (time, latest) = (CommitTime(commit.time), self.latest_commit);
        let is_surely_later = next_xid_before > latest.next_xid
            && commit.xids().any(|xid| xid.wrapping_add(1) == next_xid_before.xid());
        self.clock_steps.note(latest.time, time, is_surely_later);
        self.misdating =
            Misdating(Some(commit.clock_error.around(time)).filter(|it| *it != [time; 2]));
        if time > latest.time {
            self.latest_commit = LatestCommit { time, next_xid: self.next_xid, ..latest };
        }
    }

    /// A multixact's members end where the next one's begin, and the next may never be logged. So
    /// this sets both offsets. Zero is neither a multixact nor an offset, and is skipped.
    fn create_multi(&mut self, multi: u32, first: u32, members: &[[u8; 8]], output: &mut Output) {
        let (next_multi, end) = (multi.wrapping_add(1), first.wrapping_add(members.len() as u32));
        let mut patches = Patches::default();
        patches.set_offset(multi, first);
        patches.set_offset(next_multi.max(1), end.max(1));
        for (index, &[a, b, c, d, mode, ..]) in (0..).zip(members) {
            let xid = u32::from_le_bytes([a, b, c, d]);
            self.next_xid.pass(xid);
            patches.set_member(first.wrapping_add(index), xid, mode);
        }
        patches.into_changes().for_each(|change| output.push(change));
        self.counters.advance_multi(next_multi, end);
    }

    /// An online checkpoint's counters were read long before it was logged, so they never lower
    /// ours. Its next OID is ignored, because an OID does not show whether it is the later one.
    fn checkpoint(&mut self, checkpoint: &Checkpoint, is_shutdown: bool) {
        let logged = &checkpoint.counters;
        self.next_xid = self.next_xid.max(checkpoint.next_xid);
        self.counters.advance_multi(logged.next_multi, logged.next_member);
        self.counters.advance_oldest_xid(logged.oldest_xid, logged.oldest_xid_database);
        self.counters.advance_oldest_multi(logged.oldest_multi, logged.oldest_multi_database);
        // A truncation is logged only if it removes a file.
        if let (Some(span), Some(logged)) = (&mut self.counters.commit_times, logged.commit_times)
            && follows(logged.oldest, span.oldest)
            && !follows(logged.oldest, self.next_xid.xid())
        {
            span.oldest = logged.oldest;
        }
        if is_shutdown {
            self.counters.next_oid = logged.next_oid;
        }
    }

    fn set_parameters(&mut self, parameters: Parameters, output: &mut Output) {
        self.control.parameters = parameters;
        let next = self.next_xid.xid();
        if parameters.tracks_commit_times {
            self.counters.commit_times.get_or_insert(CommitTimeSpan { oldest: next, newest: next });
        } else if self.counters.commit_times.take().is_some() {
            output.erase(Slru::CommitTimes.range());
        }
    }

    fn truncate_commit_times(&mut self, oldest: u32, output: &mut Output) {
        self.next_xid.reach(oldest);
        if let Some(span) = &mut self.counters.commit_times
            && follows(oldest, span.oldest)
        {
            span.oldest = oldest;
        }
        self.truncate(Slru::CommitTimes, output);
    }

    fn truncate(&self, slru: Slru, output: &mut Output) {
        if let Some(kept) = self.counters.segments(slru, self.next_xid) {
            kept.erase_rest().for_each(|change| output.push(change));
        }
    }
}

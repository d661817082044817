//! An acceptor's server and disk, reduced to what the protocol can observe.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use silt_base::{Generation, Lsn, Member, Membership};
use silt_consensus::term_port::{Agreement, Subject};
use silt_consensus::{
    Acceptor, Action, Backpressure, Boot, DiskWatermark, Head, Marks, Outcome, Record, Recovery,
    Reply, Request, RequestContext, Status,
};

use super::ClientId;
use crate::{member, offset};

/// Stands in for the bytes that an acceptor has skipped.
const ABSENT: u8 = b'.';
/// Every run ends with this byte, and holds it nowhere else.
pub const RUN_END: u8 = b';';

/// What replaying a journal gives.
#[derive(Clone, Default, PartialEq, Eq, Hash, Debug)]
pub struct Replica {
    pub state: Acceptor,
    /// From the log's beginning. Only `state.held()` is real.
    pub log: Vec<u8>,
}

impl Replica {
    /// Follows a record that `state` has applied already.
    pub fn store(&mut self, record: &Record, bytes: &[u8]) {
        if let Record::Append { start, .. } = record {
            self.log.truncate(offset(*start));
            self.log.extend_from_slice(bytes);
        } else if !matches!(record, Record::Commit { .. }) {
            self.log.resize(offset(self.state.held().end), ABSENT);
        }
    }

    pub fn status(&self) -> Status {
        self.state.status(&RequestContext {
            me: member(0),
            silence: Duration::ZERO,
            room: Backpressure::Plenty,
        })
    }

    fn replay(&mut self, record: &Record, bytes: &[u8]) {
        self.state.apply(record);
        self.store(record, bytes);
    }
}

#[derive(Clone)]
pub struct Disk {
    pub owner: Member,
    pub replica: Replica,
    pub sequence: u64,
    pub marks: Marks,
    /// Stands for the marks that servers exchange after a start: the runs of peers that have left one.
    pub peer_runs: BTreeSet<(Member, u64)>,
    /// The runs that this copy of the disk has been through.
    pub runs: BTreeSet<u64>,
}

/// WAL that a former member has dropped.
#[derive(Clone)]
pub struct Dropped {
    /// That of the membership which left it out.
    pub generation: Generation,
    pub end: Lsn,
}

/// Every machine has run this long before the world begins, so that it has some uptime to lose.
const FIRST_UPTIME: Duration = Duration::from_secs(1 << 20);

/// A reply, with its client and the membership that the client knows.
type Outgoing = (ClientId, Arc<Membership>, Reply);

#[derive(Clone)]
pub struct Server {
    pub dropped: Vec<Dropped>,
    pub disk: Disk,
    pub live: Replica,
    pub is_up: bool,
    pub room: Backpressure,
    pub recovery: Recovery<()>,
    /// By how much its machine has gone back.
    pub lost_time: Duration,
    /// How far the clients' clocks have gone back.
    pub gained_time: Duration,
    boot: Boot,
    next_sequence: u64,
    unsynced: Vec<(Record, Bytes)>,
    waiting: Vec<Outgoing>,
    ready: Vec<Outgoing>,
    heard_writer_at: Duration,
}

impl Server {
    pub fn new(owner: Member, now: Duration) -> Self {
        let disk = Disk {
            owner,
            replica: Replica::default(),
            sequence: 0,
            marks: Marks::default(),
            peer_runs: BTreeSet::new(),
            runs: [0].into(),
        };
        Self::boot(disk, now)
    }

    pub fn boot(disk: Disk, now: Duration) -> Self {
        let boot = Boot::new(disk.owner, disk.sequence, now.as_nanos() as u64);
        Self {
            dropped: Vec::new(),
            live: disk.replica.clone(),
            disk,
            is_up: true,
            room: Backpressure::Plenty,
            recovery: Recovery::default(),
            lost_time: Duration::ZERO,
            gained_time: Duration::ZERO,
            boot,
            next_sequence: boot.first_sequence(),
            unsynced: Vec::new(),
            waiting: Vec::new(),
            ready: Vec::new(),
            heard_writer_at: now,
        }
    }

    pub fn me(&self) -> Member {
        self.disk.owner
    }

    pub fn uptime(&self, now: Duration) -> Duration {
        FIRST_UPTIME + now + self.gained_time - self.lost_time
    }

    /// Whether it expects more of a peer's machine than that has.
    pub fn would_notice(&self, peer: &Self, now: Duration) -> bool {
        let expected = self.recovery.uptimes.of(peer.me(), self.uptime(now));
        expected.is_some_and(|it| (it.epoch, it.least) > (peer.recovery.epoch(), peer.uptime(now)))
    }

    pub fn mark(&self) -> DiskWatermark {
        DiskWatermark { member: self.me(), sequence: self.disk.sequence, proof: 0 }
    }

    pub fn is_exposed_by(&self, mark: DiskWatermark) -> bool {
        self.boot.is_exposed_by(mark, self.disk.sequence)
    }

    fn context(&self, now: Duration) -> RequestContext {
        RequestContext { me: self.me(), silence: now - self.heard_writer_at, room: self.room }
    }

    /// A fetch gets at most `runs_per_fetch` runs.
    pub fn handle(
        &mut self,
        from: ClientId,
        request: Request,
        runs_per_fetch: usize,
        now: Duration,
    ) {
        for &mark in &request.marks {
            assert!(!self.is_exposed_by(mark), "an intact disk was taken for an old copy");
            self.disk.marks.note(mark);
        }
        let (context, asked) = (self.context(now), request.membership.clone());
        // A poll is answered from the disk, so it overtakes replies that wait for a sync.
        if request.action == Action::Poll && self.needs_sync() {
            let reply = self.disk.replica.state.handle(request, &context).reply;
            let reply = reply.map(|reply| self.qualified(reply, &self.disk.replica, &asked));
            return self.ready.extend(reply.map(|reply| (from, asked, reply)));
        }
        let end = self.live.state.held().end;
        let step = self.live.state.handle(request, &context);
        if step.heard_writer {
            self.heard_writer_at = now;
        }
        for record in step.records {
            self.journal(record, step.bytes.clone(), end);
        }
        let Some(mut reply) = step.reply else { return };
        if let Some(range) = step.fetch {
            let runs =
                self.live.log[offset(range.start)..].split_inclusive(|&byte| byte == RUN_END);
            let bytes = runs.take(runs_per_fetch).flatten().copied().collect();
            reply.outcome = Outcome::Fetched { start: range.start, bytes };
        }
        let reply = self.qualified(reply, &self.live, &asked);
        self.waiting.push((from, asked, reply));
    }

    /// What its term port says.
    pub fn answer(&self, subject: &Subject, now: Duration) -> Option<Agreement> {
        let (Replica { state, .. }, asked) = (&self.disk.replica, &subject.membership);
        let mut status = self.disk.replica.status();
        self.recovery.timeline_recovery(()).qualify(&mut status, self.me(), state, asked);
        self.recovery.stamp(&mut status, asked, self.uptime(now));
        subject.answer(self.me(), status)
    }

    fn qualified(&self, mut reply: Reply, shown: &Replica, asked: &Membership) -> Reply {
        self.recovery.timeline_recovery(()).qualify(
            &mut reply.status,
            self.me(),
            &shown.state,
            asked,
        );
        reply
    }

    /// What its disk would tell a client that knows `membership`.
    pub fn durable_status(&self, membership: &Membership, now: Duration) -> Status {
        let Replica { state, .. } = &self.disk.replica;
        let mut status = self.disk.replica.status();
        self.recovery.timeline_recovery(()).qualify(&mut status, self.me(), state, membership);
        let uptime = self.uptime(now);
        let expected = membership.everyone().filter_map(|it| self.recovery.uptimes.of(it, uptime));
        (status.recovery_status.uptime, status.recovery_status.uptimes) =
            (uptime, expected.collect());
        status
    }

    /// `end` is where the log ended before the step that made `record`.
    fn journal(&mut self, record: Record, bytes: Bytes, end: Lsn) {
        if record == Record::Leave {
            let generation = self.live.state.membership().generation;
            self.dropped.push(Dropped { generation, end });
        }
        self.live.store(&record, &bytes);
        self.unsynced.push((record, bytes));
    }

    pub fn leave(&mut self, uploaded: Lsn, head: Option<Head>) {
        let end = self.live.state.held().end;
        if let Some(record) = self.live.state.leave(self.me(), uploaded, head) {
            self.journal(record, Bytes::new(), end);
        }
    }

    pub fn trim(&mut self, position: Lsn) {
        self.unsynced.extend(self.live.state.trim(position).map(|record| (record, Bytes::new())));
    }

    pub fn needs_sync(&self) -> bool {
        self.unsynced.iter().any(|(record, _)| record.needs_sync())
    }

    pub fn unsynced_records(&self) -> usize {
        self.unsynced.len()
    }

    /// Makes the oldest `records` durable.
    pub fn sync(&mut self, records: usize) {
        for (record, bytes) in self.unsynced.drain(..records) {
            self.disk.replica.replay(&record, &bytes);
            self.disk.sequence = self.next_sequence;
            self.next_sequence += 1;
        }
        if self.unsynced.is_empty() {
            assert_eq!(self.disk.replica.state, self.live.state, "replay gives another state");
        }
    }

    /// The replies that may leave.
    pub fn take_replies(&mut self, now: Duration) -> Vec<(ClientId, Reply)> {
        if !self.needs_sync() {
            self.ready.append(&mut self.waiting);
        }
        let ready = std::mem::take(&mut self.ready);
        let stamp = |(to, asked, mut reply): Outgoing| {
            self.recovery.stamp(&mut reply.status, &asked, self.uptime(now));
            (to, Reply { sequence: self.disk.sequence, ..reply })
        };
        ready.into_iter().map(stamp).collect()
    }

    /// Cuts the power. The oldest `surviving` unsynced records had reached the disk anyway.
    pub fn crash(&mut self, surviving: usize) {
        self.sync(surviving);
        self.unsynced.clear();
        self.waiting.clear();
        self.live = self.disk.replica.clone();
        self.is_up = false;
    }
}

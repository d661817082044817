//! The store on a breakable disk, driven by hand.

mod crashes;
mod damage;
mod futures;
mod places;
mod regressions;
mod rollback;
mod space;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use silt_base::{Generation, Lsn, Membership, Result, TenantId, Term, TimelineId};
use silt_consensus::{Action, Intent, Outcome, Reply, Request, Status};

use super::*;
use crate::disk::breakable::BreakableDisk;

const START: Lsn = Lsn(1000);
/// Gives segments of 16 KiB.
const LIMIT: u64 = 1 << 20;
const CHECKPOINT_WAIT: Duration = Duration::from_secs(3);

fn log_id(number: u128) -> LogId {
    LogId { tenant: TenantId(number), timeline: TimelineId(number) }
}

/// Log that tells which term wrote it, and where.
fn log_of(term: Term, start: Lsn, length: usize) -> Bytes {
    (start.0..).take(length).map(|at| ((at * 31) ^ (at >> 8) ^ (term.0 * 101)) as u8).collect()
}

struct Bench {
    disk: BreakableDisk,
    store: Arc<Store>,
    committer: Committer,
    reclaimer: Reclaimer,
    now: Instant,
    unix_time: Duration,
}

impl Bench {
    fn new() -> Self {
        Self::open(BreakableDisk::new(0), Duration::from_secs(1)).unwrap()
    }

    fn open(disk: BreakableDisk, unix_time: Duration) -> Result<Self> {
        Self::with_limit(LIMIT, disk, unix_time)
    }

    fn with_limit(limit: u64, disk: BreakableDisk, unix_time: Duration) -> Result<Self> {
        let node = "acceptor-1".parse().unwrap();
        let (store, committer, reclaimer) = Store::open(
            Arc::new(disk.clone()),
            node,
            None,
            MarkKey::new([0; 32]),
            limit,
            unix_time,
            UptimeClock::default(),
        )?;
        store.allow_forgetting(true);
        Ok(Self { disk, store, committer, reclaimer, now: Instant::now(), unix_time })
    }

    /// Ends the process without letting anything more reach the disk.
    fn kill(self) -> (BreakableDisk, Duration) {
        let (disk, later) = (self.disk.clone(), self.unix_time + Duration::from_secs(1));
        disk.die_after(0);
        drop(self);
        disk.revive();
        (disk, later)
    }

    fn restart(self) -> Self {
        let (disk, later) = self.kill();
        Self::open(disk, later).unwrap()
    }

    fn lose_power(self) -> Self {
        let (disk, later) = self.kill();
        disk.lose_power();
        Self::open(disk, later).unwrap()
    }

    fn request(&self, action: Action) -> Request {
        let to = self.store.member();
        let membership =
            Membership { generation: Generation(1), members: vec![to], successors: None };
        Request { from_writer: true, ..Request::lone(to, START, Arc::new(membership), action) }
    }

    fn perform(&mut self, id: LogId, task: Task) -> Result<Answer> {
        self.committer.commit(vec![(id, task)], self.now)?.remove(0)
    }

    fn ask(&mut self, id: LogId, action: Action) -> Result<Reply> {
        let task = Task::Request(self.request(action));
        Ok(self.perform(id, task)?.reply.unwrap())
    }

    fn status(&self, id: LogId) -> Status {
        self.store.status(id, self.now).unwrap()
    }

    /// Starts a new term whose log continues from `end`.
    fn elect(&mut self, id: LogId, end: Lsn) -> Result<Term> {
        let Status { promised, history, commit, .. } = self.status(id);
        let term = promised.next();
        assert_eq!(
            self.ask(id, Action::Vote { term, intent: Intent::Write })?.outcome,
            Outcome::Voted
        );
        let history = history.continued(term, end, commit);
        assert_eq!(self.ask(id, Action::Adopt { history, sealed: false })?.outcome, Outcome::Done);
        Ok(term)
    }

    fn append(&mut self, id: LogId, length: usize) -> Result<Reply> {
        let Status { promised: term, end: start, .. } = self.status(id);
        self.ask(
            id,
            Action::Append { term, start, bytes: log_of(term, start, length), commit: start },
        )
    }

    fn trim_all(&mut self, id: LogId) {
        let Status { promised: term, end: position, .. } = self.status(id);
        self.perform(id, Task::Request(self.request(Action::Commit { term, position }))).unwrap();
        self.perform(id, Task::Trim(position)).unwrap();
    }

    /// Lets time pass and background work run.
    fn wait(&mut self, time: Duration) -> Result<()> {
        self.now += time;
        let rewrites = self.reclaimer.tick(self.now)?;
        self.committer.commit(rewrites, self.now)?;
        self.committer.rest()
    }

    fn locate(&self, id: LogId, from: Lsn, bytes_max: usize) -> Reading {
        self.store.locate(id, bytes_max, self.now, |status| from..status.end).unwrap().1
    }

    /// All the log that is held, read in small steps.
    fn log(&self, id: LogId) -> Result<Vec<u8>> {
        let (status, mut log) = (self.status(id), Vec::new());
        while status.trimmed + (log.len() as u64) < status.end {
            let bytes = self.locate(id, status.trimmed + log.len() as u64, 5000).read()?;
            assert!(!bytes.is_empty());
            log.extend_from_slice(&bytes);
        }
        Ok(log)
    }
}

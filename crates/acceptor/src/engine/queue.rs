//! Decides which waiting jobs share the next sync.
//!
//! A timeline's jobs keep their order. Between timelines, those with little to write go first, and
//! they never wait for more than one turn of one timeline with much to write. Tenants take turns
//! before their timelines do, so more branches buy no larger share of the disk.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use crate::store::LogId;

/// A timeline with more than this waiting is loading in bulk or catching up.
pub const LIGHT_BYTES_MAX: usize = 64 << 10;
/// A batch stops growing here. A single job may be larger. It is a little less than a compute's
/// longest write, so that two of those never share a sync that small commits wait for.
const BATCH_BYTES: usize = 192 << 10;
/// What a job is taken to add to a batch, besides its log.
pub const JOB_BYTES: usize = 128;
/// For this long after a small commit, bulk log leaves the disk idle for half of the time.
const COMMITS_EXPECTED_FOR: Duration = Duration::from_millis(20);
/// The longest that the disk is left idle after one bulk batch.
const REST_MAX: Duration = Duration::from_millis(2);

/// One timeline's waiting jobs, each with its size.
struct Backlog<Job> {
    jobs: VecDeque<(usize, Job)>,
    bytes: usize,
}

impl<Job> Backlog<Job> {
    fn has_log(&self) -> bool {
        self.bytes > self.jobs.len() * JOB_BYTES
    }

    fn is_bulk(&self) -> bool {
        self.bytes > LIGHT_BYTES_MAX
    }
}

pub struct Queue<Job> {
    backlogs: HashMap<LogId, Backlog<Job>>,
    /// The keys of `backlogs`, in one list for each tenant, which is never empty. Longest waiting first.
    turns: VecDeque<VecDeque<LogId>>,
    last_was_bulk: bool,
    /// The timeline that the last bulk batch served.
    last_loader: Option<LogId>,
    /// When a light batch last held log of a timeline other than `last_loader`.
    last_commit: Option<Instant>,
    /// No bulk batch begins before then.
    rests_until: Option<Instant>,
}

impl<Job> Default for Queue<Job> {
    fn default() -> Self {
        let (backlogs, turns, last_loader, last_commit, rests_until) = Default::default();
        Self { backlogs, turns, last_was_bulk: false, last_loader, last_commit, rests_until }
    }
}

impl<Job> Queue<Job> {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn push(&mut self, id: LogId, bytes: usize, job: Job) {
        let backlog = self.backlogs.entry(id).or_insert_with(|| {
            line_up(&mut self.turns, id);
            Backlog { jobs: VecDeque::new(), bytes: 0 }
        });
        backlog.bytes += bytes;
        backlog.jobs.push_back((bytes, job));
    }

    /// A batch, if there are jobs and all of them together are light.
    pub fn take_if_light(&mut self) -> Option<Vec<(LogId, Job)>> {
        let bytes = self.backlogs.values().map(|backlog| backlog.bytes).sum();
        (1..=LIGHT_BYTES_MAX).contains(&bytes).then(|| self.take_batch(Instant::now()))
    }

    /// When the next batch may begin, if there are jobs.
    pub fn ready_at(&self, now: Instant) -> Option<Instant> {
        let is_all_bulk = self.backlogs.values().all(Backlog::is_bulk);
        (!self.is_empty()).then(|| self.rests_until.filter(|_| is_all_bulk).unwrap_or(now))
    }

    /// Takes note of how long the last batch took.
    pub fn note_written(&mut self, began: Instant, now: Instant) {
        if self.last_was_bulk && self.last_commit.is_some_and(|at| now < at + COMMITS_EXPECTED_FOR)
        {
            self.rests_until = Some(now + (now - began).min(REST_MAX));
        }
    }

    /// Light and bulk batches take turns, so that a small commit's own sync is small too.
    pub fn take_batch(&mut self, now: Instant) -> Vec<(LogId, Job)> {
        let has = |is_bulk| self.backlogs.values().any(|backlog| backlog.is_bulk() == is_bulk);
        let is_rested = self.rests_until.is_none_or(|until| until <= now);
        self.last_was_bulk = is_rested && has(true) && !(self.last_was_bulk && has(false));

        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && let Some(id) = self.take_turn(self.last_was_bulk)
        {
            if self.last_was_bulk {
                self.last_loader = Some(id);
            } else if self.last_loader != Some(id) && self.backlogs[&id].has_log() {
                self.last_commit = Some(now);
            }
            self.drain(id, &mut batch, &mut bytes);
        }
        batch
    }

    /// The next timeline of that kind. Its tenant goes to the back.
    fn take_turn(&mut self, is_bulk: bool) -> Option<LogId> {
        let is_of_kind = |id: &LogId| self.backlogs[id].is_bulk() == is_bulk;
        let mut tenants = self.turns.iter().enumerate();
        let (tenant, place) =
            tenants.find_map(|(tenant, own)| Some((tenant, own.iter().position(is_of_kind)?)))?;
        let mut own = self.turns.remove(tenant)?;
        let id = own.remove(place);
        self.turns.extend((!own.is_empty()).then_some(own));
        id
    }

    fn drain(&mut self, id: LogId, batch: &mut Vec<(LogId, Job)>, bytes: &mut usize) {
        let backlog = self.backlogs.get_mut(&id).expect("every turn has a backlog");
        while let Some((size, job)) = backlog.jobs.pop_front_if(|_| *bytes < BATCH_BYTES) {
            (backlog.bytes, *bytes) = (backlog.bytes - size, *bytes + size);
            batch.push((id, job));
        }
        if backlog.jobs.is_empty() {
            self.backlogs.remove(&id);
        } else {
            line_up(&mut self.turns, id);
        }
    }
}

fn line_up(turns: &mut VecDeque<VecDeque<LogId>>, id: LogId) {
    match turns.iter_mut().find(|own| own[0].tenant == id.tenant) {
        Some(own) => own.push_back(id),
        None => turns.push_back([id].into()),
    }
}

#[cfg(test)]
mod tests {
    use silt_base::{TenantId, TimelineId};

    use super::*;

    fn id(number: u128) -> LogId {
        LogId { tenant: TenantId(number), timeline: TimelineId(number) }
    }

    fn take(queue: &mut Queue<&'static str>) -> String {
        queue.take_batch(Instant::now()).into_iter().map(|(_, job)| job).collect()
    }

    #[test]
    fn a_tenant_with_many_branches_delays_another_by_one_turn() {
        for bytes in [LIGHT_BYTES_MAX, BATCH_BYTES] {
            let mut queue = Queue::default();
            for branch in 0..500 {
                queue.push(LogId { timeline: TimelineId(branch), ..id(1) }, bytes, "L");
            }
            queue.push(id(2), bytes, "q");
            assert!((take(&mut queue) + &take(&mut queue)).starts_with("Lq"));
        }
    }

    #[test]
    fn a_load_rests_as_long_as_it_wrote_while_others_commit() {
        let (mut queue, start) = (Queue::default(), Instant::now());
        (0..9).for_each(|_| queue.push(id(1), BATCH_BYTES, "L"));
        let rest_after_batch = |queue: &mut Queue<_>, began| {
            assert_eq!(queue.take_batch(began).len(), 1);
            let ended = began + REST_MAX / 2;
            queue.note_written(began, ended);
            queue.ready_at(ended).unwrap() - ended
        };
        assert_eq!(rest_after_batch(&mut queue, start), Duration::ZERO);
        for (bytes, rest) in [(JOB_BYTES, Duration::ZERO), (JOB_BYTES + 1, REST_MAX / 2)] {
            queue.push(id(2), bytes, "q");
            assert_eq!(queue.take_batch(start), [(id(2), "q")]);
            assert_eq!(rest_after_batch(&mut queue, start), rest);
        }
        assert!(queue.take_batch(start).is_empty());
        queue.push(id(2), JOB_BYTES, "q");
        assert_eq!(queue.ready_at(start), Some(start));
        assert_eq!(queue.take_batch(start), [(id(2), "q")]);
        assert_eq!(rest_after_batch(&mut queue, start + COMMITS_EXPECTED_FOR), Duration::ZERO);
    }

    #[test]
    fn small_commits_pass_bulk_loads_which_take_turns() {
        let mut queue = Queue::default();
        for (timeline, job) in [(1, "A"), (1, "B"), (1, "C"), (2, "X"), (2, "Y")] {
            queue.push(id(timeline), BATCH_BYTES, job);
        }
        queue.push(id(1), 10, "d");
        assert_eq!(take(&mut queue), "A");
        for expected in ["X", "B", "Y", "C"] {
            queue.push(id(3), 100, "p");
            queue.push(id(4), 100, "q");
            assert_eq!(take(&mut queue), "pq");
            assert_eq!(take(&mut queue), expected);
        }
        assert_eq!(take(&mut queue), "d");
        assert!(queue.is_empty());
    }
}

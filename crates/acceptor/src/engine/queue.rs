//! Decides which waiting jobs share the next sync.
//!
//! A timeline's jobs keep their order. Between timelines, those with little to write go first, and
//! they never wait for more than one turn of one timeline with much to write.

use std::collections::{HashMap, VecDeque};

use crate::store::LogId;

/// A timeline with more than this waiting is loading in bulk or catching up.
pub const LIGHT_BYTES_MAX: usize = 64 << 10;
/// A batch stops growing here. A single job may be larger. It is a little less than a compute's
/// longest write, so that two of those never share a sync that small commits wait for.
const BATCH_BYTES: usize = 192 << 10;

struct Lane<Job> {
    jobs: VecDeque<(usize, Job)>,
    bytes: usize,
}

pub struct Queue<Job> {
    lanes: HashMap<LogId, Lane<Job>>,
    /// The keys of `lanes`, longest waiting first.
    turns: VecDeque<LogId>,
    last_was_bulk: bool,
}

impl<Job> Default for Queue<Job> {
    fn default() -> Self {
        Self { lanes: HashMap::new(), turns: VecDeque::new(), last_was_bulk: false }
    }
}

impl<Job> Queue<Job> {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn push(&mut self, id: LogId, bytes: usize, job: Job) {
        let lane = self.lanes.entry(id).or_insert_with(|| {
            self.turns.push_back(id);
            Lane { jobs: VecDeque::new(), bytes: 0 }
        });
        lane.bytes += bytes;
        lane.jobs.push_back((bytes, job));
    }

    /// Light and bulk batches take turns, so that a small commit's own sync is small too.
    pub fn take_batch(&mut self) -> Vec<(LogId, Job)> {
        let is_bulk = |id: &LogId| self.lanes[id].bytes > LIGHT_BYTES_MAX;
        let has_turn = !self.last_was_bulk || self.turns.iter().all(is_bulk);
        let bulk = self.turns.iter().position(is_bulk).filter(|_| has_turn);
        self.last_was_bulk = bulk.is_some();

        let (mut batch, mut bytes) = (Vec::new(), 0);
        let mut index = bulk.unwrap_or(0);
        while let Some(&id) = self.turns.get(index).filter(|_| bytes < BATCH_BYTES) {
            if (self.lanes[&id].bytes > LIGHT_BYTES_MAX) == self.last_was_bulk {
                self.turns.remove(index);
                self.drain(id, &mut batch, &mut bytes);
            } else {
                index += 1;
            }
        }
        batch
    }

    fn drain(&mut self, id: LogId, batch: &mut Vec<(LogId, Job)>, bytes: &mut usize) {
        let lane = self.lanes.get_mut(&id).expect("every turn has a lane");
        while let Some((size, job)) = lane.jobs.pop_front_if(|_| *bytes < BATCH_BYTES) {
            (lane.bytes, *bytes) = (lane.bytes - size, *bytes + size);
            batch.push((id, job));
        }
        if lane.jobs.is_empty() {
            self.lanes.remove(&id);
        } else {
            self.turns.push_back(id);
        }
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
        queue.take_batch().into_iter().map(|(_, job)| job).collect()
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

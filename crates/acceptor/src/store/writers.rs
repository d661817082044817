//! What an acceptor remembers of each timeline's writer. None of it is stored.
//!
//! A fork of a branch whose host has died needs a quorum that remembers the writer, or else must wait
//! until it may fence that. So this outlasts the timeline's own stay in memory.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use silt_base::{Generation, Term};
use silt_consensus::WriterNews;

use super::LogId;

/// Longer than a dead host keeps its leases by default.
pub(super) const REMEMBERED_FOR: Duration = Duration::from_secs(900);
const REMEMBERED_MAX: usize = 1 << 16;
/// A move takes two generations: the joint membership, and the new one.
const GENERATIONS_OF_A_MOVE: u32 = 2;

/// The latest that writers have told one acceptor of.
#[derive(Clone, Copy)]
pub struct Told {
    news: (Term, WriterNews),
    /// That of the members when a writer was last heard.
    generation: Generation,
}

impl Told {
    /// The last process, or a former member, may have been told of anything. The writer's next
    /// request replaces this.
    pub const NOTHING: Self =
        Self { news: (Term(0), WriterNews::UNKNOWN), generation: Generation(0) };

    pub fn note(&mut self, term: Term, generation: Generation, news: WriterNews) {
        self.news = self.news.max((term, news));
        self.generation = generation;
    }

    /// After more than one move, this acceptor may have been no member for a while, and others were
    /// then told in its place.
    pub fn news(&self, now: Generation) -> WriterNews {
        match now.0.saturating_sub(self.generation.0) > GENERATIONS_OF_A_MOVE.into() {
            true => WriterNews::UNKNOWN,
            false => self.news.1,
        }
    }
}

/// The writers of timelines that have left memory, and when each was last heard.
#[derive(Default)]
pub struct SilentWriters(HashMap<LogId, (Instant, Told)>);

impl SilentWriters {
    pub fn keep(&mut self, id: LogId, heard: Instant, told: Told) {
        if self.0.len() < REMEMBERED_MAX {
            self.0.insert(id, (heard, told));
        }
    }

    pub fn take(&mut self, id: LogId) -> Option<(Instant, Told)> {
        self.0.remove(&id)
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, (heard, _)| now.saturating_duration_since(*heard) < REMEMBERED_FOR);
        self.0.shrink_to(2 * self.0.len());
    }
}

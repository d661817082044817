//! What a primary has committed and when, and so what a fork of it may show.
//!
//! Each of the primary's connections, a *writer*, commits numbered steps one after another. The
//! steps of different writers commute, so the count of each writer's steps fixes the whole database.

use std::ops::Range;
use std::time::Instant;

use parking_lot::RwLock;
use silt_base::{Error, Result};

use crate::harness::Session;

pub(super) const WRITERS_MAX: usize = 32;
pub(super) const CHECKS_PER_STEP: usize = 8;
/// A step removes the check runs that its writer added this many steps before.
pub(super) const STEPS_WITH_CHECKS: usize = 50;

/// One transaction of a primary: a push to some pull requests, and the checks that it starts.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub repository: usize,
    /// Ascending, so that writers take their locks in one order.
    pub pull_requests: [usize; 3],
    /// The pull request that the new check runs belong to.
    pub checked: usize,
}

/// The id of the first check run that a writer's step adds. Steps are numbered from zero.
pub(super) fn first_check(writer: usize, step: usize) -> usize {
    (step * WRITERS_MAX + writer) * CHECKS_PER_STEP
}

/// How many steps of each writer a database holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Moment(pub(super) [usize; WRITERS_MAX]);

impl Moment {
    pub(super) const QUERY: &str = "select steps from writers order by id";

    pub(super) fn parse(answer: &str) -> Result<Self> {
        let steps: Option<Vec<usize>> = answer.lines().map(|line| line.parse().ok()).collect();
        let steps = steps.and_then(|steps| steps.try_into().ok());
        steps.map(Self).ok_or_else(|| Error::damaged(format_args!("writers holds {answer:?}")))
    }
}

/// The time during which a fork's position was chosen.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub opened: Instant,
    pub closed: Instant,
}

impl Window {
    /// Runs `choose`, and says when that was.
    pub async fn around<T>(choose: impl Future<Output = Result<T>>) -> Result<(T, Self)> {
        let opened = Instant::now();
        let chosen = choose.await?;
        Ok((chosen, Self { opened, closed: Instant::now() }))
    }
}

struct Entry {
    step: Step,
    commit_sent: Instant,
    acknowledged: Option<Instant>,
}

/// Every step whose commit was sent, by writer.
#[derive(Default)]
pub struct History {
    writers: [RwLock<Vec<Entry>>; WRITERS_MAX],
    times: RwLock<Vec<Range<Instant>>>,
}

impl History {
    /// Of several attempts at one step, the first counts.
    pub(super) fn record_commit_sent(&self, writer: usize, number: usize, step: Step) {
        let mut entries = self.writers[writer].write();
        if entries.len() == number {
            entries.push(Entry { step, commit_sent: Instant::now(), acknowledged: None });
        }
    }

    pub(super) fn record_acknowledged(&self, writer: usize) {
        if let Some(entry) = self.writers[writer].write().last_mut() {
            entry.acknowledged = Some(Instant::now());
        }
    }

    pub(super) fn len(&self) -> u64 {
        self.writers.iter().map(|entries| entries.read().len() as u64).sum()
    }

    /// Notes that a step which was begun at `began` has just been acknowledged.
    pub(super) fn record_time(&self, began: Instant) {
        self.times.write().push(began..Instant::now());
    }

    /// When each timed step began and ended, of those that ended within `period`. Reconnections are
    /// included.
    pub fn step_times(&self, period: &Range<Instant>) -> Vec<Range<Instant>> {
        self.times.read().iter().filter(|it| period.contains(&it.end)).cloned().collect()
    }

    /// Checks that the database of a primary that has stopped holds every step, and no other.
    pub async fn check_end(&self, session: &Session) -> Result<()> {
        let (moment, now) = (Moment::parse(&session.text(Moment::QUERY).await?)?, Instant::now());
        self.check(moment, Window { opened: now, closed: now })?;
        session.expect("select sum(activity) from repositories", &self.len().to_string()).await
    }

    /// Visits the steps that `moment` holds, each with its writer and its number.
    pub(super) fn replay(&self, moment: Moment, mut visit: impl FnMut(usize, usize, &Step)) {
        for (writer, entries) in self.writers.iter().enumerate() {
            for (number, entry) in entries.read().iter().take(moment.0[writer]).enumerate() {
                visit(writer, number, &entry.step);
            }
        }
    }

    /// Checks that there is one instant within `window` at which the primary could have held
    /// exactly `moment`: all that was acknowledged by then, and nothing sent later.
    pub fn check(&self, moment: Moment, window: Window) -> Result<()> {
        let (mut earliest, mut latest) = (window.opened, window.closed);
        for (entries, &held) in self.writers.iter().zip(&moment.0) {
            let entries = entries.read();
            if held > entries.len() {
                return Err(Error::damaged(format_args!("{moment:?} holds a commit never sent")));
            }
            if let Some(last_held) = entries[..held].last() {
                earliest = earliest.max(last_held.commit_sent);
            }
            if let Some(first_missing) = entries.get(held).and_then(|entry| entry.acknowledged) {
                latest = latest.min(first_missing);
            }
        }
        let fault = if latest < window.opened {
            "lacks a commit that was acknowledged before the fork"
        } else if earliest > window.closed {
            "holds a commit that was sent after the fork"
        } else if earliest > latest {
            "holds a commit and lacks an earlier one"
        } else {
            return Ok(());
        };
        Err(Error::damaged(format_args!("{moment:?} {fault}")))
    }
}

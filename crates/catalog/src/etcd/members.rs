//! Has a second member of etcd confirm what the first says.
//!
//! etcd agrees on the order of commits, but each member then applies them to its own copy, and
//! answers from that alone. One whose disk has lost a row, or brought back an old one, says so with
//! confidence, and can even apply a commit that the others refuse. No checksum shows that. An
//! answer that two members give is right as long as only one is damaged.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use silt_base::waits::{self, On, Waits};
use silt_base::{Error, Result};

use super::member::{Committed, EtcdRevision, Member, Query, unavailable};
use super::parts::Change;
use crate::{Entry, Space};

/// With fewer, a second opinion could not be had while one member is down.
const MEMBERS_FOR_CONFIRMING_MIN: usize = 3;
/// After this long without an answer, one more member is asked. A member that is a little faster
/// than this keeps its place, until [`Members::avoid_slow_members`] finds it.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(250);
/// How often a commit that has had no answer is checked on.
const COMMIT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A member that cannot read its own copy in this time, while the others serve, counts as gone.
const SILENCE_MAX: Duration = Duration::from_millis(500);

/// Stays with the same members until one fails. Spreading requests over all of them would make a
/// share of the requests wait for each member that is frozen.
pub struct Members {
    pub(super) all: Vec<Member>,
    /// Indexes into `all`, in the order in which they are asked.
    order: Mutex<Vec<usize>>,
    /// The highest revision that an intact member is known to have reached.
    reached: AtomicI64,
}

struct Answer {
    member: usize,
    entries: Vec<Entry>,
    revision: EtcdRevision,
}

/// The answers to one query, until `needed` of them are alike.
struct Poll {
    needed: usize,
    /// Whether it also ends as soon as two answers differ.
    ends_at_dispute: bool,
    answers: Vec<Answer>,
    failure: Option<Error>,
}

impl Members {
    pub fn new(all: Vec<Member>) -> Self {
        let order = Mutex::new(Vec::from_iter(0..all.len()));
        Self { all, order, reached: AtomicI64::default() }
    }

    pub fn can_confirm(&self) -> bool {
        self.all.len() >= MEMBERS_FOR_CONFIRMING_MIN
    }

    /// What one member has applied so far: one round trip, where a linearizable read takes two at
    /// the leader and three at a follower.
    pub async fn read_stale(&self, query: Query) -> Result<Vec<Entry>> {
        let first = self.order.lock()[0];
        match tokio::time::timeout(ASK_ANOTHER_AFTER, self.all[first].read_own_copy(&query)).await {
            Ok(Ok(entries)) => Ok(entries),
            Ok(Err(_)) | Err(_) => {
                self.ask_last(first);
                self.read_unconfirmed(query).await
            }
        }
    }

    /// What one member says.
    pub async fn read_unconfirmed(&self, query: Query) -> Result<Vec<Entry>> {
        let least = self.reached.load(Ordering::Relaxed);
        let mut poll = self.poll(&query, Poll::until(1)).await;
        match poll.answers.pop() {
            Some(answer) if answer.revision >= least => Ok(answer.entries),
            Some(_) => self.read(query).await,
            None => Err(poll.into_failure()),
        }
    }

    /// What two members say.
    pub async fn read(&self, query: Query) -> Result<Vec<Entry>> {
        let least = self.reached.load(Ordering::Relaxed);
        // Answers also differ if a commit came between them, so they are asked about one moment.
        let settle = async |poll: &Poll| {
            let query = Query { at: Some(poll.moment_of_dispute()?), ..query.clone() };
            Some(self.poll(&query, self.new_poll()).await)
        };
        // At first no third member helps to choose that moment, since it may be frozen.
        let mut poll = self.poll(&query, Poll { ends_at_dispute: true, ..self.new_poll() }).await;
        match settle(&poll).await {
            None => {}
            Some(settled) if settled.agreed().is_some() => poll = settled,
            // Perhaps only a damaged member has counted that far.
            Some(_) => {
                poll = self.poll(&query, Poll { ends_at_dispute: false, ..poll }).await;
                poll = settle(&poll).await.unwrap_or(poll);
            }
        }
        self.conclude(poll, least)
    }

    /// A revision that includes every commit from before the call. `probe` may be any query.
    pub async fn present_revision(&self, probe: Query) -> Result<EtcdRevision> {
        self.read(probe).await.map(|_| self.reached.load(Ordering::Relaxed))
    }

    /// Of the members that answer. One that passes its quota stops the writes of all.
    pub async fn fullest(&self, quota_bytes: u64) -> Result<(&Member, Space)> {
        let asked = self.all.iter().map(async |it| Some((it, it.space(quota_bytes).await.ok()?)));
        let answers = futures::future::join_all(asked).await.into_iter().flatten();
        let least_room =
            answers.min_by_key(|(_, space)| space.quota_bytes.saturating_sub(space.used_bytes));
        least_room.ok_or_else(|| unavailable("no member tells its size"))
    }

    /// What two members say of a past moment.
    pub async fn read_at(&self, query: Query, at: EtcdRevision) -> Result<Vec<Entry>> {
        self.conclude(self.poll(&Query { at: Some(at), ..query }, self.new_poll()).await, at)
    }

    /// Whether the commit was applied. If so, a second member has shown `written` under `probe`.
    ///
    /// Never repeated here: a second attempt could take the first one's writes for a conflict.
    /// So it goes only to a member that has just answered, as one nearly always has.
    /// That member's reply, which nobody confirms, is shown to `learn` at once.
    pub async fn commit(
        &self,
        change: Change,
        probe: Query,
        written: Vec<Entry>,
        learn: impl FnOnce(&Committed),
    ) -> Result<bool> {
        let first = self.order.lock()[0];
        if !self.all[first].has_just_answered() {
            self.read_unconfirmed(probe.clone()).await?;
        }
        let (least, member) = (self.reached.load(Ordering::Relaxed), self.order.lock()[0]);
        let commit = async {
            let revision = tokio::select! {
                biased;
                reply = self.all[member].commit(change) => reply.inspect(learn)?.revision,
                outcome = waits::uncounted(Box::pin(self.watch_commit(member, &probe, &written))) => {
                    // The commit and the read that showed it. A count must never read low.
                    waits::add(Waits::default().plus(2, On::Catalog));
                    return outcome.map(|()| true);
                }
            };
            let Some(revision) = revision else { return Ok(false) };
            let mut poll = self.new_poll();
            poll.answers.push(Answer { member, entries: written.clone(), revision });
            let poll = self.poll(&Query { at: Some(revision), ..probe }, poll).await;
            match self.conclude(poll, least)? == written {
                true => Ok(true),
                false => Err(unavailable("its members disagree on whether a change was made")),
            }
        };
        commit.await.inspect_err(|_| self.ask_last(member))
    }

    /// Runs beside a commit that was sent to `member`. Succeeds once two members show its write, and
    /// fails once they serve without it after an election, or without that member.
    ///
    /// etcd drops a proposal that was on its way to a leader which then failed, and tells nobody.
    async fn watch_commit(&self, member: usize, probe: &Query, written: &[Entry]) -> Result<()> {
        let (member, term) = (&self.all[member], self.all[member].term());
        if !self.can_confirm() {
            return std::future::pending().await;
        }
        let mut is_lost = false;
        loop {
            tokio::time::sleep(COMMIT_CHECK_INTERVAL).await;
            if is_lost {
                return Err(unavailable("a change got no answer while one of its members failed"));
            }
            let own = tokio::time::timeout(SILENCE_MAX, member.read_own_copy(probe));
            let (own, Ok(shown)) = tokio::join!(own, self.read(probe.clone())) else { continue };
            // Only a put proves anything, since it bears the commit's revision.
            if shown == written && !written.is_empty() {
                return Ok(());
            }
            // One that has waited for the election gets one more interval.
            is_lost = own.is_err() || self.all.iter().any(|other| other.term() > term);
        }
    }

    fn new_poll(&self) -> Poll {
        Poll::until(if self.can_confirm() { 2 } else { 1 })
    }

    /// Asks as few members as it can, side by side, until `poll` is decided or none is left.
    async fn poll(&self, query: &Query, mut poll: Poll) -> Poll {
        let mut unasked = self.order.lock().clone().into_iter();
        let (mut silent, mut replies) = (Vec::new(), FuturesUnordered::new());
        let mut is_overdue = false;
        while !poll.has_ended() {
            if (std::mem::take(&mut is_overdue) || replies.len() < poll.lacking())
                && let Some(member) = unasked.find(|member| !poll.has_heard(*member))
            {
                silent.push(member);
                replies.push(async move { (member, self.all[member].read(query).await) });
                continue;
            }
            match tokio::time::timeout(ASK_ANOTHER_AFTER, replies.next()).await {
                Ok(Some((member, Ok((entries, revision))))) => {
                    silent.retain(|other| *other != member);
                    poll.answers.push(Answer { member, entries, revision });
                }
                Ok(Some((_, Err(error)))) => poll.failure = Some(error),
                Ok(None) => break,
                Err(_) => is_overdue = true,
            }
        }
        silent.into_iter().for_each(|member| self.ask_last(member));
        poll
    }

    /// The answer that was agreed on. All answers are about one moment, so any other is damage.
    fn conclude(&self, poll: Poll, least: EtcdRevision) -> Result<Vec<Entry>> {
        let Some(agreed) = poll.agreed().map(<[_]>::to_vec) else {
            return Err(poll.into_failure());
        };
        let (right, wrong): (Vec<_>, Vec<_>) =
            poll.answers.into_iter().partition(|answer| answer.entries == agreed);
        for answer in wrong {
            self.all[answer.member].report_damage("two others give another answer");
            self.ask_last(answer.member);
        }
        // One of the two may still be damaged, and have lost count in either direction.
        let revisions = || right.iter().map(|answer| answer.revision);
        check_not_restored(revisions().max().unwrap_or(least), least)?;
        self.reached.fetch_max(revisions().min().unwrap_or(least), Ordering::Relaxed);
        Ok(agreed)
    }

    pub(super) fn ask_last(&self, member: usize) {
        self.order.lock().sort_by_key(|other| *other == member);
    }
}

impl Poll {
    fn until(needed: usize) -> Self {
        Self { needed, ends_at_dispute: false, answers: Vec::new(), failure: None }
    }

    fn has_ended(&self) -> bool {
        self.lacking() == 0 || (self.ends_at_dispute && self.moment_of_dispute().is_some())
    }

    fn has_heard(&self, member: usize) -> bool {
        self.answers.iter().any(|answer| answer.member == member)
    }

    fn count_like(&self, answer: &Answer) -> usize {
        self.answers.iter().filter(|other| other.entries == answer.entries).count()
    }

    /// How many more answers it takes, at the least.
    fn lacking(&self) -> usize {
        let most_alike = self.answers.iter().map(|answer| self.count_like(answer)).max();
        self.needed.saturating_sub(most_alike.unwrap_or_default())
    }

    fn agreed(&self) -> Option<&[Entry]> {
        let answer = self.answers.iter().find(|answer| self.count_like(answer) >= self.needed)?;
        Some(&answer.entries)
    }

    /// If the answers differ, a moment to ask about again: the second earliest of theirs. That is
    /// no earlier than an intact member's, and so includes every commit from before the query.
    fn moment_of_dispute(&self) -> Option<EtcdRevision> {
        let mut revisions = Vec::from_iter(self.answers.iter().map(|answer| answer.revision));
        revisions.sort_unstable();
        (self.count_like(self.answers.first()?) < self.answers.len()).then(|| revisions[1])
    }

    fn into_failure(self) -> Error {
        self.failure.unwrap_or_else(|| unavailable("no two of its members agree"))
    }
}

/// A reply is never older than one that came before its request, unless etcd was restored.
fn check_not_restored(revision: EtcdRevision, least: EtcdRevision) -> Result<()> {
    if revision < least {
        return Err(Error::damaged(format_args!(
            "the catalog is an old copy: etcd has gone back from revision {least} to {revision}; \
             see \"The catalog\" in docs/runbook.md"
        )));
    }
    Ok(())
}

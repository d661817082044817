//! Where a log ends, and what its writer may have acknowledged beyond that.

use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use silt_base::{Generation, Lsn, Member, Result, Term};
use silt_consensus::quorum::{self, Statuses};
use silt_consensus::{Goal, Status, TermLsn, UnsavedCommits, WRITER_SILENCE, WriterNews};

use crate::Log;

/// Where a log ends for now.
#[derive(Clone, Debug)]
pub struct Head {
    /// With the term that wrote up to there.
    pub saved: TermLsn,
    pub unsaved: UnsavedCommits,
    /// Whether an acceptor remembers that the writer has changed an unlogged relation, and not saved it.
    pub has_unlogged_changes: bool,
    /// No writer had been elected in a later term.
    pub term: Term,
    /// That of the members that were asked. Zero if the log has none.
    pub generation: Generation,
    /// How long ago any acceptor that answered has last heard a writer.
    pub silence: Duration,
    /// Whether a quorum remembers a writer. Otherwise `silence` may be only the age of processes that
    /// have just become members.
    pub is_silence_witnessed: bool,
    /// Whether a quorum follows a writer that it has just heard.
    pub has_live_writer: bool,
}

impl From<Lsn> for Head {
    fn from(end: Lsn) -> Self {
        let (unsaved, silence) = (UnsavedCommits::None, Duration::MAX);
        let (saved, term, generation) = (end.into(), Term(0), Generation(0));
        Self {
            saved,
            unsaved,
            has_unlogged_changes: false,
            term,
            generation,
            silence,
            is_silence_witnessed: false,
            has_live_writer: false,
        }
    }
}

impl Log {
    /// Like [`Self::head`], with what else the acceptors have said.
    pub async fn head_in_detail(&self) -> Result<Head> {
        self.end_after(Goal::Head).await
    }

    /// Whether any quorum rules out a commit beyond `head`, which has heard only the quickest.
    pub async fn rules_out_unsaved_commits(&self, head: &Head) -> bool {
        let is_open = head.unsaved == UnsavedCommits::Unknown;
        let Some(membership) = self.membership().filter(|_| is_open) else {
            return head.unsaved == UnsavedCommits::None;
        };
        let (mut replies, mut heard) = (self.poll_everyone(&membership), Statuses::new());
        while let Some(reply) = replies.next().await {
            let reply = reply.filter(|it| it.status.membership.generation <= membership.generation);
            heard.extend(reply.map(|it| (it.from, it.status)));
            if UnsavedCommits::beyond(head.saved.position, &membership, &heard)
                == UnsavedCommits::None
            {
                return true;
            }
        }
        false
    }

    /// Whether every member answers, and none has or expects WAL beyond `head` for an election to find.
    pub async fn ends_everywhere_by(&self, head: &Head) -> bool {
        let Some(membership) = self.membership() else { return true };
        let end = head.saved.position;
        let has_no_more = |it: Status| {
            it.membership.generation <= membership.generation
                && it.end <= end
                && it.news.asynchronous_commit() <= Some(end)
        };
        let replies = self.poll_everyone(&membership);
        replies.all(|reply| ready(reply.is_some_and(|it| has_no_more(it.status)))).await
    }

    /// Fences the writer that `head` has seen, and settles where its WAL ends. It fails as
    /// `Superseded` if another has been elected since, and leaves that one alone.
    pub async fn depose_writer_of(&self, head: &Head) -> Result<Head> {
        self.end_as(Goal::Depose, Some(head.term)).await
    }

    pub(crate) async fn end_after(&self, goal: Goal) -> Result<Head> {
        self.end_as(goal, None).await
    }

    async fn end_as(&self, goal: Goal, deposes_through: Option<Term>) -> Result<Head> {
        let Some(membership) = self.membership() else {
            return self.empty_end(goal).await.map(Head::from);
        };
        let (outcome, operation) = self.run(goal, deposes_through, membership).await?;
        let (position, statuses) = (outcome.position, operation.statuses());
        let with_author = Some(operation.term_lsn()).filter(|it| it.position == position);
        let remembers =
            |it: &Member| statuses.get(it).is_some_and(|it| it.news != WriterNews::UNKNOWN);
        let is_led = |it: &Status| it.history.term() > Term(0) && it.silence < WRITER_SILENCE;
        let hears_writer = |it: &Member| remembers(it) && statuses.get(it).is_some_and(is_led);
        Ok(Head {
            has_live_writer: quorum::is_reached(operation.membership(), statuses, hears_writer),
            saved: with_author.unwrap_or(position.into()),
            unsaved: UnsavedCommits::beyond(position, operation.membership(), statuses),
            has_unlogged_changes: statuses.values().any(|it| it.news.has_unlogged_changes()),
            term: statuses.values().map(|it| it.history.term()).max().unwrap_or_default(),
            generation: operation.membership().generation,
            silence: statuses.values().map(|it| it.silence).min().unwrap_or_default(),
            is_silence_witnessed: quorum::is_reached(operation.membership(), statuses, remembers),
        })
    }
}

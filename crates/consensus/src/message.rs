//! What clients ask of an acceptor about one timeline, and what it answers.
//!
//! Every message may be lost, repeated, delayed or reordered. Each request carries the membership
//! and each reply the acceptor's whole [`Status`], so there is no session to get out of step.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_base::{Lsn, Member, Membership, Term};

use crate::{DiskWatermark, LastLogPosition, RecoveryStatus, TermHistory, WriterNews};

/// Numbers one client's requests in the order sent, so a reply shows how recent it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(u64);

impl RequestId {
    /// The default comes before it, and so stands for "none yet".
    pub(crate) const FIRST: Self = Self(1);

    #[must_use]
    pub(crate) fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Echoed in the reply.
    pub id: RequestId,
    pub to: Member,
    /// Where the timeline's log begins, for an acceptor that has not heard of it yet.
    pub start: Lsn,
    /// The newest that the client knows. An acceptor takes a newer one and refuses an older one.
    pub membership: Arc<Membership>,
    /// How far the client has seen each member's journal go.
    pub marks: Vec<DiskWatermark>,
    /// Whether the client is a writer, as opposed to someone who reads or repairs its log.
    pub from_writer: bool,
    /// From a writer: what its saved WAL lacks.
    pub news: WriterNews,
    pub action: Action,
}

impl Request {
    /// The only request of a client that is no writer and has seen nothing before.
    pub fn lone(to: Member, start: Lsn, membership: Arc<Membership>, action: Action) -> Self {
        let (id, marks) = (RequestId::FIRST, Vec::new());
        let news = WriterNews::default();
        Self { id, to, start, membership, marks, from_writer: false, news, action }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Action {
    /// Asks for the status and changes nothing, not even the membership.
    Poll,
    /// Only delivers the membership.
    Configure,
    /// Asks for a promise to refuse all lower terms. Each term is granted at most once.
    Vote { term: Term, intent: Intent },
    /// Follows the writer of `history`, cutting off whatever differs from its log.
    Adopt { history: TermHistory, sealed: bool },
    /// Adds log of the adopted writer, in whole runs. Without bytes it is a heartbeat.
    Append { term: Term, start: Lsn, bytes: Bytes, commit: Lsn },
    /// Tells that the log of `term`, and so of every later term, is committed up to `position`.
    /// It has no reply.
    Commit { term: Term, position: Lsn },
    /// Asks for the log of `term` from a position on, committed or not, to pass on to a laggard.
    Fetch { term: Term, from: Lsn },
    /// Moves a laggard to a position of the log of `term` that its peer has already trimmed to.
    Skip { term: Term, to: Lsn },
    /// Discards the log and leaves a tombstone.
    Delete,
    /// Seals this acceptor alone, and leaves its log as it is. For when there is no quorum to seal.
    Fence,
}

/// Why a term is wanted, which decides who may be deposed for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Intent {
    /// To write. Deposes anyone.
    Write,
    /// To go on writing, or to fence only that writer. Refused once a writer later than `after` has
    /// been adopted.
    Continue { after: Term },
    /// To decide where the log ends. Refused while a writer is heard.
    Settle,
    /// To end the log for good. Deposes anyone.
    Seal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub id: RequestId,
    /// The member that the request was addressed to.
    pub from: Member,
    /// How far the acceptor's journal is durable. The server sets it as the reply leaves.
    pub sequence: u64,
    /// The [`DiskWatermark::proof`] of `sequence`.
    pub proof: u64,
    pub outcome: Outcome,
    /// The state after the request. All but `commit` and `trimmed` is durable.
    pub status: Status,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    /// The term in the status was promised to this request.
    Voted,
    /// The log that a fetch asked for. It ends at a run's end.
    Fetched {
        start: Lsn,
        bytes: Bytes,
    },
    /// The status says why.
    Refused,
    /// The node's disk is not the incarnation that was addressed. The status means nothing.
    Stranger,
    /// The answer to a poll. It may overtake the answers to earlier requests, which wait for the disk.
    Polled,
}

/// One acceptor's view of one timeline. `trimmed <= commit <= end`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Status {
    /// Has no members if the acceptor has not heard of the timeline.
    pub membership: Arc<Membership>,
    pub timeline_state: TimelineState,
    /// The highest term promised, which is never below the history's.
    pub promised: Term,
    pub history: TermHistory,
    pub trimmed: Lsn,
    pub commit: Lsn,
    pub end: Lsn,
    /// How long ago a writer was last heard.
    pub silence: Duration,
    /// The latest [`Request::news`] of that writer. The server sets it, and keeps it
    /// only in memory: it is [`WriterNews::UNKNOWN`] until that writer is heard.
    pub news: WriterNews,
    pub room: Backpressure,
    /// The server sets it, with [`crate::TimelineRecovery::qualify`].
    pub recovery_status: RecoveryStatus,
}

impl Status {
    /// Whether the acceptor has never heard of the timeline, or has dropped its tombstone.
    pub fn is_blank(&self) -> bool {
        self.membership.members.is_empty()
    }

    pub fn reach(&self) -> LastLogPosition {
        self.history.reach(self.end)
    }

    /// Whether the acceptor takes log from the writer of `term`.
    pub fn follows(&self, term: Term) -> bool {
        self.promised == term && self.history.term() == term
    }

    /// Whether it follows `term`, and holds its log up to the term's start and to `position`.
    pub fn is_level(&self, term: Term, position: Lsn) -> bool {
        self.follows(term) && self.end >= position.max(self.history.term_start())
    }
}

impl AsRef<RecoveryStatus> for Status {
    fn as_ref(&self) -> &RecoveryStatus {
        &self.recovery_status
    }
}

/// A timeline only ever moves down this list.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum TimelineState {
    #[default]
    Open,
    /// No writer is elected again, but the log can be read, settled and moved.
    Sealed,
    Deleted,
}

/// How much more log an acceptor's disk takes from this timeline. Less room sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Backpressure {
    /// New log is refused.
    Full,
    /// The writer should keep to this rate.
    Low {
        bytes_per_second: u64,
    },
    Plenty,
}

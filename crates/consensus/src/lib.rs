//! The rules of the replicated log, as state machines without I/O.
//!
//! Messages and time enter as arguments; messages, journal records and deadlines leave as values.
//! The servers, the simulation and the model checker all drive this same code.
//! `docs/internals/log.md` explains why the rules are safe.

mod acceptor;
mod asynchronous;
mod client;
pub mod dates;
pub mod enrolment;
mod history;
mod legacy;
mod message;
pub mod old_catalog;
pub mod quorum;
pub mod reconfiguration;
mod recovery;
mod rollback;
pub mod term_port;
mod uptime;
pub mod witness;

pub use acceptor::{Acceptor, Head, Record, RequestContext, Step};
pub use asynchronous::{Unlogged, UnsavedCommits, WriterNews};
pub use client::{Client, Goal, OperationOutcome, Proposer, QuorumOperation};
pub use history::{LastLogPosition, TermHistory, TermLsn};
pub use legacy::Claim;
pub use message::{
    Action, Backpressure, Intent, Outcome, Reply, Request, RequestId, Status, TimelineState,
};
pub use recovery::{
    Epoch, Recovery, RecoveryResponse, RecoveryStatus, Ticket, TimelineRecovery, Trust,
};
pub use rollback::{Boot, DiskWatermark, Marks};
pub use uptime::{Uptime, Uptimes};

/// The longest run that an acceptor takes.
pub const RUN_BYTES_MAX: usize = 64 << 20;

/// How much log one reply carries, unless a single run is longer.
pub const BATCH_BYTES: usize = 4 << 20;

/// A writer that no acceptor has heard for this long counts as gone, and its log may be settled.
pub const WRITER_SILENCE: std::time::Duration = std::time::Duration::from_secs(3);

/// A writer that no acceptor has heard for this long may be fenced for the sake of a fork. It is
/// about to give up by itself by then, and a client has not stopped repeating its fork.
pub const WRITER_GONE_AFTER: std::time::Duration = std::time::Duration::from_secs(8);

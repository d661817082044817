//! The state machines that talk to a timeline's acceptors.
//!
//! An [`QuorumOperation`] runs until it reaches one [`Goal`]. A [`Proposer`] is the writer that a quorum operation
//! has elected. Times are durations since any fixed moment of the caller's steady clock.

mod election;
mod peers;
mod proposer;
mod quorum_operation;
mod repair;

use std::time::Duration;

pub use proposer::Proposer;
pub use quorum_operation::{Goal, OperationOutcome, QuorumOperation};

use crate::{Reply, Request};

/// What a driver does with a machine: feed it replies and time, and send what it asks.
pub trait Client {
    fn receive(&mut self, reply: Reply, now: Duration);

    /// Must be called at [`Client::wake_at`], and may be called at any time.
    fn tick(&mut self, now: Duration);

    fn wake_at(&self) -> Duration;

    /// The requests to send, in order. Any may be dropped.
    fn take_requests(&mut self) -> Vec<Request>;
}

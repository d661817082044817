//! A client of the acceptors: a quorum operation, and then perhaps the writer that it elected.

use std::time::Duration;

use bytes::Bytes;
use silt_base::{Lsn, Result};
use silt_consensus::{Client, Goal, OperationOutcome, Proposer, QuorumOperation, RequestId};

use super::oracle::{Oracle, Past};
use super::server::Server;

pub const PATIENCE: Duration = Duration::from_secs(10);
/// So little that laggards often fall off the writer's tail.
const LAGGARD_BYTES: u64 = 16;

pub struct Actor {
    pub goal: Goal,
    /// Where it sits in the network.
    pub site: usize,
    pub result: Option<Result<OperationOutcome>>,
    pub paused_until: Duration,
    pub(super) timer_at: Option<Duration>,
    past: Past,
    operation: Option<QuorumOperation>,
    pub writer: Option<Writer>,
}

pub struct Writer {
    pub proposer: Proposer,
    pub catch_up: Option<super::ClientId>,
    acknowledged: Lsn,
    unacknowledged: Vec<u8>,
    probe: Option<(RequestId, Past)>,
    poll: Option<(RequestId, Past)>,
}

impl Actor {
    pub fn new(goal: Goal, operation: QuorumOperation, site: usize, past: Past) -> Self {
        let (operation, paused_until) = (Some(operation), Duration::ZERO);
        Self {
            goal,
            site,
            result: None,
            paused_until,
            timer_at: None,
            past,
            operation,
            writer: None,
        }
    }

    pub fn machine(&mut self) -> Option<&mut dyn Client> {
        match (&mut self.operation, &mut self.writer) {
            (Some(operation), _) => Some(operation),
            (_, Some(writer)) => Some(&mut writer.proposer),
            _ => None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.operation.is_some() || self.is_writing()
    }

    pub fn is_writing(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.proposer.failure().is_none())
    }

    pub fn kill(&mut self) {
        (self.operation, self.writer) = (None, None);
    }

    /// Shows the oracle whatever the machine has concluded or acknowledged.
    pub fn report(&mut self, oracle: &mut Oracle, servers: &[Server], now: Duration) {
        if let Some(operation) = self.operation.take_if(|operation| operation.result().is_some()) {
            self.result = operation.result().cloned();
            if let Some(Ok(conclusion)) = &self.result {
                oracle.conclude(self.goal, conclusion.position, self.past, servers);
            }
            self.writer = operation
                .into_proposer(PATIENCE, now)
                .map(|proposer| Writer::new(proposer, oracle));
        }
        if let Some(writer) = &mut self.writer {
            writer.report(oracle);
        }
    }
}

impl Writer {
    fn new(mut proposer: Proposer, oracle: &mut Oracle) -> Self {
        proposer.set_laggard_bytes(LAGGARD_BYTES);
        let acknowledged = proposer.saved();
        oracle.elect(proposer.term(), acknowledged);
        Self {
            proposer,
            catch_up: None,
            acknowledged,
            unacknowledged: Vec::new(),
            probe: None,
            poll: None,
        }
    }

    pub fn append(&mut self, run: Bytes, now: Duration) {
        if self.proposer.append(run.clone(), now).is_ok() {
            self.unacknowledged.extend_from_slice(&run);
        }
    }

    pub fn probe(&mut self, past: Past) {
        self.probe = Some((self.proposer.probe(), past));
    }

    pub fn poll(&mut self, past: Past) {
        self.poll = Some((self.proposer.poll(), past));
    }

    fn report(&mut self, oracle: &mut Oracle) {
        let (term, saved) = (self.proposer.term(), self.proposer.saved());
        if saved > self.acknowledged {
            let bytes = self.unacknowledged.drain(..saved.since(self.acknowledged) as usize);
            oracle.acknowledge(term, self.acknowledged, bytes.as_slice());
            self.acknowledged = saved;
        }
        if let Some((_, past)) = self.probe.take_if(|(id, _)| *id <= self.proposer.confirmed()) {
            oracle.confirm(term, past);
        }
        if let Some((_, past)) = self.poll.take_if(|(id, _)| *id <= self.proposer.confirmed_poll())
        {
            oracle.confirm(term, past);
        }
    }
}

//! A client of the acceptors: an errand, and then perhaps the writer that it elected.

use std::time::Duration;

use bytes::Bytes;
use silt_base::{Lsn, Result};
use silt_consensus::{Client, Conclusion, Errand, Goal, Proposer, RequestId};

use super::oracle::{Oracle, Past};
use super::server::Server;

pub const PATIENCE: Duration = Duration::from_secs(10);
/// So little that laggards often fall off the writer's tail.
const LAGGARD_BYTES: u64 = 16;
/// Short, since the stories take place within milliseconds.
const ANNOUNCE_DELAY: Duration = Duration::from_millis(1);

pub struct Actor {
    pub goal: Goal,
    /// Where it sits in the network.
    pub site: usize,
    pub result: Option<Result<Conclusion>>,
    pub paused_until: Duration,
    pub(super) timer_at: Option<Duration>,
    past: Past,
    errand: Option<Errand>,
    pub writer: Option<Writer>,
}

pub struct Writer {
    pub proposer: Proposer,
    pub catch_up: Option<super::ClientId>,
    acknowledged: Lsn,
    unacknowledged: Vec<u8>,
    probe: Option<(RequestId, Past)>,
}

impl Actor {
    pub fn new(goal: Goal, errand: Errand, site: usize, past: Past) -> Self {
        let (errand, paused_until) = (Some(errand), Duration::ZERO);
        Self { goal, site, result: None, paused_until, timer_at: None, past, errand, writer: None }
    }

    pub fn machine(&mut self) -> Option<&mut dyn Client> {
        match (&mut self.errand, &mut self.writer) {
            (Some(errand), _) => Some(errand),
            (_, Some(writer)) => Some(&mut writer.proposer),
            _ => None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.errand.is_some() || self.is_writing()
    }

    pub fn is_writing(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.proposer.failure().is_none())
    }

    pub fn kill(&mut self) {
        (self.errand, self.writer) = (None, None);
    }

    /// Shows the oracle whatever the machine has concluded or acknowledged.
    pub fn report(&mut self, oracle: &mut Oracle, servers: &[Server], now: Duration) {
        if let Some(errand) = self.errand.take_if(|errand| errand.result().is_some()) {
            self.result = errand.result().cloned();
            if let Some(Ok(conclusion)) = &self.result {
                oracle.conclude(self.goal, conclusion.position, self.past, servers);
            }
            self.writer =
                errand.into_proposer(PATIENCE, now).map(|proposer| Writer::new(proposer, oracle));
        }
        if let Some(writer) = &mut self.writer {
            writer.report(oracle);
        }
    }
}

impl Writer {
    fn new(mut proposer: Proposer, oracle: &mut Oracle) -> Self {
        proposer.set_laggard_bytes(LAGGARD_BYTES);
        proposer.set_announce_delay(ANNOUNCE_DELAY);
        let acknowledged = proposer.saved();
        oracle.elect(proposer.term(), acknowledged);
        Self { proposer, catch_up: None, acknowledged, unacknowledged: Vec::new(), probe: None }
    }

    pub fn append(&mut self, run: Bytes, now: Duration) {
        if self.proposer.append(run.clone(), now).is_ok() {
            self.unacknowledged.extend_from_slice(&run);
        }
    }

    pub fn probe(&mut self, past: Past) {
        self.probe = Some((self.proposer.probe(), past));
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
    }
}

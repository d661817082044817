//! What a server does after its machine has restarted: hear its peers, and catch up with them.

use std::time::Duration;

use silt_base::Member;
use silt_consensus::{Epoch, Recovery, Request, Testimony};

use super::{Event, NOBODY, World};
use crate::START;

const ROUND: Duration = Duration::from_millis(250);

/// A step of one epoch of the server `suspect`. It is void once that has begun another.
#[derive(Clone, Debug)]
pub(super) struct Hearing {
    suspect: usize,
    epoch: Epoch,
    step: Step,
}

#[derive(Clone, Debug)]
enum Step {
    Round,
    Question { peer: usize },
    Answer { peer: Member, its_epoch: Epoch, our_epoch: Epoch, testimony: Option<Testimony> },
}

impl Hearing {
    /// The server at which it happens.
    pub fn place(&self) -> usize {
        match self.step {
            Step::Question { peer } => peer,
            _ => self.suspect,
        }
    }
}

impl World {
    /// Starts a server that has crashed, with nothing to say whether its disk is old.
    pub fn reboot(&mut self, index: usize) {
        // Two starts at one instant would share a reading of the clock, as real ones cannot.
        let last = self.servers[index].recovery.epoch();
        let epoch = Epoch((self.now.as_nanos() as u64).max(last.0 + 1));
        self.restart(index, None);
        self.servers[index].recovery = Recovery::suspect(epoch);
        self.hear(Hearing { suspect: index, epoch, step: Step::Round });
    }

    /// Whether a server has heard all others, and caught up with them.
    pub fn has_recovered(&self, index: usize) -> bool {
        let recovery = &self.servers[index].recovery;
        self.unheard_by(index).is_empty() && recovery.debts().next().is_none()
    }

    fn unheard_by(&self, index: usize) -> Vec<usize> {
        let is_heard =
            |peer: usize| self.servers[index].recovery.has_heard(self.servers[peer].me());
        (0..self.servers.len()).filter(|&peer| peer != index && !is_heard(peer)).collect()
    }

    pub(super) fn hear(&mut self, Hearing { suspect, epoch, step }: Hearing) {
        let next = |step| Event::Hearing(Hearing { suspect, epoch, step });
        let me = self.servers[suspect].me();
        match step {
            Step::Question { peer } if self.servers[peer].is_up => {
                let server = &mut self.servers[peer];
                server.recovery.note_epoch(me, epoch);
                let answer = Step::Answer {
                    peer: server.me(),
                    its_epoch: server.recovery.epoch(),
                    our_epoch: server.recovery.epoch_of(me),
                    testimony: Testimony::of(&server.disk.replica.state, me),
                };
                self.transmit(next(answer));
            }
            _ if self.servers[suspect].recovery.epoch() != epoch => {}
            Step::Round => {
                let server = &mut self.servers[suspect];
                server.recovery.discharge(me, (), &server.disk.replica.state);
                for peer in self.unheard_by(suspect) {
                    self.transmit(next(Step::Question { peer }));
                }
                if !self.has_recovered(suspect) {
                    self.schedule(self.now + ROUND, Box::new(next(Step::Round)));
                }
            }
            Step::Answer { peer, its_epoch, our_epoch, testimony }
                if self.servers[suspect].is_up =>
            {
                assert_eq!(our_epoch, epoch);
                self.weigh(suspect, peer, its_epoch, testimony);
            }
            Step::Question { .. } | Step::Answer { .. } => {}
        }
    }

    fn weigh(&mut self, index: usize, peer: Member, epoch: Epoch, testimony: Option<Testimony>) {
        let (me, server) = (self.servers[index].me(), &mut self.servers[index]);
        server.recovery.note_epoch(peer, epoch);
        let state = &server.disk.replica.state;
        if let Some(testimony) = testimony
            && let Some(action) = server.recovery.weigh((me, peer), (), state, &testimony)
        {
            // The next round finds it durable.
            let request = Request::lone(me, START, testimony.membership, action);
            return self.deliver(Event::Request(NOBODY, request));
        }
        server.recovery.note_heard(peer);
    }
}

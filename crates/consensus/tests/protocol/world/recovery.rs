//! What a server does after its machine has restarted: hear its peers, and catch up with them.

use std::time::Duration;

use rand::Rng;
use silt_base::Member;
use silt_consensus::{Epoch, Recovery, RecoveryResponse, Request, Uptime};

use super::server::Server;
use super::{Event, NOBODY, World};
use crate::{START, index_of};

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
    Question {
        peer: usize,
        run: u64,
        uptimes: Vec<Uptime>,
    },
    Answer {
        peer: Member,
        its_run: u64,
        knows_skipped_run: bool,
        its_epoch: Epoch,
        our_epoch: Epoch,
        uptimes: Vec<Uptime>,
        recovery_response: Option<RecoveryResponse>,
    },
}

impl Hearing {
    /// The server at which it happens.
    pub fn place(&self) -> usize {
        match self.step {
            Step::Question { peer, .. } => peer,
            _ => self.suspect,
        }
    }
}

impl World {
    /// Starts a server that has crashed, with nothing to say whether its disk is old.
    pub fn reboot(&mut self, index: usize) {
        let mut ticket = self.servers[index].recovery.ticket.clone();
        ticket.disprove();
        self.begin_run(index);
        self.skipped_runs.remove(&index);
        self.restart_as_suspect(index);
        self.servers[index].recovery.ticket = ticket;
        self.begin_hearing(index);
    }

    /// Likewise, on a disk where an orderly stop has `left` its doubts.
    pub fn reboot_with_ticket(&mut self, index: usize, left: Recovery<()>) {
        let ticket = left.ticket.clone();
        self.begin_run(index);
        self.skipped_runs.insert(index, ticket.unspent().unwrap() + 1..self.run_of(index));
        self.restart_as_suspect(index);
        self.servers[index].recovery.inherit(left, ticket);
        self.begin_hearing(index);
    }

    pub fn run_of(&self, index: usize) -> u64 {
        self.runs.get(&index).copied().unwrap_or_default()
    }

    pub fn begin_run(&mut self, index: usize) {
        *self.runs.entry(index).or_default() += 1;
        let run = self.run_of(index);
        self.servers[index].disk.runs.insert(run);
    }

    /// Returns whether `peer` shows a restarted server that another copy of its disk has run. A real
    /// disk would then give itself up. Here it is only suspect, which is the harder case.
    fn exposes_restart(&mut self, peer: usize, index: usize) -> bool {
        let is_exposed =
            self.servers[index].recovery.is_carried_on() && self.knows_of_a_copy(peer, index);
        if is_exposed {
            self.servers[index].crash(0);
            self.reboot(index);
        }
        is_exposed
    }

    fn knows_of_a_copy(&self, peer: usize, index: usize) -> bool {
        let disk = &self.servers[index].disk;
        let mut marks = self.servers[peer].disk.peer_runs.iter();
        marks.any(|(member, run)| *member == disk.owner && !disk.runs.contains(run))
    }

    pub fn exchange_marks(&mut self, index: usize, peer: usize) {
        let are_up = self.servers[index].is_up && self.servers[peer].is_up;
        if index != peer && are_up && !self.exposes_restart(peer, index) {
            let (mark, member) =
                ((self.servers[index].me(), self.run_of(index)), self.servers[peer].me());
            self.servers[peer].disk.peer_runs.insert(mark);
            self.servers[index].recovery.note_compared(member);
        }
    }

    /// A real disk would then give itself up. Here only its ticket fails, which is the harder case.
    fn knows_skipped_run(&self, peer: usize, index: usize) -> bool {
        if self.has_places {
            // The stop itself may have been that of a copy.
            return self.knows_of_a_copy(peer, index);
        }
        let mut runs = self.skipped_runs.get(&index).cloned().unwrap_or_default();
        runs.any(|run| self.servers[peer].disk.peer_runs.contains(&(self.servers[index].me(), run)))
    }

    pub fn tell_witness(&mut self, index: usize, witness: usize) {
        let (server, member) = (&self.servers[index], self.servers[witness].me());
        let are_up = server.is_up && self.servers[witness].is_up;
        if are_up
            && server.recovery.ticket.untold().contains(&member)
            && !self.exposes_restart(witness, index)
        {
            let mark = (self.servers[index].me(), self.run_of(index));
            self.servers[witness].disk.peer_runs.insert(mark);
            self.servers[index].recovery.ticket.note_told(member);
        }
    }

    fn restart_as_suspect(&mut self, index: usize) {
        // Two starts at one instant would share a reading of the clock, as real ones cannot.
        let last = self.servers[index].recovery.epoch();
        let epoch = Epoch(((self.now + self.skipped).as_nanos() as u64).max(last.0 + 1));
        self.restart(index, None);
        self.servers[index].recovery = Recovery::suspect(epoch);
    }

    pub fn begin_hearing(&mut self, suspect: usize) {
        let epoch = self.servers[suspect].recovery.epoch();
        if self.is_tracing {
            println!("{:?} {suspect} is in {epoch:?}; old is {:?}", self.now, self.oracle.old_disk);
        }
        self.hear(Hearing { suspect, epoch, step: Step::Round });
    }

    /// Puts back a whole machine, which then has `lost_time` less uptime than it has now.
    pub fn resume(&mut self, index: usize, snapshot: Server, lost_time: Duration) {
        self.skipped += lost_time;
        let lost_time = self.servers[index].lost_time + lost_time;
        self.servers[index] = snapshot;
        self.servers[index].lost_time = lost_time;
        self.oracle.old_disk = Some(self.servers[index].me());
        self.begin_hearing(index);
        self.serve_server(index);
    }

    pub fn greet(&mut self, from: usize, to: usize) {
        if from != to && self.servers[from].is_up {
            self.transmit(Event::Greeting(to, self.tell_uptimes(from)));
        }
    }

    fn tell_uptimes(&self, index: usize) -> Vec<Uptime> {
        let server = &self.servers[index];
        let told = || server.recovery.tell_uptimes(server.me(), server.uptime(self.now));
        if self.has_uptimes { told() } else { Vec::new() }
    }

    pub(super) fn take_uptimes(&mut self, index: usize, told: &[Uptime]) {
        let server = &mut self.servers[index];
        let (me, uptime, epoch) = (server.me(), server.uptime(self.now), server.recovery.epoch());
        if server.is_up
            && server.recovery.note_uptimes(me, told, uptime)
            && server.recovery.epoch() != epoch
        {
            assert!(!server.lost_time.is_zero(), "a machine that never went back is suspect");
            self.begin_hearing(index);
        }
    }

    /// Whether a server has heard all others, and caught up with them.
    pub fn has_recovered(&self, index: usize) -> bool {
        let recovery = &self.servers[index].recovery;
        self.unheard_by(index).is_empty() && recovery.debts().next().is_none()
    }

    /// A rule that Silt does not have, since it loses commits: a suspect server does without one
    /// fellow that is down, if it holds all that a live writer has saved and no other knows of a
    /// later term. Returns whether it did.
    pub fn take_writers_word(&mut self, index: usize) -> bool {
        let (membership, servers) = (self.membership(), &self.servers);
        let fellows = membership.everyone().map(index_of).filter(|&it| it != index);
        let (up, down): (Vec<_>, Vec<_>) = fellows.partition(|&it| servers[it].is_up);
        let ([lost], server) = (&down[..], &servers[index]) else { return false };
        let writers = self.actors.iter().filter(|actor| actor.is_writing());
        let is_witnessed = writers.filter_map(|actor| actor.writer.as_ref()).any(|writer| {
            let (term, saved) = (writer.proposer.term(), writer.proposer.saved());
            *writer.proposer.membership() == membership
                && server.disk.replica.status().is_level(term, saved)
                && up.iter().all(|&it| servers[it].live.status().follows(term))
        });
        if is_witnessed {
            let lost = servers[*lost].me();
            self.servers[index].recovery.note_heard(lost);
        }
        is_witnessed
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
            Step::Question { peer, run, uptimes }
                if self.servers[peer].is_up
                    && self.servers[peer].recovery.ticket.allows_testimony() =>
            {
                let (its_run, knows_skipped_run) =
                    (self.run_of(peer), self.knows_skipped_run(peer, suspect));
                self.servers[peer].disk.peer_runs.insert((me, run));
                self.take_uptimes(peer, &uptimes);
                let uptimes = self.tell_uptimes(peer);
                let server = &mut self.servers[peer];
                server.recovery.note_epoch(me, epoch);
                let answer = Step::Answer {
                    peer: server.me(),
                    its_run,
                    knows_skipped_run,
                    its_epoch: server.recovery.epoch(),
                    our_epoch: server.recovery.epoch_of(me),
                    uptimes,
                    recovery_response: RecoveryResponse::of(&server.disk.replica.state, me),
                };
                self.transmit(next(answer));
            }
            _ if self.servers[suspect].recovery.epoch() != epoch => {}
            Step::Round => {
                let server = &mut self.servers[suspect];
                server.recovery.discharge(me, (), &server.disk.replica.state);
                let unrecorded = server.recovery.unrecorded(me, (), &server.live.state);
                if let Some(request) = unrecorded.filter(|_| self.finds_room()) {
                    self.deliver(Event::Request(NOBODY, request));
                }
                for peer in self.unheard_by(suspect) {
                    let uptimes = self.tell_uptimes(suspect);
                    self.transmit(next(Step::Question {
                        peer,
                        run: self.run_of(suspect),
                        uptimes,
                    }));
                }
                if !self.has_recovered(suspect) {
                    self.schedule(self.now + ROUND, Box::new(next(Step::Round)));
                }
            }
            Step::Answer {
                peer,
                its_run,
                knows_skipped_run,
                its_epoch,
                our_epoch,
                uptimes,
                recovery_response,
            } if self.servers[suspect].is_up => {
                assert!(our_epoch >= epoch, "a peer testifies without having taken the epoch");
                if self.exposes_restart(index_of(peer), suspect) {
                    return;
                }
                if self.servers[suspect].recovery.note_own_epoch(our_epoch) {
                    let may_go_back = self.has_places || !self.servers[suspect].lost_time.is_zero();
                    assert!(may_go_back, "an epoch has gone back");
                    self.begin_hearing(suspect);
                }
                self.servers[suspect].disk.peer_runs.insert((peer, its_run));
                if knows_skipped_run {
                    self.servers[suspect].recovery.ticket.disprove();
                }
                self.take_uptimes(suspect, &uptimes);
                if self.servers[suspect].recovery.epoch() == epoch {
                    self.weigh(suspect, peer, its_epoch, recovery_response);
                }
            }
            Step::Question { .. } | Step::Answer { .. } => {}
        }
    }

    fn weigh(
        &mut self,
        index: usize,
        peer: Member,
        epoch: Epoch,
        recovery_response: Option<RecoveryResponse>,
    ) {
        let (me, server) = (self.servers[index].me(), &mut self.servers[index]);
        server.recovery.note_epoch(peer, epoch);
        let state = &server.disk.replica.state;
        if let Some(recovery_response) = recovery_response
            && let Some(action) = server.recovery.weigh((me, peer), (), state, &recovery_response)
            && self.finds_room()
        {
            // The next round finds it durable.
            let request = Request::lone(me, START, recovery_response.membership, action);
            return self.deliver(Event::Request(NOBODY, request));
        }
        self.servers[index].recovery.note_heard(peer);
    }

    fn finds_room(&mut self) -> bool {
        !self.refuses_news || self.dice.random()
    }
}

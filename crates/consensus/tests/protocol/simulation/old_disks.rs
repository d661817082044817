//! Runs in which machines restart, some on an old copy of their disk, and nothing exposes the copy.
//!
//! A copy may be of any age, down to the empty disk that its server began with. Old disks are a
//! minority: none is put back until the last has caught up. Intact ones are suspect at any time.
//!
//! In runs with snapshots, whole machines go back too. That is only noticed if peers have heard of
//! their uptimes, so until then no two peers are without one.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_base::planted;
use silt_consensus::Goal;

use super::storm::{SERVERS, Storm};
use super::tickets::Tickets;
use super::{calm, places};
use crate::world::server::{Disk, Server};

const STEPS: usize = 150;
/// A few of a suspect server's rounds.
const RECOVERY: Duration = Duration::from_secs(1);

/// Longer than any message of these runs can be held up.
const RESTORE: Duration = Duration::from_secs(600);

type Move = fn(&mut OldDisks);

/// Each move with its greatest weight.
const MOVES: [(Move, u32); 20] = [
    (|run| run.storm.append(), 60),
    (|run| _ = run.storm.begin(Goal::Lead), 20),
    (|run| _ = run.storm.begin(Goal::Head), 15),
    (|run| _ = run.storm.begin(Goal::CatchUp), 10),
    (|run| run.storm.falter(), 10),
    (|run| run.storm.campaign_briefly(), 15),
    (|run| run.storm.confirm(), 5),
    (|run| run.storm.kill_client(), 8),
    (|run| run.storm.pause(), 8),
    (|run| run.storm.partition(), 25),
    (|run| run.storm.heal(), 8),
    (|run| run.storm.stop_or_start(), 6),
    (|run| run.storm.trim(), 4),
    (|run| run.storm.change_membership(), 6),
    (|run| run.storm.change_membership_at_once(), 4),
    (|run| run.storm.idle(), 3),
    (|run| run.storm.end_timeline(), 1),
    (OldDisks::reboot, 8),
    (OldDisks::copy_disk, 20),
    (OldDisks::restore_disk, 20),
];

const SNAPSHOT_MOVES: [(Move, u32); 3] =
    [(OldDisks::greet, 30), (OldDisks::take_snapshot, 30), (OldDisks::resume, 30)];

const TICKET_MOVES: [(Move, u32); 6] = [
    (OldDisks::tell_witness, 30),
    (|run| run.tickets.void_all(), 4),
    (OldDisks::reboot_in_order, 30),
    (OldDisks::take_back_a_commit, 15),
    (|run| run.tickets.spend_one(&mut run.storm), 30),
    (OldDisks::restore_stopped_disk, 30),
];

const PLACE_MOVES: [(Move, u32); 5] = [
    (OldDisks::move_away_and_back, 30),
    (OldDisks::exchange_marks, 30),
    (OldDisks::tell_witness, 30),
    (|run| run.tickets.spend_one(&mut run.storm), 30),
    (|run| run.tickets.void_all(), 4),
];

pub struct OldDisks {
    pub storm: Storm,
    /// For each server.
    copies: Vec<Vec<Disk>>,
    snapshots: Vec<Vec<Server>>,
    /// The last server that was given an old disk.
    restored: usize,
    tickets: Tickets,
    more_moves: &'static [(Move, u32)],
}

impl OldDisks {
    pub fn new(seed: u64) -> Self {
        let mut storm = Storm::new(seed);
        storm.world.has_witnesses = false;
        let copies = storm.world.servers.iter().map(|server| vec![server.disk.clone()]).collect();
        let snapshots = storm.world.servers.iter().map(|server| vec![server.clone()]).collect();
        Self { storm, copies, snapshots, restored: 0, tickets: Tickets::default(), more_moves: &[] }
    }

    pub fn with_tickets(seed: u64) -> Self {
        Self { more_moves: &TICKET_MOVES, ..Self::new(seed) }
    }

    pub fn with_places(seed: u64) -> Self {
        let mut run = Self { more_moves: &PLACE_MOVES, ..Self::new(seed) };
        run.storm.world.has_places = true;
        run
    }

    pub fn with_snapshots(seed: u64) -> Self {
        let mut run = Self { more_moves: &SNAPSHOT_MOVES, ..Self::new(seed) };
        run.storm.world.has_uptimes = true;
        run.storm.world.refuses_news = true;
        run.greet_all();
        run
    }

    /// Only safety is demanded here.
    pub fn rage(&mut self) {
        let more = self.more_moves;
        let dice = &mut self.storm.world.dice;
        let mut moves = Vec::from_iter(MOVES.iter().chain(more).map(|&(action, most)| {
            (action, if dice.random_bool(0.75) { dice.random_range(0..=most) } else { 0 })
        }));
        moves[..2].iter_mut().for_each(|(_, weight)| *weight += 5);
        let pace = *[3_000, 20_000, 100_000].choose(dice).unwrap();
        for _ in 0..STEPS {
            let dice = &mut self.storm.world.dice;
            moves.choose_weighted(dice, |(_, weight)| *weight).unwrap().0(self);
            let pause = self.storm.microseconds(pace);
            self.storm.world.run_for(pause);
            if planted::is_on("writer-is-a-witness") {
                self.storm.world.take_writers_word(self.restored);
            }
            self.storm.finish_hand_overs();
        }
    }

    /// One machine, or after a power cut all.
    fn reboot(&mut self) {
        let (one, is_blackout) = (self.storm.server(), self.storm.world.dice.random_bool(0.2));
        for index in (0..SERVERS).filter(|&index| index == one || is_blackout) {
            if [0, SERVERS - 1].contains(&self.peers_that_would_notice()) {
                self.storm.crash(index);
                self.storm.world.reboot(index);
            }
        }
    }

    fn peers_that_would_notice(&self) -> usize {
        let (servers, now) = (&self.storm.world.servers, self.storm.world.now);
        servers.iter().filter(|peer| peer.would_notice(&servers[self.restored], now)).count()
    }

    fn may_go_back(&self, index: usize) -> bool {
        let is_unnoticed = self.peers_that_would_notice() > 0
            || places::is_unchecked(&self.storm.world, self.restored);
        index == self.restored || self.storm.world.has_recovered(self.restored) && !is_unnoticed
    }

    fn greet(&mut self) {
        let (from, to) = (self.storm.server(), self.storm.server());
        self.storm.world.greet(from, to);
    }

    fn tell_witness(&mut self) {
        let (from, to) = (self.storm.server(), self.storm.server());
        self.storm.world.tell_witness(from, to);
    }

    fn exchange_marks(&mut self) {
        let (index, world) = (self.storm.server(), &mut self.storm.world);
        for peer in 0..SERVERS {
            if world.dice.random_bool(0.7) {
                world.exchange_marks(index, peer);
            }
        }
    }

    fn move_away_and_back(&mut self) {
        if let Some(chosen) = self.three_members().filter(|it| self.may_go_back(it[0])) {
            places::move_away_and_back(&mut self.storm, &mut self.tickets, chosen);
            self.restored = chosen[0];
        }
    }

    fn three_members(&mut self) -> Option<[usize; 3]> {
        let members = self.storm.world.membership().members.clone();
        Some(members.choose_multiple_array(&mut self.storm.world.dice)?.map(crate::index_of))
    }

    fn greet_all(&mut self) {
        for pair in 0..SERVERS * SERVERS {
            self.storm.world.greet(pair / SERVERS, pair % SERVERS);
        }
    }

    fn take_snapshot(&mut self) {
        let index = self.storm.server();
        self.snapshots[index].push(self.storm.world.servers[index].clone());
    }

    /// The snapshot may be from an earlier epoch, or from before an earlier restore.
    fn resume(&mut self) {
        let index = self.storm.server();
        let world = &self.storm.world;
        let server = &world.servers[index];
        let is_known = |peer: &Server| {
            let expected = peer.recovery.uptimes.of(server.me(), Duration::ZERO);
            peer.me() == server.me()
                || expected.is_some_and(|it| it.epoch >= server.recovery.epoch())
        };
        if self.may_go_back(index) && world.servers.iter().all(is_known) {
            let (world, snapshots) = (&mut self.storm.world, &self.snapshots[index]);
            let oldest = if world.dice.random() { snapshots.len() - 1 } else { 0 };
            let snapshot = snapshots[oldest..].choose(&mut world.dice).unwrap().clone();
            world.resume(index, snapshot, RESTORE);
            self.restored = index;
        }
    }

    fn copy_disk(&mut self) {
        let index = self.storm.server();
        self.copies[index].push(self.storm.world.servers[index].disk.clone());
    }

    fn restore_disk(&mut self) {
        let index = self.storm.server();
        self.restore_disk_of(index);
    }

    fn restore_disk_of(&mut self, index: usize) {
        if self.may_go_back(index) {
            self.storm.crash(index);
            let (world, copies) = (&mut self.storm.world, &self.copies[index]);
            let oldest = if world.dice.random() { copies.len() - 1 } else { 0 };
            world.servers[index].disk = copies[oldest..].choose(&mut world.dice).unwrap().clone();
            world.oracle.old_disk = Some(world.servers[index].me());
            // The copy knows nothing of a ticket that the catalog may still hold.
            world.servers[index].recovery.ticket = Default::default();
            world.reboot(index);
            self.restored = index;
        }
    }

    fn reboot_in_order(&mut self) {
        let index = self.storm.server();
        self.tickets.reboot_in_order(&mut self.storm, index);
    }

    /// Chance alone seldom finds this order. After a stop, a member or an earlier copy of it commits
    /// with one fellow. Then the copy from that stop meets the other.
    fn take_back_a_commit(&mut self) {
        let Some([index, first, second]) = self.three_members() else { return };
        self.tickets.reboot_in_order(&mut self.storm, index);
        if self.storm.world.dice.random_bool(0.3) {
            self.restore_disk_of(index);
            self.storm.world.run_for(RECOVERY);
        }
        self.storm.crash(second);
        self.storm.append();
        self.storm.world.run_for(RECOVERY / 10);
        self.storm.crash(first);
        self.storm.kill_client();
        self.storm.restart(second);
        if self.may_go_back(index) && self.tickets.restore(&mut self.storm, index) {
            self.restored = index;
        }
        self.storm.world.run_for(RECOVERY / 10);
        self.storm.restart(first);
    }

    fn restore_stopped_disk(&mut self) {
        let index = self.storm.server();
        if self.may_go_back(index) && self.tickets.restore(&mut self.storm, index) {
            self.restored = index;
        }
    }

    /// The catalog stays silent, since no commit may wait for it.
    pub fn tell_all_witnesses(&mut self) {
        calm::end_faults(&mut self.storm);
        for pair in 0..SERVERS * SERVERS {
            if self.storm.world.has_places {
                self.storm.world.exchange_marks(pair / SERVERS, pair % SERVERS);
            }
            self.storm.world.tell_witness(pair / SERVERS, pair % SERVERS);
        }
    }

    /// With every machine back, no operator is needed.
    pub fn demand_progress(&mut self) {
        if self.storm.world.has_uptimes {
            self.storm.world.refuses_news = false;
            calm::end_faults(&mut self.storm);
            self.greet_all();
        }
        calm::demand_progress(&mut self.storm);
        let world = &mut self.storm.world;
        world.run_for(RECOVERY);
        if !crate::world::is_being_deleted(&world.servers) {
            let mut members = world.membership().members.clone().into_iter().map(crate::index_of);
            assert!(members.all(|index| world.has_recovered(index)), "a member stays suspect");
        }
    }
}

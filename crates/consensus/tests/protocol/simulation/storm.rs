//! The first half of a run: clients and faults at random, with only safety demanded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use silt_base::{Generation, Lsn, Member, Membership};
use silt_consensus::{Action, Backpressure, Goal, Marks};

use crate::world::server::{Disk, RUN_END};
use crate::world::{ClientId, Weather, World};
use crate::{START, index_of};

pub const SERVERS: usize = 6;
const SITES: usize = 3;
const STEPS: usize = 150;
const RUNNING_CLIENTS_MAX: usize = 6;

type Move = fn(&mut Storm);

/// Each move with its greatest weight. A run draws its own weights, and leaves some moves out, so
/// that runs differ in kind and not only in detail.
const MOVES: [(Move, u32); 22] = [
    (Storm::append, 60),
    (|storm| _ = storm.begin(Goal::Lead), 20),
    (|storm| _ = storm.begin(Goal::Head), 15),
    (|storm| _ = storm.begin(Goal::CatchUp), 4),
    (Storm::falter, 30),
    (Storm::campaign_briefly, 30),
    (Storm::confirm, 5),
    (Storm::kill_client, 15),
    (Storm::pause, 5),
    (Storm::partition, 25),
    (Storm::heal, 5),
    (Storm::power_cycle, 15),
    (Storm::stop_or_start, 6),
    (Storm::lose_disk, 3),
    (Storm::copy_disk, 3),
    (Storm::restore_disk, 3),
    (Storm::fill_or_free_disk, 2),
    (Storm::trim, 4),
    (Storm::change_membership, 15),
    (Storm::change_membership_at_once, 10),
    (Storm::idle, 3),
    (Storm::end_timeline, 1),
];

pub struct Storm {
    pub world: World,
    /// What acceptors have told the catalog of their disks.
    pub catalog_marks: Marks,
    backups: BTreeMap<usize, Disk>,
    /// Controllers in the middle of a membership change.
    hand_overs: Vec<(ClientId, Generation)>,
}

pub fn random_run(world: &mut World) -> Bytes {
    let length = world.dice.random_range(3..7);
    (0..length).map(|_| world.dice.random_range(b'a'..=b'z')).chain([RUN_END]).collect()
}

pub fn is_lost(world: &World, member: Member) -> bool {
    world.servers[index_of(member)].me() != member
}

/// Stores the last membership of a change, and tells some of those concerned.
pub fn finish_change(world: &mut World, members: Vec<Member>) {
    let joint = world.membership();
    world.store(members, None);
    for member in joint.everyone() {
        if world.dice.random() {
            world.inject(member, Action::Configure);
        }
    }
}

impl Storm {
    pub fn new(seed: u64) -> Self {
        let mut world = World::new(seed, SERVERS, if seed % 8 == 7 { 5 } else { 3 });
        let dice = &mut world.dice;
        world.weather = Weather {
            latency: 50..*[200, 2_000, 10_000].choose(dice).unwrap(),
            sync: 50..*[200, 5_000, 30_000].choose(dice).unwrap(),
            loss: *[0.0, 0.0, 0.03, 0.2].choose(dice).unwrap(),
            duplication: *[0.0, 0.02, 0.15].choose(dice).unwrap(),
            straggling: *[0.0, 0.01, 0.1].choose(dice).unwrap(),
            straggle: *[50_000, 2_000_000].choose(dice).unwrap(),
            runs_per_fetch: *[1, 1, 3, 100].choose(dice).unwrap(),
        };
        Self {
            world,
            catalog_marks: Marks::default(),
            backups: BTreeMap::new(),
            hand_overs: vec![],
        }
    }

    pub fn rage(&mut self) {
        let dice = &mut self.world.dice;
        let mut moves = MOVES.map(|(action, most)| {
            (action, if dice.random_bool(0.75) { dice.random_range(0..=most) } else { 0 })
        });
        // Without writers and log, nothing is at stake.
        moves[..2].iter_mut().for_each(|(_, weight)| *weight += 5);
        let pace = *[3_000, 20_000, 100_000].choose(dice).unwrap();
        for _ in 0..STEPS {
            let (action, _) =
                moves.choose_weighted(&mut self.world.dice, |(_, weight)| *weight).unwrap();
            action(self);
            let pause = self.microseconds(pace);
            self.world.run_for(pause);
            self.finish_hand_overs();
        }
    }

    pub fn microseconds(&mut self, most: u64) -> Duration {
        Duration::from_micros(self.world.dice.random_range(0..most))
    }

    /// A server that the catalog lists, or now and then any.
    pub fn server(&mut self) -> usize {
        let listed = self.world.membership().everyone().choose(&mut self.world.dice).unwrap();
        match self.world.dice.random_bool(0.9) {
            true => index_of(listed),
            false => self.world.dice.random_range(0..SERVERS),
        }
    }

    fn client(&mut self, must_write: bool) -> Option<ClientId> {
        let World { actors, dice, now, .. } = &mut self.world;
        let fits = |&id: &ClientId| match must_write {
            true => actors[id].is_writing() && actors[id].paused_until <= *now,
            false => actors[id].is_running(),
        };
        (0..actors.len()).filter(fits).choose(dice)
    }

    pub fn begin(&mut self, goal: Goal) -> ClientId {
        let world = &mut self.world;
        let membership = match world.dice.random_bool(0.8) || goal == Goal::HandOver {
            true => world.membership(),
            false => Arc::clone(world.catalog.choose(&mut world.dice).unwrap()),
        };
        if world.actors.iter().filter(|actor| actor.is_running()).count() >= RUNNING_CLIENTS_MAX {
            self.kill_client();
        }
        let site = self.world.dice.random_range(0..SITES);
        self.world.begin(goal, site, membership)
    }

    pub fn append(&mut self) {
        let Some(writer) = self.client(true) else { return };
        for _ in 0..self.world.dice.random_range(1..4) {
            let run = random_run(&mut self.world);
            self.world.append(writer, run);
        }
    }

    /// A writer's last runs reach one acceptor at most, so that logs diverge.
    pub fn falter(&mut self) {
        let Some(writer) = self.client(true) else { return };
        let (site, reached) = (self.world.actors[writer].site, self.server());
        let before = self.world.lost_requests.clone();
        let others = (0..SERVERS).filter(|&server| server != reached);
        self.world.lost_requests.extend(others.map(|server| (site, server)));
        for _ in 0..self.world.dice.random_range(1..5) {
            let run = random_run(&mut self.world);
            self.world.append(writer, run);
        }
        self.world.lost_requests = before;
        self.world.actors[writer].kill();
    }

    /// A candidate loses touch with one acceptor after another during its first round trips.
    pub fn campaign_briefly(&mut self) {
        let (candidate, before) = (self.begin(Goal::Lead), self.world.lost_requests.clone());
        let Weather { latency, sync, .. } = self.world.weather.clone();
        for _ in 0..2 {
            let link = (self.world.actors[candidate].site, self.server());
            self.world.lost_requests.insert(link);
            let life = self.microseconds(4 * latency.end + sync.end);
            self.world.run_until(life, |world| world.actors[candidate].is_writing());
        }
        self.world.lost_requests = before;
        if !self.world.actors[candidate].is_writing() {
            self.world.actors[candidate].kill();
        }
    }

    pub fn confirm(&mut self) {
        if let Some(writer) = self.client(true) {
            self.world.probe(writer);
        }
    }

    pub fn kill_client(&mut self) {
        if let Some(client) = self.client(false) {
            self.world.actors[client].kill();
        }
    }

    pub fn pause(&mut self) {
        let (until, server) = (self.world.now + self.microseconds(4_000_000), self.server());
        match (self.world.dice.random_range(0..3), self.client(false)) {
            (0, Some(client)) => self.world.actors[client].paused_until = until,
            (1, _) => self.world.hindrances[server].disk_stalled_until = until,
            _ => self.world.hindrances[server].paused_until = until,
        }
    }

    /// Changes which servers one site reaches, sometimes in one direction only.
    pub fn partition(&mut self) {
        let World { dice, lost_requests, lost_replies, .. } = &mut self.world;
        let (site, one_way) = (dice.random_range(0..SITES), dice.random_bool(0.2));
        for link in (0..SERVERS).map(|server| (site, server)) {
            let is_cut = dice.random_bool(0.35);
            for lost in [&mut *lost_requests, &mut *lost_replies] {
                match is_cut && (!one_way || dice.random()) {
                    true => lost.insert(link),
                    false => lost.remove(&link),
                };
            }
        }
    }

    pub fn heal(&mut self) {
        self.world.lost_requests.clear();
        self.world.lost_replies.clear();
    }

    pub fn crash(&mut self, index: usize) {
        let server = &mut self.world.servers[index];
        server.crash(self.world.dice.random_range(0..=server.unsynced_records()));
    }

    pub fn restart(&mut self, index: usize) {
        let mark = self.catalog_marks.of(self.world.servers[index].me());
        self.world.restart(index, mark);
    }

    fn power_cycle(&mut self) {
        let index = self.server();
        let before = self.world.servers[index].me();
        self.crash(index);
        self.restart(index);
        assert_eq!(self.world.servers[index].me(), before, "an intact disk was given up");
    }

    pub fn stop_or_start(&mut self) {
        match self.world.servers.iter().position(|server| !server.is_up) {
            Some(index) if self.world.dice.random_bool(0.7) => self.restart(index),
            _ => {
                let index = self.server();
                self.crash(index);
            }
        }
    }

    /// Whether a quorum of intact disks would remain. Nothing is promised otherwise.
    fn can_spare(&self, index: usize) -> bool {
        let remains = |&member: &Member| index_of(member) != index && !is_lost(&self.world, member);
        self.world.membership().is_quorum(remains)
    }

    fn lose_disk(&mut self) {
        let index = self.server();
        if self.can_spare(index) {
            self.world.wipe(index);
        }
    }

    fn copy_disk(&mut self) {
        let (copied, reporting) = (self.server(), self.server());
        self.backups.insert(copied, self.world.servers[copied].disk.clone());
        self.catalog_marks.note(self.world.servers[reporting].mark());
    }

    /// Puts back an old copy of a disk, if a peer that is up or the catalog has seen a later one.
    /// Such a disk is given up. [`super::old_disks`] has those that nobody notices.
    fn restore_disk(&mut self) {
        let Some((index, backup)) = self.backups.pop_first() else { return };
        let peers =
            self.world.servers.iter().filter(|peer| peer.is_up && peer.me() != backup.owner);
        let witnesses = peers.map(|peer| &peer.disk.marks).chain([&self.catalog_marks]);
        let marks = witnesses.filter_map(|marks| marks.of(backup.owner));
        let is_witnessed = marks.map(|mark| mark.sequence).max() > Some(backup.sequence);
        if is_witnessed && self.can_spare(index) && !is_lost(&self.world, backup.owner) {
            self.crash(index);
            self.world.servers[index].disk = backup.clone();
            self.restart(index);
            assert!(is_lost(&self.world, backup.owner), "an old copy of a disk went unnoticed");
        }
    }

    pub fn fill_or_free_disk(&mut self) {
        let index = self.server();
        let room = &mut self.world.servers[index].room;
        *room = if *room == Backpressure::Full { Backpressure::Plenty } else { Backpressure::Full };
    }

    pub fn trim(&mut self) {
        let World { oracle, dice, .. } = &mut self.world;
        let ends = oracle.log().iter().enumerate().filter(|&(_, &byte)| byte == RUN_END);
        let uploaded: Lsn = ends.choose(dice).map_or(START, |(last, _)| START + (last as u64 + 1));
        let index = self.server();
        if self.world.servers[index].is_up {
            self.world.servers[index].trim(uploaded);
        }
    }

    /// Takes whichever step is next, as a controller that may have rivals and may die.
    pub fn change_membership(&mut self) {
        let Membership { generation, members, successors } = (*self.world.membership()).clone();
        let World { servers, dice, .. } = &mut self.world;
        if successors.is_none() {
            let count = *[3, 3, 3, 5].choose(dice).unwrap();
            let successors =
                servers.choose_multiple(dice, count).map(|server| server.me()).collect();
            self.world.store(members, Some(successors));
        } else if dice.random_bool(0.1) {
            finish_change(&mut self.world, members);
        } else {
            let controller = self.begin(Goal::HandOver);
            self.hand_overs.push((controller, generation));
        }
    }

    /// Leaves no time for writers and candidates to notice the steps between.
    pub fn change_membership_at_once(&mut self) {
        if self.world.membership().successors.is_none() {
            self.change_membership();
        }
        let (controller, generation) =
            (self.begin(Goal::HandOver), self.world.membership().generation);
        self.hand_overs.push((controller, generation));
        self.world
            .run_until(Duration::from_secs(1), |world| !world.actors[controller].is_running());
        self.finish_hand_overs();
    }

    pub fn finish_hand_overs(&mut self) {
        let world = &mut self.world;
        let is_over = |&mut (id, _): &mut (ClientId, _)| !world.actors[id].is_running();
        for (id, generation) in self.hand_overs.extract_if(.., is_over).collect::<Vec<_>>() {
            let joint = world.membership();
            if matches!(world.actors[id].result, Some(Ok(_))) && joint.generation == generation {
                finish_change(world, joint.successors.clone().unwrap());
            }
        }
    }

    /// Long enough, at times, for a writer to count as gone.
    pub fn idle(&mut self) {
        let pause = self.microseconds(5_000_000);
        self.world.run_for(pause);
    }

    pub fn end_timeline(&mut self) {
        let goal = if self.world.dice.random_bool(0.75) { Goal::Seal } else { Goal::Delete };
        self.begin(goal);
    }
}

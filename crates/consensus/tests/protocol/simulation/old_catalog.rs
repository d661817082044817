//! Runs in which the catalog goes back to an old copy, again and again, while the controller's real
//! decisions move the WAL. Clients and messages from before each loss live on.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_base::Membership;
use silt_consensus::Goal;
use silt_consensus::old_catalog::{Finding, generation_floor, recover};
use silt_consensus::quorum::Statuses;
use silt_consensus::reconfiguration::Liveness;

use super::calm;
use super::controller::Controller;
use super::storm::{SERVERS, Storm};

const STEPS: usize = 150;

type Move = fn(&mut OldCatalog);

/// Each move with its greatest weight.
const MOVES: [(Move, u32); 12] = [
    (|run| run.storm.append(), 40),
    (|run| _ = run.storm.begin(Goal::Lead), 15),
    (|run| _ = run.storm.begin(Goal::Head), 6),
    (|run| run.storm.kill_client(), 3),
    (|run| run.storm.pause(), 3),
    (|run| run.storm.partition(), 15),
    (|run| run.storm.heal(), 8),
    (|run| run.storm.stop_or_start(), 5),
    (OldCatalog::change_view, 30),
    (OldCatalog::back_up, 5),
    (OldCatalog::lose_catalog, 8),
    (|run| run.search(), 20),
];

pub struct OldCatalog {
    pub storm: Storm,
    controller: Controller,
    backups: Vec<Arc<Membership>>,
    edition: u64,
    /// What acceptors have shown since the last loss, while the membership is in doubt.
    census: Option<Statuses>,
}

impl OldCatalog {
    pub fn new(seed: u64) -> Self {
        let storm = Storm::new(seed);
        let (controller, backups) = (Controller::new(0, SERVERS), vec![storm.world.membership()]);
        Self { storm, controller, backups, edition: 0, census: None }
    }

    /// Only safety is demanded here.
    pub fn rage(&mut self) {
        let dice = &mut self.storm.world.dice;
        let moves = MOVES.map(|(action, most)| (action, dice.random_range(1..=most)));
        let pace = *[5_000, 30_000, 200_000].choose(dice).unwrap();
        for _ in 0..STEPS {
            let dice = &mut self.storm.world.dice;
            moves.choose_weighted(dice, |(_, weight)| *weight).unwrap().0(self);
            if self.census.is_none() {
                self.controller.advance(&mut self.storm.world);
            }
            let pause = self.storm.microseconds(pace);
            self.storm.world.run_for(pause);
        }
    }

    /// The controller takes a node for up, down or gone, whatever the truth.
    fn change_view(&mut self) {
        let node = self.storm.server();
        let choices = [Liveness::Up, Liveness::Down, Liveness::Gone];
        let nodes = &mut self.controller.view.nodes;
        let dice = &mut self.storm.world.dice;
        nodes
            .iter_mut()
            .filter(|_| dice.random_bool(0.3))
            .for_each(|it| it.liveness = Liveness::Up);
        nodes[node].liveness = *choices.choose(dice).unwrap();
    }

    fn back_up(&mut self) {
        self.backups.push(self.storm.world.membership());
    }

    fn lose_catalog(&mut self) {
        let world = &mut self.storm.world;
        self.controller.restart(world);
        let backup = self.backups.choose(&mut world.dice).unwrap().clone();
        world.replace_membership(backup);
        (self.edition, self.census) = (self.edition + 1, Some(Statuses::new()));
    }

    /// One acceptor answers, so the answers are of different ages.
    fn search(&mut self) {
        let index = self.storm.world.dice.random_range(0..SERVERS);
        let (world, Some(census)) = (&mut self.storm.world, &mut self.census) else { return };
        let server = &world.servers[index];
        if server.is_up {
            census.entry(server.me()).or_insert_with(|| server.disk.replica.status());
        }
        match recover(&world.membership(), census, generation_floor(self.edition)) {
            Finding::Found(found) => {
                world.replace_membership(found.into());
                self.census = None;
            }
            Finding::Unproven(newest) => world.replace_membership(newest.into()),
            Finding::Unheard => unreachable!("the catalog has a membership"),
        }
    }

    /// With every acceptor back, the search ends and no operator is needed.
    pub fn demand_progress(&mut self) {
        calm::end_faults(&mut self.storm);
        for _ in 0..1000 {
            self.search();
        }
        assert!(self.census.is_none(), "the membership was not found");
        self.storm.world.run_for(Duration::from_secs(1));
        calm::demand_progress(&mut self.storm);
    }
}

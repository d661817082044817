//! Writers whose connections break: with their memory intact, or by going back to a snapshot.

use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use silt_base::planted;
use silt_consensus::{Goal, Proposer};

use super::storm::{Storm, random_run};
use super::{SEEDS, calm, check_every_seed, first_failure};
use crate::world::{ClientId, Weather, World};

const SECOND: Duration = Duration::from_secs(1);
/// Both its number and its site.
const WRITER: ClientId = 0;

fn proposer(world: &World) -> &Proposer {
    &world.actors[WRITER].writer.as_ref().unwrap().proposer
}

fn blames_a_snapshot(proposer: &Proposer) -> bool {
    proposer.failure().is_some_and(|failure| failure.to_string().contains("snapshot"))
}

#[test]
fn new_connections_in_a_storm_pass_for_no_snapshot() {
    check_every_seed(|seed| {
        let mut storm = Storm::new(seed);
        storm.world.has_reconnections = true;
        storm.rage();
        calm::demand_progress(&mut storm);
        let mut writers = storm.world.actors.iter().filter_map(|actor| actor.writer.as_ref());
        assert!(!writers.any(|writer| blames_a_snapshot(&writer.proposer)));
        storm.world.digest()
    });
}

#[derive(Clone, Copy, PartialEq)]
enum Forgotten {
    Nothing,
    /// Its clock gives nothing away.
    Commit,
    /// WAL that only a minority has, and the time since the snapshot.
    UnsavedWal,
}

/// The writer goes on writing while it connects to one member after another, in the seed's weather.
fn reconnect_to_all(seed: u64, forgotten: Forgotten) -> World {
    let mut storm = Storm::new(seed);
    let world = &mut storm.world;
    let weather = std::mem::replace(&mut world.weather, Weather::STEADY);
    let mut servers = Vec::from_iter(0..world.membership().members.len());
    world.begin(Goal::Lead, WRITER, world.membership());
    world.run_for(SECOND / 10);
    world.lost_requests.extend(servers.iter().map(|&server| (WRITER, server)));
    if forgotten != Forgotten::Nothing {
        let mut holders = world.dice.random_range(servers.len() / 2 + 1..=servers.len());
        if forgotten == Forgotten::UnsavedWal {
            holders = servers.len() / 2;
            world.set_clients_back(2 * SECOND);
        }
        let run = random_run(world);
        (0..holders).for_each(|holder| world.append_forgotten(WRITER, holder, run.clone()));
        world.run_for(SECOND / 10);
    }
    world.weather = weather;
    servers.extend(servers.clone());
    servers.shuffle(&mut world.dice);
    for server in servers {
        if storm.world.dice.random() {
            storm.append();
        }
        storm.world.reconnect(WRITER, server);
        let pause = storm.microseconds(20_000);
        storm.world.run_for(pause);
    }
    storm.world.weather = Weather::STEADY;
    storm.world.run_for(3 * SECOND);
    storm.world
}

#[test]
fn a_writer_that_forgot_nothing_saves_all_over_new_connections() {
    check_every_seed(|seed| {
        let world = reconnect_to_all(seed, Forgotten::Nothing);
        assert!(proposer(&world).failure().is_none());
        assert_eq!(proposer(&world).saved(), proposer(&world).end());
        world.digest()
    });
}

fn resume_and_replace(seed: u64, forgotten: Forgotten) -> World {
    let mut world = reconnect_to_all(seed, forgotten);
    let successor = world.begin(Goal::Lead, WRITER + 1, world.membership());
    world.run_for(SECOND);
    assert!(world.actors[successor].is_writing());
    world
}

#[test]
fn a_writer_that_forgot_a_commit_spoils_nothing_over_new_connections() {
    check_every_seed(|seed| {
        let world = resume_and_replace(seed, Forgotten::Commit);
        assert!(blames_a_snapshot(proposer(&world)));
        world.digest()
    });
}

#[test]
fn a_writer_that_trusts_new_connections_is_caught() {
    let run = |seed| {
        planted::with("new-connection-is-trusted", || {
            drop(resume_and_replace(seed, Forgotten::Commit))
        })
    };
    assert!(first_failure(0..SEEDS, run).is_some());
}

#[test]
fn a_writer_that_lost_time_writes_nothing_beside_the_unsaved_wal_that_it_forgot() {
    check_every_seed(|seed| {
        let world = resume_and_replace(seed, Forgotten::UnsavedWal);
        assert!(blames_a_snapshot(proposer(&world)));
        world.digest()
    });
}

#[test]
fn a_writer_that_ignores_lost_time_is_caught() {
    let resume = |seed| drop(resume_and_replace(seed, Forgotten::UnsavedWal));
    let run = |seed| planted::with("writer-ignores-lost-time", || resume(seed));
    assert!(first_failure(0..SEEDS, run).is_some());
}

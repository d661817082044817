//! The second half of a run: the faults end, and now everything must also make progress.

use std::time::Duration;

use rand::seq::IndexedRandom;
use silt_base::{ErrorKind, Member, Result};
use silt_consensus::{Action, Backpressure, Goal, Intent, OperationOutcome, TimelineState};

use super::storm::{SERVERS, Storm, finish_change, is_lost, random_run};
use crate::world::{ClientId, FOREVER, Weather, World, is_being_deleted};
use crate::{index_of, offset};

/// Longer than any pause or straggling message of the storm.
const AFTERMATH: Duration = Duration::from_secs(5);
const COMMIT_LIMIT: Duration = Duration::from_secs(2);

pub fn demand_progress(storm: &mut Storm) {
    end_faults(storm);
    let world = &mut storm.world;
    if is_being_deleted(&world.servers) {
        achieve(world, Goal::Delete).expect("a deletion can be finished");
        let refusal = achieve(world, Goal::Lead).expect_err("a deleted timeline has no writer");
        return assert_eq!(refusal.kind(), ErrorKind::NotFound);
    }
    achieve(world, Goal::Head).expect("a log without a writer has a head");
    replace_lost_members(world);
    if world
        .servers
        .iter()
        .any(|server| server.live.state.timeline_state() == TimelineState::Sealed)
    {
        achieve(world, Goal::Seal).expect("a sealing can be finished");
        move_elsewhere(world);
        let refusal = achieve(world, Goal::Lead).expect_err("a sealed timeline has no writer");
        assert_eq!(refusal.kind(), ErrorKind::Superseded);
    } else {
        write_through_disturbances(world);
    }
    demand_convergence(world);
}

pub fn end_faults(storm: &mut Storm) {
    storm.heal();
    storm.world.weather =
        Weather { latency: 50..2000, sync: 50..2000, runs_per_fetch: 50, ..Weather::STEADY };
    storm.world.actors.iter_mut().for_each(|actor| actor.kill());
    for index in 0..SERVERS {
        if !storm.world.servers[index].is_up {
            storm.restart(index);
        }
        storm.world.servers[index].room = Backpressure::Plenty;
    }
    storm.world.run_for(AFTERMATH);
}

fn achieve(world: &mut World, goal: Goal) -> Result<OperationOutcome> {
    let id = world.begin(goal, 0, world.membership());
    world.run_until(FOREVER, |world| world.actors[id].result.is_some());
    world.actors[id].result.clone().unwrap()
}

fn hand_over(world: &mut World) {
    achieve(world, Goal::HandOver).expect("a membership change can be finished");
    finish_change(world, world.membership().successors.clone().unwrap());
}

fn move_elsewhere(world: &mut World) {
    let successors =
        world.servers.choose_multiple(&mut world.dice, 3).map(|server| server.me()).collect();
    world.store(world.membership().members.clone(), Some(successors));
    hand_over(world);
}

fn replace_lost_members(world: &mut World) {
    if world.membership().successors.is_some() {
        hand_over(world);
    }
    if world.membership().everyone().any(|member| is_lost(world, member)) {
        move_elsewhere(world);
    }
}

/// Nothing short of a rival writer may cost a live writer its place.
fn write_through_disturbances(world: &mut World) {
    let writer = world.actors.len();
    achieve(world, Goal::Lead).expect("a writer can be elected");
    commit_despite(world, writer, |world| _ = achieve(world, Goal::Head).expect("a head"));
    commit_despite(world, writer, |world| {
        let stray: Member = *world.membership().members.choose(&mut world.dice).unwrap();
        let term = world.servers[index_of(stray)].live.status().promised.next();
        world.inject(stray, Action::Vote { term, intent: Intent::Write });
    });
    commit_despite(world, writer, move_elsewhere);
    world.actors[writer].kill();
}

fn commit_despite(world: &mut World, id: ClientId, disturb: impl FnOnce(&mut World)) {
    let run = random_run(world);
    world.append(id, run.clone());
    disturb(world);
    world.append(id, run);
    let is_saved = |world: &World| {
        let proposer = &world.actors[id].writer.as_ref().unwrap().proposer;
        assert_eq!(proposer.failure(), None, "a live writer was deposed");
        proposer.saved() == proposer.end()
    };
    assert!(world.run_until(COMMIT_LIMIT, is_saved), "a commit did not finish");
}

/// With no writer, catching up leaves every member with the whole log, known to be committed.
fn demand_convergence(world: &mut World) {
    world.run_for(AFTERMATH);
    assert!(achieve(world, Goal::CatchUp).expect("a catch-up").is_unanimous, "a member still lags");
    world.run_for(AFTERMATH);
    for member in world.membership().everyone() {
        let replica = &world.servers[index_of(member)].live;
        let (held, committed) = (replica.state.held(), replica.state.committed());
        assert_eq!((held.end, committed.end), (world.oracle.committed(), world.oracle.committed()));
        assert_eq!(replica.log[offset(held.start)..], world.oracle.log()[offset(held.start)..]);
    }
}

//! A machine goes back to a snapshot of its memory, and nobody greets it afterwards.

use std::time::Duration;

use bytes::Bytes;
use silt_base::planted;
use silt_consensus::Goal;

use crate::member;
use crate::world::World;

/// Enough for a few round trips.
const MOMENT: Duration = Duration::from_millis(20);
/// From the snapshot to the moment that it runs again.
const RESTORE: Duration = Duration::from_secs(3);
const LONG: Duration = Duration::from_secs(5);
const SERVERS: usize = 4;
/// The sites of clients.
const WRITER: usize = 0;
const READER: usize = 1;

fn greet_all(world: &mut World) {
    world.has_uptimes = true;
    (0..SERVERS * SERVERS).for_each(|pair| world.greet(pair / SERVERS, pair % SERVERS));
    world.run_for(MOMENT);
}

fn succeeds(world: &mut World, goal: Goal, site: usize) -> bool {
    let id = world.begin(goal, site, world.membership());
    world.run_until(LONG, |world| matches!(world.actors[id].result, Some(Ok(_))))
}

/// Only `holder` keeps a commit, and the reader cannot reach it. The oracle judges the head.
fn ask_for_a_head_after_a_resume(mut world: World, [resumed, holder, laggard]: [usize; 3]) {
    greet_all(&mut world);
    world.lost_requests.extend([(WRITER, laggard), (READER, holder)]);
    let id = world.begin(Goal::Lead, WRITER, world.membership());
    world.run_for(10 * MOMENT);
    let (snapshot, committed) = (world.servers[resumed].clone(), world.oracle.committed());
    world.append(id, Bytes::from("commit;"));
    world.run_for(RESTORE);
    world.actors[id].kill();
    assert!(world.oracle.committed() > committed);

    world.resume(resumed, snapshot, RESTORE);
    assert!(!succeeds(&mut world, Goal::Head, READER));
    world.lost_requests.clear();
    assert!(succeeds(&mut world, Goal::Head, READER));
}

fn world() -> World {
    let mut world = World::new(0, SERVERS, 3);
    world.has_witnesses = false;
    world
}

#[test]
fn a_resumed_machine_counts_beside_no_peer_that_knew_it() {
    ask_for_a_head_after_a_resume(world(), [0, 1, 2]);
}

/// The laggard has missed the move that brought in the resumed machine.
fn ask_beside_a_laggard_with_an_old_membership() {
    let ([a, b, c, d], mut world) = ([0, 1, 2, 3], world());
    assert!(succeeds(&mut world, Goal::Lead, WRITER));
    world.run_for(MOMENT);
    world.actors[0].kill();
    world.lost_requests.insert((WRITER, b));
    let [old, new] = [[a, b, c], [a, b, d]].map(|indices| indices.map(member).to_vec());
    world.store(old, Some(new.clone()));
    assert!(succeeds(&mut world, Goal::HandOver, WRITER));
    world.store(new, None);
    ask_for_a_head_after_a_resume(world, [d, a, b]);
}

#[test]
fn a_laggard_tells_of_a_newcomer_that_only_the_client_knows() {
    ask_beside_a_laggard_with_an_old_membership();
}

#[test]
#[should_panic(expected = "Head missed a commit")]
fn a_laggard_that_leaves_out_the_newcomer_is_caught() {
    planted::with("newcomer-is-left-out", ask_beside_a_laggard_with_an_old_membership);
}

#[test]
fn a_machine_that_was_only_cut_off_for_days_counts_without_the_third() {
    let mut world = world();
    greet_all(&mut world);
    world.run_for(Duration::from_secs(3 * 24 * 3600));
    world.servers[2].crash(0);
    greet_all(&mut world);
    assert!(succeeds(&mut world, Goal::Lead, WRITER));
}

fn ask_over_a_slow_link_without_the_third(delay: Duration) {
    let mut world = world();
    greet_all(&mut world);
    world.servers[2].crash(0);
    world.slow_replies.insert(0, delay);
    assert!(succeeds(&mut world, Goal::Head, READER), "a slow acceptor does not count");
}

#[test]
fn an_acceptor_whose_replies_take_under_two_seconds_counts() {
    ask_over_a_slow_link_without_the_third(Duration::from_millis(1900));
}

/// A known issue: see the README.
#[test]
#[should_panic(expected = "a slow acceptor does not count")]
fn an_acceptor_whose_replies_take_over_two_seconds_counts() {
    ask_over_a_slow_link_without_the_third(Duration::from_millis(2500));
}

#[test]
fn only_the_comparison_of_uptimes_keeps_a_slow_acceptor_from_counting() {
    let ask = || ask_over_a_slow_link_without_the_third(Duration::from_millis(2500));
    planted::with("resumed-counts-until-greeted", ask);
}

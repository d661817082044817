//! A writer's machine goes back to a snapshot of its memory, and it goes on in its term.

use std::time::Duration;

use silt_consensus::Goal;

use crate::START;
use crate::world::{ClientId, World};

/// Enough for a heartbeat and a few round trips.
const MOMENT: Duration = Duration::from_millis(500);
/// From the snapshot to the moment that it runs again.
const RESTORE: Duration = Duration::from_secs(3);
/// Both its number and its site.
const WRITER: ClientId = 0;
const SUCCESSOR: usize = 1;
const ALL: [usize; 3] = [0, 1, 2];

/// The writer has forgotten WAL that `holders` have, and reaches nobody yet.
fn resumed(holders: &[usize]) -> World {
    let mut world = World::new(0, ALL.len(), ALL.len());
    world.begin(Goal::Lead, WRITER, world.membership());
    world.run_for(MOMENT);
    world.lost_requests.extend(ALL.map(|server| (WRITER, server)));
    world.run_for(MOMENT);
    holders.iter().for_each(|&holder| world.append_forgotten(WRITER, holder, "undone;".into()));
    world.run_for(MOMENT);
    world
}

fn reconnect(world: &mut World, servers: &[usize]) {
    for &server in servers {
        world.reconnect(WRITER, server);
        world.run_for(MOMENT);
    }
}

fn trim(world: &mut World, wal: &str) {
    let end = START + wal.len() as u64;
    world.begin(Goal::Head, SUCCESSOR, world.membership());
    world.run_for(MOMENT);
    world.servers.iter_mut().filter(|server| server.is_up).for_each(|server| server.trim(end));
    assert_eq!(world.servers[0].live.status().trimmed, end);
}

fn assert_stopped(world: &World) {
    let proposer = &world.actors[WRITER].writer.as_ref().unwrap().proposer;
    assert!(proposer.failure().unwrap().to_string().contains("snapshot"));
    assert_eq!(proposer.saved(), START);
}

/// The oracle judges what each acceptor then takes for committed.
fn elect_a_successor(world: &mut World) {
    let id = world.begin(Goal::Lead, SUCCESSOR, world.membership());
    world.run_for(MOMENT);
    world.append(id, "next;".into());
    world.run_for(MOMENT);
    assert!(world.oracle.log().ends_with(b"next;"));
}

#[test]
fn a_resumed_writer_stops_when_acceptors_have_more_of_its_term() {
    let mut world = resumed(&ALL);
    world.lost_requests.clear();
    world.run_for(MOMENT);
    assert_stopped(&world);
}

#[test]
fn a_resumed_writer_that_writes_more_than_it_forgot_and_reconnects_loses_no_commit() {
    let mut world = resumed(&ALL);
    world.append(WRITER, "second;".into());
    world.append(WRITER, "third;".into());
    reconnect(&mut world, &ALL);
    elect_a_successor(&mut world);
    assert_stopped(&world);
}

#[test]
fn a_resumed_writer_that_reconnects_to_a_laggard_first_loses_no_commit() {
    let mut world = resumed(&[0, 1]);
    world.append(WRITER, "less;".into());
    reconnect(&mut world, &[2, 0, 1]);
    elect_a_successor(&mut world);
    assert_stopped(&world);
}

#[test]
fn a_resumed_writer_does_not_go_on_from_trimmed_wal_that_ends_within_a_run() {
    let mut world = resumed(&ALL);
    trim(&mut world, "undone;");
    world.append(WRITER, "something else;".into());
    reconnect(&mut world, &ALL);
    elect_a_successor(&mut world);
    assert_eq!(world.oracle.log(), b"undone;next;");
}

#[test]
fn a_writer_that_only_missed_acknowledgements_goes_on_without_the_third() {
    ["", "one;", "one;two;"].into_iter().for_each(go_on_after_missed_acknowledgements);
}

fn go_on_after_missed_acknowledgements(trimmed: &str) {
    let mut world = resumed(&[]);
    world.servers[2].crash(0);
    world.lost_replies = std::mem::take(&mut world.lost_requests);
    world.append(WRITER, "one;".into());
    world.append(WRITER, "two;".into());
    world.run_for(MOMENT);
    trim(&mut world, trimmed);
    reconnect(&mut world, &[0]);
    world.append(WRITER, "three;".into());
    reconnect(&mut world, &[1]);
    let proposer = &world.actors[WRITER].writer.as_ref().unwrap().proposer;
    assert_eq!(proposer.saved(), START + "one;two;three;".len() as u64);
}

#[test]
fn a_resumed_writer_stops_beside_a_majority_that_shows_only_the_time_that_it_lost() {
    let mut world = resumed(&[0]);
    world.set_clients_back(RESTORE);
    world.append(WRITER, "less;".into());
    reconnect(&mut world, &[1, 2]);
    elect_a_successor(&mut world);
    assert_stopped(&world);
}

#[test]
fn a_writer_goes_on_after_a_pause_of_its_machine_and_after_a_leap_of_one_member() {
    let mut world = resumed(&[]);
    world.set_clients_back(RESTORE);
    world.lost_requests.clear();
    world.run_for(MOMENT);
    for server in ALL {
        world.servers[server].gained_time += RESTORE;
        reconnect(&mut world, &[server]);
    }
    world.append(WRITER, "one;".into());
    world.run_for(MOMENT);
    assert_eq!(world.oracle.log(), b"one;");
}

/// A known issue: see the README. Its connections outlive the restore.
#[test]
#[should_panic(expected = "committed log was overwritten")]
fn a_resumed_writer_that_writes_more_than_it_forgot_loses_no_commit() {
    let mut world = resumed(&ALL);
    world.lost_requests.clear();
    world.append(WRITER, "second;".into());
    world.append(WRITER, "third;".into());
    world.run_for(MOMENT);
}

/// A known issue: see the README.
#[test]
#[should_panic(expected = "committed log was overwritten")]
fn a_resumed_writer_that_is_still_connected_to_a_laggard_loses_no_commit() {
    let mut world = resumed(&[0, 1]);
    world.lost_requests.remove(&(WRITER, 2));
    world.append(WRITER, "less;".into());
    reconnect(&mut world, &[0, 1]);
    assert_stopped(&world);
    elect_a_successor(&mut world);
}

/// A known issue: see the README. The restore moves its clock on.
#[test]
#[should_panic(expected = "an election could lose a commit")]
fn a_resumed_writer_whose_forgotten_wal_only_an_absent_acceptor_has_loses_no_commit() {
    let mut world = resumed(&[0]);
    reconnect(&mut world, &[1, 2]);
    world.append(WRITER, "less;".into());
    world.run_for(MOMENT);
}

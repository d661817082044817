//! One head waits while two disks go back, the second after the first has caught up.

use std::time::Duration;

use bytes::Bytes;
use silt_consensus::Goal;

use crate::world::World;
use crate::world::server::Disk;
use crate::{START, member};

/// Enough for a few round trips.
const MOMENT: Duration = Duration::from_millis(20);
const LONG: Duration = Duration::from_secs(5);

fn disks(world: &World) -> Vec<Disk> {
    world.servers.iter().map(|server| server.disk.clone()).collect()
}

fn put_back(world: &mut World, index: usize, copies: &[Disk]) {
    world.servers[index].crash(0);
    world.servers[index].disk = copies[index].clone();
    world.oracle.old_disk = Some(member(index));
    world.reboot(index);
    world.run_for(MOMENT);
}

/// The oracle judges the head.
fn ask_for_a_head_across_two_old_disks(are_copies_blank: bool) {
    let ([a, b, c], [writer, reader, healer]) = ([0, 1, 2], [0, 1, 2]);
    let mut world = World::new(0, 3, 3);
    world.has_witnesses = false;
    let blank = disks(&world);
    world.lost_requests.insert((writer, c));
    let id = world.begin(Goal::Lead, writer, world.membership());
    world.run_for(MOMENT);
    let copies = if are_copies_blank { blank } else { disks(&world) };
    world.append(id, Bytes::from("commit;"));
    world.run_for(MOMENT);
    world.actors[id].kill();
    assert!(world.oracle.committed() > START);

    put_back(&mut world, a, &copies);
    world.lost_requests.insert((reader, b));
    let head = world.begin(Goal::Head, reader, world.membership());
    world.run_for(MOMENT);
    world.lost_requests.extend([(reader, a), (reader, c)]);
    world.begin(Goal::CatchUp, healer, world.membership());
    assert!(world.run_until(LONG, |world| world.has_recovered(a)));

    put_back(&mut world, b, &copies);
    world.lost_requests.remove(&(reader, b));
    world.run_for(LONG);
    world.lost_requests.clear();
    assert!(world.run_until(LONG, |world| matches!(world.actors[head].result, Some(Ok(_)))));
}

#[test]
fn a_head_counts_no_two_copies_from_before_a_commit() {
    ask_for_a_head_across_two_old_disks(false);
}

#[test]
fn a_head_counts_no_two_copies_from_before_the_first_write() {
    ask_for_a_head_across_two_old_disks(true);
}

/// The first disk goes back to before the second's owner became a member.
fn ask_for_a_head_across_a_move(is_second_copy_blank: bool) {
    let ([a, b, c, d], [writer, reader, healer]) = ([0, 1, 2, 3], [0, 1, 2]);
    let mut world = World::new(0, 4, 3);
    world.has_witnesses = false;
    let blank = disks(&world);
    let id = world.begin(Goal::Lead, writer, world.membership());
    world.run_for(MOMENT);
    world.append(id, Bytes::from("first;"));
    world.run_for(20 * MOMENT);
    world.actors[id].kill();
    let before_the_move = disks(&world);

    let [old, new] = [[a, b, c], [a, b, d]].map(|indices| indices.map(member).to_vec());
    world.store(old, Some(new.clone()));
    let id = world.begin(Goal::HandOver, healer, world.membership());
    assert!(world.run_until(LONG, |world| matches!(world.actors[id].result, Some(Ok(_)))));
    world.store(new, None);
    let id = world.begin(Goal::Lead, writer, world.membership());
    world.run_for(10 * MOMENT);
    let (after_the_move, committed) = (disks(&world), world.oracle.committed());
    world.lost_requests.insert((writer, b));
    world.append(id, Bytes::from("commit;"));
    world.run_for(MOMENT);
    world.actors[id].kill();
    assert!(world.oracle.committed() > committed);

    put_back(&mut world, a, &before_the_move);
    world.lost_requests.insert((reader, d));
    let head = world.begin(Goal::Head, reader, world.membership());
    world.run_for(MOMENT);
    world.lost_requests.extend([(reader, a), (reader, b)]);
    world.begin(Goal::CatchUp, healer, world.membership());
    assert!(world.run_until(LONG, |world| world.has_recovered(a)));

    put_back(&mut world, d, if is_second_copy_blank { &blank } else { &after_the_move });
    world.lost_requests.remove(&(reader, d));
    world.run_for(LONG);
    world.lost_requests.clear();
    assert!(world.run_until(LONG, |world| matches!(world.actors[head].result, Some(Ok(_)))));
}

#[test]
fn a_head_counts_no_copy_from_before_a_move_beside_a_newcomers_copy() {
    [false, true].into_iter().for_each(ask_for_a_head_across_a_move);
}

/// A known issue: see the README.
#[test]
#[should_panic(expected = "two intact disks give no head")]
fn a_reboot_beside_a_lost_disk_needs_no_operator() {
    let [rebooted, lost] = [0, 1];
    let mut world = World::new(0, 3, 3);
    let id = world.begin(Goal::Lead, 0, world.membership());
    world.run_for(MOMENT);
    world.append(id, Bytes::from("commit;"));
    world.run_for(MOMENT);
    world.actors[id].kill();
    let has_head = |world: &mut World| {
        let head = world.begin(Goal::Head, 1, world.membership());
        world.run_until(LONG, |world| matches!(world.actors[head].result, Some(Ok(_))))
    };

    world.wipe(lost);
    assert!(has_head(&mut world));
    world.servers[rebooted].crash(0);
    world.reboot(rebooted);
    assert!(has_head(&mut world), "two intact disks give no head");
}

/// The first writer, the laggard and the old disk are just as they would be without a successor.
#[test]
#[should_panic(expected = "an election could lose a commit")]
fn a_live_writer_cannot_vouch_for_a_disk_that_has_forgotten_its_successor() {
    let ([rebooted, lost, laggard], [first, second]) = ([0, 1, 2], [0, 1]);
    let mut world = World::new(0, 3, 3);
    world.has_witnesses = false;
    let deposed = world.begin(Goal::Lead, first, world.membership());
    world.run_for(MOMENT);
    let copies = disks(&world);
    world.lost_requests.extend([(first, rebooted), (first, lost), (second, laggard)]);
    let successor = world.begin(Goal::Lead, second, world.membership());
    world.run_for(10 * MOMENT);
    world.append(successor, Bytes::from("commit;"));
    world.run_for(MOMENT);
    world.actors[successor].kill();
    assert!(world.oracle.committed() > START);

    world.servers[lost].crash(0);
    put_back(&mut world, rebooted, &copies);
    world.lost_requests.clear();
    assert!(world.take_writers_word(rebooted));
    world.append(deposed, Bytes::from("other;"));
    world.run_for(LONG);
}

//! A server that moves to another machine, and whose disk or an old copy then starts where it ran
//! before. That machine has kept its boot witness.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_consensus::Recovery;

use super::storm::Storm;
use super::tickets::Tickets;
use crate::world::World;
use crate::world::server::Disk;

const HEARING: Duration = Duration::from_secs(1);
const COMMIT: Duration = Duration::from_millis(100);
/// A simulated start makes no jump, so its run is put above this many bits of the sequence.
const SEQUENCE_BITS: u32 = 48;

fn last_run(disk: &Disk) -> RangeInclusive<u64> {
    let first = disk.runs.last().unwrap() << SEQUENCE_BITS;
    first..=first + disk.sequence
}

/// While it is away, the server commits with its `first` fellow. Back home, it meets the `second`.
pub fn move_away_and_back(
    storm: &mut Storm,
    tickets: &mut Tickets,
    [index, first, second]: [usize; 3],
) {
    let left = storm.world.dice.random::<bool>().then(|| tickets.stop_in_order(storm, index));
    storm.crash(index);
    let home = storm.world.servers[index].clone();
    let mut copies = vec![home.clone()];
    if storm.world.dice.random() {
        storm.crash(second);
    }
    match left {
        Some(left) => storm.world.reboot_with_ticket(index, left),
        None => storm.world.reboot(index),
    }
    tickets.begin_to_use_up(&mut storm.world, index);
    storm.world.run_for(HEARING);
    copies.push(storm.world.servers[index].clone());

    storm.crash(second);
    storm.append();
    storm.world.run_for(COMMIT);
    storm.crash(first);
    storm.crash(index);
    copies.push(storm.world.servers[index].clone());
    storm.kill_client();
    storm.restart(second);

    let world = &mut storm.world;
    let copy = copies.choose(&mut world.dice).unwrap();
    world.oracle.old_disk = Some(copy.me());
    world.servers[index].disk = copy.disk.clone();
    world.servers[index].recovery.ticket = copy.recovery.ticket.clone();
    let seen = *last_run(&home.disk).end();
    start(world, index, home.recovery.carried_on(seen, &last_run(&copy.disk)));
    tickets.begin_to_use_up(world, index);
    if world.dice.random() {
        world.exchange_marks(index, second);
    }
    world.run_for(COMMIT);
    storm.restart(first);
}

fn start(world: &mut World, index: usize, carried_on: Option<Recovery<()>>) {
    let Some(mut recovery) = carried_on else { return world.reboot(index) };
    // Nobody vouches in the simulation.
    recovery.rule_out_a_vouch();
    world.servers[index].recovery = recovery;
    world.begin_run(index);
    world.restart(index, None);
    world.begin_hearing(index);
}

/// Whether a restarted server has yet to learn from some peer if its disk is old.
pub fn is_unchecked(world: &World, index: usize) -> bool {
    let (me, recovery) = (world.servers[index].me(), &world.servers[index].recovery);
    world.servers.iter().any(|peer| peer.me() != me && recovery.must_compare(peer.me()))
}

//! Runs in which disks join after a cold backup. Then either the whole cluster or only its catalog
//! goes back to that backup, and the later disks start.

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_base::Member;
use silt_consensus::enrolment::{DiskPast, Traces, belongs};

use super::calm;
use super::storm::{SERVERS, Storm};
use crate::index_of;
use crate::world::server::{Disk, Server};

/// A seed replays exactly, so each call gives the same cluster.
fn backup(seed: u64) -> Storm {
    let mut storm = Storm::new(seed);
    calm::demand_progress(&mut storm);
    storm
}

/// Gives the servers that are no members new disks, and moves the WAL. Returns those disks.
fn go_on(storm: &mut Storm) -> Vec<Disk> {
    let world = &mut storm.world;
    let members = world.membership().members.clone();
    let spare = |index: &usize| members.iter().all(|it| index_of(*it) != *index);
    let joining = Vec::from_iter((0..SERVERS).filter(spare));
    joining.iter().for_each(|&index| world.wipe(index));
    let successors = world.servers.choose_multiple(&mut world.dice, 3).map(Server::me).collect();
    world.store(members, Some(successors));
    calm::demand_progress(storm);
    joining.into_iter().map(|index| storm.world.servers[index].disk.clone()).collect()
}

/// Some disks never enrolled, and some catalogs have accepted a loss before their backup.
fn is_let_in(storm: &mut Storm, disk: &Disk, is_whole_restore: bool) -> bool {
    let dice = &mut storm.world.dice;
    let past = match dice.random() {
        true => DiskPast::Enrolled,
        false if disk.replica.state.is_blank() => DiskPast::Witness,
        false => DiskPast::HasTimelines,
    };
    let has_accepted_loss = !is_whole_restore || dice.random();
    // Nothing would tell the two cases apart, but a restore replaces the disks of the nodes it has.
    let is_ambiguous = is_whole_restore && has_accepted_loss && past == DiskPast::HasTimelines;
    let is_node_in_catalog = dice.random::<bool>() && !is_ambiguous;
    let traces = Traces {
        is_in_catalog: false,
        has_object: past == DiskPast::Enrolled && !is_whole_restore,
        is_node_in_catalog,
        has_node_object: is_node_in_catalog || !is_whole_restore,
        has_accepted_loss,
        is_catalog_vouched_for: dice.random(),
    };
    let later = || belongs(past, Traces { is_catalog_vouched_for: true, ..traces });
    belongs(past, traces).or_else(later).expect("a disk waits for ever")
}

pub fn restore_the_cluster(seed: u64) -> u64 {
    let later = go_on(&mut backup(seed));
    let mut storm = backup(seed);
    for disk in later {
        let (index, kept) = (index_of(disk.owner), members(&storm));
        if is_let_in(&mut storm, &disk, true) {
            storm.world.servers[index] = Server::boot(disk, storm.world.now);
        } else {
            // The first of these names is the undone disk's own.
            (0..2).for_each(|_| storm.world.wipe(index));
        }
        for member in kept {
            storm.crash(index_of(member));
            storm.restart(index_of(member));
        }
    }
    calm::demand_progress(&mut storm);
    storm.world.digest()
}

/// [`super::old_catalog`] has the search for the members, which needs their disks.
pub fn restore_the_catalog(seed: u64) -> u64 {
    let mut storm = backup(seed);
    for disk in go_on(&mut storm) {
        if !is_let_in(&mut storm, &disk, false) {
            storm.world.wipe(index_of(disk.owner));
        }
    }
    calm::demand_progress(&mut storm);
    storm.world.digest()
}

fn members(storm: &Storm) -> Vec<Member> {
    storm.world.membership().members.clone()
}

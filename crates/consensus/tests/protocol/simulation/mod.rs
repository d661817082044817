//! Seeded runs of the whole protocol: a [`storm`] of faults, then a [`calm`]. In the storm,
//! memberships change at random; in the runs of [`healing`], the controller decides. In those of
//! [`old_disks`], disks go back in time unnoticed.
//!
//! `SILT_SEEDS=1000000` runs more than the default. `SILT_SEED=17` traces one.

mod calm;
mod controller;
mod disks;
mod healing;
mod old_catalog;
mod old_disks;
mod places;
mod reads;
mod reconnections;
mod restores;
mod storm;
mod tickets;

use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering};

use silt_base::planted;

use self::healing::Healing;
use self::old_catalog::OldCatalog;
use self::old_disks::OldDisks;
use self::storm::Storm;
use crate::{PLANTED_BUGS, THREADS_MAX};

const SEEDS: u64 = 10_000;

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|number| number.parse().expect("a number"))
}

fn stormy_run(seed: u64) -> Storm {
    let mut storm = Storm::new(seed);
    storm.world.is_tracing = setting("SILT_SEED").is_some();
    storm.rage();
    storm
}

fn whole_run(seed: u64) -> u64 {
    let mut storm = stormy_run(seed);
    calm::demand_progress(&mut storm);
    storm.world.digest()
}

fn stormy_healing(seed: u64) -> Healing {
    let mut run = Healing::new(seed);
    run.storm.world.is_tracing = setting("SILT_SEED").is_some();
    run.rage();
    run
}

fn whole_healing(seed: u64) -> u64 {
    let mut run = stormy_healing(seed);
    run.demand_progress();
    run.storm.world.digest()
}

fn stormy_old_disks(seed: u64) -> OldDisks {
    let mut run = OldDisks::new(seed);
    run.storm.world.is_tracing = setting("SILT_SEED").is_some();
    run.rage();
    run
}

fn whole_old_disks(seed: u64) -> u64 {
    let mut run = stormy_old_disks(seed);
    run.demand_progress();
    run.storm.world.digest()
}

/// The lowest of `seeds` for which `run` panics.
fn first_failure(
    seeds: Range<u64>,
    run: impl Fn(u64) + Sync + std::panic::RefUnwindSafe,
) -> Option<u64> {
    let (next, end) = (AtomicU64::new(seeds.start), AtomicU64::new(seeds.end));
    let work = || loop {
        let seed = next.fetch_add(1, Ordering::Relaxed);
        if seed >= end.load(Ordering::Relaxed) {
            return;
        }
        if catch_unwind(|| run(seed)).is_err() {
            end.fetch_min(seed, Ordering::Relaxed);
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    Some(end.into_inner()).filter(|&seed| seed < seeds.end)
}

fn check_every_seed(run: fn(u64) -> u64) {
    let all = 0..setting("SILT_SEEDS").unwrap_or(SEEDS);
    let seeds = setting("SILT_SEED").map_or(all, |seed| seed..seed + 1);
    if let Some(seed) = first_failure(seeds, |seed| _ = run(seed)) {
        panic!("trace the failure with SILT_SEED={seed}");
    }
}

#[test]
fn every_seed_is_safe_and_makes_progress() {
    check_every_seed(whole_run);
}

#[test]
fn the_controller_heals_every_seed_and_loses_nothing() {
    check_every_seed(whole_healing);
}

#[test]
fn old_disks_that_nobody_notices_lose_nothing() {
    check_every_seed(whole_old_disks);
}

fn stormy_snapshots(seed: u64) -> OldDisks {
    let mut run = OldDisks::with_snapshots(seed);
    run.storm.world.is_tracing = setting("SILT_SEED").is_some();
    run.rage();
    run
}

#[test]
fn machines_that_go_back_with_their_memory_lose_nothing() {
    check_every_seed(|seed| {
        let mut run = stormy_snapshots(seed);
        run.demand_progress();
        run.storm.world.digest()
    });
}

#[test]
fn each_planted_bug_of_a_resumed_machine_is_caught() {
    for bug in ["resumed-counts", "resumed-counts-until-greeted"] {
        let run = |seed| planted::with(bug, || drop(stormy_snapshots(seed)));
        let seed = first_failure(0..SEEDS, run);
        println!("{bug} is caught by seed {}", seed.unwrap_or_else(|| panic!("{bug} was missed")));
    }
}

fn stormy_tickets(seed: u64) -> OldDisks {
    let mut run = OldDisks::with_tickets(seed);
    run.storm.world.is_tracing = setting("SILT_SEED").is_some();
    run.rage();
    run
}

#[test]
fn orderly_reboots_among_old_disks_lose_nothing() {
    check_every_seed(|seed| {
        let mut run = stormy_tickets(seed);
        run.tell_all_witnesses();
        run.demand_progress();
        run.storm.world.digest()
    });
}

#[test]
fn each_planted_bug_of_a_ticket_is_caught() {
    for bug in [
        "ticket-is-spent-twice",
        "unspent-ticket-counts",
        "ticket-needs-no-witness",
        "old-catalog-keeps-tickets",
    ] {
        let run = |seed| planted::with(bug, || drop(stormy_tickets(seed)));
        let seed = first_failure(0..SEEDS, run);
        println!("{bug} is caught by seed {}", seed.unwrap_or_else(|| panic!("{bug} was missed")));
    }
}

fn stormy_places(seed: u64) -> OldDisks {
    let mut run = OldDisks::with_places(seed);
    run.storm.world.is_tracing = setting("SILT_SEED").is_some();
    run.rage();
    run
}

#[test]
fn old_disks_that_start_where_their_servers_ran_before_lose_nothing() {
    check_every_seed(|seed| {
        let mut run = stormy_places(seed);
        run.tell_all_witnesses();
        run.demand_progress();
        run.storm.world.digest()
    });
}

#[test]
fn each_planted_bug_of_a_boot_witness_is_caught() {
    for bug in
        ["stale-boot-witness-counts", "restart-asks-no-peer", "boot-witness-outweighs-ticket"]
    {
        let run = |seed| planted::with(bug, || drop(stormy_places(seed)));
        let seed = first_failure(0..SEEDS, run);
        println!("{bug} is caught by seed {}", seed.unwrap_or_else(|| panic!("{bug} was missed")));
    }
}

/// Two disks go back, the second after the first has caught up.
#[test]
fn an_old_disk_confirms_no_deposed_writer() {
    whole_old_disks(224_209);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..50 {
        assert_eq!(whole_run(seed), whole_run(seed));
        assert_ne!(whole_run(seed), whole_run(seed + 1));
        assert_eq!(whole_healing(seed), whole_healing(seed));
        assert_eq!(whole_old_disks(seed), whole_old_disks(seed));
    }
}

/// Only the storm runs, so it is a broken promise that catches each bug and not a lack of progress.
#[test]
fn each_planted_bug_is_caught() {
    for bug in PLANTED_BUGS {
        let seed = first_failure(0..SEEDS, |seed| planted::with(bug, || drop(stormy_run(seed))));
        println!("{bug} is caught by seed {}", seed.unwrap_or_else(|| panic!("{bug} was missed")));
    }
}

#[test]
fn each_planted_bug_of_a_membership_change_is_caught() {
    for bug in ["trust-vanished-disks", "former-member-drops-wal"] {
        let run = |seed| planted::with(bug, || drop(stormy_healing(seed)));
        let seed = first_failure(0..SEEDS, run);
        println!("{bug} is caught by seed {}", seed.unwrap_or_else(|| panic!("{bug} was missed")));
    }
}

#[test]
fn each_planted_bug_of_an_old_disk_is_caught() {
    for bug in ["old-disk-counts", "answer-outlives-its-disk"] {
        let run = |seed| planted::with(bug, || drop(stormy_old_disks(seed)));
        let seed = first_failure(0..SEEDS, run);
        println!("{bug} is caught by seed {}", seed.unwrap_or_else(|| panic!("{bug} was missed")));
    }
}

/// The first seed that shows it.
#[test]
fn a_live_writer_as_the_witness_of_a_disk_is_caught() {
    let run = || drop(stormy_old_disks(28_569));
    run();
    assert!(catch_unwind(|| planted::with("writer-is-a-witness", run)).is_err());
}

#[test]
fn disks_that_joined_after_a_backup_spoil_no_restore() {
    check_every_seed(|seed| match seed % 2 {
        0 => restores::restore_the_cluster(seed / 2),
        _ => restores::restore_the_catalog(seed / 2),
    });
}

#[test]
fn each_planted_bug_of_a_later_disk_is_caught() {
    let check = |bug, run: fn(u64) -> u64| {
        let seed = first_failure(0..SEEDS, |seed| planted::with(bug, || _ = run(seed)));
        println!("{bug} is caught by seed {}", seed.unwrap_or_else(|| panic!("{bug} was missed")));
    };
    check("undone-disk-counts", restores::restore_the_cluster);
    check("catalog-alone-judges-disks", restores::restore_the_catalog);
}

fn stormy_old_catalog(seed: u64) -> OldCatalog {
    let mut run = OldCatalog::new(seed);
    run.storm.world.is_tracing = setting("SILT_SEED").is_some();
    run.rage();
    run
}

#[test]
fn a_catalog_that_goes_back_loses_no_commit() {
    check_every_seed(|seed| {
        let mut run = stormy_old_catalog(seed);
        run.demand_progress();
        run.storm.world.digest()
    });
}

#[test]
fn an_old_catalog_that_reuses_generations_is_caught() {
    let bug = "old-catalog-reuses-generations";
    let seed =
        first_failure(0..SEEDS, |seed| planted::with(bug, || drop(stormy_old_catalog(seed))));
    println!("{bug} is caught by seed {}", seed.unwrap_or_else(|| panic!("{bug} was missed")));
}

//! Every kind of storm again, with writers that are deposed or that poll for their reads.

use silt_base::planted;

use super::{
    Healing, OldCatalog, OldDisks, SEEDS, Storm, calm, check_every_seed, first_failure, setting,
};

fn add_deposals(storm: &mut Storm) {
    storm.world.has_deposals = true;
}

fn add_polls(storm: &mut Storm) {
    storm.world.has_polls = true;
}

fn run(seed: u64, add: fn(&mut Storm)) -> u64 {
    let prepare = |storm: &mut Storm| {
        add(storm);
        storm.world.is_tracing = setting("SILT_SEED").is_some();
    };
    let storm = match seed % 5 {
        0 => {
            let mut storm = Storm::new(seed);
            prepare(&mut storm);
            storm.rage();
            calm::end_faults(&mut storm);
            storm.world.has_deposals = false;
            calm::demand_progress(&mut storm);
            storm
        }
        1 => {
            let mut run = Healing::new(seed);
            prepare(&mut run.storm);
            run.rage();
            run.storm
        }
        2 => {
            let mut run = OldCatalog::new(seed);
            prepare(&mut run.storm);
            run.rage();
            run.storm
        }
        kind => {
            let mut run =
                if kind == 3 { OldDisks::new(seed) } else { OldDisks::with_snapshots(seed) };
            prepare(&mut run.storm);
            run.rage();
            run.storm
        }
    };
    storm.world.digest()
}

#[test]
fn a_term_for_nobody_loses_no_commit() {
    check_every_seed(|seed| run(seed, add_deposals));
}

#[test]
fn no_poll_confirms_a_deposed_writer_or_holds_up_a_commit() {
    check_every_seed(|seed| run(seed, add_polls));
}

#[test]
fn the_planted_bug_is_caught() {
    let bug = "any-poll-confirms";
    let seed = first_failure(0..SEEDS, |seed| _ = planted::with(bug, || run(seed, add_polls)));
    println!("{bug} is caught by seed {}", seed.unwrap_or_else(|| panic!("{bug} was missed")));
}

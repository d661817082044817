//! Every kind of storm again, with writers that claim the timeline.

use silt_base::planted;

use super::{
    Healing, OldCatalog, OldDisks, SEEDS, Storm, calm, check_every_seed, first_failure, setting,
};
use crate::world::Claims;

fn add_claims(storm: &mut Storm) {
    storm.world.claims = Claims::AtRandom;
    storm.world.is_tracing = setting("SILT_SEED").is_some();
}

fn run(seed: u64) -> u64 {
    let storm = match seed % 5 {
        0 => {
            let mut storm = Storm::new(seed);
            add_claims(&mut storm);
            storm.rage();
            calm::end_faults(&mut storm);
            storm.world.let_go_of_all_claims();
            calm::demand_progress(&mut storm);
            storm
        }
        1 => {
            let mut run = Healing::new(seed);
            add_claims(&mut run.storm);
            run.rage();
            run.storm
        }
        2 => {
            let mut run = OldCatalog::new(seed);
            add_claims(&mut run.storm);
            run.rage();
            run.storm
        }
        kind => {
            let mut run =
                if kind == 3 { OldDisks::new(seed) } else { OldDisks::with_snapshots(seed) };
            add_claims(&mut run.storm);
            run.rage();
            run.storm
        }
    };
    storm.world.digest()
}

#[test]
fn a_sole_writer_has_no_successor_until_it_lets_go() {
    check_every_seed(run);
}

#[test]
fn an_election_that_drops_a_claim_is_caught() {
    let bug = "elections-drop-claims";
    let seed = first_failure(0..SEEDS, |seed| _ = planted::with(bug, || run(seed)));
    println!("{bug} is caught by seed {}", seed.unwrap_or_else(|| panic!("{bug} was missed")));
}

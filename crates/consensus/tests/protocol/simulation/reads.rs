//! Every kind of storm again, with writers that are deposed, that poll for their reads, or that
//! are read through forwarders.

use std::time::Duration;

use silt_base::planted;
use silt_consensus::{Action, Goal, Intent};

use super::{
    Healing, OldCatalog, OldDisks, SEEDS, Storm, calm, check_every_seed, first_failure, setting,
};

fn add_deposals(storm: &mut Storm) {
    storm.world.has_deposals = true;
}

fn add_polls(storm: &mut Storm) {
    storm.world.has_polls = true;
}

fn add_forwarders(storm: &mut Storm) {
    storm.world.has_forwarders = true;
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

#[test]
fn no_forwarder_releases_a_stale_reply() {
    check_every_seed(|seed| run(seed, add_forwarders));
}

#[test]
fn each_planted_bug_of_the_term_port_is_caught() {
    for bug in [
        "asker-joins-an-earlier-round",
        "asker-ignores-the-wal-end",
        "asker-counts-any-disk",
        "term-port-ignores-moves",
    ] {
        let seed =
            first_failure(0..SEEDS, |seed| _ = planted::with(bug, || run(seed, add_forwarders)));
        println!("{bug} is caught by seed {}", seed.unwrap_or_else(|| panic!("{bug} was missed")));
    }
}

#[test]
fn a_session_goes_on_after_a_move_and_a_higher_term_of_its_writer() {
    const MOMENT: Duration = Duration::from_secs(2);
    let mut storm = Storm::new(0);
    storm.world.weather = crate::world::Weather::STEADY;
    let writer = storm.begin(Goal::Lead);
    storm.world.run_for(MOMENT);
    let session = storm.world.open_session(writer, false);
    let subject =
        |storm: &Storm| storm.world.actors[writer].writer.as_ref().unwrap().proposer.subject();
    let read_twice = |storm: &mut Storm| {
        for _ in 0..2 {
            storm.world.run_for(MOMENT);
            storm.world.read_through(session);
        }
        storm.world.run_for(MOMENT);
        storm.world.forwarders[session].released
    };
    let first = subject(&storm);
    assert_eq!(read_twice(&mut storm), 2);

    storm.change_membership_at_once();
    storm.world.begin(Goal::CatchUp, 0, storm.world.membership());
    assert_eq!(read_twice(&mut storm), 4);
    assert_ne!(subject(&storm).membership.members, first.membership.members);

    let vote = Action::Vote { term: first.term.next(), intent: Intent::Write };
    storm.world.membership().everyone().for_each(|it| storm.world.inject(it, vote.clone()));
    assert_eq!(read_twice(&mut storm), 6);
    assert!(subject(&storm).term > first.term);
}

//! Every order of events in a small configuration, explored with `stateright`.
//!
//! The acceptors and the quorum rules are the real ones. Clients are reduced to what they could
//! ever send: any request that a writer is entitled to can arrive at any later time, any number of
//! times, or never. That covers loss, repetition, reordering and repair by a third party.
//!
//! A client hears several acceptors at one instant. Events at different acceptors commute, so this
//! stands for hearing them at different times, and it leaves far fewer states.

mod old_catalog;
mod state;

use std::sync::Arc;

use silt_base::{Generation, Membership, planted};
use stateright::{Checker, HasDiscoveries, Model, Property};

use self::state::{Event, State};
use crate::{PLANTED_BUGS, THREADS_MAX, member};

const SAFETY: &str = "every commit survives every election and is seen by every head";

#[derive(Clone)]
pub struct Configuration {
    /// One candidate campaigns for each.
    terms: usize,
    /// The log's greatest length.
    runs: usize,
    /// The catalog's memberships in turn: one, or the three of a change.
    memberships: Vec<Arc<Membership>>,
    /// Whether the first acceptor may lose power, and its disk.
    has_disk_faults: bool,
    /// If not zero, it may start on a copy of its disk of any age, which nothing exposes. This many
    /// acceptors restart at that moment, and are suspect.
    suspects: usize,
    bug: &'static str,
}

impl Model for Configuration {
    type State = State;
    type Action = Event;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self)]
    }

    fn actions(&self, state: &State, events: &mut Vec<Event>) {
        state.events(self, events);
    }

    fn next_state(&self, state: &State, event: Event) -> Option<State> {
        let mut next = state.clone();
        planted::with(self.bug, || next.apply(&self.memberships, event))?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |model: &Self, state: &State| {
                planted::with(model.bug, || state.is_safe(&model.memberships))
            }),
            Property::sometimes(
                "the last writer commits the first one's log",
                |model: &Self, state: &State| {
                    state.writers.last().unwrap().as_ref().is_some_and(|last| {
                        let knows_all = last.knows + 1 == model.memberships.len();
                        knows_all && last.saved == model.runs && last.log[0] == 1
                    })
                },
            ),
        ]
    }
}

fn membership(generation: u64, members: &[usize], successors: Option<&[usize]>) -> Arc<Membership> {
    let list = |indices: &[usize]| indices.iter().copied().map(member).collect();
    let (members, successors) = (list(members), successors.map(list));
    Arc::new(Membership { generation: Generation(generation), members, successors })
}

fn three_acceptors(terms: usize, runs: usize, has_disk_faults: bool) -> Configuration {
    let memberships = vec![membership(1, &[0, 1, 2], None)];
    Configuration { terms, runs, memberships, has_disk_faults, suspects: 0, bug: "" }
}

fn change(from: &[usize], to: &[usize], terms: usize, runs: usize) -> Configuration {
    let memberships =
        vec![membership(1, from, None), membership(2, from, Some(to)), membership(3, to, None)];
    Configuration { terms, runs, memberships, has_disk_faults: false, suspects: 0, bug: "" }
}

fn explore(configuration: Configuration) -> impl Checker<Configuration> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    let checker = configuration.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker
}

#[test]
fn three_acceptors_keep_commits_through_rivals_and_disk_faults() {
    explore(three_acceptors(2, 3, true)).assert_properties();
    explore(three_acceptors(3, if is_thorough() { 2 } else { 1 }, true)).assert_properties();
}

#[test]
fn a_membership_change_keeps_commits() {
    explore(change(&[0], &[1], 2, 2)).assert_properties();
    explore(change(&[0, 1], &[1, 2], 2, 1)).assert_properties();
    if is_thorough() {
        explore(change(&[0, 1, 2], &[1, 2, 3], 2, 1)).assert_properties();
    }
}

fn with_an_old_disk(terms: usize, runs: usize, suspects: usize) -> Configuration {
    Configuration { suspects, ..three_acceptors(terms, runs, false) }
}

#[test]
fn an_old_disk_that_nobody_notices_loses_no_commit() {
    for configuration in [with_an_old_disk(2, 1, 1), with_an_old_disk(1, 2, 3)] {
        explore(configuration.clone()).assert_properties();
        let planted = Configuration { bug: "old-disk-counts", ..configuration };
        explore(planted).assert_any_discovery(SAFETY);
    }
    if is_thorough() {
        explore(with_an_old_disk(2, 2, 1)).assert_properties();
        explore(with_an_old_disk(2, 1, 3)).assert_properties();
    }
}

/// Whether to go on to configurations of millions of states, which take minutes.
fn is_thorough() -> bool {
    std::env::var_os("SILT_LARGE_MODEL").is_some()
}

#[test]
fn each_planted_bug_is_caught() {
    for bug in PLANTED_BUGS {
        let needs_disk_faults = matches!(bug, "acknowledge-before-flush" | "empty-disk-votes");
        let checker = explore(Configuration { bug, ..three_acceptors(3, 2, needs_disk_faults) });
        let path = checker.discovery(SAFETY).unwrap_or_else(|| panic!("{bug} was missed"));
        println!("{bug} is caught by {:?}", path.into_actions());
    }
}

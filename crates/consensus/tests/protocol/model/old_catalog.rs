//! Every order of membership changes around one loss of the catalog.
//!
//! The acceptors, the controller's decisions and the search are the real ones. The log is reduced
//! to one commit, which a client may make under any membership that a catalog has ever held.
//!
//! The old copy is either exposed, or passes for current. Then only object storage, which keeps how
//! each change ended, connects it with the lost catalog.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use silt_base::{Member, Membership, NodeName, planted};
use silt_consensus::old_catalog::{Finding, generation_floor, recover};
use silt_consensus::quorum::Statuses;
use silt_consensus::reconfiguration::{Fleet, HandOver, Liveness, NodeView, next_step};
use silt_consensus::{Acceptor, Action, Backpressure, Outcome, Request, RequestContext};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{is_thorough, membership};
use crate::{START, THREADS_MAX, index_of, member};

const SAFETY: &str = "every quorum that can still be had includes a holder of the commit";

struct Configuration {
    nodes: usize,
    members: usize,
    /// How many memberships each of the two catalogs may store.
    steps: usize,
    is_exposed: bool,
    bug: &'static str,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    acceptors: Vec<Acceptor>,
    /// The bit set of those that have the commit.
    holders: usize,
    catalog: Arc<Membership>,
    issued: BTreeSet<Arc<Membership>>,
    /// What object storage has: at most one for each generation.
    endings: BTreeSet<Arc<Membership>>,
    steps_left: usize,
    is_handed_over: bool,
    phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    First,
    InDoubt,
    Recovered,
    Unexposed,
}

/// Each set of nodes is a bit set.
#[derive(Clone, Debug, PartialEq)]
enum Event {
    Deliver(Arc<Membership>, usize),
    Commit(Arc<Membership>, usize),
    Decide(View),
    HandOver(usize),
    Restore(Arc<Membership>),
    PassForCurrent(Arc<Membership>),
    Search(usize),
}

/// One node is gone or draining, and one is the first choice for a seat.
#[derive(Clone, Copy, Debug, PartialEq)]
struct View {
    gone: Option<usize>,
    draining: Option<usize>,
    preferred: usize,
}

impl Fleet for View {
    fn view(&self, node: NodeName) -> Option<NodeView> {
        let index = index_of(Member { node, ..member(0) });
        let liveness = if self.gone == Some(index) { Liveness::Gone } else { Liveness::Up };
        Some(NodeView {
            disk: Some(member(index)),
            liveness,
            is_draining: self.draining == Some(index),
        })
    }

    fn best_beside(&self, others: &[Member]) -> Option<NodeName> {
        Some(member(self.preferred)).filter(|it| !others.contains(it)).map(|it| it.node)
    }
}

fn context(node: usize) -> RequestContext {
    RequestContext { me: member(node), silence: Duration::ZERO, room: Backpressure::Plenty }
}

impl State {
    fn each_of(&self, set: usize) -> impl Iterator<Item = usize> + use<> {
        (0..self.acceptors.len()).filter(move |node| set >> node & 1 == 1)
    }

    /// Whether the node then serves a client that knows `membership`.
    fn deliver(&mut self, membership: &Arc<Membership>, node: usize) -> bool {
        let request = Request::lone(member(node), START, membership.clone(), Action::Configure);
        let reply = self.acceptors[node].handle(request, &context(node)).reply;
        reply.unwrap().outcome == Outcome::Done
    }

    fn is_served_by(&mut self, membership: &Arc<Membership>, set: usize) -> bool {
        membership.is_quorum(|member| set >> index_of(*member) & 1 == 1)
            && self.each_of(set).all(|node| self.deliver(membership, node))
    }

    fn store(&mut self, next: Membership) {
        (self.catalog, self.is_handed_over) = (next.into(), false);
        self.issued.insert(self.catalog.clone());
    }

    fn choose_ending(&mut self, proposed: &Membership) -> Membership {
        if let Some(chosen) = self.endings.iter().find(|it| it.generation == proposed.generation) {
            return Membership::clone(chosen);
        }
        if !planted::is_on("catalog-alone-ends-a-change") {
            self.endings.insert(proposed.clone().into());
        }
        proposed.clone()
    }

    /// Whether a controller's poll before a step may find nothing wrong.
    fn may_seem_current(&self) -> bool {
        self.catalog.is_quorum(|member| {
            !self.acceptors[index_of(*member)].membership().is_news_to(&self.catalog)
        })
    }

    /// Returns `None` if the event cannot happen.
    fn apply(&mut self, event: Event, steps: usize) -> Option<()> {
        match event {
            Event::Deliver(membership, node) => _ = self.deliver(&membership, node),
            Event::Commit(membership, set) => {
                self.holders = self.is_served_by(&membership, set).then_some(set)?;
            }
            Event::Decide(view) => {
                let done = HandOver { generation: self.catalog.generation, succeeded: true };
                let step = next_step(&view, &self.catalog, self.is_handed_over.then_some(done));
                self.steps_left = self.steps_left.checked_sub(1)?;
                (self.phase != Phase::Unexposed || self.may_seem_current()).then_some(())?;
                let next = match step.membership()? {
                    ending if ending.successors.is_none() => self.choose_ending(ending),
                    joint => joint.clone(),
                };
                self.store(next);
            }
            Event::HandOver(set) => {
                self.is_handed_over =
                    self.is_served_by(&self.catalog.clone(), set).then_some(true)?;
                self.holders |= if self.holders & set == 0 { 0 } else { set };
            }
            Event::Restore(backup) => {
                self.store(Membership::clone(&backup));
                (self.phase, self.steps_left) = (Phase::InDoubt, steps);
            }
            Event::PassForCurrent(backup) => {
                self.store(Membership::clone(&backup));
                (self.phase, self.steps_left) = (Phase::Unexposed, steps);
            }
            Event::Search(set) => {
                let status = |node: usize| self.acceptors[node].status(&context(node));
                let shown =
                    Statuses::from_iter(self.each_of(set).map(|it| (member(it), status(it))));
                let Finding::Found(found) = recover(&self.catalog, &shown, generation_floor(1))
                else {
                    return None;
                };
                self.store(found);
                self.phase = Phase::Recovered;
            }
        }
        Some(())
    }

    fn is_safe(&self) -> bool {
        let mut strangers = (1..1 << self.acceptors.len()).filter(|set| set & self.holders == 0);
        self.holders == 0
            || !strangers.any(|set| self.issued.iter().any(|it| self.clone().is_served_by(it, set)))
    }
}

impl Model for Configuration {
    type State = State;
    type Action = Event;

    fn init_states(&self) -> Vec<State> {
        let catalog = membership(1, &Vec::from_iter(0..self.members), None);
        vec![State {
            acceptors: vec![Acceptor::default(); self.nodes],
            holders: 0,
            issued: BTreeSet::from([catalog.clone()]),
            catalog,
            endings: BTreeSet::new(),
            steps_left: self.steps,
            is_handed_over: false,
            phase: Phase::First,
        }]
    }

    fn actions(&self, state: &State, events: &mut Vec<Event>) {
        let (nodes, sets) = (0..self.nodes, 1..1 << self.nodes);
        for issued in &state.issued {
            events.extend(nodes.clone().map(|node| Event::Deliver(issued.clone(), node)));
            if state.holders == 0 {
                events.extend(sets.clone().map(|set| Event::Commit(issued.clone(), set)));
            }
            let restore = if self.is_exposed { Event::Restore } else { Event::PassForCurrent };
            events.extend((state.phase == Phase::First).then(|| restore(issued.clone())));
        }
        if state.phase == Phase::InDoubt {
            return events.extend(sets.map(Event::Search));
        }
        if state.catalog.successors.is_some() {
            events.extend(sets.map(Event::HandOver));
        }
        for (node, preferred) in nodes.clone().flat_map(|it| nodes.clone().map(move |to| (it, to)))
        {
            events.push(Event::Decide(View { gone: Some(node), draining: None, preferred }));
            events.push(Event::Decide(View { gone: None, draining: Some(node), preferred }));
        }
    }

    fn next_state(&self, state: &State, event: Event) -> Option<State> {
        let mut next = state.clone();
        planted::with(self.bug, || next.apply(event, self.steps))?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |model: &Self, state: &State| {
                planted::with(model.bug, || state.is_safe())
            }),
            Property::sometimes("the old catalog ends a change", |_, state: &State| {
                matches!(state.phase, Phase::Recovered | Phase::Unexposed)
                    && state.steps_left == 0
                    && state.holders != 0
            }),
        ]
    }
}

fn explore(configuration: Configuration) -> impl Checker<Configuration> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    let checker = configuration.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker
}

#[test]
fn an_old_catalog_makes_no_second_quorum() {
    explore(Configuration { nodes: 3, members: 1, steps: 2, is_exposed: true, bug: "" })
        .assert_properties();
    explore(Configuration { nodes: 3, members: 2, steps: 2, is_exposed: true, bug: "" })
        .assert_properties();
    if is_thorough() {
        explore(Configuration { nodes: 4, members: 3, steps: 2, is_exposed: true, bug: "" })
            .assert_properties();
    }
}

#[test]
fn a_copy_that_passes_for_current_makes_no_second_quorum() {
    let passing = |nodes, members, bug| {
        explore(Configuration { nodes, members, steps: 2, is_exposed: false, bug })
    };
    passing(3, 1, "").assert_properties();
    passing(3, 2, "").assert_properties();
    if is_thorough() {
        passing(4, 3, "").assert_properties();
    }
    let path = passing(4, 3, "catalog-alone-ends-a-change").discovery(SAFETY);
    println!("the catalog alone fails by {:?}", path.expect("it was missed").into_actions());
}

#[test]
fn each_planted_bug_is_caught() {
    for bug in ["old-catalog-reuses-generations", "abandon-recovered-change"] {
        let checker =
            explore(Configuration { nodes: 3, members: 1, steps: 2, is_exposed: true, bug });
        let path = checker.discovery(SAFETY).unwrap_or_else(|| panic!("{bug} was missed"));
        println!("{bug} is caught by {:?}", path.into_actions());
    }
}

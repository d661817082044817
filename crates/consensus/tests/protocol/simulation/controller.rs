//! A controller's I/O around the real [`next_step`]: its view of the acceptors, its catalog
//! transactions and its hand-overs. Any time may pass between a decision and its transaction.

use std::sync::Arc;

use rand::Rng;
use rand::seq::SliceRandom;
use silt_base::{Member, Membership, NodeName};
use silt_consensus::reconfiguration::{Fleet, HandOver, Liveness, NodeView, Step, next_step};
use silt_consensus::{Action, Goal};

use crate::member;
use crate::world::{ClientId, World};

pub struct Controller {
    pub view: View,
    /// Where it sits in the network.
    site: usize,
    activity: Activity,
    last: Option<HandOver>,
}

/// What one controller has heard, for each node in turn.
pub struct View {
    pub nodes: Vec<NodeView>,
    /// Stands in for zones and load.
    preference: Vec<usize>,
}

enum Activity {
    Reading,
    /// About to commit `next`, if the catalog still has `read`.
    Storing {
        read: Arc<Membership>,
        next: Membership,
    },
    HandingOver {
        joint: Arc<Membership>,
        operation: ClientId,
    },
}

impl Fleet for View {
    fn view(&self, node: NodeName) -> Option<NodeView> {
        (0..self.nodes.len()).find(|&index| member(index).node == node).map(|it| self.nodes[it])
    }

    fn best_beside(&self, others: &[Member]) -> Option<NodeName> {
        let is_free = |&&index: &&usize| others.iter().all(|it| it.node != member(index).node);
        let rank = |&&index: &&usize| {
            let node = self.nodes[index];
            (node.liveness > Liveness::Unsure, node.is_draining, node.liveness)
        };
        self.preference.iter().filter(is_free).min_by_key(rank).map(|&index| member(index).node)
    }
}

impl Controller {
    pub fn new(site: usize, nodes: usize) -> Self {
        let first = |index| NodeView {
            disk: Some(member(index)),
            liveness: Liveness::Up,
            is_draining: false,
        };
        let view =
            View { nodes: (0..nodes).map(first).collect(), preference: (0..nodes).collect() };
        Self { view, site, activity: Activity::Reading, last: None }
    }

    /// Forgets all but the nodes' rows, which may be out of date.
    pub fn restart(&mut self, world: &mut World) {
        if let Activity::HandingOver { operation, .. } = self.activity {
            world.actors[operation].kill();
        }
        (self.activity, self.last) = (Activity::Reading, None);
        self.view.nodes.iter_mut().for_each(|node| node.liveness = Liveness::Unsure);
    }

    pub fn advance(&mut self, world: &mut World) {
        self.activity = match std::mem::replace(&mut self.activity, Activity::Reading) {
            Activity::Reading => self.decide(world),
            Activity::Storing { read, next } => {
                store(world, &read, next);
                Activity::Reading
            }
            Activity::HandingOver { joint, operation } => {
                let actor = &mut world.actors[operation];
                if actor.is_running() && next_step(&self.view, &joint, None) == Step::HandOver {
                    Activity::HandingOver { joint, operation }
                } else {
                    let succeeded = matches!(actor.result, Some(Ok(_)));
                    self.last = Some(HandOver { generation: joint.generation, succeeded });
                    actor.kill();
                    Activity::Reading
                }
            }
        };
    }

    fn decide(&mut self, world: &mut World) -> Activity {
        self.view.preference.shuffle(&mut world.dice);
        let read = world.membership();
        let step = next_step(&self.view, &read, self.last.take());
        if world.is_tracing && step != Step::Rest {
            println!("{:?} controller {}: {step:?}", world.now, self.site);
        }
        match step.membership() {
            Some(next) => Activity::Storing { read, next: next.clone() },
            None if step == Step::HandOver => {
                let operation = world.begin(Goal::HandOver, self.site, read.clone());
                Activity::HandingOver { joint: read, operation }
            }
            None => Activity::Reading,
        }
    }
}

fn store(world: &mut World, read: &Membership, next: Membership) {
    if world.membership().generation != read.generation {
        return;
    }
    assert_eq!(next.generation, read.generation.next());
    world.store(next.members, next.successors);
    // Only the end of a change is announced, and the controller may die before it has told all.
    for member in read.everyone().filter(|_| read.successors.is_some()) {
        if world.dice.random_bool(0.8) {
            world.inject(member, Action::Configure);
        }
    }
}

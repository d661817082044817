//! The model's states, and the events that lead from one to the next.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use silt_base::{Incarnation, Lsn, Member, Membership, Term};
use silt_consensus::quorum::{self, ElectionResult, Statuses};
use silt_consensus::{
    Action, Backpressure, Epoch, Intent, Outcome, Record, Recovery, RecoveryResponse, Reply,
    Request, RequestContext, TermHistory,
};

use super::Configuration;
use crate::world::server::Replica;
use crate::{START, index_of, member, offset};

/// The place of the joint membership among the three of a change.
const JOINT: usize = 1;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    nodes: Vec<Arc<Node>>,
    /// The winner of each term, if it has one.
    pub writers: Vec<Option<Arc<Writer>>>,
    /// An index into the memberships.
    catalog: usize,
    /// The lowest that a controller could have seen while handing over.
    ceiling: Option<Lsn>,
    is_handed_over: bool,
    /// The longest log that a writer could call committed.
    committed: Vec<u8>,
    has_contradiction: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    me: Member,
    live: Replica,
    /// What a power cut would leave, if that differs in more than hints.
    durable: Option<Replica>,
    /// An old copy of its disk.
    copy: Option<Replica>,
    recovery: Recovery<()>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Writer {
    /// An index into the memberships.
    pub knows: usize,
    history: TermHistory,
    /// Each byte is a run, and is the term that wrote it.
    pub log: Vec<u8>,
    pub saved: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    /// The nodes in the bit set `voters` are asked. Too few leave only their promises behind.
    Campaign {
        writer: usize,
        knows: usize,
        voters: usize,
    },
    /// A node gets what it needs next from a writer: its history, a run or a heartbeat.
    Feed {
        writer: usize,
        node: usize,
    },
    Write {
        writer: usize,
    },
    Learn {
        writer: usize,
    },
    Configure {
        node: usize,
    },
    StoreNextMembership,
    PowerCut,
    LoseDisk,
    CopyDisk,
    /// The first node starts on the copy, and this many nodes are suspect.
    RestoreDisk {
        suspects: usize,
    },
    Hear {
        node: usize,
        peer: usize,
    },
}

fn term_of(writer: usize) -> Term {
    Term(writer as u64 + 1)
}

impl Node {
    fn empty(me: Member) -> Arc<Self> {
        let (live, recovery) = Default::default();
        Arc::new(Self { me, live, durable: None, copy: None, recovery })
    }

    fn handle(&mut self, to: Member, membership: &Arc<Membership>, action: Action) -> Reply {
        let request =
            Request { from_writer: true, ..Request::lone(to, START, membership.clone(), action) };
        let context =
            RequestContext { me: self.me, silence: Duration::ZERO, room: Backpressure::Plenty };
        let before = self.live.clone();
        let step = self.live.state.handle(request, &context);
        step.records.iter().for_each(|record| self.live.store(record, &step.bytes));
        if step.records.iter().any(Record::needs_sync) {
            self.durable = None;
        } else if self.live.log != before.log {
            self.durable.get_or_insert(before);
        }
        let mut reply = step.reply.unwrap();
        self.recovery.timeline_recovery(()).qualify(
            &mut reply.status,
            self.me,
            &self.live.state,
            membership,
        );
        self.recovery.discharge(self.me, (), &self.live.state);
        reply
    }
}

impl State {
    pub fn new(configuration: &Configuration) -> Self {
        let everyone = configuration.memberships.iter().flat_map(|listed| listed.everyone());
        let last = everyone.map(index_of).max().unwrap();
        Self {
            nodes: (0..=last).map(member).map(Node::empty).collect(),
            writers: vec![None; configuration.terms],
            catalog: 0,
            ceiling: None,
            is_handed_over: false,
            committed: Vec::new(),
            has_contradiction: false,
        }
    }

    pub fn events(&self, configuration: &Configuration, events: &mut Vec<Event>) {
        let nodes = 0..self.nodes.len();
        for (writer, elected) in self.writers.iter().enumerate() {
            let Some(elected) = elected else {
                for knows in 0..=self.catalog {
                    events.extend((1..1 << nodes.end).map(|voters| Event::Campaign {
                        writer,
                        knows,
                        voters,
                    }));
                }
                continue;
            };
            events.extend(nodes.clone().map(|node| Event::Feed { writer, node }));
            events.extend(
                (elected.log.len() < configuration.runs).then_some(Event::Write { writer }),
            );
            events.extend((elected.knows < self.catalog).then_some(Event::Learn { writer }));
        }
        if self.catalog >= JOINT {
            events.extend(nodes.clone().map(|node| Event::Configure { node }));
        }
        if self.catalog + 1 < configuration.memberships.len()
            && (self.catalog < JOINT || self.is_handed_over)
        {
            events.push(Event::StoreNextMembership);
        }
        if configuration.has_disk_faults && self.nodes[0].me == member(0) {
            events.extend([Event::PowerCut, Event::LoseDisk]);
        }
        let suspects = configuration.suspects;
        if suspects == 0 {
            return;
        }
        match (&self.nodes[0].copy, self.nodes[0].recovery.epoch()) {
            (None, Epoch(0)) => events.push(Event::CopyDisk),
            (Some(_), _) => events.push(Event::RestoreDisk { suspects }),
            (None, _) => {
                let pairs = (0..suspects).flat_map(|node| nodes.clone().map(move |it| (node, it)));
                let others = pairs.filter(|(node, peer)| node != peer);
                events.extend(others.map(|(node, peer)| Event::Hear { node, peer }));
            }
        }
    }

    /// Returns `None` if the event cannot happen.
    pub fn apply(&mut self, memberships: &[Arc<Membership>], event: Event) -> Option<()> {
        match event {
            Event::Campaign { writer, knows, voters } => {
                if let Some(ElectionResult { history, .. }) =
                    self.campaign(&memberships[knows], writer, voters)?
                {
                    let log = self.log_before(&history);
                    self.writers[writer] = Some(Arc::new(Writer { knows, history, log, saved: 0 }));
                }
            }
            Event::Feed { writer, node } => self.feed(memberships, writer, node)?,
            Event::Write { writer } => self.writer(writer).log.push(term_of(writer).0 as u8),
            Event::Learn { writer } => self.writer(writer).knows += 1,
            Event::Configure { node } => {
                _ = self.ask(node, &memberships[self.catalog], Action::Configure)
            }
            Event::StoreNextMembership => (self.catalog, self.ceiling) = (self.catalog + 1, None),
            Event::PowerCut => {
                let node = Arc::make_mut(&mut self.nodes[0]);
                node.live = node.durable.take()?;
            }
            Event::LoseDisk => {
                self.nodes[0] = Node::empty(Member { incarnation: Incarnation(1), ..member(0) })
            }
            Event::CopyDisk => {
                let node = Arc::make_mut(&mut self.nodes[0]);
                node.copy = Some(node.live.clone());
            }
            Event::RestoreDisk { suspects } => {
                let node = Arc::make_mut(&mut self.nodes[0]);
                node.live = node.copy.take()?;
                for node in self.nodes.iter_mut().take(suspects) {
                    Arc::make_mut(node).recovery = Recovery::suspect(Epoch(1));
                }
            }
            Event::Hear { node, peer } => self.hear(node, peer),
        }
        self.draw_conclusions(memberships);
        Some(())
    }

    /// No reply is ever on its way here, so epochs play no part.
    fn hear(&mut self, index: usize, peer: usize) {
        let (me, testifier) = (member(index), member(peer));
        if let Some(recovery_response) = RecoveryResponse::of(&self.nodes[peer].live.state, me) {
            let Node { recovery, live, .. } = Arc::make_mut(&mut self.nodes[index]);
            if let Some(action) =
                recovery.weigh((me, testifier), (), &live.state, &recovery_response)
            {
                self.ask(index, &recovery_response.membership, action);
            }
        }
        Arc::make_mut(&mut self.nodes[index]).recovery.note_heard(testifier);
    }

    fn writer(&mut self, index: usize) -> &mut Writer {
        Arc::make_mut(self.writers[index].as_mut().unwrap())
    }

    fn ask(&mut self, node: usize, membership: &Arc<Membership>, action: Action) -> Reply {
        Arc::make_mut(&mut self.nodes[node]).handle(member(node), membership, action)
    }

    fn campaign(
        &mut self,
        membership: &Arc<Membership>,
        writer: usize,
        voters: usize,
    ) -> Option<Option<ElectionResult>> {
        let (term, mut votes) = (term_of(writer), Statuses::new());
        for node in (0..self.nodes.len()).filter(|node| voters >> node & 1 == 1) {
            let reply = self.ask(node, membership, Action::Vote { term, intent: Intent::Write });
            votes.insert(member(node), (reply.outcome == Outcome::Voted).then_some(reply.status)?);
        }
        Some(quorum::election_result(membership, term, &votes))
    }

    fn feed(&mut self, memberships: &[Arc<Membership>], index: usize, node: usize) -> Option<()> {
        let (writer, term) = (self.writers[index].clone()?, term_of(index));
        let status = self.nodes[node].live.status();
        let action = if status.follows(term) {
            let bytes = Bytes::from_iter(writer.log.get(offset(status.end)).copied());
            Action::Append { term, start: status.end, bytes, commit: START + writer.saved as u64 }
        } else {
            Action::Adopt { history: writer.history.clone(), sealed: false }
        };
        let reply = self.ask(node, &memberships[writer.knows], action);
        (reply.outcome == Outcome::Done).then_some(())
    }

    /// The answers that a client who knows `membership` would count.
    fn poll(&self, membership: &Arc<Membership>) -> Statuses {
        let answer = |to: Member| {
            let reply = Node::clone(&self.nodes[index_of(to)]).handle(to, membership, Action::Poll);
            let is_current = reply.status.membership.generation <= membership.generation;
            (is_current && matches!(reply.outcome, Outcome::Done | Outcome::Polled))
                .then_some((to, reply.status))
        };
        membership.everyone().filter_map(answer).collect()
    }

    /// Lets every client conclude all that it may, as early as it may.
    fn draw_conclusions(&mut self, memberships: &[Arc<Membership>]) {
        for index in 0..self.writers.len() {
            let Some(writer) = self.writers[index].clone() else { continue };
            let membership = &memberships[writer.knows];
            let proven = quorum::committed_in(membership, term_of(index), &self.poll(membership));
            if let Some(saved) = proven.map(offset).filter(|&saved| saved > writer.saved) {
                self.writer(index).saved = saved;
                self.claim(&writer.log[..saved]);
            }
        }
        if self.catalog == JOINT && !self.is_handed_over {
            let (joint, mut heard) = (&memberships[JOINT], self.poll(&memberships[JOINT]));
            heard.retain(|_, status| status.membership == *joint);
            self.ceiling = self.ceiling.into_iter().chain(quorum::ceiling(joint, &heard)).min();
            self.is_handed_over = self
                .ceiling
                .take_if(|ceiling| quorum::is_handed_over(joint, *ceiling, &heard))
                .is_some();
        }
    }

    fn claim(&mut self, log: &[u8]) {
        if log.starts_with(&self.committed) {
            self.committed = log.to_vec();
        }
        self.has_contradiction |= !self.committed.starts_with(log);
    }

    /// The log before a history's own term. Terms that it has forgotten are committed.
    fn log_before(&self, history: &TermHistory) -> Vec<u8> {
        let run = |index: usize| match history.reach(START + index as u64).term {
            Term(0) => self.committed[index],
            Term(term) => term as u8,
        };
        (0..offset(history.term_start())).map(run).collect()
    }

    /// Clients may still act on any membership that the catalog has held.
    pub fn is_safe(&self, memberships: &[Arc<Membership>]) -> bool {
        let lasts = |membership| {
            self.any_election_keeps_commits(membership) && self.any_head_sees_commits(membership)
        };
        !self.has_contradiction
            && (self.committed.is_empty() || memberships[..=self.catalog].iter().all(lasts))
    }

    /// Holds one more election with each set of voters, as if every writer had died.
    fn any_election_keeps_commits(&self, membership: &Arc<Membership>) -> bool {
        (1..1 << self.nodes.len()).all(|voters| {
            let election_result =
                self.clone().campaign(membership, self.writers.len(), voters).flatten();
            election_result
                .is_none_or(|won| self.log_before(&won.history).starts_with(&self.committed))
        })
    }

    fn any_head_sees_commits(&self, membership: &Arc<Membership>) -> bool {
        let everyone = self.poll(membership);
        (1..1 << self.nodes.len()).all(|answering: usize| {
            let mut heard = everyone.clone();
            heard.retain(|&member, _| answering >> index_of(member) & 1 == 1);
            quorum::ceiling(membership, &heard)
                .is_none_or(|ceiling| offset(ceiling) >= self.committed.len())
        })
    }
}

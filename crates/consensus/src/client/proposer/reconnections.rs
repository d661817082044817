//! What a writer checks before it relies on a new connection.
//!
//! A machine that is resumed from a snapshot of its memory finds its connections broken, and its
//! term may have WAL that it has forgotten. So a member that is connected anew gets no unsaved WAL
//! until it and a majority have shown that they hold only what this writer has.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use silt_base::{Lsn, Member, Membership, NodeName};

use super::stream::Source;
use crate::client::peers::Peers;
use crate::quorum::Statuses;
use crate::{Action, Outcome, Reply, RequestId};

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Reconnections(BTreeMap<Member, Check>);

#[derive(Debug)]
struct Check {
    /// Answers to earlier requests may be from before a snapshot.
    since: RequestId,
    /// The member's WAL is known to be ours up to here.
    matched: Lsn,
    /// When to ask again for what it has beyond that.
    fetch_at: Duration,
}

impl Check {
    fn matched(&self, source: &Source) -> Lsn {
        self.matched.max(source.saved)
    }
}

impl Reconnections {
    pub fn has_node(&self, node: NodeName) -> bool {
        self.0.keys().any(|member| member.node == node)
    }

    pub fn keep_members_of(&mut self, membership: &Membership) {
        self.0.retain(|&member, _| membership.includes(member));
    }

    pub fn contains(&self, member: &Member) -> bool {
        self.0.contains_key(member)
    }

    /// What a member has `acknowledged` during an unfinished check proves nothing.
    pub fn begin(&mut self, member: Member, acknowledged: Lsn, since: RequestId) {
        let matched = self.0.get(&member).map_or(acknowledged, |check| check.matched);
        self.0.insert(member, Check { since, matched, fetch_at: Duration::ZERO });
    }

    /// Compares fetched WAL with ours, and asks for the rest. Returns whether it differs.
    pub fn finds_other_wal(
        &mut self,
        peers: &mut Peers,
        source: &Source,
        reply: &Reply,
        now: Duration,
    ) -> bool {
        let (term, status) = (source.history.term(), &reply.status);
        let check = self.0.get_mut(&reply.from).filter(|_| status.history.term() == term);
        let Some(check) = check else { return false };
        // A head may have found WAL committed, and had it uploaded and trimmed, while we were away.
        // What follows it must then stand for it, or else the place where it ends.
        if status.trimmed == status.end && source.tail.has_run_ending_at(status.end) {
            check.matched = check.matched.max(status.end);
        }
        let from = check.matched(source).max(status.trimmed);
        if let Outcome::Fetched { start, ref bytes } = reply.outcome
            && (start..start + bytes.len() as u64).contains(&from)
        {
            if !source.tail.holds(from, &bytes[from.since(start) as usize..]) {
                return true;
            }
            (check.matched, check.fetch_at) = (start + bytes.len() as u64, now);
        }
        let from = check.matched(source).max(status.trimmed);
        if from < status.end && now >= check.fetch_at {
            peers.send(reply.from, Action::Fetch { term, from });
            check.fetch_at = now + FETCH_TIMEOUT;
        }
        false
    }

    /// The statuses, without the WAL that has yet to be compared.
    pub fn matched<'a>(&self, peers: &'a Peers, source: &Source) -> Cow<'a, Statuses> {
        let mut statuses = Cow::Borrowed(peers.statuses());
        for (&member, check) in &self.0 {
            let matched = check.matched(source);
            if statuses.get(&member).is_some_and(|status| status.end > matched) {
                statuses.to_mut().entry(member).and_modify(|status| status.end = matched);
            }
        }
        statuses
    }

    /// Ends the checks that have passed, and returns their members.
    ///
    /// Suspect disks count here, since they may need our WAL to become current.
    pub fn take_passed(&mut self, peers: &Peers, source: &Source) -> Vec<Member> {
        let agrees = |member: Member, since| {
            let matched = self.0.get(&member).map_or(Lsn::MAX, |check| check.matched(source));
            let status = peers.statuses().get(&member);
            peers.answered(&member) >= Some(since)
                && status.is_some_and(|it| {
                    it.history.term() == source.history.term() && it.end <= matched
                })
        };
        let has_passed = |&(&member, check): &(&Member, &Check)| {
            agrees(member, check.since)
                && peers.membership().is_quorum(|&other| agrees(other, check.since))
        };
        let passed = Vec::from_iter(self.0.iter().filter(has_passed).map(|(&member, _)| member));
        self.0.retain(|member, _| !passed.contains(member));
        passed
    }
}

//! Judges what the nodes claim, from outside them. It panics on a broken promise.

use std::time::Duration;

use silt_base::{Lsn, Member, Membership, Term};
use silt_consensus::quorum::{self, Statuses};
use silt_consensus::{Goal, Status, TimelineState, Trust};

use super::server::{RUN_END, Replica, Server};
use crate::{START, offset};

#[derive(Default)]
pub struct Oracle {
    /// All that anyone has ever claimed to be committed. It may only grow.
    log: Vec<u8>,
    /// Each writer's first term, and the end that it found.
    elected: Vec<(Term, Lsn)>,
    sealed_at: Option<Lsn>,
    is_deleted: bool,
    /// The last member whose disk went back unnoticed. Any earlier one had caught up by then.
    pub old_disk: Option<Member>,
}

/// What had already happened when a client began to ask.
#[derive(Clone, Copy)]
pub struct Past {
    committed: Lsn,
    newest_writer: Term,
    is_sealed: bool,
    is_deleted: bool,
}

pub fn is_being_deleted(servers: &[Server]) -> bool {
    servers.iter().any(|server| server.live.state.timeline_state() == TimelineState::Deleted)
}

impl Oracle {
    pub fn log(&self) -> &[u8] {
        &self.log
    }

    pub fn committed(&self) -> Lsn {
        START + self.log.len() as u64
    }

    pub fn past(&self) -> Past {
        Past {
            committed: self.committed(),
            newest_writer: self.elected.iter().map(|&(term, _)| term).max().unwrap_or_default(),
            is_sealed: self.sealed_at.is_some(),
            is_deleted: self.is_deleted,
        }
    }

    /// Someone says that `bytes` are committed at `start`.
    fn claim(&mut self, start: Lsn, bytes: &[u8]) {
        assert!(start <= self.committed(), "log was committed after a gap");
        let known = &self.log[offset(start)..];
        let shared = known.len().min(bytes.len());
        assert!(known[..shared] == bytes[..shared], "committed log was overwritten");
        assert!(bytes.last().is_none_or(|&last| last == RUN_END), "a run was split");
        self.log.extend_from_slice(&bytes[shared..]);
        let committed = self.committed();
        assert!(self.sealed_at.is_none_or(|end| committed <= end), "a sealed log grew");
    }

    /// Someone says that the log is committed up to `position`, without saying what it holds.
    fn claim_position(&mut self, position: Lsn, servers: &[Server]) {
        let from = self.committed();
        if position > from {
            let holders = servers.iter().filter(|server| server.live.state.held().end >= position);
            let newest = holders.max_by_key(|server| server.live.status().history.term());
            match newest {
                Some(server) => self.claim(from, &server.live.log[offset(from)..offset(position)]),
                None => assert!(is_being_deleted(servers), "no acceptor holds a commit"),
            }
        }
    }

    /// Checks what a server would give to readers.
    pub fn inspect(&mut self, server: &Server) {
        if !server.live.state.is_blank() {
            let range = server.live.state.committed();
            self.claim(range.start, &server.live.log[offset(range.start)..offset(range.end)]);
        }
    }

    /// A quorum operation that began after `past` has succeeded.
    pub fn conclude(&mut self, goal: Goal, position: Lsn, past: Past, servers: &[Server]) {
        self.claim_position(position, servers);
        if matches!(goal, Goal::Head | Goal::Lead | Goal::Seal) {
            assert!(position >= past.committed, "{goal:?} missed a commit that came before it");
            assert!(!past.is_deleted, "{goal:?} revived a deleted timeline");
        }
        match goal {
            Goal::Lead => assert!(!past.is_sealed, "a sealed timeline got a writer"),
            Goal::Seal => {
                assert!(position >= self.committed(), "a seal cut off a commit");
                assert_eq!(*self.sealed_at.get_or_insert(position), position, "a seal moved");
            }
            Goal::Delete => self.is_deleted = true,
            _ => {}
        }
    }

    /// Concludes what a client could that asked every disk now. Then checks that no quorum could
    /// elect, after a power cut, a writer that lacks committed log.
    ///
    /// That check has a rule of its own, which counts more voters than a client does: every intact
    /// disk, suspect or not, and the old one if it calls itself current or if all would follow.
    /// Its own word is not enough beside a voter that knows it to have gone back, or will be told.
    pub fn audit_disks(&mut self, membership: &Membership, servers: &[Server], now: Duration) {
        let server = |member: &Member| servers.iter().find(|server| server.me() == *member);
        let status = |member| Some((member, server(&member)?.durable_status(membership, now)));
        let mut statuses: Statuses = membership.everyone().filter_map(status).collect();
        // These would redirect the client. There are none unless the catalog has gone back.
        statuses.retain(|_, status| status.membership.generation <= membership.generation);
        if let Some(saved) = quorum::saved(membership, &statuses) {
            self.claim_position(saved.position, servers);
        }
        let reach = |member: &Member| statuses.get(member).map(Status::reach);
        for member in membership.everyone().filter(|_| !is_being_deleted(servers)) {
            if server(&member).is_some_and(|server| !self.is_held_by(&server.disk.replica)) {
                let would_follow =
                    |voter: &Member| reach(voter).is_some_and(|own| Some(own) <= reach(&member));
                let is_noticed = |old: &Server| {
                    let knows = |it: &Server| it.would_notice(old, now);
                    let will_hear =
                        |it: &Server| statuses[&it.me()].recovery_status.trust == Trust::Recovering;
                    let mut voters = servers.iter().filter(|it| would_follow(&it.me()));
                    servers.iter().any(knows) && voters.any(|it| knows(it) || will_hear(it))
                };
                let counts = |voter: &Member| {
                    self.old_disk != Some(*voter)
                        || statuses[voter].recovery_status.trust == Trust::Current
                            && !server(voter).is_some_and(is_noticed)
                };
                let elects = |list: &Vec<Member>| {
                    let votes = list.iter().filter(|it| would_follow(it) && counts(it)).count();
                    2 * votes > list.len() || list.iter().all(would_follow)
                };
                let would_win =
                    elects(&membership.members) && membership.successors.iter().all(elects);
                assert!(!would_win, "an election could lose a commit");
            }
        }
    }

    fn is_held_by(&self, replica: &Replica) -> bool {
        let kept = offset(replica.state.held().start).min(self.log.len())..self.log.len();
        replica.log.get(kept.clone()) == Some(&self.log[kept])
    }

    pub fn elect(&mut self, term: Term, end: Lsn) {
        assert!(self.elected.iter().all(|&(other, _)| other != term), "a term has two writers");
        self.elected.push((term, end));
    }

    /// The writer of `term` has told its client that `bytes` are saved at `start`.
    pub fn acknowledge(&mut self, term: Term, start: Lsn, bytes: &[u8]) {
        let end = start + bytes.len() as u64;
        let unseen_by_successor = |&(later, found): &(Term, Lsn)| later > term && found < end;
        assert!(!self.elected.iter().any(unseen_by_successor), "a deposed writer acknowledged");
        self.claim(start, bytes);
    }

    /// A forwarder has given its client a reply from the writer of `term`, which had WAL up to
    /// `wal_end`. The request had come after `past`.
    pub fn release_reply(&self, term: Term, wal_end: Lsn, past: Past) {
        self.confirm(term, past);
        assert!(wal_end >= past.committed, "a reply missed a commit that came before its request");
    }

    /// The writer of `term` has had a probe confirmed that it sent after `past`.
    pub fn confirm(&self, term: Term, past: Past) {
        let fenced = past.newest_writer > term || past.is_sealed || past.is_deleted;
        assert!(!fenced, "a deposed writer had its term confirmed");
    }
}

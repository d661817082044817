//! Catches a writer whose machine has gone back to a snapshot, by the time that its clock has lost.
//!
//! The members that it reaches may have none of the WAL that it forgot. But their uptimes have run
//! on. One member's can leap by itself, as when its disk moves to an older machine, so it takes a majority.

use std::collections::BTreeMap;
use std::time::Duration;

use silt_base::{Member, Membership, planted};

use crate::uptime::{CLIENT_DRIFT_PARTS, LOST_MAX};
use crate::{Reply, RequestId};

#[derive(Debug)]
pub(super) struct LostTime {
    /// No request from this one on has left before that time.
    sent: (RequestId, Duration),
    readings: BTreeMap<Member, Reading>,
}

/// A member's uptime was at most `uptime` when our clock showed `asked_at`, however slow its reply.
#[derive(Debug)]
struct Reading {
    uptime: Duration,
    asked_at: Duration,
    has_leapt: bool,
}

impl Reading {
    fn most_at(&self, now: Duration) -> Duration {
        let elapsed = now.saturating_sub(self.asked_at);
        self.uptime.saturating_add(elapsed + elapsed / CLIENT_DRIFT_PARTS + LOST_MAX)
    }
}

impl LostTime {
    pub fn new(next_id: RequestId, now: Duration) -> Self {
        Self { sent: (next_id, now), readings: BTreeMap::new() }
    }

    pub fn note_round(&mut self, first: RequestId, sent_at: Duration) {
        self.sent = (first, sent_at);
    }

    /// Time that is lost while a connection lasts is taken for a pause of the machine.
    pub fn note(&mut self, reply: &Reply, is_reconnected: bool, now: Duration) {
        let (uptime, (first, asked_at)) = (reply.status.recovery_status.uptime, self.sent);
        match self.readings.get_mut(&reply.from) {
            Some(last) if is_reconnected && uptime > last.most_at(now) => last.has_leapt = true,
            _ if reply.id < first => {}
            _ => {
                _ = self.readings.insert(reply.from, Reading { uptime, asked_at, has_leapt: false })
            }
        }
    }

    pub fn is_proven(&self, membership: &Membership) -> bool {
        membership.is_quorum(|member| self.readings.get(member).is_some_and(|it| it.has_leapt))
            && !planted::is_on("writer-ignores-lost-time")
    }
}

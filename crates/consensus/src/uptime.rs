//! Catches a machine that is resumed from a snapshot of its memory.
//!
//! It makes no start, and remembers no reply that it gave after the snapshot. But its *uptime*, a
//! clock that nobody sets, has gone back with it. So acceptors tell each other their uptimes, and
//! each works out on its own clock what the others' must be by now. An acceptor that has less
//! begins a suspect epoch. Until then, no client counts it beside a peer that expects more.
//!
//! A partition or a stopped process costs a machine no uptime. A pause of the whole machine does,
//! and cannot be told from a snapshot.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_base::{Member, planted};

use crate::{Epoch, RecoveryStatus};

/// A machine that has lost more uptime than this is suspect.
pub(crate) const LOST_MAX: Duration = Duration::from_secs(1);
/// How much longer one reply may travel than another, and still count beside it.
const REPLY_DELAY_MAX: Duration = Duration::from_secs(1);
/// Two machines' uptimes drift apart by at most one part in this many.
const DRIFT_PARTS: u32 = 1000;
/// Likewise a client's clock, which a time service may be slewing.
pub(crate) const CLIENT_DRIFT_PARTS: u32 = 8;
/// A reading that adds less than this is not worth storing.
const NEWS_MIN: Duration = Duration::from_millis(100);
/// Beyond this, the disk of which nothing has been heard for longest is forgotten.
const MEMBERS_MAX: usize = 256;

/// The least uptime that a member's machine has by now, if it is still in `epoch`.
///
/// It stays true however long it travels, so no delay can make an acceptor suspect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Uptime {
    pub member: Member,
    pub epoch: Epoch,
    pub least: Duration,
}

impl Uptime {
    /// How much is missing from a machine that has `actual`, unless that is too little to tell.
    pub(crate) fn lost_by(&self, actual: Duration) -> Option<Duration> {
        let is_noticed = |lost: &Duration| *lost > LOST_MAX && !planted::is_on("resumed-counts");
        self.least.checked_sub(actual).filter(is_noticed)
    }

    /// Whether this, which came in the status `witness`, shows that `theirs` is from a machine that
    /// has gone back. A reply that was long on its way looks the same, and the next one mends that.
    pub(crate) fn voids(&self, witness: &RecoveryStatus, theirs: &RecoveryStatus) -> bool {
        let slack = witness.received.abs_diff(theirs.received) / CLIENT_DRIFT_PARTS;
        let expected = Self { least: self.least.saturating_add(theirs.received), ..*self };
        let actual = theirs.uptime.saturating_add(witness.received + slack + REPLY_DELAY_MAX);
        let is_void = self.epoch > theirs.epoch
            || self.epoch == theirs.epoch && expected.lost_by(actual).is_some();
        is_void && !planted::is_on("resumed-counts-until-greeted")
    }
}

/// What one machine knows of the others' uptimes. Each `now` is its own uptime.
///
/// Invariant: within one of its epochs, what is expected of a member never falls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Uptimes(BTreeMap<Member, Reading>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Reading {
    uptime: Uptime,
    taken_at: Duration,
}

impl Reading {
    fn at(&self, now: Duration) -> Uptime {
        let age = now.saturating_sub(self.taken_at);
        Uptime { least: self.uptime.least.saturating_add(age - age / DRIFT_PARTS), ..self.uptime }
    }
}

impl Uptimes {
    pub fn of(&self, member: Member, now: Duration) -> Option<Uptime> {
        Some(self.0.get(&member)?.at(now))
    }

    pub(crate) fn all(&self, now: Duration) -> impl Iterator<Item = Uptime> {
        self.0.values().map(move |reading| reading.at(now))
    }

    /// Returns whether `uptime` was news.
    pub(crate) fn note(&mut self, uptime: Uptime, now: Duration) -> bool {
        let is_news = self.of(uptime.member, now).is_none_or(|known| {
            (uptime.epoch, uptime.least) > (known.epoch, known.least.saturating_add(NEWS_MIN))
        });
        if is_news {
            self.0.insert(uptime.member, Reading { uptime, taken_at: now });
        }
        if self.0.len() > MEMBERS_MAX {
            let oldest = self.0.iter().min_by_key(|(_, reading)| reading.taken_at);
            self.0.remove(&oldest.map_or(uptime.member, |(member, _)| *member));
        }
        is_news
    }
}

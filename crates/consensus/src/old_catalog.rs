//! Finds a timeline's membership again after the catalog has gone back to an old copy.
//!
//! The lost catalog may have changed the membership any number of times. Clients are safe, since
//! acceptors redirect them. But a change that began from the old membership would give a generation
//! two meanings, and so two quorums. So no change begins until [`recover`] has decided.

mod fate;

use silt_base::{Generation, Membership, planted};

pub use self::fate::{Fate, FirstMembers, Traces, fate};
use crate::TimelineState;
use crate::quorum::{self, Statuses};

/// More than one catalog gives out to one timeline or shard. Its multiples are kept for recoveries.
const GENERATIONS_PER_CATALOG: u64 = 1 << 20;

/// Above every generation that was given out before the catalog reached `edition`, by it or by one
/// that was lost earlier. So a backup that is restored twice repeats none.
pub fn generation_floor(edition: u64) -> Generation {
    Generation(edition.saturating_mul(GENERATIONS_PER_CATALOG))
}

/// The generation with which a recovered catalog goes on from `seen`.
pub fn skip_past(seen: Generation, floor: Generation) -> Generation {
    Generation(seen.next().0.next_multiple_of(GENERATIONS_PER_CATALOG)).max(floor)
}

/// Whether [`recover`] made this membership. If it is joint, the lost catalog may have ended the
/// change either way, so either list alone may have commits until a hand-over has succeeded.
pub fn is_recovered(membership: &Membership) -> bool {
    membership.generation.0.is_multiple_of(GENERATIONS_PER_CATALOG)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The timeline's members, under a generation that the lost catalog cannot have used. Whether they
    /// still have its commits is for [`fate()`] to say.
    Found(Membership),
    /// The newest so far. Too few of its members have answered to rule out a newer one.
    Unproven(Membership),
    /// Neither the catalog nor any acceptor that answered knows a membership.
    Unheard,
}

/// Decides from the membership that is `known`, and from those that acceptors have `shown` since
/// the last controller of the lost catalog stopped.
///
/// A change ends with other members only after a quorum has taken its joint membership. So once a
/// quorum of a membership shows no newer one, every commit is on a majority of one of its lists.
///
/// A deleted timeline has no commits to lose, so for that a majority may include suspect disks. They
/// may be waiting to hear a disk that the lost catalog had long replaced in all other timelines.
pub fn recover(known: &Membership, shown: &Statuses, floor: Generation) -> Finding {
    if planted::is_on("old-catalog-reuses-generations") && !known.members.is_empty() {
        return Finding::Found(known.clone());
    }
    let all = [known].into_iter().chain(shown.values().map(|status| &*status.membership));
    let newest = all.filter(|it| !it.members.is_empty()).max_by_key(|it| it.generation);
    let is_deleted = shown.values().any(|status| status.timeline_state == TimelineState::Deleted);
    let is_proven = |newest: &Membership| match is_deleted {
        true => newest.is_quorum(|member| shown.contains_key(member)),
        false => quorum::is_reached(newest, shown, |_| true),
    };
    match newest.cloned() {
        None => Finding::Unheard,
        Some(newest) if is_proven(&newest) => {
            Finding::Found(Membership { generation: skip_past(newest.generation, floor), ..newest })
        }
        Some(newest) => Finding::Unproven(newest),
    }
}

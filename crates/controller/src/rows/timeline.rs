//! Timelines, and what keeps their history: horizons, pins and confirmed uploads.

use std::fmt;

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{
    ComputeId, Error, Generation, Lsn, Member, Membership, NodeName, Result, TenantId, Term,
    TimelineId, TimelineSpec, planted,
};
use silt_consensus::TermLsn;

use super::{Key, Row, TenantFacts};

/// Enough to find a timeline's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimelineRef {
    pub tenant: TenantId,
    pub id: TimelineId,
}

impl fmt::Display for TimelineRef {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.tenant, self.id)
    }
}

/// The last part of a timeline's history, once nobody can read it any more.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Abandoned {
    pub after: Lsn,
    /// No commit ends between `after` and this. Silt 0.3 requires the field, and took a time for a commit.
    pub next_commit: Lsn,
}

/// The row exists for as long as anyone can read the timeline. Its log may go once the row has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timeline {
    pub tenant: TenantFacts,
    pub id: TimelineId,
    /// It holds a [`Pin`] on this parent at `start`. With none, it forks from the tenant's image.
    pub parent: Option<TimelineId>,
    /// How many ancestors it has.
    pub depth: u32,
    pub start: Lsn,
    /// Set before its first writer starts, and never unset, unless it is [`Membership::UNKNOWN`].
    pub membership: Option<Membership>,
    /// Every position from here on is kept. It only rises, and is a record's end or [`Lsn::MAX`].
    pub horizon: Lsn,
    /// It has lost its name, so it lives only while it is pinned. Its log is sealed, or written
    /// off, or a [`super::Work::Seal`] is queued.
    pub is_ended: bool,
    /// Only an ended timeline has one, which only grows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub abandoned: Option<Abandoned>,
    /// The WAL through `start` was saved by then. `None` if Silt 0.1 made the timeline.
    pub created_at: Option<Timestamp>,
    /// Set while a lost catalog may have changed `membership`. That used only lower generations.
    pub unverified_generation: Option<Generation>,
    /// A lost catalog has purged it, so it never has a head again, though its tombstones expire.
    /// `unverified_generation` then stays set, for earlier releases, which do not know this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_purged: bool,
    /// Its states from this position on have no known way to a superuser. The position may lie in an
    /// ancestor, and is never beyond the head. `None` if that is known of no state.
    pub sanitized_from: Option<Lsn>,
    /// Set with its first members, except by earlier releases.
    pub announcement: Option<Announcement>,
    /// Read-only computes that may still run, though they have no lease. Silt 0.2 drops this.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_readers: Vec<LostReader>,
    /// A writer's lease was once ended while its host was silent, so the catalog cannot tell that
    /// none runs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_lost_a_writer: bool,
    /// Acceptors have stamped its WAL from here on. Silt 0.2 drops this; see [`Self::stamps_begin`].
    pub stamped_from: Option<Lsn>,
    /// A writer has ended, no host has vouched for its unlogged data, and no stop has told of that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_have_crashed: bool,
    /// One of its writers has changed an unlogged relation, so a fork of its past may lack such rows.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_changed_unlogged: bool,
}

/// Whether object storage is known to have a timeline's first members, and an edition that covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Announcement {
    Due,
    Made,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostReader {
    pub id: ComputeId,
    pub host: NodeName,
}

impl Timeline {
    /// A fork of the tenant's image, whose position is `start`.
    pub fn first(tenant: TenantFacts, start: Lsn) -> Self {
        Self {
            tenant,
            id: TimelineId::generate(),
            parent: None,
            depth: 0,
            start,
            membership: None,
            horizon: start,
            is_ended: false,
            abandoned: None,
            created_at: Some(Timestamp::now()).filter(|_| !planted::is_on("rows-of-0.1")),
            unverified_generation: None,
            was_purged: false,
            lost_readers: Vec::new(),
            announcement: None,
            has_lost_a_writer: false,
            may_have_crashed: false,
            has_changed_unlogged: false,
            stamped_from: Some(start).filter(|_| !planted::is_on("rows-of-0.1")),
            sanitized_from: Some(Lsn::ZERO).filter(|_| !planted::is_on("rows-of-0.1")),
        }
    }

    /// From where on a lack of dates means that they are lost, if that is known.
    pub fn stamps_begin(&self) -> Option<Lsn> {
        // Every release that announces a first writer makes stamps.
        self.stamped_from.or(self.announcement.map(|_| self.start))
    }

    /// Whether the state at `position`, or else at the head, is sanitized.
    pub fn is_sanitized(&self, position: Option<Lsn>) -> bool {
        self.sanitized_from.is_some_and(|from| from <= position.unwrap_or(Lsn::MAX))
    }

    /// Whether its acceptors must be looked for. Until then it has no head, no new writer and no
    /// change of members.
    pub fn is_membership_unverified(&self) -> bool {
        self.unverified_generation.is_some() && !self.was_purged
            || self.membership == Some(Membership::UNKNOWN)
    }

    pub fn check_membership_verified(&self) -> Result<()> {
        if self.is_membership_unverified() {
            return Err(Error::unavailable(
                "the catalog was restored, and the branch's WAL has not been found yet; start \
                 every acceptor on its disk, or see `silt rescue`",
            ));
        }
        Ok(())
    }

    /// Fails unless its members, if it has any, are known to have all its commits.
    pub fn check_has_head(&self) -> Result<()> {
        if self.was_purged {
            return Err(Error::not_found(
                "the timeline has been deleted since the catalog's backup; delete its branch again",
            ));
        }
        self.check_membership_verified()
    }

    pub fn child(&self, start: Lsn) -> Self {
        Self {
            parent: Some(self.id),
            depth: self.depth + 1,
            sanitized_from: self.sanitized_from.filter(|from| *from <= start),
            ..Self::first(self.tenant.clone(), start)
        }
    }

    pub fn at(timeline: TimelineRef) -> Key<Self> {
        Key::new(timeline)
    }

    pub fn of(tenant: TenantId) -> Key<Self> {
        Key::new(format_args!("{tenant}/"))
    }

    /// The key, or the prefix, that `name` spells in the form of a [`TimelineRef`].
    pub fn named(name: &str) -> Key<Self> {
        Key::new(name)
    }

    pub fn reference(&self) -> TimelineRef {
        TimelineRef { tenant: self.tenant.id, id: self.id }
    }

    pub fn parent_ref(&self) -> Option<TimelineRef> {
        self.parent.map(|id| TimelineRef { tenant: self.tenant.id, id })
    }

    pub fn spec(&self) -> TimelineSpec {
        TimelineSpec { id: self.id, start: self.start, membership: self.membership.clone() }
    }

    /// The pin by which it holds its parent, but for the author.
    pub fn pin(&self) -> Option<Pin> {
        self.parent.map(|timeline| Pin {
            timeline,
            position: self.start,
            holder: Holder(self.id.0),
            author: Term(0),
        })
    }

    /// Its rows in the index by acceptor.
    pub fn seats(&self) -> impl Iterator<Item = MemberIndex> {
        let members = self.membership.iter().flat_map(Membership::everyone);
        members.map(|member| MemberIndex { member, timeline: self.reference() })
    }
}

impl Row for Timeline {
    const TABLE: &str = "timeline";

    fn key(&self) -> Key<Self> {
        Self::at(self.reference())
    }
}

/// Keeps one position of a timeline, for its holder.
///
/// A pin is added only at or above the horizon, or beside another pin at the same position. So a
/// position below the horizon that has no pin will never have one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub timeline: TimelineId,
    #[serde(rename = "lsn")]
    pub position: Lsn,
    pub holder: Holder,
    /// The term that wrote the WAL just before `position`, or zero if that is unknown. By it a rescue
    /// knows a survivor's tail for the WAL that the holder needs.
    #[serde(rename = "term")]
    pub author: Term,
}

/// The id of whatever a pin is for: a child, a read-only compute or an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder(pub u128);

impl Pin {
    pub fn on(timeline: TimelineId) -> Key<Self> {
        Key::new(format_args!("{timeline}/"))
    }

    pub fn on_position(timeline: TimelineId, position: Lsn) -> Key<Self> {
        Key::new(format_args!("{timeline}/{:016x}/", position.0))
    }

    /// Sorts after every pin on `position`.
    pub fn past(timeline: TimelineId, position: Lsn) -> Key<Self> {
        Key::new(format_args!("{timeline}/{:016x}/~", position.0))
    }
}

impl Row for Pin {
    const TABLE: &str = "pin";

    fn key(&self) -> Key<Self> {
        Key::new(format_args!("{}/{:016x}/{:032x}", self.timeline, self.position.0, self.holder.0))
    }
}

/// What a timeline has in object storage. Apart from [`Timeline`], so that uploads do not
/// conflict with forks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Uploads {
    pub timeline: TimelineId,
    /// For each shard, the furthest upload that was confirmed. Each only rises.
    pub shards: Vec<Lsn>,
    /// When one of them last rose. All that is uploaded was saved before then.
    pub advanced_at: Timestamp,
    /// The horizon and the number of points of the last retention that every shard applied. Points
    /// only ever go while the horizon stays, so these two tell whether the retention has changed.
    pub cleaned: Option<(Lsn, usize)>,
    /// The age of the WAL below the horizon, whose records no longer tell it. Set with the horizon,
    /// or else by the first upload after Silt 0.1's.
    pub aged: Option<Milestone>,
}

impl Uploads {
    pub fn at(timeline: TimelineId) -> Key<Self> {
        Key::new(timeline)
    }

    pub fn none(timeline: &Timeline) -> Self {
        let shards = vec![timeline.start; timeline.tenant.shard_count.into()];
        Self {
            timeline: timeline.id,
            shards,
            advanced_at: Timestamp::default(),
            cleaned: None,
            aged: None,
        }
    }

    /// How far every shard had uploaded when one last advanced.
    pub fn latest(&self) -> Milestone {
        Milestone { uploaded: self.everywhere(), at: self.advanced_at }
    }

    /// Whether the WAL through `lsn`, which is after the timeline's start, is known to have been
    /// saved by `time`.
    pub fn was_saved_by(&self, lsn: Lsn, time: Timestamp) -> bool {
        let mut known = self.aged.into_iter().chain([self.latest()]);
        known.any(|known| lsn <= known.uploaded && known.at <= time)
    }

    /// The position before which no shard needs the log.
    pub fn everywhere(&self) -> Lsn {
        self.shards.iter().copied().min().unwrap_or_default()
    }
}

impl Row for Uploads {
    const TABLE: &str = "uploads";

    fn key(&self) -> Key<Self> {
        Self::at(self.timeline)
    }
}

/// The age of a timeline's uploaded history. The row exists while some lies beyond the horizon, and
/// a cleanup is then queued.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Milestones {
    pub timeline: TimelineId,
    /// The last upload of each period that had one, the oldest first.
    pub unexpired: Vec<Milestone>,
    pub cleanup_due: Timestamp,
}

/// Every shard had uploaded this far at that time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Milestone {
    pub uploaded: Lsn,
    pub at: Timestamp,
}

impl Milestones {
    pub fn at(timeline: TimelineId) -> Key<Self> {
        Key::new(timeline)
    }

    pub fn uploaded_by(&self, time: Timestamp) -> Option<Lsn> {
        self.unexpired.iter().rfind(|milestone| milestone.at <= time).map(|it| it.uploaded)
    }
}

impl Row for Milestones {
    const TABLE: &str = "milestones";

    fn key(&self) -> Key<Self> {
        Self::at(self.timeline)
    }
}

/// An operator has given up on a majority of the timeline's acceptors. This stands in for the seal
/// that they cannot give. The timeline has no [`MemberIndex`]s, and is ended or about to be.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriteOff {
    pub timeline: TimelineId,
    /// Committed, and uploaded by every shard unless nobody can reach the timeline.
    pub end: Lsn,
    /// A fork that has a survivor's tail as its own WAL, until a branch has been moved to it.
    #[serde(rename = "rescued_timeline")]
    pub heir: Option<TimelineId>,
    /// Where that tail ended.
    pub tail_end: Option<Lsn>,
    /// The last writer that the survivor followed. Earlier releases did not record it.
    pub tail_term: Option<Term>,
}

impl WriteOff {
    /// Whether the rescue kept all that is committed in a log that was sealed at `sealed`. A later
    /// writer than the tail's has put other WAL in the tail's place.
    pub fn covers(&self, sealed: TermLsn) -> bool {
        let is_in_tail = self.tail_end.is_some_and(|end| sealed.position <= end)
            && self.tail_term.is_none_or(|term| sealed.author <= term);
        sealed.position <= self.end || is_in_tail
    }

    pub fn at(timeline: TimelineId) -> Key<Self> {
        Key::new(timeline)
    }
}

impl Row for WriteOff {
    const TABLE: &str = "write-off";

    fn key(&self) -> Key<Self> {
        Self::at(self.timeline)
    }
}

/// Indexes timelines by the members of their log, old and new.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MemberIndex {
    pub member: Member,
    pub timeline: TimelineRef,
}

impl MemberIndex {
    pub fn on(node: NodeName) -> Key<Self> {
        Key::new(format_args!("{node}/"))
    }

    pub fn of(member: Member) -> Key<Self> {
        Key::new(format_args!("{}/{}/", member.node, member.incarnation))
    }

    /// Sorts after every seat of `member`.
    pub fn past(member: Member) -> Key<Self> {
        Key::new(format_args!("{}/{}/~", member.node, member.incarnation))
    }
}

impl Row for MemberIndex {
    const TABLE: &str = "seat";

    fn key(&self) -> Key<Self> {
        Key::new(format_args!("{}/{}/{}", self.member.node, self.member.incarnation, self.timeline))
    }
}

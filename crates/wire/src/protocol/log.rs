//! What an acceptor can be asked. The rules behind the messages are in `silt-consensus`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_base::{BootId, Lsn, Member, Membership, TenantId, TimelineId};
use silt_consensus::dates::{StampReport, WallTime};
use silt_consensus::witness::CatalogMark;
use silt_consensus::{DiskWatermark, Epoch, RecoveryResponse, Uptime};

use crate::{Protocol, Role};

/// A writer's own [`channel`](crate::channel): [`Envelope`]s out, replies
/// back. Requests are handled in order, and a commit never queues behind another client's.
pub const WRITER_PROTOCOL: Protocol = Protocol { role: Role::Acceptor, number: 1 };

/// The same for a writer's polls alone, which then queue behind no WAL and no sync.
pub const POLL_PROTOCOL: Protocol = Protocol { role: Role::Acceptor, number: 2 };

/// A request, with the timeline that it is about.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub tenant: TenantId,
    pub timeline: TimelineId,
    pub request: silt_consensus::Request,
}

/// Committed log, and what else the acceptor could give.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    /// From the position asked for to a record's end. Empty if it is not in `trimmed..commit`.
    pub bytes: Bytes,
    /// The length of the next run, if that was left out for being too long. Otherwise zero.
    pub withheld: usize,
    /// Log before this is in object storage: as layers, or else as archived log.
    pub trimmed: Lsn,
    pub commit: Lsn,
    /// Has no members if the acceptor has not heard of the timeline.
    pub membership: Arc<Membership>,
}

/// An acceptor's answer to a peer, whose epoch it has taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub member: Member,
    pub own_epoch: Epoch,
    /// The latest that it knows the peer to have begun.
    pub your_epoch: Epoch,
    pub uptimes: Vec<Uptime>,
    pub time: WallTime,
}

/// What an acceptor has of some timelines, for a peer whose disk may be an old copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimonies {
    pub testimonies: Vec<(TenantId, TimelineId, RecoveryResponse)>,
    /// Where to go on, if there are more.
    pub next: Option<(TenantId, TimelineId)>,
}

/// Names a timeline's object of first members, which an acceptor holds until object storage has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldRecord {
    pub tenant: TenantId,
    pub timeline: TimelineId,
    /// The last edition that its catalog had given up, or zero.
    pub lost_edition: u64,
}

crate::service! {
    Protocol { role: Role::Acceptor, number: 0 };

    /// One request outside a writer's channel. Some actions have no reply.
    fn step(envelope: Envelope) -> Option<silt_consensus::Reply> as Compact;

    /// About [`silt_consensus::BATCH_BYTES`] of committed log, and never more than `bytes_max`. If
    /// none after `from` is known to be committed, waits for some for at most `patience`.
    /// `NotFound` if the timeline was deleted.
    fn read(
        tenant: TenantId,
        timeline: TimelineId,
        from: Lsn,
        bytes_max: usize,
        patience: Duration,
    ) -> Excerpt as Compact;

    /// When `member` got the front of `wal`, committed or not.
    fn stamps(
        member: Member,
        tenant: TenantId,
        timeline: TimelineId,
        wal: Range<Lsn>,
    ) -> StampReport as Compact;

    /// From an acceptor: the highest marks of its latest stretches that clients have shown to this one.
    fn marks_of(member: Member) -> Vec<DiskWatermark>;

    /// From an acceptor: the like marks of this one that clients have shown to it.
    fn show_marks(marks: Vec<DiskWatermark>) -> ();

    /// From an acceptor that has started: has `member` durably store its `mark`, and give its own.
    fn exchange_marks(member: Member, mark: DiskWatermark) -> DiskWatermark;

    /// From each acceptor to each other, again and again. See [`silt_consensus::Recovery`].
    fn greet(peer: Member, epoch: Epoch, uptimes: Vec<Uptime>) -> Greeting;

    /// From a `suspect` acceptor that has greeted `member`: timelines in order, from the one named.
    fn testify(
        member: Member,
        suspect: Member,
        tenant: TenantId,
        timeline: TimelineId,
    ) -> Testimonies;

    /// An operator's word that `member`'s disk is no old copy, as it runs since `boot`.
    fn vouch(member: Member, boot: Option<BootId>) -> ();

    /// From a controller: has `member` store `shown` if it follows the mark that it holds. Returns
    /// the one that it holds then.
    fn witness_catalog(member: Member, shown: Option<CatalogMark>) -> CatalogMark;

    /// From a peer that nobody else can tell if it belongs: whether this disk has a mark of `member`.
    fn knows_disk(member: Member) -> bool;

    /// From a controller whose put of `object` has failed, or is slow: stores it durably.
    fn hold_record(record: HeldRecord, object: Bytes) -> ();

    /// From a controller: deletes the records that are `released`, and lists others.
    fn held_records(released: Vec<HeldRecord>) -> Vec<HeldRecord>;

    /// From a compute host: a new key for the [term port](crate::term_port).
    fn term_port() -> crate::term_port::Grant;

    /// From a controller.
    fn read_record(record: HeldRecord) -> Bytes;
}

//! What a page server can be asked.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_base::{
    ImageId, Key, KeyRange, KeySet, Lineage, Lsn, NodeName, Retention, Shard, TenantId, TimelineId,
};

use crate::{Protocol, Role};

/// The most keys that one call may ask for.
pub const KEYS_PER_READ_MAX: usize = 256;
pub const KEYS_PER_SCAN_MAX: usize = 1024;
/// The most bytes of values in the reply to a scan. Its first value may be longer.
pub const BYTES_PER_SCAN_MAX: usize = 48 << 20;
/// The most ranges in one shard's [`Changes`].
pub const CHANGED_RANGES_MAX: usize = 1 << 17;
/// The longest read profile that a page server stores.
pub const PROFILE_BYTES_MAX: usize = 448 << 10;
/// How many connections a client keeps to one server.
pub const CONNECTIONS_PER_CLIENT: usize = 4;

/// Figures in a page server's heartbeat: what its active shards take and may take of its disk,
/// and how many of them it cannot keep whole.
pub const RESIDENT_BYTES: &str = "resident_shard_bytes";
pub const RESIDENT_LIMIT_BYTES: &str = "resident_limit_bytes";
pub const SHARDS_WITHOUT_ROOM: &str = "shards_without_room";

/// For each shard of a tenant, the page servers to ask, in order. The first is its owner.
pub type Routes = Vec<Vec<NodeName>>;

/// Which shard of which timeline a call is about.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subject {
    /// Given by controllers. A compute gives none, and means the lineage in its credentials.
    pub lineage: Option<Arc<Lineage>>,
    pub shard: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub key: Key,
    /// `None` if the key is absent.
    pub value: Option<Bytes>,
    /// The position of the record that last changed it.
    pub version: Lsn,
    pub records_replayed: u32,
    pub layers_visited: u32,
}

/// Names the request that it answers, so that the client can check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pages {
    pub timeline: TimelineId,
    pub at: Lsn,
    pub pages: Vec<Page>,
}

/// The reply to a scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scanned {
    pub found: Pages,
    /// Whether the range has no further key. A reply can be short without that, but not empty.
    pub is_last: bool,
}

/// Tells a timeline's WAL up to an LSN from other WAL that it had there before a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalFingerprint(pub u32);

/// The keys that changed between two LSNs. Like [`Pages`], it names the request that it answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    pub timeline: TimelineId,
    pub after: Lsn,
    pub upto: Lsn,
    pub keys: KeySet,
    /// Only shard zero gives these two, and only if the LSN is kept and its WAL has a fingerprint.
    pub fingerprint_after: Option<WalFingerprint>,
    pub fingerprint_upto: Option<WalFingerprint>,
}

/// A point in a timeline's history, as a user names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Moment {
    Position(Lsn),
    /// The end of the last commit record, or of a later one that changed which transactions are
    /// prepared.
    LastCommit,
    /// The end of the last commit that its host dated by this time, for WAL that has no stamps.
    HostTime(SystemTime),
}

impl Moment {
    /// The latest position that it can mean on a timeline whose log is saved up to `head`.
    pub fn bound(self, head: Lsn) -> Lsn {
        match self {
            Self::Position(position) => position.min(head),
            Self::LastCommit | Self::HostTime(_) => head,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubReport {
    pub objects: u64,
    pub bytes: u64,
    pub problems: Vec<String>,
    /// The position of the newest manifest, or zero if there is none.
    pub reaches: Lsn,
}

/// The WAL that a server has ingested, and finds neither on an acceptor nor in object storage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LastCopies {
    /// It is still searching, or uploading.
    Unknown,
    In(Vec<(TenantId, Shard)>),
}

/// The stored bytes that a cleanup has gone through, of those that it means to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanupProgress {
    pub done_bytes: u64,
    pub total_bytes: u64,
}

/// How much of a shard one page server holds on its disk. All is empty unless it is active there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardResidency {
    /// False if the disk has no room for all of it.
    pub is_resident: bool,
    pub bytes: u64,
    /// The part of `bytes` for which the disk has room. Silt 0.3 keeps all or none, and does not say.
    #[serde(default)]
    pub bytes_kept: Option<u64>,
    /// The part of that which is downloaded.
    pub bytes_on_disk: u64,
    /// Those that have lately been used, and their ancestors.
    pub timelines: Vec<TimelineId>,
    pub image: Option<ImageId>,
}

impl ShardResidency {
    pub fn is_active(&self) -> bool {
        !self.timelines.is_empty()
    }

    /// What is on the disk once the download has ended.
    pub fn kept(&self) -> u64 {
        self.bytes_kept.unwrap_or(if self.is_resident { self.bytes } else { 0 })
    }

    pub fn is_downloading(&self) -> bool {
        self.bytes_on_disk < self.kept()
    }
}

crate::service! {
    Protocol { role: Role::PageServer, number: 0 };

    /// The values of `keys` at `at`, in order. Waits for ingest, or fails; never stale.
    ///
    /// With `caller_caches` the server spends none of its own cache on the values.
    fn read(subject: Subject, at: Lsn, keys: Vec<Key>, caller_caches: bool) -> Pages as Compact;

    /// The first `limit` keys of `range` that this shard holds and that exist at `at`, or as many
    /// of them as fit in [`BYTES_PER_SCAN_MAX`].
    fn scan(subject: Subject, at: Lsn, range: KeyRange, limit: u32) -> Scanned as Compact;

    /// Ingests towards `wanted` for at most `patience`, and says how far ingest has come.
    /// That is a position of an ancestor while one of them is behind.
    fn ingest(subject: Subject, wanted: Lsn, patience: Duration) -> Lsn;

    /// The end of the last whole record at or before `moment`, and at or before `head`, which
    /// must be saved. It may lie in an ancestor. Asked of shard zero.
    fn resolve(subject: Subject, moment: Moment, head: Lsn) -> Lsn;

    /// Has the owner ingest and upload at least up to `through`. Returns the confirmed position.
    /// With zero, as in a rescue, it uploads all that it has and all that deposed owners have left.
    fn upload(subject: Subject, through: Lsn) -> Lsn;

    /// Has the owner drop the versions that `retention` does not keep, and any orphaned objects.
    /// After a few seconds it says how far it has come, and goes on: call again until it says `None`.
    ///
    /// `frees_image` vouches that this timeline forks from the image, and that no other ever will.
    fn clean(subject: Subject, retention: Retention, frees_image: bool) -> Option<CleanupProgress>;

    /// Checks that every object of this timeline and shard exists and is intact.
    fn scrub(subject: Subject) -> ScrubReport;

    /// Drops a timeline, or a whole tenant, from memory and from the caches.
    fn forget(tenant: TenantId, timeline: Option<TimelineId>) -> ();

    /// Shows that the server is running.
    fn ping() -> ();

    /// How far the server has ingested the subject's own timeline, or `None` if that is not in its
    /// memory. Opens nothing, so it evicts no other timeline's WAL that is not uploaded.
    ///
    /// A writer's call also wakes a follower that sleeps.
    fn ingested(subject: Subject) -> Option<Lsn>;

    /// Every key of this shard that was written or erased after `after` and up to `upto`, and
    /// perhaps others. One timeline of the lineage must have written all that WAL. Waits as `read`.
    fn changes(subject: Subject, after: Lsn, upto: Lsn) -> Changes as Compact;

    /// Whether the WAL of `timeline`, which is in the lineage, has `fingerprint` at `at`. That may
    /// lie beyond the fork, so the answer is only yes or no. It is no if `at` is not kept, or not
    /// ingested within `patience`. Asked of shard zero.
    fn has_wal(
        subject: Subject,
        timeline: TimelineId,
        at: Lsn,
        fingerprint: WalFingerprint,
        patience: Duration,
    ) -> bool;

    /// Opens the timeline that holds `at`, and has its layers and its ancestors' downloaded and
    /// kept on the disk. It does not wait for the download.
    fn warm(subject: Subject, at: Lsn) -> ShardResidency;

    /// As `warm`, for a server that may take the shard over. It opens no timeline.
    fn mirror(
        tenant: TenantId,
        shard: Shard,
        timelines: Vec<TimelineId>,
        image: Option<ImageId>,
    ) -> ShardResidency;

    /// Changes nothing, and needs no object storage.
    fn residency(tenant: TenantId, shard: Shard) -> ShardResidency;

    /// Lets a shard's layers be evicted again.
    fn end_residency(tenant: TenantId, shard: Shard) -> ();

    /// As `read`, with each value's digest in its place: the page's header and a checksum.
    fn digests(subject: Subject, at: Lsn, keys: Vec<Key>) -> Pages as Compact;

    /// What was last given to `store_profile` for `timeline`, which is in the lineage.
    fn load_profile(subject: Subject, timeline: TimelineId) -> Option<Bytes>;

    /// Keeps in object storage a compute host's record of which keys forks of `timeline` read.
    fn store_profile(subject: Subject, timeline: TimelineId, profile: Bytes) -> ();

    /// All zero unless the subject's own timeline is being cleaned here. Opens nothing.
    fn cleanup_progress(subject: Subject) -> CleanupProgress;

    /// Uploads the ingested WAL that no acceptor shows, where it owns the shard. After a short wait
    /// it answers with what is left, and goes on.
    fn save_last_copies() -> LastCopies;

    /// Has the owner refuse the LSNs after `last_kept` for good, so that `clean` drops their versions.
    /// All the timeline's WAL must be uploaded.
    fn give_up_after(subject: Subject, last_kept: Lsn) -> ();
}

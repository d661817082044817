//! Frozen copies of the rows that releases without a cluster version stored. Do not edit them.
//!
//! Each type is *read* as postcard, where only the order of fields and variants counts, and
//! *written* as CBOR with the names of cluster version 1. So none depends on a live type.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

type Id = u128;
type Lsn = u64;
/// RFC 3339.
pub type Timestamp = String;

macro_rules! shapes {
    ($($shape:item)*) => {$(#[derive(Serialize, Deserialize)] $shape)*};
}

shapes! {
    pub struct Token {
        id: Id, tenant: Option<(Id, String)>, note: String, created_at: Timestamp, is_revoked: bool,
        limits: Option<TokenLimits>,
    }
    #[derive(Default)]
    struct TokenLimits { is_forks_only: bool, expires_at: Option<Timestamp> }

    pub struct Receipt {
        request: Id, written_at: Timestamp, made: Option<String>, body: Option<[u8; 16]>,
        refusal: Option<Error>,
    }
    struct Error { kind: ErrorKind, message: String }
    #[serde(rename_all = "snake_case")]
    enum ErrorKind {
        Invalid, NotFound, Conflict, Denied, Unavailable, Busy, Superseded, NotKept, Damaged,
        Internal,
    }

    pub struct AuditEntry { log: String, tenant: Option<Id>, event: AuditEvent }
    struct AuditEvent {
        id: String, time: Timestamp, actor: String, token: Option<String>, address: Option<String>,
        action: String, target: String, detail: String,
    }

    pub struct Branch {
        tenant: Id, name: String, id: Id, salt: u128, timeline: Id, parent: Option<(Id, String)>,
        forked_at: Lsn, moment: Timestamp, created_at: Timestamp, expires_at: Option<Timestamp>,
        change: Option<Change>, safeguards: Option<Safeguards>, label: Option<String>,
        continues: Option<Continuation>, time_to_live: Option<Duration>, dated_early_by: Duration,
    }
    struct Continuation { timeline: Id, origin: Id }
    struct Safeguards {
        is_protected: bool, was_protected: bool, is_long_lived: bool, is_by_forks_only: bool,
    }
    enum Change {
        Delete,
        Replace { timeline: Id, forked_at: Lsn, keep_as: Option<String> },
        ReservedBy(String),
        Rescue,
        DeleteAndKeep { purge_at: Timestamp },
    }
    pub struct DeletedBranch {
        deleted_at: Timestamp, purge_at: Timestamp, sealed: Id, pub branch: Branch,
    }

    pub struct ClockRecord { count: i64, stretches: Vec<Stretch> }
    struct Stretch { from: i64, to: i64, least_offset: i64, most_offset: i64 }
    pub struct ClockUncertainties { tenant: Option<Id>, intervals: Vec<ClockUncertainty> }
    struct ClockUncertainty { from: Timestamp, to: Timestamp, by: Duration }

    pub struct Cluster { id: Id, empty_image: Option<Image>, empty_image_revision: Option<u32> }
    struct Image { id: Id, lsn: Lsn }
    pub struct Raises { since: u64, last: Vec<Raise> }
    struct Raise { edition: u64, start: u64, attempt: u64 }

    /// `Term` is `u64`, or [`NoTerm`] before pins had one.
    pub struct Pin<Term> { timeline: Id, lsn: Lsn, holder: Id, term: Term }
    #[derive(Clone)]
    #[serde(into = "u64")]
    pub struct NoTerm;
    pub struct Compute<Term> {
        id: Id, host: String, host_boot: Id, timeline: TimelineRef, pin: Option<Pin<Term>>,
        created_at: Timestamp,
    }
    pub struct Slot<Term> {
        timeline: Id, read_only_at: Option<Lsn>, current: Option<Compute<Term>>,
        deposed: Vec<Compute<Term>>,
    }
    pub struct Transfer<Term> { id: Id, holds: Held<Term>, renewed_at: Option<Timestamp> }
    enum Held<Term> { Image(Id), Position(Id, Pin<Term>) }

    pub struct Eras { timeline: Id, eras: Vec<Era>, margins: Vec<Margin> }
    struct Era {
        since: Option<Timestamp>, until: Timestamp, shared_through: Option<Lsn>,
        previous_history: Option<PreviousHistory>,
    }
    struct PreviousHistory { timeline: TimelineRef, id: Id, name: String }
    struct Margin { times: Range<Timestamp>, own_after: Lsn, left: Option<TimelineRef> }

    pub struct Node {
        name: String, role: Role, address: String, public_address: Option<String>,
        zone: Option<String>, incarnation: Option<Id>, boot: Id, booted_at: Timestamp,
        is_draining: bool,
    }
    #[serde(rename_all = "lowercase")]
    enum Role { Acceptor, PageServer, Controller, Compute, Gateway }
    struct Member { node: String, incarnation: Id }
    pub struct DiskWatermark { member: Member, sequence: u64 }
    pub struct Volume { member: Member, directory: MountedPath }
    struct MountedPath { path: String, mount_point: String, in_file_system: String }
    pub struct AcceptedDisk { member: Member }

    pub struct Task { due: Timestamp, work: Work, failures: u32 }
    enum Work {
        Expire { tenant: Id, branch: String },
        FinishChange { tenant: Id, branch: String },
        FinishTenantDeletion(TenantFacts),
        ReclaimTenant(PurgedTenant),
        Reclaim(TimelineRef),
        Sweep(TimelineRef),
        FinishMove(TimelineRef),
        Clean(TimelineRef),
        CleanTenant(Id),
        ExpireTransfer(Id),
        Seal(TimelineRef),
        PurgeBranch { tenant: Id, branch: String, id: Id },
        PurgeTenant(TenantFacts),
        CheckStorage(TenantFacts),
        EndSessions(TimelineRef, Vec<Id>),
        TellProtection { tenant: Id, branch: String },
    }
    struct PurgedTenant {
        facts: TenantFacts, owns_image: bool,
        #[serde(skip_serializing)]
        _rest: (String, Duration, Timestamp, bool),
    }

    struct TenantFacts { id: Id, name: String, shard_count: u8, image: Id }
    pub struct Tenant {
        facts: TenantFacts, owns_image: bool, database: String, history: Duration,
        created_at: Timestamp, is_being_deleted: bool, policy: Option<Policy>,
    }
    struct Policy {
        undelete_window: Duration, branches_max: u64, storage_bytes_max: u64, overuse: Overuse,
        purge_at: Option<Timestamp>, sanitized: Sanitized, sanitizing: Sanitizing,
    }
    enum Overuse { None, ByForks, ByProduction }
    /// Rules that are out of date, or may be, count as none.
    enum Sanitized {
        #[serde(rename(serialize = "Never"))]
        ByEarlierRules,
        Never,
        #[serde(rename(serialize = "Never"))]
        Undated,
        Always,
        InPart,
    }
    enum Sanitizing { Idle, Underway, InDoubt }
    pub struct DeletedTenant {
        deleted_at: Timestamp, purge_at: Timestamp, is_being_purged: bool, pub tenant: Tenant,
    }
    pub struct Owners { tenant: Id, shards: Vec<Owner> }
    struct Owner { node: String, generation: u64, since: Timestamp }
    pub struct Owned { node: String, tenant: Id }

    struct TimelineRef { tenant: Id, id: Id }
    pub struct Timeline {
        tenant: TenantFacts, id: Id, parent: Option<Id>, depth: u32, start: Lsn,
        membership: Option<Membership>, horizon: Lsn, is_ended: bool, created_at: Option<Timestamp>,
        unverified_generation: Option<u64>, sanitized_from: Option<Lsn>,
    }
    struct Membership { generation: u64, members: Vec<Member>, successors: Option<Vec<Member>> }
    pub struct MemberIndex { member: Member, timeline: TimelineRef }
    pub struct Uploads {
        timeline: Id, shards: Vec<Lsn>, advanced_at: Timestamp, cleaned: Option<(Lsn, u64)>,
        aged: Option<Milestone>,
    }
    pub struct Milestones { timeline: Id, unexpired: Vec<Milestone>, cleanup_due: Timestamp }
    struct Milestone { uploaded: Lsn, at: Timestamp }
    pub struct WriteOff {
        timeline: Id, end: Lsn, rescued_timeline: Option<Id>, tail_end: Option<Lsn>,
    }

    pub struct Unconfirmed { subject: String, id: u128 }
}

impl From<NoTerm> for u64 {
    fn from(_: NoTerm) -> Self {
        0
    }
}

// Each `complete` fills in what the oldest rows lack, as later releases read them.

impl Token {
    pub fn complete(&mut self) {
        self.limits.get_or_insert_default();
    }
}

impl Cluster {
    pub fn complete(&mut self) {
        self.empty_image_revision.get_or_insert(0);
    }
}

impl Branch {
    /// A `main` counts as protected, unless it had been given a time to live.
    pub fn complete(&mut self) {
        let is_main = self.name == "main";
        self.safeguards.get_or_insert(Safeguards {
            is_protected: is_main && self.expires_at.is_none(),
            was_protected: is_main,
            is_long_lived: false,
            is_by_forks_only: false,
        });
    }
}

impl Tenant {
    pub fn complete(&mut self) {
        self.policy.get_or_insert(Policy {
            undelete_window: Duration::from_secs(24 * 3600),
            branches_max: 10_000,
            storage_bytes_max: 16 << 40,
            overuse: Overuse::None,
            purge_at: None,
            sanitized: Sanitized::Never,
            sanitizing: Sanitizing::Idle,
        });
    }
}

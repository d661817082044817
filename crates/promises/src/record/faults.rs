//! What the nemesis did, and what it saw end by itself.

use serde::{Deserialize, Serialize};

use super::{Span, Time};

/// A fault that really happened. It was in full force for all of its span.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fault {
    pub span: Span,
    pub kind: FaultKind,
    /// Each is named by its role and a number, like `compute-1`.
    pub nodes: Vec<String>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    /// A kill that is aimed at the steps of a fork which is started early. It is recorded as a kill.
    AimedKill,
    /// The same for a pause.
    AimedPause,
    Slow,
    Partition,
    OneWayPartition,
    PacketLoss,
    EmptyDisk,
    OldDisk,
    /// An acceptor returns with an old disk, while every node that knows better is down.
    UnwitnessedOldDisk,
    /// One member of etcd serves from an old disk, and is then replaced.
    OldCatalogMember,
    /// The directory that is object storage becomes an empty mount point, and then returns.
    LostMount,
    /// A controller and the compute hosts cannot reach each other. All else is well.
    CutFromHosts,
    FullDisk,
    FlippedBits,
    /// Bits flip in every file of one acceptor, which must mend or replace its disk by itself.
    DamagedAcceptor,
    DamagedObjects,
    /// Bits flip on the disk of one member of etcd, which serves from it and is then replaced.
    DamagedCatalog,
    SkewedClock,
    /// A node was drained, removed, and replaced by an empty one.
    Retirement,
    /// A node began to drain, and was resumed.
    #[value(skip)]
    Drain,
    /// Every node was restarted in turn, on another release.
    #[value(skip)]
    RollingRestart,
    /// The check's own thread waited long for a processor, and so may any node have.
    #[value(skip)]
    Starvation,
    /// Only separate machines have it.
    #[value(skip)]
    PowerLoss,
    /// No timeline has a majority, but one acceptor and all other nodes are well.
    NoMajority,
    /// Every acceptor went down at once, with the object store or other nodes or alone.
    Blackout,
    /// The catalog is lost, and an earlier backup is accepted.
    #[value(skip)]
    OldCatalog,
    /// Acceptors lose their disks for good, or seem to, and an operator steps in.
    #[value(skip)]
    LostDisks,
    /// A node got SIGTERM, and SIGINT or SIGKILL if it was slow to drain. Only when asked for.
    Termination,
    /// The nemesis does nothing, so no loss is excused. Only when asked for.
    Calm,
    /// Postgres and a page server crash, and no fault is recorded, so the check must fail. It is
    /// caused only when it is asked for.
    UnrecordedCrash,
}

/// Something ended that the nemesis had not killed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ending {
    /// When it was noticed, which is soon after.
    pub time: Time,
    pub node: String,
    pub what: Ended,
    pub last_words: String,
}

impl Ending {
    pub fn span(&self) -> Span {
        Span { start: self.time, end: self.time }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ended {
    /// The node's process. It has no code if a signal ended it.
    Node { code: Option<i32> },
    /// The node gave up a running compute.
    Compute,
    /// The node gave up a compute that had not yet started.
    Start,
}

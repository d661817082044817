//! The subsystems of Postgres that write log records.

use silt_base::{Error, Result};

/// A built-in resource manager. The numbers are Postgres's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Manager {
    Xlog = 0,
    Transaction = 1,
    Storage = 2,
    Clog = 3,
    Database = 4,
    Tablespace = 5,
    MultiXact = 6,
    RelationMap = 7,
    Standby = 8,
    Heap2 = 9,
    Heap = 10,
    Btree = 11,
    Hash = 12,
    Gin = 13,
    Gist = 14,
    Sequence = 15,
    SpGist = 16,
    Brin = 17,
    CommitTimestamp = 18,
    ReplicationOrigin = 19,
    Generic = 20,
    LogicalMessage = 21,
}

impl Manager {
    const CUSTOM_ID_MIN: u8 = 128;

    /// Every manager, at the index of its id.
    pub const ALL: [Self; 22] = {
        use Manager::*;
        [
            Xlog,
            Transaction,
            Storage,
            Clog,
            Database,
            Tablespace,
            MultiXact,
            RelationMap,
            Standby,
            Heap2,
            Heap,
            Btree,
            Hash,
            Gin,
            Gist,
            Sequence,
            SpGist,
            Brin,
            CommitTimestamp,
            ReplicationOrigin,
            Generic,
            LogicalMessage,
        ]
    };

    pub fn from_id(id: u8) -> Result<Self> {
        match Self::ALL.get(usize::from(id)) {
            Some(manager) => Ok(*manager),
            None if id >= Self::CUSTOM_ID_MIN => Err(Error::invalid(format_args!(
                "an extension wrote a log record of its own kind (resource manager {id}), \
                 which storage cannot replay"
            ))),
            None => Err(Error::damaged(format_args!("there is no resource manager {id}"))),
        }
    }
}

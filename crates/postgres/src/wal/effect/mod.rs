//! What a record does besides changing relation pages.
//!
//! Decoding needs no state, so a compute runs it before it acknowledges a record. Whatever decodes
//! can be ingested: applying an [`Effect`] fails only if storage does.

mod clean_stop;
mod files;
mod free_space_change;
mod transactions;

use silt_base::{Error, Result};

pub use self::clean_stop::{PageImage, StopRecord, UNLOGGED_FORKS};
pub use self::files::{FileEffect, Truncation};
pub use self::free_space_change::FreeSpaceChange;
pub use self::transactions::{Ending, INVALIDATION_BYTES, TransactionEffect};
use super::operation::xlog;
use super::record::{Manager, Record};

#[derive(Debug)]
pub enum Effect<'a> {
    None,
    Files(FileEffect<'a>),
    Transactions(TransactionEffect<'a>),
    FreeSpace(FreeSpaceChange),
    CleanStop(StopRecord),
}

impl<'a> Effect<'a> {
    pub fn decode(record: &Record<'a>) -> Result<Self> {
        use Manager::*;
        let effect = match record.manager {
            Heap | Heap2 | Btree => {
                return Ok(FreeSpaceChange::decode(record)?.map_or(Self::None, Self::FreeSpace));
            }
            Hash | Gin | Gist | SpGist | Brin | Sequence | Generic => Self::None,
            Standby => {
                TransactionEffect::decode_standby(record).map_or(Self::None, Self::Transactions)
            }
            ReplicationOrigin => {
                TransactionEffect::decode_origin(record).map_or(Self::None, Self::Transactions)
            }
            // Nothing on a branch can decode the log.
            LogicalMessage => Self::None,
            Storage | Database | Tablespace | RelationMap => {
                Self::Files(FileEffect::decode(record)?)
            }
            Xlog if record.operation == xlog::CLEAN_STOP => {
                Self::CleanStop(StopRecord::decode(record)?)
            }
            Xlog | Transaction | Clog | CommitTimestamp | MultiXact => {
                TransactionEffect::decode(record)?.map_or(Self::None, Self::Transactions)
            }
        };
        if !matches!(effect, Self::None) && !record.blocks.is_empty() {
            return Err(Error::damaged(format_args!("a {:?} record names pages", record.manager)));
        }
        Ok(effect)
    }
}

fn unknown(record: &Record) -> Error {
    Error::invalid(format_args!(
        "storage does not accept {:?} records of kind {:#04x}",
        record.manager, record.operation
    ))
}

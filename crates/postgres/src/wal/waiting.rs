//! Which of Postgres's log writes may return before a majority has flushed them.
//!
//! Postgres takes a write that has returned for flushed, and never asks about those bytes again.
//! So a record may skip the wait only if Postgres never flushes up to *it* in order to show
//! something to the outside. Flushing it in order to write a page is harmless: pages go to a
//! scratch that dies with the compute. A later write that does wait covers all before it.

use super::operation::{heap, heap2, multi, standby, status, storage, transaction, xlog};
use super::record::{Manager, Record};

/// Lists the records that need not wait, so that any other does: among them every commit, abort
/// and prepare, sequence advances, the next OID, checkpoints, truncations and logical messages.
pub fn must_wait(record: &Record) -> bool {
    use Manager::*;
    let operation = record.operation;
    let may_skip = match record.manager {
        Btree | Hash | Gin | Gist | SpGist | Brin | Generic => true,
        // An update in place is not undone by an abort: DROP DATABASE flushes one and relies on it.
        Heap => !matches!(operation & heap::MASK, heap::OVERWRITE | heap::LOGICAL_TRUNCATE),
        Heap2 => operation & heap::MASK != heap2::LOGICAL_REWRITE,
        Xlog => matches!(operation, xlog::IMAGE | xlog::HINT_IMAGE),
        Transaction => operation & transaction::MASK == transaction::ASSIGNMENT,
        Storage => operation == storage::CREATE,
        Standby => operation == standby::LOCK,
        Clog | CommitTimestamp => operation == status::ZERO_PAGE,
        MultiXact => matches!(operation, multi::ZERO_OFFSETS | multi::ZERO_MEMBERS | multi::CREATE),
        Sequence | Database | Tablespace | RelationMap | ReplicationOrigin | LogicalMessage => {
            false
        }
    };
    !may_skip
}

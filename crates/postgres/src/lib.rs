//! All that depends on the formats of PostgreSQL 15: its log, its pages and its data directory.
//!
//! The log is written by a tenant's own Postgres, so it is untrusted: whatever is wrong with it
//! comes back as an error, never as a panic.

pub mod page;
mod reader;
pub mod redo;
mod relation;
pub mod wal;

pub use relation::{Fork, PageId, RelationFile};

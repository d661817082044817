//! All that depends on the formats of PostgreSQL: its log, its pages and its data directory.
//!
//! The log is written by a tenant's own Postgres, so it is untrusted: whatever is wrong with it
//! comes back as an error, never as a panic.

mod binaries;
mod catalog;
pub mod directory;
mod free_space;
pub mod history;
pub mod image;
mod ingest;
mod install;
pub mod key;
pub mod page;
pub mod patch;
mod reader;
pub mod redo;
mod relation;
mod replayer;
pub mod roles;
mod sequences;
mod state;
mod status;
mod stock;
mod store;
mod version;
pub mod wal;

pub use binaries::{Account, Binaries, own_libpq, preload_if_stuck_as_root};
pub use ingest::{Ingest, Step};
pub use install::install;
pub use relation::{Fork, PageId, RelationFile};
pub use replayer::Replayer;
pub use sequences::Sequences;
pub use stock::Stock;
pub use store::Store;
pub use version::{Formats, Version};

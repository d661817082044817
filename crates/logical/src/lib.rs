//! Copies one database through ordinary sessions, from a source that may be hostile and that lets
//! us only read.
//!
//! A [`Snapshot`] of the source yields a [`Plan`]. A rehearsal on one empty branch drops from the plan
//! what `app` cannot make, and is compared with the source. The rest is loaded into another.

mod archive;
mod catalog;
mod comparison;
mod connection;
mod database;
mod definitions;
mod environment;
mod generated;
mod late_indexes;
mod load;
mod masking;
mod plan;
mod reader;
mod rehearsal;
mod relay;
mod roles;
mod rows;
mod snapshot;
mod step;

pub use connection::Server;
pub use masking::{Masking, MaskingKey, Rules, draft};
pub use plan::{Omission, Plan};
pub use rehearsal::Target;
pub use relay::dump_without_locks;
pub use snapshot::Snapshot;

/// The source's text as one line that cannot steer a terminal.
fn printable(text: &str) -> String {
    text.replace(char::is_control, " ")
}

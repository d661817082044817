//! Reads a timeline's pages at a position, from whichever page servers can answer.
//!
//! A read names its position, so every page server gives the same answer and a read may be repeated
//! anywhere. [`PageClient`] splits requests by shard and checks the replies, `failover` chooses whom
//! to ask, and [`Servers`] holds the connections.

mod client;
mod failover;
mod request;
mod servers;

pub use client::PageClient;
pub use request::SHORT_READ_KEYS_MAX;
pub use servers::Servers;
pub use silt_wire::protocol::pages::{
    Changes, Moment, PROFILE_BYTES_MAX, Page, Routes, WalFingerprint,
};

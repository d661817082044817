//! Tests that each start a whole cluster and use it as its clients do.
//!
//! They share one binary because every binary links the whole system.

mod branches;
mod compute;
mod control_plane;
mod copies;
mod costs;
mod forwarded;
mod log;
mod page_servers;
mod ports;
mod security;
mod tls;
mod tools;
mod upgrades;
mod versions;

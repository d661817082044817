//! Page servers on a running cluster: what they serve, what they keep, and how they fail.

mod copies;
mod damage;
mod failover;
mod history;
mod insider;
mod limits;
mod mounts;
mod neighbours;
mod residency;
pub mod support;
mod upgrades;

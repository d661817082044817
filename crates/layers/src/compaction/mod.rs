//! Rewriting runs: merges keep them few, and cleanup drops what nobody can read.
//!
//! Both read neighbouring runs in the order of their keys and write one run in their place.

mod blocks;
mod clean;
mod cursor;
mod gain;
mod merge;
mod plan;
mod ranges;
mod relink;
mod rewrite;
mod thin;

pub use clean::Cleaned;
pub use cursor::{Merged, erasures_of};
pub use rewrite::{Destination, Output};

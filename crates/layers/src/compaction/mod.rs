//! Rewriting runs: merges keep them few, and cleanup drops what nobody can read.
//!
//! Both read neighbouring runs in the order of their keys and write key ranges side by side.

mod blocks;
mod claims;
mod clean;
mod cursor;
mod fold;
mod free_image;
mod gain;
mod merge;
mod plan;
mod ranges;
mod relink;
mod rewrite;
mod sections;
mod thin;
mod thin_image;
mod transfer;

pub use clean::{Cleaned, CleanupProgress, Cleanups};
pub use cursor::{Merged, erasures_of};
pub use rewrite::{Destination, Output};

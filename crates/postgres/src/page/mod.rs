//! The layout that all of Postgres's relation pages share.

pub const PAGE_BYTES: usize = 8192;
/// The block number that names no block.
pub const NO_BLOCK: u32 = u32::MAX;

//! What only the data of releases without a cluster version needs.

pub mod restores;
pub mod rows;
pub mod wal;

//! What only the data of earlier releases needs.

pub mod restores;
pub mod rows;
pub mod stamps;
pub mod wal;

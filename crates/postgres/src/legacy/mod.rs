//! What only layers of earlier releases need. They are immutable, and a fork of the past reads them.

mod clock_error;
mod clock_steps;
pub mod hash_check;
pub(crate) mod pruned_copies;
pub(crate) mod short_items;
pub mod stale_brin;
mod times;
pub mod unlogged_indexes;

pub use self::clock_error::ClockError;
pub(crate) use self::clock_steps::ClockSteps;
pub(crate) use self::times::{Misdating, search_for_last_commit};
pub use self::times::{last_commit_time, position_at};

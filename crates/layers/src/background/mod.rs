//! What all timelines of a store share for their background work: threads, turns and budgets.

mod budget;
mod chore;
mod threads;
mod turns;

pub use budget::{Budget, Charge};
pub use chore::Chore;
pub use threads::{Threads, blocking};
pub use turns::{Turn, Turns};

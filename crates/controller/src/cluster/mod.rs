//! The nodes, and what is placed on them.
//!
//! [`roster`], `diagnosis`, `reach`, [`placement`], [`hosts`], `balance` and `skew` decide and do no
//! I/O. The rest act on what they decide.

mod balance;
mod clocks;
mod diagnosis;
mod drain;
mod enrolment;
mod host_names;
pub mod hosts;
mod known;
mod known_owners;
mod marks;
mod memberships;
mod nodes;
mod pings;
pub mod placement;
mod reach;
mod relief;
mod residency;
pub mod roster;
mod shards;
mod skew;
mod stand_ins;

pub use clocks::Clocks;
pub use known_owners::LastMoves;
pub use marks::Marks;
pub use memberships::{Memberships, crowding, set_membership, unindex};
pub use nodes::{Nodes, require_nodes};
pub use shards::{READ_HEAD_START, Shards, set_owners};
pub use skew::SETBACK_TOLERANCE;

//! What only states that earlier releases wrote need. A fork of the past brings those back.

mod brin_repair;
mod repair;
mod unlogged_repair;

pub use self::repair::Repair;
pub use self::unlogged_repair::STOPS_OF_0_2;

//! What only layers of earlier releases need. They are immutable, and a fork of the past reads them.

pub(crate) mod short_items;
pub mod stale_brin;

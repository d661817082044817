//! What only states that earlier releases wrote need. A fork of the past brings those back.

pub mod brin_repair;

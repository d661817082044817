//! A row's value: a format byte, and then CBOR.
//!
//! CBOR stores the names of fields and variants, so those are a stored format, and their order is
//! not. `stored.txt` pins them, and CONTRIBUTING.md says how to add one.

use std::fmt::Display;

use serde::Serialize;
use silt_base::{Error, Result};
use silt_wire::release;

use super::{Row, Version};
use crate::legacy;

/// Lower numbers were postcard, which [`legacy::rows`] migrates.
const FORMAT: u8 = 4;

pub fn encode(row: &impl Serialize) -> Vec<u8> {
    let mut value = vec![FORMAT];
    ciborium::into_writer(row, &mut value).expect("a row is plain data");
    value
}

/// In the newest form that the cluster's version allows. Every release must be able to read that version.
pub fn encode_for_cluster<R: Row>(row: &R) -> Vec<u8> {
    match release::next_in_storage() {
        Some(next) if R::TABLE != Version::TABLE => (next.pack)(&encode(row)),
        _ => encode(row),
    }
}

/// Skips the fields that it does not know, which a newer node may have written.
pub fn decode<R: Row>(value: &[u8]) -> Result<R> {
    let damaged = |why: &dyn Display| Error::damaged(format!("a {} row {why}", R::TABLE));
    let unpacked = release::next().and_then(|next| (next.unpack)(value));
    match unpacked.as_deref().unwrap_or(value).split_first() {
        Some((&FORMAT, mut body)) => match ciborium::from_reader(&mut body) {
            Ok(row) if body.is_empty() => Ok(row),
            Ok(_) => Err(damaged(&"has bytes after its end")),
            Err(error) => Err(damaged(&format_args!("cannot be read: {error}"))),
        },
        // An old controller that nobody stopped can still put a row after the migration's last pass.
        Some((format, _)) => match legacy::rows::convert(R::TABLE, value)? {
            Some(converted) => decode(&converted),
            None => Err(damaged(&format_args!("has the unknown format {format}"))),
        },
        None => Err(damaged(&"is empty")),
    }
}

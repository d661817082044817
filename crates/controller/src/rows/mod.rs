//! The catalog's rows, each with a type and a key, and transactions over them.
//!
//! `docs/internals/controller.md` lists the tables.

mod access;
mod audit;
mod branch;
mod clock;
mod clock_uncertainty;
mod cluster;
mod compute;
mod deleted;
mod era;
mod node;
mod store;
mod task;
mod tenant;
mod timeline;
mod transfer;
mod unconfirmed;

use std::fmt::Display;
use std::marker::PhantomData;

pub use access::*;
pub use audit::*;
pub use branch::*;
pub use clock::Clock;
pub use clock_uncertainty::*;
pub use cluster::*;
pub use compute::*;
pub use deleted::*;
pub use era::*;
pub use node::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use silt_base::{Error, Result};
pub use store::{Rows, Transaction};
pub use task::*;
pub use tenant::*;
pub use timeline::*;
pub use transfer::*;
pub use unconfirmed::*;

/// The first byte of a value, unless its table has a later one.
const FORMAT_VERSION: u8 = 2;

/// A row holds all the parts of its own key, so a scan never has to parse one.
pub trait Row: Serialize + DeserializeOwned + Send {
    const TABLE: &str;
    /// Raised when an older controller must refuse the row rather than overlook an appended field.
    const FORMAT: u8 = FORMAT_VERSION;

    fn key(&self) -> Key<Self>;
}

/// Names one row of type `R`, or as a prefix all whose keys start with it.
pub struct Key<R>(String, PhantomData<fn() -> R>);

impl<R: Row> Key<R> {
    fn new(rest: impl Display) -> Self {
        Self(format!("{}/{rest}", R::TABLE), PhantomData)
    }

    /// The prefix of the whole table.
    pub fn all() -> Self {
        Self::new("")
    }
}

fn encode<R: Row>(row: &R) -> Vec<u8> {
    postcard::to_extend(row, vec![R::FORMAT]).expect("a row is plain data")
}

fn decode<R: Row>(value: &[u8]) -> Result<R> {
    let damaged = |why: &dyn Display| Error::damaged(format!("a {} row {why}", R::TABLE));
    match value.split_first() {
        Some((version, body)) if (FORMAT_VERSION..=R::FORMAT).contains(version) => {
            postcard::from_bytes(body).map_err(|_| damaged(&"cannot be read"))
        }
        Some((version, _)) => Err(damaged(&format_args!("has the unknown format {version}"))),
        None => Err(damaged(&"is empty")),
    }
}

#[cfg(test)]
mod tests {
    use silt_base::{ErrorKind, Lsn, Term, TimelineId};

    use super::*;

    #[test]
    fn an_unknown_format_is_refused() {
        let mut value = encode(&Pin {
            timeline: TimelineId(1),
            position: Lsn(2),
            holder: Holder(3),
            author: Term(4),
        });
        assert_eq!(decode::<Pin>(&value).unwrap().position, Lsn(2));
        assert_eq!(decode::<Pin>(&value[..value.len() - 1]).unwrap().author, Term(0));
        value[0] += 1;
        assert_eq!(decode::<Pin>(&value).unwrap_err().kind(), ErrorKind::Damaged);
    }
}

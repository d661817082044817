//! The catalog's rows, each with a type and a key, and transactions over them.
//!
//! `docs/internals/controller.md` lists the tables.

mod access;
mod audit;
mod branch;
mod branch_record;
mod clock;
mod clock_uncertainty;
mod cluster;
mod compute;
mod deleted;
mod encoding;
mod era;
mod node;
mod source;
mod store;
mod task;
mod tenant;
mod timeline;
mod trace;
mod transfer;
mod unconfirmed;
mod version;
mod zones;

use std::fmt::{self, Display};
use std::marker::PhantomData;

pub use access::*;
pub use audit::*;
pub use branch::*;
pub use branch_record::BranchRecord;
pub use clock::*;
pub use clock_uncertainty::*;
pub use cluster::*;
pub use compute::*;
pub use deleted::*;
use encoding::encode_for_cluster;
pub use encoding::{decode, encode};
pub use era::*;
pub use node::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use source::Source;
pub use store::{Rows, Transaction};
pub use task::*;
pub use tenant::*;
pub use timeline::*;
pub use trace::CommitTrace;
pub use transfer::*;
pub use unconfirmed::*;
pub use version::Version;
pub use zones::*;

/// A row holds all the parts of its own key, so a scan never has to parse one.
pub trait Row: Serialize + DeserializeOwned + Send {
    const TABLE: &str;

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

impl<R> Display for Key<R> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

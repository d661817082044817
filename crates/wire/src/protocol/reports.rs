//! What compute hosts tell a controller for the report on a fork.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_base::ComputeId;

/// What one writer of a fork has done. Object storage keeps these too, as CBOR.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriterTally {
    pub compute: ComputeId,
    /// An encoded `silt_postgres::tally::Tally`, of WAL that is saved.
    pub tally: Bytes,
    /// Its slowest. `None` if it ended before it could be asked.
    pub statements: Option<Vec<StatementTimes>>,
}

/// A row of `pg_stat_statements`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementTimes {
    pub text: String,
    pub calls: u64,
    pub total_micros: u64,
    pub longest_micros: u64,
}

/// An object of a database's schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SchemaObject {
    /// The OID of the catalog that has its row.
    pub catalog: u32,
    pub oid: u32,
}

/// What an object is, in words close to the SQL that would make it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    /// Its kind and its whole name, such as `table public.orders`.
    pub identity: String,
    pub text: String,
    /// Whether it is a part of an extension.
    pub is_extensions: bool,
}

//! Postgres's write-ahead log.

pub mod record;

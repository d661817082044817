//! Stock Postgres on a compute: its host, its scratch, and what it keeps outside tables.

mod abuse;
mod host;
mod postgres_state;
mod scans;
mod scratch;
mod scratch_rule;
mod warm_starts;

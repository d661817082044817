//! The HTTP API of Silt's controllers: its JSON types, and a typed [`Client`].
//!
//! A controller serves the OpenAPI document that is generated from these types at `/openapi.json`.

mod client;
mod driver;
mod types;

pub use client::{Client, ClientOptions, Confirmation, Download};
pub use driver::{Driver, DriverQuery, PostgresUrl};
pub use types::*;

/// The header that makes a request safe to repeat. For an hour, a repeat of a request that took
/// effect gets the first reply again and changes nothing.
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// The header that, set to `true`, lets a read show changes which a restored catalog may still undo.
pub const SHOW_UNCONFIRMED: &str = "silt-unconfirmed";
/// A request for a fork with `start` that names this type in its `Accept` header may get two lines: the
/// [`Branch`] as soon as the catalog has it, and then a [`Confirmed`].
pub const EARLY_ANSWER: &str = "application/x-ndjson";
/// The header of an export's reply that gives the LSN which it shows.
pub const EXPORTED_LSN: &str = "silt-lsn";

/// The name of a tenant's first branch.
pub const FIRST_BRANCH: &str = "main";

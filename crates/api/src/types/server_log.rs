//! What a branch's Postgres has logged.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Timestamp;

/// The end of a branch's Postgres log.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServerLog {
    /// Oldest first.
    pub lines: Vec<ServerLogLine>,
    /// A compute host did not answer, and may have lines that are not saved yet.
    pub is_partial: bool,
}

/// One line of a Postgres log. A message can take several.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServerLogLine {
    pub time: Timestamp,
    /// As `pg_backend_pid()` gives it. Silt's own lines have none.
    pub pid: Option<u32>,
    /// Sessions can put any character here, so escape it before you show it.
    pub text: String,
}

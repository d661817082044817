//! Postgres's server log.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Timestamp;

/// Which lines of a branch's server log to return.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LogQuery {
    /// The first lines after this time. Without it, the last lines. To follow a log, give the time
    /// of the last line received.
    pub after: Option<Timestamp>,
    /// 100 unless given, and at most 5,000.
    pub limit: Option<usize>,
}

impl LogQuery {
    pub const LIMIT_MAX: usize = 5000;

    pub fn limit(&self) -> usize {
        self.limit.unwrap_or(100).min(Self::LIMIT_MAX)
    }
}

/// Part of a branch's server log.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServerLog {
    /// Oldest first.
    pub lines: Vec<LogLine>,
}

/// One line that Postgres printed, or one of Silt's about it, which begins with `SILT:`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LogLine {
    pub time: Timestamp,
    pub text: String,
}

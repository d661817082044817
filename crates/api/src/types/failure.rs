//! The body of every reply that is not a success.

use serde::{Deserialize, Serialize};
use silt_base::{Error, ErrorKind};
use utoipa::ToSchema;

/// Why a request failed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    /// One of `invalid`, `not_found`, `conflict`, `denied`, `unavailable`, `busy`, `superseded`,
    /// `not_kept`, `damaged` and `internal`. These never change.
    #[schema(value_type = String, example = "not_found")]
    pub code: ErrorKind,
    /// For people; its wording may change.
    pub message: String,
    /// Whether the same request, with the same idempotency key, may succeed later.
    pub retry: bool,
}

impl Failure {
    /// The HTTP status that goes with the code.
    pub fn status(&self) -> u16 {
        match self.code {
            ErrorKind::Invalid => 400,
            ErrorKind::Denied => 401,
            ErrorKind::NotFound => 404,
            ErrorKind::Conflict | ErrorKind::Superseded => 409,
            ErrorKind::NotKept => 410,
            ErrorKind::Busy => 429,
            ErrorKind::Damaged | ErrorKind::Internal => 500,
            ErrorKind::Unavailable => 503,
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { code: error.kind(), message: error.to_string(), retry: error.is_retryable() }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        Self::new(failure.code, failure.message)
    }
}

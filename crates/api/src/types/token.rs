//! Credentials for this API.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Timestamp;

/// A bearer token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// Names the token in lists and when it is revoked.
    pub id: String,
    /// The one tenant that it reaches. An operator's token has none, and reaches everything.
    pub tenant: Option<String>,
    /// It can fork, and can use only the forks that such tokens made.
    #[serde(default)]
    pub forks_only: bool,
    /// The one branch that it can fork. It can then use only the forks that it made itself.
    pub from: Option<String>,
    pub note: String,
    pub created_at: Timestamp,
    /// When it stops working.
    pub expires_at: Option<Timestamp>,
    /// What to send as `Authorization: Bearer`. It is shown only when the token is made.
    pub secret: Option<String>,
}

/// Makes a token.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CreateToken {
    /// Leave it out for an operator's token.
    pub tenant: Option<String>,
    /// For CI: it can fork, and can open, reset and delete only the forks that such tokens made.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub forks_only: bool,
    /// Confines a forks-only token to this branch, as it is from now on, and to its own forks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// The token stops working after this long.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ttl_seconds: Option<u64>,
    /// What the token is for.
    #[schema(max_length = 200)]
    pub note: String,
}

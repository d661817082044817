//! Rows about the API's callers: their tokens, and the requests that they may repeat.

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{TenantId, TokenId};

use super::{Key, Row};

/// A token is good while its row is there and not revoked. The first operator's token, which is
/// made before there is a catalog, needs no row and gets one only to be revoked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Token {
    pub id: TokenId,
    pub tenant: Option<(TenantId, String)>,
    pub note: String,
    pub created_at: Timestamp,
    pub is_revoked: bool,
}

impl Token {
    pub fn at(id: TokenId) -> Key<Self> {
        Key::new(id)
    }

    pub fn starting(digits: &str) -> Key<Self> {
        Key::new(digits)
    }
}

impl Row for Token {
    const TABLE: &str = "token";

    fn key(&self) -> Key<Self> {
        Self::at(self.id)
    }
}

/// Stands for one request, and is the same each time that the request is repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId(pub u128);

/// Says that a request took effect. It is written in the same transaction as the effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub request: RequestId,
    pub written_at: Timestamp,
    /// A name that the request made up, which its repeats must give too.
    pub made: Option<String>,
}

impl Receipt {
    pub fn new(request: RequestId) -> Self {
        Self { request, written_at: Timestamp::now(), made: None }
    }

    pub fn at(request: RequestId) -> Key<Self> {
        Key::new(format_args!("{:032x}", request.0))
    }
}

impl Row for Receipt {
    const TABLE: &str = "receipt";

    fn key(&self) -> Key<Self> {
        Self::at(self.request)
    }
}

//! Signed statements of who the bearer is.

use std::fmt;
use std::sync::Arc;
use std::time::SystemTime;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use serde::{Deserialize, Serialize};
use silt_base::{ComputeId, Error, Lineage, Lsn, Result, TenantId, TokenId};

use crate::Role;

const FORMAT: &str = "silt1_";
const SIGNATURE_BYTES: usize = 64;

/// What a compute may do with its timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    Write,
    /// Read at this one position, which is a record's end.
    ReadAt(Lsn),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Principal {
    Node(Role),
    /// Reaches its own timeline, and its ancestors up to the forks.
    Compute {
        id: ComputeId,
        lineage: Arc<Lineage>,
        access: Access,
        /// The timeline had not been deleted by then.
        issued_at: SystemTime,
    },
    /// A user of the HTTP API: one tenant's, or with none an operator. Revoked by its `id`.
    Api {
        id: TokenId,
        tenant: Option<TenantId>,
    },
    /// Reads metrics, and nothing else.
    Monitor,
}

impl Principal {
    /// Fails unless this is a node of one of `roles`.
    pub fn require(&self, roles: &[Role]) -> Result<()> {
        match self {
            Self::Node(role) if roles.contains(role) => Ok(()),
            _ => Err(Error::denied("these credentials do not allow that request")),
        }
    }
}

/// A [`Principal`] with a controller's signature. It is a secret, so it has no `Display`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token(Arc<str>);

impl Token {
    pub fn from_text(text: &str) -> Self {
        Self(text.trim().into())
    }

    pub fn reveal(&self) -> &str {
        &self.0
    }

    pub(super) fn sign(principal: &Principal, key: &Ed25519KeyPair) -> Self {
        let mut bytes = postcard::to_stdvec(principal).expect("a principal is plain data");
        let signature = key.sign(&bytes);
        bytes.extend_from_slice(signature.as_ref());
        Self(format!("{FORMAT}{}", BASE64.encode(bytes)).into())
    }

    pub(super) fn verify(&self, public_key: &[u8]) -> Result<Principal> {
        let verified = || {
            let bytes = BASE64.decode(self.0.strip_prefix(FORMAT)?).ok()?;
            let (claim, signature) = bytes.split_at(bytes.len().checked_sub(SIGNATURE_BYTES)?);
            UnparsedPublicKey::new(&ED25519, public_key).verify(claim, signature).ok()?;
            postcard::from_bytes(claim).ok()
        };
        verified().ok_or_else(|| Error::denied("the token is missing or not from this cluster"))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(..)")
    }
}

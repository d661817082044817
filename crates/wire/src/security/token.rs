//! Signed statements of who the bearer is.

use std::fmt;
use std::sync::Arc;
use std::time::SystemTime;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use serde::{Deserialize, Serialize};
use silt_base::{ComputeId, Error, Lineage, Result, TenantId, TokenId};

use crate::ComputeMode;
use crate::Role;
use crate::transport::Tagged;

const FORMAT: &str = "silt1_";
const SIGNATURE_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Principal {
    Node(Role),
    /// Reaches its own timeline, and its ancestors up to the forks.
    Compute {
        id: ComputeId,
        lineage: Arc<Lineage>,
        #[serde(rename = "access")]
        mode: ComputeMode,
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

/// What is signed. Secrets files and users keep tokens for years, so these bytes never change. What
/// an API token may do is in the catalog, under its id.
#[derive(Serialize, Deserialize)]
enum Claim {
    Node(Role),
    /// A running compute's token must be read by older and newer nodes during an upgrade. They skip
    /// unknown fields, so a narrower right needs a new variant of [`ComputeMode`] or [`Principal`].
    Tagged(Tagged<Principal>),
    Api {
        id: TokenId,
        tenant: Option<TenantId>,
    },
    Monitor,
}

impl From<Principal> for Claim {
    fn from(principal: Principal) -> Self {
        match principal {
            Principal::Node(role) => Self::Node(role),
            Principal::Api { id, tenant } => Self::Api { id, tenant },
            Principal::Monitor => Self::Monitor,
            Principal::Compute { .. } => Self::Tagged(Tagged(principal)),
        }
    }
}

impl From<Claim> for Principal {
    fn from(claim: Claim) -> Self {
        match claim {
            Claim::Node(role) => Self::Node(role),
            Claim::Tagged(Tagged(principal)) => principal,
            Claim::Api { id, tenant } => Self::Api { id, tenant },
            Claim::Monitor => Self::Monitor,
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
        let claim = Claim::from(principal.clone());
        let mut bytes = postcard::to_stdvec(&claim).expect("a principal is plain data");
        let signature = key.sign(&bytes);
        bytes.extend_from_slice(signature.as_ref());
        Self(format!("{FORMAT}{}", BASE64.encode(bytes)).into())
    }

    pub(super) fn verify(&self, public_key: &[u8]) -> Result<Principal> {
        let verified = || {
            let bytes = BASE64.decode(self.0.strip_prefix(FORMAT)?).ok()?;
            let (claim, signature) = bytes.split_at(bytes.len().checked_sub(SIGNATURE_BYTES)?);
            UnparsedPublicKey::new(&ED25519, public_key).verify(claim, signature).ok()?;
            postcard::from_bytes::<Claim>(claim).ok().map(Principal::from)
        };
        verified().ok_or_else(|| Error::denied("the token is missing or not from this cluster"))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(..)")
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::signature::KeyPair;
    use silt_base::{ImageId, Lsn, PostgresVersion, TimelineId, TimelineSpec};

    use super::*;

    fn signed(claim: &[u8], key: &Ed25519KeyPair) -> Token {
        let bytes = [claim, key.sign(claim).as_ref()].concat();
        Token::from_text(&format!("silt1_{}", BASE64.encode(bytes)))
    }

    #[test]
    fn stored_tokens_keep_their_bytes() {
        let key = Ed25519KeyPair::generate().unwrap();
        let (id, tenant) = (TokenId::FIRST, Some(TenantId(300)));
        let claims: [(Principal, &[u8]); 5] = [
            (Principal::Node(Role::Acceptor), &[0, 0]),
            (Principal::Node(Role::Gateway), &[0, 4]),
            (Principal::Api { id, tenant: None }, &[2, 0, 0]),
            (Principal::Api { id, tenant }, &[2, 0, 1, 0xAC, 2]),
            (Principal::Monitor, &[3]),
        ];
        for (principal, claim) in claims {
            assert_eq!(Token::sign(&principal, &key).reveal(), signed(claim, &key).reveal());
            assert_eq!(signed(claim, &key).verify(key.public_key().as_ref()), Ok(principal));
        }
    }

    #[test]
    fn a_later_release_s_compute_token_is_read_unless_its_access_is_unknown() {
        #[derive(Serialize)]
        enum Later {
            Compute {
                id: ComputeId,
                postgres: u8,
                lineage: Lineage,
                access: &'static str,
                issued_at: SystemTime,
            },
        }
        let (key, id) = (Ed25519KeyPair::generate().unwrap(), ComputeId::generate());
        let timeline = TimelineSpec { id: TimelineId::generate(), start: Lsn(8), membership: None };
        let (tenant, ancestors, issued_at) = (TenantId::generate(), Vec::new(), SystemTime::now());
        let lineage = Lineage {
            tenant,
            shard_count: 1,
            timeline,
            ancestors,
            image: ImageId(0),
            postgres: PostgresVersion::V15,
        };
        let read = |access| {
            let later =
                Later::Compute { id, postgres: 18, lineage: lineage.clone(), access, issued_at };
            let claim = postcard::to_stdvec(&(1_u8, Tagged(later))).unwrap();
            signed(&claim, &key).verify(key.public_key().as_ref())
        };
        let known = Principal::Compute {
            id,
            lineage: lineage.clone().into(),
            mode: ComputeMode::Writer,
            issued_at,
        };
        assert_eq!(read("Write"), Ok(known));
        assert!(read("Follow").is_err());
    }
}

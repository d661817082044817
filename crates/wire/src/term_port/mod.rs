//! The acceptors' term port: a UDP port that says whether a timeline still follows a term.
//!
//! [`silt_consensus::term_port`] has the rules. This adds keys, datagrams and the asker's socket.
//!
//! | Key | Derived from | Known to |
//! |---|---|---|
//! | an acceptor's [`PortKey`] | its role's private key and its name | acceptors |
//! | a [`Grant`]'s | that, and a random number | one compute host |
//! | a [`Pass`]'s | that, and the [`Scope`] | one session's forwarder, or the host itself |
//!
//! A question names its grant and scope, so an acceptor derives the key again and stores nothing.

mod datagram;
mod grants;
mod socket;

use std::fmt;
use std::net::SocketAddr;

use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};
use silt_base::{ComputeId, Error, NodeName, Result, TenantId, TimelineId};
pub use silt_consensus::term_port::{Agreement, Pace, Round, Subject, Unconfirmed, Verdict};

#[cfg(test)]
pub(crate) use self::datagram::{Answer, Head};
pub use self::datagram::{DATAGRAM_BYTES_MAX, PortKey, Question};
pub use self::grants::{Grant, Grants};
pub use self::socket::TermPorts;
use crate::transport::Tagged;

/// All that a pass can ask about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// Acceptors limit the rate of each compute's questions.
    pub compute: ComputeId,
    pub tenant: TenantId,
    pub timeline: TimelineId,
    pub subject: Subject,
    pub holder: Holder,
}

/// Who a pass is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holder {
    /// The compute's host, whose rate limit no client can use up.
    Host,
    /// A forwarder, by a random number that gives each session a key of its own.
    Session(u128),
}

impl Holder {
    pub fn new_session() -> Self {
        Self::Session(rand::random())
    }
}

/// What it takes to ask the term ports about one compute. It is a secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    scope: Scope,
    /// In the order of the members. One that has given the host no grant has none.
    ports: Vec<Option<Port>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Port {
    address: SocketAddr,
    grant: u128,
    key: Key,
}

impl Pass {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&Tagged(self)).expect("a pass is plain data")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let decoded = postcard::from_bytes(bytes).map(|Tagged(pass)| pass);
        decoded.map_err(|error| Error::invalid(format_args!("a pass is damaged: {error}")))
    }

    pub fn subject(&self) -> &Subject {
        &self.scope.subject
    }

    /// The term ports that it names.
    pub fn addresses(&self) -> impl Iterator<Item = (NodeName, SocketAddr)> {
        let ports = self.subject().membership.members.iter().zip(&self.ports);
        ports.filter_map(|(member, port)| Some((member.node, port.as_ref()?.address)))
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Key([u8; 32]);

impl Key {
    fn derive(&self, purpose: &[u8]) -> Self {
        let tag = hmac::sign(&self.for_signing(), purpose);
        Self(tag.as_ref().try_into().expect("the length of SHA-256"))
    }

    fn for_signing(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &self.0)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Key(..)")
    }
}

fn compact(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

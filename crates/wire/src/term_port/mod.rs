//! The acceptors' term port: a UDP port that says whether a timeline still follows a term.
//!
//! [`silt_consensus::term_port`] has the rules. This adds keys, datagrams and the asker's socket.
//!
//! | Key | Is | Known to |
//! |---|---|---|
//! | an acceptor's [`PortKey`] | derived from its role's private key and its name | acceptors |
//! | a [`Grant`]'s | derived from that, and a random number | one compute host |
//! | a [`Pass`]'s | random | one session's forwarder, or the host itself |
//!
//! The host seals a pass's key and [`Scope`] under its grant's key. Each question carries that, and
//! the grant's number, so an acceptor stores nothing.

mod datagram;
mod grants;
mod socket;

use std::fmt;
use std::net::SocketAddr;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use serde::de::DeserializeOwned;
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Holder {
    /// The compute's host, whose rate limit no client can use up.
    Host,
    /// One session's forwarder.
    Session,
}

/// What it takes to ask the term ports about one compute. It is a secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    compute: ComputeId,
    subject: Subject,
    /// In the order of the members. One that has given the host no grant has none.
    ports: Vec<Option<Port>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Port {
    address: SocketAddr,
    grant: u128,
    key: Key,
    /// The scope and `key`, which only that acceptor and the host can open.
    sealed_scope: Bytes,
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
        &self.subject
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
    /// AES-GCM-SIV needs no unique nonce. Without one, it shows only which messages are repeats.
    fn cipher(&self) -> Cipher {
        Cipher(LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &self.0).expect("32 bytes")))
    }
}

/// Encrypts and authenticates. What is sealed as one `kind` does not open as another.
struct Cipher(LessSafeKey);

impl Cipher {
    fn seal(&self, kind: u8, value: &impl Serialize) -> Vec<u8> {
        let (mut bytes, nonce) = (compact(value), Nonce::assume_unique_for_key([0; _]));
        let sealed = self.0.seal_in_place_append_tag(nonce, Aad::from([kind]), &mut bytes);
        sealed.map(|()| bytes).expect("it is short")
    }

    fn open<T: DeserializeOwned>(&self, kind: u8, sealed: &[u8]) -> Option<T> {
        let (mut bytes, nonce) = (sealed.to_vec(), Nonce::assume_unique_for_key([0; _]));
        postcard::from_bytes(self.0.open_in_place(nonce, Aad::from([kind]), &mut bytes).ok()?).ok()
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

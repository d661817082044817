//! One version of a key, and what is recorded about its place in the key's chain.

use std::num::NonZeroU16;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_base::{Key, Lsn, Value};

/// The three forms of [`Value`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Image,
    Delta,
    Seed,
}

impl Kind {
    pub fn join(self, bytes: Bytes) -> Value {
        match self {
            Self::Image => Value::Image(bytes),
            Self::Delta => Value::Delta(bytes),
            Self::Seed => Value::Seed(bytes),
        }
    }

    /// How many records a read of such a version replays, unless that depends on earlier ones.
    pub fn depth(self) -> Option<u8> {
        match self {
            Self::Image => Some(0),
            Self::Seed => Some(1),
            Self::Delta => None,
        }
    }

    pub fn split(value: &Value) -> (Self, &[u8]) {
        match value {
            Value::Image(bytes) => (Self::Image, bytes),
            Value::Delta(bytes) => (Self::Delta, bytes),
            Value::Seed(bytes) => (Self::Seed, bytes),
        }
    }
}

/// A fingerprint of a position: enough to notice that a delta meets the wrong predecessor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag(NonZeroU16);

impl Tag {
    pub fn of(position: Lsn) -> Self {
        let mixed = position.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 48;
        Self::from_bits(mixed as u16)
    }

    pub fn from_bits(bits: u16) -> Self {
        Self(NonZeroU16::new(bits).unwrap_or(NonZeroU16::MIN))
    }

    /// Never zero.
    pub fn to_bits(self) -> u16 {
        self.0.get()
    }
}

/// A version on its way into or out of a layer.
#[derive(Clone, Debug)]
pub struct Entry<B = Bytes> {
    pub key: Key,
    pub position: Lsn,
    pub kind: Kind,
    pub bytes: B,
    /// The version that this delta applies to. Known only for a key's first in its layer.
    pub follows: Option<Tag>,
    /// At least the records that a read of it replays. Known only for a key's last in its layer.
    pub depth: Option<u8>,
}

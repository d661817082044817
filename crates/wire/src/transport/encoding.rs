//! The two encodings of what nodes say to each other.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use silt_base::{Error, Result};

/// Several times as deep as any message, and far too shallow to exhaust a stack.
const NESTING_MAX: usize = 32;
const REASON_BYTES_MAX: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// CBOR, which names each field and variant. A reader skips the fields that it does not know,
    /// so a new one only has to be an `Option` or have a `#[serde(default)]`. What an older reader
    /// must not overlook needs a new variant or a new call, which it refuses.
    Tagged,
    /// `postcard`, for WAL and pages. It names nothing, so any change needs a new
    /// [`Version`](super::Version).
    Compact,
}

/// A value as it goes into a frame, which is itself compact.
#[derive(Serialize)]
#[serde(untagged)]
pub(super) enum Encoded<T> {
    Tagged(Bytes),
    Compact(T),
}

impl Encoding {
    pub(super) fn encode<T: Serialize>(self, value: T) -> Result<Encoded<T>> {
        match self {
            Self::Tagged => to_cbor(&value).map(Encoded::Tagged),
            Self::Compact => Ok(Encoded::Compact(value)),
        }
    }

    /// Reads what [`Encoded`] wrote. The sender may be of another release, so a failure is
    /// `Unavailable`: another node, or this one after its upgrade, may understand.
    pub(super) fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T> {
        match self {
            Self::Tagged => from_cbor(postcard::from_bytes(bytes).map_err(Error::unavailable)?),
            Self::Compact => postcard::from_bytes(bytes).map_err(Error::unavailable),
        }
    }
}

/// A part of a compact message that is [tagged](Encoding::Tagged), and so can gain fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tagged<T>(pub T);

impl<T: Serialize> Serialize for Tagged<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to_cbor(&self.0).map_err(serde::ser::Error::custom)?.serialize(to)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Tagged<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from_cbor(&Bytes::deserialize(from)?).map(Self).map_err(serde::de::Error::custom)
    }
}

fn to_cbor(value: &impl Serialize) -> Result<Bytes> {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).map_err(Error::invalid)?;
    Ok(bytes.into())
}

fn from_cbor<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    use ciborium::de::Error::{Io, RecursionLimitExceeded, Semantic, Syntax};
    ciborium::de::from_reader_with_recursion_limit(bytes, NESTING_MAX).map_err(|error| {
        Error::unavailable(match &error {
            Io(_) => "it ends early",
            Syntax(_) => "it is not CBOR",
            RecursionLimitExceeded => "it is nested too deeply",
            // Such a reason quotes the peer's text, which can be of any length.
            Semantic(_, reason) => &reason[..reason.floor_char_boundary(REASON_BYTES_MAX)],
        })
    })
}

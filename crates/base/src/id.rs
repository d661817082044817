//! Identifiers and counters. Each has its own type so that two can never be swapped.

use std::fmt;
use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

use crate::Error;

/// Serializes a newtype as its text in formats that people read, and as its number elsewhere.
macro_rules! text_or_number {
    ($name:ident, $number:ty) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
                } else {
                    <$number>::deserialize(from).map(Self)
                }
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }
    };
}
pub(crate) use text_or_number;

macro_rules! random_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u128);

        impl $name {
            /// An id that has never been used before.
            pub fn generate() -> Self {
                Self(rand::random())
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:032x}", self.0)
            }
        }

        impl FromStr for $name {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self, Error> {
                u128::from_str_radix(text, 16).map(Self).map_err(|_| {
                    Error::invalid(format_args!("{text:?} is not a {}", stringify!($name)))
                })
            }
        }

        text_or_number!($name, u128);
    };
}

random_id!(
    /// A part of an image that is being imported. It is a digest of the part's keys and values.
    PartId
);
random_id!(
    /// A customer's database with all its branches.
    TenantId
);
random_id!(
    /// One line of history. A branch is a name that points at a timeline.
    TimelineId
);
random_id!(
    /// An immutable snapshot that a tenant's first timeline forks from.
    ImageId
);
random_id!(
    /// One run of one Postgres server.
    ComputeId
);
random_id!(
    /// One run of a node's process.
    BootId
);
random_id!(
    /// Names a token of the HTTP API, so that it can be revoked.
    TokenId
);
random_id!(
    /// One life of a node's disk. An emptied or rolled-back disk gets a new one.
    Incarnation
);

impl TokenId {
    /// The first operator's token, which is made before there is a catalog.
    pub const FIRST: Self = Self(0);
}

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

counter!(
    /// Numbers the writers of a timeline. Each term has at most one.
    Term
);
counter!(
    /// Numbers what the catalog hands out in turn: a shard's owners, a timeline's memberships.
    Generation
);

/// The name that an operator gave a node, such as `acceptor-1`. It outlives addresses and disks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeName(ArrayString<{ NodeName::LENGTH_MAX }>);

impl NodeName {
    const LENGTH_MAX: usize = 32;

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for NodeName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
        match ArrayString::from(text) {
            Ok(name) if !text.is_empty() && text.bytes().all(allowed) => Ok(Self(name)),
            _ => Err(Error::invalid(format_args!(
                "{text:?} is not a node name: use 1 to {} letters, digits and hyphens",
                Self::LENGTH_MAX
            ))),
        }
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl fmt::Debug for NodeName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

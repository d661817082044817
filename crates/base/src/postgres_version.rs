//! The major versions of Postgres that a tenant can have.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// A major version that Silt supports. Compact encodings store its index: add variants at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PostgresVersion {
    #[serde(rename = "15")]
    V15 = 15,
    #[serde(rename = "16")]
    V16,
    #[serde(rename = "17")]
    V17,
    #[serde(rename = "18")]
    V18,
}

impl PostgresVersion {
    pub const ALL: [Self; 4] = [Self::V15, Self::V16, Self::V17, Self::V18];

    /// Of all that was stored before tenants had a choice.
    pub fn unstated() -> Self {
        Self::V15
    }

    pub fn major(self) -> u32 {
        self as u32
    }
}

impl fmt::Display for PostgresVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.major().fmt(formatter)
    }
}

impl FromStr for PostgresVersion {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let [oldest, .., newest] = Self::ALL;
        Self::ALL.into_iter().find(|version| version.to_string() == text).ok_or_else(|| {
            Error::invalid(format_args!(
                "Silt runs the major versions {oldest} to {newest}, and not PostgreSQL {text}"
            ))
        })
    }
}

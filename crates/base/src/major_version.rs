//! The number of a major version of Postgres. Only `silt-postgres` knows what it implies.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Error;

/// The 17 of PostgreSQL 17.4. It may be one that this release of Silt cannot run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MajorVersion(pub u16);

impl MajorVersion {
    /// Silt 0.1 ran no other, so whatever records no version has this one.
    pub const UNRECORDED: Self = Self(15);

    /// Such as `15, 17`, or `none`.
    pub fn list(versions: impl IntoIterator<Item = Self>) -> String {
        let numbers = Vec::from_iter(versions.into_iter().map(|version| version.to_string()));
        if numbers.is_empty() { "none".into() } else { numbers.join(", ") }
    }
}

impl fmt::Display for MajorVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for MajorVersion {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        text.parse().map(Self).map_err(|_| {
            Error::invalid(format_args!("{text:?} is no major version of PostgreSQL, such as 17"))
        })
    }
}

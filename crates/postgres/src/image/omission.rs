//! What an import cannot bring.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Something of the source that the tenant lacks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Omission {
    /// Completes "Leaving out …".
    pub what: String,
    /// Why it cannot come along.
    pub why: String,
    /// Without it, a table or a view is missing or behaves differently.
    #[serde(default, rename = "essential")]
    pub is_essential: bool,
}

impl Omission {
    /// One that an import only names.
    pub fn new(what: &str, why: &str) -> Self {
        Self { what: what.into(), why: why.into(), is_essential: false }
    }

    /// One that stops an import, unless the user has asked for a part of the source.
    pub fn essential(what: &str, why: &str) -> Self {
        Self { is_essential: true, ..Self::new(what, why) }
    }
}

/// One line, in which the source's text cannot steer a terminal.
impl fmt::Display for Omission {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{}: {}", self.what, self.why).replace(char::is_control, " "))
    }
}

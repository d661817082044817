//! Whether a compute writes its timeline, or reads it at an LSN.

use serde::{Deserialize, Serialize};
use silt_base::Lsn;

/// What a compute does with its timeline. Logins ask for a mode, the catalog keeps each mode's
/// computes apart, and a compute's token allows no more than its mode needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename = "Access")]
pub enum ComputeMode {
    /// Wins an election, and writes from the end of the WAL on.
    #[default]
    #[serde(rename = "Write")]
    Writer,
    /// Reads at this one LSN, which is a record's end.
    ReadAt(Lsn),
}

impl ComputeMode {
    /// The mode of a URL that is read-only at an LSN, if it names one.
    pub fn at(lsn: Option<Lsn>) -> Self {
        lsn.map_or(Self::Writer, Self::ReadAt)
    }

    /// The reverse of [`Self::at`].
    pub fn read_only_at(self) -> Option<Lsn> {
        match self {
            Self::Writer => None,
            Self::ReadAt(lsn) => Some(lsn),
        }
    }
}

/// For `#[serde(with)]`, on a mode that a row or a message holds as an optional LSN.
pub mod as_optional_lsn {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::ComputeMode;

    /// Writes nothing for a writer, and the LSN for a reader.
    pub fn serialize<S: Serializer>(mode: &ComputeMode, serializer: S) -> Result<S::Ok, S::Error> {
        mode.read_only_at().serialize(serializer)
    }

    /// Reads what [`serialize`] has written.
    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<ComputeMode, D::Error> {
        Option::deserialize(from).map(ComputeMode::at)
    }
}

//! Lists of slot numbers, borrowed from a record or a delta.

use serde::{Deserialize, Serialize};
use silt_base::Result;

use crate::reader::Reader;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Slots<'a>(#[serde(with = "serde_bytes")] &'a [u8]);

impl<'a> Slots<'a> {
    pub fn read(reader: &mut Reader<'a>, count: impl Into<usize>) -> Result<Self> {
        reader.take(count.into() * size_of::<u16>()).map(Self)
    }

    /// All that `reader` has left.
    pub fn rest(reader: Reader<'a>) -> Self {
        Self(reader.rest())
    }

    pub fn iter(self) -> impl DoubleEndedIterator<Item = u16> + ExactSizeIterator + Clone {
        self.0.as_chunks().0.iter().copied().map(u16::from_le_bytes)
    }

    /// The first with the second, the third with the fourth, and so on.
    pub fn pairs(self) -> impl Iterator<Item = (u16, u16)> {
        self.iter().step_by(2).zip(self.iter().skip(1).step_by(2))
    }
}

//! Which saved unlogged relations count at an LSN.

use serde::{Deserialize, Serialize};
use silt_base::{Key, Lsn};

use super::{Item, decode_exactly};
use crate::key;

/// The last clean stop that saved unlogged relations, and what has become of them. It is absent if
/// no stop has saved one and no change to one has been logged.
///
/// An *epoch* is a series of computes with no crash between them, and is named by the LSN at which
/// the first started. Each relation is saved with its epoch. Those of any other have been through a
/// crash since, and are reset, whatever pages storage still has of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanStop {
    pub epoch: Lsn,
    /// The end of the record that wrote this value.
    pub end: Lsn,
    /// `None` if that record is the stop's marker. The relations then count only until the next
    /// record, since a compute that does not say otherwise may change them without logging it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub since: Option<SinceStop>,
}

/// This is a stored format: add variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SinceStop {
    /// A compute runs on the saved relations, and will log its first change to any of them.
    Unchanged,
    /// A compute has changed an unlogged relation, and only its own files have the result.
    Changed,
    /// A compute has started with all unlogged relations empty, and has changed none.
    Emptied,
}

impl CleanStop {
    /// The epoch of the relations that a fork has, if the last record before it ends at `position`.
    pub fn epoch_at(self, position: Lsn) -> Option<Lsn> {
        let counts = self.since.map_or(self.end == position, |it| it == SinceStop::Unchanged);
        counts.then_some(self.epoch)
    }
}

/// A marker's value has no third field, so that a cluster below version 7 can be read by Silt 0.3.
impl Item for CleanStop {
    const KEY: Key = Key { kind: key::STATE, object: 24, ..Key::MIN };

    fn decode(value: &[u8]) -> Option<Self> {
        let marker = decode_exactly(value).map(|(epoch, end)| Self { epoch, end, since: None });
        marker.or_else(|| decode_exactly(value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marker_keeps_its_stored_form_and_counts_only_at_its_own_end() {
        let marker = CleanStop { epoch: Lsn(8), end: Lsn(96), since: None };
        // Ingest serializes an item by itself.
        assert_eq!(postcard::to_stdvec(&marker).unwrap(), [8, 96]);
        let states = [SinceStop::Unchanged, SinceStop::Changed, SinceStop::Emptied].map(Some);
        let counts = [None].into_iter().chain(states).map(|since| {
            let stop = CleanStop { since, ..marker };
            assert_eq!(CleanStop::decode(&stop.encode()), Some(stop));
            [96, 200].map(|position| stop.epoch_at(Lsn(position)).is_some())
        });
        assert_eq!(Vec::from_iter(counts), [[true, false], [true; 2], [false; 2], [false; 2]]);
        assert_eq!(CleanStop::decode(&[8, 96, 1, 3]), None);
    }
}

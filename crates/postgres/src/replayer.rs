//! Sends each key's deltas to the code that wrote them.

use bytes::Bytes;
use silt_base::{Error, Key, Lsn, Replay, Result, Stamp};

use crate::page::{PAGE_BYTES, header};
use crate::{free_space, key, redo, slru};

/// Replays the deltas of every key that [`crate::Ingest`] writes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Replayer;

impl Replay for Replayer {
    fn replay(&self, key: Key, base: Option<Bytes>, records: &[(Lsn, Bytes)]) -> Result<Bytes> {
        let value = match (key.kind, base) {
            (_, Some(base)) if records.is_empty() => Ok(base),
            (Key::STRIPED, base) => redo::replay_stored(key, base.as_deref(), records),
            (key::FREE_SPACE, base) => free_space::replay(base.as_deref(), records),
            (key::STATUS, base) => slru::replay(base.as_deref(), records),
            _ => Err(Error::damaged("this kind of key has no deltas")),
        };
        value.map_err(|error| error.context(format_args!("replaying {}", key::describe(key))))
    }

    fn as_of_earlier_release(&self, key: Key, value: &[u8]) -> Option<(Lsn, Bytes)> {
        redo::brin::map_as_copied(value).filter(|_| key.kind == Key::STRIPED)
    }

    /// Status pages and free-space maps have none. Their records only set bits and bytes, as do those
    /// that leave a relation's page unstamped.
    fn stamp(&self, key: Key, value: &[u8]) -> Option<Stamp> {
        let page = Some(value).filter(|it| key.kind == Key::STRIPED && it.len() == PAGE_BYTES)?;
        // A table's rows keep their slots. Each kind of index has special space.
        let is_ordered = usize::from(header::SPECIAL.read(page).ok()?) != PAGE_BYTES;
        Some(Stamp { position: header::LSN.read(page).ok()?, is_ordered })
    }
}

//! Reads round the *premature* images that a cleanup of `b6066dac` could store.
//!
//! Such an image stands at the position of one record, and has already taken in some of the next.
//! It is right for a position that was kept, and no position in between was. So each read that gets
//! to it has all those records, and need only leave them out.
//!
//! The image's [`Stamp`] gives it away, by naming exactly one of them. That a stamp lies in the future
//! proves nothing, since a value that was copied or never logged can have any.

use bytes::Bytes;
use silt_base::{Error, Key, Lsn, Replay, Result, Stamp};

pub struct Premature<'a> {
    replay: &'a dyn Replay,
    key: Key,
    image: &'a Bytes,
    stamp: Stamp,
    /// Oldest first. The image has the first `included` of them.
    records: &'a [(Lsn, Bytes)],
    included: usize,
}

/// As [`Replay::replay`], for a `base` that a cleanup may have stored. If the value `is_for_image`,
/// records that are not among these may be replayed on it, here or in a fork.
pub fn replay_once(
    replay: &dyn Replay,
    key: Key,
    base: Option<Bytes>,
    records: &[(Lsn, Bytes)],
    is_for_image: bool,
) -> Result<Bytes> {
    match base.as_ref().and_then(|image| Premature::find(replay, key, image, records)) {
        Some(premature) => premature.recover(is_for_image),
        None => replay.replay(key, base, records),
    }
}

impl<'a> Premature<'a> {
    /// `None` if `image` has taken in none of `records`, or only such as may be replayed twice.
    pub fn find(
        replay: &'a dyn Replay,
        key: Key,
        image: &'a Bytes,
        records: &'a [(Lsn, Bytes)],
    ) -> Option<Self> {
        let stamp = replay.stamp(key, image)?;
        let last = records.binary_search_by_key(&stamp.position, |record| record.0).ok()?;
        Some(Self { replay, key, image, stamp, records, included: last + 1 })
    }

    /// Whether that release answered a read of these records with a wrong value, and no error.
    pub fn was_misread(&self) -> bool {
        let twice = self.replay.replay(self.key, Some(self.image.clone()), self.records);
        twice.is_ok_and(|twice| self.once() != Ok(twice))
    }

    fn once(&self) -> Result<Bytes> {
        match &self.records[self.included..] {
            [] => Ok(self.image.clone()),
            later => self.replay.replay(self.key, Some(self.image.clone()), later),
        }
    }

    /// A later record may have been made for the wrong value, if that could be read. Where records
    /// count entries, it would then change other entries of the right one, and nothing would tell.
    fn recover(&self, is_for_image: bool) -> Result<Bytes> {
        let may_have_later = is_for_image || self.included < self.records.len();
        let value = match may_have_later && self.stamp.is_ordered && self.was_misread() {
            true => Err(Error::damaged("later records may be meant for a wrong copy of it")),
            false => self.once(),
        };
        value.map_err(|error| error.context("an earlier release stored a premature image"))
    }
}

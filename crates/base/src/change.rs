//! The seam between storage, which keeps opaque values, and Postgres, which gives them meaning.

use bytes::Bytes;

use crate::{Key, KeyRange, Lsn, Result};

/// One version of a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    /// The whole value.
    Image(Bytes),
    /// A record to replay on the version before it.
    Delta(Bytes),
    /// A record to replay on nothing: it needs no earlier version.
    Seed(Bytes),
}

/// One effect of a log record.
///
/// A record writes a key at most once, and its erasures take effect before its writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    Write(Key, Value),
    /// Makes every key of the range absent, including those inherited from ancestors.
    Erase(KeyRange),
}

/// What a value says of the records that it has taken in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// That of the last record which stamped it. A value that no record here has made can have any.
    pub position: Lsn,
    /// Whether records name the value's entries by their rank, so that one entry too many changes
    /// what all later records mean.
    pub is_ordered: bool,
}

/// Turns a chain of versions into a value. It is pure, and fails rather than panics on bad input.
pub trait Replay: Send + Sync + 'static {
    /// Applies `records`, oldest first, to `base`. There is no base if the first record is a
    /// [`Value::Seed`], or if the key was absent before it.
    fn replay(&self, key: Key, base: Option<Bytes>, records: &[(Lsn, Bytes)]) -> Result<Bytes>;

    /// If `value` may come of versions that an earlier release did not make of the same log: the
    /// position and the value of that release's last version. A stored delta may follow that one.
    fn as_of_earlier_release(&self, _key: Key, _value: &[u8]) -> Option<(Lsn, Bytes)> {
        None
    }

    /// `None` if the values of `key` have no stamp. Replaying a value's last records again must not
    /// change what it means, unless one of them has stamped it.
    fn stamp(&self, _key: Key, _value: &[u8]) -> Option<Stamp> {
        None
    }
}

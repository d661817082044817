//! The relation forks that storage has, for whoever wants to fetch pages before Postgres asks.

use std::ops::Range;

use silt_base::{Key, KeyRange};

use crate::key::{self, Database};
use crate::page::{PAGE_BYTES, header};
use crate::slru::SEGMENT_PAGES;
use crate::{Fork, PageId, state};

/// Postgres's `FirstNormalObjectId`.
const FIRST_USER_NUMBER: u32 = 16384;
/// `Template1DbOid` and `Template0DbOid`.
const TEMPLATES: [u32; 2] = [1, 4];

/// One fork of one relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredFork {
    /// The key of block zero.
    pub first: Key,
    pub blocks: u32,
}

impl StoredFork {
    /// A scan of these keys lists all forks.
    pub const SIZES: KeyRange =
        Key { kind: key::SIZE, ..Key::MIN }..=Key { kind: key::SIZE, ..Key::MAX };

    /// Reads one result of such a scan.
    pub fn of_size(key: Key, value: &[u8]) -> Option<Self> {
        Some(Self {
            first: PageId::of_key(key).ok()?.key(),
            blocks: state::decode_size(value).ok()?,
        })
    }

    /// Whether it is in `template0` or `template1`.
    pub fn is_in_template(self) -> bool {
        TEMPLATES.contains(&Database::of_key(self.first).id)
    }
}

/// The blocks of a range of changed keys, if those are pages of one relation fork or SLRU, and the
/// range is sure to hold no erasure. An erasure covers up to four billion pages that do not exist.
pub fn written_blocks(changed: &KeyRange) -> Option<Range<u32>> {
    let (first, last) = (*changed.start(), *changed.end());
    // In a relation, an erasure reaches to the end of a fork. In an SLRU it takes whole segments.
    let blocks = first.block..last.block.checked_add(1)?;
    let are_written_pages = match first.kind {
        Key::STRIPED => usize::from(first.part) < Fork::ALL.len(),
        key::FREE_SPACE => true,
        key::STATUS => blocks.len() < SEGMENT_PAGES as usize,
        _ => false,
    };
    (are_written_pages && Key { block: last.block, ..first } == last).then_some(blocks)
}

/// Whether this page is of an SLRU, or of a system catalog that has never been rewritten.
pub fn is_system(key: Key) -> bool {
    key.object < FIRST_USER_NUMBER
}

/// Whether a relation with this page is an index, which has a special space in each.
pub fn is_index(page: &[u8]) -> bool {
    header::SPECIAL.read(page).is_ok_and(|special| (1..PAGE_BYTES).contains(&special.into()))
}

#[cfg(test)]
mod tests {
    use silt_base::Change;

    use super::*;
    use crate::slru::Slru;

    #[test]
    fn no_truncation_of_an_slru_is_taken_for_written_pages() {
        for slru in Slru::ALL {
            let segment = slru.entries_per_segment();
            for (oldest, newest) in [(0, 0), (segment, segment), (9 * segment, 7 * segment)] {
                for change in slru.segments(oldest, newest).erase_rest() {
                    let Change::Erase(range) = change else { unreachable!() };
                    assert_eq!(written_blocks(&range), None, "{slru:?}");
                }
            }
            assert_eq!(written_blocks(&(slru.key(5)..=slru.key(6))), Some(5..7));
        }
    }
}

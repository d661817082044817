//! The layout that all of Postgres's relation pages share.
//!
//! ```text
//! | header | line pointers → |   free space   | ← items | special space |
//! 0        24                lower            upper     special         8192
//! ```
//!
//! A page may hold any bytes at all, so each operation checks what it relies on. One that fails
//! can leave the page half changed.

mod checksum;
mod field;
mod items;
mod line_pointer;
mod removal;

use silt_base::{Error, Lsn, Result};

pub use self::checksum::checksum;
pub use self::field::{Array, Field, Scalar, Tid};
pub use self::line_pointer::{LinePointer, LineState};

pub const PAGE_BYTES: usize = 8192;
pub const HEADER_BYTES: usize = 24;
/// The block number that names no block.
pub const NO_BLOCK: u32 = u32::MAX;
/// Slots number a page's line pointers from one.
pub const NO_SLOT: u16 = 0;

/// The fields of the page header.
pub mod header {
    use super::{Field, Lsn};

    pub const LSN: Field<Lsn> = Field::at(0);
    pub const CHECKSUM: Field<u16> = Field::at(8);
    pub const FLAGS: Field<u16> = Field::at(10);
    pub const LOWER: Field<u16> = Field::at(12);
    pub const UPPER: Field<u16> = Field::at(14);
    pub const SPECIAL: Field<u16> = Field::at(16);
    pub const SIZE_AND_VERSION: Field<u16> = Field::at(18);
    /// The oldest transaction that may have left something to prune.
    pub const PRUNE_XID: Field<u32> = Field::at(20);

    pub const HAS_FREE_LINES: u16 = 1 << 0;
    pub const FULL: u16 = 1 << 1;
    pub const ALL_VISIBLE: u16 = 1 << 2;
}

const LAYOUT_VERSION: u16 = 4;

/// Rounds up to the alignment of items.
pub const fn aligned(bytes: usize) -> usize {
    bytes.next_multiple_of(8)
}

/// Whether no record has stamped the page that begins with `start`. GiST marks such pages with one.
pub fn was_never_logged(start: &[u8]) -> bool {
    start.get(header::LSN.range()).is_none_or(|stamp| Lsn::load(stamp) <= Lsn(1))
}

/// Whether the page that begins with `start` has a sequence's layout, as some metapages do too.
/// The log runs ahead of a sequence's page, so replay does not give that page back.
pub fn may_be_sequence(start: &[u8]) -> bool {
    const SPECIAL_START: u16 = (PAGE_BYTES - aligned(size_of::<u32>())) as u16;
    start.get(header::SPECIAL.range()).is_none_or(|special| u16::load(special) == SPECIAL_START)
}

#[derive(Clone, PartialEq, Eq)]
pub struct Page([u8; PAGE_BYTES]);

/// A page's boundaries, checked: `HEADER_BYTES <= lower <= upper <= special <= PAGE_BYTES`.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub lower: usize,
    pub upper: usize,
    pub special: usize,
}

impl Layout {
    #[inline]
    pub fn of(page: &[u8; PAGE_BYTES]) -> Result<Self> {
        let [lower, upper, special] = [header::LOWER, header::UPPER, header::SPECIAL]
            .map(|field| u16::load(&page[field.range()]).into());
        let layout = Self { lower, upper, special };
        if [HEADER_BYTES, lower, upper, special, PAGE_BYTES].is_sorted() {
            Ok(layout)
        } else {
            Err(Error::damaged(format_args!("the page is absent or damaged: {layout:?}")))
        }
    }
}

impl Page {
    /// A page that was never written.
    pub const ZEROED: Self = Self([0; PAGE_BYTES]);

    /// A page without items.
    pub fn empty(special_bytes: u8) -> Self {
        let mut page = Self::ZEROED;
        let special = (PAGE_BYTES - aligned(special_bytes.into())) as u16;
        page.set(header::LOWER, HEADER_BYTES as u16);
        page.set(header::UPPER, special);
        page.set(header::SPECIAL, special);
        page.set(header::SIZE_AND_VERSION, PAGE_BYTES as u16 | LAYOUT_VERSION);
        page
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let mut page = Self::ZEROED;
        page.copy_from(bytes).map(|()| page)
    }

    pub fn copy_from(&mut self, bytes: &[u8]) -> Result<()> {
        if bytes.len() != PAGE_BYTES {
            return Err(Error::damaged(format_args!("{} bytes are not a page", bytes.len())));
        }
        self.0.copy_from_slice(bytes);
        Ok(())
    }

    pub fn bytes(&self) -> &[u8; PAGE_BYTES] {
        &self.0
    }

    pub fn bytes_mut(&mut self) -> &mut [u8; PAGE_BYTES] {
        &mut self.0
    }

    /// Whether the page has no header yet.
    pub fn is_new(&self) -> bool {
        self.get(header::UPPER) == 0
    }

    #[inline]
    pub fn get<T: Scalar>(&self, field: Field<T>) -> T {
        T::load(&self.0[field.range()])
    }

    #[inline]
    pub fn set<T: Scalar>(&mut self, field: Field<T>, value: T) {
        value.store(&mut self.0[field.range()]);
    }

    #[inline]
    pub fn update<T: Scalar>(&mut self, field: Field<T>, change: impl FnOnce(T) -> T) {
        self.set(field, change(self.get(field)));
    }

    pub fn write(&mut self, at: usize, bytes: &[u8]) -> Result<()> {
        write_within(&mut self.0, at, bytes)
    }

    #[inline]
    pub fn layout(&self) -> Result<Layout> {
        Layout::of(&self.0)
    }

    pub fn zero_free_space(&mut self) -> Result<()> {
        let Layout { lower, upper, .. } = self.layout()?;
        self.0[lower..upper].fill(0);
        Ok(())
    }
}

impl AsRef<[u8]> for Page {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// Copies `bytes` into `target`, which must have room for them at `at`.
pub fn write_within(target: &mut [u8], at: usize, bytes: &[u8]) -> Result<()> {
    let place = target.get_mut(at..).and_then(|rest| rest.get_mut(..bytes.len()));
    place.ok_or_else(|| Error::damaged("a write passes the end"))?.copy_from_slice(bytes);
    Ok(())
}

//! How edits are stored: a format byte, then each edit in `postcard`'s encoding.

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use silt_base::{Error, Result, Value};

use super::edit::Edit;
use crate::PageId;
use crate::page::{Field, PAGE_BYTES, Scalar, header};

const FORMAT: u8 = 1;
/// Far more than Postgres ever says about one page.
const DELTA_BYTES_MAX: usize = 8 * PAGE_BYTES;

pub(super) fn for_each_edit(delta: &[u8], mut visit: impl FnMut(Edit) -> Result<()>) -> Result<()> {
    let Some((&FORMAT, mut rest)) = delta.split_first() else {
        return Err(Error::damaged(format_args!("unknown delta format {:?}", delta.first())));
    };
    while !rest.is_empty() {
        let edit;
        (edit, rest) = postcard::take_from_bytes(rest)
            .map_err(|error| Error::damaged(format_args!("an unreadable edit: {error}")))?;
        visit(edit)?;
    }
    Ok(())
}

/// The deltas of one record.
#[derive(Default)]
pub(super) struct Deltas {
    /// The first `used` are this record's. The rest are kept for their buffers.
    pages: Vec<(PageId, Delta)>,
    used: usize,
}

impl Deltas {
    pub fn clear(&mut self) {
        self.used = 0;
    }

    pub fn get(&self, page: PageId) -> Option<&Delta> {
        self.index_of(page).map(|index| &self.pages[index].1)
    }

    /// The page's delta so far, which begins empty.
    pub fn entry(&mut self, page: PageId) -> &mut Delta {
        let index = self.index_of(page).unwrap_or_else(|| {
            if self.used == self.pages.len() {
                self.pages.push((page, Delta::default()));
            }
            self.pages[self.used].0 = page;
            self.pages[self.used].1.clear();
            self.used += 1;
            self.used - 1
        });
        &mut self.pages[index].1
    }

    pub fn values(&self) -> impl Iterator<Item = (PageId, Value)> {
        self.pages[..self.used].iter().map(|(page, delta)| (*page, delta.to_value()))
    }

    fn index_of(&self, page: PageId) -> Option<usize> {
        self.pages[..self.used].iter().position(|(other, _)| *other == page)
    }
}

/// The edits of one page, as they are being written down.
pub(super) struct Delta {
    bytes: Vec<u8>,
    /// Whether some edit replaces the whole page.
    pub is_seed: bool,
}

impl Default for Delta {
    fn default() -> Self {
        Self { bytes: vec![FORMAT], is_seed: false }
    }
}

impl Delta {
    fn clear(&mut self) {
        self.bytes.truncate(size_of_val(&FORMAT));
        self.is_seed = false;
    }

    pub fn push<'a>(&mut self, edit: impl Into<Edit<'a>>) -> Result<()> {
        let edit = edit.into();
        self.is_seed |= edit.replaces_page();
        postcard::serialize_with_flavor(&edit, Bounded(&mut self.bytes))
            .map_err(|_| Error::damaged("it holds more than could fit on a page"))
    }

    pub fn set<T: Scalar>(&mut self, field: Field<T>, value: T) -> Result<()> {
        let bytes = &mut [0; size_of::<u64>()][..T::BYTES];
        value.store(bytes);
        self.write(field.offset().into(), bytes)
    }

    pub fn set_in_item<T: Scalar>(&mut self, slot: u16, field: Field<T>, value: T) -> Result<()> {
        let bytes = &mut [0; size_of::<u64>()][..T::BYTES];
        value.store(bytes);
        self.push(Edit::WriteInItem { slot, at: field.offset(), bytes })
    }

    pub fn set_flags(&mut self, field: Field<u16>, flags: u16) -> Result<()> {
        self.push(Edit::SetFlags { at: field.offset(), flags })
    }

    pub fn clear_flags(&mut self, field: Field<u16>, flags: u16) -> Result<()> {
        self.push(Edit::ClearFlags { at: field.offset(), flags })
    }

    pub fn write(&mut self, at: usize, bytes: &[u8]) -> Result<()> {
        if at + bytes.len() > PAGE_BYTES {
            return Err(Error::damaged("it writes past the end of a page"));
        }
        self.push(Edit::Write { at: at as u16, bytes })
    }

    /// For pages that keep other things than line pointers after their header.
    pub fn end_contents_at(&mut self, end: usize) -> Result<()> {
        self.set(header::LOWER, end as u16)
    }

    pub fn to_value(&self) -> Value {
        let bytes = Bytes::copy_from_slice(&self.bytes);
        if self.is_seed { Value::Seed(bytes) } else { Value::Delta(bytes) }
    }
}

/// Appends to a delta, up to [`DELTA_BYTES_MAX`].
struct Bounded<'a>(&'a mut Vec<u8>);

impl Flavor for Bounded<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if self.0.len() + bytes.len() > DELTA_BYTES_MAX {
            return Err(postcard::Error::SerializeBufferFull);
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

//! Typed names for places in a page or an item.

use std::marker::PhantomData;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use silt_base::{Error, Lsn, Result};

use super::{NO_BLOCK, NO_SLOT, PAGE_BYTES};

/// A value of fixed size, stored as Postgres stores it on a little-endian machine.
pub trait Scalar: Copy {
    const BYTES: usize;

    /// `bytes` has exactly [`Scalar::BYTES`], here and in [`Scalar::store`].
    fn load(bytes: &[u8]) -> Self;
    fn store(self, bytes: &mut [u8]);
}

macro_rules! little_endian {
    ($($number:ty),*) => {$(
        impl Scalar for $number {
            const BYTES: usize = size_of::<Self>();

            #[inline]
            fn load(bytes: &[u8]) -> Self {
                Self::from_le_bytes(bytes.try_into().expect("the caller cut it to size"))
            }

            #[inline]
            fn store(self, bytes: &mut [u8]) {
                bytes.copy_from_slice(&self.to_le_bytes());
            }
        }
    )*};
}

little_endian!(u8, u16, u32, u64, f64);

/// In a page, the high half of a position comes first.
impl Scalar for Lsn {
    const BYTES: usize = 8;

    #[inline]
    fn load(bytes: &[u8]) -> Self {
        Self(u64::load(bytes).rotate_left(32))
    }

    #[inline]
    fn store(self, bytes: &mut [u8]) {
        self.0.rotate_left(32).store(bytes);
    }
}

/// Where a tuple is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tid {
    pub block: u32,
    pub slot: u16,
}

impl Tid {
    pub const NONE: Self = Self { block: NO_BLOCK, slot: NO_SLOT };
}

/// The high half of the block comes first.
impl Scalar for Tid {
    const BYTES: usize = 6;

    #[inline]
    fn load(bytes: &[u8]) -> Self {
        Self { block: u32::load(&bytes[..4]).rotate_left(16), slot: u16::load(&bytes[4..]) }
    }

    #[inline]
    fn store(self, bytes: &mut [u8]) {
        self.block.rotate_left(16).store(&mut bytes[..4]);
        self.slot.store(&mut bytes[4..]);
    }
}

/// The place of a `T`. It always lies within a page, but need not lie within a given item.
#[derive(Clone, Copy, Debug)]
pub struct Field<T> {
    offset: u16,
    kind: PhantomData<T>,
}

impl<T: Scalar> Field<T> {
    /// For constants. An offset that comes from the log goes through [`Array::element`].
    pub const fn at(offset: usize) -> Self {
        assert!(offset + T::BYTES <= PAGE_BYTES);
        Self { offset: offset as u16, kind: PhantomData }
    }

    pub const fn offset(self) -> u16 {
        self.offset
    }

    pub(crate) fn range(self) -> Range<usize> {
        usize::from(self.offset)..usize::from(self.offset) + T::BYTES
    }

    #[inline]
    pub fn read(self, item: &[u8]) -> Result<T> {
        item.get(self.range()).map(T::load).ok_or_else(item_too_short)
    }

    #[inline]
    pub fn write(self, item: &mut [u8], value: T) -> Result<()> {
        value.store(item.get_mut(self.range()).ok_or_else(item_too_short)?);
        Ok(())
    }

    #[inline]
    pub fn update(self, item: &mut [u8], change: impl FnOnce(T) -> T) -> Result<()> {
        self.write(item, change(self.read(item)?))
    }
}

#[cold]
fn item_too_short() -> Error {
    Error::damaged("an item is too short for its fields")
}

/// The place of a row of `T`s, all within a page.
#[derive(Clone, Copy, Debug)]
pub struct Array<T> {
    first: Field<T>,
    pub length: usize,
}

impl<T: Scalar> Array<T> {
    pub const fn at(offset: usize, length: usize) -> Self {
        assert!(offset + length * T::BYTES <= PAGE_BYTES);
        Self { first: Field::at(offset), length }
    }

    pub fn element(self, index: u32) -> Result<Field<T>> {
        if index as usize >= self.length {
            let length = self.length;
            return Err(Error::damaged(format_args!("an array of {length} has no index {index}")));
        }
        Ok(Field::at(usize::from(self.first.offset) + index as usize * T::BYTES))
    }
}

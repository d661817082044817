//! Reads the fields of Postgres's structures, little-endian, from untrusted bytes.

use silt_base::{Error, Result};

use crate::RelationFile;

/// A cursor whose every read fails, rather than panics, when the bytes run out.
#[derive(Clone, Debug)]
pub struct Reader<'a> {
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes }
    }

    /// The bytes that have not been read.
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    #[inline]
    pub fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        match self.rest.split_off(..length) {
            Some(taken) => Ok(taken),
            None => Err(too_short(length, self.rest.len())),
        }
    }

    /// Passes over padding, or over fields that are of no interest.
    #[inline]
    pub fn skip(&mut self, length: usize) -> Result<&mut Self> {
        self.take(length)?;
        Ok(self)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (first, rest) =
            self.rest.split_first_chunk().ok_or_else(|| too_short(N, self.rest.len()))?;
        self.rest = rest;
        Ok(*first)
    }

    #[inline]
    pub fn bool(&mut self) -> Result<bool> {
        Ok(self.u8()? != 0)
    }

    #[inline]
    pub fn u8(&mut self) -> Result<u8> {
        self.array().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn u16(&mut self) -> Result<u16> {
        self.array().map(u16::from_le_bytes)
    }

    #[inline]
    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_le_bytes)
    }

    #[inline]
    pub fn u64(&mut self) -> Result<u64> {
        self.array().map(u64::from_le_bytes)
    }

    /// A count of four bytes, and then that many items of `N` bytes.
    pub fn counted<const N: usize>(&mut self) -> Result<&'a [[u8; N]]> {
        let count = self.u32()? as usize;
        Ok(self.take(count * N)?.as_chunks().0)
    }

    /// Passes over a count of four bytes, and then that many items of `item_bytes`.
    pub fn skip_counted(&mut self, item_bytes: usize) -> Result<&mut Self> {
        let count = self.u32()? as usize;
        self.skip(count * item_bytes)
    }

    #[inline]
    pub fn relation_file(&mut self) -> Result<RelationFile> {
        Ok(RelationFile { tablespace: self.u32()?, database: self.u32()?, number: self.u32()? })
    }
}

/// Returns `flags`, unless one is set that is not `known`: its meaning is never guessed at.
#[inline]
pub fn known_flags<T: Copy + Into<u32>>(flags: T, known: T) -> Result<T> {
    match flags.into() & !known.into() {
        0 => Ok(flags),
        unknown => Err(unknown_flags(unknown)),
    }
}

#[cold]
fn unknown_flags(flags: u32) -> Error {
    Error::damaged(format_args!("it has the flags {flags:#x}, which Silt does not know"))
}

#[cold]
fn too_short(wanted: usize, left: usize) -> Error {
    Error::damaged(format_args!("a field of {wanted} bytes is cut short at {left}"))
}

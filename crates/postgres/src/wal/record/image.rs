//! Whole pages inside a record: without their free space, and perhaps compressed.

use silt_base::{Error, Result};

use super::pglz;
use crate::page::PAGE_BYTES;
use crate::reader::Reader;

const HAS_HOLE: u8 = 0x01;
const APPLIES: u8 = 0x02;
const PGLZ: u8 = 0x04;
const LZ4: u8 = 0x08;
const ZSTD: u8 = 0x10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Compression {
    None,
    Pglz,
    Lz4,
    Zstd,
}

/// A page as it is after the record.
#[derive(Clone, Copy, Debug)]
pub struct Image<'a> {
    /// Whether replay takes the page from here. If not, the image only serves to check replay.
    pub applies: bool,
    pub compression: Compression,
    /// A run of zeros that was left out. It lies within the page.
    hole_start: u16,
    hole_bytes: u16,
    stored: &'a [u8],
}

impl<'a> Image<'a> {
    /// The bytes before the hole and those after it. Only a compressed image needs `buffer`.
    pub fn halves<'b>(&self, buffer: &'b mut Vec<u8>) -> Result<(&'b [u8], &'b [u8])>
    where
        'a: 'b,
    {
        let decompress: fn(&[u8], &mut [u8]) -> Option<usize> = match self.compression {
            Compression::None => return Ok(self.stored.split_at(self.hole_start.into())),
            Compression::Pglz => pglz::decompress,
            Compression::Lz4 => |from, to| lz4_flex::block::decompress_into(from, to).ok(),
            Compression::Zstd => |from, to| zstd::bulk::decompress_to_buffer(from, to).ok(),
        };
        buffer.resize(PAGE_BYTES - usize::from(self.hole_bytes), 0);
        if decompress(self.stored, buffer) != Some(buffer.len()) {
            let method = self.compression;
            return Err(Error::damaged(format_args!("a page image is not valid {method:?}")));
        }
        Ok(buffer.split_at(self.hole_start.into()))
    }

    /// The whole page.
    pub fn restore(&self) -> Result<[u8; PAGE_BYTES]> {
        let mut buffer = Vec::new();
        let (before, after) = self.halves(&mut buffer)?;
        let mut page = [0; PAGE_BYTES];
        page[..before.len()].copy_from_slice(before);
        page[PAGE_BYTES - after.len()..].copy_from_slice(after);
        Ok(page)
    }
}

/// What a record's directory says of an image.
pub(super) struct ImageEntry {
    empty: Image<'static>,
    stored_bytes: u16,
}

impl ImageEntry {
    pub fn read(reader: &mut Reader) -> Result<Self> {
        let (stored_bytes, hole_start, flags) = (reader.u16()?, reader.u16()?, reader.u8()?);
        let has_hole = flags & HAS_HOLE != 0;
        let compression = match flags & !(HAS_HOLE | APPLIES) {
            0 => Compression::None,
            PGLZ => Compression::Pglz,
            LZ4 => Compression::Lz4,
            ZSTD => Compression::Zstd,
            _ => return Err(Error::damaged("a page image has an unknown compression")),
        };
        let hole_bytes = match compression {
            Compression::None => (PAGE_BYTES as u16).saturating_sub(stored_bytes),
            _ if has_hole => reader.u16()?,
            _ => 0,
        };
        let is_sound = usize::from(stored_bytes) <= PAGE_BYTES
            && usize::from(hole_start) + usize::from(hole_bytes) <= PAGE_BYTES
            && (hole_start != 0) == has_hole
            && (hole_bytes != 0) == has_hole;
        if !is_sound {
            return Err(Error::damaged("a page image and its hole do not make a page"));
        }
        let applies = flags & APPLIES != 0;
        let empty = Image { applies, compression, hole_start, hole_bytes, stored: &[] };
        Ok(Self { empty, stored_bytes })
    }

    pub fn payload_bytes(&self) -> usize {
        self.stored_bytes.into()
    }

    pub fn attach<'a>(&self, payload: &mut Reader<'a>) -> Result<Image<'a>> {
        Ok(Image { stored: payload.take(self.payload_bytes())?, ..self.empty })
    }
}

//! Clears the bits of a source's visibility maps that its tables' pages do not bear out.
//!
//! Postgres mends such a bit without a WAL record, so storage would keep it for ever.

use std::os::unix::fs::FileExt;

use silt_base::{Context, PostgresVersion, Result};

use super::contents::{Values, path_of};
use super::stash::{Note, Notes};
use super::tree::Tree;
use super::{DirectoryImage, side_by_side};
use crate::Fork;
use crate::directory::path::{FILE_BLOCKS, RelationPath};
use crate::page::{HEADER_BYTES, PAGE_BYTES, header};

const ENTRY: u8 = 0b11;
const ENTRIES_PER_BYTE: u64 = 4;
const ENTRIES_PER_PAGE: u64 = (PAGE_BYTES - HEADER_BYTES) as u64 * ENTRIES_PER_BYTE;

/// Changes the copy's files, and not their checksums, so no Postgres may run there afterwards.
///
/// It reads whole tables, which would stall an upload if it were done as the image is read.
pub fn clear_stale_bits(image: &DirectoryImage, version: PostgresVersion) -> Result<()> {
    side_by_side(image.sources.as_slice(), |(_, values)| {
        let Values::File { path, pages } = values else { return Ok(()) };
        let map = RelationPath::parse(path).filter(|it| it.fork == Fork::Visibility);
        let Some(map) = map else { return Ok(()) };
        let (file, mut page) = (image.tree.writable_file(path)?, [0; PAGE_BYTES]);
        for offset in pages.clone().map(|index| u64::from(index) * PAGE_BYTES as u64) {
            file.read_exact_at(&mut page, offset)?;
            let first = u64::from(map.page_at(offset).block) * ENTRIES_PER_PAGE;
            let entries = &mut page[HEADER_BYTES..];
            if clear(&image.tree, map, version, first, entries).context(path)? {
                file.write_all_at(&page, offset)?;
            }
        }
        Ok(())
    })
}

/// `entries` describe the table's blocks from `first` on. Returns whether any was stale.
fn clear(
    tree: &Tree,
    map: RelationPath,
    version: PostgresVersion,
    first: u64,
    entries: &mut [u8],
) -> Result<bool> {
    let (mut open, mut file, mut was_stale) = (None, None, false);
    let mut notes = Notes::default();
    for entry in 0..ENTRIES_PER_PAGE {
        let byte = &mut entries[(entry / ENTRIES_PER_BYTE) as usize];
        let bits = ENTRY << (entry % ENTRIES_PER_BYTE * 2);
        if *byte & bits == 0 {
            continue;
        }
        let (block, mut head) = (first + entry, [0; HEADER_BYTES]);
        let segment = (block / u64::from(FILE_BLOCKS)) as u32;
        if open.replace(segment) != Some(segment) {
            let table = path_of(RelationPath { fork: Fork::Main, segment, ..map }, version);
            (file, notes) = (tree.file_if_present(&table)?, tree.originals.notes(&table)?);
        }
        let index = block % u64::from(FILE_BLOCKS);
        let note = notes.get(index as u32);
        if let (Some(file), None) = (&file, note) {
            // Beyond the table's end this reads nothing, and the bits go.
            file.read_at(&mut head, index * PAGE_BYTES as u64)?;
        }
        let is_flagged = header::FLAGS.read(&head)? & header::ALL_VISIBLE != 0;
        if !note.map_or(is_flagged, Note::is_all_visible) {
            *byte &= !bits;
            was_stale = true;
        }
    }
    Ok(was_stale)
}

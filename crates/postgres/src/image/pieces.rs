//! Cuts an image into ranges of keys, which can be read side by side.

use std::mem::take;

use super::DirectoryImage;
use super::contents::Values;
use super::stash::BATCH_PAGES;
use crate::page::PAGE_BYTES;

/// Enough to keep every stream busy to the end.
const PIECES_WANTED: u64 = 64;
/// Each piece ends a layer, and small layers make reads dearer.
const PIECE_BYTES_MIN: u64 = 16 << 20;
/// What a failure can cost of each stream.
const PIECE_BYTES_MAX: u64 = 256 << 20;

impl DirectoryImage {
    /// The same image always gives the same pieces. It must not have been read from yet.
    pub fn pieces(&self) -> Vec<Self> {
        self.pieces_of((self.bytes() / PIECES_WANTED).clamp(PIECE_BYTES_MIN, PIECE_BYTES_MAX))
    }

    pub(super) fn pieces_of(&self, bytes: u64) -> Vec<Self> {
        let (mut pieces, mut sources, mut room) = (Vec::new(), Vec::new(), bytes);
        for (key, values) in self.sources.as_slice() {
            let mut rest = Some(values.clone());
            while let Some(mut values) = rest {
                if room == 0 {
                    pieces.push(self.reader_of(take(&mut sources)));
                    room = bytes;
                }
                rest = self.split_off(&mut values, room);
                room = room.saturating_sub(values.length());
                sources.push((*key, values));
            }
        }
        pieces.push(self.reader_of(sources));
        pieces
    }

    /// Takes away the pages that begin after the first `bytes`. A stashed batch is not cut, since
    /// the cluster would have to write it again.
    fn split_off(&self, values: &mut Values, bytes: u64) -> Option<Values> {
        let Values::File { path, pages } = values else { return None };
        let step = self.tree.originals.stashed(path).map_or(1, |_| BATCH_PAGES.into());
        let cut =
            (u64::from(pages.start) + bytes.div_ceil(PAGE_BYTES as u64)).next_multiple_of(step);
        let cut = u32::try_from(cut).ok().filter(|cut| *cut < pages.end)?;
        Some(Values::File {
            path: path.clone(),
            pages: cut..std::mem::replace(&mut pages.end, cut),
        })
    }
}

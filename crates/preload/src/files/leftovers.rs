//! What a clean shutdown has left in the files that the WAL does not carry.

use std::collections::BTreeMap;

use silt_preload_protocol::{Leftover, PAGE_BYTES, PageSource};

use super::Files;
use crate::path::{self, PagedPath};
use crate::scratch::{FileId, Location, Locked};

impl<H> Files<H> {
    /// Calls `report` for each. No other process of Postgres's may be left.
    pub fn leftovers(&self, mut report: impl FnMut(&str, Leftover)) {
        let locked = self.scratch.lock();
        let mut relations = BTreeMap::<_, Vec<_>>::new();
        for whole in locked.paths() {
            if let Some(relation) = PagedPath::parse(&whole).and_then(|it| it.relation())
                && let Some(file) = locked.find(&whole)
            {
                relations.entry(relation).or_default().push((whole, file));
            }
        }
        for (relation, mut files) in relations {
            let is_unlogged = files.iter().any(|(name, _)| path::is_init_fork(name));
            files.retain(|(name, _)| !path::is_init_fork(name));
            if !files.iter().any(|&(_, file)| locked.is_changed(file)) {
                continue;
            }
            for (name, file) in files {
                let blocks = (self.scratch.length(file) / PAGE_BYTES as u64) as u32;
                if is_unlogged {
                    report(&name, Leftover::UnloggedFile { blocks });
                    for block in 0..blocks {
                        if let Some(source) = unsaved(&locked, file, block) {
                            report(&name, Leftover::UnloggedPage { block, source });
                        }
                    }
                } else if name == relation
                    && blocks == 1
                    && let Some(source) = unsaved(&locked, file, 0)
                {
                    report(&name, Leftover::OnlyPage(source));
                }
            }
        }
    }
}

/// Where a page is, unless storage has had it since the start.
fn unsaved(locked: &Locked, file: FileId, block: u32) -> Option<PageSource> {
    Some(match locked.locate_origin(file, block).expect("the file was found under this lock") {
        Location::Copied { .. } => unreachable!("a copy is no origin"),
        Location::Zeros => PageSource::Zeros,
        Location::InScratch { slot, checksum } => PageSource::Scratch { slot, checksum },
        Location::Evicted(patch) => PageSource::Evicted(patch),
        Location::Inherited(key) if locked.is_reset(file) => PageSource::InitFork(key),
        Location::Inherited(_) => return None,
    })
}

//! Tells the unlogged relations that hold something from those that need not be stored.

use std::os::unix::fs::FileExt;

use silt_base::{PostgresVersion, Result};

use super::contents::{count_pages, path_of};
use super::tree::Tree;
use crate::directory::path::{FILE_BLOCKS, RelationPath};
use crate::page::PAGE_BYTES;
use crate::{Fork, RelationFile};

/// Whether an unlogged relation is as a crash leaves it: a copy of its init fork.
pub fn is_reset(tree: &Tree, version: PostgresVersion, relation: RelationFile) -> Result<bool> {
    let path = |fork| path_of(RelationPath { relation, fork, segment: 0 }, version);
    let Some(main) = tree.file_if_present(&path(Fork::Main))? else { return Ok(true) };
    let init = tree.file(&path(Fork::Init))?;
    let pages = count_pages(&init, &path(Fork::Init), FILE_BLOCKS)?;
    if count_pages(&main, &path(Fork::Main), FILE_BLOCKS)? != pages {
        return Ok(false);
    }
    let [mut first, mut now] = [[0; PAGE_BYTES]; 2];
    for offset in (0..u64::from(pages)).map(|block| block * PAGE_BYTES as u64) {
        init.read_exact_at(&mut first, offset)?;
        main.read_exact_at(&mut now, offset)?;
        if first != now {
            return Ok(false);
        }
    }
    Ok(true)
}

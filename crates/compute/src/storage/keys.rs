//! Between the library's names for pages and storage's keys.

use silt_base::Key;
use silt_page_cache::page_key;
use silt_postgres::Fork;
use silt_postgres::directory::{PagedFile, RelationPath};
use silt_postgres::page::PAGE_BYTES;
use silt_preload_protocol::StoredFile;

/// The key of a block of the file at `path`, if the WAL carries that file's changes.
pub fn of_block(path: &str, block: u32) -> Option<Key> {
    let file = RelationPath::parse(path)?;
    let key = file.page_at(u64::from(block) * PAGE_BYTES as u64).key();
    matches!(file.fork, Fork::Main | Fork::Visibility).then_some(key)
}

pub fn stored_file(PagedFile { name, length, first, is_reset }: PagedFile) -> StoredFile {
    StoredFile {
        name,
        blocks: (length / PAGE_BYTES as u64) as u32,
        first: page_key(first),
        is_reset,
    }
}

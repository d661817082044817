//! Looks at directories that running nodes may be changing.

use std::path::{Path, PathBuf};

/// Every file at or below `path`, which need not exist.
pub fn files_under(path: &Path) -> Vec<PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => Vec::from_iter(path.is_file().then(|| path.to_owned())),
    }
}

/// The size of [those files](files_under). One that vanishes meanwhile counts as nothing.
pub fn bytes_under(path: &Path) -> u64 {
    files_under(path).iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

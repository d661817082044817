//! What a directory keeps and no listing shows: the staging files of uploads that were killed, and
//! the folders of deleted objects.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use silt_base::{Context, Error, Result};

/// Collects the litter of a store. S3 has none, since Silt makes no upload in parts.
#[derive(Clone)]
pub struct StagingFiles(Option<PathBuf>);

impl StagingFiles {
    pub fn of(location: &str) -> Self {
        Self((!location.starts_with(crate::S3_SCHEME)).then(|| location.into()))
    }

    /// Removes what has lain untouched for `age`. No object is removed, and an upload that loses
    /// its file or folder to this fails, and is made again.
    pub async fn collect(&self, prefix: &object_store::path::Path, age: Duration) -> Result<()> {
        let Some(root) = &self.0 else { return Ok(()) };
        let top = root.join(prefix.as_ref());
        let walk = tokio::task::spawn_blocking(move || tidy(&top, age).context(top.display()));
        walk.await.map_err(Error::internal)?
    }
}

fn tidy(path: &Path, age: Duration) -> io::Result<()> {
    let attempt = || {
        let facts = path.symlink_metadata()?;
        // Asked first, because removing an entry touches its folder.
        let is_old = facts.modified()?.elapsed().unwrap_or_default() >= age;
        if facts.is_dir() {
            fs::read_dir(path)?.try_for_each(|entry| tidy(&entry?.path(), age))?;
        }
        match is_old {
            true if facts.is_dir() => fs::remove_dir(path),
            true if is_staging(path) => fs::remove_file(path),
            _ => Ok(()),
        }
    };
    attempt().or_else(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty => Ok(()),
        _ => Err(error),
    })
}

/// The store writes to `<name>#<number>`, and allows no object such a name.
pub(crate) fn is_staging(path: &Path) -> bool {
    let suffix = path.file_name().and_then(|name| Some(name.to_str()?.rsplit_once('#')?.1));
    suffix.is_some_and(|suffix| suffix.parse::<u64>().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_old_staging_files_and_empty_folders_go() {
        let root = tempfile::tempdir().unwrap();
        let at = |path| root.path().join(path);
        for folder in ["live", "deleted/0"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        let files = ["live/layer", "live/layer#1", "deleted/0/layer#2"];
        files.iter().for_each(|file| fs::write(at(file), "").unwrap());
        tidy(root.path(), Duration::from_secs(3600)).unwrap();
        assert!(files.iter().all(|file| at(file).exists()));
        tidy(root.path(), Duration::ZERO).unwrap();
        let left = ["live/layer", "live/layer#1", "deleted"].map(|path| at(path).exists());
        assert_eq!(left, [true, false, false]);
    }
}

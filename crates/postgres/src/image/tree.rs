//! Reads a directory that a hostile Postgres could write, and nothing outside it.
//!
//! The reader may be root, and what that Postgres started may still be running. So no link is
//! followed in any part of a path, and a file is judged once it is open.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{
    AtFlags, CWD, Dir, Mode, OFlags, Uid, chownat, mkdirat, openat, renameat, unlinkat,
};
use rustix::io::Errno;
use silt_base::{Context, Error, Result};

use super::placeholders::Originals;

/// Without `NONBLOCK`, opening a pipe would wait for its writer.
const FLAGS: OFlags =
    OFlags::RDONLY.union(OFlags::NOFOLLOW).union(OFlags::NONBLOCK).union(OFlags::CLOEXEC);

pub struct Tree {
    root: File,
    /// Every file is this user's. Another's would be a hard link to something outside.
    owner: u32,
    /// These are read in place of their placeholders.
    pub originals: Originals,
}

impl Tree {
    pub fn open(directory: &Path, originals: &Originals) -> Result<Self> {
        let root = openat(CWD, directory, FLAGS | OFlags::DIRECTORY, Mode::empty());
        let root = File::from(root.map_err(std::io::Error::from)?);
        Ok(Self { owner: root.metadata()?.uid(), root, originals: originals.clone() })
    }

    pub fn file(&self, path: &str) -> Result<File> {
        self.file_if_present(path)?.ok_or_else(|| missing(path))
    }

    pub fn file_if_present(&self, path: &str) -> Result<Option<File>> {
        if let Some(original) = self.originals.open(path)? {
            return Ok(Some(original));
        }
        self.walk(path)?.map(|file| self.judge(file, path)).transpose()
    }

    /// One of the copy's own files, that is not in the top directory.
    pub fn writable_file(&self, path: &str) -> Result<File> {
        let (directory, name) = path.rsplit_once('/').expect("it is in a subdirectory");
        let directory = self.walk(directory)?.ok_or_else(|| missing(path))?;
        let file = openat(directory, name, FLAGS | OFlags::RDWR, Mode::empty());
        self.judge(file.map_err(std::io::Error::from).context(path)?.into(), path)
    }

    fn judge(&self, file: File, path: &str) -> Result<File> {
        let metadata = file.metadata()?;
        if !metadata.is_file() || metadata.uid() != self.owner {
            return Err(Error::invalid(format_args!("{path} is no file that Postgres made")));
        }
        Ok(file)
    }

    pub fn read(&self, path: &str) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.file(path)?.read_to_end(&mut bytes).context(path)?;
        Ok(bytes)
    }

    pub fn names(&self, directory: &str) -> Result<Vec<String>> {
        let open = self.walk(directory)?.ok_or_else(|| missing(directory))?;
        let list = || -> std::io::Result<_> {
            let name = |entry: rustix::fs::DirEntry| entry.file_name().to_string_lossy().into();
            Ok(Dir::new(open)?.map(|entry| entry.map(name)).collect::<Result<Vec<String>, _>>()?)
        };
        let mut names = list().context(directory)?;
        names.retain(|name| name != "." && name != "..");
        Ok(names)
    }

    /// Renames within the top directory, or to an absolute path. `to` may be an empty directory.
    pub fn rename(&self, from: &str, to: impl AsRef<Path>) -> Result<()> {
        let to = to.as_ref();
        renameat(&self.root, from, &self.root, to).map_err(std::io::Error::from).context(from)
    }

    /// Removes a file that is not in the top directory.
    pub fn remove(&self, path: &str) -> Result<()> {
        let (directory, name) = path.rsplit_once('/').expect("it is in a subdirectory");
        let directory = self.walk(directory)?.ok_or_else(|| missing(path))?;
        unlinkat(directory, name, AtFlags::empty()).map_err(std::io::Error::from).context(path)
    }

    /// Makes one in the top directory, for the tree's owner.
    pub fn make_directory(&self, name: &str) -> Result<()> {
        let owner = Some(Uid::from_raw(self.owner));
        mkdirat(&self.root, name, Mode::RWXU)
            .and_then(|()| chownat(&self.root, name, owner, None, AtFlags::SYMLINK_NOFOLLOW))
            .map_err(std::io::Error::from)
            .context(name)
    }

    fn walk(&self, path: &str) -> Result<Option<File>> {
        let mut reached = None;
        for name in path.split('/') {
            assert_ne!(name, "..");
            match openat(reached.as_ref().unwrap_or(&self.root), name, FLAGS, Mode::empty()) {
                Ok(next) => reached = Some(File::from(next)),
                Err(Errno::NOENT) => return Ok(None),
                Err(Errno::LOOP) => {
                    return Err(Error::invalid(format_args!(
                        "{path} leads through a symbolic link"
                    )));
                }
                Err(error) => return Err(std::io::Error::from(error)).context(path),
            }
        }
        Ok(reached)
    }
}

fn missing(path: &str) -> Error {
    Error::invalid(format_args!("{path} is missing"))
}

//! The files under a store's directory, reached through one open descriptor. Every call blocks.
//!
//! Invariant: when an object gets its name, its contents and all folders above its own are durable.
//! So one sync of its own folder, by anybody, makes it last.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, SystemTime};

use object_store::path::Path;
use object_store::{ObjectMeta, PutPayload};
use rustix::fs::{
    AtFlags, Dir, FileType, Mode, OFlags, Stat, fstat, linkat, mkdirat, openat, renameat, statat,
    unlinkat,
};
use rustix::io::Errno;

use crate::identity::CLUSTER_OBJECT;
use crate::staging_files::is_staging;

/// Both before the umask.
const FILE_MODE: Mode = Mode::from_raw_mode(0o666);
const FOLDER_MODE: Mode = Mode::from_raw_mode(0o777);

pub struct Root(File);

impl Root {
    pub fn open(location: &str) -> io::Result<Self> {
        open_at(rustix::fs::CWD, location, OFlags::DIRECTORY).map(Self)
    }

    pub fn mark(&self) -> io::Result<Option<Vec<u8>>> {
        let file = if_present(open_at(&self.0, CLUSTER_OBJECT, OFlags::RDONLY))?;
        let (Some(mut file), mut mark) = (file, Vec::new()) else { return Ok(None) };
        file.read_to_end(&mut mark).map(|_| Some(mark))
    }

    pub fn open_object(&self, path: &Path) -> io::Result<(File, ObjectMeta)> {
        let file = open_at(&self.0, path.as_ref(), OFlags::RDONLY)?;
        let meta = describe(path.clone(), &fstat(&file)?);
        Ok((file, meta))
    }

    /// Fails with `AlreadyExists` only if the object exists and may not be replaced.
    pub fn put(&self, path: &Path, payload: &PutPayload, may_replace: bool) -> io::Result<()> {
        let (folder, name) = split(path);
        let folder = self.durable_folder(folder)?;
        let staging = format!("{name}#{}", rand::random::<u64>());
        let mut file = open_at(&folder, &staging, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        let written = payload.iter().try_for_each(|bytes| file.write_all(bytes));
        let named = written.and_then(|()| file.sync_all()).and_then(|()| {
            drop(file);
            Ok(match may_replace {
                true => renameat(&folder, &staging, &folder, name),
                false => linkat(&folder, &staging, &folder, name, AtFlags::empty()),
            }?)
        });
        if named.is_err() || !may_replace {
            // If it stays, it is collected as litter.
            let _ = unlinkat(&folder, &staging, AtFlags::empty());
        }
        named.and_then(|()| folder.sync_all())
    }

    pub fn sync_folder_of(&self, path: &Path) -> io::Result<()> {
        self.folder(split(path).0)?.sync_all()
    }

    /// Not synced: an object that comes back after a power cut is an orphan.
    pub fn delete(&self, path: &Path) -> io::Result<()> {
        Ok(unlinkat(&self.0, path.as_ref(), AtFlags::empty())?)
    }

    /// The objects at any depth.
    pub fn list(&self, prefix: &Path, found: &mut Vec<ObjectMeta>) -> io::Result<()> {
        self.list_top(prefix, found)?.iter().try_for_each(|folder| self.list(folder, found))
    }

    /// Finds the objects of one folder, and returns the folders in it, which may be empty.
    ///
    /// Leaves out only what is deleted meanwhile. A file that cannot be examined fails the listing.
    pub fn list_top(&self, prefix: &Path, found: &mut Vec<ObjectMeta>) -> io::Result<Vec<Path>> {
        let mut folders = Vec::new();
        let Some(folder) = if_present(self.folder(prefix.as_ref()))? else { return Ok(folders) };
        for name in names_in(&folder)? {
            let name = name?;
            let facts = statat(&folder, &name, AtFlags::empty()).map_err(io::Error::from);
            let Some(facts) = if_present(facts)? else { continue };
            let path = Path::parse(format!("{prefix}/{name}")).map_err(io::Error::other)?;
            match FileType::from_raw_mode(facts.st_mode) {
                FileType::Directory => folders.push(path),
                _ => found.push(describe(path, &facts)),
            }
        }
        Ok(folders)
    }

    fn folder(&self, path: &str) -> io::Result<File> {
        open_at(&self.0, if path.is_empty() { "." } else { path }, OFlags::DIRECTORY)
    }

    /// That a folder exists proves nothing: whoever made it may not have synced its parent yet.
    /// That it holds an object does.
    fn durable_folder(&self, path: &str) -> io::Result<File> {
        if let Some(folder) = if_present(self.folder(path))?
            && holds_an_object(&folder)?
        {
            return Ok(folder);
        }
        let mut folder = self.folder("")?;
        for name in path.split_terminator('/') {
            match mkdirat(&folder, name, FOLDER_MODE) {
                Ok(()) | Err(Errno::EXIST) => folder.sync_all()?,
                Err(error) => return Err(error.into()),
            }
            folder = open_at(&folder, name, OFlags::DIRECTORY)?;
        }
        Ok(folder)
    }
}

fn open_at(folder: impl rustix::fd::AsFd, path: &str, flags: OFlags) -> io::Result<File> {
    Ok(openat(folder, path, flags | OFlags::CLOEXEC, FILE_MODE)?.into())
}

/// An object's folder, and its name there.
fn split(path: &Path) -> (&str, &str) {
    path.as_ref().rsplit_once('/').unwrap_or(("", path.as_ref()))
}

fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The names of a folder's objects and folders.
fn names_in(folder: &File) -> io::Result<impl Iterator<Item = io::Result<String>>> {
    let entries = if_present(Dir::read_from(folder).map_err(io::Error::from))?;
    let names = entries
        .into_iter()
        .flatten()
        .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let is_hidden = |name: &String| name == "." || name == ".." || is_staging(name.as_ref());
    Ok(names.filter(move |name| !name.as_ref().is_ok_and(is_hidden)))
}

fn holds_an_object(folder: &File) -> io::Result<bool> {
    let Some(name) = names_in(folder)?.next().transpose()? else { return Ok(false) };
    let facts = statat(folder, &name, AtFlags::empty());
    Ok(facts.is_ok_and(|facts| FileType::from_raw_mode(facts.st_mode) == FileType::RegularFile))
}

fn describe(location: Path, facts: &Stat) -> ObjectMeta {
    let modified = SystemTime::UNIX_EPOCH + Duration::from_secs(facts.st_mtime.max(0) as u64);
    let (size, last_modified) = (facts.st_size as u64, modified.into());
    ObjectMeta { location, last_modified, size, e_tag: None, version: None }
}

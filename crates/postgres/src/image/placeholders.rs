//! Leaves the large tables and indexes of a source directory where they are.
//!
//! The copy gets a *placeholder* for each such file: a hole of the same length, which the kernel
//! watches. If Postgres reads, writes, moves and deletes none, it has done just what it would have
//! done to a whole copy. Otherwise its work is void, and is repeated on a copy that has those files.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use silt_base::{Context, Error, Result, planted};

use super::copy::{FileVersion, open_without_following};
use super::stash::{Notes, StashedFile};
use crate::Fork;
use crate::directory::path::RelationPath;
use crate::page::PAGE_BYTES;

/// `FirstNormalObjectId`. Files with lower numbers are catalogs.
const FIRST_USER_FILE: u32 = 16384;
/// A smaller file is often a catalog that was rewritten, and costs less to copy than an attempt.
const BYTES_MIN: u64 = 2 << 20;
/// `pg_largeobject` and its index hold users' data, and nothing reads them during an import.
const LARGE_OBJECT_FILES: [u32; 2] = [2613, 2683];
/// Linux sizes this by the machine's memory. Half is left to the user's other programs.
const WATCHES_MAX: &str = "/proc/sys/fs/inotify/max_user_watches";
/// Within the least of its defaults. That is 8 TB of full segments.
const PLACEHOLDERS_ALWAYS: usize = 8000;

/// The files of a copy that are read from its source.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Originals {
    directory: PathBuf,
    versions: BTreeMap<String, FileVersion>,
    /// Those that are sparse themselves.
    #[serde(default)]
    stashed: BTreeMap<String, StashedFile>,
}

impl Originals {
    pub fn contains(&self, path: &str) -> bool {
        self.versions.contains_key(path)
    }

    pub fn set_stashed(&mut self, stashed: BTreeMap<String, StashedFile>) -> Result<()> {
        if let Some(path) = stashed.keys().find(|path| !self.contains(path)) {
            return Err(Error::conflict(format_args!("{path} was copied without its pages")));
        }
        self.stashed = stashed;
        Ok(())
    }

    pub fn stashed(&self, path: &str) -> Option<&StashedFile> {
        self.stashed.get(path)
    }

    /// Which pages of a file are in the stash.
    pub fn notes(&self, path: &str) -> Result<Notes> {
        self.stashed(path).map_or(Ok(Notes::default()), StashedFile::notes)
    }

    /// Fails if the file has changed since the copy was made.
    pub fn open(&self, path: &str) -> Result<Option<File>> {
        let Some(version) = self.versions.get(path) else { return Ok(None) };
        let path = self.directory.join(path);
        let file = open_without_following(&path).context(path.display())?;
        if FileVersion::of(&file.metadata()?) != *version {
            return Err(Error::conflict(format_args!(
                "{} changed during the import: the directory must stay as it is until the end",
                path.display()
            )));
        }
        Ok(Some(file))
    }
}

/// Those of the latest attempt, and what the earlier ones have shown.
#[derive(Default)]
pub struct Placeholders {
    pub originals: Originals,
    watches: Option<(OwnedFd, HashMap<i32, String>)>,
    needed: HashSet<String>,
    void_attempts: u32,
}

impl Placeholders {
    /// Chooses among the `files` of `source`, and makes their placeholders under `target`.
    pub fn make(
        &mut self,
        source: &Path,
        files: &BTreeMap<PathBuf, FileVersion>,
        target: &Path,
    ) -> Result<()> {
        let chosen = self.choose(files);
        self.watches = (!chosen.is_empty()).then(|| make_watched(&chosen, target)).transpose()?;
        let (directory, versions) = (std::path::absolute(source)?, BTreeMap::from_iter(chosen));
        self.originals = Originals { directory, versions, stashed: BTreeMap::new() };
        Ok(())
    }

    /// Those of `files` that the next attempt leaves where they are.
    pub fn choose(&self, files: &BTreeMap<PathBuf, FileVersion>) -> Vec<(String, FileVersion)> {
        let files = files.iter().filter_map(|(path, it)| Some((path.to_str()?.to_owned(), *it)));
        let mut chosen = Vec::from_iter(files.filter(|(path, it)| self.may_stay(path, it.bytes)));
        chosen.sort_by_key(|(_, version)| std::cmp::Reverse(version.bytes));
        let watches = fs::read_to_string(WATCHES_MAX).ok().and_then(|it| it.trim().parse().ok());
        chosen.truncate(PLACEHOLDERS_ALWAYS.max(watches.unwrap_or(0usize) / 2));
        chosen
    }

    /// An attempt may fail at the first file that it needs, so each copies files four times as
    /// large as the last. The sixth copies all.
    fn may_stay(&self, path: &str, bytes: u64) -> bool {
        is_large_table(path, bytes)
            && bytes.unbounded_shr(2 * self.void_attempts) >= BYTES_MIN
            && !self.needed.contains(path)
    }

    /// Ends an attempt, and returns whether it is void.
    pub fn were_used(&mut self) -> Result<bool> {
        let Some((watcher, mut paths)) = self.watches.take() else { return Ok(false) };
        let (mut buffer, before) = ([MaybeUninit::uninit(); 4096], self.needed.len());
        let mut events = inotify::Reader::new(watcher, &mut buffer);
        loop {
            match events.next() {
                // Events were lost.
                Ok(event) if event.wd() < 0 => self.needed.extend(paths.drain().map(|it| it.1)),
                Ok(event) => self.needed.extend(paths.remove(&event.wd())),
                Err(Errno::AGAIN) => break,
                Err(error) => return Err(std::io::Error::from(error).into()),
            }
        }
        let is_void = self.needed.len() > before && !planted::is_on("import_trusts_placeholders");
        self.void_attempts += u32::from(is_void);
        Ok(is_void)
    }
}

/// Whether a file is worth leaving out of a copy, and Postgres is unlikely to need it.
pub fn is_large_table(path: &str, bytes: u64) -> bool {
    let is_users = |number| number >= FIRST_USER_FILE || LARGE_OBJECT_FILES.contains(&number);
    RelationPath::parse(path)
        .is_some_and(|it| it.fork == Fork::Main && is_users(it.relation.number))
        && bytes >= BYTES_MIN
        && bytes.is_multiple_of(PAGE_BYTES as u64)
}

/// An open is no use of a file: recovery opens them all, to sync them.
fn make_watched(
    files: &[(String, FileVersion)],
    target: &Path,
) -> Result<(OwnedFd, HashMap<i32, String>)> {
    let uses =
        WatchFlags::ACCESS | WatchFlags::MODIFY | WatchFlags::MOVE_SELF | WatchFlags::DELETE_SELF;
    let make = || -> std::io::Result<_> {
        let watcher = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        let mut paths = HashMap::new();
        for (path, version) in files {
            let hole = target.join(path);
            File::create_new(&hole)?.set_len(version.bytes)?;
            paths.insert(
                inotify::add_watch(&watcher, hole, uses | WatchFlags::ONESHOT)?,
                path.clone(),
            );
        }
        Ok((watcher, paths))
    };
    make().context("making sparse files and watching them with inotify")
}

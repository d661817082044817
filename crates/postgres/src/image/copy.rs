//! Copies a stopped data directory, and nothing outside it.
//!
//! Root may be importing a directory that another user controls, and may change meanwhile. So only
//! the links that Postgres itself makes are followed, and each file is judged once it is open.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::io::Read;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use silt_base::{Context, Error, PostgresVersion, Result, planted};

use super::Progress;
use super::backup_manifest::{self, BACKUP_MANIFEST};
use super::placeholders::Placeholders;
use super::staging::{RECOVERY_SIGNAL, STANDBY_SIGNAL};
use crate::directory::path::{TABLESPACES, VERSION_FILE, tablespace_path};

pub const PID_FILE: &str = "postmaster.pid";
const WAL: &str = "pg_wal";
/// Present in a directory that is itself a base backup.
pub const BACKUP_LABEL: &str = "backup_label";
/// Stands for the links under `pg_tblspc`, in a base backup that was made as tar archives.
const TABLESPACE_MAP: &str = "tablespace_map";
/// What is copied besides the directories `pg_*`.
const DATA: [&str; 8] = [
    "base",
    "global",
    VERSION_FILE,
    BACKUP_LABEL,
    BACKUP_MANIFEST,
    TABLESPACE_MAP,
    STANDBY_SIGNAL,
    RECOVERY_SIGNAL,
];
/// That of the coarsest file systems that Postgres runs on.
const FILE_TIME_RESOLUTION: Duration = Duration::from_secs(1);
/// A common place for the server's own log, which is often a link and holds no data.
const SERVER_LOG: &str = "pg_log";

/// The copy has no links, through which Postgres could reach the source.
///
/// A server in another container or on another machine cannot be seen to run. But if no file has
/// changed from before the copy until after it, the copy is what a crash would have left.
pub fn copy_data(
    source: &Path,
    target: &Path,
    version: PostgresVersion,
    placeholders: &mut Placeholders,
    progress: Progress,
) -> Result<()> {
    let listing = Listing::of(source, version)?;
    listing.check_complete()?;
    backup_manifest::check(&listing.files, |path| Ok(listing.open(path)?.0))?;
    if source.join(PID_FILE).try_exists()? {
        // From then on, a write cannot leave a file with the time that was listed.
        std::thread::sleep(FILE_TIME_RESOLUTION);
    }
    fs::create_dir(target)?;
    for path in listing.directories.iter().filter(|path| is_wanted(path)) {
        fs::create_dir(target.join(path))?;
    }
    placeholders.make(source, &listing.files, target)?;
    let stays = |path: &Path| path.to_str().is_some_and(|it| placeholders.originals.contains(it));
    let files = || listing.files.iter().filter(|(path, _)| is_wanted(path) && !stays(path));
    let (mut done, total) = (0, files().map(|(_, version)| version.bytes).sum());
    let copied = files().try_for_each(|(path, _)| {
        done += listing.copy_file(path, target).context(path.display())?;
        progress(done, total);
        Ok(())
    });
    // This comes first, since it also explains a file that has vanished.
    if Listing::of(source, version)? != listing && !planted::is_on("import_ignores_changed_files") {
        return Err(Error::conflict(
            "its files changed while they were copied, so Postgres is running there: \
             stop it, or import from its URL",
        ));
    }
    copied
}

/// Nor does it wait for the writer of a pipe.
pub fn open_without_following(path: &Path) -> std::io::Result<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
    File::options().read(true).custom_flags(flags).open(path)
}

/// Under `pg_wal`, only segments and timelines' histories are. That link may lead anywhere, and
/// whoever unpacked the source owns it, so no check of owners keeps their own files out.
fn is_wanted(path: &Path) -> bool {
    let Ok(name) = path.strip_prefix(WAL) else { return true };
    let name = name.to_string_lossy();
    let digits = name.strip_suffix(".history").unwrap_or(&name);
    [0, 8, 24].contains(&digits.len()) && digits.bytes().all(|it| it.is_ascii_hexdigit())
}

/// What is to be copied. Paths are relative to `source`.
#[derive(PartialEq, Hash)]
pub struct Listing<'a> {
    source: &'a Path,
    version: PostgresVersion,
    /// The user who owns `source`.
    owner: u32,
    directories: BTreeSet<PathBuf>,
    files: BTreeMap<PathBuf, FileVersion>,
}

/// Changes with every write to a file.
#[derive(Clone, Copy, PartialEq, Hash, Serialize, Deserialize)]
pub struct FileVersion {
    inode: u64,
    owner: u32,
    mode: u32,
    pub bytes: u64,
    /// `st_mtime` and `st_ctime`, in seconds and nanoseconds.
    times: [(i64, i64); 2],
}

impl FileVersion {
    pub fn of(file: &Metadata) -> Self {
        let times = [(file.mtime(), file.mtime_nsec()), (file.ctime(), file.ctime_nsec())];
        Self { inode: file.ino(), owner: file.uid(), mode: file.mode(), bytes: file.len(), times }
    }
}

impl<'a> Listing<'a> {
    pub fn of(source: &'a Path, version: PostgresVersion) -> Result<Self> {
        let owner = fs::metadata(source)?.uid();
        let mut listing =
            Self { source, version, owner, directories: BTreeSet::new(), files: BTreeMap::new() };
        for entry in fs::read_dir(source)? {
            let name = entry?.file_name();
            let is_data = DATA.iter().any(|it| name == *it)
                || name.as_encoded_bytes().starts_with(b"pg_") && source.join(&name).is_dir();
            if is_data && name != SERVER_LOG {
                listing.survey(name.into())?;
            }
        }
        Ok(listing)
    }

    pub fn files(&self) -> &BTreeMap<PathBuf, FileVersion> {
        &self.files
    }

    fn survey(&mut self, path: PathBuf) -> Result<()> {
        let from = self.source.join(&path);
        let is_tablespace = path.parent() == Some(Path::new(TABLESPACES));
        let may_be_link = is_tablespace || path == Path::new(WAL);
        let metadata = if may_be_link { fs::metadata(&from) } else { fs::symlink_metadata(&from) };
        let metadata = metadata.context(path.display())?;
        if metadata.is_symlink() {
            return Err(Error::invalid(format_args!(
                "{} is a symbolic link, and only {WAL} and tablespaces may be",
                path.display()
            )));
        }
        if metadata.is_file() && !may_be_link {
            // NFS may answer from its cache unless the file is opened.
            let (_, metadata) = self.open(&path).context(path.display())?;
            self.files.insert(path, FileVersion::of(&metadata));
        } else if metadata.is_dir() {
            check_owner(self.owner, &metadata).context(path.display())?;
            // A tablespace's location may also hold the files of other versions and programs.
            let own = PathBuf::from(tablespace_path(0, self.version));
            for entry in fs::read_dir(from)? {
                let name = entry?.file_name();
                if name != "lost+found" && (!is_tablespace || own.ends_with(&name)) {
                    self.survey(path.join(name))?;
                }
            }
            self.directories.insert(path);
        }
        Ok(())
    }

    /// Refuses a directory that has some of its data elsewhere. Recovery would not notice.
    fn check_complete(&self) -> Result<()> {
        let has = |name: &str| self.files.contains_key(Path::new(name));
        if has(RECOVERY_SIGNAL) && !has(STANDBY_SIGNAL) {
            return Err(Error::invalid(format_args!(
                "it has {RECOVERY_SIGNAL}, so some of its commits are in a WAL archive: \
                 let Postgres finish that recovery first"
            )));
        }
        // The map's locations are not followed: they are the original's, which may still be there.
        let mut map = Vec::new();
        if has(TABLESPACE_MAP) && has(BACKUP_LABEL) {
            self.open(Path::new(TABLESPACE_MAP))?.0.read_to_end(&mut map)?;
        }
        let map = String::from_utf8_lossy(&map);
        let mapped = map.lines().filter_map(|line| line.split(' ').next());
        let linked = self
            .directories
            .iter()
            .filter_map(|path| path.strip_prefix(TABLESPACES).ok()?.to_str());
        for id in mapped.chain(linked).filter_map(|id| id.parse().ok()) {
            if !self.directories.contains(Path::new(&tablespace_path(id, self.version))) {
                return Err(Error::invalid(format_args!(
                    "the files of tablespace {id} are missing: make {TABLESPACES}/{id} a link to \
                     where they are mounted, or to where a backup's {id}.tar is unpacked"
                )));
            }
        }
        Ok(())
    }

    fn copy_file(&self, path: &Path, target: &Path) -> Result<u64> {
        Ok(std::io::copy(&mut self.open(path)?.0, &mut File::create_new(target.join(path))?)?)
    }

    fn open(&self, path: &Path) -> Result<(File, Metadata)> {
        let from = open_without_following(&self.source.join(path))?;
        let metadata = from.metadata()?;
        if !metadata.is_file() {
            return Err(Error::conflict("it was replaced while it was being copied"));
        }
        check_owner(self.owner, &metadata)?;
        Ok((from, metadata))
    }
}

/// Refuses what a data directory's `owner` could not have read by itself.
pub fn check_owner(owner: u32, metadata: &Metadata) -> Result<()> {
    let is_public = Mode::from_raw_mode(metadata.mode()).contains(Mode::ROTH);
    match metadata.uid() == owner || owner == 0 || is_public {
        true => Ok(()),
        false => Err(Error::invalid("it belongs to another user than the data directory does")),
    }
}

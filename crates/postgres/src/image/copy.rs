//! Copies a stopped data directory, and nothing outside it.
//!
//! Root may be importing a directory that another user controls, and may change meanwhile. So only
//! the links that Postgres itself makes are followed, and each file is judged once it is open.

use std::fs::{self, File, Metadata};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use silt_base::{Context, Error, Result};

use super::Progress;
use super::bulk::Bulk;
use crate::Version;
use crate::directory::path::{TABLESPACES, VERSION_FILE, tablespace_directory};

const WAL: &str = "pg_wal";
/// Present in a directory that is itself a base backup.
pub const BACKUP_LABEL: &str = "backup_label";
/// A common place for the server's own log, which is often a link and holds no data.
const SERVER_LOG: &str = "pg_log";

/// The copy has no links, through which Postgres could reach the source.
pub fn copy_data(source: &Path, bulk: &mut Bulk, progress: Progress) -> Result<()> {
    let (version, target) = (bulk.version, &bulk.root.clone());
    let owner = fs::metadata(source)?.uid();
    let mut copy = Copy { version, source, target, owner, files: Vec::new(), bytes: 0 };
    fs::create_dir(target)?;
    for entry in fs::read_dir(source)? {
        let name = entry?.file_name();
        let is_data = ["base", "global", VERSION_FILE, BACKUP_LABEL].iter().any(|it| name == *it)
            || name.as_encoded_bytes().starts_with(b"pg_") && source.join(&name).is_dir();
        if is_data && name != SERVER_LOG {
            copy.survey(name.into())?;
        }
    }
    let mut done = 0;
    let mut advance = |bytes| {
        done += bytes;
        progress(done, copy.bytes);
    };
    for path in &copy.files {
        let (mut file, length) = copy.open(path).context(path.display())?;
        bulk.add_file(path, length, &mut file, &mut advance).context(path.display())?;
    }
    Ok(())
}

/// Paths other than `source` and `target` are relative to both.
struct Copy<'a> {
    version: Version,
    source: &'a Path,
    target: &'a Path,
    /// The user who owns `source`.
    owner: u32,
    files: Vec<PathBuf>,
    bytes: u64,
}

impl Copy<'_> {
    /// Makes the directories of a tree, and lists its files.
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
            self.bytes += metadata.len();
            self.files.push(path);
        } else if metadata.is_dir() {
            self.check_owner(&metadata).context(path.display())?;
            fs::create_dir(self.target.join(&path))?;
            // A tablespace's location may also hold the files of other versions and programs.
            let own = tablespace_directory(self.version);
            for entry in fs::read_dir(from)? {
                let name = entry?.file_name();
                if name != "lost+found" && (!is_tablespace || name == *own) {
                    self.survey(path.join(name))?;
                }
            }
        }
        Ok(())
    }

    /// The file, and its length.
    fn open(&self, path: &Path) -> Result<(File, u64)> {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
        let from = File::options().read(true).custom_flags(flags).open(self.source.join(path))?;
        let metadata = from.metadata()?;
        if !metadata.is_file() {
            return Err(Error::conflict("it was replaced while it was being copied"));
        }
        self.check_owner(&metadata)?;
        Ok((from, metadata.len()))
    }

    /// Refuses what the directory's owner could not have read by itself.
    fn check_owner(&self, metadata: &Metadata) -> Result<()> {
        let is_public = Mode::from_raw_mode(metadata.mode()).contains(Mode::ROTH);
        match metadata.uid() == self.owner || self.owner == 0 || is_public {
            true => Ok(()),
            false => Err(Error::invalid("it belongs to another user than the data directory does")),
        }
    }
}

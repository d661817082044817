//! Reads configuration files, and those that they include.
//!
//! Postgres is not asked to: it may have to run as another user, who cannot read them, and it cannot
//! list the custom settings. An error quotes nothing of a file, which may be anybody's.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::Read;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::Mode;
use silt_base::{Context, Error, Result};

use super::syntax;
use crate::image::copy::check_owner;

pub const MAIN_FILE: &str = "postgresql.conf";
/// What `ALTER SYSTEM` writes. It is always in the data directory, and is read last.
pub const AUTOMATIC_FILE: &str = "postgresql.auto.conf";

/// `CONF_FILE_MAX_DEPTH`.
const DEPTH_MAX: u32 = 10;
const FILES_MAX: u32 = 1000;
const FILE_BYTES_MAX: u64 = 1 << 20;
/// An editor may have added it to a copy, where it would pass for a part of the first name.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Which files may be read. The source names them, and root may be importing it.
#[derive(Clone, Copy)]
pub enum Reach<'a> {
    /// Any, since the caller has named the first.
    Anywhere,
    /// Those that the owner of the data directory with this metadata could read.
    OwnersFiles(&'a Metadata),
    /// Those under this path, which has no links: the rest are another machine's.
    Inside(&'a Path),
}

pub struct Files<'a> {
    reach: Reach<'a>,
    /// By name, in lower case. After a failure, those that were read until then.
    pub values: BTreeMap<String, String>,
    count: u32,
    /// Where the data directory was when its server last ran, and where it is.
    moved: Option<(&'a Path, &'a Path)>,
}

impl<'a> Files<'a> {
    pub fn new(reach: Reach<'a>) -> Self {
        Self { reach, values: BTreeMap::new(), count: 0, moved: None }
    }

    /// Looks under `directory` for what a file names by its absolute path under `former`.
    pub fn moved(self, former: &'a Path, directory: &'a Path) -> Self {
        Self { moved: former.is_absolute().then_some((former, directory)), ..self }
    }

    fn present_place(&self, path: PathBuf) -> PathBuf {
        let Some((former, directory)) = self.moved else { return path };
        let inside = path.strip_prefix(former).ok().filter(|_| !path.starts_with(directory));
        inside.map(|it| directory.join(it)).filter(|it| it.exists()).unwrap_or(path)
    }

    pub fn read(&mut self, path: &Path) -> Result<()> {
        self.include(path, 0)
    }

    pub fn read_if_present(&mut self, path: &Path) -> Result<()> {
        if path.exists() { self.read(path) } else { Ok(()) }
    }

    pub fn contents(&self, path: &Path) -> Result<Vec<u8>> {
        let read = || {
            // Nor does it wait for the writer of a pipe.
            let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
            let (metadata, mut bytes) = (file.metadata()?, Vec::new());
            self.check_reach(path, &metadata)?;
            if !metadata.is_file() || metadata.len() > FILE_BYTES_MAX {
                return Err(Error::invalid("it is no configuration file"));
            }
            file.take(FILE_BYTES_MAX).read_to_end(&mut bytes)?;
            Ok(bytes)
        };
        read().context(path.display())
    }

    fn check_reach(&self, path: &Path, file: &Metadata) -> Result<()> {
        let is_for_group = Mode::from_raw_mode(file.mode()).contains(Mode::RGRP);
        match self.reach {
            Reach::Anywhere => Ok(()),
            // Root may have given the directory to a user and left it in root's own group.
            Reach::OwnersFiles(it) if is_for_group && file.gid() == it.gid() && it.gid() != 0 => {
                Ok(())
            }
            Reach::OwnersFiles(directory) => check_owner(directory.uid(), file),
            Reach::Inside(root) if path.canonicalize()?.starts_with(root) => Ok(()),
            Reach::Inside(_) => Err(Error::invalid("it is outside the data directory")),
        }
    }

    fn include(&mut self, path: &Path, depth: u32) -> Result<()> {
        self.count += 1;
        if depth > DEPTH_MAX || self.count > FILES_MAX {
            return Err(Error::invalid(format_args!("{}: too many includes", path.display())));
        }
        let contents = self.contents(path)?;
        let text = contents.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&contents);
        for (number, line) in (1..).zip(text.split(|it| *it == b'\n')) {
            let malformed =
                |_| Error::invalid(format_args!("{}: line {number} is malformed", path.display()));
            let Some((name, value)) = syntax::assignment(line).map_err(malformed)? else {
                continue;
            };
            let named = self.present_place(path.with_file_name("").join(&value));
            match &*name {
                "include_if_exists" if !named.exists() => {}
                "include" | "include_if_exists" => self.include(&named, depth + 1)?,
                "include_dir" => self.include_directory(&named, depth + 1)?,
                _ => _ = self.values.insert(name, value),
            }
        }
        Ok(())
    }

    fn include_directory(&mut self, directory: &Path, depth: u32) -> Result<()> {
        let mut paths = Vec::new();
        for entry in fs::read_dir(directory).context(directory.display())? {
            let entry = entry?;
            let (name, path) = (entry.file_name().into_encoded_bytes(), entry.path());
            if name.ends_with(b".conf") && !name.starts_with(b".") && !path.is_dir() {
                paths.push(path);
            }
        }
        paths.sort();
        paths.iter().try_for_each(|path| self.include(path, depth))
    }
}

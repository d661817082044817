//! A sandbox's working directory as the host uses it. The host may be root, and the sandbox may
//! have planted anything there, so no path follows a link or leaves the directory.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, ResolveFlags};

/// The host's own recursion stops here, since a sandbox can nest directories without end.
const DEPTH_MAX: usize = 16;
/// Bounds what the host remembers while it measures a tree. Postgres's paths are far shorter.
const PATH_BYTES_MAX: usize = 256;
/// What the kernel keeps for each file of a tmpfs, roughly.
const BYTES_PER_FILE: u64 = 1 << 10;
/// The unit of `st_blocks`.
pub const BLOCK_BYTES: u64 = 512;

/// Something to create in a working directory. Its path is relative, and its parent must exist.
#[derive(Clone, Debug)]
pub enum Entry {
    /// A directory. One that exists is left as it is.
    Directory(PathBuf),
    /// A file with its content. One that exists is replaced.
    File(PathBuf, Vec<u8>),
}

impl Entry {
    pub(crate) fn path(&self) -> &Path {
        let (Self::Directory(path) | Self::File(path, _)) = self;
        path
    }
}

pub struct WorkingDirectory {
    pub descriptor: OwnedFd,
    /// The sandbox's user and group id, unless they are the host's.
    pub owner: Option<u32>,
    /// Whether it is a tmpfs of its own.
    pub is_in_memory: bool,
}

impl WorkingDirectory {
    /// The memory that its files take.
    pub fn memory_bytes(&self) -> u64 {
        let usage = self.is_in_memory.then(|| rustix::fs::fstatvfs(&self.descriptor).ok());
        usage.flatten().map_or(0, |it| {
            it.f_blocks.saturating_sub(it.f_bfree) * it.f_frsize
                + it.f_files.saturating_sub(it.f_ffree) * BYTES_PER_FILE
        })
    }

    /// Whether its tree has no more than this. A part that was made unreadable could hold anything.
    pub fn fits(&self, bytes_max: u64, files_max: u64) -> bool {
        use io::ErrorKind::{InvalidFilename, PermissionDenied};
        let (mut pending, mut bytes, mut files) = (vec![PathBuf::from(".")], 0, 0);
        let mut visit = |path: PathBuf, pending: &mut Vec<_>| -> io::Result<bool> {
            let directory = self.resolve(&path, OFlags::DIRECTORY)?;
            for entry in Dir::read_from(&directory)? {
                let entry = entry?;
                let name = OsStr::from_bytes(entry.file_name().to_bytes());
                let file = match rustix::fs::statat(&directory, name, AtFlags::SYMLINK_NOFOLLOW) {
                    _ if name == "." || name == ".." => continue,
                    Err(rustix::io::Errno::NOENT) => continue,
                    file => file?,
                };
                (bytes, files) = (bytes + file.st_blocks as u64 * BLOCK_BYTES, files + 1);
                if bytes > bytes_max || files > files_max || path.as_os_str().len() > PATH_BYTES_MAX
                {
                    return Ok(false);
                }
                pending.extend(
                    FileType::from_raw_mode(file.st_mode).is_dir().then(|| path.join(name)),
                );
            }
            Ok(true)
        };
        while let Some(path) = pending.pop() {
            let visited = visit(path, &mut pending).map_err(|error| error.kind());
            if matches!(visited, Ok(false) | Err(PermissionDenied | InvalidFilename)) {
                return false;
            }
        }
        true
    }

    pub fn add(&self, entry: &Entry) -> io::Result<()> {
        let path = entry.path();
        let name = path.file_name().ok_or(io::ErrorKind::InvalidInput)?;
        let parent = self.resolve(&Path::new(".").join(path).with_file_name(""), OFlags::PATH)?;
        let created = match entry {
            Entry::Directory(_) => match rustix::fs::mkdirat(&parent, name, Mode::RWXU) {
                Ok(()) | Err(rustix::io::Errno::EXIST) => self.resolve(path, OFlags::DIRECTORY)?,
                Err(error) => return Err(error.into()),
            },
            Entry::File(_, content) => {
                let _ = rustix::fs::unlinkat(&parent, name, AtFlags::empty());
                let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                let mode = Mode::RUSR | Mode::WUSR;
                let mut file = File::from(rustix::fs::openat(&parent, name, flags, mode)?);
                file.write_all(content)?;
                file.into()
            }
        };
        self.owner.map_or(Ok(()), |id| std::os::unix::fs::fchown(created, Some(id), Some(id)))
    }

    /// Opens a regular file for reading. A FIFO in its place is an error, and does not block.
    pub fn open(&self, path: &Path) -> io::Result<File> {
        let file = File::from(self.resolve(path, OFlags::RDONLY | OFlags::NONBLOCK)?);
        let is_regular = file.metadata()?.is_file();
        is_regular.then_some(file).ok_or_else(|| io::Error::other("not a regular file"))
    }

    pub fn resolve(&self, path: &Path, flags: OFlags) -> io::Result<OwnedFd> {
        let (flags, inside) =
            (flags | OFlags::CLOEXEC, ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS);
        Ok(rustix::fs::openat2(&self.descriptor, path, flags, Mode::empty(), inside)?)
    }
}

/// Removes a tree in which no process works any more, however deep or unreadable it was made.
pub fn remove_tree(path: &Path) {
    if remove_shallow_tree(path, DEPTH_MAX).is_ok() || path.symlink_metadata().is_err() {
        return;
    }
    for [program, flags @ ..] in [["chmod", "-R", "u+rwx"], ["rm", "-rf", "--"]] {
        let _ = Command::new(program).args(flags).arg(path).stdin(Stdio::null()).output();
    }
    if path.exists() {
        tracing::warn!(path = %path.display(), "cannot remove a sandbox's files");
    }
}

fn remove_shallow_tree(path: &Path, depth: usize) -> io::Result<()> {
    if !path.symlink_metadata()?.is_dir() {
        return fs::remove_file(path);
    }
    let depth = depth.checked_sub(1).ok_or(io::ErrorKind::DirectoryNotEmpty)?;
    for entry in fs::read_dir(path)? {
        remove_shallow_tree(&entry?.path(), depth)?;
    }
    fs::remove_dir(path)
}

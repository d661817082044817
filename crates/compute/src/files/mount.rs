//! Answers the kernel's requests for a compute's two mounts.
//!
//! Nothing but Postgres changes the files, so the kernel may cache names, sizes and pages for as
//! long as it likes, and need not tell us when a file is opened. Only the log bypasses its cache:
//! there a write must reach us to be a commit. That can be said only in answer to an open, so the
//! log has a mount of its own. A commit then also waits behind no page.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use fuser::{
    Config, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo,
    InitFlags, KernelConfig, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyWrite, Request,
    SecurityContext, Session, SessionACL, SetAttr, WriteFlags,
};
use futures::FutureExt;
use parking_lot::Mutex;
use silt_base::{Context, Error, Lsn, Result};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};

use super::tree::{Attributes, Inode, Kind, LOG_DIRECTORY, Listing};
use super::{Files, PAGE_BYTES, Reader};
use crate::log::Log;
use crate::sandbox::{Devices, LAUNCHER_MARK, Rank};

const FOREVER: Duration = Duration::from_secs(365 * 86_400);
/// Each request wakes four threads, so a scan's are long.
const DATA_REQUEST_BYTES_MAX: u32 = 1 << 20;
/// Other tenants' commits wait at an acceptor for one write of a bulk load.
const LOG_REQUEST_BYTES_MAX: u32 = 256 << 10;
const BACKGROUND_REQUESTS_MAX: u16 = 64;
/// What the kernel takes for the handle of a file whose opening it did not report. A segment's
/// handle is the position at which it begins, and the log has no position zero.
const PLAIN_FILE: FileHandle = FileHandle(0);

/// Invariant: the log's directory is found only in the log's mount, so no segment is ever cached.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Data,
    Log,
}

struct Mount {
    side: Side,
    files: Arc<Files>,
    log: Arc<Log>,
    rank: Arc<Rank>,
    runtime: Handle,
    /// Whom Postgres runs as.
    user: u32,
    /// What each open directory held when it was opened.
    listings: Arc<Mutex<HashMap<u64, Listing>>>,
    last_listing: AtomicU64,
}

/// Serves the mounts behind `devices` until they are unmounted.
pub fn serve(
    devices: Devices,
    files: &Arc<Files>,
    log: &Arc<Log>,
    rank: &Arc<Rank>,
    user: u32,
) -> Result<()> {
    // Postgres makes one write to its log at a time, and goes on as soon as it can see the log.
    for (side, device, threads) in [(Side::Data, devices.data, 2), (Side::Log, devices.log, 1)] {
        let (files, log, fate) = (files.clone(), log.clone(), files.fate.clone());
        let (runtime, (listings, last_listing)) = (Handle::current(), Default::default());
        let (slice, rank) = (rank.slice(), rank.clone());
        let mount = Mount { side, files, log, rank, runtime, user, listings, last_listing };
        let mut config = Config::default();
        config.n_threads = Some(threads);
        let session = Session::from_fd(mount, device, SessionACL::All, config).context("mount")?;
        std::thread::Builder::new().name("mount".into()).spawn(move || {
            slice.give_to(None);
            if let Err(error) = session.run() {
                fate.end(Error::internal(format_args!("its mount failed: {error}")));
            }
        })?;
    }
    Ok(())
}

impl Mount {
    /// Runs `work` on this thread up to its first wait, and only the rest on the runtime. So a
    /// request that needs no storage, and the sending of one that does, wake no other thread.
    fn begin(&self, work: impl Future<Output = ()> + Send + 'static) {
        let _inside = self.runtime.enter();
        let mut work = Box::pin(work);
        if (&mut work).now_or_never().is_none() {
            tokio::spawn(work);
        }
    }

    fn open_file(&self, inode: INodeNo) -> Result<(FileHandle, FopenFlags), Errno> {
        Ok(match self.files.tree()?.attributes(inode.into())?.kind {
            Kind::Segment(start) => (FileHandle(start.0), FopenFlags::FOPEN_DIRECT_IO),
            _ => (PLAIN_FILE, FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH),
        })
    }

    fn remove(&self, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        finish(reply, || self.files.tree()?.remove(parent.into(), text(name)?));
    }

    fn describe(&self, reply: ReplyAttr, attributes: impl FnOnce() -> Result<Attributes, Errno>) {
        match attributes() {
            Ok(attributes) => reply.attr(&FOREVER, &attributes.for_kernel(self.user)),
            Err(error) => reply.error(error),
        }
    }
}

impl Filesystem for Mount {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> std::io::Result<()> {
        let needed = InitFlags::FUSE_WRITEBACK_CACHE | InitFlags::FUSE_PARALLEL_DIROPS;
        let lacking = |flags| std::io::Error::other(format!("the kernel lacks {flags:?}"));
        config.add_capabilities(needed).map_err(lacking)?;
        let _ = config.set_max_write(match self.side {
            Side::Data => DATA_REQUEST_BYTES_MAX,
            Side::Log => LOG_REQUEST_BYTES_MAX,
        });
        let _ = config.set_max_background(BACKGROUND_REQUESTS_MAX);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.rank.note_request_of(request.pid());
        if Inode::from(parent) == Inode::ROOT && (name == LOG_DIRECTORY) != (self.side == Side::Log)
        {
            return reply.error(Errno::ENOENT);
        }
        let (files, name, user) = (self.files.clone(), name.to_owned(), self.user);
        self.begin(async move {
            let found = async { files.look_up(parent.into(), text(&name)?).await }.await;
            // Inode zero says "absent" in a way that the kernel caches.
            let absent = Attributes { inode: Inode(0), kind: Kind::File, length: 0 };
            let found =
                found.or_else(|error| (error == Errno::ENOENT).then_some(absent).ok_or(error));
            introduce(reply, found, user);
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, times: u64) {
        self.files.forget(inode.into(), times);
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.describe(reply, || self.files.tree()?.attributes(inode.into()));
    }

    fn setattr(
        &self,
        _: &Request,
        inode: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        self.describe(reply, || {
            changes.size.map(|length| self.files.truncate(inode.into(), length)).transpose()?;
            self.files.tree()?.attributes(inode.into())
        });
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let create = || self.files.tree()?.create_directory(parent.into(), text(name)?);
        introduce(reply, create(), self.user);
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        self.rank.note_request_of(request.pid());
        let create = || {
            let file = self.files.tree()?.create_file(parent.into(), text(name)?)?;
            let file = file.for_kernel(self.user);
            Ok((file, self.open_file(file.ino)?))
        };
        match create() {
            Ok((file, (handle, flags))) => {
                reply.created(&FOREVER, &file, Generation(0), handle, flags);
            }
            Err(error) => reply.error(error),
        }
    }

    /// Storage cannot follow a tablespace outside the data directory.
    fn symlink(
        &self,
        _: &Request,
        _: INodeNo,
        _: &OsStr,
        _: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        reply.error(Errno::EOPNOTSUPP);
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove(parent, name, reply);
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove(parent, name, reply);
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        finish(reply, || {
            flags.is_empty().then_some(()).ok_or(Errno::EINVAL)?;
            let (from, to) = ((parent.into(), text(name)?), (new_parent.into(), text(new_name)?));
            self.files.tree()?.rename(from, to)
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        self.rank.note_request_of(request.pid());
        if self.side == Side::Data {
            // The kernel will not ask again, and keeps what it has cached.
            return reply.error(Errno::ENOSYS);
        }
        match self.open_file(inode) {
            Ok((handle, flags)) => reply.opened(handle, flags),
            Err(error) => reply.error(error),
        }
    }

    fn read(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.rank.note_request_of(request.pid());
        if handle != PLAIN_FILE {
            return reply.data(&self.log.read(Lsn(handle.0), offset, size.into()));
        }
        let reader = if flags.0 & LAUNCHER_MARK == 0 { Reader::Postgres } else { Reader::Launcher };
        let files = self.files.clone();
        self.begin(async move {
            match files.read(inode.into(), offset, size.into(), reader).await {
                Ok(bytes) => reply.data(&bytes),
                Err(error) => reply.error(error),
            }
        });
    }

    fn write(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let length = bytes.len() as u32;
        let answer = move |result| match result {
            Ok(()) => reply.written(length),
            Err(error) => reply.error(error),
        };
        if handle == PLAIN_FILE {
            let stored = self.files.write(inode.into(), offset, bytes);
            // The kernel holds back whoever dirties pages faster than we confirm them.
            let Some(resume) = self.files.pace.admit_pages(length.into(), Instant::now()) else {
                return answer(stored);
            };
            return self.begin(async move {
                sleep_until(resume).await;
                answer(stored);
            });
        }
        let _inside = self.runtime.enter();
        let done = |done: Result<()>| answer(done.map_err(|_| Errno::EIO));
        self.log.write(request.pid(), Lsn(handle.0) + offset, bytes, done);
    }

    fn opendir(&self, _: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let (files, listings) = (self.files.clone(), self.listings.clone());
        let handle = self.last_listing.fetch_add(1, Ordering::Relaxed);
        self.begin(async move {
            match files.list(inode.into()).await {
                Ok(entries) => {
                    let itself =
                        Attributes { inode: inode.into(), kind: Kind::Directory, length: 0 };
                    let dots = [".", ".."].map(|name| (name.to_owned(), itself));
                    listings.lock().insert(handle, dots.into_iter().chain(entries).collect());
                    reply.opened(FileHandle(handle), FopenFlags::empty());
                }
                Err(error) => reply.error(error),
            }
        });
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let listings = self.listings.lock();
        let Some(entries) = listings.get(&handle.0) else { return reply.error(Errno::EBADF) };
        for ((name, entry), next) in entries.iter().zip(1..).skip(offset as usize) {
            let entry = entry.for_kernel(self.user);
            if reply.add(entry.ino, next, entry.kind, name) {
                break;
            }
        }
        reply.ok();
    }

    fn releasedir(&self, _: &Request, _: INodeNo, it: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.listings.lock().remove(&it.0);
        reply.ok();
    }
}

impl From<INodeNo> for Inode {
    fn from(inode: INodeNo) -> Self {
        Self(inode.0)
    }
}

impl Attributes {
    fn for_kernel(self, user: u32) -> FileAttr {
        const BLOCK_BYTES: u64 = 512;
        let (kind, perm) = match self.kind {
            Kind::Directory => (FileType::Directory, 0o700),
            Kind::File | Kind::Segment(_) => (FileType::RegularFile, 0o600),
        };
        let now = SystemTime::now();
        FileAttr {
            ino: INodeNo(self.inode.0),
            size: self.length,
            blocks: self.length.div_ceil(BLOCK_BYTES),
            atime: now,
            mtime: now,
            ctime: now,
            crtime: now,
            kind,
            perm,
            nlink: 1,
            uid: user,
            gid: user,
            rdev: 0,
            blksize: PAGE_BYTES as u32,
            flags: 0,
        }
    }
}

fn text(name: &OsStr) -> Result<&str, Errno> {
    name.to_str().ok_or(Errno::EINVAL)
}

fn introduce(reply: ReplyEntry, entry: Result<Attributes, Errno>, user: u32) {
    match entry {
        Ok(entry) => reply.entry(&FOREVER, &entry.for_kernel(user), Generation(0)),
        Err(error) => reply.error(error),
    }
}

fn finish(reply: ReplyEmpty, work: impl FnOnce() -> Result<(), Errno>) {
    match work() {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error),
    }
}

//! Takes a base backup as a stream, so that it never lies on a disk whole.
//!
//! `pg_basebackup` writes to its standard output only without tablespaces, and without streaming the
//! WAL beside the files, which keeps the server from removing it. So it is told to write tar
//! archives to a directory, and finds named pipes there in their place.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Component, Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use rustix::io::{Errno, ioctl_fionbio};
use silt_base::{Context, Error, Result};

use super::Progress;
use super::bulk::Bulk;
use crate::directory::path::TABLESPACES;

/// How long the program's first message is held back. It may be about a refused connection.
const HOLD_MAX: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const READ_BUFFER_BYTES: usize = 1 << 20;

/// `backup` is `pg_basebackup` with its connection, and `tablespaces` are the server's OIDs.
pub fn stream(
    mut backup: Command,
    tablespaces: &[&str],
    bulk: &mut Bulk,
    progress: Progress,
) -> Result<()> {
    let landing = bulk.root.with_file_name("backup");
    backup.args(["--format=tar", "--checkpoint=fast", "--no-sync", "--no-manifest"]);
    backup.args(["--verbose", "--progress", "--pgdata"]).arg(&landing).env("LC_ALL", "C");
    let (messages, held) = full_pipe()?;
    let mut child = backup.stderr(held).spawn().context("pg_basebackup")?;
    drop(backup);

    // It makes the directory, which must not exist or be empty, and then waits at its first message.
    let _ = await_directory(&landing, &mut child, Some(HOLD_MAX));
    let archives =
        || tablespaces.iter().chain(&["base"]).map(|it| landing.join(format!("{it}.tar")));
    let early_pipes = landing.exists().then(|| make_pipes(archives()));
    let total = AtomicU64::new(0);
    std::thread::scope(|scope| {
        let complaint = scope.spawn(|| read_messages(messages, &total));
        let mut done = 0;
        let mut advance = |bytes| {
            done += bytes;
            // The server's estimate may be short, and only the caller knows the end.
            progress(done, total.load(Relaxed).max(done + 1));
        };
        let pipes =
            early_pipes.unwrap_or_else(|| match await_directory(&landing, &mut child, None)? {
                true => make_pipes(archives()),
                false => Ok(Vec::new()),
            });
        let read = pipes.and_then(|pipes| read_pipes(pipes, &mut child, bulk, &mut advance));
        let has_failed = child.try_wait()?.is_some_and(|status| !status.success());
        if read.is_err() {
            child.kill()?;
        }
        let (status, complaint) = (child.wait()?, complaint.join().unwrap_or_default());
        if has_failed || read.is_ok() && !status.success() {
            return Err(Error::invalid(format_args!("the base backup failed:{complaint}")));
        }
        read.map_err(|error| error.context(format_args!("the base backup{complaint}")))?;
        // The WAL, and any archive that was begun before its pipe was there.
        for entry in fs::read_dir(&landing)? {
            let (entry, mut unreported) = (entry?, |_| ());
            if entry.file_type()?.is_file() {
                unpack(&entry.path(), File::open(entry.path())?, bulk, &mut unreported)?;
            }
            fs::remove_file(entry.path())?;
        }
        progress(done, done);
        Ok(())
    })
}

/// A pipe whose next writer waits until it is read. It is full of empty lines.
fn full_pipe() -> Result<(PipeReader, PipeWriter)> {
    let (reader, mut writer) = io::pipe()?;
    ioctl_fionbio(&writer, true).map_err(io::Error::from)?;
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    ioctl_fionbio(&writer, false).map_err(io::Error::from)?;
    Ok((reader, writer))
}

/// Says whether the directory came before `child` ended, or `patience` did.
fn await_directory(path: &Path, child: &mut Child, patience: Option<Duration>) -> Result<bool> {
    let began = Instant::now();
    while !path.exists() {
        if child.try_wait()?.is_some() || patience.is_some_and(|it| began.elapsed() > it) {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

fn make_pipes(paths: impl Iterator<Item = PathBuf>) -> Result<Vec<(PathBuf, File)>> {
    let mut pipes = Vec::new();
    for path in paths {
        match mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR) {
            Err(Errno::EXIST) => continue,
            made => made.map_err(io::Error::from).context(path.display())?,
        }
        let without_waiting = OFlags::NONBLOCK.bits().cast_signed();
        let pipe = File::options().read(true).custom_flags(without_waiting).open(&path)?;
        pipes.push((path, pipe));
    }
    Ok(pipes)
}

/// Reads each archive as it comes, until `child` has ended. Some pipes may never be opened.
fn read_pipes(
    mut pipes: Vec<(PathBuf, File)>,
    child: &mut Child,
    bulk: &mut Bulk,
    advance: &mut impl FnMut(u64),
) -> Result<()> {
    let interval = Timespec::try_from(POLL_INTERVAL).map_err(Error::internal)?;
    loop {
        let has_ended = child.try_wait()?.is_some();
        let mut polled = Vec::from_iter(pipes.iter().map(|it| PollFd::new(&it.1, PollFlags::IN)));
        rustix::io::retry_on_intr(|| poll(&mut polled, Some(&interval)))
            .map_err(io::Error::from)?;
        match polled.iter().position(|pipe| !pipe.revents().is_empty()) {
            Some(ready) => {
                let (path, pipe) = pipes.swap_remove(ready);
                ioctl_fionbio(&pipe, false).map_err(io::Error::from)?;
                unpack(&path, pipe, bulk, advance)?;
            }
            None if has_ended => return Ok(()),
            None => {}
        }
    }
}

/// Takes only directories and plain files, so nothing that the server sends leads out of the copy.
fn unpack(
    name: &Path,
    archive: File,
    bulk: &mut Bulk,
    advance: &mut impl FnMut(u64),
) -> Result<()> {
    let top = match name.file_stem().unwrap_or_default() {
        stem if stem == "base" => PathBuf::new(),
        stem if stem == "pg_wal" => stem.into(),
        tablespace => Path::new(TABLESPACES).join(tablespace),
    };
    let mut archive = tar::Archive::new(BufReader::with_capacity(READ_BUFFER_BYTES, archive));
    for entry in archive.entries()? {
        let (mut entry, mut path) = (entry?, top.clone());
        for component in entry.path()?.components() {
            match component {
                Component::Normal(name) => path.push(name),
                Component::CurDir => {}
                _ => {
                    return Err(Error::invalid("the server sent a path that leaves its directory"));
                }
            }
        }
        let (kind, length) = (entry.header().entry_type(), entry.size());
        if kind.is_dir() {
            fs::create_dir_all(bulk.root.join(&path))?;
        } else if kind.is_file() {
            fs::create_dir_all(bulk.root.join(path.parent().unwrap_or(&top)))?;
            // The files and the WAL may both bring the same marker or timeline history.
            if path.starts_with("pg_wal") {
                fs::remove_file(bulk.root.join(&path)).ok();
            }
            bulk.add_file(&path, length, &mut entry, advance).context(path.display())?;
        }
    }
    // The writer fails if its last padding is not read.
    Ok(io::copy(&mut archive.into_inner(), &mut io::sink()).map(drop)?)
}

/// Notes the total from lines such as `1024/8192 kB (12%), 0/1 tablespace`, and returns those that
/// say what went wrong.
fn read_messages(messages: impl Read, total: &AtomicU64) -> String {
    let mut complaint = String::new();
    for line in BufReader::new(messages).split(b'\n').map_while(io::Result::ok) {
        let line = String::from_utf8_lossy(&line);
        let kilobytes = || line.split_once(" kB")?.0.split_once('/')?.1.parse::<u64>().ok();
        let is_chatter =
            line.is_empty() || line.starts_with("pg_basebackup: ") && !line.contains("error");
        match kilobytes() {
            Some(kilobytes) => total.store(kilobytes << 10, Relaxed),
            None if is_chatter => {}
            None => complaint += &format!("\n{line}"),
        }
    }
    complaint
}

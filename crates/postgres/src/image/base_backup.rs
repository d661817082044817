//! Takes a base backup as a stream, so that it never lies on a disk whole.
//!
//! `pg_basebackup` writes to its standard output only without tablespaces, and without streaming the
//! WAL beside the files, which keeps the server from removing it. So it is told to write tar
//! archives to a directory, and finds named pipes there in their place.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Component, Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use rustix::io::{Errno, ioctl_fionbio};
use silt_base::{Context, Error, PostgresVersion, Result};

use super::Progress;
use super::confinement::{self, Reach};
use super::server::Server;
use super::staging::StagingDirectory;
use crate::directory::path::TABLESPACES;

const TABLESPACES_QUERY: &str =
    "SELECT oid, pg_tablespace_location(oid) FROM pg_tablespace WHERE oid >= 16384";
const WAL: &str = "pg_wal";
const WAL_ARCHIVE: &str = "pg_wal.tar";
/// How long the program's first message is held back. It may be about a refused connection.
const HOLD_MAX: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const READ_BUFFER_BYTES: usize = 1 << 20;

/// Makes a file of the copy. It is given the file's path there, its length and its bytes.
pub type AddFile<'a> = &'a mut dyn FnMut(&Path, u64, &mut dyn Read) -> Result<()>;

/// Fills the data directory of `staging`. The WAL does not pass through `add_file`.
pub fn stream(
    server: &Server,
    staging: &StagingDirectory,
    add_file: AddFile,
    progress: Progress,
) -> Result<()> {
    let (landing, data) = (staging.root().join("archives"), staging.data());
    // The source chooses what it answers, and an OID becomes part of a path here.
    let mut tablespaces = server.rows(TABLESPACES_QUERY)?;
    tablespaces.retain(|[id, _]| id.parse::<u32>().is_ok());
    let is_inside = |[_, location]: &[String; 2]| !location.starts_with('/');
    if staging.binaries.version() == PostgresVersion::V15 && tablespaces.iter().any(is_inside) {
        tablespaces.retain(|it| !is_inside(it));
        return copy_whole(server, staging, &tablespaces, progress);
    }
    let stems = tablespaces.iter().map(|[id, _]| id.as_str()).chain(["base"]);
    let archives = Vec::from_iter(stems.map(|stem| landing.join(format!("{stem}.tar"))));

    let (messages, held) = full_pipe()?;
    let mut backup =
        Backup::start(server, staging.root(), &landing, &["--format=tar".into()], held)?;
    // It makes the directory, which must be empty, and then waits at its first message.
    let is_held = backup.await_directory(&landing, Some(HOLD_MAX))?;
    let early_pipes = is_held.then(|| make_pipes(&archives)).transpose()?;
    let (total, mut done) = (AtomicU64::new(0), 0);
    let mut add_and_report = |path: &Path, length, bytes: &mut dyn Read| {
        done += length;
        add_file(path, length, bytes)?;
        // The server's estimate comes late, and may be short.
        if let total @ 1.. = total.load(Relaxed) {
            progress(done, total.max(done + 1));
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let complaint = scope.spawn(|| read_messages(messages, &total));
        let pipes = early_pipes.map(Ok).unwrap_or_else(|| {
            let is_there = backup.await_directory(&landing, None)?;
            make_pipes(if is_there { &archives } else { &[] })
        });
        let read = pipes.and_then(|pipes| backup.read(pipes, &data, &mut add_and_report));
        let has_succeeded = backup.end();
        let complaint = complaint.join().unwrap_or_default();
        match (read, has_succeeded) {
            (Ok(()), true) => Ok(()),
            (Err(error), _) if complaint.is_empty() => Err(error.context("the base backup")),
            (Err(error), _) => Err(error.context(format_args!("the base backup:{complaint}\n"))),
            (Ok(()), false) => Err(failure(&complaint)),
        }
    })?;
    // Such as the archive of a tablespace that was made after we asked.
    for entry in fs::read_dir(&landing)? {
        let entry = entry?;
        if entry.file_type()?.is_file() && entry.file_name() != WAL_ARCHIVE {
            unpack(&entry.path(), File::open(entry.path())?, &data, &mut add_and_report)?;
        }
    }
    unpack_wal(&landing.join(WAL_ARCHIVE), &data).context("the base backup's WAL")?;
    progress(done, done);
    Ok(fs::remove_dir_all(landing)?)
}

/// Postgres 15 leaves the tablespaces that lie inside its data directory out of its archives, without
/// a word. So such a server is copied as plain files. `outside` has the OIDs and locations of the others.
fn copy_whole(
    server: &Server,
    staging: &StagingDirectory,
    outside: &[[String; 2]],
    progress: Progress,
) -> Result<()> {
    let (root, data, escape) =
        (staging.root(), staging.data(), |path: &str| path.replace('=', "\\="));
    let mappings = Vec::from_iter(outside.iter().map(|[id, location]| {
        format!(
            "--tablespace-mapping={}={}",
            escape(location),
            escape(&root.join(id).to_string_lossy())
        )
    }));
    let ((messages, writer), total) = (io::pipe()?, AtomicU64::new(0));
    let mut backup = Backup::start(server, root, &data, &mappings, writer)?;
    std::thread::scope(|scope| {
        let complaint = scope.spawn(|| read_messages(messages, &total));
        backup.program.wait()?;
        if backup.end() { Ok(()) } else { Err(failure(&complaint.join().unwrap_or_default())) }
    })?;
    progress(total.load(Relaxed), total.load(Relaxed));
    let links = Vec::from_iter(outside.iter().map(|[id, _]| data.join(TABLESPACES).join(id)));
    refuse_links(root, &links)?;
    for ([id, _], link) in outside.iter().zip(&links).filter(|(_, link)| link.is_symlink()) {
        fs::remove_file(link)?;
        fs::rename(root.join(id), link)?;
    }
    Ok(())
}

fn failure(complaint: &str) -> Error {
    Error::invalid(format_args!("the base backup failed:{complaint}"))
}

/// The caller is about to read and write under `path`, and may be root.
pub fn refuse_links(path: &Path, expected: &[PathBuf]) -> Result<()> {
    let kind = fs::symlink_metadata(path)?.file_type();
    if kind.is_symlink() && !expected.iter().any(|link| link == path) {
        let name = path.file_name().unwrap_or_default();
        return Err(Error::invalid(format_args!("the copy has a symbolic link {name:?}")));
    }
    match kind.is_dir() {
        true => fs::read_dir(path)?.try_for_each(|entry| refuse_links(&entry?.path(), expected)),
        false => Ok(()),
    }
}

/// A running `pg_basebackup`.
///
/// It streams the WAL in a second process, which would outlive it and keep its connection and its
/// slot for ever. So both are in the process group of a shell that kills them when we let go of its
/// input, even if that is because we were killed.
struct Backup {
    program: Child,
    watcher: Child,
}

impl Backup {
    fn start(
        server: &Server,
        root: &Path,
        landing: &Path,
        format: &[String],
        messages: PipeWriter,
    ) -> Result<Self> {
        let mut watcher = Command::new("/bin/sh");
        watcher.args(["-c", "read -r nothing; kill -s KILL 0"]).stdin(Stdio::piped());
        let watcher = watcher.process_group(0).spawn().context("/bin/sh")?;
        let mut backup = server.client("pg_basebackup");
        backup.args(format).args(["--checkpoint=fast", "--no-sync", "--no-manifest"]);
        backup.args(["--verbose", "--progress", "--pgdata"]).arg(landing).env("LC_ALL", "C");
        backup.stderr(messages).process_group(watcher.id().cast_signed());
        // The source names what it writes.
        let spawn = move || backup.spawn().context("pg_basebackup");
        Ok(Self { program: confinement::within(root, Reach::CallersFiles, spawn)?, watcher })
    }

    /// Says whether the directory came before the program ended, or `timeout` did.
    fn await_directory(&mut self, path: &Path, timeout: Option<Duration>) -> Result<bool> {
        let began = Instant::now();
        while !path.exists() {
            if self.program.try_wait()?.is_some() || timeout.is_some_and(|it| began.elapsed() > it)
            {
                return Ok(false);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(true)
    }

    /// Unpacks each archive as it comes, until the program has ended. Some may never come.
    fn read(&mut self, mut pipes: Vec<(PathBuf, File)>, data: &Path, add: AddFile) -> Result<()> {
        let interval = Timespec::try_from(POLL_INTERVAL).map_err(Error::internal)?;
        loop {
            let has_ended = self.program.try_wait()?.is_some();
            let polled = pipes.iter().map(|(_, pipe)| PollFd::new(pipe, PollFlags::IN));
            let mut polled = Vec::from_iter(polled);
            rustix::io::retry_on_intr(|| poll(&mut polled, Some(&interval)))
                .map_err(io::Error::from)?;
            match polled.iter().position(|pipe| !pipe.revents().is_empty()) {
                Some(ready) => {
                    let (path, pipe) = pipes.swap_remove(ready);
                    ioctl_fionbio(&pipe, false).map_err(io::Error::from)?;
                    unpack(&path, pipe, data, add)?;
                }
                None if has_ended => return Ok(()),
                None => {}
            }
        }
    }

    /// Kills what is left, and returns whether the program had succeeded.
    fn end(mut self) -> bool {
        // Waiting closes the shell's input.
        self.watcher.wait().is_ok() && self.program.wait().is_ok_and(|status| status.success())
    }
}

/// A pipe whose next writer waits until it is read. It is full of empty lines.
fn full_pipe() -> Result<(PipeReader, PipeWriter)> {
    let (reader, mut writer) = io::pipe()?;
    ioctl_fionbio(&writer, true).map_err(io::Error::from)?;
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    ioctl_fionbio(&writer, false).map_err(io::Error::from)?;
    Ok((reader, writer))
}

/// An archive that was begun already stays a plain file, which costs room and nothing else.
fn make_pipes(paths: &[PathBuf]) -> Result<Vec<(PathBuf, File)>> {
    let mut pipes = Vec::new();
    for path in paths {
        match mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR) {
            Err(Errno::EXIST) => continue,
            made => made.map_err(io::Error::from).context(path.display())?,
        }
        let without_waiting = OFlags::NONBLOCK.bits().cast_signed();
        let pipe = File::options().read(true).custom_flags(without_waiting).open(path)?;
        pipes.push((path.clone(), pipe));
    }
    Ok(pipes)
}

fn unpack(name: &Path, archive: File, data: &Path, add_file: AddFile) -> Result<()> {
    let top = match name.file_stem().and_then(|stem| stem.to_str()) {
        Some("base") => PathBuf::new(),
        Some(id) if id.parse::<u32>().is_ok() => Path::new(TABLESPACES).join(id),
        _ => return Err(Error::invalid("the server sent an archive of no tablespace")),
    };
    fs::create_dir_all(data.join(&top))?;
    let mut archive = tar::Archive::new(BufReader::with_capacity(READ_BUFFER_BYTES, archive));
    for entry in archive.entries()? {
        let mut entry = entry?;
        if let Some(path) = place(&entry, &top, data)? {
            add_file(&path, entry.size(), &mut entry).context(path.display())?;
        }
    }
    // The writer fails if its last padding is not read.
    Ok(io::copy(&mut archive.into_inner(), &mut io::sink()).map(drop)?)
}

/// The program seeks in this archive, so it is a file. That is shortened as it is unpacked from its
/// end, so that the disk need not hold the WAL twice.
fn unpack_wal(path: &Path, data: &Path) -> Result<()> {
    let mut archive = tar::Archive::new(File::options().read(true).write(true).open(path)?);
    let mut files = Vec::new();
    for entry in archive.entries_with_seek()? {
        let entry = entry?;
        let path = place(&entry, Path::new(WAL), data)?;
        files.extend(path.map(|path| (path, entry.raw_file_position(), entry.size())));
    }
    let archive = &mut archive.into_inner();
    for (path, start, length) in files.into_iter().rev() {
        archive.seek(SeekFrom::Start(start))?;
        io::copy(&mut archive.take(length), &mut File::create(data.join(path))?)?;
        archive.set_len(start)?;
    }
    Ok(())
}

/// Makes the directories of an entry, and returns its path within `data` if it is a file.
///
/// Only directories and plain files are taken, so nothing that the server sends leads out of `data`.
fn place(entry: &tar::Entry<impl Read>, top: &Path, data: &Path) -> Result<Option<PathBuf>> {
    let mut path = top.to_owned();
    for component in entry.path()?.components() {
        match component {
            Component::Normal(name) => path.push(name),
            Component::CurDir => {}
            _ => return Err(Error::invalid("the server sent a path that leaves its directory")),
        }
    }
    match entry.header().entry_type() {
        tar::EntryType::Directory => Ok(fs::create_dir_all(data.join(path)).map(|()| None)?),
        tar::EntryType::Regular => {
            fs::create_dir_all(data.join(path.parent().unwrap_or(top)))?;
            Ok(Some(path))
        }
        _ => Err(Error::invalid(format_args!("{path:?} is a symbolic link or a special file"))),
    }
}

/// Notes the total from lines such as `1024/8192 kB (12%), 0/1 tablespace`, and returns the first
/// lines that say what went wrong.
fn read_messages(messages: impl Read, total: &AtomicU64) -> String {
    const COMPLAINT_BYTES_MAX: usize = 16 << 10;
    let mut complaint = String::new();
    for line in BufReader::new(messages).split(b'\n').map_while(io::Result::ok) {
        let line = String::from_utf8_lossy(&line);
        let kilobytes = || line.split_once(" kB")?.0.split_once('/')?.1.parse::<u64>().ok();
        let is_chatter = line.is_empty()
            || line.starts_with("pg_basebackup: ") && !line.starts_with("pg_basebackup: error");
        match kilobytes() {
            Some(kilobytes) => total.store(kilobytes << 10, Relaxed),
            None if is_chatter || complaint.len() > COMPLAINT_BYTES_MAX => {}
            None => complaint += &format!("\n{line}"),
        }
    }
    complaint
}

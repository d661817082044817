//! Turns a running server into a stopped data directory, whose large files are in the stash.
//!
//! Postgres recovers a base backup that has sparse files in their place. The result is imported as
//! any directory is, so whatever else Postgres uses of those files is found by [`Placeholders`].

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, mpsc};

use bytes::Bytes;
use silt_base::{Context, Error, Lsn, PostgresVersion, Result};
use tempfile::TempDir;

use super::base_backup::{self, AddFile};
use super::contents::path_of;
use super::copy::{Listing, copy_data};
use super::placeholders::{Originals, Placeholders, is_large_table};
use super::recovery_reads::RecoveryReads;
use super::server::Server;
use super::settings::ServerSettings;
use super::staging::StagingDirectory;
use super::stash::{BATCH_PAGES, Stash, StashedFile};
use super::{Progress, recovery, side_by_side, side_by_side_on, tablespaces};
use crate::directory::path::{FILE_BLOCKS, RelationPath};
use crate::key::Database;
use crate::page::PAGE_BYTES;

/// A record that is still being applied may have reached the files already.
const APPLIED_QUERY: &str = "SELECT greatest(pg_last_wal_replay_lsn(), min_recovery_end_lsn)
    FROM pg_control_recovery() WHERE pg_is_in_recovery()";

type StashedFiles = BTreeMap<RelationPath, StashedFile>;

/// A running server as it was at one moment. Deleted when it is dropped.
pub struct Snapshot<'a> {
    /// The database that a connection to the server lands in.
    pub landed: String,
    pub settings: ServerSettings,
    pub is_of_standby: bool,
    /// It holds the data directory and the notes. No Postgres can reach it.
    root: TempDir,
    version: PostgresVersion,
    stash: Option<&'a dyn Stash>,
    files: StashedFiles,
}

impl<'a> Snapshot<'a> {
    /// Without a `stash`, all pages stay in `work_directory`.
    pub fn take(
        connection: &str,
        version: PostgresVersion,
        work_directory: &Path,
        stash: Option<&'a dyn Stash>,
        progress: Progress,
    ) -> Result<Self> {
        let staging = StagingDirectory::for_source(work_directory, version)?;
        let mut root = tempfile::Builder::new();
        root.prefix("silt-snapshot-").permissions(Permissions::from_mode(0o700));
        let root = root.tempdir_in(std::path::absolute(work_directory)?)?;
        let server = &Server::new(connection, &staging.binaries).pinned()?;
        let has_checksums = server.ask("SHOW data_checksums")? == "on";
        let receiver = Receiver { staging: &staging, root: root.path(), stash, has_checksums };
        let files = receiver.run(|add| base_backup::stream(server, &staging, add, progress))?;

        // A standby's backup also has the WAL that it holds back.
        let applied = Some(server.ask(APPLIED_QUERY)?).filter(|it| !it.is_empty());
        let mut snapshot = Self {
            landed: server.ask("SELECT current_database()")?,
            settings: ServerSettings::of_server(server, &staging.data())?,
            is_of_standby: false,
            root,
            version,
            stash,
            files,
        };
        let applied = applied.map(|it| it.parse()).transpose()?;
        snapshot.recover(&staging, applied).context("recovering the copy")?;
        Ok(snapshot)
    }

    fn recover(&mut self, staging: &StagingDirectory, applied: Option<Lsn>) -> Result<()> {
        let data = staging.data();
        tablespaces::keep_inside(&data, self.version)?;
        let reads = RecoveryReads::find(&data, self.version, self.files.keys().copied())?;
        self.bring_back(&data, |name| Some(reads.needs(name)))?;
        // A second link shows whether recovery has replaced a file with another of its name.
        let link_of = |file: &StashedFile| file.notes.with_extension("link");
        for (name, file) in &self.files {
            fs::hard_link(data.join(path_of(*name, self.version)), link_of(file))?;
        }

        let recovered = recovery::recover(staging, applied.filter(|it| *it < reads.end))?;
        // Crash recovery passes over a record whose page is missing, without a word.
        if let Some(last) = recovered.last_record.filter(|last| *last >= reads.end) {
            return Err(Error::internal(format_args!(
                "Postgres replayed the WAL up to {last}, and its pages were there only up to {}",
                reads.end
            )));
        }
        self.is_of_standby = recovered.source.is_standby;

        // From here on, what that Postgres has left running can open and make nothing there.
        let kept = self.data();
        fs::rename(&data, &kept)?;
        base_backup::refuse_links(&kept, &[])?;
        let inode = |path: &Path| fs::metadata(path).ok().map(|metadata| metadata.ino());
        for (name, file) in std::mem::take(&mut self.files) {
            let link = link_of(&file);
            if inode(&kept.join(path_of(name, self.version))) == inode(&link) {
                self.files.insert(name, file);
            }
            fs::remove_file(link)?;
        }
        side_by_side(&Vec::from_iter(&self.files), |(name, file)| {
            file.note_changes(&File::open(kept.join(path_of(**name, self.version)))?)
        })
    }

    /// Copies it to `target` as a source directory is copied. A file that gets no placeholder is
    /// first made whole.
    pub fn copy(&mut self, target: &Path, placeholders: &mut Placeholders) -> Result<()> {
        let (data, version) = (self.data(), self.version);
        let staying = placeholders.choose(Listing::of(&data, version)?.files());
        let staying = HashSet::<String>::from_iter(staying.into_iter().map(|(path, _)| path));
        let stays = |name| staying.contains(&path_of(name, version));
        self.bring_back(&data, |name| (!stays(name)).then_some(|_| true))?;
        self.files.retain(|name, _| stays(*name));
        copy_data(&data, target, version, placeholders, &mut |_, _| ())?;
        let stashed = self.files.iter().map(|(name, it)| (path_of(*name, version), it.clone()));
        placeholders.originals.set_stashed(stashed.collect())
    }

    /// Leaves only `originals` on disk, since nothing has sanitized the rest, and makes them last.
    pub fn keep(mut self, originals: &Originals) -> Result<()> {
        let data = self.data();
        let listing = Listing::of(&data, self.version)?;
        let is_kept = |path: &&PathBuf| path.to_str().is_some_and(|it| originals.contains(it));
        let mut kept =
            HashSet::<PathBuf>::from_iter(self.files.values().map(|it| it.notes.clone()));
        kept.extend(listing.files().keys().filter(is_kept).map(|path| data.join(path)));
        delete_all_but(self.root.path(), &kept)?;
        side_by_side(&Vec::from_iter(kept), |path| Ok(File::open(path)?.sync_all()?))?;
        self.root.disable_cleanup(true);
        Ok(())
    }

    fn data(&self) -> PathBuf {
        self.root.path().join("data")
    }

    /// `wanted` says for a file whether any of its pages may be wanted, and then which.
    fn bring_back<F: Fn(u32) -> bool>(
        &self,
        data: &Path,
        wanted: impl Fn(RelationPath) -> Option<F> + Sync,
    ) -> Result<()> {
        let Some(stash) = self.stash else { return Ok(()) };
        side_by_side_on(stash.width(), &Vec::from_iter(&self.files), |(name, file)| {
            let path = data.join(path_of(**name, self.version));
            wanted(**name).map_or(Ok(()), |is_wanted| file.bring_back(stash, &path, is_wanted))
        })
    }
}

/// Makes the files of a base backup as they arrive.
struct Receiver<'a> {
    staging: &'a StagingDirectory,
    /// Where the notes go.
    root: &'a Path,
    stash: Option<&'a dyn Stash>,
    has_checksums: bool,
}

/// Pages of a file, from its page `start` on.
struct Batch {
    of: Arc<(StashedFile, File)>,
    start: u32,
    pages: Bytes,
}

impl Receiver<'_> {
    /// Returns once the stash has all pages of the large files that `backup` has added.
    fn run(&self, backup: impl FnOnce(AddFile) -> Result<()>) -> Result<StashedFiles> {
        let (batches, waiting) = mpsc::sync_channel(0);
        let (waiting, failure, mut files) = (Mutex::new(waiting), OnceLock::new(), BTreeMap::new());
        let next = || waiting.lock().expect("nothing panics").recv().ok();
        let send_all = |stash| {
            while let Some(Batch { of, start, pages }) = next() {
                if let Err(error) = of.0.send(stash, (&of.1, start), pages, self.has_checksums) {
                    failure.get_or_init(|| error);
                }
            }
        };
        let received = std::thread::scope(|scope| {
            for stash in self.stash.into_iter().flat_map(|it| std::iter::repeat_n(it, it.width())) {
                scope.spawn(move || send_all(stash));
            }
            let (batches, mut next_batch) = (batches, 0);
            backup(&mut |path, length, bytes| {
                let mut target = File::create_new(self.staging.data().join(path))?;
                let Some(name) = self.as_large(path, length) else {
                    return copy_exactly(bytes, &mut target, length);
                };
                let (first, notes) =
                    (name.page_at(0).key(), self.root.join(next_batch.to_string()));
                let file = StashedFile { first, first_batch: next_batch, notes };
                files.insert(name, file.clone());
                target.set_len(length)?;
                let (of, count) = (Arc::new((file, target)), (length / PAGE_BYTES as u64) as u32);
                for start in (0..count).step_by(BATCH_PAGES as usize) {
                    let mut pages = vec![0; BATCH_PAGES.min(count - start) as usize * PAGE_BYTES];
                    bytes.read_exact(&mut pages)?;
                    failure.get().cloned().map_or(Ok(()), Err)?;
                    let batch = Batch { of: of.clone(), start, pages: pages.into() };
                    batches.send(batch).map_err(Error::internal)?;
                    next_batch += 1;
                }
                Ok(())
            })
        });
        failure.into_inner().map_or(received, Err).map(|()| files)
    }

    /// The catalogs that all databases share stay here: Postgres reads them when it has recovered.
    fn as_large(&self, path: &Path, length: u64) -> Option<RelationPath> {
        let (path, version) = (path.to_str()?, self.staging.binaries.version());
        RelationPath::parse(path).filter(|name| {
            self.stash.is_some()
                && is_large_table(path, length)
                && name.relation.directory() != Database::GLOBAL
                && length / PAGE_BYTES as u64
                    <= FILE_BLOCKS.min(u32::MAX - name.page_at(0).block).into()
                && path_of(*name, version) == path
        })
    }
}

fn copy_exactly(source: &mut dyn Read, target: &mut File, length: u64) -> Result<()> {
    match io::copy(source, target)? == length {
        true => Ok(()),
        false => Err(Error::invalid("it was cut short")),
    }
}

fn delete_all_but(directory: &Path, kept: &HashSet<PathBuf>) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            delete_all_but(&entry.path(), kept)?;
        } else if !kept.contains(&entry.path()) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

//! Carries Postgres's cumulative statistics from one compute of a timeline to the next.
//!
//! Autovacuum goes by these counts, so it would never visit a branch that sleeps before they reach
//! its thresholds. They are hints, kept on this host's disk without a flush: one that is stale or
//! lost moves a vacuum. Postgres can crash on a damaged one, so each ends with a checksum.
//!
//! A file begins with the LSN that was saved when it was written. A compute that starts before
//! that has had its WAL restored from a backup, and the counts are of work that was undone.

use std::fs::{self, DirBuilder};
use std::io::{self, Read};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crc_fast::crc64_nvme;
use parking_lot::Mutex;
use silt_base::{Context, Error, Lsn, Result, TimelineId};
use tokio::time::timeout;

use crate::disk_work::on_disk;

/// No start or stop waits longer for a hint.
const DISK_PATIENCE: Duration = Duration::from_secs(2);
/// Enough for some 50,000 tables and indexes.
const FILE_BYTES_MAX: u64 = 16 << 20;
const DRAFT: &str = "draft";
/// The oldest files go each time that this part of the limit has been written.
const TRIMS_PER_LIMIT: u64 = 8;

/// One file for each timeline that has run here.
pub struct Statistics {
    directory: PathBuf,
    bytes_max: u64,
    written_since_trim: Mutex<u64>,
}

impl Statistics {
    pub fn open(directory: PathBuf, bytes_max: u64) -> Result<Self> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&directory);
        made.context(directory.display())?;
        Ok(Self { directory, bytes_max, written_since_trim: Mutex::new(bytes_max) })
    }

    /// For a compute that begins at `start`.
    pub async fn fetch(self: Arc<Self>, timeline: TimelineId, start: Lsn) -> Option<Vec<u8>> {
        timeout(DISK_PATIENCE, on_disk(move || self.load(timeline, start))).await.ok()?.ok()?
    }

    /// For a compute whose WAL ends at `saved`.
    pub async fn keep(
        self: Arc<Self>,
        timeline: TimelineId,
        saved: Lsn,
        file: fs::File,
    ) -> Result<()> {
        let store = on_disk(move || self.store(timeline, saved, file));
        Ok(timeout(DISK_PATIENCE, store).await.map_err(Error::unavailable)???)
    }

    fn load(&self, timeline: TimelineId, start: Lsn) -> Option<Vec<u8>> {
        let bytes = fs::read(self.directory.join(timeline.to_string())).ok()?;
        let (bytes, checksum) = bytes.split_last_chunk()?;
        let (saved, file) = bytes.split_first_chunk()?;
        if crc64_nvme(bytes).to_be_bytes() != *checksum || Lsn(u64::from_be_bytes(*saved)) > start {
            self.forget(timeline);
            return None;
        }
        Some(file.to_vec())
    }

    /// An empty `file` is one that Postgres did not get to write, and changes nothing.
    fn store(&self, timeline: TimelineId, saved: Lsn, file: impl Read) -> io::Result<()> {
        let mut bytes = saved.0.to_be_bytes().to_vec();
        let length = file.take(FILE_BYTES_MAX).read_to_end(&mut bytes)? as u64;
        if !(1..FILE_BYTES_MAX).contains(&length) {
            return Ok(());
        }
        bytes.extend(crc64_nvme(&bytes).to_be_bytes());
        let mut written = self.written_since_trim.lock();
        let draft = self.directory.join(DRAFT);
        fs::write(&draft, &bytes)?;
        fs::rename(draft, self.directory.join(timeline.to_string()))?;
        *written += bytes.len() as u64;
        if *written >= self.bytes_max / TRIMS_PER_LIMIT {
            *written = 0;
            self.trim()?;
        }
        Ok(())
    }

    /// Deletes the timeline's file, if there is one.
    pub fn forget(&self, timeline: TimelineId) {
        fs::remove_file(self.directory.join(timeline.to_string())).ok();
    }

    fn trim(&self) -> io::Result<()> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            let facts = path.metadata()?;
            files.push((facts.modified()?, facts.len(), path));
        }
        files.sort_unstable();
        let mut total = 0;
        for (_, length, path) in files.into_iter().rev() {
            total += length;
            if total > self.bytes_max {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn the_oldest_go_first_and_an_empty_file_replaces_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let shelf = Statistics::open(directory.path().into(), 40).unwrap();
        let [old, recent, new] = [3, 1, 2].map(TimelineId);
        shelf.store(old, Lsn(1), &b"old"[..]).unwrap();
        let file = fs::File::open(directory.path().join(old.to_string())).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        for (timeline, bytes) in [(recent, "abc"), (new, "def"), (new, "")] {
            shelf.store(timeline, Lsn(1), bytes.as_bytes()).unwrap();
        }
        let kept = [old, recent, new].map(|timeline| shelf.load(timeline, Lsn(1)));
        assert_eq!(kept, [None, Some("abc".into()), Some("def".into())]);
    }

    #[test]
    fn no_file_with_a_flipped_bit_is_given_to_postgres() {
        let directory = tempfile::tempdir().unwrap();
        let (shelf, id) = (Statistics::open(directory.path().into(), 99).unwrap(), TimelineId(1));
        shelf.store(id, Lsn(20), &b"counts"[..]).unwrap();
        let path = directory.path().join(id.to_string());
        let sound = fs::read(&path).unwrap();
        for index in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[index] ^= 1;
            fs::write(&path, damaged).unwrap();
            assert_eq!(shelf.load(id, Lsn::MAX), None, "byte {index}");
        }
    }

    #[test]
    fn counts_from_beyond_the_end_of_the_wal_are_dropped_for_good() {
        let directory = tempfile::tempdir().unwrap();
        let (shelf, id) = (Statistics::open(directory.path().into(), 99).unwrap(), TimelineId(1));
        shelf.store(id, Lsn(20), &b"counts"[..]).unwrap();
        let loaded = [20, 19, 30].map(|start| shelf.load(id, Lsn(start)));
        assert_eq!(loaded, [Some("counts".into()), None, None]);
    }
}

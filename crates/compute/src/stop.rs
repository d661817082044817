//! Shuts a writer's Postgres down, and saves what that leaves in its files only.
//!
//! The last thing that the postmaster does is to list those pages. The host reads them, and appends
//! them to the WAL behind the shutdown checkpoint.
//!
//! A stop that gave up would be a crash, so Postgres may take any time. Only a fence, lost storage or
//! a kill cuts it short.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use silt_base::{Error, Result};
use silt_consensus::Unlogged;
use silt_log_client::Writer;
use silt_postgres::directory::{RelationPath, StopLog};
use silt_postgres::page::{PAGE_BYTES, Page};
use silt_preload_protocol::{Leftover, PageSource};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::postmaster::Postmaster;
use crate::requests::Requests;
use crate::session::Sessions;
use crate::storage::{Storage, read_slot};
use crate::wal::Wal;

/// By then Postgres has written its asynchronous commits unasked.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// Storage that gives no page for this long counts as lost. That costs statistics and a few values of
/// sequences, or else unlogged tables.
const STORAGE_PATIENCE: Duration = Duration::from_secs(20);
const STORAGE_PATIENCE_FOR_UNLOGGED: Duration = Duration::from_secs(600);
const READ_RETRY_PAUSE: Duration = Duration::from_millis(250);
const PAGE_SERVER_PATIENCE: Duration = Duration::from_secs(1);

pub struct CleanStop<'a> {
    pub label: &'a str,
    pub sessions: &'a Arc<Sessions>,
    pub writer: &'a Writer,
    pub wal: &'a Wal,
    pub storage: &'a Storage,
    pub requests: &'a Requests,
    pub postmaster: &'a Arc<Postmaster>,
    /// Whether no unlogged index still awaits its [`crate::legacy::Repair`].
    pub are_indexes_sound: bool,
    /// When it began, or last saved some pages.
    pub advanced_at: &'a Mutex<Option<Instant>>,
}

impl CleanStop<'_> {
    /// Whether a stop that saves nothing could empty an unlogged relation.
    pub fn has_unlogged_data(&self) -> bool {
        let control = &self.postmaster.control;
        self.requests.snapshot.has_unlogged_data()
            || control.has_unlogged_relations.load(Relaxed) != 0
                && control.awaits_unlogged_change.load(Relaxed) == 0
    }

    /// Whether all that [`Self::run`] needs for unlogged relations is there. Postgres cannot come
    /// back from a shutdown, so a stop that can wait asks first.
    pub async fn is_possible(&self) -> bool {
        if !self.has_unlogged_data() {
            return true;
        }
        let page_servers = self.storage.client.with_deadline(PAGE_SERVER_PATIENCE);
        self.writer.has_room()
            && page_servers.ingest(self.storage.floor(), PAGE_SERVER_PATIENCE).await.is_ok()
    }

    /// Returns once a quorum has all of it. The postmaster then waits to be killed.
    pub async fn run(&self) -> Result<()> {
        *self.advanced_at.lock() = Some(Instant::now());
        if let Err(error) = self.flush().await {
            tracing::warn!(compute = self.label, %error, "asynchronous commits may be unsaved");
        }
        self.wal.expect_shutdown();
        self.postmaster.control.is_stopping.store(1, Release);
        self.postmaster.shut_down();
        let save = async {
            let appended = self.append_leftovers().await;
            if self.writer.wait_saved(self.writer.end()).await.and(appended)? {
                // Forks would otherwise go on asking page servers whether they lack those rows.
                self.writer.note_unlogged(Unlogged::Saved);
                self.writer.confirm().await.ok();
            }
            Ok(())
        };
        self.postmaster.termination.interrupt(save).await?
    }

    /// Saves the commits that `synchronous_commit=off` has left in Postgres's memory. The shutdown
    /// does so too, if the host cannot log in, but any session can hold that up.
    async fn flush(&self) -> Result<()> {
        self.sessions.cut_off().await;
        let flush = async {
            self.sessions.open_admin().await?.flush_wal().await?;
            self.wal.save().await
        };
        let flushed = self.postmaster.termination.guard(timeout(FLUSH_TIMEOUT, flush)).await?;
        flushed.map_err(Error::unavailable)?
    }

    /// Returns whether it has told the acceptors of changes to unlogged relations.
    async fn append_leftovers(&self) -> Result<bool> {
        let is_unlogged =
            |(_, it): &(String, Leftover)| matches!(it, Leftover::UnloggedFile { .. });
        let mut has_told = false;
        let mut list = self.requests.next_leftovers().await;
        let mut log = self.requests.snapshot.stop_log(self.wal.end_at_shutdown()?);
        while !list.is_empty() {
            if self.requests.snapshot.logs_unlogged_changes() && list.iter().any(is_unlogged) {
                self.writer.note_unlogged(Unlogged::Changed);
                self.wal.unlogged_change.set(()).ok();
                has_told = true;
            }
            let pages = try_join_all(list.iter().map(|(path, it)| self.page_of(path, it))).await?;
            for ((path, leftover), page) in list.iter().zip(pages) {
                add(&mut log, path, leftover, &page)?;
            }
            self.append(log.take_run()).await?;
            *self.advanced_at.lock() = Some(Instant::now());
            list = self.requests.next_leftovers().await;
        }
        self.append(log.finish(self.are_indexes_sound)).await.map(|()| has_told)
    }

    /// Each key is read before its one record is made, so it does not matter if the floor rises.
    async fn page_of(&self, path: &str, leftover: &Leftover) -> Result<Box<Page>> {
        let (block, source) = match leftover {
            Leftover::UnloggedFile { .. } => (0, &PageSource::Zeros),
            Leftover::UnloggedPage { block, source } => (*block, source),
            Leftover::OnlyPage(source) => (0, source),
        };
        let patience =
            if self.has_unlogged_data() { STORAGE_PATIENCE_FOR_UNLOGGED } else { STORAGE_PATIENCE };
        let insist = async {
            loop {
                match self.read(path, block, source).await {
                    Err(error) if error.is_retryable() => sleep(READ_RETRY_PAUSE).await,
                    page => return page.map(Box::new),
                }
            }
        };
        timeout(patience, insist).await.map_err(|_| Error::unavailable("no page server answers"))?
    }

    async fn read(&self, path: &str, block: u32, source: &PageSource) -> Result<Page> {
        let page = match *source {
            PageSource::Zeros => Some(Page::ZEROED),
            PageSource::Scratch { slot, checksum } => {
                let scratch = self.postmaster.scratch.clone();
                let read = move || read_slot(&scratch, slot, checksum);
                spawn_blocking(read).await.map_err(Error::internal)?
            }
            PageSource::Evicted(ref patch) => {
                self.storage.read_evicted(path, &[(block, patch.clone())]).await?.pop()
            }
            PageSource::InitFork(key) => {
                let page = self.storage.read_inherited(key, 1).await?.pop();
                page.map(|bytes| Page::from_bytes(&bytes)).transpose()?
            }
        };
        page.ok_or_else(|| Error::damaged(format_args!("block {block} of {path} cannot be read")))
    }

    async fn append(&self, run: Bytes) -> Result<()> {
        if !run.is_empty() {
            let writer = self.writer.clone();
            spawn_blocking(move || writer.append(run)).await.map_err(Error::internal)??;
        }
        Ok(())
    }
}

fn add(log: &mut StopLog, path: &str, leftover: &Leftover, page: &Page) -> Result<()> {
    let file = RelationPath::parse(path);
    let file = file.ok_or_else(|| Error::invalid("Postgres's library has named no relation"))?;
    match *leftover {
        Leftover::UnloggedFile { blocks } => log.unlogged_file(file, blocks),
        Leftover::UnloggedPage { block, .. } => {
            log.unlogged_page(file.page_at(u64::from(block) * PAGE_BYTES as u64), page.clone());
        }
        Leftover::OnlyPage(_) => log.logged_page(file.page_at(0), page.clone()),
    }
    Ok(())
}

//! Finds the head that a replica must have replayed before a session begins, or a fresh read.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use silt_base::{Error, ErrorKind, Lsn, Result, planted};
use silt_consensus::{UnsavedCommits, WRITER_SILENCE};
use silt_log_client::Log;
use silt_page_client::PageClient;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::Replay;
use crate::termination::Termination;

const ASYNCHRONOUS_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const SETTLE_INTERVAL: Duration = Duration::from_millis(200);
/// How often a replica that is fixed looks whether its branch has moved on.
const FIXED_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than one query can hold up replay. A gateway waits for ten seconds.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(8);

/// What a replica shows.
pub enum Shown {
    /// All that it has replayed.
    Following(Arc<Replay>),
    /// One LSN, since no writer could prepare its start.
    Fixed(Lsn),
}

/// A compute that shows a prefix of its timeline's saved commits.
pub struct Replica {
    log: Log,
    page_servers: PageClient,
    shown: Shown,
    /// How long to wait while no majority answers.
    patience: Duration,
    closing: Termination,
    /// Sessions share searches, of which one runs at a time. That bounds what they cost the acceptors.
    last_search: Mutex<(u64, Result<Lsn>)>,
    searches_begun: AtomicU64,
}

impl Replica {
    pub fn new(
        log: Log,
        page_servers: PageClient,
        shown: Shown,
        patience: Duration,
        closing: Termination,
    ) -> Self {
        let last_search = Mutex::new((0, Ok(Lsn::ZERO)));
        Self { log, page_servers, shown, patience, closing, last_search, searches_begun: 0.into() }
    }

    /// Returns once Postgres shows every commit that was acknowledged before this call.
    pub async fn catch_up(&self) -> Result<()> {
        if planted::is_on("replicas-admit-at-once") {
            return Ok(());
        }
        let head = self.head().await?;
        let Shown::Following(replay) = &self.shown else { return Ok(()) };
        let late = |_| Error::busy("the replica is behind its branch: retry later");
        timeout(CATCH_UP_PATIENCE, replay.until_replayed(head)).await.map_err(late)
    }

    /// An LSN with every commit that was acknowledged before this call. If the replica can never show
    /// that, it is closed.
    pub async fn head(&self) -> Result<Lsn> {
        let begun_before = self.searches_begun.load(SeqCst);
        let mut last = self.last_search.lock().await;
        // Only a search that began after this call can answer it.
        if last.0 <= begun_before {
            let number = self.searches_begun.fetch_add(1, SeqCst) + 1;
            *last = (number, self.search().await);
        }
        last.1.clone()
    }

    /// Closes a fixed replica as soon as one that follows could show more.
    pub async fn watch_head(&self) {
        loop {
            sleep(FIXED_CHECK_INTERVAL).await;
            self.head().await.ok();
        }
    }

    /// A writer that crashes may leave its acceptors with different WAL, which a replica has no right to
    /// mend. A page server does, when it is asked for more than is known to be saved.
    async fn have_log_settled(&self) {
        loop {
            sleep(SETTLE_INTERVAL).await;
            let known = match &self.shown {
                Shown::Following(replay) => replay.received(),
                Shown::Fixed(lsn) => *lsn,
            };
            self.page_servers.ingest(known + 1, SETTLE_INTERVAL).await.ok();
        }
    }

    async fn search(&self) -> Result<Lsn> {
        let found = tokio::select! {
            biased;
            found = head_with_asynchronous_commits(&self.log) => found,
            outage = self.log.outage(self.patience) => Err(outage),
            _ = timeout(CATCH_UP_PATIENCE.max(self.patience), self.have_log_settled()) => {
                Err(Error::unavailable("the acceptors do not agree yet where the WAL ends"))
            }
        };
        let found = found.and_then(|head| match &self.shown {
            Shown::Following(replay) => {
                replay.want(head);
                Ok(head)
            }
            Shown::Fixed(lsn) if head <= *lsn => Ok(head),
            Shown::Fixed(_) => Err(Error::superseded("its branch has moved on")),
        });
        found.inspect_err(|error| {
            if matches!(error.kind(), ErrorKind::Superseded | ErrorKind::NotFound) {
                self.closing.end(error.clone());
            }
        })
    }
}

/// Waits for the writer to save the commits under `synchronous_commit=off` that have returned, which
/// Postgres does within 600 ms. Those of a writer that is silent or deposed may be lost.
async fn head_with_asynchronous_commits(log: &Log) -> Result<Lsn> {
    let mut first = None;
    loop {
        let head = match log.head_in_detail().await {
            // The search has tried to settle the log.
            Err(error) if error.kind() == ErrorKind::Denied => {
                sleep(SETTLE_INTERVAL).await;
                continue;
            }
            head => head?,
        };
        if head.is_sealed {
            return Err(Error::superseded("its branch was deleted, reset or restored"));
        }
        let (term, commit) = *first.get_or_insert((head.term, head.asynchronous_commit));
        let is_coming = head.unsaved == UnsavedCommits::Announced
            && head.term == term
            && head.silence < WRITER_SILENCE;
        if head.saved.position >= commit || !is_coming {
            return Ok(head.saved.position);
        }
        sleep(ASYNCHRONOUS_CHECK_INTERVAL).await;
    }
}

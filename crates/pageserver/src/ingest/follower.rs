//! Reads one timeline's committed log for as long as it grows, and again whenever a call waits.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use silt_base::{Error, ErrorKind, Lsn, Membership, Result};
use silt_log_client::members_object::last_ending;

use super::Feed;
use super::decoder::Decoder;
use super::read_ahead::{Arrival, ReadAhead};

/// A follower that is level lets log gather for this long, unless a call needs it. Otherwise every
/// commit would wake it, and an acceptor for it.
const REST: Duration = Duration::from_millis(10);
/// After this long without log or a call, it asks nothing until the next call. A writer makes one
/// whenever it has saved more, and most timelines in memory have no writer.
const QUIET_MAX: Duration = Duration::from_secs(5);
const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// How often a follower that gets no log asks for the membership: a controller, or else object storage.
const INQUIRY_INTERVAL: Duration = Duration::from_secs(2);
const OBJECT_PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct Follower<'a> {
    feed: &'a Arc<Feed>,
    pause: Duration,
    last_inquiry: Option<Instant>,
    /// When it last had log to ingest, or a call that waited.
    last_needed: Instant,
}

impl<'a> Follower<'a> {
    pub fn new(feed: &'a Arc<Feed>) -> Self {
        Self { feed, pause: PAUSE_MIN, last_inquiry: None, last_needed: Instant::now() }
    }

    /// Returns only a failure that trying again would not mend.
    pub async fn run(mut self) -> Error {
        loop {
            while self.feed.is_paused() {
                self.until_needed().await;
            }
            let Err(error) = self.follow().await;
            if let Err(error) = self.recover(error).await {
                return error;
            }
        }
    }

    /// Ingests from where the layers are now, until something changes or fails.
    async fn follow(&mut self) -> Result<Infallible> {
        let Feed { layers, tenant, .. } = &**self.feed;
        self.feed.catch_up(layers.start()).await?;
        let (mut membership, mut ingested) =
            (self.feed.membership.subscribe(), layers.watch_ingested());
        let start = *ingested.borrow();
        let mut fetches = self.fetches(membership.borrow_and_update().clone(), start)?;
        let mut decoder = Decoder::new(self.feed.postgres, layers, start, &tenant.ingest_turns);
        loop {
            let position = decoder.position();
            let Arrival { mut fetched, known_commit, has_more } = tokio::select! {
                biased;
                _ = ingested.wait_for(|&ingested| ingested != position) => {
                    return Err(Error::conflict("another manifest was adopted"));
                }
                _ = membership.changed() => return Err(Error::conflict("the acceptors changed")),
                arrival = fetches.next() => arrival?,
            };
            let log = std::mem::take(&mut fetched.log);
            self.feed.known_commit.fetch_max(known_commit.0, Relaxed);
            let mut large_record = None;
            if log.is_empty() && self.feed.wanted() != Lsn::ZERO {
                self.inquire();
            } else if !log.is_empty() {
                large_record = fetches.during(decoder.ingest(log), has_more).await?;
                self.last_needed = Instant::now();
            }
            drop(fetched);
            if let Some(record) = large_record {
                // It may take hours, and siblings need the tenant's room for log meanwhile.
                drop(fetches);
                decoder.ingest_large_record(record).await?;
                fetches =
                    self.fetches(membership.borrow_and_update().clone(), decoder.position())?;
            }
            self.pause = PAUSE_MIN;
            if self.feed.obstacle.lock().take().is_some() {
                self.last_needed = Instant::now();
            }
            if self.feed.is_paused() {
                // This gives back the tenant's room for the log that was read ahead.
                return Err(Error::conflict("ingest is paused"));
            } else if self.is_dormant() {
                self.until_needed().await;
            } else if !has_more && self.feed.wanted() == Lsn::ZERO {
                tokio::time::timeout(REST, self.feed.is_awaited.notified()).await.ok();
            }
        }
    }

    fn is_dormant(&mut self) -> bool {
        if self.feed.lag() > 0 || self.feed.wanted() != Lsn::ZERO {
            self.last_needed = Instant::now();
        }
        self.last_needed.elapsed() >= QUIET_MAX
    }

    async fn until_needed(&mut self) {
        // A call that comes between the look and the wait leaves its notification behind.
        self.feed.is_awaited.notified().await;
        self.last_needed = Instant::now();
    }

    fn fetches(
        &self,
        membership: Option<Membership>,
        from: Lsn,
    ) -> Result<ReadAhead<'a, Result<Arrival<'a>>>> {
        if membership.is_none() {
            return Err(Error::unavailable("it is not known to have had a writer"));
        }
        let reader = self.feed.log(membership).reader(from, self.feed.pool.objects.clone());
        Ok(ReadAhead::of_log(self.feed, reader))
    }

    /// Prepares to follow again after `error`, or gives up.
    async fn recover(&mut self, error: Error) -> Result<()> {
        let layers = &self.feed.layers;
        let obstacle = match error.kind() {
            ErrorKind::Conflict => return Ok(()),
            // Log is trimmed or discarded only after an upload, so a newer manifest goes further.
            ErrorKind::NotKept | ErrorKind::NotFound => {
                let before = layers.ingested();
                match layers.refresh().await {
                    Ok(after) if after > before => return Ok(()),
                    Ok(_) if error.kind() == ErrorKind::NotFound => return Err(error),
                    Ok(_) => error,
                    Err(error) if error.is_retryable() => error,
                    Err(error) => return Err(error),
                }
            }
            ErrorKind::Unavailable => {
                self.inquire();
                // The owner may have uploaded what no acceptor within reach can give.
                if self.feed.wanted() != Lsn::ZERO && self.pause == PAUSE_MAX {
                    layers.skip_ahead().await.ok();
                }
                error
            }
            ErrorKind::Busy => error,
            _ => return Err(error),
        };
        tracing::debug!(timeline = %layers.name().timeline, %obstacle, "ingest is held up");
        // A writer announces its commits once, so only the acceptors' answer shows a quiet log.
        let may_miss_log = obstacle.is_retryable() && self.feed.membership.borrow().is_some();
        *self.feed.obstacle.lock() = Some(obstacle);
        if self.is_dormant() {
            tokio::select! {
                () = self.until_needed() => {}
                () = tokio::time::sleep(QUIET_MAX), if may_miss_log => {}
            }
            return Ok(());
        }
        let mut membership = self.feed.membership.subscribe();
        tokio::time::timeout(self.pause, membership.changed()).await.ok();
        self.pause = (self.pause * 2).min(PAUSE_MAX);
        Ok(())
    }

    /// Asks for the membership in case ours is stale. Ingest neither needs nor waits for an answer.
    fn inquire(&mut self) {
        if self.last_inquiry.is_some_and(|last| last.elapsed() < INQUIRY_INTERVAL) {
            return;
        }
        self.last_inquiry = Some(Instant::now());
        let feed = Arc::clone(self.feed);
        self.feed.pool.spawn(async move {
            let name = feed.layers.name();
            let control = feed.pool.control.with_timeout(INQUIRY_INTERVAL);
            let membership = match control.membership(name.tenant, name.timeline).await {
                Err(error) if error.is_retryable() => {
                    let stored = last_ending(&feed.pool.objects, name.tenant, name.timeline);
                    tokio::time::timeout(OBJECT_PATIENCE, stored).await.unwrap_or(Err(error))
                }
                answer => answer,
            };
            feed.learn(membership.unwrap_or_default().as_ref());
        });
    }
}

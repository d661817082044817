//! One timeline's ingest, as those who wait for it see it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use silt_base::{Error, ErrorKind, Lsn, Membership, PostgresVersion, Result, TimelineSpec};
use silt_layers::Timeline;
use silt_log_client::Log;
use tokio::sync::{Notify, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::IngestPool;
use super::follower::Follower;
use crate::metrics::METRICS;
use crate::tenants::Tenant;

/// A failure is repeated to callers for this long. Then ingest is tried again, as an operator may
/// have mended the cause.
const FAILURE_REMEMBERED: Duration = Duration::from_secs(5);

enum State {
    /// Nobody has lacked a position yet.
    Unstarted,
    Following,
    /// Ingest cannot go past where it is. Earlier positions can still be read.
    Failed {
        error: Error,
        since: Instant,
    },
}

pub(crate) struct Feed {
    pub(super) pool: Arc<IngestPool>,
    pub(super) tenant: Arc<Tenant>,
    pub(super) layers: Timeline,
    pub(super) postgres: PostgresVersion,
    parent: Option<Arc<Feed>>,
    /// The newest that any caller or controller has told of.
    pub(super) membership: watch::Sender<Option<Membership>>,
    /// The highest position that the follower has heard is committed.
    pub(super) known_commit: AtomicU64,
    /// What last kept the follower from making progress, to explain a timeout.
    pub(super) obstacle: Mutex<Option<Error>>,
    state: watch::Sender<State>,
    /// How many calls wait for each position.
    awaited: Mutex<BTreeMap<Lsn, usize>>,
    /// Notified when a call begins to wait.
    pub(super) is_awaited: Notify,
    is_paused: AtomicBool,
    stop: CancellationToken,
}

impl Feed {
    /// Starts nothing yet. Dropping the guard ends whatever has been started.
    pub fn new(
        pool: &Arc<IngestPool>,
        tenant: &Arc<Tenant>,
        layers: &Timeline,
        postgres: PostgresVersion,
        parent: Option<Arc<Feed>>,
    ) -> (Arc<Self>, DropGuard) {
        let stop = CancellationToken::new();
        let feed = Self {
            pool: Arc::clone(pool),
            tenant: Arc::clone(tenant),
            layers: layers.clone(),
            postgres,
            parent,
            membership: watch::Sender::new(None),
            known_commit: AtomicU64::new(0),
            obstacle: Mutex::default(),
            state: watch::Sender::new(State::Unstarted),
            awaited: Mutex::default(),
            is_awaited: Notify::new(),
            is_paused: AtomicBool::new(false),
            stop: stop.clone(),
        };
        (Arc::new(feed), stop.drop_guard())
    }

    pub fn learn(&self, membership: Option<&Membership>) {
        let number = |membership: Option<&Membership>| membership.map(|known| known.generation);
        let is_news = |known: &Option<Membership>| number(membership) > number(known.as_ref());
        if is_news(&self.membership.borrow()) {
            self.membership.send_if_modified(|known| {
                is_news(known).then(|| *known = membership.cloned()).is_some()
            });
        }
    }

    /// The position up to which this timeline and its ancestors are all ingested.
    pub fn readable(self: &Arc<Self>) -> Lsn {
        self.lacking(Lsn::MAX).last().map_or(Lsn::MAX, |(feed, _)| feed.layers.ingested())
    }

    pub fn lag(&self) -> u64 {
        Lsn(self.known_commit.load(Relaxed)).since(self.layers.ingested())
    }

    /// How far any acceptor knows the log to be saved. It returns once that reaches `wanted`.
    pub async fn known_to_acceptors(&self, wanted: Lsn) -> Result<Lsn> {
        let membership = self.membership.borrow().clone();
        self.log(membership).last_known_saved(wanted).await
    }

    pub(super) fn log(&self, membership: Option<Membership>) -> Log {
        let (name, start) = (self.layers.name(), self.layers.start());
        self.pool.acceptors.log(name.tenant, &TimelineSpec { id: name.timeline, start, membership })
    }

    pub fn has_failed(&self) -> bool {
        let is_fault = |error: &Error| error.kind() != ErrorKind::NotFound;
        matches!(&*self.state.borrow(), State::Failed { error, .. } if is_fault(error))
    }

    /// Waits until `position` can be read. Ingest goes on if the wait ends first.
    pub async fn catch_up_within(self: &Arc<Self>, position: Lsn, limit: Duration) -> Result<()> {
        let too_many = |_| Error::busy("too many of the tenant's reads are waiting for ingest");
        let _place = self.tenant.waiters.try_acquire().map_err(too_many)?;
        if let Ok(outcome) = tokio::time::timeout(limit, self.catch_up(position)).await {
            return outcome;
        }
        let Some((behind, needed)) = self.lacking(position).last() else { return Ok(()) };
        let (timeline, ingested) = (behind.layers.name().timeline, behind.layers.ingested());
        let cause = behind.obstacle.lock().as_ref().map(|error| format!(": {error}"));
        Err(Error::unavailable(format_args!(
            "timeline {timeline} is ingested up to {ingested}, not yet {needed}{}",
            cause.unwrap_or_default()
        )))
    }

    /// Waits for ancestors first, from the eldest on, since a child's ingest reads through them.
    pub(super) async fn catch_up(self: &Arc<Self>, position: Lsn) -> Result<()> {
        let lacking: Vec<_> = self.lacking(position).collect();
        for (feed, needed) in lacking.into_iter().rev() {
            feed.wait_for(needed).await?;
        }
        Ok(())
    }

    /// Ends a follower's sleep, but starts none.
    pub fn wake_follower(&self) {
        self.is_paused.store(false, Relaxed);
        self.is_awaited.notify_one();
    }

    /// Ends ingest after the batch under way, until a call needs more. A timeline that followed a
    /// busy writer would otherwise always be ahead of the other copy that was last found.
    pub fn pause(&self) {
        self.is_paused.store(true, Relaxed);
    }

    pub(super) fn is_paused(&self) -> bool {
        self.is_paused.load(Relaxed) && self.wanted() == Lsn::ZERO
    }

    /// The nearest position that some call waits for, or zero. It is not the furthest, so that a
    /// caller who asks for a position that does not exist hides nobody else's need.
    pub(super) fn wanted(&self) -> Lsn {
        let ahead = (Excluded(self.layers.ingested()), Unbounded);
        self.awaited.lock().range(ahead).next().map_or(Lsn::ZERO, |(position, _)| *position)
    }

    /// The timelines that are short of what a read at `position` needs of them, youngest first.
    fn lacking(self: &Arc<Self>, position: Lsn) -> impl Iterator<Item = (&Arc<Self>, Lsn)> {
        let needs = std::iter::successors(Some((self, position)), |&(feed, needed)| {
            Some((feed.parent.as_ref()?, needed.min(feed.layers.start())))
        });
        needs.filter(|(feed, needed)| feed.layers.ingested() < *needed)
    }

    async fn wait_for(self: &Arc<Self>, position: Lsn) -> Result<()> {
        let _awaited = Awaited::register(self, position);
        self.wake_follower();
        self.ensure_following();
        let (mut ingested, mut state) = (self.layers.watch_ingested(), self.state.subscribe());
        while *ingested.borrow_and_update() < position {
            if let State::Failed { error, .. } = &*state.borrow_and_update() {
                return Err(error.clone());
            }
            tokio::select! {
                _ = ingested.changed() => {}
                _ = state.changed() => {}
            }
        }
        Ok(())
    }

    fn ensure_following(self: &Arc<Self>) {
        let must_start = self.state.send_if_modified(|state| match state {
            State::Following => false,
            State::Failed { since, .. } if since.elapsed() < FAILURE_REMEMBERED => false,
            State::Unstarted | State::Failed { .. } => {
                *state = State::Following;
                true
            }
        });
        if must_start {
            let following = Arc::clone(self).follow();
            self.pool.spawn(self.stop.clone().run_until_cancelled_owned(following));
        }
    }

    fn follow(self: Arc<Self>) -> futures::future::BoxFuture<'static, ()> {
        Box::pin(async move {
            let ended = AssertUnwindSafe(Follower::new(&self).run()).catch_unwind().await;
            let error = ended.unwrap_or_else(|_| Error::internal("ingest panicked"));
            let (timeline, ingested) = (self.layers.name().timeline, self.layers.ingested());
            let error = error.context(format_args!("ingest timeline {timeline} past {ingested}"));
            if error.kind() != ErrorKind::NotFound {
                METRICS.ingest_failures.inc();
                tracing::error!(%error, "a timeline's ingest has stopped");
            }
            self.state.send_replace(State::Failed { error, since: Instant::now() });
        })
    }
}

/// One call's entry among a feed's awaited positions.
struct Awaited<'a> {
    feed: &'a Feed,
    position: Lsn,
}

impl<'a> Awaited<'a> {
    fn register(feed: &'a Feed, position: Lsn) -> Self {
        *feed.awaited.lock().entry(position).or_default() += 1;
        Self { feed, position }
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        let mut awaited = self.feed.awaited.lock();
        if let Some(count) = awaited.remove(&self.position).filter(|&count| count > 1) {
            awaited.insert(self.position, count - 1);
        }
    }
}

//! Typed reads, scans and transactions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::{Mutex, MutexGuard};
use silt_base::{ClusterVersion, Error, Result};
use silt_catalog::Catalog;
use tokio::sync::watch;

use super::trace::Traces;
use super::{Clock, Edition, Key, Raises, Read, Row, Unconfirmed, decode, encode_for_cluster};
use crate::metrics::METRICS;

const SCAN_PAGE: usize = 1000;
/// Marks beyond these are found by listing them.
const OWN_MARKS_MAX: usize = 1000;
/// How long a transaction is tried again while others change what it reads.
const CONTENTION_PATIENCE: Duration = Duration::from_secs(10);
const ATTEMPTS_WITHOUT_PAUSE: u32 = 3;
const PAUSE_MAX: Duration = Duration::from_millis(20);
/// How long a request waits for a controller that has just started to check its catalog.
const TRUST_PATIENCE: Duration = Duration::from_secs(3);

/// The catalog, seen as rows. Nothing is read or written until it is known to be the true one.
#[derive(Clone)]
pub struct Rows {
    catalog: Catalog,
    trust: Arc<Trust>,
    clock: Arc<Clock>,
    cluster_version: Arc<Mutex<Option<ClusterVersion>>>,
    is_guarded: bool,
    is_guessing: bool,
}

struct Trust {
    verdict: watch::Sender<Result<()>>,
    /// Counts the guarded commits that may have been applied.
    commits: AtomicU64,
    /// The marks that the latest of them have left, each with its commit's count.
    own_marks: Mutex<VecDeque<(u64, Unconfirmed)>>,
    traces: Mutex<Traces>,
}

/// How far a transaction that writes nothing makes sure of its rows.
#[derive(Clone, Copy)]
enum Reads {
    Confirmed,
    Unconfirmed,
}

impl Rows {
    pub fn new(catalog: Catalog) -> Self {
        let verdict = watch::Sender::new(Err(Error::unavailable("it has not been checked yet")));
        let (commits, own_marks, traces) = Default::default();
        let trust = Arc::new(Trust { verdict, commits, own_marks, traces });
        let (clock, cluster_version) = Default::default();
        Self { catalog, trust, clock, cluster_version, is_guarded: true, is_guessing: false }
    }

    /// For those who decide whether to trust the catalog.
    pub fn unguarded(&self) -> Self {
        Self { is_guarded: false, ..self.clone() }
    }

    /// The stored bytes, for a migration whose rows are not of today's types. Nothing guards them.
    pub fn raw(&self) -> &Catalog {
        &self.catalog
    }

    /// For the path of a run. A transaction's first attempt works on guessed rows, so it waits for
    /// etcd only once: to commit, or to find all its rows current. After a wrong guess it runs again
    /// on what that has shown, and then on real reads. Its body must therefore do nothing with a stale row that cannot be undone.
    pub fn speculative(&self) -> Self {
        Self { is_guessing: true, ..self.clone() }
    }

    /// Rows as they probably are. Only a transaction that reads them again may act on them.
    pub async fn guesses(&self) -> Result<Transaction> {
        Ok(Transaction::new(self.catalog().await?.begin_guessing()))
    }

    /// Opens the catalog to all, or closes it for the reason given.
    pub fn set_trust(&self, verdict: Result<()>) {
        self.trust.verdict.send_modify(|present| *present = verdict);
    }

    pub fn commits(&self) -> u64 {
        self.trust.commits.load(Ordering::SeqCst)
    }

    /// The marks of the first so many [commits](Self::commits), each once.
    pub fn take_own_marks(&self, commits: u64) -> Vec<Unconfirmed> {
        let mut own = self.trust.own_marks.lock();
        let covered = own.partition_point(|(count, _)| *count <= commits);
        own.drain(..covered).map(|(_, mark)| mark).collect()
    }

    pub fn traces(&self) -> MutexGuard<'_, Traces> {
        self.trust.traces.lock()
    }

    /// Whatever is destroyed because time has passed must ask this.
    pub fn clock(&self) -> &Clock {
        &self.clock
    }

    /// It may be a moment behind the catalog, which only delays a new format.
    pub fn cluster_version(&self) -> Option<ClusterVersion> {
        *self.cluster_version.lock()
    }

    /// Returns whether that is news.
    pub fn note_cluster_version(&self, version: ClusterVersion) -> bool {
        let mut known = self.cluster_version.lock();
        let is_news = *known < Some(version);
        *known = Some(version).max(*known);
        is_news
    }

    pub(super) async fn until_trusted(&self) -> Result<()> {
        self.catalog().await.map(drop)
    }

    async fn catalog(&self) -> Result<&Catalog> {
        if self.is_guarded && self.trust.verdict.borrow().is_err() {
            let mut verdict = self.trust.verdict.subscribe();
            tokio::time::timeout(TRUST_PATIENCE, verdict.wait_for(Result::is_ok)).await.ok();
            let closed = |why| Error::unavailable(format_args!("the catalog is not in use: {why}"));
            verdict.borrow().clone().map_err(closed)?;
        }
        Ok(&self.catalog)
    }

    pub async fn get<R: Row>(&self, key: &Key<R>) -> Result<Option<R>> {
        METRICS.catalog_reads.inc();
        Read::note(Read::Row, &key.0);
        self.catalog().await?.get(&key.0).await?.map(|entry| decode(&entry.value)).transpose()
    }

    /// Up to `limit` rows under `prefix` whose keys follow `after`, as of one moment.
    pub async fn page<R: Row>(
        &self,
        prefix: &Key<R>,
        after: Option<&Key<R>>,
        limit: usize,
    ) -> Result<Vec<R>> {
        METRICS.catalog_reads.inc();
        Read::note(Read::Prefix, &prefix.0);
        let after = after.map_or("", |key| &key.0);
        let entries = self.catalog().await?.range(&prefix.0, after, limit).await?;
        entries.iter().map(|entry| decode(&entry.value)).collect()
    }

    pub async fn first<R: Row>(&self, prefix: &Key<R>) -> Result<Option<R>> {
        Ok(self.page(prefix, None, 1).await?.pop())
    }

    /// Every row under `prefix` that is there throughout the scan, a page at a time.
    pub fn scan<R: Row + 'static>(&self, prefix: Key<R>) -> BoxStream<'static, Result<R>> {
        let start = Some((self.clone(), prefix, None));
        let pages = stream::try_unfold(start, |state| async move {
            let Some((rows, prefix, after)) = state else { return Ok::<_, Error>(None) };
            let page = rows.page(&prefix, after.as_ref(), SCAN_PAGE).await?;
            let next = page.get(SCAN_PAGE - 1).map(|last| (rows, prefix, Some(last.key())));
            Ok(Some((stream::iter(page).map(Ok), next)))
        });
        pages.try_flatten().boxed()
    }

    /// The whole of a scan that is known to be short.
    pub async fn all<R: Row + 'static>(&self, prefix: Key<R>) -> Result<Vec<R>> {
        self.scan(prefix).try_collect().await
    }

    /// Runs `body` until its writes commit with all that it read unchanged.
    ///
    /// A failure counts only if it was reached from current rows. So `body` may do what changes
    /// one of them, and then fail, to be run again.
    pub async fn transact<T, F>(&self, body: impl Fn(Transaction) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.run(body, Reads::Confirmed).await
    }

    /// Like [`Rows::transact`], but if `body` succeeds without writing, no second member of etcd
    /// confirms its rows. Only for hints, such as routes: an old token or password opens doors.
    pub async fn transact_single_member<T, F>(&self, body: impl Fn(Transaction) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.run(body, Reads::Unconfirmed).await
    }

    async fn run<T, F>(&self, body: impl Fn(Transaction) -> F, reads: Reads) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut attempts = Attempts { reads, ..self.attempts() };
        loop {
            let transaction = attempts.begin().await?;
            let outcome = body(transaction.clone()).await;
            if let Some(value) = attempts.unless_stale(&transaction, outcome).await?
                && attempts.commit(&transaction).await?
            {
                return Ok(value);
            }
        }
    }

    /// The steps of [`Rows::transact`], for a caller that works between them or beside the commit.
    pub fn attempts(&self) -> Attempts {
        Attempts { rows: self.clone(), reads: Reads::Confirmed, began: Instant::now(), begun: 0 }
    }

    /// Commits writes that depend on no read.
    pub async fn write(&self, writes: impl FnOnce(&Transaction)) -> Result<()> {
        let transaction = Transaction::new(self.catalog().await?.begin());
        writes(&transaction);
        self.commit(&transaction).await.map(drop)
    }

    /// Whether what the transaction has decided stands.
    async fn finish(&self, transaction: &Transaction, reads: Reads) -> Result<bool> {
        match reads {
            _ if transaction.needs_commit() => self.commit(transaction).await,
            Reads::Unconfirmed if !self.is_guessing => Ok(true),
            _ => transaction.inner.is_confirmed().await,
        }
    }

    async fn commit(&self, transaction: &Transaction) -> Result<bool> {
        // Any row may bear a time, and one from a slow clock would otherwise pass for old.
        if self.is_guarded && !self.clock.is_on_record() {
            self.record_clock().await?;
        }
        let began = Instant::now();
        let is_traced = self.is_guarded && transaction.needs_commit();
        let traced = is_traced.then(|| self.traces().add_to(transaction));
        if let Some((trace, _)) = &traced {
            // So the raise need not wait to read it.
            self.catalog.guess_absent(&trace.key().0);
            // Nor need the marks be read before they are deleted.
            transaction.marks.lock().iter().for_each(|it| self.catalog.guess_absent(&it.key().0));
            // Other controllers' raises change these, and this commit's would guess them wrong.
            transaction.refresh_guess(Key::<Edition>::all());
            transaction.refresh_guess(Key::<Raises>::all());
        }
        let outcome = transaction.inner.commit().await;
        // Before the commit is counted, so that a raise which covers it looks for its trace.
        if let Some((trace, deleted)) = traced {
            self.traces().note(trace, deleted, &outcome);
        }
        METRICS.catalog_commit_seconds.observe(began.elapsed().as_secs_f64());
        if self.is_guarded {
            let mut own = self.trust.own_marks.lock();
            let count = self.trust.commits.fetch_add(1, Ordering::SeqCst) + 1;
            // One with no answer may land after the raise that covers its count. Its marks must be
            // seen first, as leftovers.
            if outcome == Ok(true) {
                let marks = std::mem::take(&mut *transaction.marks.lock());
                own.retain(|(_, earlier)| !marks.iter().any(|mark| mark.replaces(earlier)));
                own.extend(marks.into_iter().map(|mark| (count, mark)));
                let excess = own.len().saturating_sub(OWN_MARKS_MAX);
                own.drain(..excess);
            }
        }
        outcome
    }
}

/// The transactions of one decision. Another is needed whenever a row that the last one read has changed.
pub struct Attempts {
    rows: Rows,
    reads: Reads,
    began: Instant,
    begun: u32,
}

impl Attempts {
    /// Fails once the rows have kept changing for too long.
    pub async fn begin(&mut self) -> Result<Transaction> {
        if self.begun > 0 {
            METRICS.catalog_conflicts.inc();
        }
        if self.begun > ATTEMPTS_WITHOUT_PAUSE {
            tokio::time::sleep(PAUSE_MAX.mul_f64(rand::random())).await;
        }
        // One attempt can outlast the patience with no rival, if it has to finish a change first.
        if self.begun >= ATTEMPTS_WITHOUT_PAUSE && self.began.elapsed() >= CONTENTION_PATIENCE {
            return Err(Error::busy("too many requests are changing the same thing; retry later"));
        }
        let catalog = self.rows.catalog().await?;
        self.begun += 1;
        Ok(Transaction::new(match (self.rows.is_guessing, self.begun) {
            (true, 1) => catalog.begin_guessing(),
            (true, 2) => catalog.begin_guessing_again(),
            _ => catalog.begin(),
        }))
    }

    /// Passes `outcome` on. But a failure counts only if it was reached from current rows, and
    /// otherwise this gives `None`.
    pub async fn unless_stale<T>(
        &self,
        transaction: &Transaction,
        outcome: Result<T>,
    ) -> Result<Option<T>> {
        match outcome {
            Ok(value) => Ok(Some(value)),
            Err(error) if transaction.inner.is_current().await? => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// Applies the writes, if there are any, and says whether all that was read is unchanged.
    pub async fn commit(&self, transaction: &Transaction) -> Result<bool> {
        let required = transaction.check_required().await;
        Ok(self.unless_stale(transaction, required).await?.is_some()
            && self.rows.finish(transaction, self.reads).await?)
    }
}

/// One attempt of [`Rows::transact`]. It commits only if every row it got is unchanged.
#[derive(Clone)]
pub struct Transaction {
    inner: Arc<silt_catalog::Transaction>,
    marks: Arc<Mutex<Vec<Unconfirmed>>>,
    required: Arc<Mutex<Vec<String>>>,
    leaves_trace: Arc<AtomicBool>,
}

impl Transaction {
    fn new(inner: silt_catalog::Transaction) -> Self {
        let (marks, required, leaves_trace) = Default::default();
        Self { inner: Arc::new(inner), marks, required, leaves_trace }
    }

    /// Commits even with nothing to write, so that the next raise fails on a catalog from before its reads.
    pub(super) fn leave_trace(&self) {
        self.leaves_trace.store(true, Ordering::SeqCst);
    }

    fn needs_commit(&self) -> bool {
        self.inner.has_writes() || self.leaves_trace.load(Ordering::SeqCst)
    }

    pub async fn get<R: Row>(&self, key: &Key<R>) -> Result<Option<R>> {
        METRICS.catalog_reads.inc();
        Read::note(Read::Row, &key.0);
        self.inner.get(&key.0).await?.map(|value| decode(&value)).transpose()
    }

    /// Reads a row beside others, so that a later [`Transaction::get`] of it need not wait.
    pub async fn prefetch<R>(&self, key: Key<R>) -> Result<()> {
        self.inner.get(&key.0).await.map(drop)
    }

    /// Spares a [guessing](Rows::guessing) transaction the read of a row that is seldom there.
    pub fn expect_absent<R>(&self, key: Key<R>) {
        self.inner.expect_absent(&key.0);
    }

    /// Has the commit bring the guess of a row up to date, without depending on that row.
    pub fn refresh_guess<R>(&self, key: Key<R>) {
        self.inner.refresh_guess(key.0);
    }

    /// Has [`Rows::transact`] fail unless the row is there. It is for code that cannot wait.
    pub fn require<R>(&self, key: Key<R>) {
        self.required.lock().push(key.0);
    }

    async fn check_required(&self) -> Result<()> {
        let keys = std::mem::take(&mut *self.required.lock());
        let checks = keys.into_iter().map(|key| async move {
            let gone =
                || Error::unavailable(format_args!("{key} has just been removed; try again"));
            self.inner.get(&key).await?.ok_or_else(gone)
        });
        try_join_all(checks).await.map(drop)
    }

    pub fn put(&self, row: &impl Row) {
        let key = row.key().0;
        self.mark(Unconfirmed::of(&key));
        self.inner.put(key, encode_for_cluster(row));
    }

    /// Puts a tenant or a branch that keeps its name, its data and its passwords. So it stays in
    /// reach while the change is unconfirmed.
    pub fn put_settings(&self, row: &impl Row) {
        self.touch(row);
        self.mark(Unconfirmed::of_settings(&row.key().0));
    }

    /// Puts back a row with no change that needs confirming. Others who have read it run again.
    pub fn touch(&self, row: &impl Row) {
        self.inner.put(row.key().0, encode_for_cluster(row));
    }

    pub fn delete<R>(&self, key: Key<R>) {
        self.mark(Unconfirmed::of(&key.0));
        self.inner.delete(key.0);
    }

    fn mark(&self, change: Option<Unconfirmed>) {
        if let Some(change) = change {
            self.touch(&change);
            self.marks.lock().push(change);
        }
    }
}

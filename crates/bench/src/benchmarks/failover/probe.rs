//! An awake tenant, with clients such as an application's: one session commits single rows, one
//! reads pages that its Postgres has never had, and new ones keep logging in to commit once.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use silt_api::CreateTenant;
use silt_base::{Context, Error, Result};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::harness::{Branch, Cluster, Locating, Session, Whereabouts, within};

const COMMIT_PAUSE: Duration = Duration::from_millis(10);
const READ_PAUSE: Duration = Duration::from_millis(200);
/// No login waits for the one before, as in a pool whose connections have all gone.
const LOGIN_INTERVAL: Duration = Duration::from_millis(250);
const LOGINS_AT_ONCE_MAX: usize = 64;
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
/// Longer than any fault, so that it only keeps the benchmark itself from hanging.
const PATIENCE: Duration = Duration::from_secs(60);
/// The table has this many pages for each that will be read, so that reading ahead helps less.
const PAGES_PER_READ: u64 = 4;

pub struct Probe {
    branch: Branch,
    pages: u64,
    /// How many commits have been sent. Each inserts its own number.
    sent: AtomicU64,
}

/// One query; for a login, with the connection before it.
pub struct Attempt {
    pub began: Instant,
    pub ended: Instant,
    /// The number that it committed, or the page that it read.
    pub outcome: Result<u64>,
    /// Of a kept session that it found broken.
    pub session: Option<Whereabouts>,
}

pub struct Record {
    pub commits: Vec<Attempt>,
    pub reads: Vec<Attempt>,
    pub logins: Vec<Attempt>,
}

impl Probe {
    /// Makes enough pages to be read for `duration`.
    pub async fn prepare(cluster: &Cluster, number: usize, duration: Duration) -> Result<Self> {
        let branch = cluster.create_tenant(CreateTenant::named(format!("probe-{number}"))).await?;
        let pages = PAGES_PER_READ * (1 + duration.div_duration_f64(READ_PAUSE) as u64);
        // Two such rows do not fit in a tenth of a page.
        let schema = format!(
            "create table commits (n bigint);
             create table pages (n bigint, filler text)
                 with (fillfactor = 10, autovacuum_enabled = off);
             insert into pages select n, repeat(md5(n::text), 20) from generate_series(0, {pages}) n"
        );
        branch.connect().await?.text(&schema).await?;
        branch.stop_compute().await?;
        Ok(Self { branch, pages, sent: AtomicU64::new(0) })
    }

    pub async fn watch(&self, is_over: &CancellationToken) -> Record {
        let mut pages = Vec::from_iter(0..self.pages);
        pages.shuffle(&mut rand::rng());
        let mut pages = pages.into_iter().cycle();
        let (commits, reads, logins) = tokio::join!(
            self.keep_a_session(is_over, COMMIT_PAUSE, || self.next_commit()),
            self.keep_a_session(is_over, READ_PAUSE, || read(pages.next().unwrap_or_default())),
            self.keep_logging_in(is_over)
        );
        Record { commits, reads, logins }
    }

    /// Connects again whenever the session breaks. Only logins count their failures to connect.
    async fn keep_a_session(
        &self,
        is_over: &CancellationToken,
        pause: Duration,
        mut next: impl FnMut() -> Query,
    ) -> Vec<Attempt> {
        let mut attempts = Vec::new();
        while !is_over.is_cancelled() {
            let Ok(session) = within(PATIENCE, self.branch.connect()).await else {
                sleep(RECONNECT_PAUSE).await;
                continue;
            };
            let locating = Locating::start(&self.branch, &session);
            while !is_over.is_cancelled() {
                let attempt = attempt(next().run(&session)).await;
                if attempt.outcome.is_err() {
                    attempts.push(Attempt { session: Some(locating.finish().await), ..attempt });
                    break;
                }
                attempts.push(attempt);
                sleep(pause).await;
            }
        }
        attempts
    }

    async fn keep_logging_in(&self, is_over: &CancellationToken) -> Vec<Attempt> {
        let turns = stream::repeat(()).then(|()| sleep(LOGIN_INTERVAL));
        let log_in =
            |()| attempt(async { self.next_commit().run(&self.branch.connect().await?).await });
        let logins = turns.take_until(is_over.cancelled()).map(log_in);
        logins.buffer_unordered(LOGINS_AT_ONCE_MAX).collect().await
    }

    fn next_commit(&self) -> Query {
        let number = self.sent.fetch_add(1, Relaxed);
        let sql = format!("insert into commits values ({number}) returning n");
        Query { sql, number }
    }

    /// Asks a new compute, which knows only what storage tells it, for every acknowledged commit.
    pub async fn check(&self, record: &Record) -> Result<()> {
        self.branch.stop_compute().await?;
        let rows = self.branch.connect().await?.text("select n from commits").await?;
        let (sent, mut held) = (self.sent.load(Relaxed), HashSet::new());
        for row in rows.lines() {
            if !row.parse().is_ok_and(|number: u64| number < sent && held.insert(number)) {
                return Err(Error::damaged(format_args!("a probe holds {row:?} once too often")));
            }
        }
        let attempts = record.commits.iter().chain(&record.logins);
        let mut acknowledged = attempts.filter_map(|attempt| attempt.outcome.as_ref().ok());
        let lost = acknowledged.find(|number| !held.contains(number));
        let lost = lost.map(|number| Error::damaged(format_args!("commit {number} is lost")));
        lost.map_or(Ok(()), Err).context(&self.branch.tenant)
    }
}

/// A statement whose answer is a number that is known beforehand.
struct Query {
    sql: String,
    number: u64,
}

impl Query {
    async fn run(self, session: &Session) -> Result<u64> {
        session.expect(&self.sql, &self.number.to_string()).await.map(|()| self.number)
    }
}

fn read(page: u64) -> Query {
    let sql = format!(
        "select n from pages where ctid = '({page},1)' and filler = repeat(md5(n::text), 20)"
    );
    Query { sql, number: page }
}

async fn attempt(work: impl Future<Output = Result<u64>>) -> Attempt {
    let (began, outcome) = (Instant::now(), within(PATIENCE, work).await);
    Attempt { began, ended: Instant::now(), outcome, session: None }
}

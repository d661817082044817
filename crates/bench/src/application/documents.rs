//! Tables of text of any size, whose rows can be made again from their ids.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_base::{Error, Result};
use tokio_util::task::AbortOnDropHandle;

use super::Prose;
use crate::harness::Session;

const MEAN_WORDS: f64 = 60.0;
/// Somewhat more than a row takes, with its entry in the index.
const ROW_BYTES: u64 = 500;
const ROWS_PER_COMMIT: std::ops::RangeInclusive<u64> = 100..=50_000;

/// One table. It is never empty once it is loaded.
#[derive(Clone)]
pub struct Documents {
    pub name: String,
    seed: u64,
    prose: Arc<Prose>,
    rows: u64,
    text_bytes: u64,
}

impl Documents {
    /// A table that is not loaded yet. Its clones get the same rows.
    pub fn new(name: impl Into<String>, random: &mut impl Rng) -> Self {
        let prose = Arc::new(Prose::new(random));
        Self { name: name.into(), seed: random.random(), prose, rows: 0, text_bytes: 0 }
    }

    /// Creates the table, and fills it until it takes `bytes`.
    pub async fn load(mut self, url: &str, bytes: u64) -> Result<Self> {
        let (session, name) = (Session::connect(url).await?, self.name.clone());
        let create = format!(
            "create table {name} (id bigint primary key, body text,
                hash int generated always as (hashtext(body)) stored)"
        );
        session.text(&create).await?;
        let mut size = 0;
        while size < bytes.max(1) {
            let rows = (bytes.saturating_sub(size) / ROW_BYTES)
                .clamp(*ROWS_PER_COMMIT.start(), *ROWS_PER_COMMIT.end());
            let mut text_bytes = 0;
            let lines = (self.rows..self.rows + rows).map(|id| {
                let body = self.body(id);
                text_bytes += body.len() as u64;
                format!("{id}\t{body}")
            });
            session.copy(&name, lines).await?;
            self.rows += rows;
            self.text_bytes += text_bytes;
            size = session.number(&format!("select pg_total_relation_size('{name}')")).await?;
        }
        Ok(self)
    }

    /// Loads `count` tables at once, which take `bytes` in all.
    pub async fn load_many(
        url: &str,
        count: u64,
        bytes: u64,
        random: &mut impl Rng,
    ) -> Result<Vec<Self>> {
        let loads = (0..count).map(|number| {
            let (table, url) = (Self::new(format!("documents_{number}"), random), url.to_owned());
            let load = async move { table.load(&url, bytes / count).await };
            AbortOnDropHandle::new(tokio::spawn(load))
        });
        try_join_all(loads).await.map_err(Error::internal)?.into_iter().collect()
    }

    /// Leaves the table as autovacuum would in time, so that reading it writes nothing.
    pub async fn vacuum(&self, url: &str) -> Result<()> {
        let vacuum = format!("vacuum (freeze, analyze) {}", self.name);
        Session::connect(url).await?.text(&vacuum).await.map(drop)
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// Selects one row by its key, checks it, and returns how long that took.
    pub async fn select(&self, session: &Session, id: u64) -> Result<Duration> {
        let sql = format!("select body from {} where id = {id}", self.name);
        time_checked(session, &sql, &self.body(id)).await
    }

    /// The same for a scan that does little with each row, so that reading is most of it.
    pub async fn scan(&self, session: &Session) -> Result<Duration> {
        let sql = format!("select count(*), sum(octet_length(body)) from {}", self.name);
        time_checked(session, &sql, &format!("{}|{}", self.rows, self.text_bytes)).await
    }

    pub async fn check_every_row(&self, url: &str) -> Result<()> {
        let Self { name, rows, text_bytes, .. } = self;
        let sql = format!(
            "select count(*), sum(id), sum(length(body)), bool_and(hash = hashtext(body)) from {name}"
        );
        let expected = format!("{rows}|{}|{text_bytes}|t", (0..*rows).sum::<u64>());
        Session::connect(url).await?.expect(&sql, &expected).await
    }

    fn body(&self, id: u64) -> String {
        self.prose.words(MEAN_WORDS, &mut SmallRng::seed_from_u64(self.seed ^ id))
    }
}

async fn time_checked(session: &Session, sql: &str, expected: &str) -> Result<Duration> {
    let started = Instant::now();
    session.expect(sql, expected).await.map(|()| started.elapsed())
}

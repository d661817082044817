//! Tables with one small row on each page. Postgres writes every page, with little WAL for each, so
//! a tenant gets as many pages as a far larger one would have.

use std::time::{Duration, Instant};

use rand::Rng;
use silt_base::Result;

use crate::harness::Session;

const PAGE_BYTES: u64 = 8192;
const ROWS_PER_COMMIT: u64 = 50_000;
/// Two rows of this many do not fit in the tenth of a page that may be filled.
const PADDING_BYTES: usize = 400;
/// A prime, which keeps the product of an id and a factor within a `bigint`.
const MODULUS: u64 = (1 << 31) - 1;

pub struct SparseTable {
    name: String,
    factor: u64,
    rows: u64,
}

impl SparseTable {
    pub fn new(name: String, bytes: u64, random: &mut impl Rng) -> Self {
        Self { name, factor: random.random_range(1..MODULUS), rows: (bytes / PAGE_BYTES).max(1) }
    }

    pub async fn load(self, url: &str) -> Result<Self> {
        let (Self { name, factor, rows }, session) = (&self, Session::connect(url).await?);
        let columns = "id bigint primary key, value bigint, padding text";
        session.text(&format!("create table {name} ({columns}) with (fillfactor = 10)")).await?;
        for first in (0..*rows).step_by(ROWS_PER_COMMIT as usize) {
            let last = (first + ROWS_PER_COMMIT).min(*rows) - 1;
            let insert = format!(
                "insert into {name} select id, id * {factor} % {MODULUS}, repeat('x', {PADDING_BYTES})
                 from generate_series({first}::bigint, {last}) id"
            );
            session.text(&insert).await?;
        }
        Ok(self)
    }

    /// Selects a random row by its key, checks it, and returns how long that took.
    pub async fn select(&self, session: &Session, random: &mut impl Rng) -> Result<Duration> {
        let (id, started) = (random.random_range(0..self.rows), Instant::now());
        let sql = format!("select value, length(padding) from {} where id = {id}", self.name);
        session.expect(&sql, &format!("{}|{PADDING_BYTES}", id * self.factor % MODULUS)).await?;
        Ok(started.elapsed())
    }

    pub async fn check_every_row(&self, url: &str) -> Result<()> {
        let Self { name, factor, rows } = self;
        let sql = format!(
            "select count(*), sum(id), count(*) filter (where value = id * {factor} % {MODULUS}
                and padding = repeat('x', {PADDING_BYTES})) from {name}"
        );
        let expected = format!("{rows}|{}|{rows}", rows * (rows - 1) / 2);
        Session::connect(url).await?.expect(&sql, &expected).await
    }
}

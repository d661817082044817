//! Tables with one small row on each page, and a model of their updates.
//!
//! Their files are hard links to a few, so 2 TB of them take 3 GiB before their import and about
//! 20 GB after it. They have no index: a row is found by its `ctid`, which costs one page.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use parking_lot::Mutex;
use rand::Rng;
use silt_base::{Error, Result};

use crate::harness::{Session, StockOptions, StockPostgres};

const TABLES: u64 = 4;
const PAGE_BYTES: usize = 8192;
const SEGMENT_PAGES: u64 = 1 << 17;
/// Neighbouring segments, and the same segment of neighbouring tables, are different files.
const DISTINCT_SEGMENTS: u64 = 3;
/// A page is too empty to be pruned until then. So each update writes one WAL record, and the
/// version with the value `n` is the page's item `n + 1`.
const UPDATES_PER_ROW_MAX: u8 = 150;

/// The one row of a page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    table: u64,
    page: u64,
}

impl Row {
    fn file(self) -> u64 {
        (self.table + self.page / SEGMENT_PAGES) % DISTINCT_SEGMENTS
    }

    fn id(self) -> u64 {
        self.file() * SEGMENT_PAGES + self.page % SEGMENT_PAGES
    }

    /// Its value, after checking that it is this row and the page's only one.
    async fn value(self, session: &Session) -> Result<u64> {
        let Self { table, page } = self;
        // A bound on the next page would have Postgres read that one too.
        let items = format!("ctid between '({page},0)' and '({page},{})'", u16::MAX);
        let sql = format!("select id, value from sparse_{table} where {items}");
        let answer = session.text(&sql).await?;
        let value = answer.strip_prefix(&format!("{}|", self.id())).and_then(|it| it.parse().ok());
        value.ok_or_else(|| Error::damaged(format_args!("{sql}: got {answer:?}")))
    }

    /// A page's header and line pointer, and a frozen row with two `bigint` columns.
    fn first_page(self) -> [u8; PAGE_BYTES] {
        const ROW_BYTES: u16 = 40;
        const ROW: u16 = PAGE_BYTES as u16 - ROW_BYTES;
        const END: u16 = PAGE_BYTES as u16;
        // The LSN 0/1000000, no checksum or flags, the bounds of the free space, the layout's
        // version, nothing to prune, and a line pointer that is in use.
        let header =
            [0, 0, 0, 0x100, 0, 0, 28, ROW, END, END | 4, 0, 0, ROW | 1 << 15, ROW_BYTES << 1];
        // A frozen xmin, no xmax or command, a ctid, two columns, hint bits, and the header's length.
        let row = [2, 0, 0, 0, 0, 0, 0, 0, 1, 2, 0x0B00, 24];
        let mut page = [0; PAGE_BYTES];
        let words = (0..).step_by(2).zip(header).chain((ROW.into()..).step_by(2).zip(row));
        words.for_each(|(at, word)| page[at..at + 2].copy_from_slice(&word.to_le_bytes()));
        page[PAGE_BYTES - 16..][..8].copy_from_slice(&self.id().to_le_bytes());
        page
    }
}

pub struct SparseTables {
    /// Of each table.
    pages: u64,
    updates: Mutex<Updates>,
}

#[derive(Default)]
struct Updates {
    /// The committed value of each row that was updated. All others have zero.
    values: BTreeMap<Row, u8>,
    latest: Option<Row>,
    count: u64,
}

impl SparseTables {
    pub fn new(bytes: u64) -> Self {
        Self { pages: (bytes / TABLES / PAGE_BYTES as u64).max(1), updates: Mutex::default() }
    }

    /// A stopped server that has these tables in its database `postgres`.
    pub async fn source(&self, options: &StockOptions) -> Result<StockPostgres> {
        let mut stock = StockPostgres::create(options, &[]).await?;
        let (session, mut paths) = (stock.connect("postgres").await?, Vec::new());
        for name in (0..TABLES).map(|table| format!("sparse_{table}")) {
            let create = format!(
                "create table {name} (id bigint, value bigint) with (autovacuum_enabled = off);
                 select pg_relation_filepath('{name}')"
            );
            paths.push(stock.server.data().join(session.text(&create).await?));
        }
        stock.stop()?;
        let fill =
            |(table, path): (u64, &std::path::PathBuf)| self.fill(table, path, stock.server.root());
        tokio::task::block_in_place(|| (0..).zip(&paths).try_for_each(fill))?;
        stock.server.take_files().map(|()| stock)
    }

    /// Makes a table's segments, as links to files in `originals`.
    fn fill(&self, table: u64, path: &Path, originals: &Path) -> Result<()> {
        fs::remove_file(path)?;
        for (segment, page) in (0..).zip((0..self.pages).step_by(SEGMENT_PAGES as usize)) {
            let pages = page..self.pages.min(page + SEGMENT_PAGES);
            let original =
                originals.join(format!("{}-{}", Row { table, page }.file(), pages.end - page));
            if !original.exists() {
                let mut file = BufWriter::with_capacity(1 << 20, File::create_new(&original)?);
                pages
                    .into_iter()
                    .try_for_each(|page| file.write_all(&Row { table, page }.first_page()))?;
                file.flush()?;
            }
            let suffix = if segment == 0 { String::new() } else { segment.to_string() };
            fs::hard_link(original, path.with_extension(suffix))?;
        }
        Ok(())
    }

    /// Fails unless the database has tables of this size.
    pub async fn check_size(&self, session: &Session) -> Result<()> {
        let sql = format!("select pg_relation_size('sparse_0') / {PAGE_BYTES}");
        session.expect(&sql, &self.pages.to_string()).await
    }

    /// Updates up to `count` random rows of one table in one transaction, and checks what they
    /// become. Only the writer with this `number` among `writers` changes them.
    pub async fn update(
        &self,
        session: &Session,
        (number, writers): (u64, u64),
        count: usize,
        random: &mut impl Rng,
    ) -> Result<()> {
        let table = random.random_range(0..TABLES);
        let pages = (0..count).map(|_| random.random_range(0..self.pages.div_ceil(writers)));
        let rows = pages.map(|it| Row { table, page: it * writers + number });
        let mut rows = BTreeMap::from_iter(rows.map(|row| (row, self.committed(row) + 1)));
        rows.retain(|row, value| row.page < self.pages && *value <= UPDATES_PER_ROW_MAX);
        let items =
            Vec::from_iter(rows.iter().map(|(row, item)| format!("\"({},{item})\"", row.page)));
        let sql = format!(
            "update sparse_{table} set value = value + 1 where ctid = any('{{{}}}') returning id, value",
            items.join(",")
        );
        let expected =
            Vec::from_iter(rows.iter().map(|(row, value)| format!("{}|{value}", row.id())));
        session.expect(&sql, &expected.join("\n")).await?;
        let mut updates = self.updates.lock();
        updates.count += rows.len() as u64;
        updates.latest = rows.keys().next().copied().or(updates.latest);
        updates.values.extend(rows);
        Ok(())
    }

    /// How many updates of a row have been committed in all.
    pub fn updates(&self) -> u64 {
        self.updates.lock().count
    }

    pub fn random_row(&self, random: &mut impl Rng) -> Row {
        Row { table: random.random_range(0..TABLES), page: random.random_range(0..self.pages) }
    }

    /// A row of the last commit, or else any.
    pub fn latest_row(&self, random: &mut impl Rng) -> Row {
        self.updates.lock().latest.unwrap_or_else(|| self.random_row(random))
    }

    /// The first updated row from a random one on, or else that random one.
    pub fn updated_row(&self, random: &mut impl Rng) -> Row {
        let from = self.random_row(random);
        self.updates.lock().values.range(from..).next().map_or(from, |(row, _)| *row)
    }

    pub fn committed(&self, row: Row) -> u8 {
        self.updates.lock().values.get(&row).copied().unwrap_or(0)
    }

    /// Checks a row on a fork that was made with no update under way.
    pub async fn check(&self, session: &Session, row: Row) -> Result<()> {
        let value = self.committed(row);
        expect_between(row, row.value(session).await?, value, value)
    }

    /// Checks a row on a fork that was made beside writers, once the row had the value `before`.
    pub async fn check_beside_writers(
        &self,
        session: &Session,
        row: Row,
        before: u8,
    ) -> Result<()> {
        let value = row.value(session).await?;
        // A commit can be saved before its writer hears of it.
        expect_between(row, value, before, self.committed(row) + 1)
    }
}

fn expect_between(Row { table, page }: Row, value: u64, least: u8, most: u8) -> Result<()> {
    match (least.into()..=most.into()).contains(&value) {
        true => Ok(()),
        false => Err(Error::damaged(format_args!(
            "page {page} of sparse_{table} has the value {value}, and not one from {least} to {most}"
        ))),
    }
}

//! One page that is updated again and again, read at old positions through a line of branches.
//!
//! The updates are shared evenly among the branches, so every chain of records crosses forks. Reads
//! go through the HTTP API, and so include a controller's time as well as a page server's.

use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_api::{At, CreateTenant};
use silt_base::{Error, Lsn, Result};

use crate::harness::{Branch, Cluster, Report, Samples, Session, choose_seed, progress};

const RECORDS_REPLAYED_GOAL: f64 = 128.0;
const SLOWDOWN_GOAL: f64 = 3.0;
/// The slowdown is a goal only through this many branches or fewer.
const SHALLOW: usize = 5;
const SQL_READS: usize = 20;

const SCHEMA: &str = "
    create table hot (value bigint) with (autovacuum_enabled = off);
    create table once (value bigint);
    create table warm_up (value bigint);
    insert into hot values (0);
    insert into once values (0);
    create procedure churn(times int, inout positions text) language plpgsql as $$
    declare found pg_lsn[];
    begin
        for i in 1..times loop
            update hot set value = value + 1;
            commit;
            found[i] := pg_current_wal_insert_lsn();
        end loop;
        positions := array_to_string(found, ' ');
    end $$";

#[derive(Debug, clap::Args)]
pub struct Options {
    /// How often the page is updated
    #[arg(long, default_value_t = 50_000)]
    updates: usize,
    /// How many branches the reads go through; each number is measured on a tenant of its own
    #[arg(long, default_value = "5,500", value_delimiter = ',')]
    depths: Vec<usize>,
    /// Reads of each kind
    #[arg(long, default_value_t = 2000)]
    reads: usize,
    /// Fixes the positions that are read [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

/// A line of branches that have all updated the page.
struct Line {
    main: Branch,
    leaf: Branch,
    hot_key: String,
    once_key: String,
    /// Of the hot row. `main` wrote the first.
    versions: Vec<Version>,
}

/// What a row holds at a position.
#[derive(Clone, Copy)]
struct Version {
    at: Lsn,
    value: u64,
}

struct Reading {
    time: Duration,
    records_replayed: u32,
    layers_visited: u32,
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let random = &mut ChaCha8Rng::seed_from_u64(choose_seed(options.seed));
    let mut report = Report::new("hot-page");
    for &depth in &options.depths {
        progress(format_args!("{} updates over {depth} branches", options.updates));
        let line = Line::write(cluster, depth, options.updates).await?;
        measure(cluster, &line, depth, options.reads, random, &mut report).await?;
    }
    Ok(report)
}

async fn measure(
    cluster: &Cluster,
    line: &Line,
    depth: usize,
    reads: usize,
    random: &mut impl Rng,
    report: &mut Report,
) -> Result<()> {
    let (first, last) = (line.versions[0], line.versions[line.versions.len() - 1]);
    // Waits until ingest has caught up.
    read(cluster, &line.leaf, &line.hot_key, last).await?;

    let (mut hot, mut inherited, mut plain) = (Vec::new(), Vec::new(), Vec::new());
    let mut choose = || *line.versions.choose(random).unwrap_or(&last);
    for _ in 0..reads {
        let version = choose();
        hot.push(read(cluster, &line.leaf, &line.hot_key, version).await?);
        inherited.push(
            read(cluster, &line.leaf, &line.once_key, Version { value: 0, ..version }).await?,
        );
        plain.push(read(cluster, &line.main, &line.once_key, Version { value: 0, ..first }).await?);
    }
    let mut by_sql = Vec::new();
    for _ in 0..SQL_READS {
        by_sql.push(first_sql_read(&line.leaf, choose()).await?);
    }

    let times = |readings: &[Reading]| Samples::of_durations(readings.iter().map(|it| it.time));
    let count = |of: fn(&Reading) -> u32| hot.iter().map(of).map(f64::from).collect::<Samples>();
    let (replayed, slowdown) =
        (count(|it| it.records_replayed), times(&hot).p99() / times(&plain).p99());
    report.goal(
        format!("records_replayed_max_through_{depth}"),
        replayed.max(),
        RECORDS_REPLAYED_GOAL,
    );
    match format!("p99_over_a_page_written_once_through_{depth}") {
        name if depth <= SHALLOW => report.goal(name, slowdown, SLOWDOWN_GOAL),
        name => report.figure(name, slowdown),
    }
    let row = |what| format!("{what}, {depth} branches");
    report.distribution("read_ms", row("hot page"), times(&hot));
    report.distribution("read_ms", row("written once"), times(&inherited));
    report.distribution("read_ms", row("the same on main"), times(&plain));
    report.distribution("read_ms", row("first SQL read"), Samples::of_durations(by_sql));
    report.distribution("records_replayed", row("hot page"), replayed);
    report.distribution("layers_visited", row("hot page"), count(|it| it.layers_visited));
    Ok(())
}

impl Line {
    async fn write(cluster: &Cluster, depth: usize, updates: usize) -> Result<Self> {
        let main = cluster.create_tenant(CreateTenant::named(format!("hot-{depth}"))).await?;
        let session = main.connect().await?;
        session.text(SCHEMA).await?;
        let (hot_key, once_key) = (key_of(&session, "hot").await?, key_of(&session, "once").await?);
        let mut line = Self { leaf: main.clone(), main, hot_key, once_key, versions: Vec::new() };
        for level in 0..=depth {
            if level > 0 {
                line.leaf = line.leaf.fork(format!("level-{level}"), None).await?;
            }
            let remaining = updates.saturating_sub(line.versions.len());
            line.update((remaining / (depth + 1 - level)).max(1)).await?;
        }
        Ok(line)
    }

    async fn update(&mut self, times: usize) -> Result<()> {
        let session = self.leaf.connect().await?;
        session.text("set synchronous_commit = off").await?;
        for position in session.text(&format!("call churn({times}, null)")).await?.split(' ') {
            let value = self.versions.len() as u64 + 1;
            self.versions.push(Version { at: position.parse()?, value });
        }
        // One ordinary commit saves all that came before it.
        session.text("set synchronous_commit = on; insert into warm_up values (0)").await?;
        self.leaf.stop_compute().await
    }
}

async fn key_of(session: &Session, table: &str) -> Result<String> {
    let sql = format!(
        "select format('%s/%s/%s/main/0', dattablespace, oid, pg_relation_filenode('{table}'))
         from pg_database where datname = current_database()"
    );
    session.text(&sql).await
}

async fn read(
    cluster: &Cluster,
    of: &Branch,
    key: &str,
    Version { at, value }: Version,
) -> Result<Reading> {
    let started = Instant::now();
    let page = cluster.api.page(&of.tenant, &of.name, key, Some(At::Position(at))).await?;
    let time = started.elapsed();
    let found = newest_value(&page.bytes);
    if found != Some(value) {
        return Err(Error::damaged(format_args!("{key} at {at} holds {found:?}, not {value}")));
    }
    Ok(Reading {
        time,
        records_replayed: page.records_replayed,
        layers_visited: page.layers_visited,
    })
}

/// Times the hot row's first read on a new compute, whose catalogs another query has read.
async fn first_sql_read(leaf: &Branch, Version { at, value }: Version) -> Result<Duration> {
    let fork = leaf.fork("reader", Some(at)).await?;
    let session = fork.connect().await?;
    session.text("select value from warm_up").await?;
    let started = Instant::now();
    let found = session.number("select value from hot").await?;
    let time = started.elapsed();
    fork.delete().await?;
    if found != value {
        return Err(Error::damaged(format_args!("a fork at {at} holds {found}, not {value}")));
    }
    Ok(time)
}

/// The greatest value among the rows of a heap page whose table has one `bigint` column.
///
/// Rows are packed at the page's end, and each is a header followed by the value.
fn newest_value(page: &[u8]) -> Option<u64> {
    const FIRST_ROW_OFFSET_AT: usize = 14;
    const ROW_BYTES: usize = 32;
    let first_row = u16::from_le_bytes(*page.get(FIRST_ROW_OFFSET_AT..)?.first_chunk()?);
    let rows = page.get(usize::from(first_row)..)?.chunks_exact(ROW_BYTES);
    rows.filter_map(|row| Some(u64::from_le_bytes(*row.last_chunk()?))).max()
}

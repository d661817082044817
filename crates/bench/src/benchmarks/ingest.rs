//! A page server's ingest of one timeline, against Postgres's crash recovery of the same bytes.
//!
//! A fork writes the log. Page servers then forget the tenant, and are timed from being asked for
//! the log's end until they have reached it. Stock Postgres gets an export of the fork's start with
//! that log in `pg_wal`, and is timed by its own report, which leaves out its start and the
//! checkpoint that ends recovery.

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_api::{At, CreateTenant};
use silt_base::{Context, Error, Lsn, Result, parse_size};
use silt_postgres::directory::lay_wal_over;
use silt_postgres::page::PAGE_BYTES;

use crate::application::pgbench;
use crate::harness::{
    Branch, Cluster, Insider, Report, StockOptions, StockPostgres, choose_seed, output_of, progress,
};

const GOAL: f64 = 1.0;
const INGEST_PATIENCE: Duration = Duration::from_secs(5);
const ACCOUNTS_PER_SCALE: u32 = 100_000;
const TELLERS_PER_SCALE: u32 = 10;
/// Room for all the data, and nothing written until recovery is over.
const STOCK_SETTINGS: &[&str] = &["shared_buffers=1GB", "max_wal_size=16GB", "autovacuum=off"];

#[derive(Debug, clap::Args)]
pub struct Options {
    /// How much log is written; it must be less than acceptors hold before they have it uploaded
    #[arg(long, default_value = "100MiB", value_parser = parse_size)]
    bytes: u64,
    /// pgbench's scale, at 15 MB each
    #[arg(long, default_value_t = 10)]
    scale: u32,
    /// How many turns each side has
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Fixes the transactions [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    stock: StockOptions,
}

/// What recovery starts from, and what it must arrive at.
struct Crash {
    export: Vec<u8>,
    database: String,
    start: Lsn,
    log: Vec<u8>,
    transactions: u64,
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let random = &mut SmallRng::seed_from_u64(choose_seed(options.seed));
    let main = cluster.create_tenant(CreateTenant::named("ingest")).await?;
    pgbench::initialize(&options.stock, &main.url, options.scale).await?;
    main.stop_compute().await?;
    main.upload().await?;

    let (mut ours, mut theirs, mut records) = (Vec::new(), Vec::new(), 0);
    for round in 1..=options.rounds {
        progress(format_args!("round {round}: writing {} MB of log", options.bytes / 1_000_000));
        let fork = main.fork(format!("writer-{round}"), None).await?;
        let transactions = write(&fork, &options, random.random()).await?;
        let (time, crash) = time_ingest(cluster, &fork, transactions).await?;
        fork.delete().await?;
        let mut stock = crash.stage(&options.stock).await?;
        records = crash.count_records(&stock).await?;
        ours.push(records as f64 / time.as_secs_f64());
        theirs.push(records as f64 / crash.recover(&mut stock).await?.as_secs_f64());
    }
    Ok(compare(records, ours, theirs))
}

fn compare(records: u64, ours: Vec<f64>, theirs: Vec<f64>) -> Report {
    let mut report = Report::new("ingest");
    report.figure("records", records as f64);
    let mut median = |side: &str, speeds: Vec<f64>| {
        report.rounds(&format!("{side}_records_per_second"), &speeds)
    };
    let ratio = median("silt", ours) / median("stock", theirs);
    report.goal_at_least("over_crash_recovery", ratio, GOAL);
    report
}

/// Runs TPC-B inside the server, with some accounts far busier than others, until the log is long
/// enough. Returns the number of transactions.
async fn write(fork: &Branch, options: &Options, seed: f64) -> Result<u64> {
    let Options { bytes, scale, .. } = options;
    let (accounts, tellers) = (scale * ACCOUNTS_PER_SCALE, scale * TELLERS_PER_SCALE);
    let session = fork.connect().await?;
    session.text(&format!("set synchronous_commit = off; select setseed({seed})")).await?;
    let transact = format!(
        "do $$ declare
            goal pg_lsn := pg_current_wal_insert_lsn() + {bytes};
            account int; teller int; branch int; amount int;
        begin
            while pg_current_wal_insert_lsn() < goal loop
                account := 1 + floor(random() ^ 3 * {accounts});
                teller := 1 + floor(random() * {tellers});
                branch := 1 + (teller - 1) / {TELLERS_PER_SCALE};
                amount := random() * 10000 - 5000;
                update pgbench_accounts set abalance = abalance + amount where aid = account;
                update pgbench_tellers set tbalance = tbalance + amount where tid = teller;
                update pgbench_branches set bbalance = bbalance + amount where bid = branch;
                insert into pgbench_history values (teller, branch, account, amount, now());
                commit;
            end loop;
        end $$"
    );
    session.text(&transact).await?;
    let transactions = session.number("select count(*) from pgbench_history").await?;
    fork.stop_compute().await.map(|()| transactions)
}

/// Each log is timed once, because a page server that has ingested it may go on to upload it.
async fn time_ingest(
    cluster: &Cluster,
    fork: &Branch,
    transactions: u64,
) -> Result<(Duration, Crash)> {
    let (insider, end) = (cluster.insider(fork).await?, fork.head().await?);
    let log = insider.log(end).await.context("read the log back")?;
    cluster.api.evict(&fork.tenant).await?;
    if insider.has_uploads().await? {
        return Err(Error::invalid("part of the log was uploaded already: use fewer --bytes"));
    }
    // Asking has opened the timeline again.
    cluster.api.evict(&fork.tenant).await?;
    let time = ingest(&insider, end).await?;
    pgbench::check(&fork.connect().await?, transactions).await?;
    fork.stop_compute().await?;

    let (start, database) = (insider.start(), cluster.api.tenant(&fork.tenant).await?.database);
    let export = export(cluster, fork, start).await?;
    Ok((time, Crash { export, database, start, log, transactions }))
}

async fn ingest(insider: &Insider, end: Lsn) -> Result<Duration> {
    let (client, started) = (insider.compute()?, Instant::now());
    while client.ingest(end, INGEST_PATIENCE).await? < end {}
    Ok(started.elapsed())
}

async fn export(cluster: &Cluster, branch: &Branch, at: Lsn) -> Result<Vec<u8>> {
    let export = cluster.api.export(&branch.tenant, &branch.name, Some(At::Position(at)));
    let ((_, mut download), mut archive) = (export.await?, Vec::new());
    while let Some(chunk) = download.next().await? {
        archive.extend_from_slice(&chunk);
    }
    Ok(archive)
}

impl Crash {
    /// A server that seems to have crashed after writing the log.
    ///
    /// An export and a compute both begin with a checkpoint at their position, so the control file
    /// of the one points at the first record of the other.
    async fn stage(&self, options: &StockOptions) -> Result<StockPostgres> {
        let mut stock = StockPostgres::from_export(options, STOCK_SETTINGS, &self.export)?;
        stock.start().await?;
        stock.server.crash();
        lay_wal_over(&stock.server.data(), self.start, &self.log)?;
        stock.server.take_files()?;
        rustix::fs::sync();
        Ok(stock)
    }

    /// Leaves out the first page, which `pg_waldump` cannot read without the log before it.
    async fn count_records(&self, stock: &StockPostgres) -> Result<u64> {
        let start = Lsn(self.start.0.next_multiple_of(PAGE_BYTES as u64));
        let end = self.start + self.log.len() as u64;
        let mut dump = stock.server.command("pg_waldump");
        dump.args(["--stats", "--path=data/pg_wal"]);
        dump.args([format!("--start={start}"), format!("--end={end}")]);
        number_after("\nTotal", &output_of(dump).await?)
    }

    async fn recover(&self, stock: &mut StockPostgres) -> Result<Duration> {
        stock.start().await?;
        pgbench::check(&stock.connect(&self.database).await?, self.transactions).await?;
        let log = stock.server.log();
        let redo = log.split_once("redo done").map_or(log.as_str(), |(_, rest)| rest);
        number_after("elapsed:", redo).map(Duration::from_secs_f64)
    }
}

fn number_after<T: std::str::FromStr>(label: &str, text: &str) -> Result<T> {
    let number = || text.split_once(label)?.1.split_whitespace().next()?.parse().ok();
    number().ok_or_else(|| Error::internal(format_args!("no number follows {label:?} in {text}")))
}

//! How far a replica lags from its cold start on, while its writer updates random rows at a fixed rate.
//!
//! The table has many more pages than the run has records, so nearly each record's page must be fetched.
//! Every transaction adds its number to its client's row of `ticks`. Its lag is the time from its
//! acknowledgement until a session on the replica, which asks without pause, has an answer that shows it.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_api::CreateTenant;
use silt_base::{Error, Result, parse_size};
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::harness::{
    Branch, Cluster, Counters, Report, Samples, Session, choose_seed, milliseconds, progress,
};

const LAG_GOAL_MS: f64 = 100.0;
/// A writer that falls this far short of its rate has not put the replica to the test.
const RATE_SHARE_MIN: f64 = 0.95;
const PAGE_BYTES: u64 = 8192;
/// With the table's fill factor. An update then finds room on its row's page, and is one record.
const ROWS_PER_PAGE: u64 = 6;
const ROWS_PER_LOAD: u64 = 50_000;
/// The tick and the commit make two more records.
const UPDATES_PER_COMMIT: u64 = 48;
const RECORDS_PER_COMMIT: f64 = (UPDATES_PER_COMMIT + 2) as f64;
/// The replica starts beside a writer that is in its stride.
const HEAD_START: Duration = Duration::from_secs(1);
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(40);
const CHECK: &str = "select sum(n), sum(hashint8(id * n)) from items";

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The size of the table
    #[arg(long, default_value = "8GB", value_parser = parse_size)]
    size: u64,
    /// WAL records a second
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long the writer goes on
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    length: Duration,
    /// How many sessions write
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=64))]
    clients: u32,
    /// Fixes the rows that are updated [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

/// For each client, when each of its commits was acknowledged, or first shown.
type Times = RefCell<Vec<Vec<Instant>>>;

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let random = &mut SmallRng::seed_from_u64(choose_seed(options.seed));
    let main = cluster.create_tenant(CreateTenant::named("replica")).await?;
    let rows = (options.size / PAGE_BYTES).max(1) * ROWS_PER_PAGE;
    progress(format_args!("loading {} MB", options.size / 1_000_000));
    let writer = load(&main, rows, options.clients).await?;
    main.upload().await?;

    progress(format_args!("writing {} records a second", options.rate));
    let (acknowledged, shown) =
        [(); 2].map(|()| Times::new(vec![Vec::new(); options.clients as usize])).into();
    let (counted, began) = (counters(cluster).await?, Instant::now());
    let clients = (0..options.clients).map(|client| {
        write(&main, client, rows, &options, SmallRng::from_rng(random), &acknowledged)
    });
    let (writes, is_writing) = (try_join_all(clients), RefCell::new(true));
    let write_all = async {
        writes.await?;
        is_writing.replace(false);
        Ok(began.elapsed())
    };
    let watch = async {
        sleep(HEAD_START).await;
        let (asked, replica) = (Instant::now(), main.connect_to_replica().await?);
        let connected = Instant::now();
        let lengths = |times: &Times| Vec::from_iter(times.borrow().iter().map(Vec::len));
        while *is_writing.borrow() || lengths(&shown) != lengths(&acknowledged) {
            if began.elapsed() > options.length + CATCH_UP_PATIENCE {
                return Err(Error::unavailable("the replica does not catch up"));
            }
            note_shown(&replica, &shown).await?;
        }
        Ok((replica, asked, connected))
    };
    let (took, (replica, asked, connected)) = tokio::try_join!(write_all, watch)?;
    let counted = counters(cluster).await?.plus(-1.0, &counted);
    // The writer's scan prunes pages, and the redo of that would cancel a scan beside it.
    let expected = writer.text(&format!("{CHECK}; update ticks set n = 0")).await?;
    replica.text("set silt.fresh = on").await?;
    replica.expect(CHECK, &expected).await?;

    let (acknowledged, shown) = (acknowledged.take().concat(), shown.take().concat());
    let lags = acknowledged.iter().zip(shown).filter(|(at, _)| **at > connected);
    let lags = Samples::of_durations(lags.map(|(at, shown)| shown.saturating_duration_since(*at)));
    let mut report = Report::new("replica");
    report.figure("first_connection_ms", milliseconds(connected - asked));
    let rate = acknowledged.len() as f64 * RECORDS_PER_COMMIT / took.as_secs_f64();
    report.goal_at_least("records_a_second", rate, RATE_SHARE_MIN * f64::from(options.rate));
    report.goal("lag_p99_ms", lags.p99(), LAG_GOAL_MS);
    report.distribution("lag_ms", "replica", lags);
    let pages = counted.get("silt_compute_pages_fetched_total");
    if let Some((pages, requests)) = pages.zip(counted.get("silt_compute_read_seconds_count")) {
        report.figure("pages_fetched", pages);
        report.figure("pages_per_request", pages / requests.max(1.0));
    }
    Ok(report)
}

async fn counters(cluster: &Cluster) -> Result<Counters> {
    match &cluster.monitors {
        Some(monitors) => monitors.read().await,
        None => Ok(Counters::default()),
    }
}

async fn load(main: &Branch, rows: u64, clients: u32) -> Result<Session> {
    let session = main.connect().await?;
    let tables = format!(
        "create table items (id bigint primary key, n int, pad char(1000))
             with (fillfactor = 80, autovacuum_enabled = off);
         create table ticks as select generate_series(0, {clients} - 1) client, 0 n"
    );
    session.text(&tables).await?;
    for first in (0..rows).step_by(ROWS_PER_LOAD as usize) {
        let last = (first + ROWS_PER_LOAD).min(rows) - 1;
        let insert =
            format!("insert into items select id, 0, '' from generate_series({first}, {last}) id");
        session.text(&insert).await?;
    }
    session.text("vacuum analyze items").await.map(|_| session)
}

/// Each client has rows of its own, so none waits for another.
async fn write(
    main: &Branch,
    client: u32,
    rows: u64,
    options: &Options,
    mut random: SmallRng,
    acknowledged: &Times,
) -> Result<()> {
    let (session, clients) = (main.connect().await?, u64::from(options.clients));
    let seconds = RECORDS_PER_COMMIT * clients as f64 / f64::from(options.rate);
    sleep(Duration::from_secs_f64(seconds * f64::from(client) / clients as f64)).await;
    let (mut turns, began) = (interval(Duration::from_secs_f64(seconds)), Instant::now());
    turns.set_missed_tick_behavior(MissedTickBehavior::Burst);
    while began.elapsed() < options.length {
        turns.tick().await;
        let id = |_| random.random_range(0..rows.div_ceil(clients)) * clients + u64::from(client);
        let ids = Vec::from_iter((0..UPDATES_PER_COMMIT).map(id));
        let sql = format!(
            "update items set n = n + 1 where id = any (array{ids:?});
             update ticks set n = n + 1 where client = {client}"
        );
        session.text(&sql).await?;
        acknowledged.borrow_mut()[client as usize].push(Instant::now());
    }
    Ok(())
}

async fn note_shown(replica: &Session, shown: &Times) -> Result<()> {
    let ticks = replica.text("select n from ticks order by client").await?;
    for (times, tick) in shown.borrow_mut().iter_mut().zip(ticks.lines()) {
        let tick: usize = tick.parse().map_err(Error::internal)?;
        if tick < times.len() {
            return Err(Error::damaged("a session of the replica has gone back"));
        }
        times.resize(tick, Instant::now());
    }
    Ok(())
}

//! A long load on one branch, with forks of its head throughout, and then heavy migrations on a fork.
//!
//! Each writer fills a table of its own, as `pg_restore --jobs` does, with rows that compress about
//! two to one. A fork must have the last row that each writer had committed before it was made.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use silt_api::{CreateTenant, NodeRole};
use silt_base::{Result, parse_size};
use tokio::sync::Notify;

use crate::harness::{
    Branch, Cluster, Report, Samples, Session, StepCounts, choose_seed, progress,
};

const WAL_GOAL_MB_PER_SECOND: f64 = 200.0;
const FORK_GOAL_MS: f64 = 2000.0;
const BATCH_ROWS: u64 = 20_000;
/// What a row and its index entry take, a little less than in fact.
const WAL_BYTES_PER_ROW: u64 = 500;
const FORK_PAUSE: Duration = Duration::from_secs(1);
const COMMIT_PAUSE: Duration = Duration::from_millis(5);
const COUNTERS: [&str; 9] = [
    "pageserver_ingested_bytes",
    "compute_pages_dropped",
    "compute_pages_read_back",
    "layers_slowed_appends",
    "layers_uploaded_bytes",
    "layers_rewritten_bytes",
    "layers_relinked_bytes",
    "layers_refused_appends",
    "compute_slowed_writes",
];

#[derive(Debug, clap::Args)]
pub struct Options {
    /// How much WAL the load writes
    #[arg(long, default_value = "20GiB", value_parser = parse_size)]
    bytes: u64,
    /// How many connections load at once; the migrations are of one's table
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..=32))]
    writers: u64,
    /// Fixes the data [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

struct Table {
    name: String,
    /// The text of a row, in SQL, from its `id`. It repeats with each batch.
    body: String,
    committed_rows: AtomicU64,
    /// What each batch adds to [`digest`].
    batch_digest: AtomicU64,
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let seed = choose_seed(options.seed);
    let main = cluster.create_tenant(CreateTenant::named("bulk")).await?;
    let tables = Vec::from_iter((0..options.writers).map(|number| Table::new(number, seed)));
    let batches = options.bytes.div_ceil(options.writers * BATCH_ROWS * WAL_BYTES_PER_ROW).max(1);
    let mut report = Report::new("bulk");
    progress(format_args!("writing {} MB of WAL", options.bytes / 1_000_000));
    load(cluster, &main, &tables, batches, &mut report).await?;

    progress("checking every row on a fork");
    let fork = main.fork_to_use("migrated", None, false).await?;
    try_join_all(tables.iter().map(|table| table.check_every_row(&fork))).await?;
    progress("migrating the fork");
    migrate(cluster, &main, &fork, &tables[0], &mut report).await?;
    if let Some(peak) = cluster.peak_memory(NodeRole::Pageserver) {
        report.figure("page_server_peak_memory_bytes", peak as f64);
    }
    Ok(report)
}

async fn load(
    cluster: &Cluster,
    main: &Branch,
    tables: &[Table],
    batches: u64,
    report: &mut Report,
) -> Result<()> {
    let sessions = try_join_all(tables.iter().map(|table| table.create(main))).await?;
    let mut counts = match &cluster.monitors {
        Some(monitors) => StepCounts::begin(monitors).await?,
        None => StepCounts::off(),
    };
    let start = main.head().await?;
    let write = async {
        let writers = tables.iter().zip(&sessions);
        try_join_all(writers.map(|(table, session)| table.fill(session, batches))).await?;
        main.upload().await
    };
    let (time, forks) = beside(write, FORK_PAUSE, |number| fork_head(main, tables, number)).await?;
    let wal_bytes = main.head().await?.since(start);
    report.figure("wal_bytes", wal_bytes as f64);
    report.goal_at_least("wal_mb_per_second", speed(wal_bytes, time), WAL_GOAL_MB_PER_SECOND);
    report.goal("slowest_fork_ms", forks.max(), FORK_GOAL_MS);
    report.distribution("fork_to_answers_ms", "during the load", forks);
    counts.end_step("load", 0).await?;
    for (step, name) in counts.steps.iter().flat_map(|step| COUNTERS.map(|name| (step, name))) {
        if let Some(count) = step.counters.get(&format!("silt_{name}_total")) {
            report.figure(name, count);
        }
    }
    Ok(())
}

async fn fork_head(main: &Branch, tables: &[Table], number: usize) -> Result<Duration> {
    let committed = Vec::from_iter(tables.iter().map(|table| table.committed_rows.load(Relaxed)));
    let began = Instant::now();
    let fork = main.fork_to_use(format!("fork-{number}"), None, false).await?;
    let session = fork.connect().await?;
    for (Table { name, body, .. }, rows) in tables.iter().zip(committed) {
        let last_row = format!("select body = {body} from {name} where id = {rows} - 1");
        session.expect(&last_row, if rows > 0 { "t" } else { "" }).await?;
    }
    let time = began.elapsed();
    fork.delete().await.map(|()| time)
}

/// Times each migration, and meanwhile a commit on `main` and then one of another tenant.
async fn migrate(
    cluster: &Cluster,
    main: &Branch,
    fork: &Branch,
    table: &Table,
    report: &mut Report,
) -> Result<()> {
    let neighbour = cluster.create_tenant(CreateTenant::named("neighbour")).await?;
    let others = &[main.connect().await?, neighbour.connect().await?];
    try_join_all(others.iter().map(|it| it.text("create table commits (number int)"))).await?;
    let commit = |number: usize| async move {
        let began = Instant::now();
        for other in others {
            other.text(&format!("insert into commits values ({number})")).await?;
        }
        Ok(began.elapsed())
    };
    let (session, name) = (fork.connect().await?, &table.name);
    let bytes = session.number(&format!("select pg_relation_size('{name}')")).await?;
    let (_, calm) = beside(session.text("select pg_sleep(1)"), COMMIT_PAUSE, commit).await?;
    report.distribution("two_commits_ms", "calm", calm);
    for (migration, sql) in [
        ("index_build", format!("create unique index on {name} ((-id))")),
        ("rewrite", format!("alter table {name} add column number bigserial")),
    ] {
        let (time, commits) = beside(session.text(&sql), COMMIT_PAUSE, commit).await?;
        report.figure(format!("{migration}_mb_per_second"), speed(bytes, time));
        report.distribution("two_commits_ms", migration, commits);
        session.expect(&format!("select id from {name} where -id = -7"), "7").await?;
    }
    table.check_every_row(fork).await
}

/// Times `work`, and gathers the times that `probe` returns meanwhile.
async fn beside<T, Probe: Future<Output = Result<Duration>>>(
    work: impl Future<Output = Result<T>>,
    pause: Duration,
    probe: impl Fn(usize) -> Probe,
) -> Result<(Duration, Samples)> {
    let (began, ended) = (Instant::now(), Notify::new());
    let timed = async { work.await.inspect(|_| ended.notify_one()).map(|_| began.elapsed()) };
    let probes = async {
        let mut times = vec![probe(0).await?];
        while tokio::time::timeout(pause, ended.notified()).await.is_err() {
            times.push(probe(times.len()).await?);
        }
        Ok(Samples::of_durations(times))
    };
    tokio::try_join!(timed, probes)
}

fn speed(bytes: u64, time: Duration) -> f64 {
    bytes as f64 / 1e6 / time.as_secs_f64()
}

/// An aggregate in SQL that changes if a row has another's text.
fn digest() -> String {
    format!("sum(abs(hashtext(body)::bigint) * (id % {BATCH_ROWS} + 1))")
}

impl Table {
    fn new(number: u64, seed: u64) -> Self {
        let hash = |part| format!("md5('{seed} {number} {part} ' || id % {BATCH_ROWS}) || ");
        let body = format!("({}repeat('filler text ', 15))", String::from_iter((0..6).map(hash)));
        let (committed_rows, batch_digest) = Default::default();
        Self { name: format!("loaded_{number}"), body, committed_rows, batch_digest }
    }

    /// Returns the session that can fill it.
    async fn create(&self, branch: &Branch) -> Result<Session> {
        let (Self { name, body, .. }, session) = (self, branch.connect().await?);
        let create = format!(
            "set temp_buffers = '16MB';
             create table {name} (id bigint primary key, body text) with (autovacuum_enabled = off);
             create temp table batch as
                 select id, {body} as body from generate_series(0::bigint, {BATCH_ROWS} - 1) id"
        );
        session.text(&create).await?;
        let batch_digest = session.number(&format!("select {} from batch", digest())).await?;
        self.batch_digest.store(batch_digest, Relaxed);
        Ok(session)
    }

    async fn fill(&self, session: &Session, batches: u64) -> Result<()> {
        for first in (0..batches).map(|batch| batch * BATCH_ROWS) {
            let insert = format!("insert into {} select id + {first}, body from batch", self.name);
            session.text(&insert).await?;
            self.committed_rows.store(first + BATCH_ROWS, Relaxed);
        }
        Ok(())
    }

    async fn check_every_row(&self, branch: &Branch) -> Result<()> {
        let rows = u128::from(self.committed_rows.load(Relaxed));
        let sum = u128::from(self.batch_digest.load(Relaxed)) * rows / u128::from(BATCH_ROWS);
        let query = format!("select count(*), sum(id), {} from {}", digest(), self.name);
        let expected = format!("{rows}|{}|{sum}", rows * (rows - 1) / 2);
        branch.connect().await?.expect(&query, &expected).await
    }
}

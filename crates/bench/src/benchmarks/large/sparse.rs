//! A sparse tenant of up to 2 TB under scattered updates, through restarts, and on small disks.
//!
//! It has as many pages as a real one, and so as many keys and directories. It shows nothing about
//! disks, networks or compression.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use silt_api::{At, FIRST_BRANCH, NodeRole, ResidencyState, RestoreBranch};
use silt_base::{Context, Error, ErrorKind, Result};

use super::writers::Writers;
use super::{Options, report_memory, speed};
use crate::application::SparseTables;
use crate::harness::{Branch, Cluster, LocalNode, Report, Samples, progress, silt};

const INGEST_GOAL: f64 = 50_000.0;
/// The updates a second of a busy primary.
const BUSY_RATE: f64 = 20_000.0;
const FORK_P99_GOAL_MS: f64 = 250.0;
const RESTARTED_GOAL_MS: f64 = 2000.0;
const OBJECT_WAITS_GOAL: f64 = 1.0;
/// Each costs a request to object storage, and they go one after another.
const SELECTS_ON_SMALL_DISKS_MAX: usize = 500;
/// The reads that a new session makes besides those of the rows, such as of each table's catalog rows.
const WARMING_SELECTS: usize = 32;
const INGEST_PATIENCE: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const DOWNLOAD_PATIENCE: Duration = Duration::from_secs(1800);

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "With --sparse")]
#[group(id = "sparse-options")]
pub struct SparseOptions {
    /// Use the tenant of this name, or else import it, and leave it for the next run
    ///
    /// Its `main` is first restored to what was imported.
    #[arg(long, value_name = "TENANT", requires = "sparse")]
    keep: Option<String>,
    /// Stop once the tenant is imported
    #[arg(long, requires = "keep")]
    only_import: bool,
    /// Sessions that update rows
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u64).range(1..))]
    writers: u64,
    /// How long they write at full speed, and how long the tenant is forked beside them
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    turn: Duration,
    /// How often all page servers are killed and started beside the writers
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    restarts: u32,
    #[command(flatten)]
    stock: crate::harness::StockOptions,
}

struct Run<'a> {
    cluster: &'a Cluster,
    options: &'a Options,
    servers: Vec<&'a LocalNode>,
    tables: Arc<SparseTables>,
    main: Branch,
    random: &'a mut SmallRng,
    report: Report,
}

pub async fn run(cluster: &Cluster, options: &Options, random: &mut SmallRng) -> Result<Report> {
    let servers = cluster.local_nodes(NodeRole::Pageserver);
    if servers.is_empty() {
        return Err(Error::invalid("--sparse restarts page servers, so it needs a local cluster"));
    }
    let (tables, mut report) = (SparseTables::new(options.size), Report::new("large-sparse"));
    let main = find_or_import(cluster, options, &tables, &mut report).await?;
    if options.when_sparse.only_import {
        return Ok(report);
    }
    let session = main.connect().await?;
    tables.check_size(&session).await.context("the tenant has another size than --size")?;
    let size = session.number("select pg_database_size(current_database())").await?;
    report.figure("database_bytes", size as f64);
    report.figure("shards", cluster.api.tenant(&main.tenant).await?.shards.into());

    let mut run = Run { cluster, options, servers, tables: tables.into(), main, random, report };
    run.warm().await?;
    let quiet = run.time_forks(Duration::ZERO).await?;
    run.report.distribution("sparse_fork_to_answer_ms", "quiet", quiet);
    run.write_at_full_speed().await?;
    run.fork_beside_writers().await?;
    run.check_rows().await?;
    let outcome = run.read_from_small_disks().await;
    run.restart_servers(&[]).await?;
    outcome.map(|()| run.report)
}

async fn find_or_import(
    cluster: &Cluster,
    options: &Options,
    tables: &SparseTables,
    report: &mut Report,
) -> Result<Branch> {
    let api = &cluster.api;
    let name = options.when_sparse.keep.clone().unwrap_or_else(|| cluster.tenant_name("sparse"));
    match api.branch(&name, FIRST_BRANCH).await {
        Ok(main) => {
            // Only what this benchmark made may be restored.
            let session = cluster.first_branch(name.clone()).await?.connect().await?;
            let refusal = format!("{name} is no sparse tenant of this --size");
            tables.check_size(&session).await.context(refusal)?;
            let imported = RestoreBranch { at: At::Position(main.forked_at), keep_as: None };
            let kept = api.restore_branch(&name, FIRST_BRANCH, &imported).await?.kept;
            api.remove_branch(&name, &kept.name, true).await?;
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            progress(format_args!("importing {} MiB of sparse pages", options.size >> 20));
            let source = tables.source(&options.when_sparse.stock).await?;
            let (data, started) = (source.server.data(), Instant::now());
            let (data, shards) = (data.to_string_lossy(), options.shards.map(|it| it.to_string()));
            let mut import =
                vec!["tenant", "import", &name, "--from", &data, "--database", "postgres"];
            import.extend(shards.iter().flat_map(|count| ["--shards", count]));
            silt(&import, &[]).await?;
            report.figure("sparse_import_mib_per_second", speed(options.size as f64, started));
        }
        Err(error) => return Err(error),
    }
    cluster.first_branch(name).await
}

impl Run<'_> {
    /// Returns once the page servers have downloaded all that they have room for.
    async fn warm(&self) -> Result<()> {
        progress("downloading it to the page servers");
        let (api, tenant, started) = (&self.cluster.api, &self.main.tenant, Instant::now());
        let mut residency = api.warm(tenant, FIRST_BRANCH).await?;
        while residency.copies.iter().any(|copy| copy.state == ResidencyState::Downloading) {
            if started.elapsed() > DOWNLOAD_PATIENCE {
                return Err(Error::unavailable("the download has not ended"));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            residency = api.residency(tenant).await?;
        }
        Ok(())
    }

    async fn start_writers(&mut self, rate: Option<f64>) -> Result<Writers> {
        let count = self.options.when_sparse.writers;
        Writers::start(&self.main, &self.tables, count, rate, self.random).await
    }

    /// The first rate counts until all is ingested, so it is the lower of the writers' and of
    /// ingest's. The second is that of ingest alone, with empty memory, on what was not uploaded.
    async fn write_at_full_speed(&mut self) -> Result<()> {
        progress("updating random rows at full speed");
        let mut writers = self.start_writers(None).await?;
        tokio::time::sleep(self.options.when_sparse.turn).await;
        writers.stop().await?;
        self.until_ingested().await?;
        self.report.goal_at_least("sparse_records_per_second", writers.rate(), INGEST_GOAL);
        report_memory(self.cluster, &mut self.report).await?;

        self.main.upload().await?;
        let mut writers = self.start_writers(None).await?;
        tokio::time::sleep(self.options.when_sparse.turn / 4).await;
        writers.stop().await?;
        self.main.stop_compute().await?;
        self.restart_servers(&[]).await?;
        let seconds = self.until_ingested().await?.as_secs_f64();
        // Each shard counts every record, since its server started.
        let shards = self.cluster.api.tenant(&self.main.tenant).await?.shards;
        let records =
            self.counter("silt_pageserver_ingested_records_total").await? / f64::from(shards);
        self.report.figure("sparse_backlog_records", records);
        self.report.goal_at_least(
            "sparse_backlog_records_per_second",
            records / seconds,
            INGEST_GOAL,
        );
        Ok(())
    }

    /// Returns how long every shard took to reach the head.
    async fn until_ingested(&self) -> Result<Duration> {
        let pages = self.cluster.insider(&self.main).await?.compute()?;
        let (head, started) = (self.main.head().await?, Instant::now());
        while pages.ingest(head, INGEST_PATIENCE).await? < head {}
        Ok(started.elapsed())
    }

    async fn fork_beside_writers(&mut self) -> Result<()> {
        progress("forking it beside a busy primary's updates");
        let SparseOptions { turn, restarts, .. } = self.options.when_sparse;
        let mut writers = self.start_writers(Some(BUSY_RATE)).await?;
        let busy = self.time_forks(turn).await?;
        self.report.figure("sparse_records_per_second_beside_forks", writers.rate());
        self.report.goal("sparse_fork_p99_ms", busy.p99(), FORK_P99_GOAL_MS);
        self.report.distribution("sparse_fork_to_answer_ms", "beside writers", busy);

        progress("and after restarts of all page servers");
        let mut times = Vec::new();
        for _ in 0..restarts {
            self.restart_servers(&[]).await?;
            times.push(self.time_fork().await?);
            tokio::time::sleep(turn / restarts).await;
        }
        let restarted = Samples::of_durations(times);
        self.report.goal("sparse_fork_after_restart_ms", restarted.max(), RESTARTED_GOAL_MS);
        self.report.distribution("sparse_fork_to_answer_ms", "after a restart", restarted);
        writers.stop().await
    }

    /// One after another, for at least `duration`.
    async fn time_forks(&mut self, duration: Duration) -> Result<Samples> {
        let (started, mut times) = (Instant::now(), Vec::new());
        while times.len() < self.options.forks as usize || started.elapsed() < duration {
            times.push(self.time_fork().await?);
        }
        Ok(Samples::of_durations(times))
    }

    /// From asking for a fork to its answer about a row of the last commit.
    async fn time_fork(&mut self) -> Result<Duration> {
        let row = self.tables.latest_row(self.random);
        let (before, started) = (self.tables.committed(row), Instant::now());
        let fork = self.fork().await?;
        self.tables.check_beside_writers(&fork.connect().await?, row, before).await?;
        let took = started.elapsed();
        fork.delete().await.map(|()| took)
    }

    async fn fork(&self) -> Result<Branch> {
        self.main.fork_to_use(format!("fork-{:016x}", rand::random::<u64>()), None, false).await
    }

    async fn check_rows(&mut self) -> Result<()> {
        progress("checking rows on a fork");
        self.main.stop_compute().await?;
        self.main.upload().await?;
        let fork = self.fork().await?;
        let (session, mut times) = (fork.connect().await?, Vec::new());
        for _ in 0..self.options.selects {
            let (row, started) = (self.tables.updated_row(self.random), Instant::now());
            self.tables.check(&session, row).await?;
            times.push(started.elapsed());
        }
        self.report.distribution("sparse_select_ms", "resident", Samples::of_durations(times));
        fork.delete().await
    }

    /// Every other row that it reads was updated, so its page is made of several layers.
    async fn read_from_small_disks(&mut self) -> Result<()> {
        let stored = self.main.stored_bytes().await?;
        self.report.figure("sparse_stored_bytes", stored);
        progress("reading it with a quarter of that on all page servers' disks together");
        let disk = (stored as usize / 4 / self.servers.len()).to_string();
        self.restart_servers(&[("SILT_DISK_CACHE", &disk)]).await?;
        self.warm().await?;
        let fork = self.fork().await?;
        let session = fork.connect().await?;
        for _ in 0..WARMING_SELECTS {
            self.tables.check(&session, self.tables.random_row(self.random)).await?;
        }
        let waited = async || {
            let timing = fork.compute().await?.timing.unwrap_or_default();
            Ok::<_, Error>(timing.misses.object_requests)
        };
        let (mut times, mut waits, mut before) = (Vec::new(), Vec::new(), waited().await?);
        let choices = [SparseTables::random_row, SparseTables::updated_row].into_iter().cycle();
        for choose in choices.take(self.options.selects.min(SELECTS_ON_SMALL_DISKS_MAX)) {
            let (row, started) = (choose(&self.tables, self.random), Instant::now());
            self.tables.check(&session, row).await?;
            times.push(started.elapsed());
            let after = waited().await?;
            waits.push((after - std::mem::replace(&mut before, after)) as f64);
        }
        let (report, total) = (&mut self.report, waits.iter().sum::<f64>());
        report.distribution("sparse_select_ms", "a quarter on disk", Samples::of_durations(times));
        if total == 0.0 {
            progress("no wait was counted: only those for S3 are, and not those for a directory");
        } else {
            report.figure("sparse_s3_waits_per_read_mean", total / waits.len() as f64);
            let most = Samples::from_iter(waits).max();
            report.goal("sparse_s3_waits_per_read_max", most, OBJECT_WAITS_GOAL);
        }
        fork.delete().await
    }

    /// Kills all page servers, and returns once they serve again with these variables.
    async fn restart_servers(&self, settings: &[(&str, &str)]) -> Result<()> {
        try_join_all(self.servers.iter().map(|server| server.kill())).await?;
        try_join_all(self.servers.iter().map(|server| server.start_with(settings))).await.map(drop)
    }

    async fn counter(&self, name: &str) -> Result<f64> {
        let monitors = self.cluster.monitors.as_ref();
        let counters =
            monitors.ok_or_else(|| Error::invalid("no node has metrics"))?.read().await?;
        Ok(counters.get(name).unwrap_or_default())
    }
}

//! How long a fork takes, how long until it answers, and how many brief forks a second are served.
//!
//! The yardstick is a bare start of a small stock Postgres that was shut down cleanly.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_api::CreateTenant;
use silt_base::{Error, Result, parse_size};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::application::{Documents, ballast};
use crate::harness::{
    Branch, Cluster, Report, Samples, Session, StockOptions, StockPostgres, choose_seed, progress,
};

const FIRST_ANSWER_GOAL: f64 = 2.0;
const GROWTH_GOAL: f64 = 1.2;
const FORK_P50_GOAL_MS: f64 = 2.0;
const FORK_P99_GOAL_MS: f64 = 10.0;
const JOBS_GOAL: f64 = 0.5;

const SMALL_BYTES: u64 = 10_000_000;
const FEW_TABLES: u64 = 10;
const LOADED_TABLES: u64 = 4;
const JOBS_AT_ONCE: usize = 8;
/// Lets one trial's clean-up finish before the next is timed.
const TRIAL_PAUSE: Duration = Duration::from_millis(150);
const FORK_PAUSE: Duration = Duration::from_millis(5);
const COMMIT_PAUSE: Duration = Duration::from_millis(2);
/// One in so many of the forks that are timed alone is also started, and checked.
const FORKS_PER_CHECK: usize = 50;
const NOTES: &str = "create table notes (n bigint primary key)";

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The size of the large tenant; the small one has 10 MB
    #[arg(long, default_value = "20GB", value_parser = parse_size)]
    large: u64,
    /// The tables of the tenant that has many; the others have 10
    #[arg(long, default_value_t = 10_000)]
    tables: u64,
    /// The written ancestors of the branch that has many
    #[arg(long, default_value_t = 100)]
    depth: u64,
    /// First answers that are timed, of each kind
    #[arg(long, default_value_t = 50)]
    starts: usize,
    /// Forks that are timed alone, while their parent commits
    #[arg(long, default_value_t = 1000)]
    forks: usize,
    /// The length of each turn at jobs
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    turn: Duration,
    /// How many turns at jobs each side has
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Fixes the data [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    pub(super) stock: StockOptions,
}

struct Tenant {
    name: &'static str,
    main: Branch,
    table: Documents,
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let random = &mut SmallRng::seed_from_u64(choose_seed(options.seed));
    let mut report = Report::new("start");
    progress("loading a small tenant, a large one, one with many tables and a deep one");
    let tenants = [
        Tenant::load(cluster, "small", SMALL_BYTES, FEW_TABLES, random).await?,
        Tenant::load(cluster, "large", options.large, FEW_TABLES, random).await?,
        Tenant::load(cluster, "many-tables", SMALL_BYTES, options.tables, random).await?,
        Tenant::load_deep(cluster, options.depth, random).await?,
    ];
    progress("timing first answers");
    first_answers(&tenants, &options, random, &mut report).await?;
    progress("timing forks alone");
    let forks = forks_under_commits(&tenants[0].main, options.forks).await?;
    report.goal("fork_p50_ms", forks.median(), FORK_P50_GOAL_MS);
    report.goal("fork_p99_ms", forks.p99(), FORK_P99_GOAL_MS);
    report.distribution("fork_ms", "at a moving head", forks);
    progress(format_args!("running jobs, {JOBS_AT_ONCE} at once"));
    jobs(&tenants[0].main, &options, &mut report).await?;
    Ok(report)
}

impl Tenant {
    async fn load(
        cluster: &Cluster,
        name: &'static str,
        bytes: u64,
        tables: u64,
        random: &mut impl Rng,
    ) -> Result<Self> {
        let main = cluster.create_tenant(CreateTenant::named(name)).await?;
        let table =
            Documents::load_many(&main.url, LOADED_TABLES, bytes, random).await?.swap_remove(0);
        let session = main.connect().await?;
        ballast::add_tables(&session, tables.saturating_sub(LOADED_TABLES + 1)).await?;
        session.text(NOTES).await?;
        main.stop_compute().await?;
        main.upload().await?;
        Ok(Self { name, main, table })
    }

    /// A small tenant that is forked at the end of a line of `depth` branches, each written once.
    async fn load_deep(cluster: &Cluster, depth: u64, random: &mut impl Rng) -> Result<Self> {
        let mut tenant = Self::load(cluster, "deep", SMALL_BYTES, FEW_TABLES, random).await?;
        tenant.main = ballast::add_ancestors(tenant.main, depth).await?;
        Ok(tenant)
    }

    async fn first_answer(&self, trial: usize, random: &mut impl Rng) -> Result<Duration> {
        let started = Instant::now();
        let fork = self.main.fork(format!("first-{trial}"), None).await?;
        let id = random.random_range(0..self.table.rows());
        self.table.select(&fork.connect().await?, id).await?;
        let time = started.elapsed();
        fork.delete().await.map(|()| time)
    }
}

async fn first_answers(
    tenants: &[Tenant; 4],
    options: &Options,
    random: &mut impl Rng,
    report: &mut Report,
) -> Result<()> {
    let mut stock = StockPostgres::create(&options.stock, &[]).await?;
    let table = Documents::new("documents", random);
    let table = table.load(&stock.url("postgres"), SMALL_BYTES).await?;
    stock.stop()?;
    rustix::fs::sync();

    let (mut bare, mut ours) = (Vec::new(), tenants.each_ref().map(|_| Vec::new()));
    for trial in 0..options.starts {
        for (tenant, times) in tenants.iter().zip(&mut ours) {
            sleep(TRIAL_PAUSE).await;
            times.push(tenant.first_answer(trial, random).await?);
        }
        sleep(TRIAL_PAUSE).await;
        let started = Instant::now();
        table.select(&stock.start().await?, random.random_range(0..table.rows())).await?;
        bare.push(started.elapsed());
        stock.stop()?;
    }

    let (bare, ours) = (Samples::of_durations(bare), ours.map(Samples::of_durations));
    let [small, large, many_tables, deep] = ours.each_ref().map(Samples::median);
    report.goal("first_answer_over_bare_start", small / bare.median(), FIRST_ANSWER_GOAL);
    report.goal("large_over_small", large / small, GROWTH_GOAL);
    report.goal("many_tables_over_few", many_tables / small, GROWTH_GOAL);
    report.figure("deep_over_shallow", deep / small);
    report.distribution("first_answer_ms", "bare Postgres", bare);
    for (tenant, times) in tenants.iter().zip(ours) {
        report.distribution("first_answer_ms", tenant.name, times);
    }
    Ok(())
}

/// A fork that is checked must hold every commit acknowledged before it was asked for, and no gap.
async fn forks_under_commits(main: &Branch, count: usize) -> Result<Samples> {
    let (session, acknowledged) = (main.connect().await?, std::cell::Cell::new(0_u64));
    let commit = async {
        loop {
            session.text(&format!("insert into notes values ({})", acknowledged.get() + 1)).await?;
            acknowledged.set(acknowledged.get() + 1);
            sleep(COMMIT_PAUSE).await;
        }
    };
    let fork = async {
        let mut forks = Vec::new();
        for number in 0..count {
            sleep(FORK_PAUSE).await;
            let (at_least, started) = (acknowledged.get(), Instant::now());
            let fork = main.fork(format!("alone-{number}"), None).await?;
            forks.push((fork, at_least, started.elapsed()));
        }
        Ok(forks)
    };
    let forks: Result<Vec<_>> = tokio::select! { failed = commit => failed, forks = fork => forks };
    let forks = forks?;
    for (fork, at_least, _) in forks.iter().step_by(FORKS_PER_CHECK) {
        let sql =
            format!("select count(*) >= {at_least} and count(*) = coalesce(max(n), 0) from notes");
        fork.connect().await?.expect(&sql, "t").await?;
        fork.delete().await?;
    }
    Ok(Samples::of_durations(forks.iter().map(|(_, _, time)| *time)))
}

/// Does one job after another: starts a server, writes, and gets rid of the server.
enum Worker {
    Silt { main: Branch, number: usize },
    Stock(Box<StockPostgres>),
}

async fn jobs(main: &Branch, options: &Options, report: &mut Report) -> Result<()> {
    let mut sides = [Vec::new(), Vec::new()];
    for number in 0..JOBS_AT_ONCE {
        let mut stock = StockPostgres::create(&options.stock, &[]).await?;
        stock.connect("postgres").await?.text(NOTES).await?;
        stock.stop()?;
        sides[0].push(Worker::Silt { main: main.clone(), number });
        sides[1].push(Worker::Stock(Box::new(stock)));
    }
    rustix::fs::sync();

    let mut speeds = [Vec::new(), Vec::new()];
    for _ in 0..options.rounds {
        for (workers, speeds) in sides.iter_mut().zip(&mut speeds) {
            let started = Instant::now();
            let work = |worker: Worker| tokio::spawn(worker.work_until(started + options.turn));
            let tasks = workers.drain(..).map(work).map(AbortOnDropHandle::new);
            let mut jobs = 0;
            for finished in try_join_all(tasks).await.map_err(Error::internal)? {
                let (worker, done) = finished?;
                workers.push(worker);
                jobs += done;
            }
            speeds.push(f64::from(jobs) / started.elapsed().as_secs_f64());
        }
    }
    let silt = report.rounds("silt_jobs_per_second", &speeds[0]);
    let stock = report.rounds("stock_jobs_per_second", &speeds[1]);
    report.goal_at_least("jobs_over_stock", silt / stock, JOBS_GOAL);
    Ok(())
}

impl Worker {
    /// Returns itself, and how many jobs it did.
    async fn work_until(mut self, end: Instant) -> Result<(Self, u32)> {
        let mut jobs = 0;
        while Instant::now() < end {
            match &mut self {
                Self::Silt { main, number } => {
                    let fork = main.fork(format!("job-{number}"), None).await?;
                    write(fork.connect().await?).await?;
                    fork.delete().await?;
                }
                Self::Stock(stock) => {
                    write(stock.start().await?).await?;
                    stock.stop()?;
                }
            }
            jobs += 1;
        }
        Ok((self, jobs))
    }
}

async fn write(session: Session) -> Result<()> {
    let note = rand::random_range(i64::MIN + 1..0).to_string();
    session.expect(&format!("insert into notes values ({note}) returning n"), &note).await
}

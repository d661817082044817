//! Thousands of branch points under churn. Then most branches are deleted, parents among them, and
//! cleanup must return the space while every survivor still reads right.
//!
//! Versions are stored as compressed records, so the survivors' pages weigh more than all history
//! does uncleaned. Only the last step, which leaves `main` alone, can show that cleanup did nothing.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_api::CreateTenant;
use silt_base::{Context, Result};

use crate::application::{Dataset, History, MigrationClass, Model, Primary, Script, Suite, Window};
use crate::harness::{Branch, Cluster, Report, Samples, choose_seed, progress};

const STORED_GOAL: f64 = 1.5;
const COMMIT_SLOWDOWN_GOAL: f64 = 1.5;
const PAGE_BYTES: f64 = silt_postgres::page::PAGE_BYTES as f64;
const SURVIVING_SHARE: f64 = 0.1;
/// One branch in this many is written, and is then the parent of the next.
const PARENT_INTERVAL: usize = 25;
const TESTS: usize = 10;
const CALLS_AT_ONCE: usize = 8;
/// So short that only branch points keep anything.
const HISTORY_WINDOW: Duration = Duration::from_secs(1);
const QUIET: Duration = Duration::from_secs(10);
/// Deleted parents are reclaimed in the background, and hold their branch points until then.
const RECLAIM_PATIENCE: Duration = Duration::from_secs(60);

/// Names each version of the application's pages by the position that Postgres stamped on it.
const PAGE_VERSIONS: &str = "
    select relfilenode, block, (page_header(get_raw_page(oid::regclass::text, block))).lsn
    from pg_class, generate_series(0, pg_relation_size(oid) / 8192 - 1) block
    where relnamespace = 'public'::regnamespace and relkind in ('r', 'i')";

#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many branches are made
    #[arg(long, default_value_t = 5000)]
    branches: usize,
    /// The time between two forks
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Log records a second on the primary
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    records: u32,
    /// The size of the tenant, in rows of `pull_requests`, which bring about 3 KB each
    #[arg(long, default_value_t = 3000)]
    size: usize,
    /// Fixes the data, and which branches survive [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

struct Tenant {
    main: Branch,
    dataset: Arc<Dataset>,
    history: Arc<History>,
    /// What every written branch has run.
    parents_script: Script,
}

struct Fork {
    branch: Branch,
    /// When its line left `main`.
    window: Window,
    has_parents_writes: bool,
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let random = &mut ChaCha8Rng::seed_from_u64(choose_seed(options.seed));
    let tenant = Tenant::load(cluster, options.size, random).await?;
    let Tenant { main, dataset, history, .. } = &tenant;
    let (rate, seed) = (options.records.into(), random.random());
    let mut primary =
        Primary::start(&main.url, dataset.clone(), history.clone(), rate, seed).await?;
    let mut report = Report::new("history");

    progress(format_args!("forking {} branches", options.branches));
    let forks = tenant.fork_many(options.branches, options.interval).await?;
    main.upload().await?;
    report.figure("stored_bytes_before", main.stored_bytes().await?);

    progress("deleting nine in ten, and cleaning up");
    let (survivors, doomed): (Vec<_>, Vec<_>) =
        forks.into_iter().partition(|_| random.random_bool(SURVIVING_SHARE));
    clean_beside_commits(main, &doomed, &mut primary, &mut report).await?;

    // The running primary's lease has kept its recent past.
    primary.stop().await?;
    let live_pages = main.connect_as_admin().await?.text(PAGE_VERSIONS).await?.lines().count();
    main.stop_compute().await?;
    tokio::time::sleep(HISTORY_WINDOW).await;
    main.upload().await?;
    main.clean().await?;
    let stored_after = main.stored_bytes().await?;
    report.figure("stored_bytes_after", stored_after);

    progress(format_args!("checking {} survivors from object storage", survivors.len()));
    cluster.api.evict(&main.tenant).await?;
    let readable = tenant.check_all(&survivors, random, &mut report).await as f64 * PAGE_BYTES;
    report.figure("survivors", survivors.len() as f64);
    report.figure("readable_page_version_bytes", readable);
    report.goal("stored_over_readable", stored_after / readable, STORED_GOAL);
    cluster.api.scrub(&main.tenant).await?.problems.iter().for_each(|found| report.problem(found));

    progress("deleting the survivors");
    leave_only_main(main, &survivors, live_pages as f64 * PAGE_BYTES, &mut report).await?;
    Ok(report)
}

/// Deletes `doomed` and cleans up, and holds the primary's commits meanwhile against those before.
async fn clean_beside_commits(
    main: &Branch,
    doomed: &[Fork],
    primary: &mut Primary,
    report: &mut Report,
) -> Result<()> {
    primary.measure().await;
    tokio::time::sleep(QUIET).await;
    let quiet = Samples::of_durations(primary.measure().await.commits);

    delete_all(doomed).await?;
    primary.measure().await;
    let (_, window) = Window::around(main.clean()).await?;
    let busy = Samples::of_durations(primary.measure().await.commits);

    report.figure("cleanup_seconds", (window.closed - window.opened).as_secs_f64());
    let slowdown = busy.p99() / quiet.p99();
    report.goal("commit_p99_during_cleanup_over_without", slowdown, COMMIT_SLOWDOWN_GOAL);
    report.distribution("commit_ms", "without cleanup", quiet);
    report.distribution("commit_ms", "during cleanup", busy);
    Ok(())
}

/// Deletes the last forks, and holds what then stays stored against the `live_bytes` of `main`.
async fn leave_only_main(
    main: &Branch,
    forks: &[Fork],
    live_bytes: f64,
    report: &mut Report,
) -> Result<()> {
    delete_all(forks).await?;
    let deadline = Instant::now() + RECLAIM_PATIENCE;
    while main.clean().await?.points > 0 && Instant::now() < deadline {
        tokio::time::sleep(HISTORY_WINDOW).await;
    }
    report.figure("live_bytes", live_bytes);
    let ratio = main.stored_bytes().await? / live_bytes;
    report.goal("stored_over_live_with_no_branch_left", ratio, STORED_GOAL);
    Ok(())
}

async fn delete_all(forks: &[Fork]) -> Result<()> {
    let deletions = stream::iter(forks).map(|fork| fork.branch.delete());
    deletions.buffer_unordered(CALLS_AT_ONCE).try_collect().await
}

impl Tenant {
    async fn load(cluster: &Cluster, size: usize, random: &mut impl Rng) -> Result<Self> {
        let history_seconds = Some(HISTORY_WINDOW.as_secs());
        let request = CreateTenant { history_seconds, ..CreateTenant::named("history") };
        let main = cluster.create_tenant(request).await?;
        let dataset = Arc::new(Dataset::generate(random.random(), size));
        dataset.load(&main.connect().await?).await?;
        main.connect_as_admin().await?.text("create extension pageinspect").await?;
        let parents_script =
            Script::generate(&dataset, random.random(), 0, MigrationClass::Small, Suite::of(TESTS));
        Ok(Self { main, dataset, history: Arc::default(), parents_script })
    }

    async fn fork_many(&self, count: usize, interval: Duration) -> Result<Vec<Fork>> {
        let mut forks: Vec<Fork> = Vec::new();
        for number in 0..count {
            tokio::time::sleep(interval).await;
            let name = format!("branch-{number}");
            if let Some(parent) = forks.last_mut().filter(|_| number % PARENT_INTERVAL == 1) {
                self.parents_script.run(&parent.branch.connect().await?).await?;
                parent.branch.stop_compute().await?;
                parent.has_parents_writes = true;
                let (branch, window) = (parent.branch.fork(name, None).await?, parent.window);
                forks.push(Fork { branch, window, has_parents_writes: true });
            } else {
                let (branch, window) = Window::around(self.main.fork(name, None)).await?;
                forks.push(Fork { branch, window, has_parents_writes: false });
            }
        }
        Ok(forks)
    }

    /// Returns how many distinct page versions the forks show. Catalogs are not counted.
    async fn check_all(&self, forks: &[Fork], random: &mut impl Rng, report: &mut Report) -> usize {
        let checks = forks.iter().map(|fork| {
            let seed = random.random();
            async move { self.check(fork, seed).await.context(&fork.branch.name) }
        });
        let mut checks = stream::iter(checks).buffer_unordered(CALLS_AT_ONCE);
        let mut versions = HashSet::new();
        while let Some(checked) = checks.next().await {
            match checked {
                Ok(shown) => versions.extend(shown.lines().map(str::to_owned)),
                Err(error) => report.problem(error),
            }
        }
        versions.len()
    }

    /// Returns the fork's page versions, one to a line.
    async fn check(&self, fork: &Fork, seed: u64) -> Result<String> {
        let versions = fork.branch.connect_as_admin().await?.text(PAGE_VERSIONS).await?;
        let earlier = usize::from(fork.has_parents_writes);
        let script =
            Script::generate(&self.dataset, seed, earlier, MigrationClass::Small, Suite::of(TESTS));
        let outcome = script.run(&fork.branch.connect().await?).await?;
        fork.branch.stop_compute().await?;

        self.history.check(outcome.moment, fork.window)?;
        let mut model = Model::at(&self.dataset, &self.history, outcome.moment);
        if fork.has_parents_writes {
            self.parents_script.apply(&mut model);
        }
        script.check(&outcome, model).map(|()| versions)
    }
}

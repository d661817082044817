//! A sharded tenant that is far larger than the page servers' caches, and the metadata of a far
//! larger one still. The caches are the cluster's to set.

mod sparse;
mod writers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_api::{CreateTenant, NodeRole, UpdateTenant};
use silt_base::{ImageId, Key, Lsn, Result, Shard, TenantId, TimelineId, parse_size};
use silt_layers::{ImageWriter, Origin, Store, TimelineName};

use crate::application::Documents;
use crate::harness::{
    Branch, Cluster, Report, Samples, Session, choose_seed, milliseconds, progress,
};

const TABLES: u64 = 4;
const DENSE_SHARDS: u8 = 4;
const SMALL_BYTES: u64 = 10 << 20;
const CACHE_SHARE_GOAL: f64 = 0.1;
const SYNTHESIZED_BYTES: u64 = 2 << 40;
const OPEN_GOAL_MS: f64 = 1000.0;
const MEBIBYTE: f64 = (1 << 20) as f64;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// How much data is loaded
    #[arg(long, default_value = "20GiB", value_parser = parse_size)]
    size: u64,
    /// Import one small row on each page, for a size of up to 2 TB, and update random rows
    ///
    /// It kills and restarts the local cluster's page servers. 2 TB take about 20 GB of object
    /// storage, and as much again for each copy on page servers.
    #[arg(long)]
    sparse: bool,
    /// Forks that are timed, of this tenant and of a small one
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    forks: u32,
    /// How many shards it is striped over [default: 4, or with --sparse the import's choice]
    #[arg(long)]
    shards: Option<u8>,
    /// Selects of a random row
    #[arg(long, default_value_t = 5000)]
    selects: usize,
    /// Fixes the data [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    when_sparse: sparse::SparseOptions,
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let random = &mut SmallRng::seed_from_u64(choose_seed(options.seed));
    if options.sparse {
        return Box::pin(sparse::run(cluster, &options, random)).await;
    }
    let create = |name| {
        cluster.create_tenant(CreateTenant {
            shards: options.shards.or(Some(DENSE_SHARDS)),
            ..CreateTenant::named(name)
        })
    };
    let (main, small) = (create("large").await?, create("small").await?);
    let mut report = Report::new("large");
    let small_tables = load(&small, SMALL_BYTES.min(options.size), random).await?;

    progress(format_args!("loading {:.0} MiB", options.size as f64 / MEBIBYTE));
    let started = Instant::now();
    let tables = load(&main, options.size, random).await?;
    let size = main.connect().await?.number("select pg_database_size(current_database())").await?;
    report.figure("database_bytes", size as f64);
    report.figure("load_and_upload_mib_per_second", speed(size as f64, started));
    main.stop_compute().await?;
    let stored = main.stored_bytes().await?;
    report.figure("stored_bytes_per_live_byte", stored / size as f64);

    progress("forking it, in turns with a small tenant");
    let (mut of_large, mut of_small) = (Vec::new(), Vec::new());
    for number in 0..options.forks {
        of_large.push(time_fork(&main, number, &tables[0], random).await?);
        of_small.push(time_fork(&small, number, &small_tables[0], random).await?);
    }
    report.distribution("fork_to_answer_ms", "large", Samples::of_durations(of_large));
    report.distribution("fork_to_answer_ms", "small", Samples::of_durations(of_small));

    clean_and_scrub(cluster, &main, stored, &mut report).await?;

    progress("reading it back on a new compute, with empty caches");
    cluster.api.evict(&main.tenant).await?;
    let started = Instant::now();
    cluster.api.page(&main.tenant, &main.name, "pg_xact/0", None).await?;
    report.goal("open_a_shard_and_read_a_page_ms", milliseconds(started.elapsed()), OPEN_GOAL_MS);
    let (session, mut selects) = (main.connect().await?, Vec::new());
    for table in tables.iter().cycle().take(options.selects) {
        selects.push(select(table, &session, random).await?);
    }
    report.distribution("select_ms", "a random row", Samples::of_durations(selects));
    let started = Instant::now();
    try_join_all(tables.iter().map(|table| table.check_every_row(&main.url))).await?;
    report.figure("scan_mib_per_second", speed(size as f64, started));

    let caches: u64 = figures(cluster, "cache_limit_bytes").await?.iter().sum();
    report.goal("all_caches_over_stored", caches as f64 / stored, CACHE_SHARE_GOAL);
    report_memory(cluster, &mut report).await?;
    let open_time = milliseconds(open_synthesized_shard().await?);
    report.goal("open_a_synthesized_2_tb_shard_ms", open_time, OPEN_GOAL_MS);
    Ok(report)
}

fn speed(bytes: f64, since: Instant) -> f64 {
    bytes / MEBIBYTE / since.elapsed().as_secs_f64()
}

/// Returns once the tables are in object storage, and the compute has stopped.
async fn load(branch: &Branch, bytes: u64, random: &mut impl Rng) -> Result<Vec<Documents>> {
    let tables = Documents::load_many(&branch.url, TABLES, bytes, random).await?;
    branch.stop_compute().await?;
    branch.upload().await.map(|()| tables)
}

/// From asking for a fork to its first checked row.
async fn time_fork(
    parent: &Branch,
    number: u32,
    table: &Documents,
    random: &mut impl Rng,
) -> Result<Duration> {
    let started = Instant::now();
    let fork = parent.fork_to_use(format!("fork-{number}"), None, false).await?;
    select(table, &fork.connect().await?, random).await?;
    let took = started.elapsed();
    fork.delete().await.map(|()| took)
}

/// Gives up all history, so that the cleanup has to go through all `stored` bytes.
async fn clean_and_scrub(
    cluster: &Cluster,
    main: &Branch,
    stored: f64,
    report: &mut Report,
) -> Result<()> {
    progress("cleaning and scrubbing it");
    let started = Instant::now();
    let no_history = UpdateTenant { history_seconds: Some(0), ..UpdateTenant::default() };
    cluster.api.update_tenant(&main.tenant, &no_history).await?;
    main.clean().await?;
    report.figure("cleanup_mib_per_second", speed(stored, started));
    report.figure("stored_bytes_after_cleanup", main.stored_bytes().await?);
    let started = Instant::now();
    let scrub = cluster.api.scrub(&main.tenant).await?;
    report.figure("scrub_mib_per_second", speed(scrub.bytes as f64, started));
    scrub.problems.iter().for_each(|found| report.problem(found));
    Ok(())
}

async fn select(table: &Documents, session: &Session, random: &mut impl Rng) -> Result<Duration> {
    table.select(session, random.random_range(0..table.rows())).await
}

/// One figure of each page server's heartbeat.
async fn figures(cluster: &Cluster, name: &str) -> Result<Vec<u64>> {
    let servers = cluster.api.nodes().await?.into_iter();
    let servers = servers.filter(|node| node.role == NodeRole::Pageserver);
    Ok(servers.filter_map(|node| node.load.get(name).copied()).collect())
}

async fn report_memory(cluster: &Cluster, report: &mut Report) -> Result<()> {
    let peak = cluster.peak_memory(NodeRole::Pageserver);
    if let Some((peak, limit)) =
        peak.zip(figures(cluster, "memory_limit_bytes").await?.into_iter().max())
    {
        report.goal("page_server_peak_memory_mib", peak as f64 / MEBIBYTE, limit as f64 / MEBIBYTE);
    }
    Ok(())
}

/// Opens, in this process, a shard whose manifest lists 2 TB of layers that do not exist.
async fn open_synthesized_shard() -> Result<Duration> {
    const START: Lsn = Lsn(1);
    let directory = tempfile::tempdir()?;
    let objects = silt_objects::open(&directory.path().join("objects").to_string_lossy())?;
    let image = ImageId::generate();
    let mut writer =
        ImageWriter::new(objects.clone(), image, silt_base::ClusterVersion::LARGE_TENANTS);
    writer.put(Key::MIN, &[]).await?;
    writer.finish(START).await?;
    let (tenant, timeline) = (TenantId::generate(), TimelineId::generate());
    let name = TimelineName { tenant, timeline, shard: Shard::WHOLE };
    silt_layers::synthesize_manifest(&objects, name, START, SYNTHESIZED_BYTES).await?;

    let options = silt_layers::Options::new(directory.path().join("cache"));
    let store = Store::new(objects, Arc::new(silt_postgres::Replayer), options)?;
    let started = Instant::now();
    let _shard = store.timeline(name, Origin::Image(store.image(image).await?)).await?;
    Ok(started.elapsed())
}

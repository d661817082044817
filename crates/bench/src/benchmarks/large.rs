//! A sharded tenant that is far larger than the page servers' caches, and the metadata of a far
//! larger one still. The caches are the cluster's to set.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_api::{CreateTenant, NodeRole};
use silt_base::{ImageId, Key, Lsn, Result, TenantId, TimelineId, parse_size};
use silt_layers::{ImageWriter, Origin, Store, TimelineName};

use crate::application::Documents;
use crate::harness::{Branch, Cluster, Report, Samples, choose_seed, milliseconds, progress};

const TABLES: u64 = 4;
const CACHE_SHARE_GOAL: f64 = 0.1;
const SYNTHESIZED_BYTES: u64 = 2 << 40;
const OPEN_GOAL_MS: f64 = 1000.0;
const MEBIBYTE: f64 = (1 << 20) as f64;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// How much data is loaded
    #[arg(long, default_value = "20GiB", value_parser = parse_size)]
    size: u64,
    /// How many shards it is striped over
    #[arg(long, default_value_t = 4)]
    shards: u8,
    /// Selects of a random row
    #[arg(long, default_value_t = 5000)]
    selects: usize,
    /// Fixes the data [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let random = &mut SmallRng::seed_from_u64(choose_seed(options.seed));
    let request = CreateTenant { shards: Some(options.shards), ..CreateTenant::named("large") };
    let main = cluster.create_tenant(request).await?;
    let mut report = Report::new("large");

    progress(format_args!("loading {:.0} MiB", options.size as f64 / MEBIBYTE));
    let started = Instant::now();
    let tables = Documents::load_many(&main.url, TABLES, options.size, random).await?;
    let size = main.connect().await?.number("select pg_database_size(current_database())").await?;
    let speed = |since: Instant| size as f64 / MEBIBYTE / since.elapsed().as_secs_f64();
    main.stop_compute().await?;
    main.upload().await?;
    report.figure("database_bytes", size as f64);
    report.figure("load_and_upload_mib_per_second", speed(started));
    report.figure("stored_bytes_per_live_byte", main.stored_bytes().await? / size as f64);

    progress("reading it back on a new compute, with empty caches");
    cluster.api.evict(&main.tenant).await?;
    let selects = select_at_random(&main, &tables, options.selects, random).await?;
    report.distribution("select_ms", "a random row", selects);
    let started = Instant::now();
    try_join_all(tables.iter().map(|table| table.check_every_row(&main.url))).await?;
    report.figure("scan_mib_per_second", speed(started));

    report_limits(cluster, size, &mut report).await?;
    let open_time = milliseconds(open_synthesized_shard().await?);
    report.goal("open_a_synthesized_2_tb_shard_ms", open_time, OPEN_GOAL_MS);
    Ok(report)
}

async fn select_at_random(
    branch: &Branch,
    tables: &[Documents],
    count: usize,
    random: &mut impl Rng,
) -> Result<Samples> {
    let (session, mut times) = (branch.connect().await?, Vec::new());
    for table in tables.iter().cycle().take(count) {
        times.push(table.select(&session, random.random_range(0..table.rows())).await?);
    }
    Ok(Samples::of_durations(times))
}

async fn report_limits(cluster: &Cluster, size: u64, report: &mut Report) -> Result<()> {
    let nodes = cluster.api.nodes().await?;
    let figures = |name: &'static str| {
        let servers = nodes.iter().filter(|node| node.role == NodeRole::Pageserver);
        servers.filter_map(move |node| node.load.get(name).copied())
    };
    let caches: u64 = figures("cache_limit_bytes").sum();
    report.goal("all_caches_over_data", caches as f64 / size as f64, CACHE_SHARE_GOAL);
    let peak = cluster.peak_memory(NodeRole::Pageserver);
    if let Some((peak, limit)) = peak.zip(figures("memory_limit_bytes").max()) {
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
    let mut writer = ImageWriter::new(objects.clone(), image);
    writer.put(Key::MIN, &[]).await?;
    writer.finish(START).await?;
    let (tenant, timeline) = (TenantId::generate(), TimelineId::generate());
    let name = TimelineName::whole(tenant, timeline);
    silt_layers::synthesize_manifest(&objects, name, START, SYNTHESIZED_BYTES).await?;

    let options = silt_layers::Options::new(directory.path().join("cache"));
    let store = Store::new(objects, Arc::new(silt_postgres::Replayer), options)?;
    let started = Instant::now();
    let _shard = store.timeline(name, Origin::Image(store.image(image).await?)).await?;
    Ok(started.elapsed())
}

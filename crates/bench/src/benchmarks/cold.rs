//! Key selects and a full scan on a compute that has just started, against a stock Postgres that
//! has just been restarted.
//!
//! Both have empty buffers. Stock's files are in the kernel's cache, and Silt's layers on the page
//! servers. Each measurement has a table of its own, which only the compute that loaded it has
//! touched, so that none finds another's pages in the compute host's cache. A second new fork then
//! does the same, and finds them there.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_api::CreateTenant;
use silt_base::{Result, parse_size};

use crate::application::Documents;
use crate::harness::{
    Branch, Cluster, Report, Samples, Session, StockOptions, StockPostgres, Zipf, choose_seed,
    milliseconds, progress,
};

const FROM_PAGE_SERVERS_GOAL: f64 = 2.0;
const ON_HOST_GOAL: f64 = 1.1;
/// Mild, so that most selects are the first of their page.
const SKEW: f64 = 0.5;
/// A prime that scatters the popular rows over the table.
const SCATTER: u64 = 2_654_435_761;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The size of each table; the default is that of pgbench's at scale 50
    #[arg(long, default_value = "750MB", value_parser = parse_size)]
    size: u64,
    /// Selects in each turn
    #[arg(long, default_value_t = 5000)]
    selects: usize,
    /// How many turns each side has, each with new data
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Fixes the data and the keys [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    pub(super) stock: StockOptions,
}

/// What one side measured.
#[derive(Default)]
struct Times {
    selects: Vec<Duration>,
    mean_select_ms: Vec<f64>,
    scan_ms: Vec<f64>,
}

#[derive(Default)]
struct Sides {
    /// The first fork, whose pages come from page servers.
    silt: Times,
    /// The second fork.
    on_host: Times,
    stock: Times,
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let random = &mut SmallRng::seed_from_u64(choose_seed(options.seed));
    let mut sides = Sides::default();
    for round in 1..=options.rounds {
        progress(format_args!("round {round}: loading {} MB four times", options.size / 1_000_000));
        let main = cluster.create_tenant(CreateTenant::named(format!("cold-{round}"))).await?;
        take_turns(&main, &options, random, &mut sides).await?;
        cluster.api.remove_tenant(&main.tenant, true).await?;
    }

    let mut report = Report::new("cold");
    let mut medians = |side: &str, times: Times| {
        report.distribution("select_ms", side, Samples::of_durations(times.selects));
        let select = report.rounds(&format!("{side}_mean_select_ms"), &times.mean_select_ms);
        (select, report.rounds(&format!("{side}_scan_ms"), &times.scan_ms))
    };
    let (silt, stock) = (medians("silt", sides.silt), medians("stock", sides.stock));
    let on_host = medians("on_host", sides.on_host);
    report.goal("select_over_stock", silt.0 / stock.0, FROM_PAGE_SERVERS_GOAL);
    report.goal("scan_over_stock", silt.1 / stock.1, FROM_PAGE_SERVERS_GOAL);
    report.goal("select_on_host_over_stock", on_host.0 / stock.0, ON_HOST_GOAL);
    report.goal("scan_on_host_over_stock", on_host.1 / stock.1, ON_HOST_GOAL);
    Ok(report)
}

async fn take_turns(
    main: &Branch,
    options: &Options,
    random: &mut impl Rng,
    Sides { silt, on_host, stock }: &mut Sides,
) -> Result<()> {
    let buffers = main.connect_as_admin().await?.text("show shared_buffers").await?;
    let mut server =
        StockPostgres::create(&options.stock, &[&format!("shared_buffers={buffers}")]).await?;
    let stock_url = server.url("postgres");
    let load = async |table: Documents, url| {
        let table = table.load(url, options.size).await?;
        table.vacuum(url).await.map(|()| table)
    };
    let load_twice = async |table: Documents| {
        tokio::try_join!(load(table.clone(), &main.url), load(table, &stock_url))
    };
    let (ours, theirs) = load_twice(Documents::new("selected", random)).await?;
    let (ours_to_scan, theirs_to_scan) = load_twice(Documents::new("scanned", random)).await?;
    main.stop_compute().await?;
    main.upload().await?;
    server.stop()?;
    rustix::fs::sync();

    let rows = ours.rows().min(theirs.rows());
    let ranks = Zipf::new(rows as usize, SKEW);
    let ids: Vec<u64> =
        (0..options.selects).map(|_| ranks.choose(random) as u64 * SCATTER % rows).collect();

    for side in [&mut *silt, &mut *on_host] {
        let fork = main.fork("selects", None).await?;
        side.select(&ours, &fork.connect().await?, &ids).await?;
        fork.delete().await?;
    }
    stock.select(&theirs, &server.start().await?, &ids).await?;
    server.stop()?;
    for side in [silt, on_host] {
        let fork = main.fork("scan", None).await?;
        side.scan_ms.push(milliseconds(ours_to_scan.scan(&fork.connect().await?).await?));
        ours_to_scan.check_every_row(&fork.url).await?;
        fork.delete().await?;
    }
    stock.scan_ms.push(milliseconds(theirs_to_scan.scan(&server.start().await?).await?));
    Ok(())
}

impl Times {
    async fn select(&mut self, table: &Documents, session: &Session, ids: &[u64]) -> Result<()> {
        let mut total = Duration::ZERO;
        for &id in ids {
            let time = table.select(session, id).await?;
            self.selects.push(time);
            total += time;
        }
        self.mean_select_ms.push(milliseconds(total) / ids.len() as f64);
        Ok(())
    }
}

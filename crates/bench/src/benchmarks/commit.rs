//! pgbench's TPC-B on Silt, directly and through a forwarder, on stock Postgres alone, and on stock
//! Postgres with two synchronous standbys of which one must answer. The four take turns. Then Silt
//! and one stock server do the same with selects only, and with connecting.

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_api::CreateTenant;
use silt_base::{Context, Result};
use silt_forwarder::Forwarder;

use crate::application::pgbench::{self, Transaction};
use crate::harness::{
    Cluster, Report, Samples, Session, StockOptions, StockPostgres, choose_seed, progress,
};

const ALONE_GOAL: f64 = 0.9;
const STANDBYS_GOAL: f64 = 1.0;
/// Lower, since each of Silt's statements also waits for a round that confirms its term.
const FAR_STANDBYS_GOAL: f64 = 0.7;
/// Each direct select waits for such a round too.
const SELECT_ONLY_GOAL: f64 = 0.45;
/// A forwarder hides that round behind the network's round trip, so these are goals only at a distance.
const FAR_FORWARDED_GOAL: f64 = 0.9;
const FAR_FORWARDED_CONNECT_GOAL: f64 = 1.0;
const CONNECT_GOAL: f64 = 1.2;
const SIDES: [&str; 3] = ["forwarded", "silt", "stock"];
const CONNECTIONS_PER_TURN_SECOND: u32 = 10;
const WARM_UP_SECONDS: u32 = 2;
const STANDBY_POLL: Duration = Duration::from_millis(10);
const IN_QUORUM: &str = "select count(*) from pg_stat_replication where sync_state = 'quorum'";

#[derive(Debug, clap::Args)]
pub struct Options {
    /// pgbench's scale, at 15 MB each
    #[arg(long, default_value_t = 50)]
    scale: u32,
    /// The numbers of clients to measure
    #[arg(long, default_value = "1,16", value_delimiter = ',')]
    clients: Vec<u32>,
    /// The length of each turn
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// How many turns each server has with each number of clients
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Fixes the transactions [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// A superuser's URL of a stock Postgres with two synchronous standbys, to use instead of
    /// local ones. Put them as far from it as the acceptors are from the compute host. Selects and
    /// connections are then compared with it too
    #[arg(long, env = "SILT_REPLICATED_URL", hide_env_values = true)]
    replicated_url: Option<String>,
    #[command(flatten)]
    stock: StockOptions,
}

struct Server {
    name: &'static str,
    url: String,
    transactions: u64,
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let random = &mut SmallRng::seed_from_u64(choose_seed(options.seed));
    let main = cluster.create_tenant(CreateTenant::named("commit")).await?;
    let buffers = main.connect_as_admin().await?.text("show shared_buffers").await?;
    // Silt logs no whole pages, and a stock Postgres would after every checkpoint. So that short
    // turns do not measure mostly that, it is spared them too.
    let buffers = format!("shared_buffers={buffers}");
    let settings = [&buffers, "max_wal_size=16GB", "full_page_writes=off"];
    let alone = StockPostgres::create(&options.stock, &settings).await?;
    let (primary, replicated_url) = match &options.replicated_url {
        Some(url) => (None, check_replication(url).await.map(|()| url.clone())?),
        None => {
            let primary = StockPostgres::create(&options.stock, &settings).await?;
            let url = primary.url("postgres");
            (Some(primary), url)
        }
    };
    let forwarder = Forwarder::start(&main.url, silt_forwarder::Options::default()).await?;
    let mut servers = [
        ("forwarded", forwarder.url().to_owned()),
        ("silt", main.url.clone()),
        ("stock", alone.url("postgres")),
        ("standbys", replicated_url),
    ]
    .map(|(name, url)| Server { name, url, transactions: 0 });

    progress(format_args!("loading scale {} three times", options.scale));
    for server in &servers[1..] {
        pgbench::initialize(&options.stock, &server.url, options.scale).await?;
    }
    let _standbys = match &primary {
        Some(primary) => Some(synchronous_standbys(primary, &options.stock).await?),
        None => None,
    };
    main.upload().await?;
    // No side is to pay for writing back another's load.
    rustix::fs::sync();

    let mut report = Report::new("commit");
    for &clients in &options.clients {
        compare(&mut servers, &options, clients, random, &mut report).await?;
    }

    let [forwarded, silt, stock, standbys] = &mut servers;
    let stock = if options.is_far() { standbys } else { stock };
    let urls = [&forwarded.url, &silt.url, &stock.url].map(String::as_str);
    for &clients in &options.clients {
        compare_selects(urls, &options, clients, random, &mut report).await?;
    }
    alone.use_scram().await?;
    compare_connections(&forwarder, [urls[1], urls[2]], &options, &mut report).await?;
    if let Some(why) = forwarder.statistics().slow_because {
        progress(format_args!("some forwarded statements took a second round trip: {why}"));
    }

    progress("checking every balance, on a new compute");
    main.stop_compute().await?;
    silt.transactions += forwarded.transactions;
    for Server { name, url, transactions } in servers.into_iter().skip(1) {
        pgbench::check(&Session::connect(&url).await?, transactions).await.context(name)?;
    }
    Ok(report)
}

/// Lets the servers take turns with one number of clients.
async fn compare(
    servers: &mut [Server; 4],
    options: &Options,
    clients: u32,
    random: &mut SmallRng,
    report: &mut Report,
) -> Result<()> {
    progress(format_args!("{clients} clients"));
    let mut speeds = servers.each_ref().map(|_| Vec::new());
    for server in &mut *servers {
        server
            .turn(options, clients, WARM_UP_SECONDS.min(options.seconds), random.random())
            .await?;
    }
    for _ in 0..options.rounds {
        // Two sides share a compute, so with one seed the second would find its pages cached.
        for (server, speeds) in servers.iter_mut().zip(&mut speeds) {
            speeds.push(server.turn(options, clients, options.seconds, random.random()).await?);
        }
    }
    let [forwarded, silt, stock, standbys] = std::array::from_fn(|side| {
        report.rounds(&format!("{}_tps_with_{clients}", servers[side].name), &speeds[side])
    });
    report.goal_at_least(format!("over_stock_with_{clients}"), silt / stock, ALONE_GOAL);
    let goal = if options.is_far() { FAR_STANDBYS_GOAL } else { STANDBYS_GOAL };
    report.goal_at_least(format!("over_standbys_with_{clients}"), silt / standbys, goal);
    report_forwarded(
        report,
        options,
        format!("over_standbys_with_{clients}"),
        forwarded / standbys,
    );
    Ok(())
}

fn report_forwarded(report: &mut Report, options: &Options, name: String, over_stock: f64) {
    match options.is_far() {
        true => report.goal_at_least(format!("forwarded_{name}"), over_stock, FAR_FORWARDED_GOAL),
        false => report.figure(format!("forwarded_{name}"), over_stock),
    }
}

/// `urls` are the forwarder's, Silt's and stock Postgres's.
async fn compare_selects(
    urls: [&str; 3],
    options: &Options,
    clients: u32,
    random: &mut SmallRng,
    report: &mut Report,
) -> Result<()> {
    progress(format_args!("selects only, {clients} clients"));
    let mut speeds = urls.map(|_| Vec::new());
    for _ in 0..options.rounds {
        for (url, speeds) in urls.iter().zip(&mut speeds) {
            let (seed, kind) = (random.random(), Transaction::SelectOnly);
            let done =
                pgbench::run(&options.stock, url, kind, clients, options.seconds, seed).await?;
            speeds.push(done.per_second);
        }
    }
    let [forwarded, silt, stock] = std::array::from_fn(|side| {
        report.rounds(&format!("{}_selects_with_{clients}", SIDES[side]), &speeds[side])
    });
    let name = format!("selects_over_stock_with_{clients}");
    report.goal_at_least(name.clone(), silt / stock, SELECT_ONLY_GOAL);
    report_forwarded(report, options, name, forwarded / stock);
    Ok(())
}

/// Times a connection and `select 1`. Every side checks the password with SCRAM.
async fn compare_connections(
    forwarder: &Forwarder,
    [silt, stock]: [&str; 2],
    options: &Options,
    report: &mut Report,
) -> Result<()> {
    let mut times = SIDES.map(|_| Vec::new());
    for _ in 0..options.rounds * options.seconds * CONNECTIONS_PER_TURN_SECOND {
        for (url, times) in [None, Some(silt), Some(stock)].into_iter().zip(&mut times) {
            let started = Instant::now();
            let session = match url {
                Some(url) => Session::connect(url).await?,
                None => Session::connect_through(forwarder).await?,
            };
            session.expect("select 1", "1").await?;
            times.push(started.elapsed());
        }
    }
    let times = times.map(Samples::of_durations);
    let [forwarded, silt, stock] = times.each_ref().map(Samples::median);
    report.goal("connect_over_stock", silt / stock, CONNECT_GOAL);
    let (name, over_stock) = ("forwarded_connect_over_stock", forwarded / stock);
    match options.is_far() {
        true => report.goal(name, over_stock, FAR_FORWARDED_CONNECT_GOAL),
        false => report.figure(name, over_stock),
    }
    for (side, times) in SIDES.into_iter().zip(times) {
        report.distribution("connect_and_select_ms", side, times);
    }
    Ok(())
}

impl Options {
    fn is_far(&self) -> bool {
        self.replicated_url.is_some()
    }
}

impl Server {
    /// Returns the transactions a second.
    async fn turn(&mut self, with: &Options, clients: u32, seconds: u32, seed: u32) -> Result<f64> {
        let done =
            pgbench::run(&with.stock, &self.url, Transaction::TpcB, clients, seconds, seed).await?;
        self.transactions += done.transactions;
        Ok(done.per_second)
    }
}

pub(super) async fn check_replication(url: &str) -> Result<()> {
    let session = Session::connect(url).await?;
    session.expect(IN_QUORUM, "2").await.context("count the synchronous standbys")
}

pub(super) async fn synchronous_standbys(
    primary: &StockPostgres,
    options: &StockOptions,
) -> Result<[StockPostgres; 2]> {
    let standbys = [primary.standby(options).await?, primary.standby(options).await?];
    let session = primary.connect("postgres").await?;
    session.text("alter system set synchronous_standby_names = 'any 1 (*)'").await?;
    session.text("select pg_reload_conf()").await?;
    while session.number(IN_QUORUM).await? < standbys.len() as u64 {
        tokio::time::sleep(STANDBY_POLL).await;
    }
    Ok(standbys)
}

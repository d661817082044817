//! Random pages from a page server, against a bare TCP server that holds the same pages in memory.
//!
//! Each client has a connection of its own and one request in flight, and compares every page that
//! it gets with the one that Postgres showed.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use silt_api::CreateTenant;
use silt_base::{Error, Key, Lsn, Result, parse_size};
use silt_page_client::PageClient;
use silt_postgres::page::PAGE_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::task::AbortOnDropHandle;

use crate::application::Documents;
use crate::harness::{Branch, Cluster, Report, Samples, Zipf, choose_seed, progress, sql_error};

const GOAL: f64 = 0.6;
const SKEW: f64 = 0.7;
/// Draws are made beforehand, so that the clients do little but read.
const DRAWS: usize = 1 << 20;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The size of the table that is read
    #[arg(long, default_value = "200MB", value_parser = parse_size)]
    size: u64,
    /// How many clients read at once
    #[arg(long, default_value_t = 16)]
    clients: usize,
    /// The length of each turn
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    turn: Duration,
    /// How many turns each side has, after one to warm up
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Fixes the data and the pages that are read [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

/// A table's pages at one position.
struct Table {
    first_key: Key,
    at: Lsn,
    pages: Vec<Vec<u8>>,
    /// Block numbers, some far more often than others.
    draws: Vec<u32>,
}

enum Source {
    PageServer(PageClient),
    Bare { socket: TcpStream, page: Vec<u8> },
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let random = &mut SmallRng::seed_from_u64(choose_seed(options.seed));
    let main = cluster.create_tenant(CreateTenant::named("pages")).await?;
    progress(format_args!("loading {} MB", options.size / 1_000_000));
    let table = Arc::new(Table::load(&main, options.size, random).await?);
    let insider = cluster.insider(&main).await?;

    let mut sides = [Vec::new(), Vec::new()];
    for _ in 0..options.clients {
        sides[0].push(Source::PageServer(insider.compute()?));
        let socket = TcpStream::connect(serve_one_client(table.clone())?).await?;
        socket.set_nodelay(true)?;
        sides[1].push(Source::Bare { socket, page: vec![0; PAGE_BYTES] });
    }

    progress("reading");
    let mut measured = [(Vec::new(), Vec::new()), (Vec::new(), Vec::new())];
    for round in 0..=options.rounds {
        for (sources, (speeds, times)) in sides.iter_mut().zip(&mut measured) {
            let started = Instant::now();
            let reads = take_turn(sources, &table, started + options.turn, random).await?;
            if round > 0 {
                speeds.push(reads.len() as f64 / started.elapsed().as_secs_f64());
                times.extend(reads);
            }
        }
    }

    let mut report = Report::new("pages");
    let mut median = |side: &str, (speeds, times): (Vec<f64>, Vec<Duration>)| {
        report.distribution("read_ms", side, Samples::of_durations(times));
        report.rounds(&format!("{side}_pages_per_second"), &speeds)
    };
    let [silt, bare] = measured;
    let ratio = median("silt", silt) / median("bare", bare);
    report.goal_at_least("over_bare_tcp", ratio, GOAL);
    Ok(report)
}

impl Table {
    /// Takes the pages from a new compute, on which it then checks every row.
    async fn load(main: &Branch, bytes: u64, random: &mut impl Rng) -> Result<Self> {
        const KEY: &str = "select '1663/' || oid || '/' || pg_relation_filenode('documents')
            || '/main/0' from pg_database where datname = current_database()";
        const PAGES: &str = "select get_raw_page('documents', block)
            from generate_series(0, pg_relation_size('documents') / 8192 - 1) block order by block";
        let documents = Documents::new("documents", random).load(&main.url, bytes).await?;
        documents.vacuum(&main.url).await?;
        main.connect_as_admin().await?.text("create extension pageinspect").await?;
        main.stop_compute().await?;
        main.upload().await?;
        let at = main.head().await?;

        let session = main.connect_as_admin().await?;
        let first_key = silt_postgres::key::parse(&session.text(KEY).await?)?;
        let rows = session.client().query(PAGES, &[]).await.map_err(sql_error)?;
        let pages: Vec<Vec<u8>> = rows.iter().map(|row| row.get(0)).collect();
        documents.check_every_row(&main.url).await?;
        main.stop_compute().await?;

        let mut by_rank: Vec<u32> = (0..pages.len() as u32).collect();
        by_rank.shuffle(random);
        let ranks = Zipf::new(pages.len(), SKEW);
        let draws = (0..DRAWS).map(|_| by_rank[ranks.choose(random)]).collect();
        Ok(Self { first_key, at, pages, draws })
    }
}

/// Returns how long each read took.
async fn take_turn(
    sources: &mut Vec<Source>,
    table: &Arc<Table>,
    end: Instant,
    random: &mut impl Rng,
) -> Result<Vec<Duration>> {
    let clients = sources.drain(..).map(|source| {
        let reading = source.read_until(table.clone(), random.random_range(0..DRAWS), end);
        AbortOnDropHandle::new(tokio::spawn(reading))
    });
    let mut all = Vec::new();
    for finished in try_join_all(clients).await.map_err(Error::internal)? {
        let (source, times) = finished?;
        sources.push(source);
        all.extend(times);
    }
    Ok(all)
}

impl Source {
    async fn read_until(
        mut self,
        table: Arc<Table>,
        first_draw: usize,
        end: Instant,
    ) -> Result<(Self, Vec<Duration>)> {
        let (mut times, mut started) = (Vec::new(), Instant::now());
        while started < end {
            let block = table.draws[(first_draw + times.len()) % DRAWS];
            if !self.serves_right(&table, block).await? {
                return Err(Error::damaged(format_args!("block {block} is wrong")));
            }
            let now = Instant::now();
            times.push(now - std::mem::replace(&mut started, now));
        }
        Ok((self, times))
    }

    async fn serves_right(&mut self, table: &Table, block: u32) -> Result<bool> {
        let expected = table.pages[block as usize].as_slice();
        match self {
            Self::PageServer(client) => {
                let page = client.get(Key { block, ..table.first_key }, table.at).await?;
                Ok(page.value.as_deref() == Some(expected))
            }
            Self::Bare { socket, page } => {
                socket.write_u32(block).await?;
                socket.read_exact(page).await?;
                Ok(page == expected)
            }
        }
    }
}

/// Starts a thread that answers each block number with that page, until its client hangs up.
fn serve_one_client(table: Arc<Table>) -> Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let address = listener.local_addr()?;
    std::thread::spawn(move || -> std::io::Result<()> {
        let (mut socket, _) = listener.accept()?;
        socket.set_nodelay(true)?;
        let mut block = [0; size_of::<u32>()];
        loop {
            socket.read_exact(&mut block)?;
            socket.write_all(&table.pages[u32::from_be_bytes(block) as usize])?;
        }
    });
    Ok(address)
}

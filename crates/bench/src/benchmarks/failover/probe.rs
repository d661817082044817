//! An awake tenant that commits single rows, and reads pages that its Postgres has never had.

use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use silt_api::CreateTenant;
use silt_base::Result;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::harness::{Branch, Cluster, Session};

const COMMIT_PAUSE: Duration = Duration::from_millis(10);
const READ_PAUSE: Duration = Duration::from_millis(200);
/// The table has this many pages for each that will be read, so that reading ahead helps less.
const PAGES_PER_READ: u64 = 4;

pub struct Probe {
    branch: Branch,
    pages: u64,
}

#[derive(Clone, Copy)]
pub struct Timing {
    pub ended: Instant,
    pub took: Duration,
}

pub struct Record {
    pub commits: Vec<Timing>,
    pub reads: Vec<Timing>,
}

impl Probe {
    /// Makes enough pages to be read for `duration`.
    pub async fn prepare(cluster: &Cluster, number: usize, duration: Duration) -> Result<Self> {
        let branch = cluster.create_tenant(CreateTenant::named(format!("probe-{number}"))).await?;
        let pages = PAGES_PER_READ * (1 + duration.div_duration_f64(READ_PAUSE) as u64);
        // Two such rows do not fit in a tenth of a page.
        let schema = format!(
            "create table commits (n bigint);
             create table pages (n bigint, filler text)
                 with (fillfactor = 10, autovacuum_enabled = off);
             insert into pages select n, repeat(md5(n::text), 20) from generate_series(0, {pages}) n"
        );
        branch.connect().await?.text(&schema).await?;
        branch.stop_compute().await?;
        Ok(Self { branch, pages })
    }

    /// Fails at the first query that fails or is wrong.
    pub async fn watch(&self, is_over: &CancellationToken) -> Result<Record> {
        let (commits, reads) = tokio::try_join!(self.commit(is_over), self.read(is_over))?;
        Ok(Record { commits, reads })
    }

    async fn commit(&self, is_over: &CancellationToken) -> Result<Vec<Timing>> {
        let (session, mut timings) = (self.branch.connect().await?, Vec::new());
        while !is_over.is_cancelled() {
            let insert = format!("insert into commits values ({})", timings.len() + 1);
            timings.push(time(&session, &insert, "").await?);
            sleep(COMMIT_PAUSE).await;
        }
        Ok(timings)
    }

    async fn read(&self, is_over: &CancellationToken) -> Result<Vec<Timing>> {
        let (session, mut timings) = (self.branch.connect().await?, Vec::new());
        let mut pages = Vec::from_iter(0..self.pages);
        pages.shuffle(&mut rand::rng());
        for page in pages.into_iter().cycle().take_while(|_| !is_over.is_cancelled()) {
            let select = format!(
                "select n from pages where ctid = '({page},1)' and filler = repeat(md5(n::text), 20)"
            );
            timings.push(time(&session, &select, &page.to_string()).await?);
            sleep(READ_PAUSE).await;
        }
        Ok(timings)
    }

    /// Asks a new compute, which knows only what storage tells it.
    pub async fn check(&self, record: &Record) -> Result<()> {
        self.branch.stop_compute().await?;
        let (session, count) = (self.branch.connect().await?, record.commits.len());
        let select = "select count(distinct n), coalesce(max(n), 0) from commits";
        time(&session, select, &format!("{count}|{count}")).await.map(drop)
    }
}

async fn time(session: &Session, sql: &str, expected: &str) -> Result<Timing> {
    let began = Instant::now();
    session.expect(sql, expected).await?;
    Ok(Timing { ended: Instant::now(), took: began.elapsed() })
}

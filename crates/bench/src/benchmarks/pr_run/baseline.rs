//! What each run's SQL takes on a running, warm, stock Postgres.
//!
//! The comparison favours stock Postgres. It has the machine to itself, has every page in its
//! buffers, is not charged for the connection, and holds the tenant's first rows, without the dead
//! ones that a primary leaves behind. Each run needs a copy of its tenant, so a large tenant is
//! replaced by a smaller [stand-in](super::plan::PlannedTenant::on_stock).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use silt_base::{Context, Error, Result};

use super::Options;
use super::plan::{Plan, PlannedRun, PlannedTenant};
use crate::application::{History, Outcome};
use crate::harness::{Session, StockPostgres};

const SETTINGS: [&str; 2] = ["shared_buffers=1GB", "max_wal_size=4GB"];
const WARM_EVERY_PAGE: &str = "select sum(pg_prewarm(oid)) from pg_class
    where relkind in ('r', 'i', 't') and not relisshared";

/// A stock server, in which this benchmark's databases have a prefix of their own.
struct Server {
    url: String,
    prefix: String,
}

/// The time of each of the plan's runs, in order.
pub async fn time(options: &Options, plan: &Plan) -> Result<Vec<Duration>> {
    time_some(options, plan, plan.runs.clone()).await
}

/// The same, but zero for each run that is not among `runs`.
pub async fn time_some(
    options: &Options,
    plan: &Plan,
    mut runs: Vec<Arc<PlannedRun>>,
) -> Result<Vec<Duration>> {
    let (_local, url) = match &options.stock_url {
        Some(url) => (None, url.clone()),
        None => {
            let local = StockPostgres::create(&options.stock, &SETTINGS).await?;
            let url = local.url("postgres");
            (Some(local), url)
        }
    };
    let server = Server { url, prefix: format!("bench_{:08x}_", rand::random::<u32>()) };
    runs.sort_by_key(|run| run.tenant);

    let (mut times, mut loaded) = (vec![Duration::ZERO; plan.runs.len()], BTreeSet::new());
    for batch in runs.chunks(options.stock_at_once.into()) {
        let needed = BTreeSet::from_iter(batch.iter().map(|run| run.tenant));
        server.drop_all("tenant", loaded.difference(&needed).copied()).await?;
        let load = |&rank: &usize| server.load(rank, plan.tenants[rank].on_stock());
        try_join_all(needed.difference(&loaded).map(load)).await?;
        loaded = needed;
        for (run, time) in batch.iter().zip(server.time(plan, batch).await?) {
            times[run.number] = time;
        }
    }
    server.drop_all("tenant", loaded.into_iter()).await?;
    Ok(times)
}

impl Server {
    async fn load(&self, rank: usize, tenant: &PlannedTenant) -> Result<()> {
        self.command(&format!("create database {}tenant{rank}", self.prefix)).await?;
        let session = self.connect("tenant", rank).await?;
        session.text("create extension pg_prewarm").await?;
        tenant.load(&session).await
    }

    /// Nothing is being copied or dropped while a script is timed.
    async fn time(&self, plan: &Plan, batch: &[Arc<PlannedRun>]) -> Result<Vec<Duration>> {
        let sessions = try_join_all(batch.iter().map(|run| self.prepare(plan, run))).await?;
        let scripts = batch.iter().zip(&sessions).map(|(run, it)| run.script_on_stock().run(it));
        let outcomes = try_join_all(scripts).await.context("on stock Postgres")?;
        drop(sessions);
        self.drop_all("run", batch.iter().map(|run| run.number)).await?;
        let check = |(run, outcome): (&Arc<PlannedRun>, Outcome)| {
            check(plan, run, &outcome).map(|()| outcome.migration_time + outcome.tests_time)
        };
        batch.iter().zip(outcomes).map(check).collect()
    }

    /// Returns a new session on a warm copy of what `run` starts from.
    async fn prepare(&self, plan: &Plan, run: &PlannedRun) -> Result<Session> {
        let (prefix, PlannedRun { number, tenant, .. }) = (&self.prefix, run);
        let copy = format!("create database {prefix}run{number} template {prefix}tenant{tenant}");
        self.command(&copy).await?;
        let preparing = self.connect("run", *number).await?;
        for earlier in &plan.tenants[*tenant].on_stock().stack[..run.depth] {
            earlier.run(&preparing).await?;
        }
        preparing.text(WARM_EVERY_PAGE).await?;
        preparing.another().await
    }

    async fn drop_all(&self, kind: &str, numbers: impl Iterator<Item = usize>) -> Result<()> {
        let drop_one = async |number| {
            self.command(&format!("drop database {}{kind}{number} with (force)", self.prefix)).await
        };
        try_join_all(numbers.map(drop_one)).await.map(drop)
    }

    async fn command(&self, sql: &str) -> Result<()> {
        Session::connect(&self.url).await?.text(sql).await.map(drop)
    }

    async fn connect(&self, kind: &str, number: usize) -> Result<Session> {
        let mut url = reqwest::Url::parse(&self.url).map_err(Error::invalid)?;
        url.set_path(&format!("{}{kind}{number}", self.prefix));
        Session::connect(url.as_str()).await
    }
}

/// Checks what stock Postgres answered to `run`. No primary has written there.
pub fn check(plan: &Plan, run: &PlannedRun, outcome: &Outcome) -> Result<()> {
    let tenant = plan.tenants[run.tenant].on_stock();
    let model = tenant.model(&History::default(), outcome.moment, run.depth);
    run.script_on_stock().check(outcome, model).context("on stock Postgres")
}

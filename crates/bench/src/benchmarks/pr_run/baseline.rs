//! What each run's SQL takes on a running, warm, stock Postgres.
//!
//! It is timed when the run is due, so that both meet the same machines and network, and once more
//! straight after. One time held against the other is the benchmark's own noise.
//!
//! The comparison favours stock Postgres. It has every page in its buffers, is not charged for
//! connections, and holds the tenant's first rows, without the dead ones that a primary leaves
//! behind. Each timing needs a copy of its tenant, so a large tenant is replaced by a smaller
//! [stand-in](super::plan::PlannedTenant::on_stock). Copies are files in memory, made without WAL,
//! since writing them would slow every commit on that disk. Stock's own WAL is on the disk.

use std::collections::BTreeSet;
use std::os::unix::fs::{MetadataExt, chown};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use silt_base::{Context, Error, Result};
use tempfile::TempDir;
use tokio::time::sleep_until;
use tokio_util::task::AbortOnDropHandle;

use super::Options;
use super::plan::{Plan, PlannedRun, PlannedTenant};
use crate::application::{History, Outcome};
use crate::harness::{Session, StockPostgres};

/// How long before a run is due its copy is begun.
pub const LEAD: Duration = Duration::from_secs(2);
/// `scripts/bench-cluster.sh` has the same. Each copy forces checkpoints, after which a run would
/// write whole pages and new segments of WAL, as it would not on a server that had been running.
const SETTINGS: [&str; 4] =
    ["shared_buffers=2GB", "min_wal_size=1GB", "full_page_writes=off", "autovacuum=off"];
const LOCAL_TABLESPACE: &str = "memory";
const LOADS_AT_ONCE: usize = 8;
const WARM_EVERY_PAGE: &str = "select sum(pg_prewarm(oid)) from pg_class
    where relkind in ('r', 'i', 't') and not relisshared";

/// A stock server, in which this benchmark's databases have a prefix of their own.
pub struct Baseline {
    url: String,
    prefix: String,
    /// For copies, as a quoted identifier.
    tablespace: String,
    local: Option<(StockPostgres, TempDir)>,
}

/// One run on stock Postgres, twice.
pub struct Timed {
    outcomes: [Outcome; 2],
    lag: Duration,
}

/// The same, with its answers checked.
#[derive(Clone, Copy, Default)]
pub struct StockTimes {
    pub first: Duration,
    pub second: Duration,
    /// From when the run was due until the first began.
    pub lag: Duration,
}

impl Timed {
    pub fn check(&self, plan: &Plan, run: &PlannedRun) -> Result<StockTimes> {
        self.outcomes.iter().try_for_each(|outcome| check(plan, run, outcome))?;
        let [first, second] = self.outcomes.each_ref().map(|it| it.migration_time + it.tests_time);
        Ok(StockTimes { first, second, lag: self.lag })
    }
}

impl Baseline {
    pub async fn open(options: &Options) -> Result<Arc<Self>> {
        let (url, tablespace, local) = match &options.stock_url {
            Some(url) => (url.clone(), options.stock_tablespace.as_str(), None),
            None => {
                let local = start_local(options).await?;
                (local.0.url("postgres"), LOCAL_TABLESPACE, Some(local))
            }
        };
        let prefix = format!("bench_{:08x}_", rand::random::<u32>());
        let tablespace = format!("\"{}\"", tablespace.replace('"', "\"\""));
        Ok(Arc::new(Self { url, prefix, tablespace, local }))
    }

    /// Loads each tenant that has a run.
    pub async fn load(self: &Arc<Self>, plan: &Plan) -> Result<()> {
        let ranks = BTreeSet::from_iter(plan.runs.iter().map(|run| run.tenant));
        let loads = stream::iter(ranks).map(|rank| {
            let (this, tenant) = (Arc::clone(self), Arc::clone(&plan.tenants[rank]));
            in_own_task(async move {
                this.command(&format!("create database {}tenant{rank}", this.prefix)).await?;
                let session = this.connect(&format!("tenant{rank}")).await?;
                session.text("create extension pg_prewarm").await?;
                tenant.on_stock().load(&session).await
            })
        });
        loads.buffer_unordered(LOADS_AT_ONCE).try_collect::<()>().await?;
        self.command("checkpoint").await.map(drop)
    }

    /// Times the plan's runs: each when it is due after `start`, or without that as soon as it can.
    pub async fn time(
        self: &Arc<Self>,
        plan: &Plan,
        start: Option<Instant>,
        at_once: usize,
    ) -> Result<Vec<Timed>> {
        let timings = stream::iter(&plan.runs).map(|run| {
            let tenant = Arc::clone(&plan.tenants[run.tenant]);
            let (this, run) = (Arc::clone(self), Arc::clone(run));
            in_own_task(async move {
                let due = start.map(|start| start + run.due);
                let (first, began) = this.time_once(&tenant, &run, due).await?;
                let (second, _) = this.time_once(&tenant, &run, None).await?;
                let lag = began - due.unwrap_or(began);
                Ok((run.number, Timed { outcomes: [first, second], lag }))
            })
        });
        let mut timed: Vec<_> = timings.buffer_unordered(at_once).try_collect().await?;
        timed.sort_by_key(|(number, _)| *number);
        Ok(timed.into_iter().map(|(_, timed)| timed).collect())
    }

    /// Drops this benchmark's databases from a server that outlasts it.
    pub async fn close(&self) -> Result<()> {
        if self.local.is_some() {
            return Ok(());
        }
        let prefix = &self.prefix;
        let list = format!("select datname from pg_database where datname ^@ '{prefix}'");
        let names = self.command(&list).await?;
        let drops = stream::iter(names.lines()).map(|name| self.drop_database(name));
        drops.buffer_unordered(LOADS_AT_ONCE).try_collect().await
    }

    pub async fn session(&self) -> Result<Session> {
        Session::connect(&self.url).await
    }

    /// Runs the script on a new, warm copy of what `run` starts from, and says when it began.
    async fn time_once(
        &self,
        tenant: &PlannedTenant,
        run: &PlannedRun,
        due: Option<Instant>,
    ) -> Result<(Outcome, Instant)> {
        let due = due.unwrap_or_else(Instant::now);
        sleep_until((due - LEAD).into()).await;
        let (Self { prefix, tablespace, .. }, name) = (self, format!("run{}", run.number));
        self.command(&format!(
            "create database {prefix}{name} template {prefix}tenant{}
             strategy file_copy tablespace {tablespace}",
            run.tenant
        ))
        .await?;
        let preparing = self.connect(&name).await?;
        for earlier in &tenant.on_stock().stack[..run.depth] {
            earlier.run_at_once(&preparing).await?;
        }
        preparing.text(WARM_EVERY_PAGE).await?;
        let session = preparing.another().await?;
        drop(preparing);

        sleep_until(due.into()).await;
        let began = Instant::now();
        let outcome = run.script_on_stock().run(&session).await?;
        drop(session);
        self.drop_database(&format!("{prefix}{name}")).await?;
        Ok((outcome, began))
    }

    async fn drop_database(&self, name: &str) -> Result<()> {
        self.command(&format!("drop database {name} with (force)")).await.map(drop)
    }

    async fn command(&self, sql: &str) -> Result<String> {
        self.session().await?.text(sql).await
    }

    async fn connect(&self, name: &str) -> Result<Session> {
        let mut url = reqwest::Url::parse(&self.url).map_err(Error::invalid)?;
        url.set_path(&format!("{}{name}", self.prefix));
        Session::connect(url.as_str()).await
    }
}

async fn start_local(options: &Options) -> Result<(StockPostgres, TempDir)> {
    let memory = TempDir::new_in(&options.stock_memory_dir).context("--stock-memory-dir")?;
    let connections = format!("max_connections={}", options.stock_connections());
    let settings = [&SETTINGS[..], &[&connections]].concat();
    let stock = StockPostgres::create(&options.stock, &settings).await?;
    let owner = stock.server.data().metadata()?;
    chown(&memory, Some(owner.uid()), Some(owner.gid()))?;
    let location = memory.path().canonicalize()?.display().to_string().replace('\'', "''");
    let create = format!("create tablespace {LOCAL_TABLESPACE} location '{location}'");
    stock.connect("postgres").await?.text(&create).await?;
    Ok((stock, memory))
}

/// So that no timing waits for another's work in this process.
async fn in_own_task<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let ended = AbortOnDropHandle::new(tokio::spawn(work)).await;
    ended.map_err(Error::internal)?.context("on stock Postgres")
}

/// Checks what stock Postgres answered to `run`. No primary has written there.
pub fn check(plan: &Plan, run: &PlannedRun, outcome: &Outcome) -> Result<()> {
    let tenant = plan.tenants[run.tenant].on_stock();
    let model = tenant.model(&History::default(), outcome.moment, run.depth);
    run.script_on_stock().check(outcome, model).context("on stock Postgres")
}

//! The floor: each run on a freshly started stock Postgres, whose files are already copied and
//! cached, with the same arrivals. No primary runs beside it.
//!
//! There is no room for a copy for every run, so runs go in batches, and a queue that builds up in
//! one batch is gone in the next. That, and stand-ins for large tenants, make the floor lower.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use silt_base::{Error, Result};
use tokio_util::task::AbortOnDropHandle;

use super::baseline;
use super::plan::{Plan, PlannedRun, PlannedTenant};
use crate::application::Outcome;
use crate::harness::{StockOptions, StockPostgres, others_processor_time};

/// The copies of one batch take up to 3 GB.
const BATCH_RUNS: usize = 20;

#[derive(Default)]
pub struct Floor {
    /// Of each run, in order.
    pub waits: Vec<Duration>,
    /// Of the machine, the benchmark apart, from the servers' start to their exit.
    pub processor_time: Duration,
}

pub async fn measure(options: &StockOptions, plan: &Plan) -> Result<Floor> {
    let (mut floor, mut templates) = (Floor::default(), HashMap::new());
    for batch in plan.runs.chunks(BATCH_RUNS) {
        let mut copies = Vec::new();
        for run in batch {
            let tenant = plan.tenants[run.tenant].on_stock();
            let template = match templates.entry(run.tenant) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(template(options, tenant).await?),
            };
            copies.push(copy(options, template, tenant, run.depth).await?);
        }
        let later = &plan.runs[floor.waits.len() + batch.len()..];
        templates.retain(|rank, _| later.iter().any(|run| run.tenant == *rank));

        // Writing the copies back is no part of a run.
        tokio::task::block_in_place(rustix::fs::sync);
        let used = || others_processor_time().unwrap_or_default();
        let (started, used_before) = (Instant::now(), used());
        let tasks = batch.iter().zip(copies).map(|(run, copy)| {
            let due = started + (run.due - batch[0].due);
            AbortOnDropHandle::new(tokio::spawn(execute(Arc::clone(run), copy, due)))
        });
        let ended = try_join_all(tasks).await.map_err(Error::internal)?;
        floor.processor_time += used().saturating_sub(used_before);
        for (run, ended) in batch.iter().zip(ended) {
            let (wait, outcome, _files) = ended?;
            baseline::check(plan, run, &outcome)?;
            floor.waits.push(wait);
        }
    }
    Ok(floor)
}

async fn template(options: &StockOptions, tenant: &PlannedTenant) -> Result<StockPostgres> {
    let mut server = StockPostgres::create(options, &[]).await?;
    tenant.load(&server.connect("postgres").await?).await?;
    server.stop_as_template().await.map(|()| server)
}

/// A stopped server that has been through the first `depth` scripts of the tenant's stack.
async fn copy(
    options: &StockOptions,
    template: &StockPostgres,
    tenant: &PlannedTenant,
    depth: usize,
) -> Result<StockPostgres> {
    let mut server = template.copy(options).await?;
    if depth > 0 {
        let session = server.start().await?;
        for earlier in &tenant.stack[..depth] {
            earlier.run(&session).await?;
        }
        server.stop()?;
    }
    Ok(server)
}

/// Hands the server back, so that its files are not deleted while other runs are timed.
async fn execute(
    run: Arc<PlannedRun>,
    mut server: StockPostgres,
    due: Instant,
) -> Result<(Duration, Outcome, StockPostgres)> {
    tokio::time::sleep_until(due.into()).await;
    let session = server.start_without_probing().await?;
    let outcome = run.script_on_stock().run(&session).await?;
    // A fork is asked this too, and both sides' processor time should include it.
    session.pages_read().await?;
    drop(session);
    tokio::task::block_in_place(|| server.server.crash());
    Ok((outcome.finished - due, outcome, server))
}

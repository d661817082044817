//! What each run's SQL takes on a running, warm, stock Postgres.
//!
//! The comparison favours stock Postgres. It has the machine to itself, runs one script at a
//! time, has every page in its buffers, is not charged for the connection, and holds the tenant's
//! first rows, without the dead ones that a primary leaves behind.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Context, Result};

use super::plan::Plan;
use super::run::Run;
use crate::harness::{Session, StockOptions, StockPostgres};

const SETTINGS: [&str; 2] = ["shared_buffers=1GB", "max_wal_size=4GB"];
const WARM_EVERY_PAGE: &str = "select sum(pg_prewarm(oid)) from pg_class
    where relkind in ('r', 'i', 't') and not relisshared";

/// The time of each of `runs`, in order.
pub async fn time(options: &StockOptions, plan: &Plan, runs: &[Arc<Run>]) -> Result<Vec<Duration>> {
    let stock = StockPostgres::create(options, &SETTINGS).await?;
    let admin = stock.connect("postgres").await?;
    for (rank, tenant) in plan.tenants.iter().enumerate() {
        admin.text(&format!("create database tenant_{rank}")).await?;
        let session = stock.connect(&format!("tenant_{rank}")).await?;
        session.text("create extension pg_prewarm").await?;
        tenant.load(&session).await?;
    }
    let mut times = Vec::new();
    for run in runs {
        times.push(time_one(&stock, &admin, run).await.context("on stock Postgres")?);
    }
    Ok(times)
}

async fn time_one(stock: &StockPostgres, admin: &Session, run: &Run) -> Result<Duration> {
    let planned = &run.planned;
    admin.text(&format!("create database run template tenant_{}", planned.tenant)).await?;
    let preparing = stock.connect("run").await?;
    for earlier in &run.tenant.planned.stack[..planned.depth] {
        earlier.run(&preparing).await?;
    }
    preparing.text(WARM_EVERY_PAGE).await?;

    let outcome = planned.script.run(&stock.connect("run").await?).await?;
    planned.script.check(&outcome, run.tenant.model(outcome.moment, planned.depth))?;
    drop(preparing);
    admin.text("drop database run with (force)").await?;
    Ok(outcome.migration_time + outcome.tests_time)
}

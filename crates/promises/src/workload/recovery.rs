//! What must work again once the faults have ended.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use silt_api::{StopCompute, UrlQuery};
use silt_base::{Error, ErrorKind, Result};

use super::lane_writer::LaneWriter;
use super::session::Session;
use super::world::{Branch, Tenant, World, within};
use crate::record::{Operation, now};

const RECOVERY_PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const AMCHECK: &str = "
    create extension if not exists amcheck;
    select bt_index_check(indexrelid, true) from pg_index join pg_class on oid = indexrelid
    where relnamespace = 'public'::regnamespace;
    select relname, msg from pg_class, verify_heapam(oid, check_toast => true)
    where relnamespace = 'public'::regnamespace and relkind = 'r'";

pub async fn examine(world: &World, tenant: &Tenant) {
    let mut branches = tenant.forks.lock().clone();
    branches.insert(0, tenant.main.clone());
    let deadline = Instant::now() + RECOVERY_PATIENCE;
    futures::future::join_all(branches.iter().map(|branch| {
        let doing = format!("serve {}/{}", tenant.name, branch.name);
        insist(world, doing, deadline, move || examine_branch(world, tenant, branch).boxed())
    }))
    .await;
    let deadline = Instant::now() + RECOVERY_PATIENCE;
    insist(world, format!("scrub {}", tenant.name), deadline, || scrub(world, tenant)).await;
}

/// Repeats `work` until it gets an answer, which is either all right or the damage that it found.
async fn insist<Work>(world: &World, doing: String, deadline: Instant, work: impl Fn() -> Work)
where
    Work: Future<Output = Result<()>>,
{
    let start = now();
    let problem = loop {
        let begun = now();
        let Err(error) = within(RECOVERY_PATIENCE, work()).await else { break None };
        if error.kind() == ErrorKind::Damaged || Instant::now() > deadline {
            break Some(error);
        }
        // amcheck reports a bad index as an error, which a later success must not hide.
        world.record_failure(begun, "examine", &error);
        tokio::time::sleep(RETRY_PAUSE).await;
    };
    let problem = problem.map(|error| format!("{error:?}"));
    world.record(start, Operation::Recovery { doing, problem });
}

/// Commits, then reads everything back from object storage alone, through a new compute.
async fn examine_branch(world: &World, tenant: &Tenant, branch: &Arc<Branch>) -> Result<()> {
    let api = &world.api;
    let mut random = ChaCha8Rng::from_os_rng();
    LaneWriter::open(world, branch, 0).await?.write(world, &mut random).await?;
    api.stop_compute(&tenant.name, &branch.name, StopCompute { kill: true }).await?;
    api.upload(&tenant.name, &branch.name).await?;
    api.cleanup(&tenant.name, &branch.name).await?;
    api.evict(&tenant.name).await?;
    LaneWriter::open(world, branch, 0).await?;

    let admin = api.url(&tenant.name, &branch.name, UrlQuery { at: None, admin: true }).await?;
    let mut findings = Session::connect(world, &admin.url).await?.rows(AMCHECK).await?;
    findings.retain(|row| row.len() > 1);
    if findings.is_empty() { Ok(()) } else { Err(Error::damaged(format_args!("{findings:?}"))) }
}

async fn scrub(world: &World, tenant: &Tenant) -> Result<()> {
    let problems = world.api.scrub(&tenant.name).await?.problems;
    if problems.is_empty() { Ok(()) } else { Err(Error::damaged(problems.join("; "))) }
}

//! Stock Postgres on a compute: its host, its scratch, and what it keeps outside tables.

mod abuse;
mod admission;
mod clean_stops;
mod copies;
mod extensions;
mod file_copies;
mod fills;
mod full_scratch;
mod host;
mod host_settings;
mod interruptions;
mod late_copies;
mod library;
mod limits;
mod local_disk;
mod local_state;
mod lossy_stops;
mod lost_hosts;
mod machines;
mod mailboxes;
mod outages;
mod pacing;
mod page_cache;
mod patches;
mod pipelines;
mod port_rounds;
mod postgres_state;
mod read_only;
mod restored_cluster;
mod scans;
mod scratch;
mod session_ends;
mod slow_stops;
mod stale_pages;
mod stalled_stops;
mod stopped_branches;
mod thaws;
mod unlogged_forks;
mod warm_starts;

use std::fs;

use silt_api::Compute;
use silt_testkit::Cluster;

/// Fields of proc_pid_stat(5), counted from the one after the command's name.
const STATE: usize = 0;
const PARENT: usize = 1;
const NICENESS: usize = 16;

/// The running compute of a branch of the tenant `shop`.
async fn compute_of(cluster: &Cluster, branch: &str) -> Option<Compute> {
    cluster.api().await.compute("shop", branch).await.ok()
}

/// `pid` and all that descends from it.
pub fn family(pid: i32) -> Vec<i32> {
    let children = fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| {
        let child = entry.file_name().to_str()?.parse().ok()?;
        (status_field(child, PARENT)? == pid.to_string()).then_some(child)
    });
    std::iter::once(pid).chain(children.flat_map(family)).collect()
}

fn status_field(pid: i32, index: usize) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(status.rsplit_once(')')?.1.split_whitespace().nth(index)?.to_owned())
}

//! What a controller counts.

use std::sync::LazyLock;

use silt_base::metrics::{Counter, Gauge, Histogram, latency_histogram, register};
use silt_wire::Node;
use silt_wire::protocol::control::Heartbeat;

pub struct Metrics {
    pub catalog_bytes: Gauge,
    pub catalog_quota_bytes: Gauge,
    pub catalog_reads: Counter,
    pub catalog_conflicts: Counter,
    pub catalog_raises: Counter,
    pub catalog_commit_seconds: Histogram,
    pub catalog_snapshot_age_seconds: Gauge,
    pub catalog_witnesses: Gauge,
    pub catalog_witnesses_silent: Gauge,
    pub deletions_held: Gauge,
    pub request_seconds: Histogram,
    pub requests_failed: Counter,
    pub requests_refused: Counter,
    pub fork_seconds: Histogram,
    pub wake_seconds: Histogram,
    pub shards_moved: Counter,
    pub memberships_changed: Counter,
    pub tasks_done: Counter,
    pub tasks_failed: Counter,
    pub nodes_down: Gauge,
    pub acceptors_down: Gauge,
    pub nodes_unhealthy: Gauge,
    pub may_be_cut_off: Gauge,
    pub timelines_stranded: Gauge,
    pub timelines_in_too_few_zones: Gauge,
}

impl Metrics {
    /// Shows operators, in the list of nodes, how much this controller has moved since it started.
    pub async fn keep_publishing(&self, node: &Node) {
        loop {
            node.update_status(|status| {
                status.figures.insert("logs_moved".into(), self.memberships_changed.get());
                status.figures.insert("shards_moved".into(), self.shards_moved.get());
                let witnesses = self.catalog_witnesses.get() as u64;
                status.figures.insert("catalog_witnesses".into(), witnesses);
                let silent = self.catalog_witnesses_silent.get() as u64;
                status.figures.insert("catalog_witnesses_silent".into(), silent);
                let stranded = self.timelines_stranded.get() as u64;
                status.figures.insert("timelines_stranded".into(), stranded);
                let crowded = self.timelines_in_too_few_zones.get() as u64;
                status.figures.insert("timelines_in_too_few_zones".into(), crowded);
            });
            tokio::time::sleep(Heartbeat::INTERVAL).await;
        }
    }
}

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| {
    let name = |name: &str| format!("controller_{name}");
    let counter = |short, help| register(&name(short), help, Counter::default());
    let gauge = |short, help| register(&name(short), help, Gauge::default());
    let seconds = |short, help| register(&name(short), help, latency_histogram());
    Metrics {
        catalog_bytes: gauge("catalog_bytes", "Space in use on the fullest member of etcd"),
        catalog_quota_bytes: gauge("catalog_quota_bytes", "The space that this member may use"),
        catalog_reads: counter("catalog_reads", "Gets and ranges asked of the catalog"),
        catalog_conflicts: counter("catalog_conflicts", "Transactions that had to run again"),
        catalog_raises: counter("catalog_raises", "Editions of the catalog that it has committed"),
        catalog_commit_seconds: seconds("catalog_commit_seconds", "Time to commit a transaction"),
        catalog_snapshot_age_seconds: gauge(
            "catalog_snapshot_age_seconds",
            "Time since a snapshot last had every change to the catalog; 0 unless it leads",
        ),
        catalog_witnesses: gauge(
            "catalog_witnesses",
            "Acceptors that confirm changes; 0 while changes wait for object storage",
        ),
        catalog_witnesses_silent: gauge(
            "catalog_witnesses_silent",
            "1 while no change is confirmed because most of the catalog's witnesses do not answer",
        ),
        deletions_held: gauge(
            "deletions_held",
            "1 from when an old catalog is accepted until `silt catalog release`",
        ),
        request_seconds: seconds("request_seconds", "Time to answer an API request"),
        requests_failed: counter(
            "requests_failed",
            "API requests that failed through no fault of theirs",
        ),
        requests_refused: counter("requests_refused", "Requests refused for lack of capacity"),
        fork_seconds: seconds("fork_seconds", "Time to create a branch"),
        wake_seconds: seconds("wake_seconds", "Time to find or start a compute"),
        shards_moved: counter("shards_moved", "Shards given to another page server"),
        memberships_changed: counter("memberships_changed", "Logs moved to other acceptors"),
        timelines_stranded: gauge(
            "timelines_stranded",
            "Branches with no majority of their acceptors' disks voting, counted by the leader",
        ),
        timelines_in_too_few_zones: gauge(
            "timelines_in_too_few_zones",
            "Timelines whose acceptors could be in more zones, counted up to 1000 by the leader",
        ),
        tasks_done: counter("tasks_done", "Queued tasks that ran to their end"),
        tasks_failed: counter("tasks_failed", "Queued tasks that failed and were put off"),
        nodes_down: gauge("nodes_down", "Nodes that are silent"),
        acceptors_down: gauge("acceptors_down", "Acceptors that are silent or broken"),
        nodes_unhealthy: gauge("nodes_unhealthy", "Nodes that send heartbeats, but are taken out"),
        may_be_cut_off: gauge("may_be_cut_off", "1 while it hears too few nodes to replace any"),
    }
});

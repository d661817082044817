//! Reads the nodes' own counts of [waits](silt_base::waits) around each step.
//!
//! A cold cache, a retry or unlucky timing often adds to a count. So a step's cost is the least of
//! several runs, and a busy machine only makes for more runs.
//!
//! Seldom, a wait goes uncounted: background work has done the job first. So a count below the
//! table's is believed only if two runs show it.

use std::collections::BTreeMap;
use std::fmt::Write;

use futures::future::join_all;
use silt_testkit::{Cluster, Etcd, S3};
use tempfile::TempDir;

const KINDS: [&str; 6] = ["quorum", "catalog", "objects", "node", "host", "mailbox"];
/// The first runs warm the caches.
const RUNS_MIN: usize = 6;
const RUNS_MAX: usize = 60;

type Counts = [u64; KINDS.len()];
pub type Row = (&'static str, Counts);

pub struct Meter {
    pub cluster: Cluster,
    pub monitors: Monitors,
    table: &'static [Row],
    /// For each step and each run, the waits of each operation that had any.
    runs: BTreeMap<&'static str, Vec<BTreeMap<String, Counts>>>,
    _services: ([Etcd; 3], S3, TempDir),
}

impl Meter {
    pub async fn start(table: &'static [Row]) -> Self {
        let (etcd, buckets) = (Etcd::start_members::<3>(), TempDir::new().unwrap());
        let s3 = S3::start(buckets.path());
        join_all(etcd.iter().map(Etcd::until_it_listens)).await;
        let mut builder = Cluster::builder().embedded().arguments("--tls");
        builder = builder.setting("SILT_DEFAULT_POSTGRES", 15);
        builder = builder.setting("SILT_ETCD", etcd.each_ref().map(Etcd::url).join(","));
        // These processes would race with a new session for the same pages of Postgres's catalogs.
        let quiet = "autovacuum=off;max_logical_replication_workers=0";
        builder = builder.setting("SILT_POSTGRES_SETTINGS", quiet);
        for (name, value) in s3.settings("objects") {
            builder = builder.setting(&name, value);
        }
        let cluster = builder.start().await;
        let monitors = Monitors::of(&cluster).await;
        Self { cluster, monitors, table, runs: BTreeMap::new(), _services: (etcd, s3, buckets) }
    }

    /// Does one run of `step`, and notes what all operations of all nodes waited for meanwhile.
    pub async fn count<T>(&mut self, step: &'static str, work: impl Future<Output = T>) -> T {
        assert!(self.table.iter().any(|(name, _)| *name == step), "{step} has no row");
        let before = self.monitors.waits().await;
        let outcome = work.await;
        let mut waits = self.monitors.waits().await;
        for (operation, earlier) in before {
            let counts = waits.get_mut(&operation).unwrap();
            counts.iter_mut().zip(earlier).for_each(|(count, earlier)| *count -= earlier);
        }
        waits.retain(|_, counts| *counts != Counts::default());
        self.runs.entry(step).or_default().push(waits);
        outcome
    }

    /// The least of each operation, since what disturbs one leaves the others alone.
    fn least_by_operation(&self, step: &str) -> BTreeMap<&str, Counts> {
        self.ranked_by_operation(step, 0)
    }

    /// Each count that is left least once the `rank` least are set aside.
    fn ranked_by_operation(&self, step: &str, rank: usize) -> BTreeMap<&str, Counts> {
        let runs = &self.runs[step];
        let least = |operation: &str| {
            std::array::from_fn(|kind| {
                let counts = runs.iter().map(|run| run.get(operation).map_or(0, |it| it[kind]));
                let mut counts = Vec::from_iter(counts);
                *counts.select_nth_unstable(rank.min(runs.len() - 1)).1
            })
        };
        runs[0].keys().map(|operation| (operation.as_str(), least(operation))).collect()
    }

    fn cost(&self, step: &str) -> Counts {
        let (_, listed) = self.table.iter().find(|(name, _)| *name == step).unwrap();
        let ranks = [0, 1].map(|rank| self.ranked_by_operation(step, rank));
        std::array::from_fn(|kind| {
            let [least, second] =
                ranks.each_ref().map(|operations| operations.values().map(|it| it[kind]).sum());
            listed[kind].clamp(least, second)
        })
    }

    /// Whether more runs would tell nothing: no count is above the table's, or it stays there.
    pub fn is_settled(&self) -> bool {
        let runs = self.runs.values().map(Vec::len).min().unwrap_or(0);
        let is_within = |(step, listed): &Row| {
            self.cost(step).iter().zip(listed).all(|(counted, listed)| counted <= listed)
        };
        runs >= RUNS_MAX || runs >= RUNS_MIN && self.table.iter().all(is_within)
    }

    pub fn check(&self) {
        let mut differences = String::new();
        for (step, listed) in self.table {
            let counted = self.cost(step);
            if counted != *listed {
                writeln!(differences, "{step}: {counted:?}, not {listed:?}").unwrap();
                for (operation, counts) in self.least_by_operation(step) {
                    writeln!(differences, "    {counts:?} in {operation}").unwrap();
                }
            }
        }
        assert!(differences.is_empty(), "waits for {KINDS:?} differ from `COSTS`:\n{differences}");
    }
}

#[derive(Clone)]
pub struct Monitors {
    http: reqwest::Client,
    urls: Vec<String>,
    token: String,
}

impl Monitors {
    pub async fn of(cluster: &Cluster) -> Self {
        let http = reqwest::Client::builder().no_proxy().danger_accept_invalid_certs(true);
        let status = cluster.json("status").await;
        let nodes = status["nodes"].as_array().unwrap().iter();
        let urls = nodes.map(|node| format!("{}/metrics", node["monitor_url"].as_str().unwrap()));
        let token = cluster.secret("monitor.token").trim().to_owned();
        Self { http: http.build().unwrap(), urls: urls.collect(), token }
    }

    /// The values of the labels, and the count, of each of a counter's series on each node.
    async fn series(&self, counter: &str) -> Vec<(Vec<String>, u64)> {
        let scrape = async |url| {
            let reply = self.http.get(url).bearer_auth(&self.token).send().await.unwrap();
            reply.error_for_status().unwrap().text().await.unwrap()
        };
        let parse = |line: &str| {
            let (labels, count) = line.strip_prefix(counter)?.rsplit_once(' ')?;
            let values = labels.split('"').skip(1).step_by(2).map(str::to_owned);
            Some((values.collect(), count.parse().unwrap()))
        };
        join_all(self.urls.iter().map(scrape)).await.concat().lines().filter_map(parse).collect()
    }

    pub async fn waits(&self) -> BTreeMap<String, Counts> {
        let mut waits = BTreeMap::<_, Counts>::new();
        for (labels, count) in self.series("silt_operation_waits_total").await {
            let [operation, on] = labels.try_into().unwrap();
            let on = if operation == "postgres_mailbox" { "mailbox" } else { &on };
            let kind = KINDS.iter().position(|kind| *kind == on).unwrap();
            waits.entry(operation).or_default()[kind] += count;
        }
        waits
    }

    /// The sum of a counter over all nodes.
    pub async fn total(&self, counter: &str) -> u64 {
        self.series(counter).await.into_iter().map(|(_, count)| count).sum()
    }

    /// How often `operation` has ended.
    pub async fn ended(&self, operation: &str) -> u64 {
        let series = self.series("silt_operations_total").await.into_iter();
        series.filter(|(labels, _)| labels[0] == operation).map(|(_, count)| count).sum()
    }
}

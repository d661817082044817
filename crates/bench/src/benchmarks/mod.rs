//! The benchmarks. Each is a module with its `Options`, and a `run` that returns a [`Report`].

mod bulk;
mod cold;
mod commit;
mod failover;
mod fleet;
mod history;
mod hot_page;
mod ingest;
mod laggard;
mod large;
mod pages;
mod pr_run;
mod start;

use futures::future::LocalBoxFuture;
use silt_base::Result;

use crate::harness::{self, Cluster, Report};

#[derive(Debug, clap::Subcommand)]
pub enum Benchmark {
    /// Fork, connect, migrate, test and drop, while primaries commit
    PrRun(pr_run::Options),
    /// Keep many pull-request runs going at once, to find the most an hour
    Peak(pr_run::peak::Options),
    /// Run the same busy primaries directly, through forwarders, and on Postgres with standbys
    Primaries(pr_run::primaries::Options),
    /// Fork and get a first answer, against a bare Postgres start
    Start(start::Options),
    /// Select and scan on a new compute, against a restarted Postgres
    Cold(cold::Options),
    /// Run pgbench, against Postgres alone and with synchronous standbys
    Commit(commit::Options),
    /// Read random pages from a page server, against a bare TCP server
    Pages(pages::Options),
    /// Ingest a log, against Postgres's crash recovery of the same bytes
    Ingest(ingest::Options),
    /// Load 20 GB of WAL while forking the head, then index and rewrite a table on a fork
    Bulk(bulk::Options),
    /// Read a page that was updated 50,000 times, at old positions through many branches
    HotPage(hot_page::Options),
    /// Pin history with thousands of branches, delete most, and clean up under load
    History(history::Options),
    /// Write 30 GB past a stopped acceptor, then bring it back
    ///
    /// It kills and restarts two acceptors of the local cluster, which must have three.
    Laggard(laggard::Options),
    /// Load and read a sharded tenant that is far larger than the caches
    ///
    /// For the default size, start the cluster with `SILT_MEMORY_CACHE=256MiB` and
    /// `SILT_DISK_CACHE=768MiB`, which gives two page servers a tenth of it.
    Large(large::Options),
    /// Make 40,000 tenants and 100,000 branches, and see what they cost while idle
    ///
    /// It kills and restarts every node of the local cluster. Keep that cluster on a disk: the
    /// kernel counts no input or output for files in memory.
    Fleet(fleet::Options),
    /// Kill and freeze each storage node of the local cluster during pull-request runs
    ///
    /// Under scripts/far.sh, `--faults` also hits every other role, etcd's leader, a zone and S3.
    Failover(failover::Options),
}

impl Benchmark {
    /// Deletes the tenants that it made, however it ends.
    pub fn run(self, cluster: &Cluster) -> LocalBoxFuture<'_, Result<Report>> {
        Box::pin(self.measure_and_clean_up(cluster))
    }

    async fn measure_and_clean_up(self, cluster: &Cluster) -> Result<Report> {
        let measure = async {
            cluster.until_witnessed().await?;
            match self {
                Self::PrRun(options) => pr_run::run(cluster, options).await,
                Self::Peak(options) => pr_run::peak::run(cluster, options).await,
                Self::Primaries(options) => pr_run::primaries::run(cluster, options).await,
                Self::Start(options) => start::run(cluster, options).await,
                Self::Cold(options) => cold::run(cluster, options).await,
                Self::Commit(options) => commit::run(cluster, options).await,
                Self::Pages(options) => pages::run(cluster, options).await,
                Self::Ingest(options) => ingest::run(cluster, options).await,
                Self::Bulk(options) => bulk::run(cluster, options).await,
                Self::HotPage(options) => hot_page::run(cluster, options).await,
                Self::History(options) => history::run(cluster, options).await,
                Self::Laggard(options) => laggard::run(cluster, options).await,
                Self::Large(options) => large::run(cluster, options).await,
                Self::Fleet(options) => fleet::run(cluster, options).await,
                Self::Failover(options) => failover::run(cluster, options).await,
            }
        };
        let report = tokio::select! {
            report = measure => report,
            _ = tokio::signal::ctrl_c() => Err(silt_base::Error::unavailable("interrupted")),
        };
        if let Err(error) = cluster.delete_tenants().await {
            harness::progress(format_args!("some tenants are left behind: {error}"));
        }
        report
    }
}

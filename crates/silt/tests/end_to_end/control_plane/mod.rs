//! What controllers do for a running cluster: names, history, healing and the HTTP API.

mod api;
mod backups;
mod clocks;
mod crashes;
mod early_starts;
mod fork_tokens;
mod fuzz;
mod getting_through;
mod half_broken;
mod healing;
mod held_records;
mod late_elections;
mod late_requests;
mod minority;
mod names;
mod node_requests;
mod old_catalog;
mod prepared_times;
mod purged_forks;
mod quotas;
mod replicas;
mod restarts;
mod restored_catalog;
mod retention;
pub(crate) mod round_trips;
mod saved_records;
mod single_failures;
mod slips;
mod snapshots;
mod stamps;
mod times;
mod undelete;
mod witnesses;

use silt_api::{At, Client, CreateBranch, CreateTenant, UrlQuery};
use silt_base::{ErrorKind, Lsn, Result};
use silt_testkit::{Builder, Cluster, Session};

/// A cluster with one tenant, `shop`, whose table `steps` tells which writes a branch shows.
struct Shop {
    cluster: Cluster,
    api: Client,
}

impl Shop {
    async fn start() -> Self {
        Self::start_with(Cluster::builder(), CreateTenant::named("shop")).await
    }

    async fn start_with(builder: Builder, tenant: CreateTenant) -> Self {
        let cluster = builder.start().await;
        let api = cluster.api().await.retrying_for(silt_testkit::PATIENCE);
        api.create_tenant(&tenant).await.unwrap();
        let shop = Self { cluster, api };
        shop.connect("main").await.execute("create table steps (step int primary key)").await;
        shop
    }

    async fn url(&self, branch: &str, at: Option<Lsn>) -> Result<String> {
        let which = UrlQuery { at: at.map(At::Position), admin: false };
        Ok(self.api.url("shop", branch, which).await?.url)
    }

    async fn connect(&self, branch: &str) -> Session {
        Session::connect(&self.url(branch, None).await.unwrap()).await
    }

    /// Commits `step` on the branch, and returns the position after it.
    async fn write(&self, branch: &str, step: u32) -> Lsn {
        self.connect(branch).await.execute(&format!("insert into steps values ({step})")).await;
        self.api.lsn("shop", branch).await.unwrap()
    }

    async fn steps(&self, branch: &str) -> String {
        steps(&self.connect(branch).await).await
    }

    async fn steps_at(&self, branch: &str, at: Lsn) -> String {
        steps(&Session::connect(&self.url(branch, Some(at)).await.unwrap()).await).await
    }

    async fn fork(&self, name: &str, from: &str, at: Option<Lsn>) -> Result<silt_api::Branch> {
        let wanted = CreateBranch { at: at.map(At::Position), ..CreateBranch::fork(name, from) };
        self.api.create_branch("shop", &wanted).await
    }

    /// Makes the next read come from object storage and the log, through a new compute.
    async fn cool(&self, branches: &[&str]) {
        for branch in branches {
            self.api.stop_compute("shop", branch, Default::default()).await.unwrap();
        }
        self.api.evict("shop").await.unwrap();
    }

    /// The files of all tenants in object storage.
    fn objects(&self) -> Vec<String> {
        self.cluster.tenant_objects().iter().map(|path| path.display().to_string()).collect()
    }
}

/// The steps that a session sees, such as `1,2,5`.
async fn steps(session: &Session) -> String {
    session.value("select string_agg(step::text, ',' order by step) from steps").await
}

#[track_caller]
fn assert_fails<T: std::fmt::Debug>(outcome: Result<T>, kind: ErrorKind, says: impl ToString) {
    let error = outcome.unwrap_err();
    assert!(error.kind() == kind && error.to_string().contains(&says.to_string()), "{error:?}");
}

//! A controller with a real catalog and one tenant, and no other node to talk to.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use clap::{Args, FromArgMatches};
use object_store::memory::InMemory;
use silt_api::{CreateBranch, CreateTenant, FIRST_BRANCH};
use silt_base::{BootId, ErrorKind, ImageId, Lsn, NodeName, PostgresVersion, Result};
use silt_catalog::{Catalog, Entry};
use silt_objects::{Objects, StagingFiles};
use silt_wire::protocol::control::{Heartbeat, NodeStatus};
use silt_wire::security::ClusterSecrets;
use silt_wire::{Node, NodeOptions, Role};
use tempfile::TempDir;

use crate::branches::BranchPath;
use crate::rollback::CatalogRollbackGuard;
use crate::rows::{
    Branch, Edition, Image, Key, Lane, RequestId, Row, Rows, Task, Tenant, Timeline, Uploads,
};
use crate::tenants::Origin;
use crate::{CatalogOptions, Controller, Options, history};

pub const START: Lsn = Lsn(100);

pub struct Fixture {
    pub controller: Controller,
    pub tenant: Tenant,
    pub main: Timeline,
    pub secrets: ClusterSecrets,
    catalog: Catalog,
    objects: Objects,
    _dir: TempDir,
}

fn options() -> Options {
    let matches = Options::augment_args(clap::Command::new("test")).get_matches_from(["test"]);
    Options::from_arg_matches(&matches).unwrap()
}

fn controller(node: Node, catalog: &Catalog, objects: &Objects) -> Controller {
    let staging_files = StagingFiles::of(&node.dir().join("objects").display().to_string());
    Controller::new(node, Rows::new(catalog.clone()), objects.clone(), staging_files, &options())
}

pub fn name(text: &str) -> NodeName {
    text.parse().unwrap()
}

pub fn heartbeat(role: Role, node: &str) -> Heartbeat {
    let (address, status) = ("127.0.0.1:1".to_owned(), NodeStatus::default());
    Heartbeat {
        name: name(node),
        role,
        address,
        zone: None,
        boot: BootId(1),
        release: String::new(),
        cluster_versions: silt_base::ClusterVersion::SUPPORTED,
        is_serving: true,
        status,
    }
}

pub fn kind<T>(outcome: Result<T>) -> Option<ErrorKind> {
    outcome.err().map(|error| error.kind())
}

impl Controller {
    /// Forks a branch, and starts no writer.
    pub async fn fork(
        &self,
        tenant: &Tenant,
        wanted: &CreateBranch,
        id: RequestId,
    ) -> Result<Branch> {
        Ok(self.waker.fork(tenant, wanted, id, None).await?.branch)
    }
}

impl Fixture {
    /// One tenant, whose only shard belongs to the page server `first`.
    pub async fn new() -> Self {
        Self::with_objects(Arc::new(InMemory::new())).await
    }

    pub async fn with_objects(objects: Objects) -> Self {
        Self::on(Vec::new(), objects).await
    }

    /// With the catalog on these members of etcd.
    pub async fn on(etcd: Vec<String>, objects: Objects) -> Self {
        let dir = TempDir::new().unwrap();
        let secrets = ClusterSecrets::generate(&[]).unwrap();
        let place = NodeOptions::on_loopback(name("controller"), dir.path().into());
        let node = Node::start(Role::Controller, place, secrets.of(Role::Controller)).unwrap();
        let catalog = CatalogOptions { etcd, ..options().catalog };
        let catalog = catalog.open(node.dir(), None).await.unwrap();
        let controller = controller(node, &catalog, &objects);

        controller.bootstrap.check_catalog().await.unwrap();
        controller.nodes.hear(&heartbeat(Role::PageServer, "first")).unwrap();
        let origin = Origin::Empty(Image {
            id: ImageId(1),
            position: START,
            postgres: PostgresVersion::V15,
        });
        let wanted = CreateTenant::named("shop");
        let tenant = controller.tenants.create(&wanted, origin, RequestId::new(1)).await.unwrap();
        let path = BranchPath { tenant: &tenant, name: FIRST_BRANCH };
        let main = controller.branches.timeline(path).await.unwrap();
        Self { controller, tenant, main, secrets, catalog, objects, _dir: dir }
    }

    /// Another controller, which has yet to check the catalog. It does nothing in the background.
    pub fn another_controller(&self) -> Controller {
        controller(self.controller.node.clone(), &self.catalog, &self.objects)
    }

    pub fn with_another_controller(self) -> Self {
        Self { controller: self.another_controller(), ..self }
    }

    /// A controller with the same object storage, on another catalog.
    pub fn controller_on(&self, catalog: &Catalog) -> Controller {
        controller(self.controller.node.clone(), catalog, &self.objects)
    }

    /// Another controller, which has been told to go on with `backup`.
    pub async fn accept(&self, backup: &[Entry]) -> Controller {
        let Controller { rows, bootstrap, .. } = &self.controller;
        bootstrap.rollback_guard.confirm().await.unwrap();
        let Edition(lost) = rows.get(&Key::all()).await.unwrap().unwrap();
        self.restore(backup).await;
        CatalogRollbackGuard::new(rows, self.objects.clone(), Some(lost)).vouch().await.unwrap();
        let controller = self.another_controller();
        controller.bootstrap.check_catalog().await.unwrap();
        controller
    }

    /// Another controller, which was told that `edition` is lost.
    pub fn controller_that_gives_up(&self, edition: u64) -> Controller {
        let options = Options { lost_catalog_edition: Some(edition), ..options() };
        let (node, rows) = (self.controller.node.clone(), Rows::new(self.catalog.clone()));
        Controller::new(node, rows, self.objects.clone(), StagingFiles::of("s3://"), &options)
    }

    /// Every row of the catalog.
    pub async fn back_up(&self) -> Vec<Entry> {
        self.catalog.range("", "", usize::MAX).await.unwrap()
    }

    pub async fn restore(&self, backup: &[Entry]) {
        let transaction = self.catalog.begin();
        self.back_up().await.into_iter().for_each(|entry| transaction.delete(entry.key));
        backup.iter().for_each(|entry| transaction.put(entry.key.clone(), entry.value.clone()));
        assert!(transaction.commit().await.unwrap());
    }

    pub async fn put(&self, row: &impl Row) {
        self.controller.rows.write(|transaction| transaction.put(row)).await.unwrap();
    }

    /// Forks `main` at `position`, with `meanwhile` done between the first check and its commit.
    pub async fn fork_around(&self, position: Lsn, meanwhile: impl AsyncFn()) -> Result<Timeline> {
        let (is_first, meanwhile) = (&AtomicBool::new(true), &meanwhile);
        let fork = self.controller.rows.transact(|transaction| async move {
            let point =
                self.controller.history.kept_point(&transaction, &self.main, position).await?;
            if is_first.swap(false, Ordering::Relaxed) {
                meanwhile().await;
            }
            Ok(history::add_fork(&transaction, &point))
        });
        fork.await
    }

    pub async fn end_after_an_upload(&self) {
        self.put(&Uploads { shards: vec![Lsn(200)], ..Uploads::none(&self.main) }).await;
        self.put(&Timeline { is_ended: true, horizon: Lsn::MAX, ..self.main.clone() }).await;
    }

    pub async fn slow_tasks(&self) -> Vec<Task> {
        self.controller.rows.all(Task::in_lane(Lane::Slow)).await.unwrap()
    }

    pub async fn raise_horizon(&self, horizon: u64) {
        self.put(&Timeline { horizon: Lsn(horizon), ..self.main.clone() }).await;
    }
}

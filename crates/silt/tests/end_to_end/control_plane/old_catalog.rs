//! An old catalog finds the WAL that has been written, or has moved, since it was copied.

use std::fs;
use std::time::Duration;

use silt_api::CreateTenant;
use silt_base::ErrorKind::Unavailable;
use silt_testkit::{Cluster, until};

use super::{Shop, assert_fails};

const CONTROLLER: &str = "controller-1";
const FIRST: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];
const LATER: [&str; 3] = ["acceptor-4", "acceptor-5", "acceptor-6"];

impl Shop {
    /// The backup has step 1 on `main`, and a branch `fork` that has had no writer.
    pub(super) async fn with_backup() -> Self {
        let builder = Cluster::builder().embedded().setting("SILT_LOG_UPLOAD_AGE", "1h");
        let shop = Self::start_with(builder, CreateTenant::named("shop")).await;
        shop.write("main", 1).await;
        shop.api.upload("shop", "main").await.unwrap();
        shop.fork("fork", "main", None).await.unwrap();
        shop.back_up().await;
        shop
    }

    pub(super) async fn back_up(&self) {
        let dir = self.cluster.dir_of(CONTROLLER);
        self.cluster.kill_node(CONTROLLER).await;
        fs::copy(dir.join("catalog.redb"), self.cluster.dir().join("backup")).unwrap();
        self.cluster.start_node(CONTROLLER).await;
    }

    /// Follows the runbook, and leaves the acceptors to the caller. If the copy is to pass for
    /// current, object storage and the witnesses forget the editions.
    pub(super) async fn restore_catalog(&self, is_noticed: bool, acceptors: &[&str]) {
        let (cluster, catalog) =
            (&self.cluster, self.cluster.dir_of(CONTROLLER).join("catalog.redb"));
        cluster.silt("down").await;
        fs::copy(cluster.dir().join("backup"), catalog).unwrap();
        let mut start = cluster.command("node start controller-1");
        if is_noticed {
            let refusal = cluster.try_silt("node start controller-1").await.stderr;
            start.env("SILT_LOST_CATALOG_EDITION", refusal.split_whitespace().last().unwrap());
        } else {
            fs::remove_dir_all(cluster.dir().join("objects/catalog-editions")).unwrap();
            for acceptor in FIRST.iter().chain(&LATER) {
                for file in ["catalog-mark", "catalog-mark-used"] {
                    fs::remove_file(cluster.dir_of(acceptor).join("journal").join(file)).ok();
                }
            }
        }
        silt_testkit::run(&mut start).await.success();
        for node in
            acceptors.iter().chain(&["pageserver-1", "pageserver-2", "compute-1", "gateway-1"])
        {
            cluster.start_node(node).await;
        }
    }

    pub(super) async fn empty_disk_of(&self, acceptor: &str) {
        self.cluster.kill_node(acceptor).await;
        fs::remove_dir_all(self.cluster.dir_of(acceptor)).unwrap();
    }

    pub(super) async fn replace_disk_of(&self, acceptor: &str) {
        let moves = || self.cluster.log_of(CONTROLLER).matches("moved a log").count();
        let before = moves();
        self.empty_disk_of(acceptor).await;
        self.cluster.start_node(acceptor).await;
        until("the WAL has moved", async || moves() > before).await;
        self.until_healed(acceptor).await;
    }

    async fn until_healed(&self, acceptor: &str) {
        until("no timeline needs its old disk", async || {
            self.cluster.try_figure(acceptor, "timelines_on_other_disks").await == Some(0)
        })
        .await;
    }

    async fn assert_that_the_fork_has_no_head(&self) {
        let impatient = self.api.clone().retrying_for(Duration::ZERO);
        assert_fails(impatient.lsn("shop", "fork").await, Unavailable, "");
        assert_fails(
            impatient.start_compute("shop", "fork", Default::default()).await,
            Unavailable,
            "",
        );
    }
}

#[tokio::test]
async fn a_fork_waits_for_acceptors_that_the_old_catalog_has_never_heard_of() {
    for is_noticed in [true, false] {
        let shop = Shop::with_backup().await;
        shop.cluster.silt("up --detach --acceptors 6").await;
        for acceptor in FIRST {
            shop.cluster.silt(&format!("node drain {acceptor}")).await;
        }
        shop.write("fork", 2).await;
        shop.restore_catalog(is_noticed, &FIRST).await;
        shop.assert_that_the_fork_has_no_head().await;

        for acceptor in LATER {
            shop.cluster.start_node(acceptor).await;
        }
        shop.api.lsn("shop", "fork").await.unwrap();
        shop.write("fork", 3).await;
        shop.cool(&["fork"]).await;
        assert_eq!(shop.steps("fork").await, "1,2,3");
    }
}

#[tokio::test]
async fn a_fork_whose_acceptors_are_all_lost_is_rescued_with_what_it_had_uploaded() {
    for is_announced in [true, false] {
        let shop = Shop::with_backup().await;
        shop.write("fork", 2).await;
        shop.api.upload("shop", "fork").await.unwrap();
        // As if an earlier release had written it, whose acceptors joined after the backup.
        if !is_announced {
            fs::remove_dir_all(shop.cluster.dir().join("objects/first-members")).unwrap();
        }
        for acceptor in FIRST {
            shop.empty_disk_of(acceptor).await;
        }
        shop.restore_catalog(true, &FIRST).await;
        until("the controller has noticed", async || {
            let listed = shop.cluster.silt("rescue shop/main").await;
            FIRST.iter().all(|node| listed.contains(&format!("{node} is on another disk")))
        })
        .await;
        shop.assert_that_the_fork_has_no_head().await;

        shop.cluster.silt("rescue shop/fork --accept-loss").await;
        shop.write("fork", 3).await;
        shop.cool(&["fork"]).await;
        assert_eq!(shop.steps("fork").await, "1,2,3");
    }
}

#[tokio::test]
async fn an_old_catalog_finds_the_disks_that_have_replaced_all_of_its_own() {
    for is_noticed in [true, false] {
        let shop = Shop::with_backup().await;
        for acceptor in FIRST {
            shop.replace_disk_of(acceptor).await;
        }
        shop.write("main", 2).await;
        shop.restore_catalog(is_noticed, &FIRST).await;
        for acceptor in FIRST {
            shop.until_healed(acceptor).await;
        }
        shop.replace_disk_of(FIRST[0]).await;
        shop.cluster.kill_node(FIRST[1]).await;
        shop.write("main", 3).await;
        assert_eq!(shop.steps("main").await, "1,2,3");
    }
}

#[tokio::test]
async fn a_branch_that_the_lost_catalog_had_deleted_can_be_deleted_again() {
    let shop = Shop::with_backup().await;
    shop.write("fork", 2).await;
    shop.back_up().await;
    let announced = || silt_testkit::files_under(&shop.cluster.dir().join("objects/first-members"));
    assert_eq!(announced().len(), 2);
    shop.api.remove_branch("shop", "fork", true).await.unwrap();
    until("it is reclaimed", async || announced().len() == 1).await;
    shop.restore_catalog(true, &FIRST).await;

    shop.api.branch("shop", "fork").await.unwrap();
    shop.api.remove_branch("shop", "fork", true).await.unwrap();
    shop.cluster.silt("up --detach --acceptors 4").await;
    shop.cluster.silt("node drain acceptor-1").await;
}

/// The accepted backup has `fork`, which was reclaimed before all three disks were replaced.
async fn with_a_fork_that_no_disk_remembers() -> Shop {
    let shop = Shop::with_backup().await;
    shop.write("fork", 2).await;
    shop.back_up().await;
    let announced = || silt_testkit::files_under(&shop.cluster.dir().join("objects/first-members"));
    shop.api.remove_branch("shop", "fork", true).await.unwrap();
    until("it is reclaimed", async || announced().len() == 1).await;
    for acceptor in FIRST {
        shop.replace_disk_of(acceptor).await;
    }
    shop.restore_catalog(true, &FIRST).await;
    shop.write("main", 2).await;
    shop.fork("new", "main", None).await.unwrap();
    shop
}

#[tokio::test]
async fn a_branch_that_only_an_old_catalog_remembers_keeps_no_fork_from_starting() {
    let shop = with_a_fork_that_no_disk_remembers().await;
    let api = shop.api.clone().retrying_for(Duration::from_secs(10));
    api.start_compute("shop", "new", Default::default()).await.unwrap();
}

/// That a timeline has left nothing in object storage does not show that its disks were replaced.
#[tokio::test]
async fn an_old_catalog_takes_no_commit_on_stand_ins_though_all_that_it_placed_is_reclaimed() {
    let cluster = Cluster::builder().embedded().start().await;
    let shop = Shop { api: cluster.api().await.retrying_for(silt_testkit::PATIENCE), cluster };
    let create = "create table steps as select 1 as step";
    shop.api.create_tenant(&CreateTenant::named("shop")).await.unwrap();
    shop.fork("purged", "main", None).await.unwrap();
    shop.connect("purged").await.execute(create).await;
    shop.back_up().await;
    let announced = || silt_testkit::files_under(&shop.cluster.dir().join("objects/first-members"));
    assert_eq!(announced().len(), 1);
    shop.api.remove_branch("shop", "purged", true).await.unwrap();
    until("it is reclaimed", async || announced().is_empty()).await;
    let volume_of = |acceptor| shop.cluster.dir().join(format!("volume-of-{acceptor}"));
    for acceptor in FIRST {
        shop.cluster.kill_node(acceptor).await;
        fs::rename(shop.cluster.dir_of(acceptor), volume_of(acceptor)).unwrap();
    }
    shop.restore_catalog(true, &FIRST).await;
    let impatient = shop.api.clone().retrying_for(Duration::ZERO);
    until("every acceptor has answered", async || impatient.lsn("shop", "main").await.is_ok())
        .await;
    // A start makes a search for the branch's WAL.
    impatient.start_compute("shop", "purged", Default::default()).await.unwrap_err();
    let started = impatient.start_compute("shop", "main", Default::default()).await;
    match &started {
        Ok(_) => shop.connect("main").await.execute(create).await,
        Err(error) => assert!(error.to_string().contains("are on new disks"), "{error}"),
    }

    for acceptor in FIRST {
        shop.empty_disk_of(acceptor).await;
    }
    for acceptor in FIRST {
        fs::rename(volume_of(acceptor), shop.cluster.dir_of(acceptor)).unwrap();
        shop.cluster.start_node(acceptor).await;
    }
    if started.is_ok() {
        let api = shop.api.clone().retrying_for(Duration::from_secs(10));
        api.lsn("shop", "main").await.expect("the commit went with the stand-ins");
    } else {
        shop.api.start_compute("shop", "main", Default::default()).await.unwrap();
        shop.connect("main").await.execute(create).await;
    }
    assert_eq!(shop.steps("main").await, "1");
}

#[tokio::test]
async fn forks_start_once_a_branch_that_only_an_old_catalog_remembers_is_rescued() {
    let shop = with_a_fork_that_no_disk_remembers().await;
    shop.cluster.silt("rescue shop/fork --accept-loss").await;
    shop.write("new", 3).await;
    assert_eq!(shop.steps("new").await, "1,2,3");
}

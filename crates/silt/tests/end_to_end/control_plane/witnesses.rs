//! Acceptors witness the catalog, so changes and new branches need no object storage.

use std::fs;
use std::time::Duration;

use silt_api::{CreateBranch, CreateTenant};
use silt_base::ErrorKind::Unavailable;
use silt_testkit::{Cluster, files_under, until};

use super::backups::block_folder;
use super::{Shop, assert_fails};

const CONTROLLER: &str = "controller-1";
const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];

impl Shop {
    async fn with_witnesses() -> Self {
        let shop =
            Self::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
        shop.until_witnessed_by(&ACCEPTORS).await;
        shop
    }

    async fn until_witnessed_by(&self, acceptors: &[&str]) {
        let has_mark = |it: &&str| self.cluster.dir_of(it).join("journal/catalog-mark").exists();
        until("they are witnesses", async || {
            self.api.create_token(&Default::default()).await.unwrap();
            acceptors.iter().all(has_mark)
                && self.cluster.try_figure(CONTROLLER, "catalog_witnesses").await == Some(3)
        })
        .await;
    }

    /// Leaves the backups `old` and `newest`. Only witnesses know that `old` lacks a token.
    async fn change_unknown_to_object_storage(&self) {
        self.copy_catalog("catalog.redb", "old").await;
        let editions = self.cluster.dir().join("objects/catalog-editions");
        let copied = files_under(&editions);
        self.cluster.start_node(CONTROLLER).await;
        self.api.create_token(&Default::default()).await.unwrap();
        self.copy_catalog("catalog.redb", "newest").await;
        let later = files_under(&editions).into_iter().filter(|it| !copied.contains(it));
        later.for_each(|copy| fs::remove_file(copy).unwrap());
    }
}

#[tokio::test]
async fn while_object_storage_takes_no_edition_forks_are_made_written_and_dropped() {
    let shop = Shop::with_witnesses().await;
    shop.write("main", 1).await;
    let blocked = ["catalog-editions", "first-members"].map(|it| block_folder(&shop.cluster, it));
    let api = shop.api.retrying_for(Duration::ZERO);
    for (name, start) in [("started", true), ("ordinary", false)] {
        api.create_branch("shop", &CreateBranch { start, ..CreateBranch::fork(name, "main") })
            .await
            .unwrap();
        shop.write(name, 2).await;
        assert_eq!(shop.steps(name).await, "1,2");
    }
    api.remove_branch("shop", "started", true).await.unwrap();
    assert_eq!(api.all_branches("shop", "").await.unwrap().len(), 2);

    blocked.iter().for_each(|file| fs::remove_file(file).unwrap());
    shop.api.upload("shop", "ordinary").await.unwrap();
    assert!(!files_under(&blocked[1]).is_empty(), "an old catalog would sweep its layers");
}

#[tokio::test]
async fn witnesses_that_have_replaced_lost_ones_refuse_an_old_catalog() {
    let shop = Shop::with_witnesses().await;
    for lost in [&ACCEPTORS[..1], &ACCEPTORS] {
        for acceptor in lost {
            shop.empty_disk_of(acceptor).await;
        }
        for acceptor in lost {
            shop.cluster.start_node(acceptor).await;
        }
        shop.until_witnessed_by(lost).await;
    }
    shop.change_unknown_to_object_storage().await;
    shop.copy_catalog("old", "catalog.redb").await;
    let lost = shop.expect_refusal().await;

    let mut start = shop.cluster.command("node start controller-1");
    silt_testkit::run(start.env("SILT_LOST_CATALOG_EDITION", lost)).await.success();
    shop.until_witnessed_by(&ACCEPTORS).await;
    shop.copy_catalog("newest", "catalog.redb").await;
    shop.expect_refusal().await;
}

#[tokio::test]
async fn a_controller_that_has_not_heard_the_witnesses_serves_the_past_and_confirms_nothing() {
    let shop = Shop::with_witnesses().await;
    let lsn = shop.write("main", 1).await;
    shop.api.upload("shop", "main").await.unwrap();
    let url = shop.url("main", Some(lsn)).await.unwrap();
    shop.change_unknown_to_object_storage().await;
    for acceptor in ACCEPTORS {
        shop.cluster.kill_node(acceptor).await;
    }
    shop.copy_catalog("old", "catalog.redb").await;
    shop.cluster.start_node(CONTROLLER).await;
    let past = silt_testkit::Session::try_connect(&url).await.unwrap();
    assert_eq!(super::steps(&past).await, "1");
    let change = shop.api.retrying_for(Duration::ZERO).create_token(&Default::default()).await;
    assert_fails(change, Unavailable, "witness the catalog");

    for acceptor in ACCEPTORS {
        shop.cluster.try_silt(&format!("node start {acceptor}")).await;
    }
    until("it is refused", async || shop.cluster.log_of(CONTROLLER).contains("is an old copy"))
        .await;
}

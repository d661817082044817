//! Acceptors witness the catalog, so changes and new branches need no object storage.

use std::fs;
use std::time::Duration;

use silt_api::{At, CreateBranch, CreateTenant, NodeState};
use silt_base::ErrorKind::Unavailable;
use silt_testkit::{Cluster, files_under, until};

use super::backups::{block_folder, fork_and_start};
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

    /// Five acceptors and no tenant. Also returns the three witnesses, and the other two.
    async fn with_spare_acceptors() -> (Self, Vec<&'static str>, Vec<&'static str>) {
        let cluster = Cluster::builder().embedded().arguments("--acceptors 5").start().await;
        let api = cluster.api().await.retrying_for(silt_testkit::PATIENCE);
        let shop = Shop { cluster, api };
        shop.until_witnessed_by(&[]).await;
        let all = ACCEPTORS.into_iter().chain(["acceptor-4", "acceptor-5"]);
        let marks = || all.clone().filter(|it| shop.has_mark(it)).count();
        until("the slowest has a mark too", async || marks() == 3).await;
        let (witnesses, spares) = all.partition(|it| shop.has_mark(it));
        (shop, witnesses, spares)
    }

    async fn nodes_down(&self) -> usize {
        self.api.nodes().await.unwrap().iter().filter(|it| it.state == NodeState::Down).count()
    }

    fn has_mark(&self, acceptor: &str) -> bool {
        self.cluster.dir_of(acceptor).join("journal/catalog-mark").exists()
    }

    pub(super) async fn until_witnessed_by(&self, acceptors: &[&str]) {
        until("they are witnesses", async || {
            self.api.create_token(&Default::default()).await.unwrap();
            acceptors.iter().all(|it| self.has_mark(it))
                && self.cluster.try_figure(CONTROLLER, "catalog_witnesses").await == Some(3)
        })
        .await;
    }

    async fn until_status_names_silent_witnesses(&self, does: bool) {
        until("the status tells", async || {
            self.cluster.silt("status").await.contains("witnesses are silent") == does
        })
        .await;
    }

    async fn restart_without(&self, witnesses: &[&str]) {
        for node in [CONTROLLER].iter().chain(witnesses) {
            self.cluster.kill_node(node).await;
        }
        self.cluster.start_node(CONTROLLER).await;
    }

    /// Two controllers on etcd and S3, each with a lease.
    async fn with_two_holders() -> Self {
        let builder = Cluster::builder().distributed();
        let shop = Self::start_with(builder, CreateTenant::named("shop")).await;
        for controller in [CONTROLLER, "controller-2"] {
            let figure = async || shop.cluster.try_figure(controller, "catalog_witnesses").await;
            until("it has a lease", async || figure().await == Some(3)).await;
        }
        shop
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

#[tokio::test]
async fn runs_go_on_without_s3_also_after_a_controller_has_lost_sight_of_the_catalog() {
    let mut shop = Shop::with_two_holders().await;
    let run = "run shop/main -- psql -c analyze";
    shop.cluster.silt(run).await;
    shop.api.warm("shop", "main").await.unwrap();
    shop.cluster.s3().stop();
    shop.cluster.silt(run).await;

    shop.cluster.etcd().kill();
    // The outage is the fault here, and a lease that went by a clock would end in it.
    tokio::time::sleep(Duration::from_secs(5)).await;
    shop.cluster.etcd().restart();
    shop.api.create_token(&Default::default()).await.unwrap();
    shop.cluster.silt(run).await;
    assert_eq!(shop.api.all_branches("shop", "").await.unwrap().len(), 1);
}

#[tokio::test]
async fn witnesses_are_appointed_again_while_a_controller_and_one_of_three_acceptors_are_down() {
    let shop = Shop::with_two_holders().await;
    shop.cluster.kill_node("acceptor-3").await;
    until("it counts as down", async || shop.nodes_down().await == 1).await;
    let log = || fs::read_to_string(shop.cluster.dir().join("logs/controller-1.log")).unwrap();
    let earlier = log().len();
    shop.cluster.kill_node("controller-2").await;
    until("there are new ones", async || log()[earlier..].contains("appointed witnesses")).await;
    shop.until_witnessed_by(&ACCEPTORS[..2]).await;
}

/// Only they could tell that etcd has gone back since the paused controller's last change.
#[tokio::test]
async fn silent_witnesses_are_not_dismissed_behind_the_back_of_a_paused_controller() {
    let shop = Shop::with_two_holders().await;
    shop.cluster.pause_node("controller-2");
    for acceptor in &ACCEPTORS[..2] {
        shop.cluster.kill_node(acceptor).await;
    }
    let mut options = silt_api::ClientOptions::new(&shop.cluster.api_url().await);
    options.token = Some(shop.cluster.secret("operator.token"));
    options.ca_file = Some(shop.cluster.dir().join("secrets/authority.pem"));
    let first = silt_api::Client::new(options).unwrap().retrying_for(Duration::ZERO);
    assert_fails(first.create_token(&Default::default()).await, Unavailable, "cannot be confirmed");

    shop.cluster.resume_node("controller-2");
    shop.api.create_token(&Default::default()).await.unwrap();
}

#[tokio::test]
async fn witnesses_that_were_lost_with_the_controller_are_drained_and_removed_with_no_loss() {
    let (shop, witnesses, spares) = Shop::with_spare_acceptors().await;
    let cluster = &shop.cluster;
    // So `main` is on only one of the two that are lost.
    cluster.kill_node(witnesses[0]).await;
    until("it is down", async || shop.nodes_down().await > 0).await;
    cluster.create_tenant("shop").await.execute("create table steps as select 1 step").await;
    let url = cluster.url("shop/main").await;
    for node in [CONTROLLER, witnesses[1]] {
        cluster.kill_node(node).await;
    }
    cluster.start_node(CONTROLLER).await;
    shop.until_status_names_silent_witnesses(true).await;
    silt_testkit::Session::connect(&url).await.execute("insert into steps values (2)").await;

    let impatient = shop.api.retrying_for(Duration::ZERO);
    for lost in &witnesses[..2] {
        assert_fails(impatient.drain_node(lost).await, Unavailable, lost);
    }
    for lost in &witnesses[..2] {
        until("it is removed", async || {
            impatient.remove_node(lost).await.ok();
            shop.api.nodes().await.unwrap().iter().all(|it| it.name.as_str() != *lost)
        })
        .await;
    }
    shop.until_witnessed_by(&spares).await;
    shop.until_status_names_silent_witnesses(false).await;
    shop.cool(&["main"]).await;
    assert_eq!(shop.steps("main").await, "1,2");
}

#[tokio::test]
async fn no_change_or_url_fails_while_killed_witnesses_still_count_as_well() {
    let shop = Shop::with_witnesses().await;
    let lsn = shop.write("main", 1).await;
    assert_eq!(shop.steps_at("main", lsn).await, "1");
    let shop = Shop { api: shop.api.retrying_for(Duration::ZERO), ..shop };
    let appointments = || shop.cluster.log_of(CONTROLLER).matches("appointed witnesses").count();
    let before = appointments();
    for acceptor in ACCEPTORS {
        shop.cluster.kill_node(acceptor).await;
    }
    until("they count as down", async || {
        shop.api.create_token(&Default::default()).await.unwrap();
        assert_eq!(shop.steps_at("main", lsn).await, "1");
        shop.nodes_down().await >= ACCEPTORS.len()
    })
    .await;
    assert_eq!(appointments(), before, "dead acceptors were appointed");
}

#[tokio::test]
async fn a_cluster_that_restarts_without_most_witnesses_is_read_and_rescued() {
    let (shop, witnesses, spares) = Shop::with_spare_acceptors().await;
    for spare in &spares {
        shop.api.drain_node(spare).await.unwrap();
    }
    shop.cluster.create_tenant("shop").await.execute("create table steps (step int)").await;
    let lsn = shop.write("main", 1).await;
    shop.cool(&["main"]).await;
    for spare in &spares {
        shop.api.resume_node(spare).await.unwrap();
    }
    let restarted = [CONTROLLER, "pageserver-1", "pageserver-2"];
    for node in restarted.iter().chain(&witnesses[..2]) {
        shop.cluster.kill_node(node).await;
    }
    for node in restarted {
        shop.cluster.start_node(node).await;
    }
    shop.until_status_names_silent_witnesses(true).await;
    assert_eq!(shop.steps_at("main", lsn).await, "1");

    until("they count as down", async || shop.nodes_down().await >= 2).await;
    let rescue = "rescue shop/main --accept-loss";
    let refusal = shop.cluster.try_silt(rescue).await.failure();
    assert!(refusal.contains("add --switched-off"), "{refusal}");
    shop.cluster.silt(&format!("{rescue} --switched-off {}", witnesses[..2].join(","))).await;
    shop.write("main", 2).await;
    assert_eq!(shop.steps("main").await, "1,2");
}

#[tokio::test]
async fn a_started_fork_answers_nobody_until_the_witnesses_have_answered() {
    let (shop, witnesses, _) = Shop::with_spare_acceptors().await;
    let cluster = &shop.cluster;
    cluster.create_tenant("shop").await.execute("create table steps as select 1 step").await;
    shop.cool(&["main"]).await;
    let at = Some(At::Position(cluster.lsn("shop/main").await));
    // So the witnesses stay in office, and the fork's WAL goes to the other three acceptors.
    block_folder(cluster, "catalog-editions");
    shop.api.create_token(&Default::default()).await.unwrap();
    witnesses[..2].iter().for_each(|it| cluster.pause_node(it));
    until("they count as down", async || shop.nodes_down().await >= 2).await;

    let url = fork_and_start(&shop, CreateBranch { at, ..CreateBranch::fork("new", "main") }).await;
    assert_eq!(cluster.figure(CONTROLLER, "catalog_witnesses").await, 3, "the lease has ended");
    let login = silt_testkit::Session::try_connect(&url).await;
    assert!(login.is_err(), "an old catalog would lack its commits");

    witnesses[..2].iter().for_each(|it| cluster.resume_node(it));
    shop.write("new", 2).await;
    assert_eq!(shop.steps("new").await, "1,2");
}

#[tokio::test]
async fn an_unstarted_branch_needs_no_object_storage_although_a_controller_has_failed() {
    let mut shop = Shop::with_two_holders().await;
    shop.fork("idle", "main", None).await.unwrap();
    let log = || shop.cluster.log_of(CONTROLLER);
    let earlier = log().len();
    shop.cluster.kill_node("controller-2").await;
    until("there are new ones", async || log()[earlier..].contains("appointed witnesses")).await;
    shop.until_witnessed_by(&ACCEPTORS).await;
    // Nothing tells when the controller has looked at the branch by itself.
    for pause in [1, 4, 16] {
        tokio::time::sleep(Duration::from_secs(pause)).await;
        shop.cluster.s3().stop();
        let head = tokio::time::timeout(Duration::from_secs(5), shop.api.lsn("shop", "idle"));
        if let Ok(Ok(_)) = head.await {
            shop.fork("new", "idle", None).await.unwrap();
            return;
        }
        shop.cluster.s3().resume();
    }
    panic!("its head waits for object storage");
}

/// An open bug: see the known issues in README.md.
#[tokio::test]
#[should_panic(expected = "no change is confirmed")]
async fn changes_go_on_after_a_controller_and_two_witnesses_fell_silent_together() {
    let (shop, witnesses, _) = Shop::with_spare_acceptors().await;
    shop.restart_without(&witnesses[..2]).await;
    let change = shop.api.retrying_for(Duration::from_secs(3));
    change.create_token(&Default::default()).await.expect("no change is confirmed");
}

/// An open bug: see the known issues in README.md.
#[tokio::test]
#[should_panic(expected = "--unconfirmed")]
async fn a_branch_that_was_changed_just_before_they_did_can_be_read() {
    let shop = Shop::with_witnesses().await;
    // So the witnesses stay in office, and the change stays marked.
    let blocked = block_folder(&shop.cluster, "catalog-editions");
    ACCEPTORS[..2].iter().for_each(|it| shop.cluster.pause_node(it));
    let impatient = shop.api.retrying_for(Duration::ZERO);
    impatient.create_tenant(&CreateTenant::named("new")).await.unwrap_err();
    shop.cluster.kill_node(CONTROLLER).await;
    fs::remove_file(blocked).unwrap();
    shop.restart_without(&ACCEPTORS[..2]).await;
    impatient.branch("new", "main").await.unwrap();
}

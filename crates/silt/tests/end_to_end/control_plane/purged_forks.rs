//! An old catalog has a fork that was purged since. It must never open without its commits.

use std::time::Duration;

use silt_base::ErrorKind::{NotFound, Unavailable};
use silt_consensus::{Status, TimelineState};
use silt_log_client::{Acceptors, Log};
use silt_testkit::{Credentials, until};
use silt_wire::protocol::control;

use super::{Shop, assert_fails};

const FIRST: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];
const ALL: [&str; 4] = ["acceptor-1", "acceptor-2", "acceptor-3", "acceptor-4"];

/// Whether all these `members` answer, and show what `holds`.
async fn all_show(members: &[&str], holds: fn(&Status) -> bool, log: &Log) -> bool {
    let statuses = log.census([]).await.statuses;
    let shown = statuses.iter().filter(|(it, _)| members.contains(&it.node.as_str()));
    shown.filter(|(_, status)| holds(status)).count() == members.len()
}

impl Shop {
    async fn with_a_written_fork() -> Self {
        let shop = Self::with_backup().await;
        shop.write("fork", 2).await;
        shop
    }

    /// Returns the fork's log, once these `members` have its tombstone.
    async fn back_up_and_purge(&self, members: &[&str]) -> Log {
        let Credentials { dialer, .. } = Credentials::of_controller(&self.cluster, "shop").await;
        let controller = control::Client::new(&dialer, "controller-1".parse().unwrap());
        let (fork, _routes) = controller.locate("shop".into(), "fork".into()).await.unwrap();
        let log = Acceptors::new(&dialer).log(fork.tenant, &fork.timeline);
        self.back_up().await;
        self.api.remove_branch("shop", "fork", true).await.unwrap();
        let is_deleted = |it: &Status| it.timeline_state == TimelineState::Deleted;
        until("it is deleted", async || all_show(members, is_deleted, &log).await).await;
        let records = self.cluster.dir().join("objects/first-members");
        until("it is reclaimed", async || silt_testkit::files_under(&records).len() == 1).await;
        log
    }

    /// A tombstone is dated by the first checkpoint after it, and dropped by one a day later.
    async fn let_tombstones_expire(&self, members: &[&str], log: &Log) {
        let mut days = 0;
        until("its tombstones have expired", async || {
            days += 2;
            for member in members {
                self.set_clock(member, days * 86_400).await;
            }
            all_show(members, Status::is_blank, log).await
        })
        .await;
    }

    /// Fails if the fork opens meanwhile.
    async fn until_the_purge_is_noticed(&self) {
        self.api.lsn("shop", "main").await.unwrap();
        let impatient = self.api.clone().retrying_for(Duration::ZERO);
        until("the search has come to an end", async || {
            let start = impatient.start_compute("shop", "fork", Default::default()).await;
            let refusals = [start.unwrap_err(), impatient.lsn("shop", "fork").await.unwrap_err()];
            assert!(refusals.iter().all(|it| matches!(it.kind(), NotFound | Unavailable)));
            refusals.iter().all(|it| it.to_string().contains("since the catalog's backup"))
        })
        .await;
    }
}

#[tokio::test]
async fn a_branch_that_only_a_former_member_remembers_does_not_open_empty() {
    let shop = Shop::with_a_written_fork().await;
    shop.api.upload("shop", "fork").await.unwrap();
    shop.cluster.silt("up --detach --acceptors 4").await;
    shop.cluster.silt("node drain acceptor-1").await;
    let log = shop.back_up_and_purge(&ALL[1..]).await;
    shop.let_tombstones_expire(&ALL[1..], &log).await;
    shop.restore_catalog(true, &ALL).await;
    shop.until_the_purge_is_noticed().await;
}

#[tokio::test]
async fn a_purged_branch_that_had_no_upload_does_not_open_empty_and_holds_up_no_drain() {
    let shop = Shop::with_a_written_fork().await;
    shop.cluster.silt("up --detach --acceptors 4").await;
    let log = shop.back_up_and_purge(&FIRST).await;
    shop.let_tombstones_expire(&FIRST, &log).await;
    shop.restore_catalog(true, &ALL).await;
    shop.until_the_purge_is_noticed().await;
    shop.cluster.silt("node drain acceptor-1").await;
    shop.until_the_purge_is_noticed().await;
    shop.api.remove_branch("shop", "fork", true).await.unwrap();
}

#[tokio::test]
async fn a_member_that_missed_a_commit_and_the_purge_revives_no_branch() {
    let shop = Shop::with_a_written_fork().await;
    shop.cluster.kill_node(FIRST[0]).await;
    shop.write("fork", 3).await;
    let log = shop.back_up_and_purge(&FIRST[1..]).await;
    shop.let_tombstones_expire(&FIRST[1..], &log).await;
    shop.restore_catalog(true, &FIRST).await;
    shop.until_the_purge_is_noticed().await;
    assert!(all_show(&FIRST[1..], Status::is_blank, &log).await);
}

#[tokio::test]
async fn a_purged_branch_stays_shut_when_its_tombstones_expire_after_the_restore() {
    let shop = Shop::with_a_written_fork().await;
    let log = shop.back_up_and_purge(&FIRST).await;
    shop.restore_catalog(true, &FIRST).await;
    assert_fails(shop.api.lsn("shop", "fork").await, NotFound, "has been deleted");
    shop.let_tombstones_expire(&FIRST, &log).await;
    assert_fails(shop.api.lsn("shop", "fork").await, NotFound, "has been deleted");
    shop.until_the_purge_is_noticed().await;

    // An undelete would show it without its commits.
    shop.cluster.silt("branch protect shop/fork").await;
    shop.cluster.silt("branch unprotect shop/fork").await;
    shop.api.remove_branch("shop", "fork", false).await.unwrap();
    assert!(shop.api.deleted_branches("shop").await.unwrap().is_empty());
}

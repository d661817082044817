//! A catalog that comes back from a backup is refused, and costs no log even when it is accepted.

use std::fs;
use std::time::Duration;

use silt_api::{CreateTenant, Stranded};
use silt_base::{ErrorKind, Lsn};
use silt_testkit::{Cluster, until};

use super::{Shop, assert_fails};

const CONTROLLER: &str = "controller-1";

impl Shop {
    /// Stops the controller, and copies one file of its directory over another.
    async fn copy_catalog(&self, from: &str, to: &str) {
        self.cluster.kill_node(CONTROLLER).await;
        let dir = self.cluster.dir_of(CONTROLLER);
        std::fs::copy(dir.join(from), dir.join(to)).unwrap();
    }

    /// Returns the edition that the controller names as lost.
    async fn expect_refusal(&self) -> String {
        let refusal = self.cluster.try_silt("node start controller-1").await;
        assert!(refusal.code != Some(0) && refusal.stderr.contains("is an old copy"));
        refusal.stderr.split_whitespace().last().unwrap().to_owned()
    }

    async fn accept_old_catalog(&self) {
        self.copy_catalog("old", "catalog.redb").await;
        let lost = self.expect_refusal().await;
        let mut start = self.cluster.command("node start controller-1");
        silt_testkit::run(start.env("SILT_LOST_CATALOG_EDITION", lost)).await.success();
    }

    /// Stops the acceptors, and takes their disks away or, the next time, puts them back.
    async fn swap_disks(&self, nodes: &[&str]) {
        for node in nodes {
            self.cluster.kill_node(node).await;
            let (dir, spare) =
                (self.cluster.dir_of(node), self.cluster.dir().join(format!("{node}.disk")));
            if spare.exists() {
                fs::remove_dir_all(&dir).unwrap();
                fs::rename(spare, dir).unwrap();
            } else {
                fs::rename(dir, spare).unwrap();
            }
        }
    }

    /// Waits until the search for the fork's WAL has failed for this reason.
    async fn until_search_fails(&self, reason: &str) {
        until("the search fails", async || self.cluster.log_of(CONTROLLER).contains(reason)).await;
    }

    async fn stranded_fork(&self) -> Stranded {
        let listed = self.api.stranded_timelines("").await.unwrap();
        listed.into_iter().find(|it| it.branch.as_deref() == Some("fork")).unwrap()
    }

    async fn log_bytes(&self) -> u64 {
        self.cluster.figure("acceptor-1", "upload_lag_bytes").await
    }
}

/// A shop with the backup `old`, which has `main` but not the branch `late`.
async fn shop_with_backup(upload_age: &str) -> Shop {
    let builder = Cluster::builder().embedded().setting("SILT_LOG_UPLOAD_AGE", upload_age);
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    shop.copy_catalog("catalog.redb", "old").await;
    shop.cluster.start_node(CONTROLLER).await;
    shop.fork("late", "main", None).await.unwrap();
    shop.write("main", 2).await;
    shop.api.upload("shop", "main").await.unwrap();
    shop
}

#[tokio::test]
async fn an_old_catalog_is_refused_and_the_newest_finds_everything_as_it_was() {
    let shop = shop_with_backup("1s").await;
    shop.write("late", 3).await;
    shop.cool(&["main", "late"]).await;
    shop.copy_catalog("catalog.redb", "newest").await;
    shop.copy_catalog("old", "catalog.redb").await;
    assert_eq!(shop.expect_refusal().await, shop.expect_refusal().await);

    shop.copy_catalog("newest", "catalog.redb").await;
    shop.cluster.start_node(CONTROLLER).await;
    assert_eq!((shop.steps("main").await, shop.steps("late").await), ("1,2".into(), "1,3".into()));
}

#[tokio::test]
async fn an_old_catalog_that_is_accepted_keeps_later_commits_and_discards_no_log() {
    const LATE_BYTES: u64 = 1 << 20;
    let shop = shop_with_backup("1h").await;
    let fill = format!("select pg_logical_emit_message(true, '', repeat('x', {LATE_BYTES}))");
    shop.connect("late").await.execute(&fill).await;
    shop.cool(&["main", "late"]).await;
    shop.accept_old_catalog().await;

    shop.write("main", 4).await;
    shop.api.upload("shop", "main").await.unwrap();
    shop.cool(&["main"]).await;
    assert_eq!(shop.steps("main").await, "1,2,4");
    assert_eq!(shop.api.scrub("shop").await.unwrap().problems, [""; 0]);

    // A log that begins now is reported, and so trimmed, only after the unknown one has been.
    shop.fork("last", "main", None).await.unwrap();
    shop.connect("last").await.execute(&format!("{fill}; {fill}")).await;
    until("the log is counted", async || shop.log_bytes().await >= 3 * LATE_BYTES).await;
    shop.api.upload("shop", "last").await.unwrap();
    until("it is trimmed", async || shop.log_bytes().await < 2 * LATE_BYTES).await;
    assert!(shop.log_bytes().await >= LATE_BYTES);
}

#[tokio::test]
async fn a_fork_that_was_first_written_after_the_backup_keeps_its_wal() {
    const FORKS: [&str; 3] = ["one", "two", "three"];
    let builder = Cluster::builder().embedded().arguments("--acceptors 6");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    for fork in FORKS.into_iter().chain(["unwritten"]) {
        shop.fork(fork, "main", None).await.unwrap();
    }
    shop.copy_catalog("catalog.redb", "old").await;
    shop.cluster.start_node(CONTROLLER).await;
    let mut heads = Vec::new();
    for fork in FORKS {
        heads.push(shop.write(fork, 2).await);
    }
    shop.api.upload("shop", "main").await.unwrap();
    shop.cool(&FORKS).await;
    shop.accept_old_catalog().await;

    for (fork, head) in FORKS.into_iter().zip(heads).rev() {
        assert!(shop.api.lsn("shop", fork).await.unwrap() >= head, "{fork} has gone back");
        shop.write(fork, 3).await;
        shop.cool(&[fork]).await;
        assert_eq!(shop.steps(fork).await, "1,2,3");
    }
    shop.api.lsn("shop", "unwritten").await.unwrap();
    shop.write("unwritten", 4).await;
    assert_eq!(shop.steps("unwritten").await, "1,4");
}

const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];

/// A shop with the backup `old`, in which `fork` has had no writer.
async fn shop_with_unwritten_fork() -> Shop {
    let builder = Cluster::builder().embedded().setting("SILT_LOG_UPLOAD_AGE", "1h");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    shop.fork("fork", "main", None).await.unwrap();
    shop.cool(&["main"]).await;
    shop.api.upload("shop", "main").await.unwrap();
    shop.copy_catalog("catalog.redb", "old").await;
    shop.cluster.start_node(CONTROLLER).await;
    shop
}

/// Commits step 2 on `fork`, and returns where its WAL ends.
async fn write_fork(shop: &Shop) -> Lsn {
    shop.write("fork", 2).await;
    shop.cool(&["fork"]).await;
    shop.api.lsn("shop", "fork").await.unwrap()
}

#[tokio::test]
async fn a_fork_whose_acceptors_were_all_unknown_is_rescued_from_object_storage() {
    let shop = shop_with_unwritten_fork().await;
    shop.cluster.silt("up --detach --acceptors 6").await;
    for node in ACCEPTORS {
        shop.cluster.silt(&format!("node drain {node}")).await;
    }
    let head = write_fork(&shop).await;
    shop.api.upload("shop", "fork").await.unwrap();
    shop.cool(&["fork"]).await;
    for node in ["acceptor-4", "acceptor-5", "acceptor-6", "pageserver-1", "pageserver-2"] {
        shop.cluster.kill_node(node).await;
    }
    shop.accept_old_catalog().await;
    for node in ["pageserver-1", "pageserver-2"] {
        shop.cluster.start_node(node).await;
    }

    shop.until_search_fails("no acceptor that answers has the WAL").await;
    assert_eq!(shop.stranded_fork().await.kept_through, head);
    shop.cluster.silt("rescue shop/fork --accept-loss").await;
    assert_eq!(shop.steps("fork").await, "1,2");
}

#[tokio::test]
async fn a_fork_whose_acceptors_are_on_new_disks_waits_for_the_old_ones() {
    let shop = shop_with_unwritten_fork().await;
    write_fork(&shop).await;
    shop.swap_disks(&ACCEPTORS).await;
    shop.accept_old_catalog().await;
    for node in ACCEPTORS {
        shop.cluster.start_node(node).await;
    }

    shop.until_search_fails("may be on a disk of acceptor-1, acceptor-2, acceptor-3").await;
    let reasons = ACCEPTORS.map(|node| format!("{node} is on another disk"));
    until("they are named", async || shop.stranded_fork().await.missing == reasons).await;
    let api = shop.cluster.api().await.retrying_for(Duration::ZERO);
    assert_fails(api.lsn("shop", "fork").await, ErrorKind::Unavailable, "no majority");
    shop.swap_disks(&ACCEPTORS).await;
    for node in ACCEPTORS {
        shop.cluster.start_node(node).await;
    }
    until("it is found", async || shop.api.lsn("shop", "fork").await.is_ok()).await;
    assert_eq!(shop.steps("fork").await, "1,2");
}

#[tokio::test]
async fn a_rescue_names_silent_acceptors_and_gives_up_none_that_wakes_meanwhile() {
    let shop = shop_with_unwritten_fork().await;
    write_fork(&shop).await;
    ACCEPTORS.into_iter().for_each(|node| shop.cluster.pause_node(node));
    shop.accept_old_catalog().await;
    let is_named = async || {
        shop.stranded_fork().await.missing == ACCEPTORS.map(|node| format!("{node} is down"))
    };
    until("the silent acceptors are named", is_named).await;

    let api = shop.cluster.api().await.retrying_for(Duration::ZERO);
    let fork = shop.stranded_fork().await;
    let wake = async {
        // After the first round of questions has timed out.
        tokio::time::sleep(Duration::from_millis(2500)).await;
        ACCEPTORS.into_iter().for_each(|node| shop.cluster.resume_node(node));
    };
    assert_fails(tokio::join!(api.rescue(&fork), wake).0, ErrorKind::Conflict, "nothing is lost");
    assert_eq!(shop.steps("fork").await, "1,2");
}

#[tokio::test]
async fn a_fork_is_not_deleted_while_a_writer_of_the_lost_catalog_may_commit() {
    let shop = shop_with_unwritten_fork().await;
    let writer = shop.connect("fork").await;
    writer.execute("insert into steps values (2)").await;
    ACCEPTORS.into_iter().for_each(|node| shop.cluster.pause_node(node));
    shop.accept_old_catalog().await;

    let api = shop.cluster.api().await.retrying_for(Duration::ZERO);
    assert_fails(api.remove_branch("shop", "fork", true).await, ErrorKind::Unavailable, "fenced");
    ACCEPTORS.into_iter().for_each(|node| shop.cluster.resume_node(node));
    until("it is deleted", async || shop.api.branch("shop", "fork").await.is_err()).await;
    assert!(writer.try_rows("insert into steps values (3)").await.is_err());
}

#[tokio::test]
async fn an_old_catalog_that_is_accepted_learns_of_a_later_split() {
    let shop = shop_with_backup("1s").await;
    shop.api.split_tenant("shop", 4).await.unwrap();
    shop.write("main", 3).await;
    shop.cool(&["main", "late"]).await;
    shop.api.upload("shop", "main").await.unwrap();
    until("the WAL is trimmed", async || shop.log_bytes().await == 0).await;
    shop.accept_old_catalog().await;

    assert_eq!(shop.api.tenant("shop").await.unwrap().shards, 4);
    shop.write("main", 4).await;
    shop.api.upload("shop", "main").await.unwrap();
    shop.cool(&["main"]).await;
    assert_eq!(shop.steps("main").await, "1,2,3,4");
    assert_eq!(shop.api.scrub("shop").await.unwrap().problems, [""; 0]);
}

//! What a time shows, and which moments a branch no longer has.

use std::collections::BTreeMap;
use std::time::Duration;

use silt_api::{At, CreateBranch, CreateTenant, RestoreBranch, Timestamp, UpdateTenant, UrlQuery};
use silt_base::ErrorKind::{NotKept, Unavailable};
use silt_base::{ErrorKind, Result};
use silt_catalog::Catalog;
use silt_testkit::{Cluster, Session, until};

use super::{Shop, assert_fails, steps};

const CONTROLLER: &str = "controller-1";

impl Shop {
    /// Commits `step` on the branch, and returns a time after it.
    pub(super) async fn timed_write(&self, branch: &str, step: u32) -> At {
        self.write(branch, step).await;
        now()
    }

    async fn view(&self, branch: &str, at: At) -> Result<Session> {
        let which = UrlQuery { at: Some(at), admin: false };
        Ok(Session::connect(&self.api.url("shop", branch, which).await?.url).await)
    }

    pub(super) async fn shown(&self, branch: &str, at: At) -> Result<String> {
        Ok(steps(&self.view(branch, at).await?).await)
    }

    /// What the LSN shows that the refusal of `at` offers.
    pub(super) async fn shown_by_refusal(&self, branch: &str, at: At, kind: ErrorKind) -> String {
        let refusal = self.shown(branch, at).await.unwrap_err();
        assert_eq!(refusal.kind(), kind, "{refusal}");
        let text = refusal.to_string();
        let lsn =
            text.split([' ', ',']).filter(|it| it.contains('/')).find_map(|it| it.parse().ok());
        self.steps_at(branch, lsn.expect(&text)).await
    }

    pub(super) async fn restore(&self, branch: &str, at: At, keep_as: &str) -> Result<()> {
        let wanted = RestoreBranch { at, keep_as: Some(keep_as.into()) };
        self.api.restore_branch("shop", branch, &wanted).await.map(drop)
    }

    /// Returns a time after the last commit, and then calls `setval` with no commit.
    async fn time_before_setval(&self, branch: &str) -> At {
        let session = self.connect(branch).await;
        session.execute("create sequence ids; select setval('ids', 100)").await;
        let time = now();
        session.execute("begin; select setval('ids', 1); rollback").await;
        self.cool(&[branch]).await;
        time
    }

    /// Like [`Shop::timed_write`], by the compute's clock.
    async fn write_by_computes_clock(&self, branch: &str, step: u32) -> At {
        self.write(branch, step).await;
        let session = self.connect(branch).await;
        At::Time(session.value("select clock_timestamp()::text").await.parse().unwrap())
    }

    /// A shop whose only controller has a clock that is `seconds` ahead.
    async fn with_controller_ahead_by(seconds: i32) -> Self {
        let shop =
            Self::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
        shop.set_clock(CONTROLLER, seconds.into()).await;
        shop
    }

    /// Leaves of the catalog what Silt 0.1 would have written about restores.
    async fn forget_eras(&self) {
        self.forget_tables(&["eras/"]).await;
    }

    async fn forget_tables(&self, tables: &[&str]) {
        self.cluster.kill_node(CONTROLLER).await;
        {
            let file = self.cluster.dir_of(CONTROLLER).join("catalog.redb");
            let catalog = Catalog::embedded(&file).unwrap();
            let edit = catalog.begin();
            for table in tables {
                for row in catalog.range(table, "", 100).await.unwrap() {
                    edit.delete(row.key);
                }
            }
            let timelines = catalog.range("timeline/", "", 100).await.unwrap();
            for row in timelines.into_iter().chain(catalog.get("version/").await.unwrap()) {
                let (format, body) = row.value.split_at(1);
                let mut fields: BTreeMap<String, ciborium::Value> =
                    ciborium::from_reader(body).unwrap();
                fields.retain(|name, _| name != "created_at" && name != "sanitized_from");
                // So that the migrations run.
                fields
                    .entry("migrated".into())
                    .and_modify(|steps| *steps = ciborium::Value::Array(vec![]));
                let mut value = format.to_vec();
                ciborium::into_writer(&fields, &mut value).unwrap();
                edit.put(row.key, value);
            }
            assert!(edit.commit().await.unwrap());
        }
        self.cluster.start_node(CONTROLLER).await;
    }
}

pub(super) fn now() -> At {
    At::Time(Timestamp::now())
}

#[tokio::test]
async fn a_time_shows_nothing_that_a_later_transaction_did_outside_mvcc() {
    let shop = Shop::start().await;
    let session = shop.connect("main").await;
    session.execute("create sequence ids; select setval('ids', 100)").await;
    let before_setval = shop.timed_write("main", 1).await;
    session.execute("select setval('ids', 1)").await;
    let view = shop.view("main", before_setval).await.unwrap();
    assert_eq!(view.number("select last_value from ids").await, 100);

    let before_drop = shop.timed_write("main", 2).await;
    drop(session);
    let url = shop.url("main", None).await.unwrap();
    let elsewhere = format!("{}/postgres", url.rsplit_once('/').unwrap().0);
    Session::connect(&elsewhere).await.execute("drop database app with (force)").await;
    shop.restore("main", before_drop, "dropped").await.unwrap();
    assert_eq!(shop.steps("main").await, "1,2");
}

#[tokio::test]
async fn a_time_that_a_restore_left_behind_is_refused_with_the_branch_that_has_it() {
    let shop = Shop::start().await;
    let first = shop.timed_write("main", 1).await;
    let second = shop.timed_write("main", 2).await;
    let still_second = now();
    let third = shop.timed_write("main", 3).await;
    let wanted = CreateBranch { at: Some(first), ..CreateBranch::fork("early", "main") };
    shop.api.create_branch("shop", &wanted).await.unwrap();
    assert_fails(shop.shown("early", second).await, NotKept, "shop/main has it");

    shop.restore("main", second, "old").await.unwrap();
    let restored = now();
    let fourth = shop.timed_write("main", 4).await;
    shop.fork("child", "main", None).await.unwrap();
    for branch in ["main", "child"] {
        for (at, shown) in [(first, "1"), (still_second, "1,2"), (restored, "1,2")] {
            assert_eq!(shop.shown(branch, at).await.unwrap(), shown);
        }
        assert_fails(shop.shown(branch, third).await, NotKept, "shop/old has it");
    }
    assert_fails(shop.restore("main", third, "never").await, NotKept, "shop/old has it");
    assert_fails(shop.shown("early", second).await, NotKept, "shop/old has it");
    assert_eq!(shop.shown("old", third).await.unwrap(), "1,2,3");

    // The new timeline is a sibling of the one that has the fourth step.
    shop.restore("main", second, "newer").await.unwrap();
    assert_fails(shop.shown("main", third).await, NotKept, "shop/old has it");
    assert_fails(shop.shown("main", fourth).await, NotKept, "shop/newer has it");
    assert_fails(shop.shown("newer", third).await, NotKept, "shop/old has it");
    assert_eq!(shop.shown("newer", fourth).await.unwrap(), "1,2,4");
    shop.api.remove_branch("shop", "old", true).await.unwrap();
    assert_fails(shop.shown("main", third).await, NotKept, "deleted");
    assert_eq!(shop.shown("main", second).await.unwrap(), "1,2");
}

#[tokio::test]
async fn a_time_that_a_reset_dropped_is_refused() {
    let shop = Shop::start().await;
    let before_fork = shop.timed_write("main", 1).await;
    shop.fork("work", "main", None).await.unwrap();
    let dropped = shop.timed_write("work", 2).await;
    shop.write("main", 3).await;
    shop.api.reset_branch("shop", "work").await.unwrap();
    assert_fails(shop.shown("work", dropped).await, NotKept, "reset");
    assert_eq!(shop.shown("work", before_fork).await.unwrap(), "1");
    assert_eq!(shop.shown("work", now()).await.unwrap(), "1,3");
}

#[tokio::test]
async fn a_reset_drops_the_times_from_before_a_keeper_was_made() {
    let shop = Shop::start().await;
    let before_fork = shop.timed_write("main", 1).await;
    shop.fork("work", "main", None).await.unwrap();
    let first = shop.timed_write("work", 2).await;
    shop.api.reset_branch("shop", "work").await.unwrap();
    let second = shop.timed_write("work", 3).await;
    shop.restore("work", before_fork, "kept").await.unwrap();
    for _ in 0..2 {
        shop.api.reset_branch("shop", "kept").await.unwrap();
        for dropped in [first, second] {
            assert_fails(shop.shown("kept", dropped).await, NotKept, "reset");
        }
        assert_eq!(shop.shown("kept", before_fork).await.unwrap(), "1");
    }
}

#[tokio::test]
async fn a_child_goes_back_no_further_than_its_fork_once_its_parent_is_deleted() {
    let shop = Shop::start().await;
    let early = [At::Position(shop.write("main", 1).await), now()];
    shop.write("main", 2).await;
    for (parent, shown) in [("busy", "1,2,3"), ("idle", "1,2")] {
        shop.fork(parent, "main", None).await.unwrap();
        if parent == "busy" {
            // WAL after the last commit, so that a time has to mean the fork point.
            shop.write(parent, 3).await;
            shop.cool(&[parent]).await;
        }
        let child = &format!("child-of-{parent}");
        let forked_at = shop.fork(child, parent, None).await.unwrap().forked_at;
        assert_eq!(shop.shown(child, early[0]).await.unwrap(), "1");
        shop.api.delete_branch("shop", parent).await.unwrap();
        for at in early {
            assert_fails(shop.shown(child, at).await, NotKept, "oldest");
        }
        for at in [At::Position(forked_at), now()] {
            assert_eq!(shop.shown(child, at).await.unwrap(), shown);
        }
    }
    shop.fork("grandchild", "child-of-busy", None).await.unwrap();
    assert_fails(shop.shown("grandchild", early[0]).await, NotKept, "oldest");
}

#[tokio::test]
async fn the_present_time_works_after_the_last_commit_has_left_the_window() {
    let tenant = CreateTenant { history_seconds: Some(0), ..CreateTenant::named("shop") };
    let shop = Shop::start_with(Cluster::builder(), tenant).await;
    let early = shop.timed_write("main", 1).await;
    let commit = shop.write("main", 2).await;
    shop.cool(&["main"]).await;
    assert!(shop.api.cleanup("shop", "main").await.unwrap().horizon > commit);
    assert_eq!(shop.shown("main", now()).await.unwrap(), "1,2");
    assert_fails(shop.shown("main", early).await, NotKept, "oldest");

    // So does a URL that was fetched before the commit left.
    let keep = async |seconds| {
        let wanted = UpdateTenant { history_seconds: Some(seconds), ..Default::default() };
        shop.api.update_tenant("shop", &wanted).await.unwrap()
    };
    keep(3600).await;
    let commit = shop.write("main", 3).await;
    shop.cool(&["main"]).await;
    shop.api.cleanup("shop", "main").await.unwrap();
    let url = shop.api.url("shop", "main", UrlQuery { at: Some(now()), admin: false }).await;
    keep(0).await;
    assert!(shop.api.cleanup("shop", "main").await.unwrap().horizon > commit);
    assert_eq!(steps(&Session::connect(&url.unwrap().url).await).await, "1,2,3");
}

#[tokio::test]
async fn what_a_page_server_holds_is_read_with_no_acceptor_even_while_a_restore_waits() {
    let shop = Shop::start().await;
    shop.write("main", 1).await;
    let (second, third) = (shop.write("main", 2).await, shop.write("main", 3).await);
    let url = shop.url("main", Some(third)).await.unwrap();
    assert_eq!(steps(&Session::connect(&url).await).await, "1,2,3");
    shop.api.stop_compute("shop", "main", Default::default()).await.unwrap();
    for acceptor in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        shop.cluster.kill_node(acceptor).await;
    }
    let reader = Session::connect(&url).await;
    assert_eq!(steps(&reader).await, "1,2,3");

    let once = shop.api.clone().retrying_for(Duration::ZERO);
    let wanted = RestoreBranch { at: At::Position(second), keep_as: None };
    assert_fails(once.restore_branch("shop", "main", &wanted).await, Unavailable, "fenced");
    assert_eq!(steps(&reader).await, "1,2,3");
    assert_eq!(shop.steps_at("main", second).await, "1,2");
}

#[tokio::test]
async fn a_longer_window_does_not_make_an_old_time_show_later_wal() {
    let tenant = CreateTenant { history_seconds: Some(0), ..CreateTenant::named("shop") };
    let shop = Shop::start_with(Cluster::builder(), tenant).await;
    let before_setval = shop.time_before_setval("main").await;
    shop.api.cleanup("shop", "main").await.unwrap();
    let longer = UpdateTenant { history_seconds: Some(3600), ..Default::default() };
    shop.api.update_tenant("shop", &longer).await.unwrap();
    assert_fails(shop.shown("main", before_setval).await, NotKept, "oldest");

    // Later commits and uploads do not take the idle time before them away.
    let idle = now();
    shop.write("main", 1).await;
    shop.cool(&["main"]).await;
    let view = shop.view("main", idle).await.unwrap();
    assert_eq!(view.number("select count(*) from steps").await, 0);
}

#[tokio::test]
async fn a_parents_reset_does_not_make_a_time_show_later_wal() {
    let shop = Shop::start().await;
    shop.fork("parent", "main", None).await.unwrap();
    shop.write("parent", 1).await;
    let before_setval = shop.time_before_setval("parent").await;
    shop.fork("child", "parent", None).await.unwrap();
    shop.api.reset_branch("shop", "parent").await.unwrap();
    assert_fails(shop.shown("child", before_setval).await, NotKept, "oldest");
    assert_eq!(shop.shown("child", now()).await.unwrap(), "1");
}

#[tokio::test]
async fn commits_of_a_fast_clock_stay_before_the_restore_or_reset_that_left_them() {
    let shop = Shop::with_controller_ahead_by(-3).await;
    let first = At::Position(shop.write("main", 1).await);
    shop.fork("work", "main", None).await.unwrap();
    let dropped = shop.write_by_computes_clock("work", 2).await;
    // Only a commit after the time proves the skew, however long the reset then takes to come.
    shop.write("work", 3).await;
    shop.api.reset_branch("shop", "work").await.unwrap();
    assert_fails(shop.shown("work", dropped).await, NotKept, "reset");
    let left = shop.write_by_computes_clock("main", 2).await;
    shop.write("main", 3).await;
    shop.restore("main", first, "old").await.unwrap();
    assert_fails(shop.shown("main", left).await, NotKept, "shop/old has it");
    assert_eq!(shop.shown("old", left).await.unwrap(), "1,2");
}

#[tokio::test]
async fn commits_of_a_slow_host_stay_after_the_restore_or_fork_that_they_followed() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    shop.set_hosts_clock(-120).await;
    let first = At::Position(shop.write("main", 1).await);
    shop.fork("work", "main", None).await.unwrap();
    let dropped = shop.timed_write("work", 2).await;
    shop.api.reset_branch("shop", "work").await.unwrap();
    assert_fails(shop.shown("work", dropped).await, NotKept, "reset");
    shop.restore("main", first, "old").await.unwrap();
    let restored = now();
    let second = shop.timed_write("main", 2).await;
    assert_eq!(shop.shown("main", restored).await.unwrap(), "1");
    assert_eq!(shop.shown("main", second).await.unwrap(), "1,2");
}

#[tokio::test]
async fn a_time_that_a_restore_by_the_first_release_left_behind_is_refused() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let first = shop.timed_write("main", 1).await;
    let second = shop.timed_write("main", 2).await;
    let third = shop.timed_write("main", 3).await;
    let wanted = CreateBranch { at: Some(first), ..CreateBranch::fork("early", "main") };
    shop.api.create_branch("shop", &wanted).await.unwrap();
    shop.restore("main", first, "old").await.unwrap();
    let restored = now();
    let fourth = shop.timed_write("main", 4).await;
    shop.fork("child", "main", None).await.unwrap();
    shop.forget_eras().await;

    for branch in ["main", "child"] {
        assert_eq!(shop.shown(branch, fourth).await.unwrap(), "1,4");
        // Another restore may have come and gone between the two commits.
        for at in [first, restored] {
            assert_eq!(shop.shown_by_refusal(branch, at, NotKept).await, "1");
        }
    }
    for branch in ["main", "child", "early"] {
        assert_fails(shop.shown(branch, third).await, NotKept, "shop/old has it");
    }
    assert_eq!(shop.shown("early", now()).await.unwrap(), "1");
    assert_eq!(shop.shown("old", second).await.unwrap(), "1,2");
    assert_eq!(shop.shown_by_refusal("old", third, NotKept).await, "1,2,3");
    shop.api.remove_branch("shop", "old", true).await.unwrap();
    for at in [second, third] {
        assert_fails(shop.shown("main", at).await, NotKept, "deleted");
    }
    assert_eq!(shop.shown_by_refusal("main", first, NotKept).await, "1");
}

#[tokio::test]
async fn what_the_first_release_left_behind_stays_refused_after_more_restores() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let first = At::Position(shop.write("main", 1).await);
    let second = shop.timed_write("main", 2).await;
    shop.restore("main", first, "old").await.unwrap();
    shop.restore("old", first, "older").await.unwrap();
    shop.forget_eras().await;
    shop.fork("child", "main", None).await.unwrap();
    shop.restore("main", first, "newer").await.unwrap();
    // The answer is the same before and after the timeline that `main` left is reclaimed.
    for pause in [0, 3] {
        tokio::time::sleep(Duration::from_secs(pause)).await;
        for branch in ["main", "child", "old"] {
            assert_fails(shop.shown(branch, second).await, NotKept, "shop/older has it");
        }
    }
    assert_eq!(shop.shown_by_refusal("older", second, NotKept).await, "1,2");
}

#[tokio::test]
async fn a_controller_that_is_an_hour_behind_dates_what_it_leaves_by_the_clusters_time() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let first = shop.write("main", 1).await;
    let second = shop.timed_write("main", 2).await;
    shop.set_clock(CONTROLLER, -3600).await;
    shop.fork("early", "main", Some(first)).await.unwrap();
    shop.restore("main", At::Position(first), "old").await.unwrap();
    shop.set_clock(CONTROLLER, 0).await;
    for branch in ["early", "main"] {
        assert_fails(shop.shown(branch, second).await, NotKept, "shop/old has it");
    }
    assert_eq!(shop.shown("early", now()).await.unwrap(), "1");
}

#[tokio::test]
async fn a_restore_by_the_first_release_may_have_come_at_any_time_before_the_upgrade() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let first = At::Position(shop.write("main", 1).await);
    let second = shop.timed_write("main", 2).await;
    shop.restore("main", first, "old").await.unwrap();
    shop.api.remove_branch("shop", "old", true).await.unwrap();
    shop.forget_tables(&["eras/", "clock/"]).await;
    assert_fails(shop.shown("main", second).await, NotKept, "deleted");
    until("the present works", async || shop.shown("main", now()).await.is_ok()).await;
}

#[tokio::test]
async fn two_restores_by_the_first_release_leave_no_trace_once_the_keeper_is_gone() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let first = At::Position(shop.write("main", 1).await);
    shop.restore("main", first, "older").await.unwrap();
    let second = shop.timed_write("main", 2).await;
    shop.restore("main", first, "old").await.unwrap();
    shop.api.remove_branch("shop", "old", true).await.unwrap();
    shop.forget_tables(&["eras/", "clock/"]).await;
    assert!(shop.shown("main", second).await.is_err(), "shows the restore point");
}

#[tokio::test]
async fn a_fork_of_the_first_release_is_in_doubt_until_its_first_commit() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let before_fork = shop.timed_write("main", 1).await;
    let start = At::Position(shop.fork("work", "main", None).await.unwrap().forked_at);
    let left = shop.timed_write("work", 2).await;
    shop.restore("work", start, "gone").await.unwrap();
    shop.api.remove_branch("shop", "gone", true).await.unwrap();
    let third = shop.timed_write("work", 3).await;
    let last = shop.timed_write("work", 4).await;
    shop.restore("work", start, "kept").await.unwrap();
    shop.forget_tables(&["eras/", "clock/"]).await;
    for branch in ["work", "kept"] {
        assert_fails(shop.shown(branch, left).await, NotKept, "may have");
        assert_eq!(shop.shown(branch, before_fork).await.unwrap(), "1");
    }
    assert_eq!(shop.shown("kept", third).await.unwrap(), "1,3");
    assert_eq!(shop.shown_by_refusal("kept", last, NotKept).await, "1,3,4");
    assert_eq!(shop.shown("main", left).await.unwrap(), "1");
}

#[tokio::test]
async fn a_keeper_that_the_first_release_restored_to_its_own_start_looks_untouched() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    shop.cool(&["main"]).await;
    let end = At::Position(shop.api.resolve("shop", "main", None).await.unwrap());
    shop.restore("main", end, "gone").await.unwrap();
    let second = shop.timed_write("main", 2).await;
    shop.restore("main", end, "kept").await.unwrap();
    shop.restore("kept", end, "gone-too").await.unwrap();
    for keeper in ["gone", "gone-too"] {
        shop.api.remove_branch("shop", keeper, true).await.unwrap();
    }
    shop.forget_tables(&["eras/", "clock/"]).await;
    assert_fails(shop.shown("kept", second).await, NotKept, "may have");
}

#[tokio::test]
async fn a_reset_drops_the_times_of_a_keeper_that_a_fast_controller_made() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    let start = At::Position(shop.fork("work", "main", None).await.unwrap().forked_at);
    shop.set_clock(CONTROLLER, 3600).await;
    shop.restore("work", start, "kept").await.unwrap();
    shop.set_clock(CONTROLLER, 0).await;
    let dropped = shop.timed_write("kept", 2).await;
    shop.api.reset_branch("shop", "kept").await.unwrap();
    assert_fails(shop.shown("kept", dropped).await, NotKept, "reset");
}

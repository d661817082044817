//! No wrong clock makes anything go early, or goes unnoticed.

use std::fmt::Display;

use silt_api::{At, CreateBranch, CreateTenant};
use silt_base::ErrorKind::{Denied, Invalid, NotKept};
use silt_testkit::{Cluster, run, until};

use super::times::now;
use super::{Shop, assert_fails};

const CONTROLLER: &str = "controller-1";
const HOST: &str = "compute-1";
const FAKETIME_LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";
const DAY: i64 = 86_400;

impl Shop {
    /// Restarts a node with a clock that is `seconds` ahead.
    pub(super) async fn set_clock(&self, node: &str, seconds: i64) {
        self.restart_with(node, &[("FAKETIME", &format!("{seconds:+}"))]).await;
    }

    /// Restarts a node under libfaketime.
    pub(super) async fn restart_with(&self, node: &str, environment: &[(&str, &str)]) {
        self.cluster.kill_node(node).await;
        let mut start = self.cluster.command(&format!("node start {node}"));
        start.env("LD_PRELOAD", FAKETIME_LIBRARY);
        start.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").envs(environment.iter().copied());
        run(&mut start).await.success();
    }

    pub(super) async fn set_acceptors_clocks(&self, numbers: &[u8], seconds: i64) {
        for number in numbers {
            self.set_clock(&format!("acceptor-{number}"), seconds).await;
        }
    }

    /// Restarts the host with a clock that is `seconds` ahead, for its Postgres too.
    pub(super) async fn set_hosts_clock(&self, seconds: impl Display) {
        let (offset, dir) = (format!("{seconds:+}"), self.cluster.dir_of(HOST));
        let programs = dir.join(format!("clock{offset}/bin"));
        std::fs::create_dir_all(&programs).unwrap();
        let source = include_str!("../../../../promises/src/nemesis/wrong_clock.c");
        std::fs::write(programs.join("postgres.c"), source).unwrap();
        let mut compile = tokio::process::Command::new("cc");
        compile.current_dir(&programs).args(["-static", "postgres.c", "-o", "postgres"]);
        // A sandbox shows the `lib` beside its program's directory.
        let link = programs.with_file_name("lib");
        if !link.exists() {
            std::os::unix::fs::symlink(silt_testkit::postgres_binaries().path(".."), &link)
                .unwrap();
        }
        let real = link.join("bin").display().to_string();
        let defines = [("OFFSET", &*offset), ("LIBRARY", FAKETIME_LIBRARY), ("PROGRAMS", &real)];
        run(compile.args(defines.map(|(name, text)| format!("-D{name}={text:?}")))).await.success();
        let programs = programs.to_str().unwrap();
        self.restart_with(HOST, &[("FAKETIME", &offset), ("SILT_POSTGRES_BIN", programs)]).await;
    }

    async fn fork_for(&self, name: &str, seconds: i64) {
        let ttl_seconds = Some(seconds as u64);
        let wanted = CreateBranch { ttl_seconds, ..CreateBranch::fork(name, "main") };
        self.api.create_branch("shop", &wanted).await.unwrap();
    }
}

/// Sets every kind of deadline by a clock that is `before` ahead, and then has one that is `after`
/// ahead run the queue.
async fn nothing_goes_early(before: i64, after: i64) {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let early = shop.write("main", 1).await;
    shop.write("main", 2).await;
    shop.set_clock(CONTROLLER, before).await;
    shop.cool(&["main"]).await;
    shop.api.upload("shop", "main").await.unwrap();
    shop.fork_for("review", 3 * DAY).await;
    shop.fork("slip", "main", None).await.unwrap();
    for is_protected in [true, false] {
        shop.api.set_protected("shop", "slip", is_protected).await.unwrap();
    }
    shop.api.delete_branch("shop", "slip").await.unwrap();
    shop.api.create_tenant(&CreateTenant::named("gone")).await.unwrap();
    shop.api.remove_tenant("gone", false).await.unwrap();

    shop.set_clock(CONTROLLER, after).await;
    // Its task is the last in the queue.
    shop.fork_for("brief", 2).await;
    until("a short life ends", async || shop.api.branch("shop", "brief").await.is_err()).await;
    shop.api.cleanup("shop", "main").await.unwrap();
    assert_eq!(shop.steps_at("main", early).await, "1");
    assert_eq!(shop.steps("review").await, "1,2");
    shop.api.undelete_branch("shop", "slip", &Default::default()).await.unwrap();
    shop.api.undelete_tenant("gone", &Default::default()).await.unwrap();
}

#[tokio::test]
async fn a_controller_whose_clock_is_ahead_destroys_nothing() {
    nothing_goes_early(0, 8 * DAY).await;
}

#[tokio::test]
async fn nor_does_one_whose_clock_was_behind() {
    nothing_goes_early(-8 * DAY, 0).await;
}

#[tokio::test]
async fn commits_that_bear_old_times_keep_their_window() {
    let tenant = CreateTenant { history_seconds: Some(3600), ..CreateTenant::named("shop") };
    let shop = Shop::start_with(Cluster::builder().embedded(), tenant).await;
    // Or the count, which is younger than the window, would keep all history by itself.
    let is_believed = ("SILT_PLANTED_BUG", "deadlines-trust-one-clock");
    shop.restart_with(CONTROLLER, &[("FAKETIME", "+2h"), is_believed]).await;
    let early = shop.write("main", 1).await;
    shop.write("main", 2).await;
    shop.cool(&["main"]).await;
    shop.api.upload("shop", "main").await.unwrap();
    assert!(shop.api.cleanup("shop", "main").await.unwrap().horizon < early);
    assert_eq!(shop.steps_at("main", early).await, "1");
}

#[tokio::test]
async fn a_controller_that_is_ahead_costs_a_fork_none_of_its_own_times() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let first = shop.write("main", 1).await;
    let second = shop.timed_write("main", 2).await;
    shop.fork("work", "main", None).await.unwrap();
    shop.set_clock(CONTROLLER, 3600).await;
    shop.fork("early", "main", Some(first)).await.unwrap();
    shop.api.reset_branch("shop", "work").await.unwrap();
    shop.set_clock(CONTROLLER, 0).await;
    assert_fails(shop.shown("early", second).await, NotKept, "shop/main has it");
    for (branch, inherited) in [("early", "1"), ("work", "1,2")] {
        let idle = now();
        let third = shop.timed_write(branch, 3).await;
        shop.write(branch, 4).await;
        assert_eq!(shop.shown(branch, third).await.unwrap(), format!("{inherited},3"));
        assert_eq!(shop.shown_by_refusal(branch, idle, Invalid).await, inherited);
    }
}

#[tokio::test]
async fn a_controller_that_was_ahead_hides_no_later_restore() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let first = At::Position(shop.write("main", 1).await);
    shop.set_clock(CONTROLLER, 3600).await;
    shop.restore("main", first, "older").await.unwrap();
    shop.set_clock(CONTROLLER, 0).await;
    assert_eq!(shop.shown("main", now()).await.unwrap(), "1");
    let second = shop.timed_write("main", 2).await;
    shop.restore("main", first, "old").await.unwrap();
    assert_fails(shop.shown("main", second).await, NotKept, "shop/old has it");
}

#[tokio::test]
async fn two_slow_acceptors_do_not_make_a_time_show_a_fork_point() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let first = shop.write("main", 1).await;
    let second = shop.timed_write("main", 2).await;
    shop.cool(&["main"]).await;
    shop.set_acceptors_clocks(&[1, 2], -3600).await;
    shop.set_clock(CONTROLLER, 0).await;
    shop.fork("early", "main", Some(first)).await.unwrap();
    assert_fails(shop.shown("early", second).await, Invalid, "history had begun");
}

#[tokio::test]
async fn a_host_that_was_ahead_costs_a_restored_branch_none_of_its_own_times() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let first = At::Position(shop.write("main", 1).await);
    shop.set_hosts_clock(500).await;
    shop.write("main", 2).await;
    shop.set_clock(HOST, 0).await;
    shop.restore("main", first, "old").await.unwrap();
    let idle = now();
    let third = shop.timed_write("main", 3).await;
    shop.write("main", 4).await;
    assert_eq!(shop.shown("main", idle).await.unwrap(), "1");
    assert_eq!(shop.shown("main", third).await.unwrap(), "1,3");
}

#[tokio::test]
async fn a_controller_that_was_behind_has_no_inherited_time_refused_as_not_kept() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let first = shop.write("main", 1).await;
    shop.fork("restored", "main", None).await.unwrap();
    let inherited = shop.timed_write("main", 2).await;
    shop.set_clock(CONTROLLER, -3600).await;
    shop.fork("work", "main", None).await.unwrap();
    shop.restore("restored", At::Position(first), "kept").await.unwrap();
    shop.set_clock(CONTROLLER, 0).await;
    assert_eq!(shop.shown("work", inherited).await.unwrap(), "1,2");
    for branch in ["work", "kept"] {
        let dropped = shop.timed_write(branch, 3).await;
        for _ in 0..2 {
            shop.api.reset_branch("shop", branch).await.unwrap();
            assert_eq!(shop.shown_by_refusal(branch, inherited, Invalid).await, "1,2");
            assert_fails(shop.shown(branch, dropped).await, NotKept, "reset");
        }
    }
}

/// Returns a token that has expired, and one that has a day left.
async fn expired_and_valid_tokens(shop: &Shop) -> [String; 2] {
    let tokens = [shop.token("--ttl 1s").await, shop.token("--ttl 1d").await];
    let api = shop.api.with_token(Some(&tokens[0]));
    until("it has expired", async || api.tenant("shop").await.is_err()).await;
    tokens
}

#[tokio::test]
async fn a_slow_controller_refuses_an_expired_token() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let [expired, valid] = expired_and_valid_tokens(&shop).await;
    shop.set_clock(CONTROLLER, -3600).await;
    let ask = async |token| shop.api.with_token(Some(token)).tenant("shop").await;
    let is_refused = async || ask(&expired).await.is_err_and(|error| error.kind() == Denied);
    until("it has compared its clock", is_refused).await;
    assert_fails(ask(&expired).await, Denied, "expired");
    ask(&valid).await.unwrap();
}

#[tokio::test]
async fn a_slow_controller_that_has_read_no_other_clock_refuses_an_expired_token() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let [expired, valid] = expired_and_valid_tokens(&shop).await;
    for number in 1..=3 {
        shop.cluster.kill_node(&format!("acceptor-{number}")).await;
    }
    shop.set_clock(CONTROLLER, -3600).await;
    let api = shop.api.retrying_for(std::time::Duration::ZERO);
    let ask = async |token| api.with_token(Some(token)).tenant("shop").await;
    shop.api.tenant("shop").await.unwrap();
    assert!(ask(&expired).await.is_err(), "the expired token works");
    for number in 1..=3 {
        shop.cluster.start_node(&format!("acceptor-{number}")).await;
    }
    until("it has compared", async || ask(&valid).await.is_ok()).await;
    assert!(ask(&expired).await.is_err(), "the expired token works");
}

/// An open bug: see the README's known issues.
#[tokio::test]
#[should_panic(expected = "the expired token works")]
async fn such_a_controller_refuses_an_operator_s_expired_token() {
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let api = shop.api.with_token(Some(&shop.cluster.silt("token create --ttl 1s").await));
    until("it has expired", async || api.tenant("shop").await.is_err()).await;
    for number in 1..=3 {
        shop.cluster.kill_node(&format!("acceptor-{number}")).await;
    }
    shop.set_clock(CONTROLLER, -3600).await;
    assert!(api.tenant("shop").await.is_err(), "the expired token works");
}

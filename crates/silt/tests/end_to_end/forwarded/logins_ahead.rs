//! A login that a forwarder makes ahead opens just what a login made later would.

use std::time::Duration;

use silt_testkit::{Cluster, Session, until};
use tokio::time::timeout;

use super::by_hand::ByHand;

const APP: &[(&str, &str)] = &[("user", "app")];

async fn assert_refused(mut login: ByHand, parameters: &[(&str, &str)], expected: &str) {
    let refusal = login.begin(parameters, true).await.unwrap_err();
    assert!(refusal.contains(expected), "{parameters:?}: {refusal}");
}

async fn value(mut login: ByHand, parameters: &[(&str, &str)], sql: &str) -> String {
    login.begin(parameters, true).await.unwrap();
    login.query(sql).await.unwrap().values.concat()
}

#[tokio::test]
async fn it_has_no_backend_and_opens_only_the_roles_and_the_branch_of_its_password() {
    let cluster = Cluster::start_embedded().await;
    cluster.create_tenant("shop").await.execute("create role web login").await;
    cluster.silt("branch create shop/fork").await;
    let (url, admin) = (cluster.url("shop/fork").await, cluster.url("shop/fork --admin").await);
    let first = ByHand::log_in(&url).await;
    assert!(cluster.api().await.compute("shop", "fork").await.is_err(), "it woke the branch");
    assert_eq!(value(first, &[("user", "web")], "select current_user").await, "web");

    let own_branch = [("user", "app"), ("options", "-c silt.branch=shop/fork -c work_mem=7MB")];
    assert_eq!(value(ByHand::log_in(&url).await, &own_branch, "show work_mem").await, "7MB");
    let other_branch = [("user", "app"), ("options", "-c silt.branch=shop/main")];
    assert_refused(ByHand::log_in(&url).await, &other_branch, "another branch").await;
    let superuser = [("user", "admin")];
    assert_refused(ByHand::log_in(&url).await, &superuser, "28P01").await;
    assert_refused(ByHand::log_in(&url).await, &[("user", "app"), superuser[0]], "28P01").await;
    assert_refused(ByHand::log_in(&admin).await, APP, "28P01").await;
    assert_eq!(value(ByHand::log_in(&admin).await, &superuser, "show is_superuser").await, "on");

    // A driver that passes the extension on from its URL gets no session, so it can miss no `Hold`.
    let refusal = ByHand::log_in(&url).await.query("select 1").await.unwrap_err();
    assert!(refusal.contains("is only for `silt run`"), "{refusal}");

    // A read-only compute asks no quorum, so it needs no pass.
    let past = cluster.url(&format!("shop/main --at {}", cluster.lsn("shop/main").await)).await;
    let mut reader = ByHand::log_in(&past).await;
    assert!(reader.begin(APP, true).await.unwrap().is_none());
    assert_eq!(reader.query("select 1").await.unwrap().holds, []);
}

#[tokio::test]
async fn it_follows_a_stop_and_a_reset_and_opens_nothing_after_a_rotation_or_a_deletion() {
    let cluster = Cluster::start_embedded().await;
    cluster
        .create_tenant("shop")
        .await
        .execute("create table notes as select 'main' as note")
        .await;
    cluster.silt("branch create shop/fork").await;
    // Each login learns of a running compute, which the step after it ends.
    let log_in = async |branch: &str| {
        let url = cluster.url(branch).await;
        Session::connect(&url).await;
        ByHand::log_in(&url).await
    };

    cluster.connect("shop/fork").await.execute("update notes set note = 'fork'").await;
    let login = log_in("shop/fork").await;
    cluster.silt("compute stop shop/fork").await;
    assert_eq!(value(login, APP, "table notes").await, "fork");

    let login = log_in("shop/fork").await;
    cluster.silt("branch reset shop/fork").await;
    assert_eq!(value(login, APP, "table notes").await, "main");

    let past = format!("shop/fork --at {}", cluster.lsn("shop/fork").await);
    let logins = [log_in("shop/fork").await, log_in(&past).await];
    cluster.silt("branch rotate-password shop/fork").await;
    cluster.connect("shop/fork").await;
    cluster.connect(&past).await;
    for login in logins {
        assert_refused(login, APP, "28P01").await;
    }

    let (first, second) = (log_in("shop/fork").await, log_in("shop/fork").await);
    cluster.silt("branch delete shop/fork").await;
    assert_refused(first, APP, "3D000").await;
    cluster.silt("branch create shop/fork").await;
    cluster.connect("shop/fork").await;
    assert_refused(second, APP, "28P01").await;
}

#[tokio::test]
async fn it_opens_no_compute_that_is_elected_only_after_a_rotation() {
    let cluster = Cluster::start_embedded().await;
    cluster.create_tenant("shop").await;
    cluster.silt("compute stop shop/main").await;
    let (api, url) = (cluster.api().await, cluster.url("shop/main").await);
    let starts = || cluster.log_of("compute-1").matches("started compute=").count();
    let earlier_starts = starts();

    // The order to start waits in the host's socket, and the login's look-up names that compute.
    cluster.pause_node("compute-1");
    let log_in = async {
        until("the controller asks the host about a compute", async || {
            timeout(Duration::from_millis(500), api.compute("shop", "main")).await.is_err()
        })
        .await;
        ByHand::log_in(&url).await
    };
    let login = tokio::select! {
        login = log_in => login,
        ended = api.start_compute("shop", "main", Default::default()) => panic!("{ended:?}"),
    };
    cluster.lose_touch_with_host("compute-1").await;
    cluster.silt("branch rotate-password shop/main").await;

    // A controller would have the host stop that compute.
    cluster.kill_node("controller-1").await;
    cluster.resume_node("compute-1");
    until("the compute has started", async || starts() > earlier_starts).await;
    assert_refused(login, APP, "57P03").await;
}

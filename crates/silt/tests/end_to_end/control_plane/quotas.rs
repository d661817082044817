//! A tenant's limits on branches and on stored bytes.

use futures::future::join_all;
use silt_api::CreateBranch;
use silt_base::ErrorKind::Conflict;
use silt_testkit::{Session, eventually};

use super::{Shop, assert_fails};

#[tokio::test]
async fn a_burst_of_forks_stops_at_the_limit_and_ci_leaves_room_for_the_owner() {
    let shop = Shop::start().await;
    shop.cluster.silt("tenant update shop --branches-max 20").await;
    let ci = shop.api.with_token(Some(&shop.token("--forks-only").await));
    let fork = async |number: u32| {
        ci.create_branch("shop", &CreateBranch::fork(format!("pr-{number}"), "main")).await
    };
    join_all((0..40).map(fork)).await;
    // A fork under way may have been counted twice.
    for number in 40..60 {
        fork(number).await.ok();
    }
    assert_eq!(shop.api.all_branches("shop", "").await.unwrap().len(), 18);
    assert_fails(fork(60).await, Conflict, "limit of 18 branches for forks-only tokens");

    for name in ["a", "b"] {
        shop.fork(name, "main", None).await.unwrap();
    }
    assert_fails(shop.fork("c", "main", None).await, Conflict, "limit of 20 branches");
    shop.api.delete_branch("shop", "a").await.unwrap();
    shop.fork("c", "main", None).await.unwrap();
}

#[tokio::test]
async fn a_fork_that_fills_the_storage_is_stopped_and_main_only_by_its_own_bytes() {
    const BULK: &str =
        "create table bulk as select gen_random_uuid() from generate_series(1, 400000)";
    let shop = Shop::start().await;
    shop.cluster.silt("tenant update shop --storage-max 4MiB").await;
    let fill = async |branch| {
        let (url, session) = (shop.url(branch, None).await.unwrap(), shop.connect(branch).await);
        // It may be stopped halfway.
        let _ = session.try_rows(BULK).await;
        shop.api.upload("shop", branch).await.unwrap();
        eventually("its session ends", async || session.try_rows("select").await.err()).await;
        let refusal = Session::try_connect(&url).await.err().unwrap();
        assert!(refusal.contains("storage limit of 4 MiB"), "{refusal}");
    };
    shop.fork("pr", "main", None).await.unwrap();
    fill("pr").await;
    assert_fails(shop.fork("next", "main", None).await, Conflict, "storage limit");
    let saved = shop.write("main", 1).await;

    fill("main").await;
    assert_eq!(shop.steps_at("main", saved).await, "1");
    shop.cluster.silt("tenant update shop --storage-max 1GiB").await;
    shop.write("pr", 2).await;
}

/// About 2 MiB that do not compress.
const NOISE: &str = "insert into noise select string_agg(uuid_send(gen_random_uuid()), '') \
    from generate_series(1, 1300) n, generate_series(1, 100) group by n";

/// Sets a limit that the tenant has passed, and `main` alone has not.
async fn assert_only_forks_stop(shop: &Shop) {
    let url = shop.url("pr", None).await.unwrap();
    shop.cluster.silt("tenant update shop --storage-max 6MiB").await;
    let refusal = eventually("the fork stops", async || {
        Session::try_connect(&url).await.err().filter(|it| it.contains("storage limit"))
    });
    let refusal = refusal.await;
    assert!(refusal.contains("only main and protected branches may write"), "{refusal}");
    shop.write("main", 1).await;
}

#[tokio::test]
async fn main_is_not_charged_for_what_a_protected_branch_s_parent_writes_later() {
    let shop = Shop::start().await;
    shop.fork("pr", "main", None).await.unwrap();
    let session = shop.connect("pr").await;
    session.try_rows("create table noise (bytes bytea)").await.unwrap();
    shop.fork("demo", "pr", None).await.unwrap();
    shop.cluster.silt("branch protect shop/demo").await;
    for _ in 0..4 {
        session.try_rows(NOISE).await.unwrap();
    }
    shop.api.upload("shop", "pr").await.unwrap();
    assert_only_forks_stop(&shop).await;
}

#[tokio::test]
async fn main_is_not_charged_for_old_states_that_only_forks_keep() {
    let shop = Shop::start().await;
    shop.cluster.silt("tenant update shop --history 0s").await;
    for fork in ["a", "b", "c", "d", "pr"] {
        let session = shop.connect("main").await;
        for statement in ["drop table if exists noise", "create table noise (bytes bytea)", NOISE] {
            session.try_rows(statement).await.unwrap();
        }
        shop.cluster.silt("compute stop shop/main").await;
        shop.fork(fork, "main", None).await.unwrap();
    }
    shop.cluster.silt("branch cleanup shop/main").await;
    assert_only_forks_stop(&shop).await;
}

#[tokio::test]
async fn what_a_restore_left_behind_stops_main_only_at_several_times_the_limit() {
    let shop = Shop::start().await;
    let before = shop.write("main", 0).await;
    shop.fork("pr", "main", None).await.unwrap();
    let session = shop.connect("main").await;
    for statement in ["create table noise (bytes bytea)", NOISE, NOISE, NOISE, NOISE] {
        session.try_rows(statement).await.unwrap();
    }
    shop.api.upload("shop", "main").await.unwrap();
    shop.cluster.silt(&format!("branch restore shop/main --at {before} --keep-as old")).await;
    assert_only_forks_stop(&shop).await;

    assert_main_stops(&shop, "1MiB").await;
}

async fn assert_main_stops(shop: &Shop, limit: &str) {
    let url = shop.url("main", None).await.unwrap();
    shop.cluster.silt(&format!("tenant update shop --storage-max {limit}")).await;
    let refusal = eventually("main stops", async || {
        Session::try_connect(&url).await.err().filter(|it| it.contains("no branch may write"))
    });
    refusal.await;
}

/// Adds `count` times [`NOISE`] to the branch.
async fn load(shop: &Shop, branch: &str, count: usize) {
    let session = shop.connect(branch).await;
    session.execute("create table if not exists noise (bytes bytea)").await;
    for _ in 0..count {
        session.execute(NOISE).await;
    }
}

#[tokio::test]
async fn restores_to_one_point_add_up_until_their_keepers_are_purged() {
    let shop = Shop::start().await;
    let before = shop.write("main", 0).await;
    for round in 0..4 {
        load(&shop, "main", 1).await;
        shop.api.upload("shop", "main").await.unwrap();
        shop.fork(&format!("pr-{round}"), "main", None).await.unwrap();
        let restore = format!("branch restore shop/main --at {before} --keep-as old-{round}");
        shop.cluster.silt(&restore).await;
    }
    let url = shop.url("pr-0", None).await.unwrap();
    assert_main_stops(&shop, "1MiB").await;

    // Forks keep all those states, but that is no fault of `main`'s.
    for round in 0..4 {
        shop.cluster.silt(&format!("branch delete shop/old-{round} --purge")).await;
    }
    shop.cluster.silt("tenant update shop --storage-max 1100KiB").await;
    eventually("only forks are stopped", async || {
        Session::try_connect(&url).await.err().filter(|it| it.contains("only main and protected"))
    })
    .await;
    shop.write("main", 1).await;
    assert_fails(shop.api.reset_branch("shop", "pr-0").await, Conflict, "storage limit");
}

#[tokio::test]
async fn a_restored_main_is_charged_for_its_part_of_a_layer_that_goes_further() {
    let shop = Shop::start().await;
    load(&shop, "main", 3).await;
    let before = shop.write("main", 0).await;
    shop.write("main", 1).await;
    shop.api.upload("shop", "main").await.unwrap();
    shop.cluster.silt(&format!("branch restore shop/main --at {before}")).await;
    assert_main_stops(&shop, "4MiB").await;
}

#[tokio::test]
async fn the_reset_of_a_protected_branch_s_large_parent_does_not_stop_main() {
    let shop = Shop::start().await;
    shop.fork("pr", "main", None).await.unwrap();
    shop.write("pr", 0).await;
    shop.fork("demo", "pr", None).await.unwrap();
    shop.cluster.silt("branch protect shop/demo").await;
    load(&shop, "pr", 13).await;
    shop.fork("child", "pr", None).await.unwrap();
    shop.api.upload("shop", "pr").await.unwrap();
    shop.cluster.silt("branch reset shop/pr").await;
    assert_only_forks_stop(&shop).await;
}

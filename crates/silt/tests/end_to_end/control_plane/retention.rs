//! What is uploaded, what is kept, and what is dropped.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use silt_api::{At, CreateBranch, CreateTenant, RestoreBranch, Timestamp, UpdateTenant};
use silt_base::ErrorKind::{Damaged, Invalid, NotKept};
use silt_testkit::{Cluster, Session, until};

use super::{Shop, assert_fails, steps};

fn with_no_history() -> CreateTenant {
    CreateTenant { history_seconds: Some(0), shards: Some(2), ..CreateTenant::named("shop") }
}

#[tokio::test]
async fn cleanup_keeps_branch_points_and_leases_and_says_what_is_left() {
    let shop = Shop::start_with(Cluster::builder(), with_no_history()).await;
    let writer = shop.connect("main").await;
    let mut after = Vec::new();
    for step in 1..=4 {
        after.push(shop.write("main", step).await);
    }
    shop.fork("pinned", "main", Some(after[0])).await.unwrap();

    let held = shop.api.cleanup("shop", "main").await.unwrap();
    assert!(held.horizon < after[0], "the horizon passed the floor of a running writer");
    assert_eq!(steps(&writer).await, "1,2,3,4");

    shop.cool(&["main"]).await;
    let reader = Session::connect(&shop.url("main", Some(after[1])).await.unwrap()).await;
    let cleaned = shop.api.cleanup("shop", "main").await.unwrap();
    assert!(cleaned.horizon >= after[3]);
    assert_eq!(cleaned.points, 2);
    shop.api.evict("shop").await.unwrap();
    assert_eq!(steps(&reader).await, "1,2");
    assert_eq!(shop.steps("pinned").await, "1");
    assert_fails(shop.fork("late", "main", Some(after[2])).await, NotKept, cleaned.horizon);
    assert_fails(shop.url("main", Some(after[2])).await, NotKept, cleaned.horizon);

    shop.fork("beside", "main", Some(after[0])).await.unwrap();
    shop.api.delete_branch("shop", "pinned").await.unwrap();
    shop.cool(&["main"]).await;
    assert_eq!(shop.api.cleanup("shop", "main").await.unwrap().points, 1);
    assert_eq!(shop.steps("beside").await, "1");
    assert_eq!(shop.api.scrub("shop").await.unwrap().problems, [""; 0]);
}

#[tokio::test]
async fn a_fork_that_races_with_cleanup_is_refused_or_reads_right() {
    let shop = Shop::start_with(Cluster::builder(), with_no_history()).await;
    let mut made = Vec::new();
    for step in 1..=8 {
        let at = shop.write("main", step).await;
        shop.write("main", 100 + step).await;
        shop.cool(&["main"]).await;
        shop.api.upload("shop", "main").await.unwrap();
        // Forks keep coming, each after the last is deleted, until cleanup has passed them by.
        let fork = async {
            for round in 0..step * 2 {
                let name = format!("fork-{step}-{round}");
                match shop.fork(&name, "main", Some(at)).await {
                    Ok(_) if round + 1 == step * 2 => made.push((name, step)),
                    Ok(_) => shop.api.delete_branch("shop", &name).await.unwrap(),
                    refused => return assert_fails(refused, NotKept, at),
                }
            }
        };
        tokio::join!(fork, shop.api.cleanup("shop", "main")).1.unwrap();
    }
    shop.api.evict("shop").await.unwrap();
    for (name, step) in made {
        let expected = (1..=step).chain(101..100 + step).map(|step| step.to_string());
        assert_eq!(shop.steps(&name).await, Vec::from_iter(expected).join(","));
    }
}

#[tokio::test]
async fn unasked_the_log_is_uploaded_and_a_shorter_window_returns_space() {
    let builder = Cluster::builder()
        .setting("SILT_LOG_UPLOAD_AGE", "1s")
        .setting("SILT_CLEANUP_PERIOD", "1s");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    let bulk = "create table bulk as select md5(n::text) from generate_series(1, 200000) n";
    shop.connect("main").await.execute(bulk).await;
    let with_bulk = shop.write("main", 1).await;
    shop.connect("main").await.execute("drop table bulk").await;
    shop.cool(&["main"]).await;
    let stored = async || shop.api.storage("shop").await.map_or(0, |storage| storage.bytes);
    until("the table is uploaded", async || stored().await > 3 << 20).await;
    assert_eq!(shop.steps_at("main", with_bulk).await, "1");
    shop.cool(&["main"]).await;

    shop.api
        .update_tenant("shop", &UpdateTenant { history_seconds: Some(0), ..Default::default() })
        .await
        .unwrap();
    until("the table is dropped", async || (1..1 << 20).contains(&stored().await)).await;
    assert_fails(shop.url("main", Some(with_bulk)).await, NotKept, "oldest");
    assert_eq!(shop.steps("main").await, "1");
}

#[tokio::test]
async fn positions_and_times_before_a_fork_resolve_into_its_ancestors() {
    let shop = Shop::start().await;
    let first = shop.write("main", 1).await;
    let between = At::Time(Timestamp::now());
    shop.write("main", 2).await;
    shop.fork("child", "main", None).await.unwrap();
    shop.write("child", 3).await;
    shop.fork("grandchild", "child", None).await.unwrap();
    let head = shop.write("grandchild", 4).await;

    assert_eq!(shop.steps_at("grandchild", first).await, "1");
    assert_eq!(shop.steps_at("grandchild", first + 1).await, "1");
    let by_time = shop.api.resolve("shop", "grandchild", Some(between)).await.unwrap();
    shop.fork("then", "grandchild", Some(by_time)).await.unwrap();
    assert_eq!(shop.steps("then").await, "1");
    assert_fails(shop.url("grandchild", Some(head + (1 << 30))).await, Invalid, "goes to");
    let long_ago = Some(At::Time(Timestamp(1)));
    assert_fails(shop.api.resolve("shop", "grandchild", long_ago).await, NotKept, "oldest");
}

#[tokio::test]
async fn scrub_finds_a_damaged_layer_and_a_lost_manifest() {
    let shop = Shop::start().await;
    shop.api.upload("shop", "main").await.unwrap();
    let problems = async || shop.api.scrub("shop").await.unwrap().problems.join("\n");
    assert_eq!(problems().await, "");

    let (manifests, layers): (Vec<_>, Vec<_>) =
        shop.objects().into_iter().partition(|path| path.contains("manifest"));
    let mut bytes = std::fs::read(&layers[0]).unwrap();
    bytes[20] ^= 1;
    std::fs::write(&layers[0], bytes).unwrap();
    assert_ne!(problems().await, "");
    manifests.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    assert!(problems().await.contains("is missing"));
}

#[tokio::test]
async fn a_parent_that_is_deleted_half_uploaded_can_still_be_ingested() {
    let builder = Cluster::builder().setting("SILT_CLEANUP_PERIOD", "1s");
    let shop = Shop::start_with(builder, with_no_history()).await;
    shop.fork("parent", "main", None).await.unwrap();
    shop.write("parent", 1).await;
    shop.api.upload("shop", "parent").await.unwrap();
    shop.api.evict("shop").await.unwrap();
    shop.write("parent", 2).await;
    shop.fork("child", "parent", None).await.unwrap();
    let parent = shop.api.branch("shop", "parent").await.unwrap().timeline.to_string();
    let manifests = || {
        let is_parents = |path: &String| path.contains(&parent) && path.contains("manifests");
        Vec::from_iter(shop.objects().into_iter().filter(is_parents))
    };
    let before = manifests();

    shop.api.delete_branch("shop", "parent").await.unwrap();
    until("the parent is cleaned", async || !manifests().iter().any(|it| before.contains(it)))
        .await;
    shop.api.evict("shop").await.unwrap();
    assert_eq!(shop.steps("child").await, "1,2");
    shop.api.cleanup("shop", "child").await.unwrap();
    shop.cool(&["child"]).await;
    assert_eq!(shop.steps("child").await, "1,2");
}

#[tokio::test]
async fn the_state_before_a_restore_goes_with_the_branch_that_keeps_it() {
    let shop = Shop::start_with(Cluster::builder(), with_no_history()).await;
    let good = shop.write("main", 1).await;
    let bulk = "create table bulk as select md5(n::text) from generate_series(1, 200000) n";
    shop.connect("main").await.execute(bulk).await;
    let restore = RestoreBranch { at: At::Position(good), keep_as: Some("before".into()) };
    shop.api.restore_branch("shop", "main", &restore).await.unwrap();
    shop.api.cleanup("shop", "main").await.unwrap();
    shop.cool(&["main"]).await;
    assert_eq!(shop.connect("before").await.number("select count(*) from bulk").await, 200_000);

    shop.api.remove_branch("shop", "before", true).await.unwrap();
    until("the table is dropped", async || {
        shop.api.cleanup("shop", "main").await.unwrap();
        shop.api.storage("shop").await.unwrap().bytes < 1 << 20
    })
    .await;
    assert_eq!(shop.steps("main").await, "1");
}

#[tokio::test]
async fn an_owner_that_cannot_see_the_manifest_does_not_take_the_layers_for_orphans() {
    let shop = Shop::start().await;
    shop.write("main", 1).await;
    shop.cool(&["main"]).await;
    shop.api.upload("shop", "main").await.unwrap();
    let stored = shop.objects();
    let manifest = Path::new(stored.iter().find(|path| path.contains("manifests")).unwrap());
    let (place, aside) = (manifest.parent().unwrap(), shop.cluster.dir().join("aside"));
    std::fs::rename(place, &aside).unwrap();
    shop.api.evict("shop").await.unwrap();

    assert_fails(shop.api.cleanup("shop", "main").await, Damaged, "is missing");
    std::fs::rename(aside, place).unwrap();
    assert_eq!(BTreeSet::from_iter(shop.objects()), BTreeSet::from_iter(stored));
    shop.api.cleanup("shop", "main").await.unwrap();
    assert_eq!(shop.steps("main").await, "1");
}

#[tokio::test]
async fn a_restored_branch_s_past_goes_with_the_last_branch_that_had_it() {
    let shop = Shop::start().await;
    shop.fork("parent", "main", None).await.unwrap();
    let secret = shop.write("parent", 1).await;
    shop.connect("parent").await.execute("delete from steps").await;
    let masked = shop.write("parent", 2).await;
    shop.fork("child", "parent", None).await.unwrap();
    shop.fork("grandchild", "child", None).await.unwrap();
    for command in ["protect", "unprotect"] {
        shop.cluster.silt(&format!("branch {command} shop/parent")).await;
    }
    shop.cluster.silt(&format!("branch restore shop/parent --at {masked} --keep-as kept")).await;
    shop.cluster.silt("branch delete shop/kept").await;
    shop.cluster.silt("branch delete shop/parent --purge").await;
    shop.api.cleanup("shop", "child").await.unwrap();
    shop.cluster.silt("branch undelete shop/kept").await;
    assert_eq!(shop.steps_at("kept", secret).await, "1");

    shop.cluster.silt("branch delete shop/kept --purge").await;
    assert_fails(shop.fork("spy", "grandchild", Some(secret)).await, NotKept, "not kept");
    assert_eq!(shop.steps("grandchild").await, "2");
}

#[tokio::test]
async fn purging_a_restore_s_keeper_frees_what_only_it_read_and_leaves_the_shared_past() {
    let tenant = CreateTenant { shards: Some(2), ..CreateTenant::named("shop") };
    let shop = Shop::start_with(Cluster::builder(), tenant).await;
    let first = shop.write("main", 1).await;
    let before_the_load = Some(shop.timed_write("main", 2).await);
    let second = shop.api.resolve("shop", "main", None).await.unwrap();
    let writer = shop.connect("main").await;
    writer.execute("begin").await;
    writer
        .execute("create table big as select gen_random_uuid() from generate_series(1, 3e5)")
        .await;
    let moment = async || {
        tokio::time::sleep(Duration::from_millis(600)).await;
        let now = Timestamp::now();
        tokio::time::sleep(Duration::from_millis(600)).await;
        Some(At::Time(now))
    };
    let during_the_load = moment().await;
    writer.execute("insert into steps values (3); commit").await;
    let after_the_load = moment().await;
    shop.cluster.silt(&format!("branch restore shop/main --at {second} --keep-as old")).await;
    shop.api.cleanup("shop", "main").await.unwrap();
    assert_eq!(shop.steps("old").await, "1,2,3");
    let size = |path: &String| std::fs::metadata(path).map_or(0, |it| it.len());
    let stored = || shop.objects().iter().map(size).sum::<u64>();
    let full = stored();

    shop.cluster.silt("branch delete shop/old --purge").await;
    until("the load is freed", async || {
        shop.api.cleanup("shop", "main").await.unwrap();
        stored() < full / 2
    })
    .await;
    shop.cool(&["main"]).await;
    assert_eq!(shop.steps("main").await, "1,2");
    assert_eq!(shop.steps_at("main", first).await, "1");
    let fork = |at| CreateBranch { at, ..CreateBranch::fork("then", "main") };
    for freed in [during_the_load, after_the_load] {
        assert_fails(shop.api.create_branch("shop", &fork(freed)).await, NotKept, "deleted");
    }
    shop.api.create_branch("shop", &fork(before_the_load)).await.unwrap();
    assert_eq!(shop.steps("then").await, "1,2");
    assert_eq!(shop.api.scrub("shop").await.unwrap().problems, [""; 0]);
}

#[tokio::test]
async fn a_child_keeps_its_past_when_its_parent_is_restored_to_its_start_and_the_keeper_purged() {
    let shop = Shop::start().await;
    shop.write("main", 1).await;
    let start = shop.fork("parent", "main", None).await.unwrap().forked_at;
    let early = shop.write("parent", 2).await;
    shop.write("parent", 3).await;
    shop.fork("child", "parent", None).await.unwrap();
    shop.cluster.silt(&format!("branch restore shop/parent --at {start} --keep-as kept")).await;
    shop.cluster.silt("branch delete shop/kept --purge").await;
    assert_eq!(shop.steps_at("child", early).await, "1,2");
}

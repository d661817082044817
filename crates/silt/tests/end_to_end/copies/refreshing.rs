//! A copy is one moment of its source, and replaces `main` whole or not at all.

use std::process::Stdio;

use silt_testkit::{Cluster, Session, Signal, send_signal};

use super::Hosted;

const ACCOUNTS: &str =
    "create table here as select id, 0 as amount from generate_series(1, 300000) id;
    create index on here (id); create table there (amount int)";

#[tokio::test]
async fn a_refresh_under_load_is_one_moment_and_no_fork_sees_half_of_it() {
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(ACCOUNTS));
    cluster.silt(&source.import("")).await;
    cluster.silt("branch create shop/older").await;
    let url = cluster.url("shop/main").await;
    let token = cluster.silt("token create --tenant shop --forks-only").await;
    let whole = "select count(*), sum(amount) + (select count(*) from there) from here";

    let transfer = async |number: u64| {
        let id = 1 + number * 7919 % 300_000;
        let transfer = format!(
            "update here set amount = amount - 1 where id = {id}; insert into there values (1)"
        );
        source.superuser.execute(&transfer).await;
    };
    // The refresh may take its snapshot before any of the others.
    transfer(0).await;
    let transfers = async {
        for number in 1.. {
            transfer(number).await;
        }
    };
    let forks = async {
        for number in 0_u64.. {
            cluster.silt(&format!("branch create shop/fork-{number}")).await;
            let fork = cluster.connect(&format!("shop/fork-{number}")).await;
            assert_eq!(fork.value(whole).await, "300000|0");
            cluster.silt(&format!("branch delete shop/fork-{number}")).await;
        }
    };
    let refresh = source.import("--refresh --unmasked --sessions 2");
    tokio::select! {
        _ = cluster.silt(&refresh) => {}
        _ = async { tokio::join!(transfers, forks) } => unreachable!(),
    }

    let (main, moved) = (Session::connect(&url).await, "select count(*) from there");
    assert_eq!(main.value(whole).await, "300000|0");
    assert!(main.number(moved).await > 0);
    assert_eq!(cluster.connect("shop/older").await.number(moved).await, 0);
    cluster.silt("branch reset shop/older").await;
    assert_eq!(cluster.connect("shop/older").await.number(moved).await, main.number(moved).await);
    let job = cluster.api().await.with_token(Some(&token));
    job.create_branch("shop", &silt_api::CreateBranch::fork("pr", "main")).await.unwrap();

    let loaded = cluster.api().await.branch("shop", "main").await.unwrap().forked_at;
    let midway = silt_base::Lsn(loaded.0 - (1 << 20));
    let refusal =
        cluster.try_silt(&format!("branch create shop/half --at {midway}")).await.failure();
    assert!(refusal.contains("not kept"), "{refusal}");
    let now = silt_api::Timestamp::now();
    assert_eq!(
        cluster.connect(&format!("shop/main --at {now}")).await.value(whole).await,
        "300000|0"
    );
    cluster.silt("branch undelete shop/main --as yesterday").await;
    assert_eq!(cluster.connect("shop/yesterday").await.number(moved).await, 0);

    // The copy outlives the timelines of every state before it.
    cluster.silt("branch delete shop/yesterday --purge").await;
    cluster.api().await.cleanup("shop", "main").await.unwrap();
    cluster.silt("scrub shop").await;
    cluster.amcheck("shop/main").await;
}

#[tokio::test]
async fn a_refresh_that_fails_or_is_stopped_leaves_main_as_it_was() {
    let schema = "create function fits(int) returns bool language sql return true;
        create table items (id int check (fits(id))); insert into items values (1)";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    cluster.silt(&source.import("")).await;
    let (main, api) = (cluster.connect("shop/main").await, cluster.api().await);
    let refresh = source.import("--refresh --unmasked");
    let redefine = "create or replace function fits(int) returns bool language sql return";

    source.superuser.execute(&format!("insert into items values (2); {redefine} $1 < 2")).await;
    let refusal = cluster.try_silt(&refresh).await.failure();
    assert!(refusal.contains("copying public.items") && refusal.contains("check"), "{refusal}");

    source.superuser.execute(&format!("{redefine} pg_sleep(1000) is not null")).await;
    for kills_compute in [false, true] {
        let mut command = cluster.command(&refresh);
        let mut import = command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
        let (loading, _) = super::sleeping_load(&cluster).await;
        match kills_compute {
            true => drop(cluster.silt(&format!("compute stop shop/{loading} --kill")).await),
            false => send_signal(import.id().unwrap(), Signal::TERM),
        }
        assert_eq!(import.wait().await.unwrap().code(), Some(1));
    }
    assert_eq!(main.rows("table items").await, ["1"]);
    assert_eq!(api.all_branches("shop", "").await.unwrap().len(), 1);
}

/// As when an import is killed just after it has asked for the replacement.
#[tokio::test]
async fn the_replacement_itself_takes_the_load_out_of_the_past_of_main() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let (api, wanted) = (cluster.api().await, silt_api::CreateEmptyBranch { ttl_seconds: None });
    api.create_empty_branch("shop", "load", &wanted).await.unwrap();
    let load = cluster.connect("shop/load").await;
    load.execute("create table items as select 1 as id").await;
    let midway = cluster.silt("lsn shop/load").await;
    load.execute("insert into items values (2)").await;

    let wanted = silt_api::ReplaceBranch { with: "load".into(), masked: false };
    api.replace_branch("shop", "main", &wanted, Default::default()).await.unwrap();
    let refusal =
        cluster.try_silt(&format!("branch create shop/half --at {midway}")).await.failure();
    assert!(refusal.contains("not kept"), "{refusal}");
    assert_eq!(cluster.connect("shop/main").await.rows("table items").await, ["1", "2"]);
    assert_eq!(api.all_branches("shop", "").await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_fork_in_which_app_is_a_superuser_cannot_replace_main() {
    let cluster = Cluster::start().await;
    for line in
        ["tenant create shop", "tenant update shop --fork-superuser true", "branch create shop/pr"]
    {
        cluster.silt(line).await;
    }
    let wanted = silt_api::ReplaceBranch { with: "pr".into(), masked: false };
    let refusal = cluster
        .api()
        .await
        .replace_branch("shop", "main", &wanted, Default::default())
        .await
        .unwrap_err();
    assert!(refusal.to_string().contains("is a superuser"), "{refusal}");
}

//! What one tenant holds of a compute host keeps no other from starting or committing.

use std::time::Duration;

use silt_testkit::{Cluster, Session, until};
use tokio::time::sleep;

/// More than a host of [`with_little_memory`] can spare.
const TOO_MANY_MEBIBYTES: u32 = 500;

/// Its one host seems to have 512 MiB.
async fn with_little_memory() -> Cluster {
    Cluster::builder().setting("SILT_PLANTED_BUG", "memory-seems-small").start().await
}

/// Takes memory until the session ends.
async fn hold(session: &Session, mebibytes: u32) {
    let piece = "set_config('held.piece_' || n, repeat('x', 10 << 20), false)";
    let pieces = mebibytes / 10;
    session.execute(&format!("select count({piece}) from generate_series(1, {pieces}) n")).await;
}

async fn fork(cluster: &Cluster, branch: &str) -> Session {
    cluster.silt(&format!("branch create {branch}")).await;
    cluster.connect(branch).await
}

#[tokio::test]
async fn forks_that_never_finish_a_large_record_hold_up_nobody_elses() {
    const LARGE: &str = "select pg_logical_emit_message(false, '', repeat('x', 12000000))";
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let mut hostile = Vec::new();
    for branch in ["shop/first", "shop/second"] {
        cluster.silt(&format!("branch create {branch}")).await;
        let admin = cluster.connect(&format!("{branch} --admin")).await;
        // With these stopped, the end of the record stays in Postgres's buffers.
        let writers = "select string_agg(pid::text, ' ') from pg_stat_activity
            where backend_type in ('walwriter', 'background writer', 'checkpointer')";
        let writers = admin.value(writers).await;
        admin.execute(&format!("copy (select) to program 'cat; kill -STOP {writers}'")).await;
        admin.execute(LARGE).await;
        hostile.push(admin);
    }
    for session in [main, fork(&cluster, "shop/third").await] {
        session.execute(&format!("{LARGE}; create table saved ()")).await;
    }
    // They cannot shut down, and the cluster's end would wait for that.
    for branch in ["shop/first", "shop/second"] {
        cluster.silt(&format!("compute stop {branch} --kill")).await;
    }
}

#[tokio::test]
async fn a_fork_that_blocks_its_own_orderly_stop_still_gives_way() {
    let cluster = Cluster::builder().setting("SILT_COMPUTES_MAX", 2).start().await;
    cluster.silt("tenant create greedy").await;
    cluster.silt("tenant create shop").await;
    let mut held = Vec::new();
    for branch in ["greedy/first", "greedy/second"] {
        let (observer, blocker) = (fork(&cluster, branch).await, cluster.connect(branch).await);
        blocker.execute("begin; select from pg_roles; prepare transaction 'holds a lock'").await;
        let waits = "select count(*) from pg_locks where not granted";
        assert_eq!(observer.number(waits).await, 0);
        // This waits for its lock before it checks the right to it, and every login waits behind it.
        blocker.execute("set client_connection_check_interval = 0").await;
        let rule = "create rule r as on insert to pg_authid do nothing";
        tokio::spawn(async move { blocker.try_rows(rule).await });
        until("logins are blocked", async || observer.number(waits).await > 0).await;
        held.push(observer);
    }
    cluster.connect("shop/main").await.execute("select").await;
}

#[tokio::test]
async fn the_fork_that_has_the_memory_gives_way_and_newer_small_ones_stay() {
    let cluster = with_little_memory().await;
    cluster.silt("tenant create greedy").await;
    cluster.silt("tenant create shop").await;
    let large = fork(&cluster, "greedy/large").await;
    let small = [fork(&cluster, "greedy/newer").await, fork(&cluster, "greedy/newest").await];
    hold(&large, TOO_MANY_MEBIBYTES).await;
    cluster.connect("shop/main").await.execute("select").await;
    assert!(large.try_rows("select").await.is_err());
    for session in small {
        session.execute("select").await;
    }
}

#[tokio::test]
async fn a_main_that_has_the_memory_keeps_no_other_tenant_from_starting() {
    let cluster = with_little_memory().await;
    let greedy = cluster.create_tenant("greedy").await;
    cluster.silt("tenant create shop").await;
    greedy.execute("create table saved as select 7 n").await;
    hold(&greedy, TOO_MANY_MEBIBYTES).await;
    cluster.connect("shop/main").await.execute("select").await;
    assert_eq!(cluster.connect("greedy/main").await.number("table saved").await, 7);
}

#[tokio::test]
async fn no_bystanders_fork_gives_way_for_a_main_that_has_the_memory() {
    let cluster = with_little_memory().await;
    let greedy = cluster.create_tenant("greedy").await;
    cluster.silt("tenant create other").await;
    cluster.silt("tenant create shop").await;
    let bystander = fork(&cluster, "other/pr").await;
    hold(&bystander, 80).await;
    hold(&greedy, 360).await;
    cluster.connect("shop/main").await.execute("select").await;
    bystander.execute("select").await;
    assert!(greedy.try_rows("select").await.is_err());
}

#[tokio::test]
async fn a_protected_branch_gives_way_after_its_tenants_forks() {
    for is_protected_while_it_runs in [false, true] {
        let cluster = with_little_memory().await;
        cluster.silt("tenant create greedy").await;
        cluster.silt("tenant create shop").await;
        let mut staging = fork(&cluster, "greedy/staging").await;
        cluster.silt("branch protect greedy/staging").await;
        if !is_protected_while_it_runs {
            cluster.silt("compute stop greedy/staging").await;
            staging = cluster.connect("greedy/staging").await;
        }
        let run = fork(&cluster, "greedy/pr").await;
        hold(&staging, 250).await;
        hold(&run, 200).await;
        cluster.connect("shop/main").await.execute("select").await;
        staging.execute("select").await;
        assert!(run.try_rows("select").await.is_err());
    }
}

#[tokio::test]
async fn a_main_that_has_the_memory_is_not_shielded_by_its_forks_at_the_head_of_the_line() {
    let cluster = with_little_memory().await;
    let greedy = cluster.create_tenant("greedy").await;
    // With more computes, its starts are behind those of `greedy`.
    let _shop = (cluster.create_tenant("shop").await, fork(&cluster, "shop/first").await);
    hold(&greedy, TOO_MANY_MEBIBYTES).await;
    let crowd = async {
        for number in 0.. {
            cluster.silt(&format!("branch create greedy/pr-{number}")).await;
            let url = cluster.url(&format!("greedy/pr-{number}")).await;
            tokio::spawn(async move { Session::try_connect(&url).await.map(drop) });
            sleep(Duration::from_secs(4)).await;
        }
    };
    let start = async {
        until("a start is in line", async || cluster.figure("compute-1", "computes").await > 3)
            .await;
        fork(&cluster, "shop/second").await.execute("select").await;
    };
    tokio::select! {
        () = crowd => unreachable!(),
        () = start => {}
    }
}

#[tokio::test]
async fn no_main_gives_way_while_another_host_has_room() {
    let builder = Cluster::builder().setting("SILT_PLANTED_BUG", "memory-seems-small");
    let cluster = builder.arguments("--compute-hosts 2").start().await;
    let large = cluster.create_tenant("large").await;
    hold(&large, TOO_MANY_MEBIBYTES).await;
    // Hosts are chosen by their numbers of computes, so not all of these would go to the other.
    let mut others = Vec::new();
    for number in 0..7 {
        others.push(cluster.create_tenant(&format!("shop-{number}")).await);
    }
    large.execute("select").await;
}

#[tokio::test]
async fn a_main_gives_way_if_every_host_is_short_of_memory() {
    let builder = Cluster::builder().setting("SILT_PLANTED_BUG", "memory-seems-small");
    let cluster = builder.arguments("--compute-hosts 2").start().await;
    let mut mains = Vec::new();
    for tenant in ["one", "two"] {
        let main = cluster.create_tenant(tenant).await;
        hold(&main, TOO_MANY_MEBIBYTES).await;
        mains.push(main);
    }
    cluster.create_tenant("shop").await.execute("select").await;
    assert_ne!(
        mains[0].try_rows("select").await.is_ok(),
        mains[1].try_rows("select").await.is_ok()
    );
}

/// A known issue: see the README.
#[tokio::test]
#[should_panic(expected = "they displace each other in turn")]
async fn two_mains_that_each_fill_the_only_host_do_not_displace_each_other_in_turn() {
    let cluster = with_little_memory().await;
    let first = cluster.create_tenant("first").await;
    hold(&first, TOO_MANY_MEBIBYTES).await;
    let second = cluster.create_tenant("second").await;
    assert!(first.try_rows("select").await.is_err());
    hold(&second, TOO_MANY_MEBIBYTES).await;
    let _again = Session::try_connect(&cluster.url("first/main").await).await;
    assert!(second.try_rows("select").await.is_ok(), "they displace each other in turn");
}

/// The steps of the test above. To refuse this start would let one tenant lock another out.
#[tokio::test]
async fn a_displaced_main_is_not_kept_out_by_the_tenant_that_took_its_memory() {
    let cluster = with_little_memory().await;
    let shop = cluster.create_tenant("shop").await;
    hold(&shop, TOO_MANY_MEBIBYTES).await;
    let greedy = cluster.create_tenant("greedy").await;
    assert!(shop.try_rows("select").await.is_err());
    hold(&greedy, TOO_MANY_MEBIBYTES).await;
    cluster.connect("shop/main").await.execute("select").await;
}

/// Any role can make such files, with parallel queries side by side.
#[tokio::test]
async fn memory_that_a_fork_holds_in_files_counts_against_it_and_not_against_a_main() {
    let cluster = with_little_memory().await;
    let large = cluster.create_tenant("large").await;
    cluster.silt("tenant create greedy").await;
    cluster.silt("branch create greedy/pr").await;
    let hoarder = cluster.connect("greedy/pr --admin").await;
    let nodes = cluster.api().await.nodes().await.unwrap();
    if !nodes
        .into_iter()
        .filter_map(|it| it.protection)
        .any(|it| it.contains("namespaces, seccomp"))
    {
        return println!("without namespaces, these files are on a disk");
    }
    hold(&large, 150).await;
    hoarder.execute("copy (select) to program 'cat; head -c 320M /dev/zero > hoard'").await;
    cluster.create_tenant("shop").await.execute("select").await;
    large.execute("select").await;
    assert!(hoarder.try_rows("select").await.is_err());
}

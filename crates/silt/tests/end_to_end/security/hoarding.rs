//! What one tenant holds of a compute host keeps no other from starting or committing.

use silt_testkit::{Cluster, Session, until};

/// Takes more than a host with `memory-seems-small` can spare, until the session ends.
const HOLD_MEMORY: &str = "
    select count(set_config('held.piece_' || n, repeat('x', 10 << 20), false))
    from generate_series(1, 50) n";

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
    let builder = Cluster::builder().setting("SILT_PLANTED_BUG", "memory-seems-small");
    let cluster = builder.start().await;
    cluster.silt("tenant create greedy").await;
    cluster.silt("tenant create shop").await;
    let large = fork(&cluster, "greedy/large").await;
    let small = [fork(&cluster, "greedy/newer").await, fork(&cluster, "greedy/newest").await];
    large.execute(HOLD_MEMORY).await;
    cluster.connect("shop/main").await.execute("select").await;
    assert!(large.try_rows("select").await.is_err());
    for session in small {
        session.execute("select").await;
    }
}

#[tokio::test]
#[should_panic(expected = "the compute host is short of memory")]
async fn a_main_that_has_the_memory_keeps_no_other_tenant_from_starting() {
    let builder = Cluster::builder().setting("SILT_PLANTED_BUG", "memory-seems-small");
    let cluster = builder.start().await;
    let greedy = cluster.create_tenant("greedy").await;
    cluster.silt("tenant create shop").await;
    greedy.execute(HOLD_MEMORY).await;
    cluster.connect("shop/main").await.execute("select").await;
}

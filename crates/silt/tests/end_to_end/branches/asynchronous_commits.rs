//! The head of a branch has every commit that has returned, under `synchronous_commit=off` too.

use silt_testkit::{Cluster, Session};

/// Its Postgres flushes such commits only every ten seconds, unless it is made to.
async fn shop() -> (Cluster, Session) {
    let builder = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", "wal_writer_delay=10s");
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    assert_eq!(main.value("SHOW wal_writer_delay").await, "10s");
    main.execute("CREATE TABLE seeds (n int)").await;
    (cluster, main)
}

async fn seeds(cluster: &Cluster, branch: &str) -> i64 {
    cluster.connect(&format!("shop/{branch}")).await.number("SELECT count(*) FROM seeds").await
}

async fn seeds_in_a_new_fork(cluster: &Cluster, name: &str) -> i64 {
    cluster.silt(&format!("branch create shop/{name} --from main")).await;
    seeds(cluster, name).await
}

const SEED: &str = "INSERT INTO seeds VALUES (1)";
const OFF: &str = "SET synchronous_commit = off";

#[tokio::test]
async fn a_fork_has_them_wherever_the_setting_comes_from() {
    let (cluster, main) = shop().await;
    main.execute(&format!("BEGIN; SET LOCAL synchronous_commit = off; {SEED}; COMMIT")).await;
    assert_eq!(seeds_in_a_new_fork(&cluster, "transaction").await, 1);
    let procedure = "PERFORM set_config('synchronous_commit', 'off', true)";
    main.execute(&format!("DO $$ BEGIN {procedure}; {SEED}; COMMIT; END $$")).await;
    assert_eq!(seeds_in_a_new_fork(&cluster, "procedure").await, 2);

    for (owner, name, count) in [("ROLE CURRENT_USER", "role", 3), ("DATABASE app", "database", 4)]
    {
        main.execute(&format!("ALTER {owner} {OFF}")).await;
        // This is the first commit of its compute.
        cluster.silt("branch create shop/parent --from main").await;
        cluster.connect("shop/parent").await.execute(SEED).await;
        cluster.silt(&format!("branch create shop/{name} --from parent")).await;
        assert_eq!(seeds(&cluster, name).await, count);
        cluster.silt("branch delete shop/parent").await;
        main.execute(&format!("ALTER {owner} RESET ALL; {SEED}")).await;
    }
}

#[tokio::test]
async fn the_lsn_a_reset_and_the_state_before_a_restore_have_them() {
    let (cluster, main) = shop().await;
    cluster.silt("branch create shop/fork --from main").await;
    main.execute(&format!("{OFF}; {SEED}")).await;
    let lsn = cluster.lsn("shop/main").await;
    assert_eq!(seeds(&cluster, &format!("main --at {lsn}")).await, 1);

    main.execute(SEED).await;
    cluster.silt("branch reset shop/fork").await;
    assert_eq!(seeds(&cluster, "fork").await, 2);

    main.execute(SEED).await;
    cluster.silt(&format!("branch restore shop/main --at {lsn} --keep-as before")).await;
    assert_eq!((seeds(&cluster, "main").await, seeds(&cluster, "before").await), (1, 3));
}

#[tokio::test]
async fn acceptors_that_have_restarted_do_not_hide_them() {
    let (cluster, main) = shop().await;
    main.execute(&format!("{OFF}; {SEED}")).await;
    for node in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.kill_node(node).await;
        cluster.start_node(node).await;
    }
    assert_eq!(seeds_in_a_new_fork(&cluster, "fork").await, 1);
}

#[tokio::test]
async fn a_parent_whose_host_is_silent_is_forked_at_what_was_saved() {
    let (cluster, main) = shop().await;
    main.execute(SEED).await;
    main.execute(&format!("{OFF}; {SEED}")).await;
    cluster.pause_node("compute-1");
    cluster.silt("branch create shop/fork --from main").await;
    cluster.resume_node("compute-1");
    // Postgres's WAL writer may have woken for the second.
    assert!((1..=2).contains(&seeds(&cluster, "fork").await));
}

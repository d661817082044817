//! Which transactions are prepared at a time.

use std::time::SystemTime;

use silt_api::Timestamp;
use silt_testkit::Cluster;

const PREPARED: &str = "SELECT count(*) FROM pg_prepared_xacts";

#[tokio::test]
async fn a_time_has_the_transactions_that_were_prepared_then() {
    const STEPS: [(&str, &[&str]); 4] = [
        ("BEGIN; PREPARE TRANSACTION 'new'", &["new", "old"]),
        ("ROLLBACK PREPARED 'old'", &["new"]),
        ("BEGIN; PREPARE TRANSACTION 'brief'", &["brief", "new"]),
        ("ROLLBACK PREPARED 'brief'", &["new"]),
    ];
    let builder = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("BEGIN; PREPARE TRANSACTION 'old'").await;
    session.execute("CREATE SEQUENCE ids; SELECT setval('ids', 100)").await;
    let mut times = Vec::new();
    for (step, _) in STEPS {
        session.execute(step).await;
        times.push(Timestamp::from(SystemTime::now()));
    }
    session.execute("SELECT setval('ids', 1)").await;
    session.execute("COMMIT PREPARED 'new'").await;

    for (number, ((step, prepared), time)) in STEPS.into_iter().zip(times).enumerate() {
        cluster.silt(&format!("branch create shop/fork{number} --at {time}")).await;
        let fork = cluster.connect(&format!("shop/fork{number}")).await;
        let found = fork.rows("SELECT gid FROM pg_prepared_xacts ORDER BY gid").await;
        assert_eq!(found, prepared, "after {step}");
        assert_eq!(fork.number("SELECT last_value FROM ids").await, 100);
    }
}

#[tokio::test]
async fn a_rollback_of_an_inherited_transaction_holds_once_the_parent_is_reset() {
    let builder = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    cluster.create_tenant("shop").await;
    cluster.silt("branch create shop/parent").await;
    let parent = cluster.connect("shop/parent").await;
    parent.execute("CREATE TABLE orders ()").await;
    let time = Timestamp::from(SystemTime::now());
    cluster.silt(&format!("branch create shop/pin --from parent --at {time}")).await;
    parent.execute("BEGIN; PREPARE TRANSACTION 'old'").await;
    cluster.silt("branch create shop/child --from parent").await;
    cluster.silt("branch reset shop/parent").await;

    cluster.connect("shop/child").await.execute("ROLLBACK PREPARED 'old'").await;
    let time = Timestamp::from(SystemTime::now());
    cluster.silt(&format!("branch create shop/fork --from child --at {time}")).await;
    assert_eq!(cluster.connect("shop/fork").await.number(PREPARED).await, 0);
}

#[tokio::test]
async fn a_restore_to_after_a_rollback_keeps_the_times_before_it() {
    let builder = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("CREATE TABLE orders ()").await;
    session.execute("BEGIN; PREPARE TRANSACTION 'brief'").await;
    let before = Timestamp::from(SystemTime::now());
    session.execute("ROLLBACK PREPARED 'brief'").await;
    let after = Timestamp::from(SystemTime::now());
    session.execute("DROP TABLE orders").await;

    cluster.silt(&format!("branch restore shop/main --at {after}")).await;
    assert_eq!(cluster.connect("shop/main").await.number(PREPARED).await, 0);
    cluster.silt(&format!("branch create shop/fork --at {before}")).await;
    assert_eq!(cluster.connect("shop/fork").await.number(PREPARED).await, 1);
}

//! Which transactions are prepared at a time.

use std::time::SystemTime;

use silt_api::Timestamp;
use silt_testkit::Cluster;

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

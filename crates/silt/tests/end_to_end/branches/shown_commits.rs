//! A fork has every asynchronous commit that any session of its parent has shown, though the session
//! that made it has not been answered.

use std::pin::pin;

use futures::TryStreamExt;
use silt_forwarder::Options;
use silt_testkit::{Cluster, Session, until};

use crate::forwarded::start_forwarder;

/// It commits once it gets the first lock, and is not answered before it has the second.
const JOB: &str = "DO $$ BEGIN
    INSERT INTO seeds VALUES (1); PERFORM pg_advisory_xact_lock(1); COMMIT;
    PERFORM pg_advisory_xact_lock(2);
END $$";

/// Only a fork has Postgres flush, and no round is asked for just because the last has aged.
async fn shop() -> (Cluster, Session) {
    let builder = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", "wal_writer_delay=10s");
    let cluster = builder.also_planting("rounds-never-age").start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute("CREATE TABLE seeds (n int)").await;
    (cluster, main)
}

/// One query that lets the job commit, and goes on without a sleep until it sees that commit.
fn sight_of(transaction: &str) -> String {
    format!(
        "SELECT pg_advisory_unlock(1), (
            SELECT 'seen' FROM (SELECT generate_series(1, 1e15::int8)) AS turns
            WHERE pg_xact_status('{transaction}') = 'committed' LIMIT 1) AS sight"
    )
}

#[derive(Clone, Copy, Debug)]
enum Reply {
    Row,
    EndOfLongResult,
    Copy,
    Error,
    Returning,
    Pipelined,
}

async fn see(reader: &Session, sight: &str, reply: Reply) {
    let seen = match reply {
        Reply::Row => reader.value(sight).await,
        Reply::EndOfLongResult => {
            let start = "SELECT true, repeat('x', 1000) FROM generate_series(1, 64)";
            reader.rows(&format!("{start} UNION ALL {sight}")).await.concat()
        }
        Reply::Copy => {
            let rows = reader.client.copy_out(&format!("COPY ({sight}) TO STDOUT")).await.unwrap();
            String::from_utf8(rows.try_collect::<Vec<_>>().await.unwrap().concat()).unwrap()
        }
        Reply::Error => {
            let failing = format!("SELECT sight::int FROM ({sight}) AS it");
            reader.try_rows(&failing).await.unwrap_err()
        }
        Reply::Returning => {
            reader.execute("BEGIN").await;
            let sight = format!("(SELECT sight FROM ({sight}) AS it)");
            reader.value(&format!("INSERT INTO seeds VALUES (0) RETURNING {sight}")).await
        }
        Reply::Pipelined => tokio::join!(reader.value(sight), reader.execute("BEGIN")).0,
    };
    assert!(seen.contains("seen"), "{reply:?}: {seen}");
}

async fn assert_forks_have_what_is_shown(cluster: &Cluster, main: &Session, url: &str) {
    use Reply::*;
    let job = cluster.connect("shop/main").await;
    job.execute("SET synchronous_commit = off").await;
    let waiting = "SELECT backend_xid FROM pg_stat_activity WHERE wait_event = 'advisory'";
    for (seeds, reply) in (1..).zip([Row, EndOfLongResult, Copy, Error, Returning, Pipelined]) {
        let reader = Session::connect(url).await;
        reader.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)").await;
        let fork = async {
            until("the job waits", async || main.rows(waiting).await.len() == 1).await;
            see(&reader, &sight_of(&main.value(waiting).await), reply).await;
            cluster.silt(&format!("branch create shop/fork-{seeds}")).await;
            reader.execute("ROLLBACK; SELECT pg_advisory_unlock(2)").await;
        };
        tokio::join!(job.execute(JOB), fork);
        let fork = cluster.connect(&format!("shop/fork-{seeds}")).await;
        assert_eq!(fork.number("SELECT count(*) FROM seeds").await, seeds, "{reply:?}");
    }
}

#[tokio::test]
async fn a_fork_has_what_a_direct_session_has_shown() {
    let (cluster, main) = shop().await;
    assert_forks_have_what_is_shown(&cluster, &main, &cluster.url("shop/main").await).await;
}

#[tokio::test]
async fn a_fork_has_what_a_forwarded_session_has_shown() {
    let (cluster, main) = shop().await;
    let forwarder = start_forwarder(&cluster, "shop/main", Options::default()).await;
    assert_forks_have_what_is_shown(&cluster, &main, forwarder.url()).await;
}

/// Its parts are held, so that many of them share a round.
#[tokio::test]
async fn a_long_result_beside_such_commits_comes_whole_and_ahead_of_its_statements_wait() {
    const ROWS: i32 = 20_000;
    let (cluster, main) = shop().await;
    let (job, reader) = (cluster.connect("shop/main").await, cluster.connect("shop/main").await);
    job.execute("SET synchronous_commit = off").await;
    main.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)").await;
    let commits = "DO $$ BEGIN WHILE NOT pg_try_advisory_xact_lock(2) LOOP
        INSERT INTO seeds VALUES (1); COMMIT; PERFORM pg_sleep(0.0001);
    END LOOP; END $$";
    let read = async {
        until("it commits", async || main.number("SELECT count(*) FROM seeds").await > 0).await;
        let query = format!(
            "SELECT n, repeat('x', 200), CASE n WHEN {ROWS} THEN pg_advisory_lock(1)::text END
            FROM generate_series(1, {ROWS}) AS n"
        );
        let mut rows = pin!(reader.client.query_raw(&query, [0; 0]).await.unwrap());
        for n in 1..=ROWS {
            assert_eq!(rows.try_next().await.unwrap().unwrap().get::<_, i32>(0), n);
            // Postgres keeps the last 8 kB in its own buffer.
            if n == ROWS - 50 {
                main.execute("SELECT pg_advisory_unlock_all()").await;
            }
        }
        assert!(rows.try_next().await.unwrap().is_none());
    };
    tokio::join!(job.execute(commits), read);
}

//! Which replies come behind a `Hold`, and what a client gains by ignoring it.

use std::time::Duration;

use silt_login::forwarding::Answer;
use silt_testkit::Cluster;
use silt_wire::protocol::compute::{ROUND_AGE_MAX, SessionName};
use tokio::time::{sleep, timeout};

use super::by_hand::ByHand;

const READ: &str = "table rows";
const INSERT: &str = "insert into rows values (2)";

/// Each request, in the order of one session, with how many `Hold`s its reply has.
const CASES: &[(&str, usize)] = &[
    (READ, 1),
    ("select repeat('x', 1000) from generate_series(1, 64)", 1),
    ("update rows set n = 0 where false", 1),
    // The reply has no data.
    ("begin", 0),
    (INSERT, 1),
    ("insert into rows values (3) returning n", 1),
    // These need a round that is asked after their work.
    ("insert into keyed default values returning id", 0),
    ("table rows; table rows", 0),
    ("select pg_sleep(0.001)", 0),
    (READ, 1),
    // A quorum has saved these.
    ("commit", 0),
    (INSERT, 0),
    ("select pg_try_advisory_lock(1)", 0),
    ("set synchronous_commit = off", 1),
    // Only the compute's round tells the acceptors of this commit.
    (INSERT, 0),
    ("reset synchronous_commit", 1),
];

#[tokio::test]
async fn a_hold_stands_in_for_the_round_of_a_requests_arrival_and_for_no_other() {
    let cluster = Cluster::builder().embedded().also_planting("rounds-never-age").start().await;
    let tables = "create table rows as select 1 as n;
        create table keyed (id int generated always as identity)";
    cluster.create_tenant("shop").await.execute(tables).await;
    let url = cluster.url("shop/main").await;
    let (mut session, admission) = ByHand::connect(&url).await;
    for (sql, holds) in CASES {
        assert_eq!(session.query(sql).await.unwrap().holds.len(), *holds, "{sql}");
    }
    let long = format!("select length('{}')", "x".repeat(50_000));
    let reply = session.query(&long).await.unwrap();
    assert_eq!((reply.holds.len(), reply.values), (1, vec!["50000".into()]));

    session.query(INSERT).await.unwrap();
    let saved = cluster.lsn("shop/main").await;
    let hold = session.query(READ).await.unwrap().holds[0];
    assert!(hold.wal_end >= saved.0 && hold.commits_nothing, "{hold:?} at {saved}");
    let streamed = "select repeat('x', 1000) from generate_series(1, 64) where txid_current() > 0";
    assert!(!session.query(streamed).await.unwrap().holds[0].commits_nothing);

    // The fallback gives a new key each time, and turns the session's `Hold`s off and on.
    let mut spare = ByHand::log_in(&url).await;
    for wants_holds in [false, true] {
        let answer = spare.confirm(&admission.name, wants_holds).await;
        assert!(
            matches!(&answer, Answer::Confirmed(Some(it)) if Some(it) != admission.pass.as_ref()),
            "{answer:?}"
        );
        assert_eq!(session.query(READ).await.unwrap().holds.len(), usize::from(wants_holds));
    }
    let guessed = SessionName { secret: admission.name.secret ^ 1, ..admission.name.clone() };
    assert!(matches!(spare.confirm(&guessed, false).await, Answer::Over(_)));
    assert_eq!(session.query(READ).await.unwrap().holds.len(), 1);

    // The next session in its slot is an ordinary one, whatever its forwarder asks for.
    drop(session);
    let mut ordinary = ByHand::log_in(&url).await;
    assert!(ordinary.begin(&[("user", "app")], false).await.unwrap().is_none());
    assert!(matches!(spare.confirm(&admission.name, true).await, Answer::Confirmed(_)));
    assert_eq!(ordinary.query(READ).await.unwrap().holds, []);

    // A round of the branch's next compute never confirms a session of this one.
    cluster.silt("compute stop shop/main --kill").await;
    let (_, next) = ByHand::connect(&url).await;
    assert!(!next.name.is_on_compute_of(&admission.name));
    assert!(matches!(spare.confirm(&admission.name, true).await, Answer::Over(_)));
    let mixed = SessionName { compute: next.name.compute, ..admission.name };
    assert!(matches!(spare.confirm(&mixed, true).await, Answer::Over(_)));
}

#[tokio::test]
async fn a_client_that_ignores_holds_is_answered_only_while_the_computes_own_round_is_recent() {
    let cluster = Cluster::builder().embedded().keeping_frozen_sessions().start().await;
    cluster.create_tenant("shop").await.execute("create table rows as select 1 as n").await;
    let (mut session, _) = ByHand::connect(&cluster.url("shop/main").await).await;
    while session.query(READ).await.unwrap().holds.is_empty() {}

    cluster.pause_node("compute-1");
    sleep(2 * ROUND_AGE_MAX).await;
    let answer = timeout(Duration::from_secs(1), session.query(READ)).await;
    cluster.resume_node("compute-1");
    assert!(answer.is_err(), "{answer:?}");
}

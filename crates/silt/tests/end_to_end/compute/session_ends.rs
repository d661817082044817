//! What becomes of the statements that are under way when Silt ends their sessions.

use std::time::Duration;

use futures::future::join_all;
use silt_testkit::{Cluster, Session, until};
use tokio::task::JoinHandle;
use tokio_postgres::error::SqlState;

const PAYERS: i64 = 8;
const TABLES: &str = "create table account as select 0 as balance; create table paid (payer int)";
const WAITING: &str = "select count(*) from pg_stat_activity where wait_event_type = 'Lock'";

type Answer = JoinHandle<Result<(), tokio_postgres::Error>>;

async fn start(is_relayed: bool) -> Cluster {
    let mut builder = Cluster::builder();
    if is_relayed {
        builder = builder.setting("SILT_PLANTED_BUG", "host-seems-remote");
    }
    let cluster = builder.start().await;
    cluster.create_tenant("shop").await.execute(TABLES).await;
    cluster
}

fn send(session: Session, sql: String) -> Answer {
    tokio::spawn(async move { session.client.batch_execute(&sql).await })
}

/// Returns once each waits for the account's lock.
async fn begin_payments(cluster: &Cluster) -> Vec<Answer> {
    let url = cluster.url("shop/main").await;
    let mut answers = Vec::new();
    for payer in 0..PAYERS {
        let session = Session::connect(&url).await;
        session.execute("set client_connection_check_interval = 0").await;
        let debit = "update account set balance = balance - 1";
        let pay = format!("with debit as ({debit}) insert into paid values ({payer})");
        answers.push(send(session, pay));
    }
    let watcher = Session::connect(&url).await;
    until("all wait", async || watcher.number(WAITING).await == PAYERS).await;
    answers
}

fn assert_is_true(answer: Result<(), tokio_postgres::Error>, is_committed: bool, case: &str) {
    let is_in_doubt = answer.as_ref().is_err_and(|error| {
        error.code().is_none_or(|code| *code == SqlState::TRANSACTION_RESOLUTION_UNKNOWN)
    });
    assert!(is_in_doubt || answer.is_ok() == is_committed, "{case}: {is_committed}, {answer:?}");
}

async fn end_sessions_that_wait(cluster: Cluster) {
    for ending in [
        "compute stop shop/main",
        "compute stop shop/main --kill",
        "branch rotate-password shop/main",
        "node stop compute-1",
    ] {
        let holder = cluster.connect("shop/main").await;
        holder.execute("delete from paid").await;
        holder.execute("begin; select from account for update").await;
        let answers = begin_payments(&cluster).await;
        cluster.silt(ending).await;
        if ending.starts_with("node") {
            cluster.start_node("compute-1").await;
        }
        let paid = cluster.connect("shop/main").await.rows("table paid").await;
        for (payer, answer) in join_all(answers).await.into_iter().enumerate() {
            assert_is_true(answer.unwrap(), paid.contains(&payer.to_string()), ending);
        }
    }
}

#[tokio::test]
async fn a_statement_that_a_stop_has_failed_does_not_commit() {
    end_sessions_that_wait(start(false).await).await;
}

#[tokio::test]
async fn a_relayed_statement_that_a_stop_has_failed_does_not_commit() {
    end_sessions_that_wait(start(true).await).await;
}

async fn stop_the_gateway(cluster: Cluster) {
    let hold = "begin; select from account for update; prepare transaction 'holder'";
    cluster.connect("shop/main").await.execute(hold).await;
    let answers = begin_payments(&cluster).await;
    cluster.silt("node stop gateway-1").await;
    assert!(join_all(answers).await.into_iter().all(|answer| answer.unwrap().is_err()));
    cluster.start_node("gateway-1").await;

    let session = cluster.connect("shop/main").await;
    session.execute("rollback prepared 'holder'").await;
    let payers = "select count(*) from pg_stat_activity where query like 'with debit%'";
    until("their backends have gone", async || session.number(payers).await == 0).await;
    assert_eq!(session.number("select count(*) from paid").await, 0);
}

#[tokio::test]
async fn a_statement_does_not_commit_after_its_gateway_has_stopped() {
    stop_the_gateway(start(false).await).await;
}

#[tokio::test]
async fn a_relayed_statement_does_not_commit_after_its_gateway_has_stopped() {
    stop_the_gateway(start(true).await).await;
}

#[tokio::test]
async fn a_commit_that_is_under_way_in_a_stop_is_not_reported_as_failed() {
    let cluster = start(false).await;
    let (plain, finisher) =
        (cluster.connect("shop/main").await, cluster.connect("shop/main").await);
    finisher.execute("begin; insert into paid values (1); prepare transaction 'payment'").await;
    let majority = ["acceptor-1", "acceptor-2"];
    majority.into_iter().for_each(|node| cluster.pause_node(node));
    let answers = [
        send(plain, "insert into paid values (0)".into()),
        send(finisher, "commit prepared 'payment'".into()),
    ];
    // No session can say whether they have begun to commit, since none answers without a quorum.
    tokio::time::sleep(Duration::from_millis(500)).await;
    let hear = async {
        let answers = join_all(answers).await;
        majority.into_iter().for_each(|node| cluster.resume_node(node));
        answers
    };
    let (answers, _) = tokio::join!(hear, cluster.try_silt("compute stop shop/main"));
    let paid = cluster.connect("shop/main").await.rows("table paid").await;
    for (payer, answer) in answers.into_iter().enumerate() {
        assert_is_true(answer.unwrap(), paid.contains(&payer.to_string()), "a slow commit");
    }
}

/// The drop waits for the database's last session to leave, and removes files before it commits.
#[tokio::test]
async fn a_session_that_is_closed_leaves_no_database_half_dropped() {
    let cluster = start(false).await;
    let (dropper, watcher) =
        (cluster.connect("shop/main").await, cluster.connect("shop/main").await);
    dropper.execute("create database reports").await;
    let mut config: tokio_postgres::Config = cluster.url("shop/main").await.parse().unwrap();
    let _user = config.dbname("reports").connect(tokio_postgres::NoTls).await.unwrap();
    let answer = send(dropper, "drop database reports".into());
    let drops = "select count(*) from pg_stat_activity where query like 'drop database%'";
    until("the drop waits", async || watcher.number(drops).await == 1).await;
    cluster.silt("node stop gateway-1").await;
    cluster.start_node("gateway-1").await;

    let session = cluster.connect("shop/main").await;
    until("its backend has gone", async || session.number(drops).await == 0).await;
    let is_invalid = "select datconnlimit = -2 from pg_database where datname = 'reports'";
    let left = session.rows(is_invalid).await;
    assert_ne!(left, ["t"]);
    assert_is_true(answer.await.unwrap(), left.is_empty(), "a drop");
}

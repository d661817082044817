//! A replica starts in the middle of its writer's work.

use silt_testkit::{Cluster, Session, until};

use super::{REPLICA, connect_to, fresh_session};

const IDS: &str = "select string_agg(id::text, ',' order by id) from t";
const MANY_SUBTRANSACTIONS: &str = "begin; do $$ begin for id in 101..200 loop
    begin insert into t values (id); exception when others then null; end; end loop; end $$";

#[tokio::test]
async fn transactions_that_are_open_at_its_start_show_once_they_commit() {
    let cluster = Cluster::start().await;
    let writer = cluster.create_tenant("shop").await;
    writer.execute("create table t (id int); create table locked (id int)").await;
    let connect = || cluster.connect("shop/main");
    let (open, locker, prepared) = tokio::join!(connect(), connect(), connect());
    open.execute("begin; insert into t values (1); savepoint a; insert into t values (2)").await;
    locker.execute("begin; truncate locked").await;
    prepared.execute("begin; insert into t values (3); prepare transaction 'early'").await;
    writer.execute("insert into t values (4)").await;

    let fresh = fresh_session(&cluster).await;
    assert_eq!(fresh.value(IDS).await, "4");
    let locks = "select relation::regclass from pg_locks where mode = 'AccessExclusiveLock'";
    assert!(fresh.rows(locks).await.contains(&"locked".into()));
    tokio::join!(open.execute("commit"), locker.execute("commit"));
    writer.execute("commit prepared 'early'").await;
    assert_eq!(fresh.value(IDS).await, "1,2,3,4");
    assert_eq!(fresh.rows(locks).await, [""; 0]);

    let refusal = fresh.try_rows("insert into t values (5)").await.unwrap_err();
    assert!(refusal.contains("read-only transaction"), "{refusal}");
    let as_writer = cluster.url(REPLICA).await.replace("~replica", "");
    assert!(Session::try_connect(&as_writer).await.is_err(), "its password opens the writer");

    for id in 10..30 {
        let mode = if id % 10 == 0 { "off" } else { "on" };
        writer
            .execute(&format!("set synchronous_commit = {mode}; insert into t values ({id})"))
            .await;
        assert_eq!(cluster.connect(REPLICA).await.number("select max(id) from t").await, id);
    }
    writer.execute("alter role app set silt.fresh = on").await;
    assert_eq!(cluster.connect(REPLICA).await.value("show silt.fresh").await, "on");
    let typo = fresh.try_rows("set silt.fresh = always").await.unwrap_err();
    assert!(typo.contains("requires a Boolean value"), "{typo}");
    writer.execute("alter role app reset silt.fresh").await;
    let replayed = fresh.value("select pg_last_wal_replay_lsn()").await.parse().unwrap();
    assert!(cluster.lsn("shop/main").await >= replayed);

    writer.execute("create role reports login password 'of-its-own'").await;
    let url = cluster.url(REPLICA).await;
    let url = format!(
        "postgresql://reports.shop.main~replica:of-its-own@{}",
        url.split_once('@').unwrap().1
    );
    assert_eq!(
        Session::connect(&url).await.value("select user, pg_is_in_recovery()").await,
        "reports|t"
    );

    cluster.silt("branch create shop/unwritten").await;
    let forks = cluster.connect("shop/unwritten --replica").await;
    writer.execute("insert into t values (30)").await;
    cluster.connect("shop/unwritten").await.execute("delete from t where id > 2").await;
    until("a plain session sees the fork's commit", async || forks.value(IDS).await == "1,2").await;
}

#[tokio::test]
async fn many_subtransactions_delay_its_start_and_redo_copies_a_database_meanwhile() {
    let cluster = Cluster::start().await;
    let writer = cluster.create_tenant("shop").await;
    writer.execute("create table t (id int)").await;
    writer.execute("create database model").await;
    connect_to(&cluster, "shop/main", "model").await.execute("create table m as select 7").await;
    let (open, url) = (cluster.connect("shop/main").await, cluster.url(REPLICA).await);
    open.execute(MANY_SUBTRANSACTIONS).await;
    let refusal = Session::try_connect(&url).await.err().unwrap();
    assert!(refusal.contains("over 64 subtransactions"), "{refusal}");

    let admin = cluster.connect("shop/main --admin").await;
    let copy_and_commit = async {
        // The host has prepared the replica's start once a session of its own has come and gone.
        let sessions = "select sum(sessions) from pg_stat_database where datname = 'postgres'";
        let before = admin.number(sessions).await;
        until("the replica starts", async || admin.number(sessions).await > before).await;
        writer.execute("create database copy template model strategy file_copy").await;
        open.execute("commit").await;
    };
    let connect =
        silt_testkit::eventually("it starts", async || Session::try_connect(&url).await.ok());
    let (replica, ()) = tokio::join!(connect, copy_and_commit);
    assert_eq!(replica.number("select count(*) from t").await, 100);
    assert_eq!(connect_to(&cluster, REPLICA, "copy").await.value("table m").await, "7");
}

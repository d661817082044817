//! Neither the way in which a client sends its requests nor other sessions keep a replica's answers old.

use std::time::Duration;

use futures::future::join_all;
use silt_testkit::{Cluster, Session};
use tokio::time::sleep;

use super::{REPLICA, fresh_session};

#[tokio::test]
async fn a_fresh_read_waits_though_it_comes_in_one_packet_with_a_commit() {
    let cluster = Cluster::start().await;
    let writer = cluster.create_tenant("shop").await;
    writer.execute("create table t as select 0 id").await;
    let (fresh, admin) =
        (fresh_session(&cluster).await, cluster.connect("shop/main --replica --admin").await);
    for (id, ending) in [(1, "commit"), (2, "rollback")] {
        fresh.execute("begin; table t").await;
        admin.execute("select pg_wal_replay_pause()").await;
        writer.execute(&format!("update t set id = {id}")).await;
        // The driver sends all that is queued at once.
        let long = format!("select id + length('{}') * 0 from t", "x".repeat(20_000));
        let end_and_resume = async {
            fresh.execute(ending).await;
            admin.execute("select pg_wal_replay_resume()").await;
        };
        let read =
            tokio::join!(biased; end_and_resume, fresh.number("table t"), fresh.number(&long));
        assert_eq!(read, ((), id, id));
    }
}

#[tokio::test]
async fn every_transaction_is_fresh_wherever_in_a_request_it_begins() {
    /// A read that does not wait has this long to be stale. One that does passes whatever it is.
    const PAUSE: Duration = Duration::from_millis(100);
    const ON: &str = "set silt.fresh = on";
    const OPEN: &str = "set silt.fresh = on; begin isolation level repeatable read; select f()";
    let cluster = Cluster::start().await;
    let writer = cluster.create_tenant("shop").await;
    let define = |id| format!("create or replace function f() returns int return {id}");
    writer.execute(&define(0)).await;
    let (url, admin) =
        (cluster.url(REPLICA).await, cluster.connect("shop/main --replica --admin").await);
    let in_a_procedure = "do $$ begin set silt.fresh = on; commit;
        perform set_config('my.id', f()::text, false); end $$";
    // The earlier requests, and those that are sent together once the writer has committed.
    let cases: [(&[&str], &[&str]); 11] = [
        (&[ON, "begin; select f()"], &["commit and chain", "select f()"]),
        (&[ON, "begin; select f()"], &["commit and chain; select f()"]),
        (&[ON, "begin; select f()"], &["commit; select f()"]),
        (&[ON, "begin; select 1 / 0"], &["rollback and chain; select f()"]),
        (&[OPEN], &["commit and chain; select f()"]),
        (&[OPEN], &["end; begin isolation level repeatable read; select f()"]),
        (&["select f()"], &["set silt.fresh = on; select f()"]),
        (&["select f()"], &[ON, "select f()"]),
        (&["select f()"], &["select from set_config('silt.fresh', 'on', true); select f()"]),
        (&["begin"], &["set local silt.fresh = on", "select f()"]),
        (&["select f()"], &[in_a_procedure, "set silt.fresh = off; show my.id"]),
    ];
    for (id, (earlier, together)) in (1..).zip(cases) {
        let session = Session::connect(&url).await;
        for request in earlier {
            session.try_rows(request).await.ok();
        }
        admin.execute("select pg_wal_replay_pause()").await;
        writer.execute(&define(id)).await;
        let resume = async {
            sleep(PAUSE).await;
            admin.execute("select pg_wal_replay_resume()").await;
        };
        let (rows, ()) = tokio::join!(join_all(together.iter().map(|it| session.rows(it))), resume);
        assert_eq!(rows.concat().pop(), Some(id.to_string()), "{earlier:?}, then {together:?}");
    }

    // These would never return if they waited: a transaction's end, its later statements, and a bare `SET`.
    let session = Session::connect(&url).await;
    session.execute("set silt.fresh = on; begin").await;
    admin.execute("select pg_wal_replay_pause()").await;
    writer.execute(&define(0)).await;
    session.execute("select f(); select f()").await;
    session.execute("select f(); commit;").await;
    admin.execute(ON).await;
}

#[tokio::test]
async fn queries_that_hold_up_replay_in_turn_share_its_five_seconds() {
    let cluster = Cluster::start().await;
    let writer = cluster.create_tenant("shop").await;
    writer.execute("create table a (); create table b (); create table c as select 1").await;
    let (first, second, fresh) =
        tokio::join!(cluster.connect(REPLICA), cluster.connect(REPLICA), fresh_session(&cluster));
    first.execute("begin; table a").await;
    second.execute("begin; table b").await;
    let admin = cluster.connect("shop/main --admin").await;
    writer.execute("drop table a").await;
    // More than Postgres reads ahead, so that it opens the next segment only after its first wait.
    let padding = "select pg_logical_emit_message(true, '', repeat('x', 1000))
        from generate_series(1, 2000); select pg_switch_wal()";
    admin.execute(padding).await;
    writer.execute("drop table b").await;
    assert!(first.try_rows("select pg_sleep(60)").await.unwrap_err().contains("conflict"));
    assert!(second.try_rows("select pg_sleep(4.5)").await.is_err(), "it had five seconds more");

    // Once the replica has caught up, a query has its time again.
    fresh.execute("begin; table c").await;
    writer.execute("drop table c").await;
    assert_eq!(fresh.value("select c.* from c, pg_sleep(0.5)").await, "1");
}

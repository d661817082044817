//! A fork has the unlogged rows of its parent's last clean stop until the parent changes any, and
//! then has none, unless the fork can stop its parent first.

use silt_api::CreateBranch;
use silt_base::Lsn;
use silt_testkit::{Cluster, Session, until};

use super::compute_of;

const SCHEMA: &str =
    "create unlogged table seeds (n int primary key) with (autovacuum_enabled = off);
    insert into seeds select generate_series(1, 1000);
    create unlogged table other (n int, big text) with (autovacuum_enabled = off);
    insert into other values (1);
    create unlogged sequence tickets;
    create table orders (id serial, n int);
    create table numbered (id int generated always as identity, n int check (n > 0));
    alter sequence numbered_id_seq set unlogged;
    create table parts (n int) partition by list (n);
    create table logged_part partition of parts for values in (1);
    create unlogged table unlogged_part partition of parts for values in (2)";
/// By scan and by index.
const SEEDS: &str = "set enable_seqscan = off;
    select (select count(*) from seeds), (select count(*) from seeds where n > 0)";
const ALL: &str = "1000|1000";
const NONE: &str = "0|0";

async fn seeded(cluster: &Cluster) {
    cluster.create_tenant("shop").await.execute(SCHEMA).await;
}

/// Stops `shop/main` cleanly, and connects to its next compute.
async fn woken(cluster: &Cluster) -> Session {
    cluster.silt("compute stop shop/main").await;
    cluster.connect("shop/main").await
}

async fn seeds_of_fork(cluster: &Cluster, options: &str) -> String {
    cluster.silt(&format!("branch create shop/fork {options}")).await;
    let seeds = cluster.connect("shop/fork").await.value(SEEDS).await;
    cluster.silt("branch delete shop/fork --purge").await;
    seeds
}

/// Whether the answer to a fork of `shop/{from}` says that it lacks unlogged rows.
async fn is_fork_warned(cluster: &Cluster, from: &str, at: Option<Lsn>) -> bool {
    let wanted = CreateBranch { at: at.map(Into::into), ..CreateBranch::fork("fork", from) };
    let fork = cluster.api().await.create_branch("shop", &wanted).await.unwrap();
    cluster.silt("branch delete shop/fork --purge").await;
    fork.lost_unlogged_rows
}

#[tokio::test]
async fn a_fork_has_the_saved_rows_while_its_parent_only_reads_them() {
    let cluster = Cluster::start().await;
    seeded(&cluster).await;
    let session = woken(&cluster).await;
    for statement in [
        "select count(*) from seeds",
        "select * from pg_sequences, tickets",
        "analyze seeds",
        "insert into orders (n) select n from seeds",
        "insert into parts values (1)",
        "create index on orders (n); truncate orders",
        "vacuum (freeze) orders",
        "begin; delete from seeds; create index on other (n); rollback",
        "begin; insert into orders default values; prepare transaction 'logged'",
        "commit prepared 'logged'",
        "begin; delete from seeds where n > 10",
    ] {
        session.execute(statement).await;
        assert_eq!(seeds_of_fork(&cluster, "").await, ALL, "after {statement}");
    }
    let before = cluster.lsn("shop/main").await;
    session.execute("commit").await;
    assert_eq!(seeds_of_fork(&cluster, "").await, NONE);

    // A running fork passes them on in the same way, and its own stop adds to them.
    cluster.silt(&format!("branch create shop/child --at {before}")).await;
    let child = cluster.connect("shop/child").await;
    child.execute("insert into orders default values").await;
    assert_eq!(seeds_of_fork(&cluster, "--from child").await, ALL);
    child.execute("insert into other values (2)").await;
    cluster.silt("compute stop shop/child").await;
    let child = cluster.connect("shop/child").await;
    assert_eq!(child.value("select sum(other.n) from other, seeds").await, "3000");

    // A crash takes them though none has changed, and later forks do not get them back.
    cluster.silt("compute stop shop/child --kill").await;
    let child = cluster.connect("shop/child").await;
    assert_eq!(child.value(SEEDS).await, NONE);
    assert_eq!(seeds_of_fork(&cluster, "--from child").await, NONE);
    assert_eq!(woken(&cluster).await.value(SEEDS).await, "10|10");
}

#[tokio::test]
async fn the_first_change_to_any_unlogged_relation_voids_all_saved_rows() {
    let cluster = Cluster::start().await;
    seeded(&cluster).await;
    for change in [
        "insert into other values (2, repeat('x', 1000000))",
        "set synchronous_commit = off; update other set n = 3",
        "insert into parts values (2)",
        "with gone as (delete from other where big is null) select",
        "create index on other (n)",
        "reindex table concurrently other",
        "truncate other",
        "vacuum other",
        "vacuum full other",
        "alter table other set logged",
        "alter table other set unlogged",
        "drop table other",
        "select nextval('tickets')",
        "begin; select setval('tickets', 50)",
        "begin; insert into numbered (n) values (1)",
        "do $$ begin perform nextval('tickets'); rollback; end $$",
        "alter sequence tickets restart",
        "alter sequence tickets set logged",
        "begin; select from seeds where n = 1 for update; prepare transaction 'lock'",
        "commit prepared 'lock'",
    ] {
        let session = woken(&cluster).await;
        assert_eq!(seeds_of_fork(&cluster, "").await, ALL, "before {change}");
        session.execute(change).await;
        assert_eq!(seeds_of_fork(&cluster, "").await, NONE, "after {change}");
    }

    let session = woken(&cluster).await;
    session.try_rows("insert into numbered (n) values (0)").await.unwrap_err();
    session.execute("select").await;
    assert_eq!(seeds_of_fork(&cluster, "").await, NONE, "after a draw that failed");

    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("create extension pg_surgery; create unlogged table cut as select 1").await;
    cluster.silt("compute stop shop/main").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("select heap_force_kill('cut', '{\"(0,1)\"}')").await;
    assert_eq!(seeds_of_fork(&cluster, "").await, NONE, "after surgery");

    let session = woken(&cluster).await;
    session.execute("create database second").await;
    let second = cluster.url("shop/main --admin").await.replace("/app", "/second");
    Session::connect(&second).await.execute("create unlogged table far (n int)").await;
    let session = woken(&cluster).await;
    Session::connect(&second).await.execute("insert into far values (1)").await;
    assert_eq!(seeds_of_fork(&cluster, "").await, NONE, "after a change in another database");
    assert_eq!(session.value(SEEDS).await, ALL);
}

#[tokio::test]
async fn a_fork_stops_a_changed_parent_that_has_no_session_and_otherwise_names_its_empty_tables() {
    let cluster = Cluster::start().await;
    let (session, api) = (cluster.create_tenant("shop").await, cluster.api().await);
    session.execute("create unlogged table seeds (n serial primary key, big text)").await;
    session.execute("insert into seeds select generate_series(1, 1000)").await;
    session.execute("create schema \"a\x1bb\"; create unlogged table \"a\x1bb\".c ()").await;
    let (changed, running) = (cluster.lsn("shop/main").await, compute_of(&cluster, "main").await);
    let lacked_by = async |wanted: CreateBranch| {
        let fork = api.create_branch("shop", &wanted).await.unwrap();
        cluster.silt(&format!("branch delete shop/{} --purge", fork.name)).await;
        let names = fork.empty_unlogged_tables.into_iter().map(|it| it.name);
        (fork.lost_unlogged_rows, Vec::from_iter(names))
    };
    let head = || CreateBranch::fork("fork", "main");
    let all = (true, ["c", "seeds", "seeds_n_seq"].map(String::from).into());
    assert_eq!(lacked_by(head()).await, all);
    let said = cluster.try_silt("branch create shop/empty").await.stderr;
    assert!(
        said.contains("empty: app.a\\u{1b}b.c, app.public.seeds, app.public.seeds_n_seq"),
        "{said}"
    );
    assert_eq!(cluster.connect("shop/empty").await.value(SEEDS).await, NONE);
    assert_eq!(compute_of(&cluster, "main").await.unwrap().id, running.unwrap().id);
    assert!(cluster.try_silt("branch reset shop/empty").await.stderr.contains("app.public.seeds"));

    drop(session);
    let outcome = cluster.try_silt("branch create shop/full").await;
    assert_eq!((outcome.code, &*outcome.stderr), (Some(0), ""));
    assert_eq!(cluster.connect("shop/full").await.value(SEEDS).await, ALL);
    assert!(compute_of(&cluster, "main").await.is_none());
    let past = || CreateBranch { at: Some(changed.into()), ..head() };
    until("a fork of the past names them", async || lacked_by(past()).await == all).await;

    // A parent that has changed nothing is left running. Its forks ask neither its host nor a page
    // server, whose silence would show as a warning.
    let session = cluster.connect("shop/main").await;
    assert_eq!(session.value(SEEDS).await, ALL);
    drop(session);
    let page_servers = ["pageserver-1", "pageserver-2"];
    page_servers.into_iter().for_each(|node| cluster.pause_node(node));
    let unchanged = api.create_branch("shop", &CreateBranch::fork("unchanged", "main")).await;
    page_servers.into_iter().for_each(|node| cluster.resume_node(node));
    assert!(!unchanged.unwrap().lost_unlogged_rows && compute_of(&cluster, "main").await.is_some());

    // A parent whose host is silent is forked all the same.
    cluster.connect("shop/main").await.execute("insert into seeds values (0)").await;
    cluster.pause_node("compute-1");
    let beside_silence = api.create_branch("shop", &head()).await;
    cluster.resume_node("compute-1");
    assert_eq!(beside_silence.unwrap().empty_unlogged_tables.len(), 3);
}

#[tokio::test]
async fn a_draw_is_logged_while_its_statement_runs_and_also_as_the_first_thing_after_a_crash() {
    let cluster = Cluster::start().await;
    seeded(&cluster).await;
    let [tickets, numbers] = ["table tickets", "table numbered_id_seq"];
    let listed = "select max(last_value) from pg_sequences where sequencename ~ 'numbered'";
    let identity = "insert into numbered (n) values (1) returning id";
    // Rolling back the subtransaction gives up the lock on the sequence.
    let peek = "create function peek(out value int) language plpgsql as $$ begin
        select last_value into value from numbered_id_seq; raise no_data_found;
        exception when no_data_found then end $$";
    cluster.connect("shop/main").await.execute(peek).await;
    for (draw, read) in [
        ("select nextval('tickets')", tickets),
        ("select setval('tickets', 7)", tickets),
        ("select setval('tickets', 9, false)", tickets),
        ("set jit_above_cost = 0; select nextval('tickets')", tickets),
        ("set jit_above_cost = 0; select setval('tickets', 20)", tickets),
        (identity, numbers),
        (identity, listed),
        (identity, "select peek()"),
    ] {
        let (reader, drawer) = (woken(&cluster).await, cluster.connect("shop/main").await);
        let before = reader.value(read).await;
        reader.execute("select pg_advisory_lock(1)").await;
        let fork_meanwhile = async {
            until("it has drawn", async || reader.value(read).await != before).await;
            assert_eq!(seeds_of_fork(&cluster, "").await, NONE, "during {draw}");
            reader.execute("select pg_advisory_unlock(1)").await;
        };
        let statement = format!("{draw}, pg_advisory_lock(1)");
        tokio::join!(drawer.execute(&statement), fork_meanwhile);
    }

    for draw in ["select nextval('tickets')", "begin; insert into numbered (n) values (1)"] {
        cluster.try_silt("compute stop shop/main --kill").await;
        let session = cluster.connect("shop/main").await;
        assert!(!is_fork_warned(&cluster, "main", None).await, "before {draw}");
        session.execute(draw).await;
        assert!(is_fork_warned(&cluster, "main", None).await, "after {draw}");
    }
}

#[tokio::test]
async fn a_fork_of_the_past_and_a_reset_are_warned_before_the_host_has_told_of_the_change() {
    let cluster = Cluster::builder().also_planting("unlogged-changes-are-untold").start().await;
    let session = cluster.create_tenant("shop").await;
    cluster.silt("branch create shop/child").await;
    session.execute(SCHEMA).await;
    // Acceptors are asked about an LSN only once they have heard that it is saved.
    let changed = Some(cluster.lsn("shop/main").await);
    until("a fork there is warned", async || is_fork_warned(&cluster, "main", changed).await).await;
    assert!(cluster.try_silt("branch reset shop/child").await.stderr.contains("app.public.seeds"));
}

#[tokio::test]
async fn a_fork_of_the_past_is_warned_within_a_readers_stop_and_of_a_change_that_died_untold() {
    let cluster = Cluster::start_embedded().await;
    seeded(&cluster).await;
    cluster.silt("compute stop shop/main").await;
    cluster.silt("branch create shop/reader").await;
    cluster.silt("branch create shop/writer").await;

    // The read sets hint bits, so the stop saves pages. Its last record is the marker.
    assert_eq!(cluster.connect("shop/reader").await.value(SEEDS).await, ALL);
    cluster.silt("compute stop shop/reader").await;
    let within_stop = Lsn(cluster.lsn("shop/reader").await.0 - 8);
    cluster.connect("shop/reader").await;
    let is_warned = async || is_fork_warned(&cluster, "reader", Some(within_stop)).await;
    until("a fork within the stop is warned", is_warned).await;

    let session = cluster.connect("shop/writer").await;
    cluster.kill_node("controller-1").await;
    session.execute("insert into other values (2)").await;
    let changed = session.value("select pg_current_wal_flush_lsn()").await.parse().unwrap();
    cluster.kill_node("compute-1").await;
    cluster.start_node("controller-1").await;
    cluster.start_node("compute-1").await;
    cluster.connect("shop/writer").await.execute("insert into orders default values").await;
    let is_warned = async || is_fork_warned(&cluster, "writer", Some(changed)).await;
    until("a fork after the change is warned", is_warned).await;
}

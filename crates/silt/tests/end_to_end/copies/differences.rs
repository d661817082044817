//! Sources that a plain dump would change without a word.

use silt_testkit::{Cluster, Session, until};

use super::Hosted;
use super::masking::import;

#[tokio::test]
async fn nothing_is_bound_to_another_overload_than_in_the_source() {
    let schema = "create function score(int) returns int immutable strict language internal as 'hashint4';
        create function score(numeric) returns int immutable return 0;
        create table items as select 1 as id; create view scores as select score(id) from items;
        create view above as table scores; alter table items add constraint odd check (score(id) <> 7) not valid";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    let refusal = cluster.try_silt(&source.import("")).await.failure();
    let (_, fatal) = refusal.split_once("nothing was copied").expect(&refusal);
    assert!(
        ["scores", "above", "odd", "calls of function public.score(integer)"]
            .iter()
            .all(|it| fatal.contains(it)),
        "{refusal}"
    );

    cluster.silt(&source.import("--partial")).await;
    let left = "select id, to_regclass('scores'), to_regclass('above') from items";
    assert_eq!(cluster.connect("shop/main").await.value(left).await, "1||");
}

#[tokio::test]
async fn a_pending_detach_is_finished_and_what_stays_behind_is_named() {
    let schema = "create table days as select generate_series(1, 30) as day; alter table days add primary key (day);
        create table events (day int primary key references days check (day > 0)) partition by range (day);
        create index on events ((-day));
        create table old_events partition of events for values from (1) to (21);
        create table new_events partition of events for values from (21) to (99);
        insert into events table days; create extension pgcrypto;
        revoke all on function pgp_sym_decrypt(bytea, text), pg_sleep from public";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with("create database shop"));
    let [url, reader] = ["postgres", "reader"]
        .map(|role| super::url(&source.server, role).replacen("///postgres", "///shop", 1));
    let (owner, report) = tokio::join!(Session::connect(&url), Session::connect(&url));
    owner.execute(schema).await;
    owner
        .try_rows("create unique index concurrently halves on days ((day / 2))")
        .await
        .unwrap_err();
    report.execute("begin; table events").await;
    let cancel =
        "select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'virtualxid'";
    let (detach, ()) = tokio::join!(
        owner.try_rows("alter table events detach partition old_events concurrently"),
        until("the detach waits", async || !source.superuser.rows(cancel).await.is_empty()),
    );
    detach.unwrap_err();

    let said = cluster.try_silt(&format!("tenant import shop --from {reader}")).await;
    assert_eq!(said.code, Some(0), "{said:?}");
    let copy = cluster.connect("shop/main").await;
    let counts = "select count(*) from events union all select count(*) from old_events";
    assert_eq!(copy.rows(counts).await, ["10", "20"]);
    copy.try_rows("delete from days where day = 1").await.unwrap_err();
    for what in ["old_events", "halves", "database postgres", "pgp_sym_decrypt", "pg_sleep"] {
        assert!(said.stderr.contains(what), "{what}: {said:?}");
    }
}

#[tokio::test]
async fn text_keeps_its_bytes_or_fails_the_copy() {
    // Both are the same sign in Unicode.
    let schema = r"create table notes as select 1 as id, 'a' as tag, convert_from(it, 'EUC_JP') as body
        from unnest(array['\xadf0', '\xa2e2']::bytea[]) it";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::start("EUC_JP", &[], schema));
    let rules = "[public.notes]\nid = 'hash'\nbody = 'keep'\n";
    import(&cluster, &source, rules, "").await.success();
    let bytes = "select encode(convert_to(body, 'EUC_JP'), 'hex') from notes order by 1";
    assert_eq!(cluster.connect("shop/main").await.rows(bytes).await, ["a2e2", "adf0"]);

    let refusal =
        import(&cluster, &source, &format!("{rules}tag = 'hash'"), "--refresh").await.failure();
    assert!(refusal.contains("would change one of this table's letters"), "{refusal}");
    let view = r"do $$ begin execute format('create view one as select %L', convert_from('\xadf0', 'EUC_JP')); end $$";
    source.superuser.execute(view).await;
    let refusal = import(&cluster, &source, rules, "--refresh").await.failure();
    assert!(refusal.contains("a letter of rule _RETURN on view public.one"), "{refusal}");
}

#[tokio::test]
async fn a_constraint_that_is_not_valid_waits_for_the_rows_of_children() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create old --postgres 18").await;
    // The empty table is done long before the other's last range.
    let schema =
        "create table parent (n int, body char(900)); create table child () inherits (parent);
        insert into child select null, '' from generate_series(1, 20000);
        alter table parent add constraint needed not null n not valid";
    cluster.connect("old/main").await.execute(schema).await;
    let old = cluster.url("old/main").await;
    cluster.silt(&format!("tenant import new --sessions 2 --from {old}")).await;
    assert_eq!(
        cluster.connect("new/main").await.number("select count(*) from parent").await,
        20000
    );
}

#[tokio::test]
async fn a_partitioned_tables_exclusion_constraint_comes_along_on_17() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create old --postgres 17").await;
    let schema = "create table stays (room int, exclude (room with =) with (fillfactor = 70))
            partition by list (room);
        create table attic partition of stays for values in (1);
        create table wing partition of stays default partition by hash (room);
        create table yard partition of wing for values with (modulus 1, remainder 0);
        alter index attic_room_excl rename to first; alter index yard_room_excl rename to attic_room_excl;
        alter index first set (fillfactor = 50); alter index attic_room_excl reset (fillfactor);
        alter table attic cluster on first;
        comment on constraint first on attic is 'one'; insert into stays values (1), (2)";
    let source = cluster.connect("old/main").await;
    source.execute(schema).await;
    cluster.silt(&format!("tenant import new --from {}", cluster.url("old/main").await)).await;
    let copy = cluster.connect("new/main").await;
    let constraints = "select conname, conrelid::regclass, conparentid > 0, obj_description(c.oid),
            reloptions, indisclustered
        from pg_constraint c join pg_class i on i.oid = conindid join pg_index on indexrelid = conindid
        where contype = 'x' order by 1";
    assert_eq!(copy.rows(constraints).await, source.rows(constraints).await);
    copy.try_rows("insert into stays values (2)").await.unwrap_err();
}

#[tokio::test]
async fn the_comment_and_the_connection_limit_of_the_database_come_along() {
    let schema =
        "comment on database postgres is 'it''s ours'; alter database postgres connection limit 40";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    cluster.silt(&source.import("")).await;
    let both = "select shobj_description(oid, 'pg_database'), datconnlimit from pg_database
        where datname = current_database()";
    assert_eq!(cluster.connect("shop/main").await.value(both).await, "it's ours|40");
}

#[tokio::test]
async fn new_keywords_and_an_app_of_another_database_are_no_difference() {
    let schema = r#"create role app; alter role reader bypassrls; create extension hstore;
        create function size(json) returns int return 1;
        create table "json_table" as select 1 as "system_user";
        alter table "json_table" enable row level security; create view sizes as select size('1')"#;
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    cluster.silt(&source.import("--postgres 18")).await;
    let both = r#"select * from "json_table", sizes"#;
    assert_eq!(cluster.connect("shop/main").await.value(both).await, "1|1");
}

#[tokio::test]
async fn a_function_that_changes_its_session_is_no_difference() {
    let schema = "create type level as enum ('low'); create table alerts (it level);
        create function stray() returns int immutable language plpgsql
            as $$ begin perform set_config('search_path', 'public', false); return 1; end $$;
        create table days (day int) partition by list ((day + stray()))";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    cluster.silt(&source.import("")).await;
    assert_eq!(cluster.connect("shop/main").await.number("select count(it) from alerts").await, 0);
}

#[tokio::test]
async fn a_partition_key_may_call_a_function_by_its_short_name() {
    let schema = "create function next(int) returns int immutable language sql as 'select $1 + 1';
        create function place(int) returns int immutable language sql as 'select next($1)';
        create table days (day int) partition by list (place(day));
        create table rest partition of days default; insert into days values (1)";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    cluster.silt(&source.import("")).await;
    assert_eq!(cluster.connect("shop/main").await.number("select day from days").await, 1);
}

#[tokio::test]
async fn labels_that_are_swapped_meanwhile_fail_the_copy() {
    let swap = "alter type level rename value 'high' to 'x'; alter type level rename value 'low' to 'high';
        alter type level rename value 'x' to 'low'";
    let refusal = super::contents::failure_after(swap, swap).await;
    assert!(refusal.contains("public.level was renamed"), "{refusal}");
}

#[tokio::test]
async fn a_sequence_gives_no_hashed_id_or_its_rule_is_refused() {
    let schema = "create sequence idents; create domain ident as int default nextval('idents');
        create domain order_id as ident; create table orders (id order_id primary key);
        create table guests (id int generated by default as identity (increment -1) primary key);
        create table marked (id serial primary key); insert into marked values (2147483647);
        create table stores (id smallserial); insert into stores default values;";
    let tables = ["orders", "guests", "marked"];
    let fill =
        tables.map(|it| format!("insert into {it} select from generate_series(1, 2000);")).concat();
    let schema = format!("{schema}{fill}");
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(&schema));
    let rules = tables.map(|it| format!("[public.{it}]\nid = 'hash'\n")).concat();
    import(&cluster, &source, &rules, "").await.success();
    cluster.connect("shop/main").await.execute(&fill).await;

    let refusal =
        import(&cluster, &source, "[public.stores]\nid = 'hash'", "--refresh").await.failure();
    assert!(refusal.contains("line 2: public.stores.id cannot be hashed"), "{refusal}");
}

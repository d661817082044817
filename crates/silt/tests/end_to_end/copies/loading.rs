//! What a source's functions find during a load, and objects that go while it is planned.

use silt_testkit::{Cluster, Session, until};

use super::Hosted;

#[tokio::test]
async fn the_functions_of_an_index_find_all_rows_and_the_search_path() {
    let schema = "create extension citext; create table nodes (id int, parent int, name citext);
        insert into nodes select n, 5000, 'leaf' from generate_series(1, 1500) n;
        insert into nodes values (5000, null, 'TOP');
        create function name_of(int) returns text immutable language sql
            as 'select name::text from public.nodes where id = $1';
        create function is_top(citext) returns bool immutable language plpgsql
            as $$ begin return $1 = 'top'; end $$;
        create function inlined(int) returns int language sql as 'select $1 + 1';
        create function own_path(int) returns int immutable set search_path = public return $1;
        create index on nodes (name_of(parent)); create table tags as table nodes;
        create index on tags (own_path(id)); create index on tags (inlined(id)) where is_top(name)";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    cluster.silt(&source.import("--postgres 17")).await;
    let copy = cluster.connect("shop/main").await;
    copy.execute("set enable_seqscan = off; set jit = off").await;
    assert_eq!(copy.number("select count(*) from nodes where name_of(parent) = 'TOP'").await, 1500);
    assert_eq!(copy.number("select count(*) from tags where is_top(name)").await, 1);
    let functions = "select proname, provolatile, proconfig from pg_proc
        where proname in ('name_of', 'is_top', 'inlined', 'own_path') order by 1";
    assert_eq!(copy.rows(functions).await, source.superuser.rows(functions).await);
}

#[tokio::test]
async fn the_function_of_an_index_may_read_its_own_table_another_roles_or_a_short_name() {
    let values =
        [("own", "(select max(id) from own)"), ("other", "(table secret)"), ("short", "same($1)")];
    let tables = values.map(|(name, value)| {
        format!(
            "create table {name} (id int primary key); alter table {name} owner to clerk;
            create function {name}_key(int) returns int immutable language plpgsql
                as 'begin return {value}; end';
            create index on {name} ({name}_key(id)); insert into {name} values (1);"
        )
    });
    let schema = format!(
        "create role clerk; create table secret as select 1; grant select on secret to clerk;
        create function same(int) returns int immutable return $1; {}",
        tables.concat()
    );
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(&schema));
    cluster.silt(&source.import("--postgres 18")).await;
    let copy = cluster.connect("shop/main").await;
    copy.execute("set enable_seqscan = off").await;
    for (name, _) in values {
        assert_eq!(
            copy.number(&format!("select id from {name} where {name}_key(id) = 1")).await,
            1
        );
    }
    let valid = "select count(*) from pg_index where indexprs is not null and indisvalid";
    assert_eq!(copy.number(valid).await, 3);
    assert_eq!(copy.number("select count(*) from pg_stats where tablename = 'short'").await, 1);
    assert_eq!(copy.value("select pg_has_role('clerk', 'pg_read_all_data', 'member')").await, "f");
}

#[tokio::test]
async fn generated_columns_and_exclusion_constraints_wait_for_the_tables_that_they_read() {
    let schema = "create function rate(int) returns int immutable language plpgsql
            as 'begin return (select rate from public.rates where id = $1); end';
        create table items (id int, rate int generated always as (rate(id)) stored);
        create table slots (id int, exclude (rate(id) with =));
        create domain slow as int check (pg_sleep(0.5) is not null);
        create table rates (id int, rate slow); insert into rates values (1, 2), (2, 4);
        insert into items values (1), (2); insert into slots values (1), (2)";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    cluster.silt(&source.import("")).await;
    let both = "set enable_seqscan = off;
        select sum(rate), (select id from slots where rate(id) = 4) from items";
    assert_eq!(cluster.connect("shop/main").await.value(both).await, "6|2");
}

#[tokio::test]
async fn a_generated_column_that_comes_out_otherwise_stops_the_copy() {
    let schema = "create table rates as select 2 as rate;
        create function rate(int) returns int immutable language plpgsql
            as 'begin return $1 * (table public.rates); end';
        create table items (id int, gross int generated always as (rate(id)) stored,
            nought int generated always as (rate(id - id)) stored);
        insert into items values (1), (2); update rates set rate = 3";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    let refusal = cluster.try_silt(&source.import("")).await.failure();
    assert!(refusal.contains("gross") && !refusal.contains("nought"), "{refusal}");
    cluster.silt(&source.import("--partial")).await;
}

#[tokio::test]
async fn a_generated_column_that_is_computed_too_early_stops_a_masked_copy() {
    let schema = "create table staff (id int, boss int, level int);
        create function level_of(int) returns int immutable language plpgsql
            as 'begin return (select level from staff where id = $1); end';
        create function third(int) returns numeric immutable language plpgsql
            as 'begin return $1 / 3.0; end';
        alter table staff add boss_level int generated always as (level_of(boss)) stored,
            add rounded numeric(5, 1) generated always as (third(level)) stored;
        alter database postgres set app.key = 'secret';
        insert into staff values (1, null, 8); insert into staff values (2, 1, 4)";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    let rules = cluster.dir().join("rules.toml");
    std::fs::write(&rules, "[public.staff]\nid = 'keep'\nboss = 'keep'\nlevel = 'keep'").unwrap();
    let import = source.import(&format!("--masking {}", rules.display()));
    let refusal = cluster.try_silt(&import).await.failure();
    assert!(refusal.contains("boss_level") && !refusal.contains("rounded"), "{refusal}");
    source.superuser.execute("delete from staff where id = 2").await;
    cluster.silt(&import).await;
    let copied = "select *, current_setting('app.key', true) from staff";
    assert_eq!(cluster.connect("shop/main").await.value(copied).await, "1||8||2.7|");
}

#[tokio::test]
async fn a_check_finds_its_owners_schema_and_may_read_the_table_of_another_role() {
    let schema = "create role clerk; create schema authorization clerk;
        create table banned (code text); grant select on banned to clerk;
        create function clerk.tidy(text) returns text return upper($1);
        create function is_allowed(text) returns bool stable language plpgsql
            as 'begin return tidy($1) not in (table banned); end';
        set role clerk; create table prices (code text check (is_allowed(code)));
        insert into prices values ('usd')";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    cluster.silt(&source.import("")).await;
    assert_eq!(cluster.connect("shop/main").await.value("table clerk.prices").await, "usd");
}

#[tokio::test]
async fn definitions_keep_an_operator_that_a_later_extension_hides() {
    let schema =
        "create table posts (tags int[], is_new bool generated always as (tags && array[1]) stored);
        create index on posts (is_new) where tags && array[1];
        insert into posts values ('{1}'); create extension intarray";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    cluster.silt(&source.import("")).await;
    assert_eq!(cluster.connect("shop/main").await.value("table posts").await, "{1}|t");
}

/// Commits `change` after an import has its snapshot, and before it reads definitions.
/// Returns the import's exit code and what it said.
async fn import_across(schema: &str, change: &str) -> (Option<i32>, String) {
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    let watcher = Session::connect(&source.url()).await;
    source.superuser.execute("begin; lock pg_largeobject_metadata").await;
    let meanwhile = async {
        let waiting = "select count(*) from pg_locks where not granted";
        until("the import waits", async || watcher.number(waiting).await > 0).await;
        source.superuser.execute(&format!("{change}; commit")).await;
    };
    let import = source.import("");
    let (said, ()) = tokio::join!(cluster.try_silt(&import), meanwhile);
    (said.code, said.stderr)
}

#[tokio::test]
async fn temporary_objects_may_go_during_a_copy() {
    let schema = "create temporary table scratch (id int primary key);
        create function pg_temp.one() returns int return 1";
    let (code, said) = import_across(schema, "discard temp").await;
    assert_eq!(code, Some(0), "{said}");
}

#[tokio::test]
async fn a_function_that_is_made_anew_meanwhile_fails_the_copy() {
    let create = "create function one() returns int language sql as 'select 1'";
    let (code, said) = import_across(create, &format!("drop function one; {create}")).await;
    assert!(code != Some(0) && said.contains("function one was changed meanwhile"), "{said}");
}

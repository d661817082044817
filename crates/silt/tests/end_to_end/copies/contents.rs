//! What a copy brings, and what it does not.

use silt_logical::{Plan, Snapshot};
use silt_testkit::{Cluster, postgres_program, run, until};

use super::Hosted;

async fn schema_of(url: &str) -> String {
    let dump = run(postgres_program("pg_dump").args(["--schema-only", url])).await.success();
    dump.split_inclusive('\n').filter(|line| !line.contains("restrict ")).collect()
}

#[tokio::test]
async fn a_role_that_can_only_read_brings_the_schema_its_owners_and_every_row() {
    let (cluster, source) =
        tokio::join!(Cluster::start(), Hosted::with(include_str!("schema.sql")));
    let said = cluster.try_silt(&source.import("")).await;
    assert!(said.stderr.contains("(100%)"), "{said:?}");
    said.success();

    let url = cluster.url("shop/main --admin").await;
    let (copied, original) = (schema_of(&url).await, schema_of(&source.url()).await);
    assert!(
        copied == original,
        "{}",
        similar::TextDiff::from_lines(&original, &copied).unified_diff()
    );
    let copy = cluster.connect("shop/main").await;
    for table in ["customers", "sales.orders", "lines", "heirs", "nothing", "grand", "lo_get(4242)"]
    {
        let digest = format!("select count(*), sum(hashtext(it::text)) from {table} it");
        assert_eq!(copy.value(&digest).await, source.superuser.value(&digest).await, "{table}");
    }
    let surroundings = "select current_setting('search_path'), datcollate,
        (select count(*) > 0 from pg_stats where tablename = 'early')
        from pg_database where datname = current_database()";
    assert_eq!(copy.value(surroundings).await, r#"sales, "$user", public|C|t"#);
    assert_eq!(copy.number("insert into customers default values returning id").await, 101);
    copy.execute("alter table customers add note text").await;
    assert_eq!(cluster.json("branch list shop").await["branches"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn what_app_could_not_make_is_named_and_a_lost_table_stops_the_copy() {
    let schema = "create extension postgres_fdw; create extension pageinspect;
        create server far foreign data wrapper postgres_fdw;
        create user mapping for reader server far options (password 'hunter2');
        create function peek(text) returns text language internal as 'pg_read_file_all';
        create function hook() returns event_trigger language plpgsql as 'begin end';
        create event trigger hook on ddl_command_end execute function hook();
        grant pg_execute_server_program to reader;
        create function is_super() returns bool language sql security definer
            return (select rolsuper from pg_roles where rolname = current_user);
        create materialized view powers as select is_super(), session_user::text as who;
        create table needy (id serial, file text default peek('PG_VERSION'))";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    source.superuser.execute("create database other").await;

    let refusal = cluster.try_silt(&source.import("")).await.failure();
    let (named, fatal) = refusal.split_once("nothing was copied").expect(&refusal);
    for what in [
        "database other",
        "extension pageinspect",
        "user mapping",
        "function peek(text)",
        "event trigger hook",
        "reader in pg_execute_server_program",
    ] {
        assert!(named.contains(what), "{what}: {refusal}");
    }
    assert!(fatal.contains("table needy") && !refusal.contains("Copying"), "{refusal}");
    cluster.try_silt("url shop/main").await.failure();

    cluster.silt(&source.import("--partial --trust-extension pageinspect")).await;
    let copy = cluster.connect("shop/main").await;
    assert_eq!(copy.value("select *, public.is_super() from powers").await, "f|app|f");
    let extensions = "select extname from pg_extension order by 1";
    assert_eq!(copy.rows(extensions).await, ["pageinspect", "plpgsql"]);
}

#[tokio::test]
async fn row_security_fails_a_copy_and_never_thins_it() {
    let schema = "create table notes as select generate_series(1, 10) as id;
        alter table notes enable row level security; create policy few on notes using (id < 3)";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    let refusal = cluster.try_silt(&source.import("")).await.failure();
    assert!(refusal.contains("row security would hide rows of public.notes"), "{refusal}");

    source.superuser.execute("alter role reader bypassrls; create role web in role reader").await;
    cluster.silt(&source.import("")).await;
    let counts = "select count(*) from notes; set role reader; select count(*) from notes;
        set role web; select count(*) from notes";
    assert_eq!(cluster.connect("shop/main").await.rows(counts).await, ["10", "10", "2"]);
}

#[tokio::test]
async fn a_branch_moves_to_a_newer_version_over_tls_with_its_locale() {
    let cluster = Cluster::builder().embedded().arguments("--tls --gateways 2").start().await;
    let ask = async |branch: &str, sql: &str| {
        run(cluster.command(&format!("psql {branch} -XqAtc")).arg(sql)).await.success()
    };
    cluster.silt("tenant create old --postgres 15 --icu-locale en-US").await;
    let schema = "create role clerk role app; create schema clerk authorization clerk;
        create table names (name text primary key); insert into names values ('Bea'), ('adam')";
    ask("old/main", schema).await;
    cluster.silt("compute stop old/main").await;

    let old = cluster.url("old/main").await;
    let import = |url| format!("tenant import new --postgres 18 --from {url}&sslmode=verify-full");
    let home = cluster.dir().join("home");
    std::fs::create_dir_all(home.join(".postgresql")).unwrap();
    std::fs::write(home.join(".postgresql/root.crt"), "").unwrap();
    // Among several servers `psql` chooses, so then the refusal is its own.
    let one = [&old[..old.find(',').unwrap()], &old[old.rfind('/').unwrap()..]].concat();
    for (url, [by_system, by_file]) in [
        (&one, ["invalid peer certificate"; 2]),
        (&old, ["certificate verify failed", "root certificate"]),
    ] {
        let refusal = cluster.try_silt(&(import(url) + "&sslrootcert=system")).await.failure();
        assert!(refusal.contains(by_system), "{refusal}");
        let mut draft = cluster.command(&format!("masking draft --from {url}"));
        let refusal = run(draft.env("HOME", &home)).await.failure();
        assert!(refusal.contains(by_file), "{refusal}");
    }
    let authority = cluster.dir().join("secrets/authority.pem");
    cluster.silt(&format!("{}&sslrootcert={}", import(&old), authority.display())).await;
    let facts = "select current_setting('server_version_num')::int / 10000, min(name) from names";
    assert_eq!(ask("new/main", facts).await, "18|adam");

    let new = cluster.url("new/main").await;
    let back =
        cluster.try_silt(&format!("tenant import old --refresh --unmasked --from {new}")).await;
    assert!(back.failure().contains("cannot be copied into a tenant of 15"));
}

/// Runs `before` on the source just before a copy reads `live.small`, and `during` while it stores
/// what it has read. Returns why the copy failed.
pub async fn failure_after(before: &str, during: &str) -> String {
    // With one session, `small` is read after `large`. The load of each waits for a role of its name.
    let schema = "create function waits(name) returns bool language plpgsql as $$ begin
            while session_user = 'app' and not exists (select from pg_roles where rolname = $1)
            loop perform pg_sleep(0.05); end loop; return true; end $$;
        create table large (id int check (waits('large')));
        insert into large select generate_series(1, 999);
        create schema live; create table live.small (id int check (waits('small')));
        insert into live.small values (1);
        create schema next; create table next.small as select 2 as id limit 0;
        create type level as enum ('high', 'low');
        analyze; insert into next.small values (2)";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    let meanwhile = async {
        let (_, loading) = super::sleeping_load(&cluster).await;
        source.superuser.execute(before).await;
        // The import may fail, and end this session, before the answer is here.
        loading.try_rows("create role large").await.ok();
        let stores = "select 1 from pg_stat_activity
            where wait_event = 'PgSleep' and query like 'COPY live.small%'";
        let is_storing = async || loading.try_rows(stores).await.is_ok_and(|it| !it.is_empty());
        until("the import fails, or stores rows", is_storing).await;
        source.superuser.execute(during).await;
        loading.try_rows("create role small").await.ok();
        std::future::pending().await
    };
    let import = source.import("--sessions 1");
    tokio::select! {
        outcome = cluster.try_silt(&import) => outcome.failure(),
        never = meanwhile => never,
    }
}

/// Undoes itself when it is run again.
const EXCHANGE: &str = "alter schema live rename to old; alter schema next rename to live;
    alter schema old rename to next";

#[tokio::test]
async fn a_schema_that_is_swapped_meanwhile_fails_the_copy_and_never_empties_a_table() {
    let swap = "alter schema live rename to old;
        create schema live; create table live.small as table old.small";
    let refusal = failure_after(swap, "").await;
    assert!(refusal.contains("live.small was renamed"), "{refusal}");
}

#[tokio::test]
async fn a_schema_that_is_swapped_and_back_never_gives_a_table_the_rows_of_another() {
    // So many changes make the reading session forget what the name meant when it read.
    let back = format!(
        "{EXCHANGE}; do $$ begin for n in 1..300 loop
            execute format('create table next.t%s ()', n); end loop; end $$"
    );
    let refusal = failure_after(EXCHANGE, &back).await;
    assert!(refusal.contains("live.small was renamed"), "{refusal}");
}

/// `pg_dump` would define the view over `next.items`.
#[tokio::test]
async fn a_schema_that_is_swapped_while_definitions_are_read_fails_the_copy() {
    let schema = "create schema live create table items (id int);
        create schema next create table items (id int); create view shown as table live.items";
    let source = Hosted::with(schema).await;
    for exchanges in [1, 2] {
        let snapshot = Snapshot::take(source.url().parse().unwrap()).await.unwrap();
        for _ in 0..exchanges {
            source.superuser.execute(EXCHANGE).await;
        }
        let version = snapshot.version_for_copy(None).unwrap();
        let refusal = Plan::new(snapshot, version, None).await.map(drop).unwrap_err();
        assert!(refusal.to_string().contains("schema live was changed"), "{refusal}");
    }
}

#[tokio::test]
async fn a_session_that_is_ended_between_statements_says_why() {
    let end =
        "select pg_terminate_backend(pid, 60000) from pg_stat_activity where usename = 'reader'";
    let refusal = failure_after(end, "").await;
    assert!(refusal.contains("due to administrator command"), "{refusal}");
}

#[tokio::test]
async fn a_copy_outlasts_an_idle_timeout_needs_no_directory_and_names_a_subscription() {
    let schema = "create function slow() returns boolean language plpgsql immutable as $$ begin
            perform pg_catalog.pg_sleep(1.5) where current_database() = 'app'; return true;
        end $$;
        create table orders (is_paid boolean) partition by list ((is_paid and public.slow()));
        create table rest partition of orders default; insert into orders values (true);
        create subscription feed connection '' publication orders with (connect = false);
        alter role postgres set idle_session_timeout = '1s'";
    let (source, cluster) = tokio::join!(Hosted::with(schema), Cluster::start());
    let url = super::url(&source.server, "postgres");
    let mut import = cluster.command(&format!("tenant import shop --logical --from {url}"));
    let outcome = silt_testkit::run(import.env("TMPDIR", cluster.dir().join("absent"))).await;
    assert!(outcome.code == Some(0) && outcome.stderr.contains("feed"), "{outcome:?}");
    assert_eq!(cluster.connect("shop/main").await.number("select count(*) from rest").await, 1);
}

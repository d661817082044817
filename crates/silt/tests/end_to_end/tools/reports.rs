//! The report on what was done to a fork.

use std::fs;
use std::time::{Duration, Instant};

use silt_api::Report;
use silt_testkit::{Cluster, Session, run, until};
use tokio::time::sleep;

const TABLES: &str = "create table orders (id int primary key, total int, note text);
    insert into orders select n, n from generate_series(1, 1000) n;
    create table jobs (id serial primary key, body text); insert into jobs (body) values ('old');
    create table events (day int) partition by list (day);
    create table early partition of events for values in (1);
    create table late partition of events for values in (2);
    create table doomed as select generate_series(1, 5) n; create table untouched ()";

async fn report_of(cluster: &Cluster, branch: &str) -> Report {
    serde_json::from_value(cluster.json(&format!("branch report shop/{branch}")).await).unwrap()
}

/// Each table with its inserts, updates, deletes, rewrites and truncations.
fn counts(report: &Report) -> Vec<String> {
    let line = |it: &silt_api::TableChanges| {
        let dropped = if it.table.dropped { " dropped" } else { "" };
        let numbers = [it.inserted, it.updated, it.deleted, it.rewrites, it.truncations];
        format!("{} {numbers:?}{dropped}", it.table)
    };
    report.tables.iter().map(line).collect()
}

#[tokio::test]
async fn counts_are_exact_through_rollbacks_rewrites_sleeps_and_crashes() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute(TABLES).await;
    // The catalogs are then in other files than those in which they began.
    cluster.connect("shop/main --admin").await.execute("vacuum full").await;
    cluster.silt("branch create shop/pr").await;
    let empty = report_of(&cluster, "pr").await;
    assert!(empty.complete && empty.tables.is_empty() && empty.schema_diff.is_empty());
    assert_eq!(empty.wal_bytes, 0);

    let fork = cluster.connect("shop/pr").await;
    for sql in [
        "begin; delete from orders; alter table orders alter total type int8; rollback",
        "begin; update orders set total = 0 where id <= 10;
            savepoint a; delete from orders; rollback to a;
            savepoint b; delete from orders where id > 901; release b; commit",
        "insert into orders values (1, 1), (2000, 1) on conflict (id) do update set total = 2",
        "update orders set note = (select string_agg(md5(n::text), '') from generate_series(1, 999) n)
            where id = 3",
        "begin; alter table orders alter total type text; insert into orders values (2001); commit",
        "vacuum full orders",
        "begin; create table fresh (n int); insert into fresh select generate_series(1, 7);
            alter table fresh alter n type text; delete from fresh where n = '1'; commit",
        "truncate jobs; insert into jobs (body) values ('a'), ('b')",
        "truncate jobs; insert into jobs (body) values ('c')",
        "insert into events values (1), (1); update events set day = 2",
        "delete from doomed where n < 3; drop table doomed",
        "create temporary table scratch as select 1; create table brief as select 1; drop table brief",
        "begin; insert into jobs (body) values ('d'); prepare transaction 'later'",
    ] {
        fork.execute(sql).await;
    }
    let url = cluster.url("shop/pr").await;
    let mut copy = silt_testkit::postgres_program("psql");
    run(copy.args([&url, "-Xc", r"\copy fresh from program 'seq 500'"])).await.success();
    fork.execute("begin; insert into fresh values ('never')").await;

    // The first writer's tally comes from object storage, and the second's from its host. The third's
    // is lost, so its WAL is read again.
    cluster.silt("compute stop shop/pr").await;
    let fork = cluster.connect("shop/pr").await;
    fork.execute("commit prepared 'later'").await;
    fork.execute("update jobs set body = 'e'; truncate jobs").await;
    cluster.silt("compute stop shop/pr --kill").await;
    cluster.connect("shop/pr").await.execute("insert into jobs (body) values ('f')").await;
    let expected = [
        "app.public.brief [1, 0, 0, 0, 0] dropped",
        "app.public.doomed [0, 0, 2, 0, 0] dropped",
        "app.public.early [2, 0, 2, 0, 0]",
        "app.public.fresh [507, 0, 1, 1, 0]",
        "app.public.jobs [5, 2, 0, 0, 3]",
        "app.public.late [2, 0, 0, 0, 0]",
        "app.public.orders [2, 12, 99, 2, 0]",
    ];
    assert_eq!(counts(&report_of(&cluster, "pr").await), expected);
    cluster.kill_node("compute-1").await;
    cluster.start_node("compute-1").await;
    let report = report_of(&cluster, "pr").await;
    assert_eq!((counts(&report), report.complete), (expected.map(String::from).into(), true));
    let unchecked = cluster.try_silt("branch report shop/pr --max-lock 1h").await.failure();
    assert!(unchecked.contains("not timed"), "{unchecked}");

    // Acceptors then drop that WAL.
    cluster.silt("branch upload shop/pr").await;
    let admits_the_gap = async || !report_of(&cluster, "pr").await.complete;
    until("the report says what it lacks", admits_the_gap).await;
    let report = report_of(&cluster, "pr").await;
    assert!(report.notes[0].contains("leave out the WAL from"), "{:?}", report.notes);
    assert_eq!(counts(&report)[6], expected[6]);
    assert!(report.schema_diff.contains("-    total integer,\n+    total text,"));
}

#[tokio::test]
async fn a_run_reports_its_schema_locks_and_statements_and_no_secret() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute(TABLES).await;
    let token = cluster.silt("token create --tenant shop --forks-only").await;
    let run_with = async |options: &str, statements: &[&str]| {
        let mut command =
            cluster.command(&format!("run shop/main {options} -- psql -Xq -v ON_ERROR_STOP=1"));
        command.env("SILT_TOKEN", &token).current_dir(cluster.dir());
        run(command.args(statements.iter().flat_map(|sql| ["-c", sql]))).await
    };
    let migration = [
        "select pg_sleep(0.1)",
        "alter table jobs alter body type varchar using body || pg_sleep(1.5)::text",
        "create index by_total on orders (total); create type mood as enum ('sad')",
        "create view big as select id from orders; grant select on big to public",
        "create function one() returns int language sql return 1; create extension pgcrypto",
        "create role web login password 'hunter2'",
        "create table \"|\n```\n# <b>@all\" (password text default 'hunter4')",
        "insert into \"|\n```\n# <b>@all\" values ('hunter5'); drop table doomed",
    ];
    let refusal = run_with("--report out.json --max-lock 1s", &migration).await.failure();
    assert!(refusal.contains("app.public.jobs was locked for"), "{refusal}");
    let text = fs::read_to_string(cluster.dir().join("out.json")).unwrap();
    assert!(!text.contains("hunter"), "{text}");
    let report: Report = serde_json::from_str(&text).unwrap();
    let locked = Vec::from_iter(report.locks.iter().map(|it| &*it.table.name));
    assert_eq!(locked, ["jobs", "doomed"]);
    assert!(report.slowest_statements[0].text.starts_with("alter table jobs"), "{text}");
    let objects = Vec::from_iter(report.schema_diff.lines().filter(|it| it.starts_with("@@")));
    let expected = [
        "role app",
        "role web",
        "table public.\"| ``` # <b>@all\"",
        "table public.doomed",
        "table public.jobs",
        "extension pgcrypto",
        "function public.one()",
        "index public.by_total",
        "type public.mood",
        "view public.big",
    ];
    // From 16 on, a role's maker becomes a member of it.
    let expected = expected.map(|it| format!("@@ {it} @@"));
    assert!(objects == expected || objects == expected[1..], "{}", report.schema_diff);

    run_with("--report out.md --max-lock 1h", &migration[2..]).await.success();
    let markdown = fs::read_to_string(cluster.dir().join("out.md")).unwrap();
    assert!(
        markdown.contains(r"| ```` app.public.\|\n```\n# <b>@all ```` | 1 | 0 | 0 |"),
        "{markdown}"
    );
    assert!(markdown.contains("\n````diff\n"), "{markdown}");
    assert!(run_with("--report no/such.md", &[]).await.failure().contains("no/such.md"));
}

#[tokio::test]
async fn a_lock_is_timed_from_when_it_was_granted_to_its_transactions_end() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute(TABLES).await;
    cluster.silt("branch create shop/pr").await;
    let url = cluster.url("shop/pr").await;
    let (reader, migrator) = tokio::join!(Session::connect(&url), Session::connect(&url));
    // This lock's record leaves Postgres only after the pause.
    migrator.execute("begin; lock table orders; select pg_sleep(0.5); rollback").await;
    reader.execute("begin; table jobs").await;
    let release = async {
        let waiting = "select count(*) from pg_locks where not granted";
        until("the migration waits", async || reader.number(waiting).await == 1).await;
        sleep(Duration::from_millis(500)).await;
        let since = Instant::now();
        reader.execute("commit").await;
        since
    };
    let ((), since) = tokio::join!(migrator.execute("alter table jobs add done bool"), release);
    let most = since.elapsed().as_secs_f64() * 1000.0;
    migrator.execute("delete from doomed").await;
    migrator.execute("vacuum doomed").await;
    let secrets = "alter role app set shop.key = 'hunter2'; create foreign data wrapper outside;
        create server far foreign data wrapper outside options (key 'hunter3');
        create user mapping for app server far options (pass 'hunter4')";
    cluster.connect("shop/pr --admin").await.execute(secrets).await;

    let report = report_of(&cluster, "pr").await;
    let diff = &report.schema_diff;
    assert!(diff.contains("shop.key") && diff.contains("@@ user mapping app"), "{diff}");
    assert!(!format!("{report:?}").contains("hunter"), "{report:?}");
    let held = |name| report.locks.iter().find(|it| it.table.name == name).unwrap();
    assert_eq!(report.locks.len(), 2, "{:?}", report.locks);
    assert!(held("orders").longest_milliseconds >= 500.0, "{:?}", report.locks);
    assert!(held("jobs").longest_milliseconds <= most, "{:?} {most}", report.locks);
    let brief = cluster.api().await.report_without_schema("shop", "pr").await.unwrap();
    assert_eq!((&*brief.schema_diff, brief.locks.len()), ("", 2));
}

fn locked(report: &Report) -> Vec<String> {
    let mut names = Vec::from_iter(report.locks.iter().map(|it| it.table.to_string()));
    names.sort();
    names
}

#[tokio::test]
async fn the_tables_of_a_copied_database_are_counted_whatever_becomes_of_their_files() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute("create database model template template0 encoding latin1 locale 'C'").await;
    let open = async |url: &str, database: &str| {
        let (server, options) = url.rsplit_once("/app").unwrap();
        Session::connect(&format!("{server}/{database}{options}")).await
    };
    let tables = r#"create table "é" (n int); create table "è" (n int); create table gone (n int)"#;
    open(&cluster.url("shop/main").await, "model").await.execute(tables).await;
    cluster.silt("branch create shop/pr").await;
    let (url, fork) = (cluster.url("shop/pr --admin").await, cluster.connect("shop/pr").await);
    let mut expected = Vec::new();
    for name in ["file_copy", "wal_log"] {
        fork.execute(&format!("create database {name} template model strategy {name}")).await;
        let copy = open(&url, name).await;
        for sql in [
            r#"insert into "é" values (1); insert into "è" values (1), (2)"#,
            // The savepoint takes no lock, which is what gives it an id in stock Postgres.
            r#"begin; lock "é"; savepoint a; truncate "é"; commit"#,
            r#"alter table "è" alter n type int8"#,
            "insert into gone values (1); alter table gone alter n type text; drop table gone",
            // The file in between is in no catalog either, and is no user's.
            "vacuum full pg_proc",
            "create function one() returns int language sql return 1",
            "vacuum full pg_proc",
        ] {
            copy.execute(sql).await;
        }
        let lines = ["gone [1, 0, 0, 1, 0] dropped", "�e8 [2, 0, 0, 1, 0]", "�e9 [1, 0, 0, 0, 1]"];
        expected.extend(lines.map(|it| format!("{name}.public.{it}")));
    }
    let report = report_of(&cluster, "pr").await;
    assert_eq!((counts(&report), report.complete), (expected.clone(), true));
    assert_eq!(
        locked(&report),
        Vec::from_iter(expected.iter().flat_map(|it| it.split(' ').next()))
    );
    let diff = &report.schema_diff;
    assert_eq!(diff.matches("@@ table ").count(), 4, "{diff}");
}

#[tokio::test]
async fn only_a_vacuum_s_lock_is_left_out_and_a_prepared_one_lasts_through_a_stop() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute(TABLES).await;
    main.execute("alter table doomed set (autovacuum_enabled = off); create index on doomed (n)")
        .await;
    cluster.silt("branch create shop/pr").await;
    let fork = cluster.connect("shop/pr").await;
    for sql in [
        "begin; lock table orders; analyze untouched; commit",
        // This vacuum takes the lock, and then finds that it can cut nothing off.
        "delete from doomed",
        "vacuum (index_cleanup off) doomed",
        "begin; create table fresh (n int); prepare transaction 'creates'",
        "begin; lock table jobs; prepare transaction 'commits'",
        "begin; lock table late; prepare transaction 'rolls back'",
        "begin; lock table untouched; prepare transaction 'stays'",
    ] {
        fork.execute(sql).await;
    }
    let prepared = Instant::now();
    cluster.silt("compute stop shop/pr").await;
    let fork = cluster.connect("shop/pr").await;
    let least = prepared.elapsed().as_secs_f64() * 1000.0;
    for sql in [
        "commit prepared 'commits'",
        "rollback prepared 'rolls back'",
        "commit prepared 'creates'",
        "insert into fresh values (1); drop table fresh",
    ] {
        fork.execute(sql).await;
    }
    let report = report_of(&cluster, "pr").await;
    let names = ["fresh", "jobs", "late", "orders", "untouched"];
    assert_eq!(locked(&report), names.map(|it| format!("app.public.{it}")));
    for it in report.locks.iter().filter(|it| !["fresh", "orders"].contains(&&*it.table.name)) {
        assert!(it.longest_milliseconds >= least && it.count == 1, "{it:?} {least}");
    }
    let rows = ["app.public.doomed [0, 0, 5, 0, 0]", "app.public.fresh [1, 0, 0, 0, 0] dropped"];
    assert_eq!((counts(&report), report.complete), (rows.map(String::from).into(), true));

    // Only the parent's WAL says what this has done.
    main.execute("begin; insert into early values (1); prepare transaction 'inherited'").await;
    cluster.silt("branch create shop/heir").await;
    cluster.connect("shop/heir").await.execute("commit prepared 'inherited'").await;
    let unchecked = cluster.try_silt("branch report shop/heir --max-lock 1h").await;
    assert!(unchecked.stdout.contains("was prepared before"), "{unchecked:?}");
    assert!(unchecked.failure().contains("cannot be checked"));
}

#[tokio::test]
async fn the_diff_has_the_lesser_properties_of_objects() {
    let cluster = Cluster::start().await;
    let more = "create rule keep as on delete to doomed do instead nothing;
        create statistics pair on id, total from orders; create index next on orders ((total + 1));
        create text search configuration words (copy = simple)";
    cluster.create_tenant("shop").await.execute(&format!("{TABLES}; {more}")).await;
    cluster.silt("branch create shop/pr").await;
    let changes = [
        ("alter table jobs set (toast.autovacuum_enabled = off)", "autovacuum_enabled=off"),
        ("alter table doomed enable replica rule keep", "+-- It fires on replicas"),
        ("alter statistics pair set statistics 5", "+-- Statistics: 5"),
        ("alter index next alter 1 set statistics 7", "+-- Column 1 has statistics 7"),
        ("alter index jobs_pkey set (fillfactor = 50)", "fillfactor='50'"),
        ("alter table orders cluster on orders_pkey", "+-- Its table is clustered on it"),
        ("alter text search configuration words drop mapping for url", "--- Token type 5 uses"),
    ];
    cluster.connect("shop/pr").await.execute(&changes.map(|it| it.0).join(";")).await;
    let diff = report_of(&cluster, "pr").await.schema_diff;
    let missed = Vec::from_iter(changes.iter().filter(|it| !diff.contains(it.1)));
    assert!(missed.is_empty(), "{missed:?} in {diff}");
}

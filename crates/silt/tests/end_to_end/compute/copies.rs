//! Commands that copy pages log less than their writer holds. A fork or a stop must not show it.

use silt_testkit::{Cluster, Session};

/// Each sequence's name, its increment, and its other options.
const SEQUENCES: [(&str, i64, &str); 3] =
    [("plain", 1, ""), ("wide", 1000, "CACHE 3"), ("falling", -7, "")];

pub async fn connect(cluster: &Cluster, branch: &str, database: &str) -> Session {
    let url = cluster.url(&format!("{branch} --admin")).await;
    let separator = if url.contains('?') { '&' } else { '?' };
    Session::connect(&format!("{url}{separator}dbname={database}")).await
}

async fn next_values(session: &Session) -> Vec<i64> {
    let mut values = Vec::new();
    for (name, ..) in SEQUENCES {
        values.push(session.number(&format!("SELECT nextval('{name}')")).await);
    }
    values
}

/// `template` cannot be copied while its last session is still ending, which Postgres waits for.
async fn copy_database(admin: &Session, template: &str, strategy: &str) {
    let copy = format!("CREATE DATABASE {strategy} TEMPLATE {template} STRATEGY {strategy}");
    admin.execute(&copy).await;
}

#[tokio::test]
async fn a_copied_sequence_never_repeats_a_value() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop --shards 3").await;
    let admin = cluster.connect("shop/main --admin").await;
    let rewrites = [
        ("template", ""),
        ("restarted", "ALTER SEQUENCE % START WITH #"),
        ("relogged", "ALTER SEQUENCE % SET UNLOGGED; ALTER SEQUENCE % SET LOGGED"),
        ("prepared", ""),
    ];
    for (database, rewrite) in rewrites {
        admin.execute(&format!("CREATE DATABASE {database}")).await;
        let session = connect(&cluster, "shop/main", database).await;
        // The catalogs get other files, and dead versions with other increments.
        session.execute("VACUUM FULL pg_class, pg_sequence").await;
        for (name, increment, options) in SEQUENCES {
            let create =
                format!("CREATE SEQUENCE {name} INCREMENT {} {options}", increment.signum());
            session
                .execute(&format!("{create}; ALTER SEQUENCE {name} INCREMENT {increment}"))
                .await;
            session.execute(&format!("BEGIN; ALTER SEQUENCE {name} INCREMENT 2; ROLLBACK")).await;
            session.execute(&format!("SELECT nextval('{name}')")).await;
            session.execute(&rewrite.replace('%', name).replace('#', &increment.to_string())).await;
        }
    }
    copy_database(&admin, "template", "wal_log").await;

    let mut used = Vec::new();
    for database in ["wal_log", "restarted", "relogged", "prepared"] {
        let session = connect(&cluster, "shop/main", database).await;
        session.execute("BEGIN").await;
        if database == "prepared" {
            session.execute("ALTER SEQUENCE plain INCREMENT 5; SELECT nextval('plain')").await;
            session.execute("ALTER SEQUENCE plain START 1").await;
        }
        for _ in 0..8 {
            next_values(&session).await;
        }
        used.push((database, next_values(&session).await));
        let end = if database == "prepared" { "PREPARE TRANSACTION 'open'" } else { "COMMIT" };
        session.execute(end).await;
    }
    copy_database(&admin, "wal_log", "file_copy").await;
    used.push(("file_copy", used[0].1.clone()));

    cluster.silt("branch create shop/fork").await;
    cluster.silt("compute stop shop/main").await;
    for branch in ["shop/fork", "shop/main"] {
        connect(&cluster, branch, "prepared").await.execute("COMMIT PREPARED 'open'").await;
        for (database, used) in &used {
            let next = next_values(&connect(&cluster, branch, database).await).await;
            for (((name, increment, _), used), next) in SEQUENCES.iter().zip(used).zip(next) {
                let increment =
                    if (*database, *name) == ("prepared", "plain") { 5 } else { *increment };
                let steps = (next - used) / increment;
                let is_in_step = (next - used) % increment == 0 && (1..=40).contains(&steps);
                assert!(is_in_step, "{name} of {database} on {branch} gave {next} after {used}");
            }
        }
    }
}

#[tokio::test]
async fn a_copied_brin_index_keeps_its_range_map() {
    const MAP: &str = "SELECT count(*), md5(string_agg(pages::text, ''))
        FROM generate_series(1, 2) block, brin_revmap_data(get_raw_page('ranges', block))
        WHERE pages <> '(0,0)'";
    const INSERT: &str = "INSERT INTO events SELECT n, n, '' FROM generate_series";
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop --shards 3").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("CREATE DATABASE template").await;
    let template = connect(&cluster, "shop/main", "template").await;
    let create = format!(
        "CREATE EXTENSION pageinspect;
         CREATE TABLE events (id int, value int, pad char(1000))
             WITH (fillfactor = 10, autovacuum_enabled = off);
         {INSERT}(1, 1500) n;
         CREATE INDEX ranges ON events USING brin (value) WITH (pages_per_range = 1)"
    );
    template.execute(&create).await;
    let map = template.value(MAP).await;
    drop(template);
    copy_database(&admin, "template", "wal_log").await;

    cluster.silt("compute stop shop/main").await;
    let copy = connect(&cluster, "shop/main", "wal_log").await;
    assert_eq!(copy.value(MAP).await, map);
    copy.execute("UPDATE events SET value = -1, pad = NULL WHERE id % 10 = 0").await;
    // The map grows by a page, which moves the first summaries.
    copy.execute(&format!("{INSERT}(1501, 3000) n")).await;
    copy.execute("VACUUM events").await;
    copy.execute("SET enable_seqscan = off").await;
    assert_eq!(copy.number("SELECT count(*) FROM events WHERE value = -1").await, 150);
}

#[tokio::test]
async fn a_sequence_that_subtransactions_changed_never_repeats_a_value() {
    // `SET LOGGED` and `GRANT` write to `pg_class` alone, here under another xid than the increment.
    const CHANGES: [(&str, &str); 4] = [
        ("altered", "ALTER SEQUENCE % INCREMENT 100; SELECT nextval('%'); SAVEPOINT a"),
        ("created", "CREATE UNLOGGED SEQUENCE % INCREMENT 100; SELECT nextval('%'); SAVEPOINT a"),
        (
            "released",
            "ALTER SEQUENCE % INCREMENT 2; SAVEPOINT a; ALTER SEQUENCE % INCREMENT 100; RELEASE a;
             SELECT nextval('%')",
        ),
        (
            "granted",
            "ALTER SEQUENCE % INCREMENT 100; SELECT nextval('%'); ALTER SEQUENCE % SET LOGGED;
             SAVEPOINT a; GRANT USAGE ON SEQUENCE % TO PUBLIC",
        ),
    ];
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    let mut used = Vec::new();
    for (name, change) in CHANGES {
        if name != "created" {
            session.execute(&format!("CREATE UNLOGGED SEQUENCE {name}")).await;
        }
        let change = format!("BEGIN; {change}; ALTER SEQUENCE % SET LOGGED");
        session.execute(&change.replace('%', name)).await;
        let take = format!("SELECT max(nextval('{name}')) FROM generate_series(1, 8)");
        used.push(session.number(&take).await);
        session.execute(&format!("PREPARE TRANSACTION '{name}'")).await;
    }

    cluster.silt("branch create shop/fork").await;
    let fork = cluster.connect("shop/fork").await;
    let mut steps = Vec::new();
    for ((name, _), used) in CHANGES.into_iter().zip(used) {
        fork.execute(&format!("COMMIT PREPARED '{name}'")).await;
        steps.push((name, fork.number(&format!("SELECT nextval('{name}')")).await - used));
    }
    let is_in_step = |step: i64| step % 100 == 0 && (100..=4000).contains(&step);
    assert!(steps.iter().all(|(_, step)| is_in_step(*step)), "{steps:?}");
}

/// How far the next value of `ids` in a fork is from the last that a prepared transaction took.
async fn step_in_a_fork_after(preparation: &[&str], change: &str) -> i64 {
    let builder = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    cluster.silt("tenant create shop").await;
    let session = cluster.connect("shop/main --admin").await;
    session.execute("SET search_path = public").await;
    for statement in preparation {
        session.execute(statement).await;
    }
    session.execute(&format!("BEGIN; {change}")).await;
    let used = session.number("SELECT max(nextval('ids')) FROM generate_series(1, 8)").await;
    session.execute("PREPARE TRANSACTION 'open'").await;

    cluster.silt("branch create shop/fork").await;
    let fork = cluster.connect("shop/fork --admin").await;
    fork.execute("COMMIT PREPARED 'open'").await;
    fork.number("SELECT nextval('public.ids')").await - used
}

#[tokio::test]
async fn a_sequence_whose_last_pending_row_lies_on_an_earlier_page_never_repeats_a_value() {
    let preparation = [
        "CREATE SCHEMA filler; DO $$ BEGIN FOR n IN 1..200 LOOP
            EXECUTE format('CREATE VIEW filler.v%s AS SELECT', n); END LOOP; END $$",
        "CREATE UNLOGGED SEQUENCE ids; DROP SCHEMA filler CASCADE",
        "VACUUM pg_class",
    ];
    let change = "ALTER SEQUENCE ids INCREMENT 100; SELECT nextval('ids');
        SAVEPOINT a; ALTER SEQUENCE ids SET LOGGED; SAVEPOINT b;
        DO $$ DECLARE start tid = (SELECT ctid FROM pg_class WHERE relname = 'ids'); BEGIN
            FOR n IN 1..200 LOOP
                GRANT USAGE ON ids TO PUBLIC;
                IF (SELECT ctid < start FROM pg_class WHERE relname = 'ids') THEN RETURN; END IF;
            END LOOP;
            RAISE 'the row has not moved';
        END $$";
    let step = step_in_a_fork_after(&preparation, change).await;
    assert!(step > 0 && step % 100 == 0, "{step}");
}

#[tokio::test]
async fn a_sequence_whose_old_increment_a_multixact_ended_never_repeats_a_value() {
    let preparation = [
        "CREATE SEQUENCE ids",
        "BEGIN; SELECT FROM pg_sequence FOR SHARE;
         SAVEPOINT a; ALTER SEQUENCE ids INCREMENT 100; COMMIT",
        "SELECT nextval('ids'); ALTER SEQUENCE ids START 5",
    ];
    let step = step_in_a_fork_after(&preparation, "").await;
    assert!(step > 0 && step % 100 == 0, "{step}");
}

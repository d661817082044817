//! Each thing that stock Postgres leaves out of its WAL survives its page's eviction, and is
//! lost when pages are evicted without a patch.

use std::time::Duration;

use silt_testkit::{Cluster, Session, until};

type Outcome = Result<(), String>;

/// A function that waits, when asked to, for as long as the stage's gate is shut.
const SET_UP: &str = "
    create extension pg_prewarm;
    create table ballast with (autovacuum_enabled = off) as
        select repeat('x', 1000) from generate_series(1, 4000);
    create function gate(waits bool) returns int immutable language plpgsql as $$ begin
        if waits then perform pg_advisory_xact_lock_shared(1); end if;
        return 0;
    end $$";

/// A tenant with one session that sets the scene and one that acts.
struct Stage {
    director: Session,
    actor: Session,
    url: String,
}

impl Stage {
    async fn new(cluster: &Cluster, tenant: &str) -> Self {
        cluster.silt(&format!("tenant create {tenant}")).await;
        let url = cluster.url(&format!("{tenant}/main --admin")).await;
        let director = Session::connect(&url).await;
        director.execute(SET_UP).await;
        Self { director, actor: Session::connect(&url).await, url }
    }

    /// Pushes every page out of shared buffers and, if it may go, out of the scratch. Eviction
    /// goes on only while Postgres reads or writes.
    async fn push_pages_out(&self) {
        for _ in 0..6 {
            self.director.execute("select pg_prewarm('ballast')").await;
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }

    async fn until_someone_waits_for(&self, event: &str) {
        let waiting = format!("select count(*) from pg_stat_activity where wait_event = '{event}'");
        until("a backend waits", async || self.director.number(&waiting).await > 0).await;
    }

    /// Runs `sql` up to the gate, runs `meanwhile`, pushes the pages out and lets `sql` go on.
    async fn act_through_gate(&self, sql: &str, meanwhile: &str) -> Outcome {
        self.director.execute("select pg_advisory_lock(1)").await;
        let direct = async {
            self.until_someone_waits_for("advisory").await;
            self.director.execute(meanwhile).await;
            self.push_pages_out().await;
            self.director.execute("select pg_advisory_unlock(1)").await;
        };
        tokio::join!(self.actor.try_rows(sql), direct).0.map(drop)
    }

    async fn expect(&self, sql: &str, expected: &str) -> Outcome {
        let found = self.actor.try_rows(sql).await?.join(",");
        if found == expected { Ok(()) } else { Err(format!("expected {expected}, found {found}")) }
    }
}

async fn start(planted_bug: &str) -> Cluster {
    let builder = Cluster::builder()
        .setting("SILT_PLANTED_BUG", planted_bug)
        .setting("SILT_SHARED_BUFFERS", "1MiB")
        .setting("SILT_SCRATCH_LIMIT", "128MiB")
        .setting("SILT_SCRATCH_TARGET", 0);
    builder.start().await
}

/// On a slow machine the pages may not get out in time, so the failure gets several chances.
async fn needs_its_patch(scene: impl AsyncFn(Stage) -> Outcome, symptom: &str) {
    let (sound, broken) = tokio::join!(start(""), start("patches-are-empty"));
    let mut attempt = 0;
    let fails_without = until("the scene fails without patches", async || {
        attempt += 1;
        let outcome = scene(Stage::new(&broken, &format!("attempt-{attempt}")).await).await;
        outcome.inspect_err(|error| assert!(error.contains(symptom), "{error}")).is_err()
    });
    let holds_with = async { scene(Stage::new(&sound, "sound").await).await.unwrap() };
    tokio::join!(fails_without, holds_with);
}

#[tokio::test]
async fn command_ids_hide_later_rows_from_a_cursor() {
    let scene = async |stage: Stage| {
        stage.actor.execute("create table rows (n int)").await;
        let open = "begin; insert into rows values (1); declare early cursor for table rows";
        stage.actor.execute(open).await;
        stage.actor.execute("insert into rows values (2)").await;
        stage.push_pages_out().await;
        stage.expect("fetch all early", "1").await
    };
    needs_its_patch(scene, "found 1,2").await;
}

#[tokio::test]
async fn a_speculative_insert_can_be_taken_back() {
    let scene = async |stage: Stage| {
        let tables = "create table rows (key int, waits bool);
            create index on rows (gate(waits)); create unique index on rows (key)";
        stage.actor.execute(tables).await;
        let slow = "insert into rows values (1, true) on conflict (key) do nothing";
        stage.act_through_gate(slow, "insert into rows values (1, false)").await?;
        stage.expect("table rows", "1|f").await
    };
    needs_its_patch(scene, "non-speculative tuple").await;
}

#[tokio::test]
async fn vacuum_follows_pages_that_split_behind_it() {
    let scene = async |stage: Stage| {
        let Stage { director, actor, .. } = &stage;
        // The index gets free pages at its start, and dead entries at its end.
        for step in [
            "create table rows (n int) with (autovacuum_enabled = off)",
            "insert into rows select 10 * g from generate_series(1, 30000) g",
            "create index on rows (n) with (fillfactor = 100)",
            "delete from rows where n <= 100000",
            "vacuum rows",
            "select txid_current()",
            "vacuum rows",
            "delete from rows where n > 280000 and n % 20 = 0",
        ] {
            director.execute(step).await;
        }
        let by_index = "set enable_seqscan = off; set enable_bitmapscan = off";
        let holder = Session::connect(&stage.url).await;
        holder.execute(by_index).await;
        let hold =
            "begin; declare middle cursor for select n from rows where n > 150000 order by n";
        holder.execute(&format!("{hold}; fetch middle")).await;
        let direct = async {
            stage.until_someone_waits_for("BufferPin").await;
            let split = "insert into rows select 10 * g + 1 from generate_series(28001, 30000) g";
            director.execute(split).await;
            stage.push_pages_out().await;
            holder.execute("commit").await;
        };
        tokio::join!(actor.execute("vacuum (index_cleanup on) rows"), direct);
        actor.execute("vacuum rows").await;
        actor.execute(by_index).await;
        stage.expect("select count(*) from rows where n > 280000", "3000").await
    };
    needs_its_patch(scene, "expected 3000").await;
}

#[tokio::test]
async fn an_index_build_finds_the_pages_that_it_has_not_logged_yet() {
    let scene = async |stage: Stage| {
        stage.actor.execute("create table rows as select generate_series(1, 3000) n").await;
        let shape = "box(point(n, gate(n = 2000)))";
        stage.act_through_gate(&format!("create index on rows using gist ({shape})"), "").await?;
        stage.actor.execute("set enable_seqscan = off").await;
        let all = format!("select count(*) from rows where {shape} <@ box '(0,-1),(9999,1)'");
        stage.expect(&all, "3000").await
    };
    needs_its_patch(scene, "could not read block").await;
}

#[tokio::test]
async fn a_sequence_skips_nothing() {
    let scene = async |stage: Stage| {
        stage.actor.execute("create sequence counter; select nextval('counter')").await;
        stage.push_pages_out().await;
        stage.expect("select nextval('counter')", "2").await
    };
    needs_its_patch(scene, "found 34").await;
}

#[tokio::test]
async fn cluster_keeps_a_transactions_rows_whose_update_was_rolled_back() {
    let cluster = start("").await;
    let stage = Stage::new(&cluster, "shop").await;
    let load = "begin; create table rows (id int primary key, n int);
        insert into rows select generate_series(1, 2000), 0;
        savepoint before; update rows set n = 1; rollback to before;
        select count(*) from rows; analyze rows";
    stage.actor.execute(load).await;
    stage.push_pages_out().await;
    stage.actor.execute("cluster rows using rows_pkey; commit").await;
    stage.expect("select count(*) from rows", "2000").await.unwrap();
}

/// Storage has the pages of the last stop. The hash index then takes its sixteenth overflow page,
/// whose bit in the bitmap lies where a line pointer has its dead mark.
#[tokio::test]
async fn unlogged_indexes_of_every_kind_keep_their_rows() {
    let cluster = start("").await;
    let Stage { director, url, .. } = Stage::new(&cluster, "shop").await;
    let insert = |queue, rows| {
        format!("insert into jobs select {queue}, point(g, 0) from generate_series(1, {rows}) g")
    };
    for step in [
        "create extension bloom; create extension btree_gin; create extension pageinspect",
        "create unlogged table jobs (queue int, place point) with (autovacuum_enabled = off)",
        &insert("null", 20_000),
        "create index by_hash on jobs using hash (queue);
        create index by_btree on jobs (queue) where queue > 0;
        create index by_gin on jobs using gin (queue) with (fastupdate = off) where queue > 0;
        create index by_bloom on jobs using bloom (queue) where queue > 1;
        create index by_brin on jobs using brin (queue);
        create index by_gist on jobs using gist (place) where queue > 1;
        create index by_spgist on jobs using spgist (place) where queue > 1",
        &insert("1", 6400),
        &insert("2", 500),
        "delete from jobs where queue = 2",
        "vacuum (index_cleanup on) jobs",
    ] {
        director.execute(step).await;
    }
    cluster.silt("compute stop shop/main").await;

    let (director, actor) = tokio::join!(Session::connect(&url), Session::connect(&url));
    let stage = Stage { director, actor, url };
    for queue in ["3", "4"] {
        stage.actor.execute(&insert(queue, 500)).await;
        stage.push_pages_out().await;
    }
    for kind in ["hash", "btree", "gin", "bloom", "brin", "gist", "spgist"] {
        let by_one_index = format!(
            "begin; set local enable_seqscan = off;
            update pg_index set indisvalid = indexrelid = 'by_{kind}'::regclass
                where indrelid = 'jobs'::regclass;
            select count(*) from jobs where queue = 3 and place <@ box '(0,-1),(999,1)'; rollback"
        );
        assert_eq!(stage.expect(&by_one_index, "500").await, Ok(()), "{kind}");
    }
}

#[tokio::test]
async fn an_eviction_keeps_dead_marks_and_no_statement_sets_one_in_a_toast_index() {
    let cluster = start("").await;
    let stage = Stage::new(&cluster, "shop").await;
    let load = "create extension pageinspect;
        create table notes (id int primary key, body text) with (autovacuum_enabled = off);
        alter table notes alter body set storage external;
        insert into notes select generate_series(1, 20), repeat('x', 6000)";
    stage.actor.execute(load).await;
    stage.actor.execute("delete from notes").await;
    let toast = "select reltoastrelid::regclass from pg_class where relname = 'notes'";
    let toast = stage.actor.value(toast).await;
    let marks = async |index: &str| {
        stage.actor.number(&format!("select dead_items from bt_page_stats('{index}', 1)")).await
    };
    stage.actor.execute(&format!("create view chunks as table {toast}")).await;
    stage.actor.execute("set enable_seqscan = off; set enable_bitmapscan = off").await;
    until("a scan has marked every row", async || {
        stage.actor.execute("select count(body) from notes where id > 0").await;
        marks("notes_pkey").await == 20
    })
    .await;
    for table in [toast.as_str(), "chunks"] {
        stage
            .actor
            .execute(&format!("select count(chunk_data) from {table} where chunk_id > 0"))
            .await;
        stage.actor.execute(&format!("select min(chunk_id) from {table}")).await;
        assert_eq!(marks(&format!("{toast}_index")).await, 0, "a stop would lose these marks");
    }
    stage.push_pages_out().await;
    assert_eq!(marks("notes_pkey").await, 20, "an eviction has lost the marks");
}

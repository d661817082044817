//! A tenant's settings of Postgres, and a branch's size and idle timeout.

use std::time::Duration;

use futures::future::join_all;
use silt_testkit::{Cluster, Session, run, until};
use tokio::time::sleep;

use super::compute_of;
use super::page_cache::counter_of;

const SIZE: &str = "select current_setting('max_connections'), current_setting('shared_buffers')";

async fn show(session: &Session, names: &[&str]) -> Vec<String> {
    join_all(names.iter().map(async |name| session.value(&format!("show {name}")).await)).await
}

#[tokio::test]
async fn a_tenants_settings_last_and_none_can_keep_it_from_starting() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    let names = ["work_mem", "search_path", "max_locks_per_transaction", "shop.motto"];
    let mut update = cluster.command("tenant update shop --setting WORK_MEM=64MB");
    update.args(["--setting", "max_locks_per_transaction=128;search_path='a, public'"]);
    update.args(["--setting", r"shop.motto='it''s \\ #1'"]);
    update.args(["--setting", "shared_preload_libraries=auto_explain"]);
    run(&mut update).await.success();
    let later = cluster.connect("shop/main").await;
    assert_eq!(show(&later, &names).await, ["64MB", "a, public", "64", r"it's \ #1"]);
    assert_eq!(session.value("show work_mem").await, "64MB");

    for (setting, cause) in [
        ("work_mem=much", "invalid value for parameter \"work_mem\""),
        ("wrok_mem=1MB", "has no such setting"),
        ("include=/etc/hostname", "has no such setting"),
        ("shared_preload_libraries=missing", "could not access file \"missing\""),
        ("session_preload_libraries=missing", "shared_preload_libraries"),
        ("#work_mem=1MB", "it has no setting"),
        ("max_connections=2", "must be less than"),
        ("transaction_timeout=1", "in milliseconds"),
        ("idle_session_timeout=0.01s", "in milliseconds"),
        ("client_encoding=MULE_INTERNAL", "ALTER DATABASE"),
        ("shared_buffers=1GB", "--size"),
        ("full_page_writes=on", "cannot set full_page_writes"),
        ("recovery_target=immediate", "cannot set recovery_target"),
        ("hba_file=/dev/null", "cannot set hba_file"),
    ] {
        let refusal = cluster.try_silt(&format!("tenant update shop --setting {setting}")).await;
        assert!(refusal.stderr.contains(cause), "{setting}: {refusal:?}");
        refusal.failure();
    }

    let past = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    cluster.silt("compute stop shop/main --kill").await;
    cluster.silt("branch create shop/fork").await;
    for branch in ["shop/main", "shop/fork", &past] {
        let session = cluster.connect(branch).await;
        assert_eq!(show(&session, &names).await, ["64MB", "a, public", "128", r"it's \ #1"]);
    }
    let libraries = "show shared_preload_libraries";
    let admin = cluster.connect("shop/main --admin").await;
    assert_eq!(admin.value(libraries).await, "auto_explain,pg_stat_statements");
    let other = cluster.create_tenant("other").await;
    assert_eq!(show(&other, &names[..3]).await, ["4MB", "\"$user\", public", "64"]);

    cluster.silt("tenant update shop --reset-setting Work_Mem").await;
    for branch in ["shop/main", "shop/fork"] {
        assert_eq!(show(&cluster.connect(branch).await, &names[..2]).await, ["4MB", "a, public"]);
    }
}

#[tokio::test]
async fn a_large_branch_keeps_its_size_and_its_small_forks_find_spares() {
    let cluster = Cluster::builder().setting("SILT_SPARE_COMPUTES", 1).start().await;
    let before = cluster.create_tenant("shop").await;
    before.execute("create unlogged table kept as select 7").await;
    let small = before.rows(SIZE).await;
    cluster.silt("tenant update shop --setting work_mem=9MB").await;
    cluster.silt("branch update shop/main --size large").await;
    before.try_rows("select").await.unwrap_err();

    let url = cluster.url("shop/main").await;
    let mut sessions = Vec::new();
    for _ in 0..120 {
        sessions.push(Session::connect(&url).await);
    }
    let main = sessions.pop().unwrap();
    drop(sessions);
    assert_eq!(main.value("table kept").await, "7");
    let large = main.rows(SIZE).await;
    assert!(large[0].starts_with("1000") && large[0].ends_with("GB"), "{large:?}");
    main.execute("create table rows as select 1").await;

    // With one spare, forks that need different ones could never find it in turns.
    cluster.create_tenant("plain").await;
    let past = format!("plain/main --at {}", cluster.lsn("plain/main").await);
    let misses = async || counter_of(&cluster, "compute-1", "starts_without_spare_total").await;
    until("forks of both tenants find the same spare", async || {
        let earlier = misses().await;
        for tenant in ["plain", "shop"] {
            sleep(Duration::from_millis(500)).await;
            cluster.silt(&format!("run {tenant}/main -- psql -Xc select")).await;
        }
        // A report reads the schema through read-only computes.
        sleep(Duration::from_millis(500)).await;
        cluster.connect(&past).await;
        cluster.silt("compute stop plain/main").await;
        misses().await == earlier
    })
    .await;
    cluster.silt("branch create shop/fork").await;
    let fork = cluster.connect("shop/fork").await;
    assert_eq!(fork.rows(SIZE).await, small);
    fork.execute("insert into rows values (2)").await;

    let restore =
        format!("branch restore shop/main --keep-as old --at {}", cluster.lsn("shop/main").await);
    cluster.silt(&restore).await;
    assert_eq!(cluster.connect("shop/main").await.rows(SIZE).await, large);
    assert_eq!(cluster.connect("shop/old").await.rows(SIZE).await, small);
    cluster.silt("branch update shop/main --size small").await;
    assert_eq!(cluster.connect("shop/main").await.rows(SIZE).await, small);
}

#[tokio::test]
async fn an_idle_pool_lets_a_fork_sleep_unless_a_session_holds_something() {
    let cluster = Cluster::builder().setting("SILT_IDLE_TIMEOUT", "2s").start().await;
    let main = cluster.create_tenant("shop").await;
    let cases = [
        ("transaction", "begin; create table half_done ()", "commit"),
        ("failed", "begin; select 1 / 0", "rollback"),
        ("lock", "select pg_advisory_lock(7)", "select pg_advisory_unlock(7)"),
        ("temporary", "create temporary table it ()", "drop table it"),
        ("listener", "do $$ begin listen news; end $$", "discard all"),
    ];
    let fork = async |name: &str| {
        cluster.silt(&format!("branch create shop/{name}")).await;
        cluster.silt(&format!("branch update shop/{name} --idle-timeout never")).await;
        cluster.connect(&format!("shop/{name}")).await
    };
    let allow_sleep = async |name: &str| {
        cluster.silt(&format!("branch update shop/{name} --idle-timeout default")).await;
    };
    let until_asleep = async |name: &str| {
        until(name, async || compute_of(&cluster, name).await.is_none()).await;
    };
    let mut holders = Vec::new();
    for (name, hold, _) in cases {
        holders.push(fork(name).await);
        assert_eq!(holders.last().unwrap().try_rows(hold).await.is_err(), name == "failed");
        allow_sleep(name).await;
    }
    let protected = fork("protected").await;
    cluster.silt("branch protect shop/protected").await;
    allow_sleep("protected").await;
    drop(fork("sleepless").await);

    // It is the last to fall idle, twice over, so the others have had their turn.
    for _ in 0..2 {
        cluster.try_silt("branch delete shop/pooled").await;
        let pooled = fork("pooled").await;
        pooled.execute("set synchronous_commit = off; create table rows as select 1").await;
        allow_sleep("pooled").await;
        until_asleep("pooled").await;
        pooled.try_rows("select").await.unwrap_err();
        assert_eq!(cluster.connect("shop/pooled").await.value("table rows").await, "1");
    }
    assert!(compute_of(&cluster, "sleepless").await.is_some());
    protected.execute("select").await;
    main.execute("select").await;
    for (holder, (.., release)) in holders.iter().zip(cases) {
        holder.execute(release).await;
    }
    cluster.silt("branch update shop/main --idle-timeout 1s").await;
    join_all(cases.map(|it| it.0).into_iter().chain(["main"]).map(until_asleep)).await;
}

#[tokio::test]
async fn a_teardown_that_ends_all_other_sessions_meets_none_of_the_hosts() {
    let cluster = Cluster::start().await;
    let owner = cluster.create_tenant("shop").await;
    owner.execute("create role web login; grant web to app").await;
    let url = cluster.url("shop/main").await.replacen("//app.", "//web.", 1);
    // The host asks Postgres about this role, and keeps its session for the next login.
    let _leaked = Session::connect(&url).await;
    let sweep = "select count(pg_terminate_backend(pid)) from pg_stat_activity \
        where pid <> pg_backend_pid() and datname is not null";
    assert_eq!(owner.number(sweep).await, 1);
    assert_eq!(Session::connect(&url).await.value("select current_user").await, "web");
}

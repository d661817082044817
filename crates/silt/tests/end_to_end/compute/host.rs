//! What a compute promises beyond its commits: its settings, its isolation and its tidiness.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::process::geteuid;
use silt_testkit::{Cluster, Session, Signal, run, send_signal, until};
use tokio::process::Command;

use super::{NICENESS, STATE, compute_of, family, status_field};

async fn until_gone(processes: &[i32]) {
    until("no process is left", async || {
        processes.iter().all(|&pid| status_field(pid, STATE).is_none_or(|state| state == "Z"))
    })
    .await;
}

#[tokio::test]
async fn killing_a_postmaster_or_its_host_leaves_nothing_behind() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table rows as select generate_series(1, 100000) n").await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    let processes = family(compute.pid as i32);
    assert!(processes.len() > 3);
    let killed = async { send_signal(compute.pid, Signal::KILL) };
    // A backend that is busy would not notice that its postmaster has gone.
    let (busy, ()) = tokio::join!(session.try_rows("do $$ begin loop end loop; end $$"), killed);
    busy.unwrap_err();
    until_gone(&processes).await;
    until("its files are gone", async || !Path::new(&compute.dir).exists()).await;

    let session = cluster.connect("shop/main").await;
    session.execute("update rows set n = -n").await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    let processes = family(cluster.pid_of("compute-1").cast_signed());
    cluster.kill_node("compute-1").await;
    until_gone(&processes).await;
    cluster.start_node("compute-1").await;
    assert!(!Path::new(&compute.dir).exists());
    assert_eq!(cluster.connect("shop/main").await.number("select min(n) from rows").await, -100000);
}

/// Runs some of this file again from a long path, and if this is root, as an ordinary user.
#[tokio::test]
async fn an_ordinary_user_can_run_computes_from_a_long_path() {
    let place = tempfile::Builder::new().prefix(&"long-".repeat(25)).tempdir().unwrap();
    let path = place.path();
    fs::create_dir(path.join("deps")).unwrap();
    fs::copy(Cluster::binary(), path.join("silt")).unwrap();
    fs::copy(std::env::current_exe().unwrap(), path.join("deps/tests")).unwrap();
    run(Command::new("chmod").args(["-R", "a+rwX"]).arg(path)).await.success();
    let mut command = Command::new("setpriv");
    if geteuid().is_root() {
        command.args(["--reuid", "nobody", "--regid", "nogroup", "--clear-groups"]);
    }
    command.arg("deps/tests");
    command.args(["killing_a_postmaster", "a_program_in_one_compute"]);
    let report = run(command.current_dir(path).env("TMPDIR", path)).await.success();
    assert!(report.contains("2 passed"), "{report}");
}

#[tokio::test]
async fn a_compute_that_may_be_deposed_answers_no_read_after_a_second() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table rows (n int); table rows").await;

    // For all that the compute can tell, these two have elected another.
    ["acceptor-1", "acceptor-2"].into_iter().for_each(|node| cluster.pause_node(node));
    tokio::time::sleep(Duration::from_secs(1)).await;
    let error = session.try_rows("table rows").await.unwrap_err();
    assert!(error.contains("majority"), "{error}");
    ["acceptor-1", "acceptor-2"].into_iter().for_each(|node| cluster.resume_node(node));
    assert_eq!(cluster.connect("shop/main").await.rows("table rows").await, [""; 0]);
}

/// Fails with `SILT_PLANTED_BUG=answers-go-unconfirmed`, which is a lease whose clock stands still.
#[tokio::test]
async fn nor_does_one_whose_machine_was_frozen_with_its_clocks() {
    let cluster = Cluster::builder()
        .embedded()
        .arguments("--compute-hosts 2")
        .keeping_frozen_sessions()
        .start()
        .await;
    let sleeper = cluster.create_tenant("shop").await;
    sleeper.execute("create table rows as select 1 as n").await;
    assert_eq!(sleeper.rows("table rows").await, ["1"]);
    let host = cluster.api().await.compute("shop", "main").await.unwrap().host;
    cluster.pause_node(host.as_str());
    until("another host takes over", async || {
        cluster.try_silt("compute start shop/main --takeover").await.code == Some(0)
    })
    .await;
    cluster.connect("shop/main").await.execute("update rows set n = 2").await;
    tokio::time::sleep(Duration::from_secs(1)).await;

    // After the freeze, Postgres runs before its host has heard from an acceptor.
    let thaw = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        cluster.resume_node(host.as_str());
    };
    let (answer, ()) = tokio::join!(sleeper.try_rows("table rows"), thaw);
    assert!(answer.is_err(), "a deposed compute answered {answer:?}");
}

/// A commit asks a quorum before it is sent. This does not, and here its answer does not either, so
/// only the wait for its WAL can refuse it. Fails with `SILT_PLANTED_BUG=acknowledge-on-send`, and
/// with `one-acceptor-commits`.
#[tokio::test]
async fn a_prepare_that_no_majority_saves_is_not_acknowledged() {
    let bugs = std::env::var("SILT_PLANTED_BUG").unwrap_or_default() + ",answers-go-unconfirmed";
    let cluster = Cluster::builder().setting("SILT_PLANTED_BUG", bugs).start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table rows (n int)").await;
    let inner_pid = session.value("select pg_backend_pid()").await;
    let is_backend = |pid: &i32| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        status.lines().any(|it| it.starts_with("NSpid") && it.ends_with(&format!("\t{inner_pid}")))
    };
    let postmaster = compute_of(&cluster, "main").await.unwrap().pid;
    let backend = family(postmaster.cast_signed()).into_iter().find(is_backend).unwrap();

    let prepare = "begin; insert into rows values (1);
        do $$ begin perform pg_sleep(3600); exception when query_canceled then end $$;
        prepare transaction 'unsaved'";
    let lose_majority = async {
        let watcher = cluster.connect("shop/main").await;
        let sleepers = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'";
        until("it sleeps", async || watcher.number(sleepers).await == 1).await;
        tokio::join!(cluster.kill_node("acceptor-1"), cluster.kill_node("acceptor-2"));
        send_signal(backend.cast_unsigned(), Signal::INT);
    };
    let (prepared, ()) = tokio::join!(session.try_rows(prepare), lose_majority);
    let error = prepared.expect_err("acknowledged without a majority");
    assert!(error.contains("majority"), "{error}");
}

#[tokio::test]
async fn not_even_the_superuser_can_change_what_promises_rest_on() {
    let cluster = Cluster::start().await;
    let owner = cluster.create_tenant("shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    let pinned = [("fsync", "off"), ("wal_recycle", "on"), ("restart_after_crash", "on")];
    for (name, value) in pinned.into_iter().chain([("wal_level", "minimal"), ("work_mem", "9MB")]) {
        owner.try_rows(&format!("alter system set {name} = '{value}'")).await.unwrap_err();
        admin.execute(&format!("alter system set {name} = '{value}'")).await;
    }
    admin.execute("select pg_reload_conf()").await;
    until("Postgres has reloaded", async || admin.value("show work_mem").await == "9MB").await;
    for (name, refused) in pinned {
        assert_ne!(admin.value(&format!("show {name}")).await, refused);
    }
    cluster.silt("compute stop shop/main").await;
    assert_eq!(cluster.connect("shop/main").await.value("show wal_level").await, "replica");
}

#[tokio::test]
async fn alter_system_warns_that_it_lasts_only_as_long_as_its_compute() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let mut psql = silt_testkit::postgres_program("psql");
    psql.arg(cluster.url("shop/main --admin").await);
    let outcome = run(psql.args(["-Xc", "alter system set work_mem = '9MB'"])).await;
    let warning = "WARNING:  ALTER SYSTEM lasts only until this compute stops";
    assert!(outcome.stderr.contains(warning), "{outcome:?}");
    assert_eq!(outcome.success(), "ALTER SYSTEM");
    cluster.silt("compute stop shop/main").await;
    assert_ne!(cluster.connect("shop/main").await.value("show work_mem").await, "9MB");
}

#[tokio::test]
async fn an_idle_compute_stops_and_first_saves_asynchronous_commits() {
    let builder = Cluster::builder().setting("SILT_IDLE_TIMEOUT", "1s");
    let cluster = builder.setting("SILT_POSTGRES_SETTINGS", "wal_writer_delay=10s").start().await;
    let session = cluster.create_tenant("shop").await;
    let compute = compute_of(&cluster, "main").await.unwrap();
    session.execute("create table rows (n int); select pg_sleep(2)").await;
    assert_eq!(compute_of(&cluster, "main").await.unwrap().id, compute.id);
    session.execute("set synchronous_commit = off").await;
    session.execute("insert into rows values (1)").await;
    session.execute("insert into rows values (2)").await;
    drop(session);
    until("the compute stops", async || compute_of(&cluster, "main").await.is_none()).await;
    assert_eq!(cluster.connect("shop/main").await.rows("table rows").await, ["1", "2"]);
}

#[tokio::test]
async fn a_branch_that_changes_little_between_sleeps_is_still_vacuumed() {
    let eager = "autovacuum_naptime=1";
    let cluster = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", eager).start().await;
    let table = "create table rows with (autovacuum_vacuum_threshold = 250, \
        autovacuum_vacuum_scale_factor = 0, autovacuum_analyze_threshold = 9999) \
        as select generate_series(1, 300) n";
    cluster.create_tenant("shop").await.execute(table).await;
    for round in 1..=3 {
        let delete = format!("delete from rows where n <= {round} * 100");
        cluster.connect("shop/main").await.execute(&delete).await;
        cluster.silt("compute stop shop/main").await;
    }
    let session = cluster.connect("shop/main").await;
    until("it is vacuumed", async || session.number("select pg_relation_size('rows')").await == 0)
        .await;
}

#[tokio::test]
async fn prepared_transactions_finish_before_and_after_a_checkpoint_or_a_restart() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table rows (n int)").await;
    for n in 1..=3 {
        session
            .execute(&format!("begin; insert into rows values ({n}); prepare transaction '{n}'"))
            .await;
    }
    session.execute("commit prepared '1'").await;
    cluster.connect("shop/main --admin").await.execute("checkpoint").await;
    session.execute("commit prepared '2'").await;
    cluster.silt("compute stop shop/main --kill").await;
    let session = cluster.connect("shop/main").await;
    assert_eq!(session.rows("table rows").await, ["1", "2"]);
    session.execute("commit prepared '3'").await;
    assert_eq!(session.rows("table rows").await, ["1", "2", "3"]);
}

#[tokio::test]
async fn a_program_in_one_compute_cannot_reach_another() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    let victim = compute_of(&cluster, "main").await.unwrap();
    cluster.create_tenant("spy").await;
    let spy = cluster.connect("spy/main --admin").await;
    let attempt = async |command: String| {
        spy.try_rows(&format!("copy (select where false) to program '{command}'")).await.is_ok()
    };
    assert!(attempt("cat PG_VERSION".into()).await);
    for attack in [
        format!("cat /proc/{}/cwd/PG_VERSION", victim.pid),
        format!("ls {}", victim.dir),
        format!("cat {}/scratch", victim.dir),
        format!("kill -0 {}", victim.pid),
    ] {
        assert!(!attempt(attack.clone()).await, "{attack}");
    }
}

#[tokio::test]
async fn a_restored_first_branch_still_outranks_forks() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create table rows ()").await;
    let now = cluster.lsn("shop/main").await;
    cluster.silt(&format!("branch restore shop/main --at {now}")).await;
    cluster.silt("branch create shop/fork").await;
    let expendability = async |branch: &str| {
        let _session = cluster.connect(&format!("shop/{branch}")).await;
        let pid = compute_of(&cluster, branch).await.unwrap().pid;
        let score = fs::read_to_string(format!("/proc/{pid}/oom_score_adj")).unwrap();
        score.trim().parse::<i32>().unwrap()
    };
    assert!(expendability("main").await < expendability("fork").await);
}

#[tokio::test]
async fn the_kernel_takes_a_protected_branchs_memory_after_a_forks() {
    let cluster = Cluster::start().await;
    let _main = cluster.create_tenant("shop").await;
    cluster.silt("branch create shop/staging").await;
    let scores = async |branch: &str| {
        let pid = compute_of(&cluster, branch).await.unwrap().pid;
        let score = |pid| fs::read_to_string(format!("/proc/{pid}/oom_score_adj")).ok();
        BTreeSet::from_iter(family(pid.cast_signed()).into_iter().filter_map(score))
    };
    let _session = cluster.connect("shop/staging").await;
    let [of_main, of_fork] = ["500\n", "900\n"].map(|score| BTreeSet::from([score.to_owned()]));
    until("main has its score", async || scores("main").await == of_main).await;
    assert_eq!(scores("staging").await, of_fork);

    cluster.silt("branch protect shop/staging").await;
    until("it ranks with main", async || scores("staging").await == of_main).await;
    cluster.silt("compute stop shop/staging").await;
    let _session = cluster.connect("shop/staging").await;
    until("its next compute does too", async || scores("staging").await == of_main).await;
    cluster.silt("branch unprotect shop/staging").await;
    until("it ranks with forks", async || scores("staging").await == of_fork).await;
}

#[tokio::test]
async fn a_forks_postgres_gets_less_of_a_processor_than_a_primarys_after_its_first_second() {
    const NICEST: i32 = 19;
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create table rows ()").await;
    cluster.silt("branch create shop/fork").await;
    let niceness = async |branch: &str| {
        let _session = cluster.connect(&format!("shop/{branch}")).await;
        let pid = compute_of(&cluster, branch).await.unwrap().pid;
        status_field(pid.cast_signed(), NICENESS).unwrap().parse::<i32>().unwrap()
    };
    let primary = niceness("main").await;
    let asked = Instant::now();
    // An idle fork loses its priority too, but only after half a minute.
    assert!(niceness("fork").await == primary || asked.elapsed().as_secs() >= 30);
    let work = "DO $$ BEGIN FOR i IN 1..2000000 LOOP PERFORM md5(i::text); END LOOP; END $$";
    for branch in ["main", "fork"] {
        cluster.connect(&format!("shop/{branch}")).await.execute(work).await;
    }
    until("it gives way", async || niceness("fork").await > primary || primary == NICEST).await;
    assert_eq!(niceness("main").await, primary);
}

/// Each of these gave a wrong answer in a prototype whose library missed a call.
#[tokio::test]
async fn every_way_in_which_postgres_looks_at_its_files_sees_the_stored_ones() {
    let cluster = Cluster::start().await;
    let rows = "create table rows as select generate_series(1, 300000) n";
    cluster.create_tenant("shop").await.execute(rows).await;
    cluster.silt("branch create shop/fork").await;
    let admin = cluster.connect("shop/fork --admin").await;
    assert!(admin.number("select pg_database_size('app')").await > 16 << 20);
    let length = admin.number("select pg_relation_size('rows')").await;
    for path in ["", "'./' ||", "current_setting('data_directory') || '/' ||"] {
        let path = format!("{path} pg_relation_filepath('rows')");
        assert_eq!(admin.number(&format!("select size from pg_stat_file({path})")).await, length);
        let tail = format!("select length(pg_read_binary_file({path}, 5000, 1 << 29))");
        assert_eq!(admin.number(&tail).await, length - 5000);
    }
}

#[tokio::test]
async fn a_compute_that_dies_in_the_middle_of_a_read_is_no_error_of_its_hosts() {
    const READING: &str = "select count(*) from pg_stat_activity where wait_event = 'DataFileRead'";
    // A page that the host has cached would not wait.
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", "0").start().await;
    let rows = "create table rows as select generate_series(1, 100000) n";
    cluster.create_tenant("shop").await.execute(rows).await;
    cluster.silt("compute stop shop/main").await;
    let (reader, watcher) =
        (cluster.connect("shop/main").await, cluster.connect("shop/main").await);
    reader.execute("explain select count(*) from rows").await;
    watcher.execute(READING).await;
    let compute = compute_of(&cluster, "main").await.unwrap();

    let page_servers = ["pageserver-1", "pageserver-2"];
    page_servers.into_iter().for_each(|node| cluster.pause_node(node));
    let kill = async {
        until("the read waits", async || watcher.number(READING).await > 0).await;
        send_signal(compute.pid, Signal::KILL);
    };
    tokio::join!(reader.try_rows("select count(*) from rows"), kill).0.unwrap_err();
    until("its files are gone", async || !Path::new(&compute.dir).exists()).await;
    page_servers.into_iter().for_each(|node| cluster.resume_node(node));

    let reader = cluster.connect("shop/main").await;
    assert_eq!(reader.number("select count(*) from rows").await, 100_000);
    let log = cluster.log_of("compute-1");
    assert!(!log.contains(" ERROR "), "{log}");
}

#[tokio::test]
async fn computes_leave_no_descriptor_thread_or_mapping_in_their_host() {
    let cluster = Cluster::builder().setting("SILT_SPARE_COMPUTES", 0).start().await;
    cluster.create_tenant("shop").await.execute("create table rows (n int)").await;
    let host = cluster.pid_of("compute-1");
    let remains = || {
        let entries = |kind| fs::read_dir(format!("/proc/{host}/{kind}")).unwrap().flatten();
        let files = entries("fd").filter_map(|it| fs::read_link(it.path()).ok());
        let threads = entries("task").filter_map(|it| fs::read(it.path().join("comm")).ok());
        [
            files.filter(|it| it.to_string_lossy().contains("/computes/")).count(),
            threads.filter(|name| name == b"wal\n").count(),
            fs::read_to_string(format!("/proc/{host}/maps")).unwrap().matches(":control").count(),
        ]
    };
    for ending in ["", "--kill", "crash"] {
        let session = cluster.connect("shop/main").await;
        session.execute("set synchronous_commit = off; insert into rows values (1)").await;
        assert!(remains().iter().all(|&count| count > 0));
        match ending {
            "crash" => send_signal(compute_of(&cluster, "main").await.unwrap().pid, Signal::KILL),
            _ => drop(cluster.silt(&format!("compute stop shop/main {ending}")).await),
        }
        until("nothing is left of it", async || remains() == [0; 3]).await;
    }
}

#[tokio::test]
async fn a_host_that_is_told_to_stop_ends_by_itself_and_leaves_no_files() {
    let cluster = Cluster::start().await;
    let _session = cluster.create_tenant("shop").await;
    let host = cluster.pid_of("compute-1");
    send_signal(host, Signal::TERM);
    until_gone(&[host.cast_signed()]).await;
    assert_eq!(fs::read_dir(cluster.dir_of("compute-1").join("computes")).unwrap().count(), 0);
    assert!(!cluster.log_of("compute-1").contains("WARN"), "{}", cluster.log_of("compute-1"));
}

#[tokio::test]
async fn computes_start_whatever_postgres_is_told_to_log() {
    let settings = "log_error_verbosity=verbose;log_min_messages=panic";
    let cluster = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", settings).start().await;
    let writer = cluster.create_tenant("shop").await;
    let reader =
        cluster.connect(&format!("shop/main --at {}", cluster.lsn("shop/main").await)).await;
    for session in [writer, reader] {
        assert_eq!(session.value("show log_error_verbosity").await, "verbose");
    }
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

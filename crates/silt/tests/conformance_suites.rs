//! Postgres's own regression and isolation suites pass on a compute, with no test excluded, and
//! what they leave behind is the same on a fresh compute and on a fresh branch.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use silt_testkit::{Builder, Cluster, Session, eventually, postgres_program, run};
use tempfile::TempDir;
use tokio::process::Command;
use tokio_postgres::Config;
use tokio_postgres::config::Host;

const UNSOUND_VISIBILITY: &str = "
    select c.oid::regclass from pg_class c
    where relkind in ('r', 'm', 't') and relpersistence <> 't'
      and (exists (select from pg_check_visible(c.oid))
        or exists (select from pg_check_frozen(c.oid))
        or exists (select from pg_visibility(c.oid) where all_visible and not pd_all_visible))";

/// A tenant's image keeps CREATEROLE from granting these four. The suite expects that it can.
const STOCK_ROLES: &str = "update pg_authid set rolsuper = false
    where rolname in ('pg_execute_server_program', 'pg_read_server_files', 'pg_write_server_files',
        'pg_write_all_data')";

struct Suite {
    directory: &'static str,
    runner: &'static str,
    schedule: &'static str,
    database: &'static str,
}

const REGRESSION: Suite = Suite {
    directory: "regress",
    runner: "pg_regress",
    schedule: "parallel_schedule",
    database: "regression",
};

const ISOLATION: Suite = Suite {
    directory: "isolation",
    runner: "pg_isolation_regress",
    schedule: "isolation_schedule",
    database: "isolation_regression",
};

/// So small that pages are forever leaving Postgres and the scratch.
fn tiny() -> Builder {
    Cluster::builder()
        .setting("SILT_SHARED_BUFFERS", "2MiB")
        // With so few buffers, scans of small tables would join each other, and so start midway.
        .setting("SILT_POSTGRES_SETTINGS", "synchronize_seqscans=off")
        .setting("SILT_SCRATCH_LIMIT", "128MiB")
        .setting("SILT_SCRATCH_TARGET", "256KiB")
}

/// A copy of the suites that the server, which has a user of its own, can read and write.
async fn copy_suites() -> TempDir {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/postgres-suites.sh");
    let source = PathBuf::from(run(&mut Command::new(script)).await.success());
    let copy = tempfile::Builder::new().prefix("silt-suites-").tempdir().unwrap();
    run(Command::new("cp").arg("-r").arg(source.join(".")).arg(copy.path())).await.success();
    fs::create_dir(copy.path().join("regress/results")).unwrap();
    run(Command::new("chmod").args(["-R", "a+rwX"]).arg(copy.path())).await.success();
    copy
}

/// Aims one of Postgres's programs at a branch, as its superuser.
async fn aim(cluster: &Cluster, branch: &str, mut program: Command) -> Command {
    let url: Config = cluster.url(&format!("{branch} --admin")).await.parse().unwrap();
    let Host::Tcp(host) = &url.get_hosts()[0] else { panic!("a URL names a host") };
    program.env("PGHOST", host).env("PGPORT", url.get_ports()[0].to_string());
    program.env("PGUSER", url.get_user().unwrap());
    program.env("PGPASSWORD", str::from_utf8(url.get_password().unwrap()).unwrap());
    program
}

async fn run_suite(cluster: &Cluster, suite: &Suite, copy: &Path) {
    let directory = copy.join(suite.directory);
    let psql = postgres_program("psql");
    let binaries = Path::new(psql.as_std().get_program()).parent().unwrap();
    let runner = Command::new(copy.join("bin").join(suite.runner));
    let mut runner = aim(cluster, "suite/main", runner).await;
    runner.current_dir(&directory).arg("--bindir").arg(binaries).arg("--dlpath").arg(&directory);
    // The server, which has a user of its own, overwrites files that psql has made.
    rustix::process::umask(rustix::fs::Mode::empty());
    let outcome = run(runner.args(["--schedule", suite.schedule])).await;
    let differences = fs::read_to_string(directory.join("regression.diffs")).unwrap_or_default();
    assert_eq!(outcome.code, Some(0), "{}{}{differences}", outcome.stdout, outcome.stderr);
    let verdict = outcome.stdout.lines().find(|line| line.contains("tests passed")).unwrap();
    println!("{}:{verdict}", suite.directory);
}

/// A dump, with the values of its sequences set apart.
struct Dump {
    lines: Vec<String>,
    sequences: BTreeMap<String, i64>,
}

impl Dump {
    async fn of(cluster: &Cluster, branch: &str, database: &str) -> Self {
        let mut program = aim(cluster, branch, postgres_program("pg_dump")).await;
        program.args(["--no-unlogged-table-data", "--restrict-key=silt", database]);
        let mut dump = Self { lines: Vec::new(), sequences: BTreeMap::new() };
        for line in run(&mut program).await.success().lines() {
            match line.strip_prefix("SELECT pg_catalog.setval(").map(|it| it.rsplitn(3, ", ")) {
                Some(mut parts) => {
                    let value = parts.nth(1).unwrap().parse().unwrap();
                    dump.sequences.insert(parts.next().unwrap().to_owned(), value);
                }
                None => dump.lines.push(line.to_owned()),
            }
        }
        dump
    }

    /// As after a crash, a sequence may have moved on, which for one that descends is downwards.
    fn assert_follows(&self, original: &Self, steps: &BTreeMap<String, i64>) {
        let difference =
            self.lines.iter().zip(&original.lines).find(|(ours, theirs)| ours != theirs);
        assert_eq!(difference, None);
        assert_eq!(self.lines.len(), original.lines.len());
        for (name, step) in steps {
            let moved = i128::from(self.sequences[name]) - i128::from(original.sequences[name]);
            assert!(moved * i128::from(*step) >= 0, "sequence {name} went back by {moved}");
        }
    }
}

async fn connect(cluster: &Cluster, branch: &str, database: &str) -> Session {
    let url = cluster.url(&format!("{branch} --admin")).await;
    let separator = if url.contains('?') { '&' } else { '?' };
    Session::connect(&format!("{url}{separator}dbname={database}")).await
}

/// The step of each sequence that is logged and does not cycle, by its name as a dump quotes it.
async fn sequence_steps(session: &Session) -> BTreeMap<String, i64> {
    let steps = "set search_path = ''; select quote_literal(seqrelid::regclass::text), seqincrement
        from pg_sequence join pg_class c on c.oid = seqrelid
        where relpersistence = 'p' and not seqcycle";
    let rows = session.rows(steps).await;
    let pairs = rows.iter().map(|row| row.rsplit_once('|').unwrap());
    pairs.map(|(name, step)| (name.to_owned(), step.parse().unwrap())).collect()
}

async fn check_aftermath(cluster: &Cluster, database: &str) {
    let session = connect(cluster, "suite/main", database).await;
    session.execute("create extension pg_visibility").await;
    assert_eq!(session.rows(UNSOUND_VISIBILITY).await, [""; 0]);
    let steps = sequence_steps(&session).await;
    let original = Dump::of(cluster, "suite/main", database).await;
    cluster.silt("branch create suite/fork --from main").await;
    cluster.silt("compute stop suite/main --kill").await;
    for branch in ["suite/main", "suite/fork"] {
        Dump::of(cluster, branch, database).await.assert_follows(&original, &steps);
        let session = connect(cluster, branch, database).await;
        let unlogged =
            "select oid::regclass from pg_class where relkind = 'r' and relpersistence = 'u'";
        for table in session.rows(unlogged).await {
            assert_eq!(session.number(&format!("select count(*) from only {table}")).await, 0);
        }
        assert_eq!(session.rows(UNSOUND_VISIBILITY).await, [""; 0]);
        let mut amcheck = aim(cluster, branch, postgres_program("pg_amcheck")).await;
        amcheck.args(["--install-missing", "--heapallindexed", "--parent-check", database]);
        assert_eq!(run(&mut amcheck).await.success(), "");
    }
}

async fn conform(builder: Builder, suite: &Suite, must_refetch: bool) {
    // The database goes on using the suite's libraries.
    let copy = copy_suites().await;
    let cluster = builder.setting("SILT_SHARED_DIRECTORY", copy.path().display()).start().await;
    cluster.silt("tenant create suite").await;
    cluster.connect("suite/main --admin").await.execute(STOCK_ROLES).await;
    run_suite(&cluster, suite, copy.path()).await;
    if must_refetch {
        let refetched = eventually("the host reports", async || {
            Some(cluster.figure("compute-1", "pages_refetched").await).filter(|&pages| pages > 0)
        });
        println!("{} pages came back from storage after their eviction", refetched.await);
    }
    check_aftermath(&cluster, suite.database).await;
    assert_eq!(cluster.figure("compute-1", "computes_discarded").await, 0);
}

#[tokio::test]
async fn regression_suite() {
    conform(Cluster::builder().with_default_segments(), &REGRESSION, false).await;
}

#[tokio::test]
async fn regression_suite_with_tiny_everything() {
    conform(tiny(), &REGRESSION, true).await;
}

#[tokio::test]
async fn isolation_suite() {
    conform(Cluster::builder(), &ISOLATION, false).await;
}

#[tokio::test]
async fn isolation_suite_with_tiny_everything() {
    conform(tiny(), &ISOLATION, true).await;
}

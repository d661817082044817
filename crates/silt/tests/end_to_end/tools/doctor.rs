//! `silt doctor` passes only where a compute starts.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use serde_json::Value;
use silt_testkit::{Cluster, postgres_binaries, run};
use tokio::process::Command;

use super::local_cluster::traces_of;

/// The problem that the check of computes has found, which must have failed the command.
async fn problem_with_computes(doctor: &mut Command) -> String {
    let outcome = run(doctor.arg("--json")).await;
    assert_eq!(outcome.code, Some(1), "{outcome:?}");
    let report: Value = serde_json::from_str(&outcome.stdout).unwrap();
    let check = report["checks"].as_array().unwrap().iter().find(|it| it["name"] == "computes");
    check.and_then(|it| it["problem"].as_str()).expect(&outcome.stdout).to_owned()
}

#[tokio::test]
async fn its_trial_keeps_off_the_real_storage_and_leaves_nothing() {
    let home = tempfile::tempdir().unwrap();
    let mut doctor = Command::new(Cluster::binary());
    doctor.arg("doctor").env("SILT_DIR", home.path().join("cluster"));
    doctor.env("SILT_POSTGRES_BIN", postgres_binaries().path(""));
    doctor.env("SILT_OBJECT_STORE", home.path().join("objects"));
    doctor.env("SILT_CONFIG", home.path().join("absent.toml")).env("PGSERVICE", "absent");

    let report = run(&mut doctor).await;
    assert!(report.stdout.contains("ok       computes"), "{report:?}");
    // Other tests share the disk, and may leave less than it asks for.
    assert_eq!(report.code == Some(0), !report.stdout.contains("MiB free"), "{report:?}");
    assert_eq!(fs::read_dir(home.path()).unwrap().count(), 0);
    assert_eq!(traces_of(home.path()), [""; 0]);
}

#[tokio::test]
async fn it_fails_on_an_installation_that_is_not_whole() {
    let home = tempfile::tempdir().unwrap();
    symlink(postgres_binaries().path("postgres"), home.path().join("postgres")).unwrap();
    let mut doctor = Command::new(Cluster::binary());
    doctor.arg("doctor").env("SILT_DIR", home.path()).env("SILT_POSTGRES_BIN", home.path());

    let problem = problem_with_computes(&mut doctor).await;
    assert!(problem.contains("initdb"), "{problem}");
}

#[tokio::test]
async fn it_fails_on_a_remembered_setting_with_which_postgres_does_not_start() {
    let since_17 = "transaction_timeout=1h";
    let cluster = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", since_17).start().await;
    let problem = problem_with_computes(&mut cluster.command("doctor")).await;
    assert!(problem.contains("PostgreSQL 15") && problem.contains("host"), "{problem}");
    assert!(problem.contains("--postgres-setting"), "{problem}");

    // No cluster starts with this one, but an earlier release may have remembered it.
    let file = cluster.dir().join("cluster.toml");
    let remembered = fs::read_to_string(&file).unwrap();
    fs::write(file, remembered.replace(since_17, "wrok_mem=8MB")).unwrap();
    let problem = problem_with_computes(&mut cluster.command("doctor")).await;
    assert!(problem.contains("start Postgres") && problem.contains("wrok_mem"), "{problem}");
}

/// Debian keeps `share` far from `bin`, and Postgres finds it by their relative place.
#[tokio::test]
async fn it_passes_with_debians_postgres_unpacked_under_another_prefix() {
    let prefix = tempfile::tempdir().unwrap();
    fs::set_permissions(&prefix, fs::Permissions::from_mode(0o755)).unwrap();
    let mut copy = Command::new("cp");
    copy.args(["--recursive", "--parents", "/usr/lib/postgresql/15", "/usr/share/postgresql/15"]);
    run(copy.arg(prefix.path())).await.success();
    let mut doctor = Command::new(Cluster::binary());
    doctor.arg("doctor").env("SILT_DIR", prefix.path().join("cluster"));
    doctor.env("SILT_POSTGRES_BIN", prefix.path().join("usr/lib/postgresql/15/bin"));

    let report = run(&mut doctor).await;
    assert!(report.stdout.contains("ok       computes"), "{report:?}");
}

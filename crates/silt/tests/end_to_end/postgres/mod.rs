//! Postgres as people know it, seen through psycopg and node-postgres.
//!
//! Each test here starts a cluster, and has pytest run one of the files beside this one on it.

use silt_testkit::{Cluster, repository_file, run};
use tokio::process::Command;

async fn pytest(cluster: &Cluster, file: &str) {
    let mut pytest = Command::new("/usr/bin/python3");
    pytest.args(["-B", "-m", "pytest", "-q", "--tb=short", "-p", "no:cacheprovider"]);
    pytest.arg(repository_file("crates/silt/tests/end_to_end/postgres").join(file));
    pytest.env("SILT_DIR", cluster.dir()).env("SILT_BIN", Cluster::binary());
    println!("{}", run(pytest.env_remove("SILT_URL").env_remove("SILT_TOKEN")).await.success());
}

#[tokio::test]
async fn settings() {
    let cluster =
        Cluster::builder().arguments("--compute-hosts 2").setting("SILT_IDLE_TIMEOUT", "2s");
    pytest(&cluster.setting("SILT_CONNECTIONS_MAX", 500).start().await, "test_settings.py").await;
}

#[tokio::test]
async fn logs_and_usage() {
    pytest(&Cluster::start().await, "test_logs_and_usage.py").await;
}

#[tokio::test]
async fn superusers_on_forks() {
    pytest(&Cluster::start().await, "test_superusers.py").await;
}

#[tokio::test]
async fn passwords_of_roles() {
    pytest(&Cluster::start().await, "test_passwords.py").await;
}

#[tokio::test]
async fn extensions() {
    pytest(&Cluster::start().await, "test_extensions.py").await;
}

#[tokio::test]
async fn tls_with_the_cluster_s_own_authority() {
    pytest(&Cluster::builder().arguments("--tls").start().await, "test_tls.py").await;
}

#[tokio::test]
async fn tls_with_an_operator_s_certificate() {
    let files = tempfile::tempdir().unwrap();
    let issue = repository_file("crates/silt/tests/end_to_end/postgres/issue-certificate.sh");
    run(Command::new(issue).arg(files.path()).arg("sha384")).await.success();
    let cluster = Cluster::builder()
        .setting("SILT_PUBLIC_CERTIFICATE", files.path().join("server.pem").display())
        .setting("SILT_PUBLIC_KEY", files.path().join("server.key").display());
    pytest(&cluster.arguments("--tls").start().await, "test_certificates.py").await;
}

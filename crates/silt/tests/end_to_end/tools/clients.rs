//! `silt mcp` and the pytest plugin, used by real clients from PyPI.

use std::fs;
use std::path::{Path, PathBuf};

use silt_testkit::{Cluster, repository_file, run};
use tokio::process::Command;

const HERE: &str = "crates/silt/tests/end_to_end/tools";

/// Makes a virtual environment with Debian's packages and `requirement`, and returns its Python.
async fn python_with(directory: &Path, requirement: &str) -> PathBuf {
    let (environment, options) =
        (directory.join("venv"), ["--without-pip", "--system-site-packages"]);
    let mut venv = Command::new("/usr/bin/python3");
    run(venv.args(["-m", "venv"]).args(options).arg(&environment)).await.success();
    let python = environment.join("bin/python");
    let mut pip = Command::new(&python);
    pip.args(["-m", "pip", "install", "--no-compile"]).args(requirement.split(' '));
    run(pip.current_dir(directory)).await.success();
    python
}

/// The variables of a forks-only token for `shop`, whose table `orders` has 100 rows.
async fn shop(cluster: &Cluster) -> [(&'static str, String); 3] {
    cluster.silt("tenant create shop").await;
    let create = "create table orders as select generate_series(1, 100) as id";
    run(cluster.command("psql shop/main -c").arg(create)).await.success();
    [
        ("SILT_URL", cluster.api_urls().await),
        ("SILT_TOKEN", cluster.silt("token create --tenant shop --forks-only").await),
        ("SILT_CA_FILE", cluster.dir().join("secrets/authority.pem").display().to_string()),
    ]
}

async fn branch_names(cluster: &Cluster) -> Vec<String> {
    let branches = cluster.api().await.all_branches("shop", "").await.unwrap();
    branches.into_iter().map(|branch| branch.name).collect()
}

#[tokio::test]
async fn an_agent_forks_migrates_compares_resets_and_drops_within_its_token_s_rights() {
    let cluster = Cluster::builder().arguments("--tls --gateways 2").start().await;
    let (python, variables) =
        tokio::join!(python_with(cluster.dir(), "mcp==2.3.0"), shop(&cluster));
    cluster.silt("tenant create other").await;
    cluster.silt("branch create shop/staging").await;

    let mut agent = Command::new(python);
    agent.arg(repository_file(HERE).join("agent.py")).arg(Cluster::binary()).envs(variables);
    run(&mut agent).await.success();
    assert_eq!(branch_names(&cluster).await, ["main", "staging"]);
    let count =
        run(cluster.command("psql shop/main -Atc").arg("select count(*) from orders")).await;
    assert_eq!(count.success(), "100");
}

const SUITE: &str = r#"
import os, psycopg, pytest
URL_AT_IMPORT = os.environ["DATABASE_URL"]

def value(url, sql):
    with psycopg.connect(url) as connection:
        return connection.execute(sql).fetchone()[0]

@pytest.fixture(scope="session")
def silt_parent(silt_worker_fork):
    assert silt_worker_fork.url == URL_AT_IMPORT
    value(URL_AT_IMPORT, "insert into orders values (101) returning id")
    return silt_worker_fork.path

@pytest.mark.parametrize("_", range(12))
def test_each_test_has_a_fork_of_its_worker_s(silt_fork, _):
    assert value(silt_fork.url, "with gone as (delete from orders returning 1) select count(*) from gone") == 101

def test_that_fails(silt_fork):
    assert value(silt_fork.url, "insert into orders values (-1) returning id") > 0 or not silt_fork
"#;

#[tokio::test]
async fn the_installed_pytest_plugin_forks_for_each_worker_and_each_test() {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    let dir = cluster.dir();
    // A build leaves files beside its source.
    run(Command::new("cp")
        .arg("-r")
        .arg(repository_file("integrations/pytest"))
        .arg(dir.join("plugin")))
    .await
    .success();
    let (python, mut variables) =
        tokio::join!(python_with(dir, "./plugin pytest-xdist==3.8.0"), shop(&cluster));
    variables[0].1.insert_str(0, "https://127.0.0.1:1,");
    fs::write(dir.join("test_suite.py"), SUITE).unwrap();
    let pytest = async |options: &str| {
        let mut pytest = Command::new(&python);
        pytest.args(["-m", "pytest", "test_suite.py", "--silt-export=DATABASE_URL"]);
        run(pytest.args(options.split(' ')).envs(variables.clone()).current_dir(dir)).await
    };

    let refusal = pytest("--silt-parent=shop/absent").await.failure();
    assert!(refusal.contains("absent") && !refusal.contains("Traceback"), "{refusal}");
    let report = pytest("--silt-parent=shop/main --silt-keep-failed -n3").await.stdout;
    assert!(report.contains("1 failed, 12 passed"), "{report}");

    let left = branch_names(&cluster).await;
    assert_eq!(left.len(), 2, "{left:?}");
    assert!(report.contains(&format!("silt psql shop/{}", left[1])), "{report}");
    let mut psql = cluster.command(&format!("psql shop/{} -Atc", left[1]));
    assert_eq!(run(psql.arg("select min(id) from orders")).await.success(), "-1");
}

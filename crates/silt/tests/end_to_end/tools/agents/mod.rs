//! `silt mcp` and the plugin for pytest, each driven by another project's program.

use std::path::PathBuf;

use silt_testkit::{Cluster, repository_file, run};

fn beside(name: &str) -> PathBuf {
    repository_file("crates/silt/tests/end_to_end/tools/agents").join(name)
}

async fn shop() -> (Cluster, String) {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    cluster.silt("tenant create shop").await;
    let mut psql = cluster.command("psql shop/main -c");
    run(psql.arg("create table orders as select generate_series(1, 2000) id")).await.success();
    let token = cluster.silt("token create --tenant shop --forks-only").await;
    (cluster, token)
}

async fn branches(cluster: &Cluster) -> usize {
    cluster.json("branch list shop").await["branches"].as_array().unwrap().len()
}

#[tokio::test]
async fn the_official_mcp_client_makes_a_run_within_its_token() {
    let (cluster, token) = shop().await;
    let mut client = super::python_tool("python");
    client.arg(beside("mcp_run.py")).arg(Cluster::binary());
    run(client.env("SILT_DIR", cluster.dir()).env("SILT_TOKEN", token)).await.success();
    assert_eq!(branches(&cluster).await, 1);
}

#[tokio::test]
async fn workers_of_pytest_each_fork_what_a_run_has_migrated() {
    let (cluster, token) = shop().await;
    let script = "psql -qc 'delete from orders where id > 10' && /usr/bin/python3 -B -m pytest -q \
                  -n 3 -p no:cacheprovider -p pytest_silt.plugin --silt-export WORKERS_URL \"$0\"";
    let mut command = cluster.command("run shop/main --give-token -- sh -c");
    command.arg(script).arg(beside("forks_for_pytest.py")).env("SILT_TOKEN", token);
    let printed = run(command.env("PYTHONPATH", repository_file("integrations/pytest"))).await;
    assert!(printed.success().contains("7 passed"));
    assert_eq!(branches(&cluster).await, 1);
}

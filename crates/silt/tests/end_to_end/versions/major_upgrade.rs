//! `deploy/upgrade-postgres.sh` moves all of a branch to a newer major version, or fails.

use silt_base::PostgresVersion::{V15, V18};
use silt_postgres::Binaries;
use silt_testkit::{Cluster, Outcome, repository_file, run};
use tokio::process::Command;

/// Stands for `silt`, and is a client that the operator has forgotten to stop.
const LATE_WRITER: &str = r#"silt() {
        [ "$1 $2" != 'tenant import' ] || command silt psql old/main -c 'insert into orders values (2)'
        command silt "$@"
    }
    export -f silt"#;

async fn upgrade(cluster: &Cluster, prelude: &str) -> Outcome {
    let programs = [V15, V18].map(|version| Binaries::find(version).unwrap().path(""));
    let mut bash = Command::new("bash");
    bash.args(["-c", &format!("{prelude}\n\"$0\" old/main new \"$@\"")]);
    bash.arg(repository_file("deploy/upgrade-postgres.sh")).args(programs);
    let binaries = Cluster::binary().parent().unwrap().display().to_string();
    bash.env("PATH", format!("{binaries}:/usr/bin:{}", std::env::var("PATH").unwrap()));
    run(bash.env("SILT_DIR", cluster.dir())).await
}

#[tokio::test]
async fn every_database_role_and_write_arrives_or_the_old_url_goes_on_working() {
    let cluster = Cluster::start_embedded().await;
    cluster.silt("tenant create old --postgres 15").await;
    cluster.silt("tenant update old --setting work_mem=7MB").await;
    let admin = cluster.connect("old/main --admin").await;
    admin.execute("alter role all set timezone = 'Asia/Tokyo'").await;
    let (app, old_url) = (cluster.connect("old/main").await, cluster.url("old/main").await);
    app.execute("create database jobs").await;
    app.execute("create role clerk; create unlogged table orders as select 1 as id").await;
    drop((admin, app));

    let refusal = upgrade(&cluster, LATE_WRITER).await.failure();
    assert!(refusal.contains("old/main was used after its export"), "{refusal}");
    assert_eq!(cluster.url("old/main").await, old_url);

    upgrade(&cluster, "").await.success();
    assert_ne!(cluster.url("old/main").await, old_url);
    let new = cluster.connect("new/main").await;
    assert_eq!(super::major_of(&new).await, 18);
    let kept = "select concat_ws(' ', sum(id), to_regrole('clerk'), current_setting('timezone'),
        current_setting('work_mem'), (select datname from pg_database where datname = 'jobs')) from orders";
    assert_eq!(new.rows(kept).await, ["3 clerk Asia/Tokyo 7MB jobs"]);
}

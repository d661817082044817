//! The commands in the documents work as they are written.

use silt_testkit::{Cluster, repository_file, run};
use tokio::process::Command;

fn read(file: &str) -> String {
    std::fs::read_to_string(repository_file(file)).unwrap()
}

/// Runs `prelude` and then a document's `sh` blocks, as one script, and returns what they printed.
async fn follow(prelude: &str, document: &str) -> String {
    follow_on(Cluster::start_embedded().await, prelude, document).await
}

async fn follow_on(cluster: Cluster, prelude: &str, document: &str) -> String {
    let text = read(document);
    let blocks = text.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let script = format!("{prelude}\n{}", blocks.collect::<String>());

    let binaries = Cluster::binary().parent().unwrap().display().to_string();
    let mut bash = Command::new("bash");
    bash.args(["-euo", "pipefail", "-c", &script]).current_dir(cluster.dir());
    bash.env("PATH", format!("{binaries}:/usr/bin:{}", std::env::var("PATH").unwrap()));
    run(bash.env("SILT_DIR", cluster.dir())).await.success()
}

#[tokio::test]
async fn the_five_minute_start() {
    let printed = follow("", "docs/start.md").await;
    assert_eq!(printed.matches(" 1000\n(1 row)").count(), 2, "{printed}");
    for expected in ["+    note text", "after-the-drop", "postgresql://app.shop.pr-8:"] {
        assert!(printed.contains(expected), "{expected:?} is not in {printed}");
    }
}

#[tokio::test]
async fn moving_a_database_out_and_in() {
    let printed = follow("", "docs/import-export.md").await;
    assert!(printed.ends_with(" 1000\n(1 row)"), "{printed}");
}

#[tokio::test]
async fn from_a_hosted_database_to_a_masked_run() {
    let prelude = r#"silt tenant create hosted
        silt psql hosted/main -c "create table users as select 7 as id, 'ada@example.com' as email"
        PRODUCTION=$(silt url hosted/main)"#;
    let printed = follow(prelude, "docs/production-copy.md").await;
    assert!(printed.contains(" 7 | ") && printed.contains('@'), "{printed}");
    assert!(!printed.contains("example.com"), "{printed}");
}

#[tokio::test]
async fn protecting_and_undeleting() {
    let printed = follow("", "docs/access.md").await;
    for expected in ["it is protected", " 1000\n(1 row)", "branch.undelete"] {
        assert!(printed.contains(expected), "{expected:?} is not in {printed}");
    }
}

#[tokio::test]
async fn the_examples_for_python_and_node() {
    run_the_examples(Cluster::start_embedded().await, "").await;
}

#[tokio::test]
async fn the_examples_with_tls_and_two_gateways() {
    let cluster = Cluster::builder().embedded().arguments("--tls --gateways 2").start().await;
    run_the_examples(cluster, "export SILT_CA_FILE=$SILT_DIR/secrets/authority.pem").await;
}

async fn run_the_examples(cluster: Cluster, setup: &str) {
    let prelude = format!(
        "cp -r '{}' . && silt tenant create demo
         silt psql demo/main -c 'create table reviews as select generate_series(1, 100) as id'
         {setup}
         trap 'silt branch list demo' EXIT",
        repository_file("examples").display()
    );
    let printed = follow_on(cluster, &prelude, "examples/README.md").await;
    assert!(printed.contains("4 passed") && printed.contains("pass 1"), "{printed}");
    let branches = printed.rsplit("EXPIRES\n").next().unwrap();
    assert_eq!(branches.lines().count(), 1, "a fork was left: {branches}");
}

#[tokio::test]
async fn the_runbook_s_drill() {
    let printed = follow("", "docs/runbook.md").await;
    assert_eq!(printed.matches("saved\n(1 row)").count(), 7, "{printed}");
    for expected in [
        "refused, as promised",
        "acceptor-2 counts again, on your word.",
        "Rescued 1 of 1.",
        "an old copy is refused",
        "kept\n(1 row)",
        "Removed acceptor-1.",
        "Uploaded drill/main",
        "Checked",
    ] {
        assert!(printed.contains(expected), "{expected:?} is not in {printed}");
    }
}

#[test]
fn every_alert_has_a_section_in_the_runbook() {
    let [alerts, runbook] = ["deploy/alerts.yml", "docs/runbook.md"].map(read);
    let alerts =
        Vec::from_iter(alerts.lines().filter_map(|line| line.trim().strip_prefix("- alert: Silt")));
    let sections = Vec::from_iter(runbook.lines().filter_map(|line| line.strip_prefix("## Silt")));
    assert!(!alerts.is_empty());
    assert_eq!(alerts, sections);
}

#[tokio::test]
async fn the_recipes_take_one_of_several_controllers() {
    let silt = r#"silt() { echo '{"url": "first,second"}'; }"#;
    for document in ["docs/start.md", "docs/runbook.md", "examples/README.md"] {
        let text = read(document);
        let line = text.lines().find(|it| it.contains("status --json | jq -r .url")).unwrap();
        let script = format!("{silt}\n{line}\necho ${{api:-$SILT_URL}}");
        assert_eq!(run(Command::new("bash").args(["-c", &script])).await.success(), "first");
    }
}

//! The commands in the documents work as they are written.

use silt_testkit::{Cluster, repository_file, run};
use tokio::process::Command;

/// Runs a document's `sh` blocks in order, as one script, and returns what they printed.
async fn follow(document: &str) -> String {
    let text = std::fs::read_to_string(repository_file(document)).unwrap();
    let blocks = text.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let script: String = blocks.collect();

    let cluster = Cluster::start_embedded().await;
    let binaries = Cluster::binary().parent().unwrap().display().to_string();
    let mut bash = Command::new("bash");
    bash.args(["-euo", "pipefail", "-c", &script]).current_dir(cluster.dir());
    bash.env("PATH", format!("{binaries}:{}", std::env::var("PATH").unwrap()));
    run(bash.env("SILT_DIR", cluster.dir())).await.success()
}

#[tokio::test]
async fn the_five_minute_start() {
    let printed = follow("docs/start.md").await;
    assert_eq!(printed.matches(" 1000\n(1 row)").count(), 2, "{printed}");
    for expected in ["+    note text", "after-the-drop", "postgresql://app.shop.pr-8:"] {
        assert!(printed.contains(expected), "{expected:?} is not in {printed}");
    }
}

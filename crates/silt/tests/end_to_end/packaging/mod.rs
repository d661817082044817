//! What `make package` builds, run with Podman as the documents say.

use std::path::Path;

use silt_testkit::{Cluster, repository_file, run, shell_blocks};
use tokio::process::Command;

/// Whatever a script starts, mounts or publishes ends with it.
const NAMESPACES: [&str; 5] = ["--net", "--pid", "--fork", "--kill-child", "--mount-proc"];

/// Runs `script` after `prelude.sh`, in a copy of what a checkout has after `make package`.
async fn in_namespaces(packages: &Path, script: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    let script = format!("source \"$TESTS/prelude.sh\"\n{script}");
    let mut bash = Command::new("unshare");
    bash.args(NAMESPACES).args(["bash", "-euo", "pipefail", "-c", &script]);
    bash.current_dir(directory.path()).env("PACKAGES", packages);
    bash.env("DEPLOY", repository_file("deploy"));
    bash.env("TESTS", repository_file("crates/silt/tests/end_to_end/packaging"));
    run(bash.env_remove("SILT_URL").env_remove("SILT_TOKEN")).await.success()
}

/// One test, since each of its parts needs the image, which takes a while to build.
#[tokio::test]
async fn the_package_and_its_image_run_as_documented() {
    let packages = tempfile::tempdir().unwrap();
    let packages = packages.path();
    let script = |name| Command::new(repository_file("packaging").join(name));
    let deb = run(script("deb.sh").arg(Cluster::binary()).arg(packages)).await.success();
    let unpacked = packages.join("unpacked");
    run(Command::new("dpkg-deb").arg("--extract").arg(&deb).arg(&unpacked)).await.success();
    let sections = run(Command::new("readelf").arg("-S").arg(unpacked.join("usr/bin/silt"))).await;
    assert!(!sections.success().contains(".symtab"), "the program is not stripped");
    let unit = std::fs::read_to_string(unpacked.join("lib/systemd/system/silt@.service")).unwrap();
    assert!(unit.contains("ExecStart=/usr/bin/silt serve"));
    run(script("image.sh").arg(&deb).arg(packages.join("silt-image.tar"))).await.success();

    if run(Command::new("unshare").args(NAMESPACES).arg("true")).await.code != Some(0) {
        return eprintln!("SKIPPED running the image: it needs root, for namespaces of its own");
    }
    tokio::join!(start_page(packages), ci_service(packages), compose(packages), pods(packages));
}

async fn start_page(packages: &Path) {
    let mut blocks = shell_blocks("docs/start.md");
    assert!(blocks[0].starts_with("podman load") && blocks.pop().unwrap().contains("silt up"));
    let printed = in_namespaces(packages, &blocks.concat()).await;
    assert_eq!(printed.matches(" 1000\n(1 row)").count(), 3, "{printed}");
    for expected in ["+    note text", "postgresql://app.shop.pr-8:"] {
        assert!(printed.contains(expected), "{expected:?} is not in {printed}");
    }
}

async fn ci_service(packages: &Path) {
    in_namespaces(packages, "source \"$TESTS/service.sh\"").await;
}

async fn compose(packages: &Path) {
    let documented = &shell_blocks("docs/containers.md")[0];
    let victims = "silt_{etcd-1,controller-1,acceptor-2,pageserver-1,compute-1}_1";
    in_namespaces(packages, &format!("load_image\n{documented}\nwrite_while_killing {victims}"))
        .await;
}

async fn pods(packages: &Path) {
    let make_secrets = shell_blocks("docs/containers.md")[1].lines().next().unwrap().to_owned();
    in_namespaces(packages, &format!("{make_secrets}\nsource \"$TESTS/pods.sh\"")).await;
}

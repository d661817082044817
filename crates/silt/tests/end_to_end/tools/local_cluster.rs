//! `silt up`, `silt down` and `silt run`, as scripts use them.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use silt_api::NodeState;
use silt_testkit::{Cluster, Session, Signal, run, send_signal, until};
use tokio::process::Command;

/// The command lines of the processes, and the mounts, that mention `dir`.
pub fn traces_of(dir: &Path) -> Vec<String> {
    let commands =
        fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path().join("cmdline"));
    let texts =
        commands.chain(["/proc/mounts".into()]).filter_map(|file| fs::read_to_string(file).ok());
    let is_janitor = |text: &String| text.starts_with("sh\0");
    texts.filter(|text| text.contains(dir.to_str().unwrap()) && !is_janitor(text)).collect()
}

async fn branch_count(cluster: &Cluster) -> usize {
    cluster.json("branch list shop").await["branches"].as_array().unwrap().len()
}

#[tokio::test]
async fn down_and_up_lose_nothing_and_leave_nothing() {
    let (cluster, neighbour) = tokio::join!(Cluster::start_embedded(), Cluster::start());
    let next_door = neighbour.create_tenant("shop").await;
    cluster
        .create_tenant("shop")
        .await
        .execute("create table notes as select 'main' as note")
        .await;
    cluster.silt("branch create shop/fork --from main").await;
    let url = cluster.url("shop/fork").await;
    Session::connect(&url).await.execute("update notes set note = 'fork'").await;

    let status = cluster.json("status").await;
    let nodes = status["nodes"].as_array().unwrap();
    assert_eq!(nodes.len(), 8);
    for node in nodes {
        assert_eq!(node["state"], "up", "{node}");
        assert!(node["pid"].is_number() && Path::new(node["dir"].as_str().unwrap()).is_dir());
    }
    let postmaster = cluster.api().await.compute("shop", "fork").await.unwrap().pid;

    cluster.silt("down").await;
    assert_eq!(traces_of(cluster.dir()), [""; 0]);
    assert!(fs::read(format!("/proc/{postmaster}/cmdline")).unwrap_or_default().is_empty());
    assert!(cluster.try_silt("lsn shop/main").await.failure().contains("silt up"));
    assert_eq!(next_door.value("select to_regclass('notes')").await, "");

    cluster.silt("up --detach").await;
    assert_eq!(Session::connect(&url).await.value("select note from notes").await, "fork");
    assert_eq!(cluster.connect("shop/main").await.value("select note from notes").await, "main");
}

#[tokio::test]
async fn up_waits_until_the_controller_has_heard_every_node_serve() {
    let cluster = Cluster::start_embedded().await;
    let api = cluster.api().await;
    cluster.pause_node("compute-1");
    cluster.kill_node("controller-1").await;

    // The new controller lists the host as starting at first, and then as down.
    let mut up = std::pin::pin!(cluster.silt("up --detach"));
    let host_is_down = until("the host counts as down", async || {
        let nodes = api.nodes().await.unwrap_or_default();
        nodes.iter().any(|it| it.name.as_str() == "compute-1" && it.state == NodeState::Down)
    });
    tokio::select! {
        _ = &mut up => panic!("`silt up` returned before the controller heard the host"),
        () = host_is_down => {}
    }
    cluster.resume_node("compute-1");
    up.await;
    assert_eq!(cluster.create_tenant("shop").await.value("select 1").await, "1");
}

#[tokio::test]
async fn run_gives_a_command_a_fork_and_passes_on_its_exit_code() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table notes as select 'main' as note").await;

    let script = r#"psql -qAt "$DATABASE_URL" -c 'delete from notes returning note'; exit 7"#;
    let outcome = run(cluster.command("run shop/main -- sh -c").arg(script)).await;
    assert_eq!((outcome.code, outcome.stdout.as_str()), (Some(7), "main\n"), "{outcome:?}");
    assert!(
        cluster.try_silt("run shop/main -- no-such-program").await.failure().contains("no-such")
    );
    assert_eq!(session.value("select note from notes").await, "main");
    assert_eq!(branch_count(&cluster).await, 1);
}

#[tokio::test]
async fn run_removes_its_fork_even_when_killed() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let mut command = cluster.command("run shop/main -- cat");
        let mut running = command.stdin(Stdio::piped()).spawn().unwrap();
        let _input = running.stdin.take();
        until("the fork exists", async || branch_count(&cluster).await == 2).await;
        send_signal(running.id().unwrap(), signal);
        assert!(!running.wait().await.unwrap().success());
        until("the fork is gone", async || branch_count(&cluster).await == 1).await;
    }
}

#[tokio::test]
async fn the_watcher_of_a_killed_run_removes_a_fork_that_is_made_late() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    // Its input is closed, as if the run had been killed while it waited for its fork.
    let mut watcher = cluster.command("branch delete --after-input shop/late");
    let mut watcher = watcher.stdin(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let early = tokio::time::timeout(Duration::from_secs(1), watcher.wait()).await;
    assert!(early.is_err(), "the watcher has given up");
    // The watcher may delete it before the answer is made.
    cluster.try_silt("branch create shop/late").await;
    assert!(watcher.wait().await.unwrap().success());
    assert_eq!(branch_count(&cluster).await, 1);
}

#[tokio::test]
async fn an_up_that_is_interrupted_at_once_fails_and_leaves_no_nodes() {
    let dir = tempfile::tempdir().unwrap();
    // `silt up` waits for this lock, so it hears of the signal just after it has started the nodes.
    let plan = fs::File::open(dir.path()).unwrap();
    plan.lock().unwrap();
    let mut up = Command::new(Cluster::binary());
    let mut up = up.args(["up", "--detach"]).env("SILT_DIR", dir.path()).spawn().unwrap();
    until("it listens for signals", async || dir.path().join("run").exists()).await;
    send_signal(up.id().unwrap(), Signal::INT);
    plan.unlock().unwrap();
    let status = up.wait().await.unwrap();
    let left = traces_of(dir.path());
    run(Command::new(Cluster::binary()).arg("down").env("SILT_DIR", dir.path())).await;
    assert_eq!((status.code(), left), (Some(1), Vec::new()));
}

#[tokio::test]
async fn mistakes_get_clear_errors() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    for (line, complaint) in [
        ("tenant create shop", "shop"),
        ("tenant create Shop!", "not a tenant name"),
        ("url shop", "shop/main"),
        ("url shop/absent", "absent"),
        ("branch create shop/new --from absent", "absent"),
        ("branch create shop/new --from other/main", "own tenant"),
        ("branch create shop/new --at soon", "neither a position"),
        ("page get shop/main nonsense", "nonsense"),
        ("node stop absent", "no local node"),
        ("node remove absent", "no node absent"),
        ("tenant create other --history soon", "not a duration"),
        ("up --detach --tls", "without --tls"),
        ("up --detach --address 127.0.0.1", "cannot change"),
    ] {
        let refusal = cluster.try_silt(line).await.failure();
        assert!(refusal.contains(complaint), "silt {line}: {refusal}");
    }
    let refusal = cluster.try_silt("--json lsn absent/main").await.failure();
    let refusal: serde_json::Value = serde_json::from_str(&refusal).unwrap();
    assert_eq!((&refusal["code"], &refusal["retry"]), (&"not_found".into(), &false.into()));
}

#[tokio::test]
async fn a_cluster_that_could_never_start_is_refused_and_not_remembered() {
    let dir = tempfile::tempdir().unwrap();
    for (option, scratch_limit, complaint) in [
        ("--acceptors=2", "1GiB", "--acceptors"),
        ("--controllers=2", "1GiB", "SILT_ETCD"),
        ("--address=0.0.0.0", "1GiB", "needs --tls"),
        ("--acceptors=3", "lots", "SILT_SCRATCH_LIMIT"),
    ] {
        let mut up = Command::new(Cluster::binary());
        up.args(["up", "--detach", option]).env("SILT_DIR", dir.path());
        let refusal = run(up.env("SILT_SCRATCH_LIMIT", scratch_limit)).await.failure();
        assert!(refusal.contains(complaint), "{option}: {refusal}");
        assert!(!dir.path().join("cluster.toml").exists(), "{option} is remembered");
    }
}

#[tokio::test]
async fn a_node_starts_even_if_no_controller_will_list_it() {
    let cluster = Cluster::start().await;
    cluster.silt("token revoke 0").await;
    cluster.kill_node("pageserver-1").await;
    cluster.start_node("pageserver-1").await;
}

#[tokio::test]
async fn a_removed_node_stays_out_until_the_cluster_is_asked_to_grow() {
    let cluster = Cluster::start().await;
    let page_servers = async || {
        let status = cluster.json("status").await;
        let names = status["nodes"].as_array().unwrap().iter().map(|node| node["name"].to_string());
        Vec::from_iter(names.filter(|name| name.contains("pageserver"))).join(" ")
    };
    cluster.silt("node stop pageserver-1").await;
    let remove = async || cluster.try_silt("node remove pageserver-1").await.code == Some(0);
    until("it is found to be down, and removed", remove).await;
    cluster.silt("down").await;

    cluster.silt("up --detach").await;
    assert_eq!(page_servers().await, r#""pageserver-2""#);
    cluster.silt("up --detach --pageservers 2").await;
    assert_eq!(page_servers().await, r#""pageserver-2" "pageserver-1""#);
}

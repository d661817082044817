//! Imports whose client or controller dies halfway.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use silt_postgres::Stock;
use silt_testkit::{Cluster, files_under, run, until};
use tokio::process::{Child, Command};
use tokio::sync::watch;

use super::import_sources::{primary, start};
use super::transfer_faults::relay;

const ACCOUNTS: &str = "CREATE TABLE accounts (id int PRIMARY KEY, balance int, filler text);
    INSERT INTO accounts SELECT n, 0, repeat('x', 1000) FROM generate_series(1, 4000) n;
    CREATE TABLE transfers (id serial)";
const TRANSFER: &str = "INSERT INTO transfers DEFAULT VALUES;
    UPDATE accounts SET balance = balance + 1 WHERE id = (SELECT 1 + (random() * 3999)::int)";
pub const TOTAL: &str = "SELECT sum(balance) FROM accounts";

pub struct Import<'a> {
    cluster: &'a Cluster,
    line: String,
    pub work: Stock,
}

impl<'a> Import<'a> {
    pub fn new(cluster: &'a Cluster, from: impl std::fmt::Display) -> Self {
        let work = Stock::new().unwrap();
        let line = format!("tenant import shop --from {from} --work-dir {}", work.data().display());
        Self { cluster, line, work }
    }

    pub fn through(&self, url: String) -> Command {
        let mut command = self.cluster.command(&self.line);
        command.env("SILT_URL", url).env("SILT_TOKEN", self.cluster.secret("operator.token"));
        command
    }

    /// Returns once the second piece is stored, and where. The first waits until the gate opens.
    async fn halfway(&self) -> (Child, watch::Sender<bool>, PathBuf) {
        let (gate, is_open) = watch::channel(false);
        let wait = move || {
            let mut is_open = is_open.clone();
            async move { is_open.wait_for(|it| *it).await.is_ok() }
        };
        let objects = || files_under(&self.cluster.dir().join("objects"));
        let before = objects();
        let stored =
            || objects().into_iter().find(|it| it.ends_with("pieces/1") && !before.contains(it));
        let mut command = self.through(relay(self.cluster, "/pieces/0 ", wait).await);
        let child = command.stdout(Stdio::null()).spawn().unwrap();
        until("a piece is stored", async || stored().is_some()).await;
        (child, gate, stored().unwrap())
    }

    async fn kill_halfway(&self) -> PathBuf {
        let (mut child, _gate, stored) = self.halfway().await;
        child.kill().await.unwrap();
        stored
    }
}

pub fn url_of(source: &Stock) -> String {
    format!("postgresql:///postgres?user=postgres&host={}", source.root().display())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_import_of_a_busy_server_resumes_with_the_moment_that_it_began_with() {
    let (cluster, (source, session)) = tokio::join!(Cluster::start_embedded(), primary(1));
    session.execute(ACCOUNTS).await;
    session.execute(TRANSFER).await;
    let import = Import::new(&cluster, url_of(&source));
    tokio::select! {
        _ = import.kill_halfway() => {}
        () = async { loop { session.execute(&format!("{TRANSFER}; SELECT pg_sleep(0.002)")).await } } => {}
    }
    let at_kill = session.number(TOTAL).await;
    session.execute(TRANSFER).await;
    assert!(cluster.api().await.all_tenants("").await.unwrap().is_empty());

    let is_sent_again = Arc::new(AtomicBool::new(false));
    let noted = is_sent_again.clone();
    let note = move || {
        noted.store(true, SeqCst);
        std::future::ready(true)
    };
    let resumed = run(&mut import.through(relay(&cluster, "/pieces/1 ", note).await)).await;
    assert!(resumed.stderr.contains("Resuming") && !is_sent_again.load(SeqCst), "{resumed:?}");
    resumed.success();
    assert_eq!(fs::read_dir(import.work.data()).unwrap().count(), 0);

    let app = cluster.connect("shop/main").await;
    let total = app.number(TOTAL).await;
    assert!((1..=at_kill).contains(&total));
    assert_eq!(app.number("SELECT count(*) FROM transfers").await, total);
    cluster.amcheck("shop/main").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_starts_afresh_if_its_directory_or_its_copy_has_changed() {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start_embedded(), primary(1));
    session.execute(ACCOUNTS).await;
    let table = session.value("SELECT pg_relation_filepath('accounts')").await;
    source.stop().unwrap();
    let import = Import::new(&cluster, source.data().display());
    let of_first = import.kill_halfway().await;

    let copy = files_under(&import.work.data());
    let placeholder = copy.iter().find(|path| path.ends_with(&table)).unwrap();
    assert!(fs::read(placeholder).unwrap().iter().all(|byte| *byte == 0));
    let catalog = copy.iter().find(|path| path.ends_with("base/5/1259")).unwrap();
    fs::write(catalog, vec![0; fs::read(catalog).unwrap().len()]).unwrap();
    let of_second = import.kill_halfway().await;
    assert!(!of_first.exists());

    let (mut source, session) = start(source).await;
    session.execute(TRANSFER).await;
    source.stop().unwrap();
    let last = cluster.try_silt(&import.line).await;
    assert!(last.stderr.contains("afresh") && last.stderr.contains("source has changed"));
    assert_eq!(cluster.connect("shop/main").await.number(TOTAL).await, 1);
    assert!(!of_second.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_starts_afresh_if_its_url_leads_to_another_server() {
    let (cluster, (mut source, _), (mut other, session)) =
        tokio::join!(Cluster::start_embedded(), primary(1), primary(1));
    session.execute("CREATE TABLE notes AS SELECT 'other'").await;
    let import = Import::new(&cluster, url_of(&source));
    import.kill_halfway().await;
    source.stop().unwrap();
    other.stop().unwrap();
    fs::remove_dir_all(source.data()).unwrap();
    fs::rename(other.data(), source.data()).unwrap();
    let _running = start(source).await;

    assert!(cluster.try_silt(&import.line).await.stderr.contains("the source has changed"));
    assert_eq!(cluster.connect("shop/main").await.rows("TABLE notes").await, ["other"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kept_copy_has_no_password_and_outlasts_a_source_that_is_away() {
    const PASSWORD: &str = "only the source knows";
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start_embedded(), primary(1));
    let mapping = format!(
        "CREATE FOREIGN DATA WRAPPER far; CREATE SERVER billing FOREIGN DATA WRAPPER far;
        CREATE USER MAPPING FOR PUBLIC SERVER billing OPTIONS (password '{PASSWORD}')"
    );
    session.execute(&mapping).await;
    let import = Import::new(&cluster, url_of(&source));
    let stored = import.kill_halfway().await;
    source.stop().unwrap();
    let refused = cluster.try_silt(&import.line).await;
    assert!(refused.stderr.contains("to resume") && stored.exists(), "{refused:?}");
    for path in files_under(&import.work.data()) {
        let bytes = fs::read(&path).unwrap();
        assert!(!String::from_utf8_lossy(&bytes).contains(PASSWORD), "{}", path.display());
    }

    let _running = start(source).await;
    let resumed = cluster.try_silt(&import.line).await;
    assert!(resumed.stderr.contains("Resuming"), "{resumed:?}");
    resumed.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_outlasts_its_controller_and_a_page_server() {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start_embedded(), primary(1));
    session.execute(&format!("{ACCOUNTS}; {TRANSFER}")).await;
    source.stop().unwrap();
    let import = Import::new(&cluster, source.data().display());
    let (mut child, gate, stored) = import.halfway().await;
    cluster.kill_node("pageserver-1").await;
    cluster.kill_node("controller-1").await;
    gate.send_replace(true);
    cluster.start_node("controller-1").await;
    cluster.start_node("pageserver-1").await;

    assert!(child.wait().await.unwrap().success() && stored.exists());
    assert_eq!(cluster.connect("shop/main").await.number(TOTAL).await, 1);
}

#[tokio::test]
async fn a_copy_that_an_earlier_release_prepared_is_not_resumed() {
    let (cluster, (source, session)) = tokio::join!(Cluster::start_embedded(), primary(1));
    session.execute(ACCOUNTS).await;
    let import = Import::new(&cluster, url_of(&source));
    import.kill_halfway().await;
    let files = files_under(&import.work.data());
    let file = files.iter().find(|it| it.ends_with("checkpoint.json")).unwrap();
    let mut checkpoint: serde_json::Value =
        serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    checkpoint["copy"].as_object_mut().unwrap().remove("preparation");
    fs::write(file, checkpoint.to_string()).unwrap();
    session.execute(TRANSFER).await;
    cluster.silt(&import.line).await;
    assert_eq!(cluster.connect("shop/main").await.number(TOTAL).await, 1);
}

//! A running acceptor that has gone back with its memory, which none of its clocks shows.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use silt_base::Term;
use silt_consensus::{Action, Intent};
use silt_testkit::{Cluster, Signal, eventually, run, send_signal, until};
use silt_wire::protocol::control;
use silt_wire::{Role, Secrets};
use tokio::process::{Child, Command};

use super::ledger::Ledger;
use super::survivors::Insider;

const RESUMED: &str = "acceptor-1";
const HOLDER: &str = "acceptor-2";
const LAGGARD: &str = "acceptor-3";
/// Longer than any stop that an acceptor overlooks.
const LONG_STOP: Duration = Duration::from_secs(6);

fn is_exposed(cluster: &Cluster) -> bool {
    cluster.log_of(RESUMED).contains("has seen this disk further on")
}

fn controller_for_acceptors(cluster: &Cluster, insider: &Insider) -> control::Client {
    let secrets = Secrets::load(&cluster.dir().join("secrets"), Role::Acceptor).unwrap();
    let dialer = insider.0.dialer.with_token(secrets.token().clone());
    control::Client::new(&dialer, "controller-1".parse().unwrap())
}

/// Runs the command of a stopped process once more, on other ports.
fn start_twin(cluster: &Cluster, pid: u32) -> Child {
    let [line, variables] =
        ["cmdline", "environ"].map(|name| fs::read_to_string(format!("/proc/{pid}/{name}")));
    let (line, variables) = (line.unwrap(), variables.unwrap());
    let words = line.split_terminator('\0').skip(1).take_while(|&word| word != "--pid-file");
    let mut twin = Command::new(Cluster::binary());
    twin.args(words).envs(variables.split('\0').filter_map(|it| it.split_once('=')));
    twin.env("SILT_LISTEN", "127.0.0.1:0").env("SILT_MONITOR_LISTEN", "127.0.0.1:0");
    let log = fs::File::create(cluster.dir().join("logs/twin.log")).unwrap();
    twin.stdout(Stdio::null()).stderr(log).kill_on_drop(true).spawn().unwrap()
}

/// The stopped process is the snapshot, and its twin lives the future that a restore undoes.
#[tokio::test(flavor = "multi_thread")]
async fn a_process_that_was_stopped_in_the_snapshot_asks_the_catalog_before_it_counts() {
    let cluster = Cluster::start_embedded().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    for node in [HOLDER, LAGGARD, "compute-1", "pageserver-1", "pageserver-2"] {
        cluster.kill_node(node).await;
    }
    let (disk, snapshot) = (cluster.dir_of(RESUMED), cluster.dir().join("snapshot"));
    cluster.pause_node(RESUMED);
    tokio::time::sleep(LONG_STOP).await;
    fs::rename(&disk, &snapshot).unwrap();
    run(Command::new("cp").arg("-a").args([&snapshot, &disk])).await.success();

    let mut twin = start_twin(&cluster, cluster.pid_of(RESUMED));
    until("the twin serves", async || cluster.log_of("twin").contains("may be given WAL")).await;
    for node in [HOLDER, "pageserver-1", "pageserver-2", "compute-1"] {
        cluster.start_node(node).await;
    }
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    cluster.kill_node(HOLDER).await;
    send_signal(twin.id().unwrap(), Signal::TERM);
    twin.wait().await.unwrap();

    fs::remove_dir_all(&disk).unwrap();
    fs::rename(&snapshot, &disk).unwrap();
    cluster.start_node(LAGGARD).await;
    cluster.resume_node(RESUMED);
    let head = cluster.try_silt("lsn shop/main").await;
    head.failure();
    until("it is exposed", async || is_exposed(&cluster)).await;
    cluster.start_node(HOLDER).await;
    ledger.check(&cluster).await;
}

/// Only the catalog remembers what the restore has undone, and nothing else gives it away.
#[tokio::test(flavor = "multi_thread")]
async fn an_idle_acceptor_learns_that_the_catalog_has_seen_it_further_on() {
    let cluster = Cluster::start().await;
    let ledger = Ledger::create(&cluster, "shop").await;
    ledger.stop_compute(&cluster).await;
    let insider = Insider::new(&cluster).await;
    let reply = insider.ask(RESUMED, Action::Poll).await;
    let controller = controller_for_acceptors(&cluster, &insider);
    controller.mark_disk(reply.from, reply.sequence + 1_000_000, true).await.unwrap();
    until("it is exposed", async || is_exposed(&cluster)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_catalog_that_answers_late_exposes_a_disk_that_has_passed_its_mark() {
    outrun_the_catalog_after(LONG_STOP).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_catalog_that_answers_late_needs_no_gap_in_the_sequence() {
    outrun_the_catalog_after(LONG_STOP / 2).await;
}

async fn outrun_the_catalog_after(stop: Duration) {
    let cluster = Cluster::start_embedded().await;
    let ledger = Ledger::create(&cluster, "shop").await;
    ledger.stop_compute(&cluster).await;
    let insider = Insider::new(&cluster).await;
    let mut reply = insider.ask(RESUMED, Action::Poll).await;
    let lost = reply.sequence + 200;
    cluster.pause_node(RESUMED);
    tokio::time::sleep(stop).await;
    controller_for_acceptors(&cluster, &insider).mark_disk(reply.from, lost, true).await.unwrap();
    cluster.kill_node("controller-1").await;
    cluster.resume_node(RESUMED);

    while reply.sequence < lost {
        let term = Term(reply.status.promised.0 + 1);
        reply = insider.ask(RESUMED, Action::Vote { term, intent: Intent::Write }).await;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(!is_exposed(&cluster));
    cluster.start_node("controller-1").await;
    until("it is exposed", async || is_exposed(&cluster)).await;
}

/// A report from beyond the gap would take the place of the catalog's mark, and only its answer
/// would tell. So the acceptor must ask first.
#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_is_lost_after_a_jump_takes_no_evidence_with_it() {
    /// Enough for a report to be sent, or to be stored.
    const REPORT_TIME: Duration = Duration::from_secs(2);
    let cluster = Cluster::start_embedded().await;
    let ledger = Ledger::create(&cluster, "shop").await;
    ledger.stop_compute(&cluster).await;
    let insider = Insider::new(&cluster).await;
    let controller = controller_for_acceptors(&cluster, &insider);
    let before = insider.ask(RESUMED, Action::Poll).await;
    let mark = async || controller.mark_disk(before.from, 0, true).await.ok();
    until("it has reported", async || mark().await >= Some(before.sequence)).await;
    let lost = before.sequence + 200;
    cluster.pause_node(RESUMED);
    tokio::time::sleep(LONG_STOP).await;
    controller.mark_disk(before.from, lost, true).await.unwrap();

    cluster.pause_node("controller-1");
    cluster.resume_node(RESUMED);
    let mut reply = insider.ask(RESUMED, Action::Poll).await;
    while reply.sequence < lost {
        let term = Term(reply.status.promised.0 + 1);
        reply = insider.ask(RESUMED, Action::Vote { term, intent: Intent::Write }).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    tokio::time::sleep(REPORT_TIME).await;
    cluster.pause_node(RESUMED);
    cluster.resume_node("controller-1");
    tokio::time::sleep(REPORT_TIME).await;
    cluster.kill_node(RESUMED).await;

    assert_eq!(eventually("the catalog answers", mark).await, lost, "the evidence is gone");
    assert!(!is_exposed(&cluster));
    cluster.start_node(RESUMED).await;
    until("it is exposed", async || is_exposed(&cluster)).await;
}

//! Three acceptors and their writers in one process, without Postgres: `cargo bench -p
//! silt-acceptor -- [commit] [fleet]`. The disks are in `TMPDIR`.

#[expect(dead_code, reason = "shared with the tests")]
#[path = "../tests/sockets/group.rs"]
mod group;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use group::{Group, START};
use hdrhistogram::Histogram;
use silt_base::Term;
use silt_consensus::{Action, Intent, Outcome, TermHistory};
use silt_log_client::Writer;
use silt_wire::protocol::log;
use silt_wire::{Principal, Role};

const DISK_LIMIT: u64 = 16 << 30;
const CASE_TIME: Duration = Duration::from_secs(2);
const COMMIT_BYTES: usize = 400;
const BULK_RUN_BYTES: usize = 1 << 20;
const FLEET: usize = 100_000;

#[tokio::main]
async fn main() {
    let is_asked = |name: &str| std::env::args().any(|argument| argument == name);
    if is_asked("commit") {
        for (writers, loaders) in [(1, 0), (16, 0), (1, 1), (1, 4)] {
            commit(writers, loaders).await;
        }
    }
    if is_asked("fleet") {
        fleet().await;
    }
}

/// Small commits, one at a time on each of `writers` timelines, beside `loaders` bulk loads.
async fn commit(writers: usize, loaders: usize) {
    let (group, is_over) = (Group::start(DISK_LIMIT).await, Arc::new(AtomicBool::new(false)));
    let (mut committing, mut loading) = (Vec::new(), Vec::new());
    for index in 0..writers + loaders {
        let (writer, is_over) = (group.timeline().elect().await, is_over.clone());
        match index < writers {
            true => committing
                .push(tokio::task::spawn_blocking(move || time_commits(&writer, &is_over))),
            false => loading.push(tokio::task::spawn_blocking(move || load(&writer, &is_over))),
        }
    }
    tokio::time::sleep(CASE_TIME).await;
    is_over.store(true, Ordering::Relaxed);
    let times: Histogram<u64> =
        futures::future::try_join_all(committing).await.unwrap().into_iter().sum();
    let loaded: u64 = futures::future::try_join_all(loading).await.unwrap().into_iter().sum();
    println!(
        "{writers:2} writers, {loaders} loaders: {:6} commits/s, p50 {:5} us, p99 {:6} us, {:4} MiB/s loaded",
        times.len() / CASE_TIME.as_secs(),
        times.value_at_quantile(0.5),
        times.value_at_quantile(0.99),
        (loaded >> 20) / CASE_TIME.as_secs(),
    );
}

fn time_commits(writer: &Writer, is_over: &AtomicBool) -> Histogram<u64> {
    let (mut times, run) = (Histogram::new(3).unwrap(), Bytes::from(vec![7; COMMIT_BYTES]));
    while !is_over.load(Ordering::Relaxed) {
        let began = Instant::now();
        futures::executor::block_on(writer.wait_saved(writer.append(run.clone()).unwrap()))
            .unwrap();
        times += began.elapsed().as_micros() as u64;
    }
    times
}

fn load(writer: &Writer, is_over: &AtomicBool) -> u64 {
    let run = Bytes::from(vec![7; BULK_RUN_BYTES]);
    while !is_over.load(Ordering::Relaxed) {
        writer.append(run.clone()).unwrap();
    }
    writer.saved().since(START)
}

/// One acceptor's memory, disk and restart with many timelines that hold no log.
async fn fleet() {
    let mut group = Group::start(DISK_LIMIT).await;
    let began = Instant::now();
    let (term, history) = (Term(1), TermHistory::default().continued(Term(1), START, START));
    let create = async |_| {
        let timeline = group.timeline();
        for action in [
            Action::Vote { term, intent: Intent::Write },
            Action::Adopt { history: history.clone(), sealed: false },
        ] {
            let reply = group.calls(0).step(timeline.envelope(group.members[0], action)).await;
            assert_ne!(reply.unwrap().unwrap().outcome, Outcome::Refused);
        }
    };
    stream::iter(0..FLEET).for_each_concurrent(64, create).await;
    println!("{FLEET} timelines made in {:.1?}", began.elapsed());
    group.stop_node(0).await;
    let index_bytes = std::fs::metadata(group.journal_of(0).join("index")).unwrap().len();

    let began = Instant::now();
    group.start_node(0);
    // Only a peer is answered as soon as the disk is open. Others wait for it to be vouched for.
    let peer = log::Client::new(&group.dialer_of(&Principal::Node(Role::Acceptor)), group::name(0));
    while peer.marks_of(group.members[1]).await.is_err() {}
    println!("index of {} MiB opened in {:.1?}", index_bytes >> 20, began.elapsed());
}

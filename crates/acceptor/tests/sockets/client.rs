//! The promises of the log client, against real acceptors.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use bytes::Bytes;
use silt_base::{ErrorKind, Generation, Lsn, Member, Membership, Term};
use silt_consensus::{Action, Intent, Outcome, TermHistory};
use silt_log_client::{Acceptors, Log, WriterOptions};
use silt_wire::{NodeEntry, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::group::{Group, START, Timeline, name, until};

const LIMIT: u64 = 256 << 20;

/// Makes the client's connections to a stopped acceptor hang, as if it were frozen.
pub async fn freeze(group: &Group, index: usize) -> TcpListener {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let entry =
        NodeEntry { role: Role::Acceptor, address: listener.local_addr().unwrap().to_string() };
    group.client.dialer().directory().learn([(name(index), entry)]);
    listener
}

/// Stands in for the catalog's compare-and-swap.
fn store(
    group: &Group,
    timeline: &mut Timeline,
    members: &[Member],
    successors: Option<&[Member]>,
) -> Log {
    let generation =
        timeline.spec.membership.as_ref().map_or(Generation(1), |last| last.generation.next());
    let (members, successors) = (members.to_vec(), successors.map(<[Member]>::to_vec));
    timeline.spec.membership = Some(Membership { generation, members, successors });
    let log = Acceptors::new(group.client.dialer()).log(timeline.tenant, &timeline.spec);
    log.with_patience(Duration::from_secs(120))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_is_fenced_by_a_successor_then_a_seal_then_a_deletion() {
    let group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    let first = timeline.elect().await;
    timeline.commit(&first, 100).await.unwrap();
    assert_eq!(first.confirm().await, Ok(timeline.end()));

    let second = timeline.elect().await;
    assert_eq!(first.confirm().await.unwrap_err().kind(), ErrorKind::Superseded);
    assert_eq!(timeline.commit(&first, 100).await.unwrap_err().kind(), ErrorKind::Superseded);
    timeline.commit(&second, 100).await.unwrap();

    assert_eq!(timeline.log.seal().await, Ok(timeline.end()));
    // An idle writer finds out by itself.
    assert_eq!(second.failed().await.kind(), ErrorKind::Superseded);
    let refusal = async || timeline.log.elect(WriterOptions::default()).await.err().unwrap().kind();
    assert_eq!(refusal().await, ErrorKind::Superseded);
    group.check(&timeline).await;

    timeline.log.delete().await.unwrap();
    assert_eq!(refusal().await, ErrorKind::NotFound);
    assert_eq!(timeline.log.head().await.unwrap_err().kind(), ErrorKind::NotFound);
}

/// Fails with `SILT_PLANTED_BUG=deposed-writer-acknowledges`, and with `acknowledge-on-send`.
#[tokio::test(flavor = "multi_thread")]
async fn a_wait_for_unsaved_log_fails_when_its_writer_is_deposed() {
    let group = Group::start(LIMIT).await;
    let timeline = group.timeline();
    let first = timeline.elect().await;
    let (saved, _second) = tokio::join!(biased; first.wait_saved(START + 1), timeline.elect());
    assert_eq!(saved.unwrap_err().kind(), ErrorKind::Superseded);
}

#[tokio::test(flavor = "multi_thread")]
async fn heads_keep_up_with_a_busy_writer_past_a_frozen_acceptor() {
    let mut group = Group::start(LIMIT).await;
    group.stop_node(0).await;
    let _frozen = freeze(&group, 0).await;
    let mut timeline = group.timeline();
    let (writer, log) = (timeline.elect().await, timeline.log.clone());
    let elected_in = writer.term();
    let heads = async {
        loop {
            let acknowledged = writer.saved();
            let head = log.head().await.unwrap();
            assert!(head >= acknowledged && head.since(START) % 100 == 0);
            writer.wait_saved(head).await.unwrap();
        }
    };
    let commits = async {
        for _ in 0..300 {
            timeline.commit(&writer, 100).await.unwrap();
        }
    };
    tokio::select! { () = heads => {}, () = commits => {} }
    assert_eq!(writer.term(), elected_in);
    group.check(&timeline).await;
}

/// It would have to answer them all before it could stand in for one of the others.
#[tokio::test(flavor = "multi_thread")]
async fn heartbeats_do_not_pile_up_for_an_acceptor_that_lags() {
    let group = Group::start(LIMIT).await;
    let (address, proxy) = (group.address(0), freeze(&group, 0).await);
    let ((lag, lags), held_bytes) = (watch::channel(false), Arc::new(AtomicU64::new(0)));
    let counter = held_bytes.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = proxy.accept().await {
            let mut acceptor = TcpStream::connect(&address).await.unwrap();
            let (mut lags, counter) = (lags.clone(), counter.clone());
            tokio::spawn(async move {
                tokio::select! {
                    _ = copy_bidirectional(&mut client, &mut acceptor) => return,
                    _ = lags.wait_for(|&lags| lags) => {}
                }
                while let Ok(length @ 1..) = client.read(&mut [0; 4096]).await {
                    counter.fetch_add(length as u64, SeqCst);
                }
            });
        }
    });
    let mut timeline = group.timeline();
    let writer = timeline.elect().await;
    timeline.commit(&writer, 100).await.unwrap();
    until("it is level", async || group.serves_all(0, &timeline).await).await;

    lag.send_replace(true);
    for _ in 0..200 {
        futures::future::try_join_all((0..100).map(|_| writer.confirm())).await.unwrap();
    }
    let held_bytes = held_bytes.load(SeqCst);
    assert!(held_bytes < 512 << 10, "{held_bytes} bytes await the acceptor");
}

/// Its window is full, and it answers just often enough to keep its connection.
#[tokio::test(flavor = "multi_thread")]
async fn announcements_do_not_pile_up_for_an_acceptor_that_lags() {
    const WINDOW: usize = 8 << 20;
    let group = Group::start(LIMIT).await;
    let (address, proxy) = (group.address(0), freeze(&group, 0).await);
    let ((lag, lags), sent_bytes) = (watch::channel(false), Arc::new(AtomicU64::new(0)));
    let counter = sent_bytes.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = proxy.accept().await {
            let acceptor = TcpStream::connect(&address).await.unwrap();
            // A later connection has no backlog of replies, so more log may flow on it.
            let counter = if *lags.borrow() { Arc::default() } else { counter.clone() };
            let lags = lags.clone();
            tokio::spawn(async move {
                let (mut requests, mut to_client) = client.into_split();
                let (mut replies, mut to_acceptor) = acceptor.into_split();
                let forward_and_count = async {
                    let (mut bytes, mut sent) = ([0; 4096], 0);
                    while let length @ 1.. = requests.read(&mut bytes).await? {
                        sent += length as u64;
                        counter.fetch_max(sent, SeqCst);
                        to_acceptor.write_all(&bytes[..length]).await?;
                    }
                    std::io::Result::Ok(())
                };
                // The acceptor would hang up if its replies were not taken.
                let (mut into_queue, mut queue) = tokio::io::duplex(WINDOW);
                let trickle = async {
                    let mut bytes = [0; 256];
                    while let length @ 1.. = queue.read(&mut bytes).await? {
                        to_client.write_all(&bytes[..length]).await?;
                        if *lags.borrow() {
                            tokio::time::sleep(Duration::from_millis(250)).await;
                        }
                    }
                    std::io::Result::Ok(())
                };
                tokio::select! {
                    _ = forward_and_count => {}
                    _ = tokio::io::copy(&mut replies, &mut into_queue) => {}
                    _ = trickle => {}
                }
            });
        }
    });
    let mut timeline = group.timeline();
    let writer = timeline.elect().await;
    timeline.commit(&writer, 100).await.unwrap();
    until("it is level", async || group.serves_all(0, &timeline).await).await;

    lag.send_replace(true);
    futures::future::try_join_all((0..1000).map(|_| writer.confirm())).await.unwrap();
    timeline.commit(&writer, WINDOW).await.unwrap();
    // Much later, the replies that trickle in would open the window.
    let deadline = Instant::now() + Duration::from_secs(60);
    for _ in (0..3000).take_while(|_| Instant::now() < deadline) {
        timeline.commit(&writer, 100).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let beside_log = sent_bytes.load(SeqCst).saturating_sub(WINDOW as u64);
    assert!(beside_log < 896 << 10, "{beside_log} bytes await the acceptor beside its window");

    lag.send_replace(false);
    until("it has caught up", async || group.serves_all(0, &timeline).await).await;
}

/// To one that has not adopted the writer's history, each heartbeat is that history.
#[tokio::test(flavor = "multi_thread")]
async fn nor_for_one_that_has_missed_the_election() {
    let group = Group::start(LIMIT).await;
    let (address, proxy) = (group.address(0), freeze(&group, 0).await);
    let writer = group.timeline().elect().await;
    let (refusals, mut refused) = watch::channel(false);
    let held_bytes = Arc::new(AtomicU64::new(0));
    let counter = held_bytes.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = proxy.accept().await {
            let mut acceptor = TcpStream::connect(&address).await.unwrap();
            let (refusals, counter) = (refusals.clone(), counter.clone());
            tokio::spawn(async move {
                let mut bytes = [0; 4096];
                // It answers the greeting and the first request, and then lags.
                for _ in 0..2 {
                    let length = client.read(&mut bytes).await?;
                    acceptor.write_all(&bytes[..length]).await?;
                    let length = acceptor.read(&mut bytes).await?;
                    client.write_all(&bytes[..length]).await?;
                }
                // A silent connection is given up with its backlog, so each counts by itself.
                let mut held = 0;
                while let length @ 1.. = client.read(&mut bytes).await? {
                    held += length as u64;
                    counter.fetch_max(held, SeqCst);
                    refusals.send_replace(true);
                }
                std::io::Result::Ok(())
            });
        }
    });
    refused.wait_for(|&refused| refused).await.unwrap();

    for _ in 0..200 {
        futures::future::try_join_all((0..100).map(|_| writer.confirm())).await.unwrap();
    }
    let held_bytes = held_bytes.load(SeqCst);
    assert!(held_bytes < 512 << 10, "{held_bytes} bytes await the acceptor");
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_majority_commits_fail_and_a_survivor_knows_what_is_saved() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    let (writer, _) = timeline.log.elect(WriterOptions::default()).await.unwrap();
    timeline.commit(&writer, 100).await.unwrap();
    until("the survivor has heard", async || group.serves_all(2, &timeline).await).await;
    group.stop_node(0).await;
    group.stop_node(1).await;

    let saved = timeline.end().to_string();
    let impatient = timeline.log.clone().with_patience(Duration::from_secs(10));
    let (commit, head) = tokio::join!(timeline.commit(&writer, 100), impatient.head());
    for error in [commit.unwrap_err(), head.unwrap_err(), writer.failed().await] {
        assert_eq!(error.kind(), ErrorKind::Unavailable);
        assert!(error.to_string().ends_with(&saved), "{error}");
    }
    assert_eq!(timeline.log.last_known_saved(Lsn::MAX).await, Ok(timeline.end()));
    assert!(group.serves_all(2, &timeline).await, "the unsaved run is not served");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_gets_a_commit_that_its_writer_never_announced() {
    let group = Group::start(LIMIT).await;
    let timeline = group.timeline();
    let (term, bytes) = (Term(1), Bytes::from("a commit"));
    let history = TermHistory::default().continued(term, START, START);
    for index in 0..2 {
        let send = async |action| {
            let envelope = timeline.envelope(group.members[index], action);
            assert_ne!(
                group.calls(index).step(envelope).await.unwrap().unwrap().outcome,
                Outcome::Refused
            );
        };
        send(Action::Vote { term, intent: Intent::Write }).await;
        send(Action::Adopt { history: history.clone(), sealed: false }).await;
        send(Action::Append { term, start: START, bytes: bytes.clone(), commit: START }).await;
    }

    let objects = silt_objects::open(group.objects_dir().to_str().unwrap()).unwrap();
    let (mut reader, wanted) = (timeline.log.reader(START, objects), START + bytes.len() as u64);
    until("the commit is read", async || reader.read(wanted).await.unwrap() == bytes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_and_a_reader_follow_the_log_to_other_acceptors() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    let (old, new) = (group.members[..1].to_vec(), group.members[1..].to_vec());
    timeline.log = store(&group, &mut timeline, &old, None);
    let (writer, stale) = (timeline.elect().await, store(&group, &mut timeline, &old, None));
    let elected_in = writer.term();
    // More than the writer keeps in memory.
    for _ in 0..20 {
        timeline.commit(&writer, 1 << 20).await.unwrap();
    }

    let joint = store(&group, &mut timeline, &old, Some(&new));
    let (handed_over, commit) = tokio::join!(joint.hand_over(), timeline.commit(&writer, 100));
    handed_over.and(commit).unwrap();
    store(&group, &mut timeline, &new, None).announce(&old).await;
    timeline.commit(&writer, 100).await.unwrap();
    timeline.log = stale;
    group.check(&timeline).await;

    group.stop_node(0).await;
    timeline.commit(&writer, 100).await.unwrap();
    assert_eq!(writer.term(), elected_in);
    group.check(&timeline).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_is_gone_only_on_the_word_of_its_members() {
    let mut group = Group::start(LIMIT).await;
    let (mut kept, mut deleted, unheard) = (group.timeline(), group.timeline(), group.timeline());
    until("a quorum knows nothing", async || unheard.log.is_gone().await).await;
    group.stop_node(0).await;
    kept.write(1, 100).await;
    deleted.write(1, 100).await;
    deleted.log.delete().await.unwrap();
    until("a tombstone is shown", async || deleted.log.is_gone().await).await;
    assert!(!kept.log.is_gone().await);
    group.stop_node(1).await;
    assert!(!unheard.log.is_gone().await, "silence is no evidence");
}

/// A member forgets in a power cut what it has heard since its last append.
#[tokio::test(flavor = "multi_thread")]
async fn a_commit_position_is_not_relied_on_while_there_is_wal_to_upload() {
    let group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    let writer = timeline.elect().await;
    timeline.commit(&writer, 100).await.unwrap();
    let uploaded = timeline.end();
    timeline.commit(&writer, 100).await.unwrap();
    writer.close().await;
    let (log, end) = (&timeline.log, timeline.end());
    until("all know the end", async || log.has_no_tail_across(end, end).await).await;
    assert!(!log.has_no_tail_across(uploaded, uploaded).await);
}

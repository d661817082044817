//! A real etcd of three members, of which one has a bit flipped on its disk, is frozen or is slow.

use std::time::Duration;

use silt_catalog::{Catalog, EtcdOptions};
use silt_testkit::{Etcd, Signal, eventually, send_signal, until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until, timeout};

/// Between a key and its value, etcd's file has a few small numbers.
const VALUE_WITHIN_BYTES: usize = 24;
/// Less than the two attempts that a read makes before it gives up on a member.
const RACING_READ_PATIENCE: Duration = Duration::from_millis(5500);
const SLOW_MEMBER_DELAY: Duration = Duration::from_millis(600);
const ETCDS_TIMEOUT: &str = "etcdserver: request timed out";

async fn open(members: &[Etcd]) -> Catalog {
    let endpoints = members.iter().map(|member| member.url().to_owned()).collect();
    Catalog::etcd(EtcdOptions { endpoints, namespace: String::new(), tls: None }).await.unwrap()
}

async fn start() -> [Etcd; 3] {
    let members = Etcd::start_members();
    until_all_serve(&members).await;
    members
}

async fn until_all_serve(members: &[Etcd]) {
    for member in members.chunks(1) {
        let alone = open(member).await;
        until("the member serves", async || alone.get("ready").await.is_ok()).await;
    }
}

fn leads(member: &Etcd) -> bool {
    member.control(&["endpoint", "status"]).split(", ").nth(4) == Some("true")
}

async fn put(catalog: &Catalog, key: &str, value: &str) {
    let commit = async || {
        let transaction = catalog.begin();
        transaction.put(key.into(), value.into());
        transaction.commit().await == Ok(true)
    };
    until("the row is written", commit).await;
}

async fn value(catalog: &Catalog, key: &str) -> Option<String> {
    catalog.get(key).await.unwrap().map(|entry| String::from_utf8(entry.value).unwrap())
}

/// Flips a bit in the key of the first member's record that `key` was set to `value`.
async fn lose_write(members: &mut [Etcd], key: &str, value: &str) {
    let path = members[0].database_file();
    let records = |file: &[u8]| {
        let has_value = |rest: &[u8]| {
            (0..VALUE_WITHIN_BYTES).any(|gap| rest[gap..].starts_with(value.as_bytes()))
        };
        let is_record =
            |at: &usize| file[*at..].strip_prefix(key.as_bytes()).is_some_and(has_value);
        Vec::from_iter((0..file.len()).filter(is_record))
    };
    // A later write in the file shows that this one is there for good, and will not be replayed.
    let is_stored = async || !records(&std::fs::read(&path).unwrap()).is_empty();
    until("the member has stored the row", is_stored).await;
    put(&open(members).await, "later", "a later write").await;
    let has_later =
        async || std::fs::read(&path).unwrap().windows(13).any(|bytes| bytes == b"a later write");
    until("the member has stored a later row", has_later).await;

    members[0].kill();
    let mut file = std::fs::read(&path).unwrap();
    records(&file).into_iter().for_each(|at| file[at] ^= 1);
    std::fs::write(&path, file).unwrap();
    members[0].restart();
    until_all_serve(members).await;
}

/// A URL at which `member` hears each request late. It serves one connection.
async fn slow_relay(member: &Etcd) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let server = TcpStream::connect(member.url().trim_start_matches("http://")).await.unwrap();
    tokio::spawn(async move {
        let (mut from_client, mut to_client) = listener.accept().await?.0.into_split();
        let (mut from_server, mut to_server) = server.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_client).await });
        let (on_the_way, mut arriving) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut bytes = vec![0; 1 << 16];
            while let Ok(count @ 1..) = from_client.read(&mut bytes).await {
                on_the_way.send((Instant::now() + SLOW_MEMBER_DELAY, bytes[..count].to_vec())).ok();
            }
        });
        while let Some((due, bytes)) = arriving.recv().await {
            sleep_until(due).await;
            to_server.write_all(&bytes).await?;
        }
        std::io::Result::Ok(())
    });
    url
}

/// A URL at which the first connection to `member` breaks, and the second is served.
async fn stumbling_relay(member: &Etcd) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mut server = TcpStream::connect(member.url().trim_start_matches("http://")).await.unwrap();
    tokio::spawn(async move {
        drop(listener.accept().await?);
        tokio::io::copy_bidirectional(&mut listener.accept().await?.0, &mut server).await
    });
    url
}

#[tokio::test]
async fn a_row_that_one_member_has_lost_is_still_found() {
    let mut members = start().await;
    put(&open(&members).await, "pin/fork", "position").await;
    lose_write(&mut members, "pin/fork", "position").await;
    assert_eq!(value(&open(&members[..1]).await, "pin/fork").await, None, "the damage has taken");

    assert_eq!(open(&members).await.range("pin/", "", 9).await.unwrap().len(), 1);
    assert_eq!(value(&open(&members).await, "pin/fork").await.unwrap(), "position");

    members[2].kill();
    assert!(open(&members).await.get("pin/fork").await.unwrap_err().is_retryable());
}

#[tokio::test]
async fn a_transaction_that_has_read_an_old_row_neither_stands_nor_commits() {
    let mut members = start().await;
    for window in ["an hour", "a week"] {
        put(&open(&members).await, "tenant", window).await;
    }
    lose_write(&mut members, "tenant", "a week").await;

    for writes in [false, true] {
        let misled = async || {
            let catalog = open(&members).await;
            let transaction = catalog.begin();
            (transaction.get("tenant").await.ok()?? == b"an hour").then_some((catalog, transaction))
        };
        let (catalog, transaction) = eventually("the damaged member answers", misled).await;
        if writes {
            transaction.put("effect".into(), Vec::new());
            assert!(transaction.commit().await.unwrap_err().is_retryable());
        } else {
            assert!(!transaction.is_confirmed().await.unwrap());
        }
        let next_attempt = catalog.begin();
        assert_eq!(next_attempt.get("tenant").await.unwrap().unwrap(), b"a week");
    }
    // The damaged member alone has applied that commit, and so is now a revision ahead.
    assert_eq!(value(&open(&members[..1]).await, "effect").await.unwrap(), "");
    let catalog = open(&members).await;
    assert_eq!(value(&catalog, "effect").await, None);
    assert_eq!(value(&catalog, "tenant").await.unwrap(), "a week");
}

#[tokio::test]
async fn reads_keep_up_with_a_row_that_never_stops_changing() {
    let members = start().await;
    let (writer, reader) = (open(&members).await, open(&members).await);
    let written = std::cell::Cell::new(0);
    let write = async {
        for count in 1..=200 {
            put(&writer, "count", &count.to_string()).await;
            written.set(count);
        }
    };
    let read = async {
        loop {
            let least = written.get();
            assert!(value(&reader, "count").await.map_or(0, |text| text.parse().unwrap()) >= least);
        }
    };
    tokio::select! { () = write => {}, () = read => {} }
}

#[tokio::test]
async fn any_one_member_may_be_frozen() {
    let members = start().await;
    for member in &members {
        let catalog = open(&members).await;
        send_signal(member.pid(), Signal::STOP);
        put(&catalog, "frozen", member.url()).await;
        assert_eq!(value(&catalog, "frozen").await.unwrap(), member.url());
        send_signal(member.pid(), Signal::CONT);
        until_all_serve(&members).await;
    }
}

/// Two intact members answer differently when a commit comes between them.
#[tokio::test]
async fn a_read_that_races_with_commits_does_not_wait_for_a_frozen_member() {
    let members = start().await;
    send_signal(members[2].pid(), Signal::STOP);
    let (writer, reader) = (open(&members).await, open(&members).await);
    put(&writer, "count", "0").await;
    until_all_serve(&members[..2]).await;
    let write = async {
        for count in 1.. {
            put(&writer, "count", &count.to_string()).await;
        }
    };
    let read = async {
        for _ in 0..500 {
            let answer = timeout(RACING_READ_PATIENCE, value(&reader, "count")).await;
            answer.expect("the other two are enough");
        }
    };
    tokio::select! { () = write => {}, () = read => {} }
}

#[tokio::test]
async fn a_slow_member_is_passed_over() {
    let members = start().await;
    put(&open(&members).await, "row", "value").await;
    let mut endpoints = members.each_ref().map(|member| member.url().to_owned()).to_vec();
    endpoints[1] = slow_relay(&members[1]).await;
    let options = EtcdOptions { endpoints, namespace: String::new(), tls: None };
    let catalog = Catalog::etcd(options).await.unwrap();
    let does_without_it = async || {
        let began = Instant::now();
        assert_eq!(value(&catalog, "row").await.unwrap(), "value");
        began.elapsed() < SLOW_MEMBER_DELAY
    };
    until("a read ends before the slow member can answer", does_without_it).await;
}

/// An election can take any time, so the client's clock stands still until etcd serves again.
#[tokio::test]
async fn a_commit_does_not_wait_out_its_timeout_when_its_member_or_the_leader_freezes() {
    let mut members = start().await;
    for frozen in [0, 2] {
        members.sort_by_cached_key(|it| it.control(&["endpoint", "status"]).contains("true"));
        let catalog = open(&members).await;
        put(&catalog, "ready", "yes").await;
        value(&catalog, "row").await;
        send_signal(members[frozen].pid(), Signal::STOP);
        let transaction = catalog.begin();
        transaction.put("row".into(), "value".into());

        tokio::time::pause();
        // A paused clock does not advance while a blocking task runs.
        let election = tokio::task::spawn_blocking(move || {
            for (_, member) in members.iter().enumerate().filter(|(index, _)| *index != frozen) {
                while !member.control(&["get", "ready", "--keys-only"]).contains("ready") {}
            }
            members
        });
        let election = async {
            let members = election.await.unwrap();
            tokio::time::resume();
            members
        };
        let outcome;
        (outcome, members) = tokio::join!(transaction.commit(), election);
        if let Err(error) = outcome {
            let is_unexcused = |text| error.to_string().contains(text);
            assert!(!["unavailable: no answer", "agree"].into_iter().any(is_unexcused), "{error}");
            assert!(error.is_retryable(), "{error}");
        }
        send_signal(members[frozen].pid(), Signal::CONT);
        until_all_serve(&members).await;
    }
}

/// The client's clock stands still, since an election can take any time.
#[tokio::test]
async fn a_reads_last_attempt_outlasts_a_change_of_leader() {
    let mut members = start().await;
    let read_through_an_election = async || {
        until_all_serve(&members).await;
        members.sort_by_cached_key(|it| it.control(&["endpoint", "status"]).contains("true"));
        let [follower, _, leader] = &members;
        let endpoints = vec![stumbling_relay(follower).await];
        let options = EtcdOptions { endpoints, namespace: String::new(), tls: None };
        let catalog = Catalog::etcd(options).await.unwrap();

        tokio::time::pause();
        // A paused clock does not advance while a blocking task runs.
        let (_hold, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        send_signal(leader.pid(), Signal::STOP);
        let answer = catalog.get("row").await;
        send_signal(leader.pid(), Signal::CONT);
        tokio::time::resume();
        // Then etcd has given up on the read before it had a leader, which shows nothing.
        let is_too_late = answer.as_ref().is_err_and(|it| it.to_string().contains(ETCDS_TIMEOUT));
        (!is_too_late).then_some(answer)
    };
    assert_eq!(eventually("an election ends in time", read_through_an_election).await, Ok(None));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_slow_but_never_silent_hands_over() {
    check_hand_over(Duration::from_millis(5)).await;
}

/// Whatever is asked right after one of its answers finds it still running.
#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_is_quick_between_its_stalls() {
    check_hand_over(Duration::from_millis(40)).await;
}

async fn check_hand_over(between_stalls: Duration) {
    let members = start().await;
    let catalog = open(&members).await;
    put(&catalog, "row", "before").await;
    let leader = eventually("one leads", async || members.iter().position(leads)).await;
    let (pid, (goes_on, pulses)) = (members[leader].pid(), std::sync::mpsc::channel::<()>());
    let stutter = std::thread::spawn(move || {
        while pulses.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
            send_signal(pid, Signal::STOP);
            std::thread::sleep(Duration::from_millis(150));
            send_signal(pid, Signal::CONT);
            std::thread::sleep(between_stalls);
        }
    });
    let watcher = catalog.clone();
    let watch = tokio::spawn(async move { watcher.avoid_slow_members().await });
    let another_leads = async || {
        tokio::time::sleep(Duration::from_secs(1)).await;
        members.iter().enumerate().any(|(place, it)| place != leader && leads(it))
    };
    until("another leads", another_leads).await;
    watch.abort();
    drop(goes_on);
    stutter.join().unwrap();
    assert_eq!(value(&catalog, "row").await.as_deref(), Some("before"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_waits_while_the_leader_hands_over() {
    let members = start().await;
    let leader = eventually("one leads", async || members.iter().position(leads)).await;
    let successor = &members[(leader + 1) % members.len()];
    let connect = async |it: &Etcd| etcd_client::Client::connect([it.url()], None).await.unwrap();
    let id = connect(successor).await.status().await.unwrap().header().unwrap().member_id();
    let (catalog, mut client) =
        (open(&members[leader..=leader]).await, connect(&members[leader]).await);

    // The leader takes no commit until it gives up on the successor, a second later.
    send_signal(successor.pid(), Signal::STOP);
    tokio::spawn(async move { client.move_leader(id).await });
    for number in 0..20 {
        let commit = async || {
            let transaction = catalog.begin();
            transaction.put(format!("row/{number}"), "value".into());
            // On a busy machine that second can outlast the commit's patience, which shows nothing.
            Some(transaction.commit().await)
                .filter(|it| !it.as_ref().is_err_and(|it| it.to_string().ends_with("no answer")))
        };
        assert_eq!(eventually("etcd answers", commit).await, Ok(true));
    }
    assert_eq!(catalog.range("row/", "", 99).await.unwrap().len(), 20);
}

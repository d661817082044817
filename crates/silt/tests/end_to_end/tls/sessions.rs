//! A backend continues the TLS session that its gateway began.

use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::{fs, io};

use silt_testkit::{Cluster, PATIENCE, Session, postgres_program, run, until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_postgres::{Config, NoTls};
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::{ClientConfig, KeyLog};

use super::{cluster_with_tls, connect_to_gateway, public_address, shake_hands};
use crate::compute::family;

/// The startup packet, and SCRAM's two messages.
const LOGIN_WRITES: usize = 3;

type BeforeWrite = fn(usize, &mut TlsStream<TcpStream>, &mut Vec<u8>);

/// `before_write` gets each write of the client's, counted from 1. The task succeeds if the session
/// ends with `close_notify`.
async fn connect(
    cluster: &Cluster,
    before_write: BeforeWrite,
) -> (Session, JoinHandle<io::Result<()>>) {
    log_in(cluster, connect_to_gateway(cluster).await, before_write).await
}

async fn log_in(
    cluster: &Cluster,
    mut tls: TlsStream<TcpStream>,
    before_write: BeforeWrite,
) -> (Session, JoinHandle<io::Result<()>>) {
    let (plain, mut driver) = tokio::io::duplex(1 << 20);
    let carrier = tokio::spawn(async move {
        let mut writes = 0;
        loop {
            let [mut request, mut reply] = [(); 2].map(|()| Vec::with_capacity(1 << 16));
            tokio::select! {
                Ok(1..) = driver.read_buf(&mut request) => {
                    writes += 1;
                    before_write(writes, &mut tls, &mut request);
                    tls.write_all(&request).await?;
                    tls.flush().await?;
                }
                length = tls.read_buf(&mut reply) => match length? {
                    0 => return Ok(()),
                    _ => drop(driver.write_all(&reply).await),
                },
            }
        }
    });
    let url = cluster.url("shop/main").await;
    let config: Config = url.split('?').next().unwrap().parse().unwrap();
    let (client, connection) = config.connect_raw(plain, NoTls).await.unwrap();
    tokio::spawn(connection);
    (Session { client }, carrier)
}

#[tokio::test]
async fn a_session_answers_while_its_gateway_is_frozen_and_ends_with_it() {
    let cluster = cluster_with_tls("").await;
    let (session, ended) = connect(&cluster, |_, _, _| ()).await;
    cluster.pause_node("gateway-1");
    let answer = timeout(PATIENCE, session.number("select 7")).await;
    cluster.resume_node("gateway-1");
    assert_eq!(answer.expect("the gateway relays"), 7);
    cluster.kill_node("gateway-1").await;
    ended.await.unwrap().unwrap();
}

#[tokio::test]
async fn keys_are_updated_at_any_time_and_the_farewell_follows_them() {
    let cluster = cluster_with_tls("").await;
    let (session, ended) =
        connect(&cluster, |_, tls, _| tls.get_mut().1.refresh_traffic_keys().unwrap()).await;
    for length in [1, 8192, 300_000] {
        let text = "x".repeat(length);
        assert!(session.value(&format!("select '{text}'")).await == text);
    }
    let stop = async {
        let (watcher, _) = connect(&cluster, |_, _, _| ()).await;
        let sleeping = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'";
        until("the query runs", async || watcher.number(sleeping).await == 1).await;
        cluster.silt("compute stop shop/main").await;
    };
    let (slept, ()) = tokio::join!(session.try_rows("select pg_sleep(600)"), stop);
    assert!(slept.as_ref().is_err_and(|it| it.contains("the compute is stopping")), "{slept:?}");
    ended.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_damaged_record_ends_only_its_own_session_and_with_an_alert() {
    let cluster = cluster_with_tls("").await;
    let (other, _) = connect(&cluster, |_, _, _| ()).await;
    let (session, ended) = connect(&cluster, |write, tls, request| {
        if write > LOGIN_WRITES {
            request.clear();
            drop(tls.get_ref().0.try_write(&[23, 3, 3, 0, 1, 0]));
        }
    })
    .await;
    session.try_rows("select 1").await.unwrap_err();
    let alert = ended.await.unwrap().unwrap_err().to_string();
    assert!(alert.contains("BadRecordMac"), "{alert}");
    assert_eq!(other.number("select 7").await, 7);
}

#[tokio::test]
async fn what_a_client_sends_with_its_password_is_not_lost() {
    const FLUSH: &[u8] = b"H\0\0\0\x04";
    let cluster = cluster_with_tls("").await;
    let (session, _) =
        connect(&cluster, |write, _, request| match write.checked_sub(LOGIN_WRITES) {
            Some(0) => request.extend(&FLUSH[..2]),
            Some(1) => *request = [&FLUSH[2..], request].concat(),
            _ => {}
        })
        .await;
    assert_eq!(session.number("select 7").await, 7);
}

#[tokio::test]
async fn a_client_of_tls_1_2_is_served() {
    let cluster = cluster_with_tls("").await;
    let url = cluster.url("shop/main").await + "&ssl_max_protocol_version=TLSv1.2";
    let mut psql = postgres_program("psql");
    let printed =
        run(psql.args(["-XAtc", r"\conninfo", "-c", "select 6 * 7", &url])).await.success();
    assert!(printed.contains("TLSv1.2") && printed.ends_with("42"), "{printed}");
}

/// The small replies are held for a confirming round, and the large ones fill the socket.
#[tokio::test]
async fn a_pipeline_gets_each_reply_once_and_in_order() {
    let cluster = cluster_with_tls("").await;
    let (session, _) = connect(&cluster, |_, _, _| ()).await;
    let check = async |number: usize| {
        let count = if number % 50 == 49 { 5_000_000 } else { number * 10 };
        let reply = session.value(&format!("select repeat('{number}', {count})")).await;
        assert!(reply == number.to_string().repeat(count));
    };
    futures::future::join_all((0..200).map(check)).await;
}

/// Fails with `SILT_PLANTED_BUG=answers-go-unconfirmed`.
#[tokio::test]
async fn no_reply_leaves_without_its_round_and_the_client_is_told_why() {
    let cluster = cluster_with_tls("").await;
    let (single, single_ended) = connect(&cluster, |_, _, _| ()).await;
    let (pipeline, pipeline_ended) = connect(&cluster, |_, _, _| ()).await;
    tokio::join!(single.execute("select 1"), pipeline.execute("select 1"));
    ["acceptor-1", "acceptor-2"].into_iter().for_each(|node| cluster.pause_node(node));
    let requests = [&single, &pipeline, &pipeline].map(|it| it.try_rows("select 1"));
    let replies = futures::future::join_all(requests).await;
    ["acceptor-1", "acceptor-2"].into_iter().for_each(|node| cluster.resume_node(node));
    let errors = Vec::from_iter(replies.into_iter().map(Result::unwrap_err));
    assert!(errors[..2].iter().all(|it| it.contains("majority")), "{errors:?}");
    single_ended.await.unwrap().unwrap();
    pipeline_ended.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_new_password_ends_a_session() {
    let cluster = cluster_with_tls("").await;
    let (_session, ended) = connect(&cluster, |_, _, _| ()).await;
    cluster.silt("branch rotate-password shop/main").await;
    timeout(PATIENCE, ended).await.unwrap().unwrap().unwrap();
}

/// As `sslnegotiation=direct` does.
async fn begin_with_handshake(
    cluster: &Cluster,
    protocols: &[&str],
    secrets: Arc<TrafficSecrets>,
) -> io::Result<TlsStream<TcpStream>> {
    let socket = TcpStream::connect(public_address(cluster, "gateway-1")).await?;
    let adjust = |config: &mut ClientConfig| {
        config.alpn_protocols = protocols.iter().map(|&it| it.into()).collect();
        config.key_log = secrets;
    };
    shake_hands(cluster, socket, adjust).await
}

#[tokio::test]
async fn a_direct_handshake_must_name_postgres_as_its_protocol() {
    /// It names no user, so it gets an error from any gateway that reads it.
    const STARTUP: &[u8] = &[0, 0, 0, 9, 0, 3, 0, 0, 0];
    let cluster = Cluster::builder().arguments("--tls").start().await;
    let first_reply = async |protocols| {
        let mut tls = begin_with_handshake(&cluster, protocols, Arc::default()).await?;
        tls.write_all(STARTUP).await?;
        tls.read_u8().await
    };
    assert_eq!(first_reply(&["postgresql"]).await.unwrap(), b'E');
    first_reply(&["http/1.1"]).await.unwrap_err();
    first_reply(&[]).await.unwrap_err();
}

#[derive(Debug, Default)]
struct TrafficSecrets(Mutex<Vec<Vec<u8>>>);

impl KeyLog for TrafficSecrets {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        self.0.lock().unwrap().extend(label.ends_with("_TRAFFIC_SECRET_0").then(|| secret.into()));
    }
}

impl TrafficSecrets {
    /// Looks for their ends, since `free` overwrites the beginning of a block.
    fn are_known_to(&self, process: i32) -> bool {
        const END_BYTES: usize = 16;
        let secrets = self.0.lock().unwrap();
        let ends = Vec::from_iter(secrets.iter().map(|it| &it[it.len() - END_BYTES..]));
        let Ok(memory) = fs::File::open(format!("/proc/{process}/mem")) else { return false };
        let maps = fs::read_to_string(format!("/proc/{process}/maps")).unwrap_or_default();
        maps.lines().filter_map(|it| it.split_once(" rw-p")?.0.split_once('-')).any(|range| {
            let [start, end] = [range.0, range.1].map(|it| u64::from_str_radix(it, 16).unwrap());
            let mut bytes = vec![0; (end - start) as usize];
            memory.read_exact_at(&mut bytes, start).is_ok()
                && ends.iter().any(|end| memchr::memmem::find(&bytes, end).is_some())
        })
    }
}

/// Each backend begins with a copy of the postmaster's memory.
#[tokio::test]
async fn only_its_own_backend_knows_a_sessions_secrets_needs_root() {
    let (cluster, secrets) = (cluster_with_tls("").await, Arc::<TrafficSecrets>::default());
    let tls = begin_with_handshake(&cluster, &["postgresql"], secrets.clone()).await.unwrap();
    let _first = log_in(&cluster, tls, |_, _, _| ()).await;
    let postmaster = cluster.api().await.compute("shop", "main").await.unwrap().pid.cast_signed();
    let knowing = || family(postmaster).into_iter().filter(|&it| secrets.are_known_to(it)).count();
    let at_first = knowing();
    let _second = connect(&cluster, |_, _, _| ()).await;
    assert_eq!([at_first, knowing()], [1, 1]);
}

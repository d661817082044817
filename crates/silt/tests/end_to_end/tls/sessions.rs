//! A backend continues the TLS session that its gateway began.

use std::io;

use silt_testkit::{Cluster, PATIENCE, Session, postgres_program, run, until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_postgres::{Config, NoTls};
use tokio_rustls::client::TlsStream;

use super::{cluster_with_tls, connect_to_gateway};

/// The startup packet, and SCRAM's two messages.
const LOGIN_WRITES: usize = 3;

/// `before_write` gets each write of the client's, counted from 1. The task succeeds if the session
/// ends with `close_notify`.
async fn connect(
    cluster: &Cluster,
    before_write: fn(usize, &mut TlsStream<TcpStream>, &mut Vec<u8>),
) -> (Session, JoinHandle<io::Result<()>>) {
    let mut tls = connect_to_gateway(cluster).await;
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

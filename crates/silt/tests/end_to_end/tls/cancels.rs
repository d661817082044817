//! A cancel request has a connection of its own, which a balancer may give to any gateway.

use std::time::{Duration, Instant};

use futures::future::join_all;
use silt_testkit::{Cluster, PATIENCE, Session, until};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_postgres::{Config, NoTls};

use super::{cluster_with_tls, public_address, shake_hands};
use crate::control_plane::round_trips::counts;

const SLEEPING: &str = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'";
const SEARCHES: [&str; 1] = ["silt_gateway_cancel_searches_total"];
const WRONG_KEYS: u8 = 200;
/// How long a gateway gathers keys before it asks the hosts.
const GATHERING_TIME: Duration = Duration::from_millis(20);

trait Connection: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Connection for T {}

async fn connect(cluster: &Cluster, gateway: &str, has_tls: bool) -> Box<dyn Connection> {
    let socket = TcpStream::connect(public_address(cluster, gateway)).await.unwrap();
    if !has_tls {
        return Box::new(socket);
    }
    let direct = shake_hands(cluster, socket, |it| it.alpn_protocols = vec!["postgresql".into()]);
    Box::new(direct.await.unwrap())
}

async fn log_in(cluster: &Cluster, has_tls: bool) -> Session {
    let url = cluster.url("shop/main").await;
    let config: Config = url.split('?').next().unwrap().parse().unwrap();
    let stream = connect(cluster, "gateway-1", has_tls).await;
    let (client, connection) = config.connect_raw(stream, NoTls).await.unwrap();
    tokio::spawn(connection);
    Session { client }
}

/// The bytes of the session's cancel request.
async fn request_of(session: &Session) -> Vec<u8> {
    let (ours, mut theirs) = tokio::io::duplex(64);
    let (token, mut request) = (session.client.cancel_token(), vec![0; 16]);
    let read = async {
        theirs.read_exact(&mut request).await.unwrap();
        drop(theirs);
    };
    tokio::join!(token.cancel_query_raw(ours, NoTls), read).0.unwrap();
    request
}

/// Returns once the gateway has hung up, which it must do without a word.
async fn send(cluster: &Cluster, gateway: &str, has_tls: bool, request: &[u8]) {
    let mut stream = connect(cluster, gateway, has_tls).await;
    stream.write_all(request).await.unwrap();
    assert_eq!(stream.read_to_end(&mut Vec::new()).await.unwrap(), 0);
}

/// Runs an insert through `gateway-1`, and sends wrong keys and then the right one to `gateway-2`.
async fn cancel_elsewhere(cluster: &Cluster, has_tls: bool, cancels_with_tls: bool) {
    let (session, watcher) = (log_in(cluster, has_tls).await, log_in(cluster, has_tls).await);
    session.execute("create table if not exists orders (id int)").await;
    let right = request_of(&session).await;
    let cancel = async {
        until("the insert runs", async || watcher.number(SLEEPING).await == 1).await;

        // Protocol 3.2 has secrets of 32 bytes. This one begins with the right four.
        let mut longer = [&right[..], &[0; 28]].concat();
        longer[3] = longer.len() as u8;
        for gateway in ["gateway-1", "gateway-2"] {
            send(cluster, gateway, cancels_with_tls, &longer).await;
        }
        let wrong = [&right[..15], &[!right[15]]].concat();
        send(cluster, "gateway-2", cancels_with_tls, &wrong).await;
        assert_eq!(watcher.number(SLEEPING).await, 1, "a wrong key has cancelled it");

        send(cluster, "gateway-2", cancels_with_tls, &right).await;
    };
    let insert = session.try_rows("insert into orders select 1 from pg_sleep(600)");
    let both = timeout(PATIENCE, async { tokio::join!(insert, cancel).0 });
    let error = both.await.expect("the cancel is lost").unwrap_err();
    assert!(error.contains("canceling statement due to user request"), "{error}");
    assert_eq!(session.number("select count(*) from orders").await, 0);
}

async fn check_that_wrong_keys_share_rounds(cluster: &Cluster) {
    let right = request_of(&log_in(cluster, true).await).await;
    let ([before], began) = (counts(cluster, SEARCHES).await, Instant::now());
    let guess = async |error: u8| {
        let wrong = [&right[..15], &[right[15] ^ error]].concat();
        send(cluster, "gateway-2", false, &wrong).await;
    };
    join_all((1..=WRONG_KEYS).map(guess)).await;
    let rounds_max = began.elapsed().div_duration_f64(GATHERING_TIME) as u64;
    let [after] = counts(cluster, SEARCHES).await;
    assert!((1..=rounds_max).contains(&(after - before)), "{before} to {after} searches");
}

#[tokio::test]
async fn any_gateway_cancels_a_statement_of_a_session_that_was_handed_over() {
    let cluster = cluster_with_tls("--gateways 2 --compute-hosts 2").await;
    cancel_elsewhere(&cluster, true, true).await;
    // libpq before 17 sends every cancel in plain text.
    cancel_elsewhere(&cluster, true, false).await;
    check_that_wrong_keys_share_rounds(&cluster).await;
}

#[tokio::test]
async fn any_gateway_cancels_a_statement_of_a_relayed_session_beside_a_hung_host() {
    let builder = Cluster::builder().setting("SILT_PLANTED_BUG", "host-seems-remote");
    let cluster = builder.arguments("--gateways 2 --compute-hosts 2").start().await;
    cluster.create_tenant("shop").await;
    cancel_elsewhere(&cluster, false, false).await;
    let host = cluster.api().await.compute("shop", "main").await.unwrap().host;
    cluster.pause_node(if host.to_string() == "compute-1" { "compute-2" } else { "compute-1" });
    cancel_elsewhere(&cluster, false, false).await;
}

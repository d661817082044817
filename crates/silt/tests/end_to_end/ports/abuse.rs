//! Garbage, oversized and slow input. Each such connection must be closed, and nobody else notice.

use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use silt_testkit::{Cluster, Credentials, PATIENCE};
use silt_wire::protocol::{compute, control, log, pages};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

const OVERSIZED_BYTES: usize = 4 << 20;
const DRIP_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
enum Abuse {
    Silence,
    Noise,
    /// A beginning that suits some protocol, and then more than any allows.
    Flood(&'static [u8]),
    /// Such a beginning, and then a byte now and then, for ever.
    Drip(&'static [u8]),
}

const HTTP_HEADER: &[u8] = b"GET /health HTTP/1.1\r\nfiller: ";
/// A length of 4 GiB, to nodes and to Postgres's protocol alike.
const HUGE_LENGTH: &[u8] = &[0xFF; 8];
const ABUSES: [Abuse; 9] = [
    Abuse::Silence,
    Abuse::Noise,
    Abuse::Flood(HTTP_HEADER),
    Abuse::Flood(HUGE_LENGTH),
    Abuse::Drip(HTTP_HEADER),
    Abuse::Drip(b"POST /v1/tenants HTTP/1.1\r\ncontent-length: 60000\r\n\r\n"),
    // The first 8 KiB or so of a node's greeting, of a Postgres start-up, and of a TLS hello.
    Abuse::Drip(&[0, 0x20, 0, 0, 0, 0, 0, 0]),
    Abuse::Drip(&[0, 0, 0x20, 0, 0, 3, 0, 0]),
    Abuse::Drip(&[0x16, 3, 1, 0x20, 0]),
];

impl Abuse {
    /// Returns once the other side has hung up.
    async fn inflict(self, stream: impl AsyncRead + AsyncWrite, target: &str) {
        let (mut input, mut output) = tokio::io::split(stream);
        let send = async {
            let _hung_up = self.send(&mut output).await;
            std::future::pending().await
        };
        let closed = async { drop(tokio::io::copy(&mut input, &mut tokio::io::sink()).await) };
        let ended = timeout(PATIENCE, async { tokio::select!(() = send => (), () = closed => ()) });
        assert!(ended.await.is_ok(), "{target} puts up with {self:?}");
    }

    async fn send(self, output: &mut (impl AsyncWrite + Unpin)) -> std::io::Result<()> {
        match self {
            Self::Silence => {}
            Self::Noise => {
                // Without end, so that no length can leave the reader waiting.
                let mut noise = vec![0; OVERSIZED_BYTES];
                rand::rng().fill(&mut noise[..]);
                loop {
                    output.write_all(&noise).await?;
                }
            }
            Self::Flood(start) => {
                output.write_all(&[start, &vec![b'a'; OVERSIZED_BYTES]].concat()).await?;
            }
            Self::Drip(start) => {
                output.write_all(start).await?;
                loop {
                    sleep(DRIP_PAUSE).await;
                    output.write_all(b"a").await?;
                }
            }
        }
        output.flush().await
    }
}

fn every_port(cluster: &Cluster) -> Vec<String> {
    let plan = std::fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let plan: toml::Table = plan.parse().unwrap();
    let mut addresses = Vec::new();
    for node in plan["nodes"].as_array().unwrap() {
        let is_public = matches!(node["role"].as_str().unwrap(), "controller" | "gateway");
        for port in ["port", "monitor_port"].into_iter().chain(is_public.then_some("public_port")) {
            addresses.push(format!("{}:{}", plan["address"].as_str().unwrap(), node[port]));
        }
    }
    addresses
}

async fn abuse_every_port(cluster: &Cluster) {
    let ports = every_port(cluster);
    let attempts = ports.iter().flat_map(|port| ABUSES.map(|abuse| (port, abuse)));
    join_all(attempts.map(async |(port, abuse)| {
        abuse.inflict(TcpStream::connect(port).await.unwrap(), port).await
    }))
    .await;
}

/// A compute's credentials get past the greeting, to each protocol's own parser.
async fn abuse_every_protocol(cluster: &Cluster) {
    let dialer = Credentials::of_writer(cluster, "shop").await.dialer;
    let calls = [control::PROTOCOL, log::PROTOCOL, pages::PROTOCOL, compute::PROTOCOL];
    for protocol in
        calls.into_iter().chain([log::WRITER_PROTOCOL, log::POLL_PROTOCOL, compute::SESSION])
    {
        let node = dialer.directory().nodes_of(protocol.role)[0];
        for abuse in [Abuse::Noise, Abuse::Flood(HUGE_LENGTH)] {
            abuse.inflict(dialer.dial(node, protocol).await.unwrap().stream, node.as_str()).await;
        }
    }
}

async fn assert_no_node_was_harmed(cluster: &Cluster) {
    for node in cluster.json("status").await["nodes"].as_array().unwrap() {
        assert_ne!(node["state"], "stopped", "{node}");
        assert!(!cluster.log_of(node["name"].as_str().unwrap()).contains("panicked"), "{node}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_port_hangs_up_on_abuse_while_commits_go_on() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table ticks ()").await;
    let abuse = async { tokio::join!(abuse_every_port(&cluster), abuse_every_protocol(&cluster)) };
    let commit = async {
        loop {
            session.execute("insert into ticks default values").await;
            sleep(DRIP_PAUSE).await;
        }
    };
    tokio::select!(_ = abuse => (), () = commit => ());

    assert_no_node_was_harmed(&cluster).await;
    let ticks = session.number("select count(*) from ticks").await;
    cluster.silt("branch create shop/fork").await;
    let fork = cluster.connect("shop/fork").await;
    assert_eq!(fork.number("select count(*) from ticks").await, ticks);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_port_with_tls_hangs_up_on_abuse() {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    cluster.silt("tenant create shop").await;
    cluster.silt("compute start shop/main").await;
    tokio::join!(abuse_every_port(&cluster), abuse_every_protocol(&cluster));
    assert_no_node_was_harmed(&cluster).await;
    cluster.silt("branch create shop/fork").await;
    cluster.silt("compute start shop/fork").await;
}

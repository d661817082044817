//! The same for the parts of Postgres's protocol that a driver's plain query does not reach.

use futures::future::join_all;
use silt_testkit::PATIENCE;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_postgres::config::Host;
use tokio_postgres::{Config, NoTls};

use super::{Freeze, READ};

#[derive(Clone)]
struct Case {
    name: &'static str,
    before_freeze: Vec<u8>,
    /// The type of a message that shows that Postgres has answered that.
    awaited: u8,
    after_thaw: Vec<u8>,
}

fn frame(kind: u8, body: impl AsRef<[u8]>) -> Vec<u8> {
    let body = body.as_ref();
    [&[kind], &(body.len() as u32 + 4).to_be_bytes()[..], body].concat()
}

pub fn query(sql: &str) -> Vec<u8> {
    frame(b'Q', format!("{sql}\0"))
}

fn parse(sql: &str) -> Vec<u8> {
    frame(b'P', format!("\0{sql}\0\0\0"))
}

fn cases() -> Vec<Case> {
    let case = |name, before: &[&[u8]], awaited, after: &[&[u8]]| Case {
        name,
        before_freeze: before.concat(),
        awaited,
        after_thaw: after.concat(),
    };
    let (bind, describe) = (&frame(b'B', [0; 8]), &frame(b'D', "S\0"));
    let (execute, one_row) = (&frame(b'E', [0; 5]), &frame(b'E', [0, 0, 0, 0, 1]));
    let (flush, sync) = (&frame(b'H', ""), &frame(b'S', ""));
    let (begin, read, prepare) = (&query("begin"), &query(READ), &parse(READ));
    let (head, tail) = read.split_at(8);
    let twice = &parse("table rows union all table rows");
    let cursor = &query("begin; declare c cursor for table rows");
    let nap = &query("select pg_sleep(0.01)");
    let copy_in = &query("begin; copy rows from stdin");
    vec![
        // As asyncpg prepares, which leaves a transaction open.
        case("execute after flush", &[prepare, flush], b'1', &[bind, execute, sync]),
        case("describe", &[prepare, sync], b'Z', &[describe, sync]),
        case("parse behind begin", &[read], b'Z', &[prepare, &parse("begin"), bind, execute, sync]),
        case("pipeline", &[read], b'Z', &[begin, read]),
        case("pipeline that ends bare", &[read], b'Z', &[read, read, begin]),
        case("pipeline that sleeps", &[nap], b'Z', &[read, nap]),
        case("request in pieces", &[read, head], b'Z', &[tail]),
        case("suspended portal", &[begin, twice, bind, one_row, sync], b's', &[one_row, sync]),
        case("fetch", &[cursor], b'Z', &[&query("fetch c")]),
        case("copy out", &[read], b'Z', &[&query("copy rows to stdout")]),
        case("copy in", &[copy_in, &frame(b'd', "5\n")], b'G', &[&frame(b'c', "")]),
        case("notice", &[read], b'Z', &[&query("drop table if exists newer")]),
        case("notify", &[read], b'Z', &[&query("notify news")]),
        // It comes last, or it would hear the rehearsal of the case above.
        case("listen", &[&query("listen news")], b'Z', &[]),
    ]
}

pub struct Client(pub TcpStream);

impl Client {
    pub async fn connect(config: &Config) -> Self {
        let Host::Tcp(gateway) = &config.get_hosts()[0] else { panic!("{config:?}") };
        let mut socket = TcpStream::connect((&gateway[..], config.get_ports()[0])).await.unwrap();
        // The driver only logs in.
        drop(config.connect_raw(&mut socket, NoTls).await.unwrap());
        Self(socket)
    }

    pub async fn send(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).await.unwrap();
    }

    /// A message's type and body, as text. `None` once the session has ended.
    async fn receive(&mut self) -> Option<String> {
        let kind = timeout(PATIENCE, self.0.read_u8()).await.expect("a message or the end").ok()?;
        let mut body = vec![0; self.0.read_u32().await.unwrap() as usize - 4];
        self.0.read_exact(&mut body).await.unwrap();
        Some(format!("{}{}", kind as char, String::from_utf8_lossy(&body)))
    }

    pub async fn skip_past(&mut self, start: &[u8]) {
        loop {
            let message = self.receive().await.unwrap();
            assert!(!message.starts_with('E'), "{message:?}");
            if message.as_bytes().starts_with(start) {
                return;
            }
        }
    }

    async fn begin(&mut self, case: &Case) {
        self.send(&case.before_freeze).await;
        self.skip_past(&[case.awaited]).await;
    }

    /// Returns all that comes before the session ends, but for what says nothing about the data.
    async fn finish(&mut self, case: &Case) -> Vec<(&'static str, String)> {
        self.send(&case.after_thaw).await;
        let mut data = Vec::new();
        while let Some(message) = self.receive().await {
            if !["Z", "CBEGIN\0", "ESFATAL\0"].iter().any(|start| message.starts_with(start)) {
                data.push((case.name, message));
            }
        }
        data
    }
}

#[tokio::test]
async fn no_message_with_data_leaves_a_deposed_compute() {
    assert_no_data_leaves(Freeze::prepare().await).await;
}

/// Its host relays nothing while it is paused, but then passes on all that Postgres has sent.
#[tokio::test]
async fn nor_does_one_leave_through_a_gateway_on_another_machine() {
    assert_no_data_leaves(Freeze::prepare_with(",host-seems-remote").await).await;
}

async fn assert_no_data_leaves(freeze: Freeze) {
    let cases = freeze.on_both_routes(&cases()).await;
    let mut clients = Vec::new();
    for (url, case) in &cases {
        let mut client = Client::connect(&url.parse().unwrap()).await;
        // A rehearsal fetches the pages, or it would wait for its host in any case.
        client.begin(case).await;
        client.send(&[case.after_thaw.clone(), query("rollback")].concat()).await;
        client.skip_past(b"CROLLBACK").await;
        client.skip_past(b"Z").await;
        client.begin(case).await;
        clients.push(client);
    }

    freeze.take_over().await;
    let answers = clients.iter_mut().zip(&cases).map(|(client, (_, case))| client.finish(case));
    let data = freeze.thaw(join_all(answers)).await.concat();
    assert!(data.is_empty(), "a deposed compute sent {data:?}");
}

//! Connections between real nodes, in plain text and over TLS.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use silt_base::{
    ComputeId, Error, ErrorKind, Generation, ImageId, Incarnation, Lineage, Lsn, Member,
    Membership, NodeName, PostgresVersion, Result, TenantId, TimelineId, TimelineSpec,
};
use silt_wire::security::ClusterSecrets;
use silt_wire::transport::read_message;
use silt_wire::{
    ComputeMode, Dialer, Directory, Node, NodeEntry, NodeOptions, Principal, Protocol, Role, Token,
};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[allow(dead_code, reason = "not all that `service!` makes is used here")]
mod echo {
    use super::*;

    silt_wire::service! {
        Protocol { role: Role::Acceptor, number: 0 };

        fn echo(bytes: Bytes, delay: Duration) -> Bytes;
        fn refuse() -> ();
    }
}

struct Echo;

impl echo::Service for Echo {
    async fn echo(&self, _: &Principal, bytes: Bytes, delay: Duration) -> Result<Bytes> {
        tokio::time::sleep(delay).await;
        Ok(bytes)
    }

    async fn refuse(&self, _: &Principal) -> Result<()> {
        Err(Error::not_kept("too old"))
    }
}

struct Fixture {
    secrets: ClusterSecrets,
    server: Node,
    use_tls: bool,
    _dir: TempDir,
}

impl Fixture {
    fn start(role: Role, use_tls: bool) -> Self {
        let (secrets, dir) = (ClusterSecrets::generate(&[]).unwrap(), TempDir::new().unwrap());
        let mut options = NodeOptions::on_loopback("server".parse().unwrap(), dir.path().into());
        options.plaintext = !use_tls;
        let server = Node::start(Role::Acceptor, options, secrets.of(role)).unwrap();
        let node = server.clone();
        tokio::spawn(
            async move { node.serve(|incoming| echo::serve(incoming, Arc::new(Echo))).await },
        );
        Self { secrets, server, use_tls, _dir: dir }
    }

    /// A dialer that believes `name` to be at the server's address.
    fn dialer(&self, name: NodeName) -> Dialer {
        let directory = Directory::default();
        let address = self.server.address().to_owned();
        directory.learn([(name, NodeEntry { role: Role::Acceptor, address })]);
        Dialer::new(directory, &self.secrets.of(Role::Gateway), self.use_tls).unwrap()
    }

    fn client(&self) -> echo::Client {
        echo::Client::new(&self.dialer(self.server.name()), self.server.name())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_find_their_calls_in_any_order_and_size() {
    for use_tls in [false, true] {
        let fixture = Fixture::start(Role::Acceptor, use_tls);
        let client = fixture.client();
        let calls = (0..200_u8).map(|number| {
            let client = client.clone();
            let size = if number % 20 == 0 { 6 << 20 } else { usize::from(number) };
            let bytes = Bytes::from(vec![number; size]);
            let delay = Duration::from_millis(u64::from(200 - number));
            tokio::spawn(async move { client.echo(bytes.clone(), delay).await.unwrap() == bytes })
        });
        for call in calls.collect::<Vec<_>>() {
            assert!(call.await.unwrap());
        }
        assert_eq!(client.refuse().await, Err(Error::not_kept("too old")));
    }
}

#[tokio::test]
async fn a_late_reply_is_not_taken_for_the_next_call() {
    let fixture = Fixture::start(Role::Acceptor, false);
    let (client, pause) = (fixture.client(), Duration::from_millis(300));
    let late = client.with_timeout(pause / 3).echo("late".into(), pause).await;
    assert_eq!(late.unwrap_err().kind(), ErrorKind::Unavailable);
    assert_eq!(client.echo("next".into(), pause * 2).await.unwrap(), "next");
}

#[tokio::test]
async fn only_this_clusters_nodes_are_let_in() {
    let fixture = Fixture::start(Role::Acceptor, true);
    let name = fixture.server.name();
    let foreign = ClusterSecrets::generate(&[]).unwrap().of(Role::Gateway).token().clone();
    let user = fixture
        .secrets
        .of(Role::Controller)
        .sign(&Principal::Api { id: silt_base::TokenId::FIRST, tenant: None });
    for token in [Token::from_text(""), foreign, user.unwrap()] {
        let client = echo::Client::new(&fixture.dialer(name).with_token(token), name);
        assert_eq!(client.refuse().await.unwrap_err().kind(), ErrorKind::Denied);
    }
    assert!(fixture.secrets.of(Role::Compute).sign(&Principal::Node(Role::Controller)).is_err());
}

#[tokio::test]
async fn a_node_cannot_pose_as_another() {
    let impostor = Fixture::start(Role::Compute, true);
    let refusal = impostor.client().refuse().await.unwrap_err();
    assert!(refusal.to_string().contains("certificate"), "{refusal}");

    let (fixture, former) = (Fixture::start(Role::Acceptor, false), "former".parse().unwrap());
    let refusal = echo::Client::new(&fixture.dialer(former), former).refuse().await.unwrap_err();
    assert!(refusal.to_string().contains("now belongs to server"), "{refusal}");
}

#[tokio::test]
async fn garbage_and_silence_are_cut_off_and_harm_nothing() {
    let fixture = Fixture::start(Role::Acceptor, false);
    for garbage in
        [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0xFF; 8], &[4, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3, 4], &[1]]
    {
        let mut socket = tokio::net::TcpStream::connect(fixture.server.address()).await.unwrap();
        socket.write_all(garbage).await.unwrap();
        let _ = socket.read_to_end(&mut Vec::new()).await;
    }
    assert_eq!(fixture.client().echo("ok".into(), Duration::ZERO).await.unwrap(), "ok");
}

#[tokio::test]
async fn a_stranger_may_not_send_a_long_greeting_but_a_deep_lineage_gets_in() {
    let fixture = Fixture::start(Role::Acceptor, false);
    let mut socket = tokio::net::TcpStream::connect(fixture.server.address()).await.unwrap();
    socket.write_u64_le(64 << 10).await.unwrap();
    let refusal = read_message::<Result<()>>(&mut socket).await.unwrap().unwrap_err();
    assert!(refusal.to_string().contains("too large"), "{refusal}");

    let node = "n".repeat(32).parse().unwrap();
    let members = vec![Member { node, incarnation: Incarnation::generate() }; 3];
    let successors = Some(members.clone());
    let membership = Some(Membership { generation: Generation(1), members, successors });
    let timeline = TimelineSpec { id: TimelineId::generate(), start: Lsn::MAX, membership };
    let (tenant, ancestors) = (TenantId::generate(), vec![timeline.clone(); 2000]);
    let lineage = Lineage {
        tenant,
        shard_count: 1,
        timeline,
        ancestors,
        image: ImageId(0),
        postgres: PostgresVersion::V15,
    };
    let compute = Principal::Compute {
        id: ComputeId::generate(),
        lineage: Arc::new(lineage),
        mode: ComputeMode::Writer,
        issued_at: SystemTime::now(),
    };
    let (name, foreign) = (fixture.server.name(), ClusterSecrets::generate(&[]).unwrap());
    for (signer, answer) in [(&fixture.secrets, ErrorKind::NotKept), (&foreign, ErrorKind::Denied)]
    {
        let token = signer.of(Role::Controller).sign(&compute).unwrap();
        let client = echo::Client::new(&fixture.dialer(name).with_token(token), name);
        assert_eq!(client.refuse().await.unwrap_err().kind(), answer);
    }
}

#[tokio::test]
async fn plain_text_stays_on_loopback() {
    let dir = TempDir::new().unwrap();
    let mut options = NodeOptions::on_loopback("open".parse().unwrap(), dir.path().into());
    options.listen = "0.0.0.0:0".parse().unwrap();
    let secrets = ClusterSecrets::generate(&[]).unwrap().of(Role::Acceptor);
    let refusal = Node::start(Role::Acceptor, options, secrets).err().unwrap();
    assert!(refusal.to_string().contains("without TLS"), "{refusal}");
}

#[tokio::test]
async fn a_spare_connection_needs_no_handshake_and_is_no_way_round_the_credentials() {
    for use_tls in [false, true] {
        let fixture = Fixture::start(Role::Acceptor, use_tls);
        let (server, name) = (fixture.server.address().to_owned(), fixture.server.name());
        // Relays to the server, and holds back every new connection while the gate is closed.
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (dialer, gate) = (fixture.dialer(name), Arc::new(tokio::sync::Semaphore::new(3)));
        let address = listener.local_addr().unwrap().to_string();
        dialer.directory().learn([(name, NodeEntry { role: Role::Acceptor, address })]);
        let passes = gate.clone();
        tokio::spawn(async move {
            while let Ok(pass) = passes.acquire().await {
                pass.forget();
                let mut near = listener.accept().await.unwrap().0;
                let mut far = tokio::net::TcpStream::connect(&server).await.unwrap();
                tokio::spawn(
                    async move { tokio::io::copy_bidirectional(&mut near, &mut far).await },
                );
            }
        });
        let call = async |dialer: &Dialer| {
            echo::Client::new(dialer, name).echo(Bytes::new(), Duration::ZERO).await.map(drop)
        };
        let until_spare = async || {
            while dialer.spare_count() == 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let forger = dialer.with_token(Token::from_text("forged")).with_spares();
        // Each round opens one connection or uses a spare, and orders a spare.
        assert_eq!(call(&dialer.with_spares()).await, Ok(()));
        until_spare().await;
        assert!(call(&forger).await.is_err());
        until_spare().await;
        assert_eq!(gate.available_permits(), 0);
        assert_eq!(call(&dialer.with_spares()).await, Ok(()), "the gate is closed");
        gate.add_permits(8);
        assert_eq!(call(&forger).await.unwrap_err().kind(), ErrorKind::Denied);
    }
}

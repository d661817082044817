//! A gateway, its backends and three acceptors, whose every message a test sends itself.

use std::sync::Arc;

use bytes::BufMut;
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use silt_api::PostgresUrl;
use silt_base::{ComputeId, Generation, Incarnation, Lsn, Member, Membership};
use silt_base::{TenantId, Term, TimelineId};
use silt_login::forwarding::{Answer, Ask};
use silt_login::messages::{Message, Opening, SaslStep, Startup, send, tag};
use silt_login::scram::SaltedPassword;
use silt_login::steps::challenge;
use silt_login::tls::ClientStream;
use silt_preload_protocol::Hold;
use silt_wire::Role;
use silt_wire::protocol::compute::{Admission, SessionName};
use silt_wire::security::ClusterSecrets;
use silt_wire::term_port::{
    Agreement, DATAGRAM_BYTES_MAX, Grants, Holder, Pass, PortKey, Question, Scope, Subject,
};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;

use crate::{Forwarder, Options};

const PASSWORD: &str = "pencil";
pub const WAL_END: u64 = 100;

pub fn message(tag: u8, body: &[u8]) -> Vec<u8> {
    Message { tag, body: body.to_vec().into() }.encode()
}

pub fn hold(commits_nothing: bool) -> Vec<u8> {
    Hold { wal_end: WAL_END, commits_nothing }.encode().to_vec()
}

pub fn ready() -> Vec<u8> {
    message(tag::READY, b"I")
}

fn greeting() -> Vec<u8> {
    [message(tag::AUTHENTICATION, &[0; 4]), ready()].concat()
}

#[derive(Clone, Copy, PartialEq)]
pub enum Gateway {
    Current,
    /// As of Silt 0.3.
    Older,
    /// It does not know the password, and accepts any.
    Impostor,
}

/// What has reached the gateway on a connection whose password it has checked.
pub enum Heard {
    Ask(Ask, ClientStream),
    OrdinarySession(Startup, ClientStream),
}

pub struct Stage {
    pub forwarder: Forwarder,
    pub acceptors: Vec<Acceptor>,
    /// Whether the host has one to give as a session begins.
    pub has_passes: bool,
    heard: UnboundedReceiver<Heard>,
    /// Takes a connection back that may bring another ask.
    idle: UnboundedSender<Heard>,
    grants: Grants,
    subject: Subject,
    _gateway: AbortOnDropHandle<()>,
}

/// The two ends of one session.
pub struct Ends {
    pub client: TcpStream,
    pub backend: ClientStream,
    pub has_pass: bool,
}

pub struct Acceptor {
    socket: UdpSocket,
    key: PortKey,
}

/// A question, and where it came from.
pub struct Asked {
    question: Question,
    pub from: std::net::SocketAddr,
}

impl Asked {
    /// "Yes", from an acceptor whose WAL ends at `end`.
    pub fn yes(&self, end: u64) -> Vec<u8> {
        let agreement = Agreement { end: Lsn(end), recovery_status: Default::default() };
        self.question.answer(Some(agreement)).unwrap()
    }
}

impl Acceptor {
    pub async fn next(&self) -> Asked {
        let mut datagram = [0; DATAGRAM_BYTES_MAX];
        let (length, from) = self.socket.recv_from(&mut datagram).await.unwrap();
        Asked { question: self.key.read(&datagram[..length]).unwrap(), from }
    }

    pub async fn send(&self, answer: &[u8], to: &Asked) {
        self.socket.send_to(answer, to.from).await.unwrap();
    }

    /// Says yes to every question, also to those that have come already.
    pub async fn agree_for_ever<Never>(&self) -> Never {
        loop {
            let asked = self.next().await;
            self.send(&asked.yes(WAL_END), &asked).await;
        }
    }
}

impl Stage {
    pub async fn new(gateway: Gateway, options: Options) -> Self {
        let (secrets, grants) = (ClusterSecrets::generate(&[]).unwrap(), Grants::default());
        let (mut acceptors, mut members) = (Vec::new(), Vec::new());
        for node in ["a", "b", "c"].map(|name| name.parse().unwrap()) {
            let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
            let (key, address) =
                (PortKey::new(&secrets.of(Role::Acceptor), node), socket.local_addr().unwrap());
            grants.insert(node, address.ip(), key.grant(address));
            acceptors.push(Acceptor { socket, key });
            members.push(Member { node, incarnation: Incarnation(0) });
        }
        let members = members.into_iter().collect();
        let membership =
            Arc::new(Membership { generation: Generation(1), members, successors: None });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("postgresql://app.t.b:{PASSWORD}@{}/db", listener.local_addr().unwrap());
        let (idle, heard) = unbounded_channel();
        let tell = idle.clone();
        let _gateway = AbortOnDropHandle::new(tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve(gateway, Either::Left(socket), tell.clone()));
            }
        }));
        let forwarder = Forwarder::start(&url, options).await.unwrap();
        let subject = Subject { term: Term(1), membership };
        Self { forwarder, acceptors, has_passes: true, heard, idle, grants, subject, _gateway }
    }

    fn pass(&self) -> Pass {
        let (compute, tenant, timeline) = (ComputeId(1), TenantId(1), TimelineId(1));
        let (subject, holder) = (self.subject.clone(), Holder::Session);
        self.grants.pass(Scope { compute, tenant, timeline, subject, holder }).unwrap()
    }

    /// Proves the forwarder's password, and returns the forwarder's verdict too.
    pub async fn log_in(&self, user: &str, password: Option<&str>) -> (TcpStream, Message) {
        let url = PostgresUrl::parse(self.forwarder.url()).unwrap();
        let mut client = TcpStream::connect(&url.gateways().unwrap()[0]).await.unwrap();
        client.set_nodelay(true).unwrap();
        let (password, mut startup) = (password.unwrap_or(url.password()), Startup::default());
        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        startup.set("user", user);
        let choice = Message::build(tag::PASSWORD, |body| {
            body.put_slice(b"SCRAM-SHA-256\0");
            body.put_u32(scram.message().len() as u32);
            body.put_slice(scram.message());
        });
        send(&mut client, &[startup.encode(), choice.encode()].concat()).await.unwrap();
        Message::read(&mut client).await.unwrap();
        scram.update(&Message::read(&mut client).await.unwrap().body[4..]).unwrap();
        send(&mut client, &message(tag::PASSWORD, scram.message())).await.unwrap();
        let verdict = Message::read(&mut client).await.unwrap();
        (client, verdict)
    }

    /// Also returns the packet that the backend would get, or that an older gateway has got.
    pub async fn connect_as(&mut self, user: &str) -> (Ends, Vec<u8>) {
        let mut heard = std::mem::replace(&mut self.heard, unbounded_channel().1);
        let admit = async {
            let (mut backend, packet, has_pass) = match heard.recv().await.unwrap() {
                Heard::Ask(Ask::Begin { startup, wants_pass }, mut backend) => {
                    let pass = (wants_pass && self.has_passes).then(|| self.pass());
                    let begun = Answer::Begun(Some(Admission { name: session_name(), pass }));
                    send(&mut backend, &begun.to_message().encode()).await.unwrap();
                    (backend, startup, wants_pass)
                }
                Heard::OrdinarySession(startup, backend) => (backend, startup.encode(), false),
                Heard::Ask(..) => panic!("it asks for a round"),
            };
            send(&mut backend, &greeting()).await.unwrap();
            (backend, packet, has_pass)
        };
        let ((mut client, _), (backend, packet, has_pass)) =
            tokio::join!(self.log_in(user, None), admit);
        self.heard = heard;
        while Message::read(&mut client).await.unwrap().tag != tag::READY {}
        (Ends { client, backend, has_pass }, packet)
    }

    pub async fn connect(&mut self) -> Ends {
        self.connect_as("app").await.0
    }

    /// Waits until the forwarder falls back on the host. Returns whether it wants more `Hold`s.
    pub async fn next_fallback(&mut self) -> (bool, ClientStream) {
        match self.heard.recv().await.unwrap() {
            Heard::Ask(Ask::Confirm { wants_holds, .. }, login) => (wants_holds, login),
            _ => panic!("it begins a session"),
        }
    }

    pub async fn answer(&self, mut login: ClientStream, answer: Answer) {
        send(&mut login, &answer.to_message().encode()).await.unwrap();
        tokio::spawn(hear_an_ask(login, self.idle.clone()));
    }

    pub fn confirmed(&self) -> Answer {
        Answer::Confirmed(Some(self.pass()))
    }
}

fn session_name() -> SessionName {
    SessionName { host: "compute".parse().unwrap(), compute: ComputeId(1), secret: 0, number: 0 }
}

async fn serve(
    gateway: Gateway,
    mut stream: ClientStream,
    tell: UnboundedSender<Heard>,
) -> Option<()> {
    let Opening::Startup(mut startup) = Opening::read(&mut stream).await.ok()? else { return None };
    if gateway == Gateway::Older {
        send(&mut stream, &startup.negotiate()?.encode()).await.ok()?;
    }
    let (exchange, proof) = challenge(&[0; 16], None, &mut stream).await.ok()?;
    let outcome = match gateway {
        Gateway::Impostor => format!("v={}=", "A".repeat(43)),
        _ => exchange.finish(&proof, &SaltedPassword::derive(PASSWORD, &[0; 16]))?,
    };
    send(&mut stream, &Message::sasl(SaslStep::Outcome, &outcome).encode()).await.ok()?;
    if gateway == Gateway::Older {
        return tell.send(Heard::OrdinarySession(startup, stream)).ok();
    }
    send(&mut stream, &greeting()).await.ok()?;
    hear_an_ask(stream, tell).await
}

async fn hear_an_ask(mut login: ClientStream, tell: UnboundedSender<Heard>) -> Option<()> {
    let ask = Ask::from_message(&Message::read(&mut login).await.ok()?).unwrap();
    tell.send(Heard::Ask(ask, login)).ok()
}

impl Ends {
    /// Returns once the backend has the request, by which time its round has been asked.
    pub async fn request(&mut self) {
        self.request_for("select").await;
    }

    pub async fn request_for(&mut self, sql: &str) {
        send(&mut self.client, &message(b'Q', format!("{sql}\0").as_bytes())).await.unwrap();
        assert_eq!(Message::read(&mut self.backend).await.unwrap().tag, b'Q');
    }

    pub async fn reply(&mut self, parts: &[Vec<u8>]) {
        send(&mut self.backend, &parts.concat()).await.unwrap();
    }

    /// The type of the client's next message, or the SQLSTATE of an error.
    pub async fn seen(&mut self) -> String {
        let seen = Message::read(&mut self.client).await.unwrap();
        let code = seen.field(b'C').filter(|_| seen.tag == tag::ERROR);
        code.map_or(char::from(seen.tag).to_string(), str::to_owned)
    }
}

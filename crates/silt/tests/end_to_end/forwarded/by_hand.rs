//! A client that speaks a forwarder's protocol step by step, and never asks the acceptors.

use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use silt_login::forwarding::{Answer, Ask, EXTENSION};
use silt_login::messages::{Message, tag};
use silt_preload_protocol::Hold;
use silt_testkit::{PATIENCE, eventually};
use silt_wire::protocol::compute::{Admission, SessionName};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_postgres::Config;
use tokio_postgres::config::Host;

pub struct ByHand {
    socket: TcpStream,
    database: String,
}

/// All that comes up to a `ReadyForQuery`.
#[derive(Debug, Default)]
pub struct Reply {
    pub holds: Vec<Hold>,
    /// The first column of each row.
    pub values: Vec<String>,
}

impl ByHand {
    /// Returns an idle login.
    pub async fn log_in(url: &str) -> Self {
        let config: Config = url.parse().unwrap();
        let Host::Tcp(gateway) = &config.get_hosts()[0] else { panic!("{config:?}") };
        let socket = TcpStream::connect((&gateway[..], config.get_ports()[0])).await.unwrap();
        let mut this = Self { socket, database: config.get_dbname().unwrap().into() };
        this.send(&startup(&[("user", config.get_user().unwrap()), (EXTENSION, "1")])).await;
        assert_eq!(this.receive().await.unwrap().tag, tag::AUTHENTICATION);

        let password = config.get_password().unwrap();
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        let mut bytes = Default::default();
        frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut bytes).unwrap();
        this.send(&bytes.split()).await;
        scram.update(&this.receive().await.unwrap().body[4..]).unwrap();
        frontend::sasl_response(scram.message(), &mut bytes).unwrap();
        this.send(&bytes).await;
        scram.finish(&this.receive().await.unwrap().body[4..]).unwrap();
        this.reply().await.unwrap();
        this
    }

    /// Returns a session that takes `Hold`s. A host that has just started has no pass yet.
    pub async fn connect(url: &str) -> (Self, Admission) {
        eventually("a session gets a pass", async || {
            let mut this = Self::log_in(url).await;
            let admission = this.begin(&[("user", "app")], true).await.unwrap()?;
            Some((this, admission))
        })
        .await
    }

    /// `None` if the session has no pass.
    pub async fn begin(
        &mut self,
        parameters: &[(&str, &str)],
        wants_pass: bool,
    ) -> Result<Option<Admission>, String> {
        let startup = startup(&[&[("database", &self.database[..])], parameters].concat());
        let answer = self.ask(Ask::Begin { startup, wants_pass }).await?;
        let Answer::Begun(admission) = answer else { panic!("{answer:?}") };
        assert_eq!(self.reply().await?.holds, [], "the compute itself confirms a greeting");
        Ok(admission.filter(|it| it.pass.is_some()))
    }

    pub async fn confirm(&mut self, session: &SessionName, wants_holds: bool) -> Answer {
        self.ask(Ask::Confirm { session: session.clone(), wants_holds }).await.unwrap()
    }

    pub async fn query(&mut self, sql: &str) -> Result<Reply, String> {
        let mut bytes = Default::default();
        frontend::query(sql, &mut bytes).unwrap();
        self.send(&bytes).await;
        self.reply().await
    }

    async fn ask(&mut self, ask: Ask) -> Result<Answer, String> {
        self.send(&ask.to_message().encode()).await;
        loop {
            match Answer::from_message(&self.receive().await?).unwrap() {
                Answer::Waiting => {}
                answer => return Ok(answer),
            }
        }
    }

    async fn reply(&mut self) -> Result<Reply, String> {
        let mut reply = Reply::default();
        loop {
            let Message { tag, body } = self.receive().await?;
            match tag {
                tag::READY => return Ok(reply),
                Hold::TAG => reply.holds.push(Hold::decode(&body).unwrap()),
                b'D' => reply.values.push(String::from_utf8_lossy(&body[6..]).into()),
                _ => {}
            }
        }
    }

    /// A broken connection shows at the next read.
    async fn send(&mut self, bytes: &[u8]) {
        self.socket.write_all(bytes).await.ok();
    }

    /// Fails with the text of an error, or at the end of the connection.
    async fn receive(&mut self) -> Result<Message, String> {
        let message = timeout(PATIENCE, Message::read_up_to(&mut self.socket, 1 << 20)).await;
        match message.expect("a message or the end").map_err(|error| error.to_string())? {
            Message { tag: tag::ERROR, body } => Err(String::from_utf8_lossy(&body).into()),
            message => Ok(message),
        }
    }
}

fn startup(parameters: &[(&str, &str)]) -> Vec<u8> {
    let mut bytes = Default::default();
    frontend::startup_message(parameters.iter().copied(), &mut bytes).unwrap();
    bytes.into()
}

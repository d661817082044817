//! One login to a gateway.

use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use postgres_protocol::authentication::sasl::{
    ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256,
};
use silt_base::{Error, Result};
use silt_login::forwarding::{Answer, Ask, EXTENSION};
use silt_login::messages::{Message, SaslStep, Startup, malformed, send, tag};
use silt_wire::protocol::control::Login;
use tokio::time::timeout;

use super::gateways::{GatewayId, Gateways};
use super::{Refusal, Stream, tls};

/// A gateway gives a login no longer.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);

/// What the branch's URL holds.
#[derive(Clone)]
pub struct Credentials {
    pub login: Login,
    pub password: String,
}

/// A connection on which the password's proof has been sent.
///
/// The gateway's verdict is read only when the connection is used. So the first ask can follow the
/// proof at once, and a spare needs no task that watches it.
pub struct Connection {
    stream: Stream,
    pub gateway: GatewayId,
    pub opened: Instant,
    /// Until the gateway has proven that it knows the password too.
    scram: Option<ScramSha256>,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// The gateway knows no forwarders, and begins a session for the first packet.
    Ordinary,
    OnDemand,
    /// Its verdict may be minutes old, so a refusal in it is not final.
    Spare,
}

impl Credentials {
    /// The role in a client's user name, which may also be in the form that gateways take.
    pub fn role_in<'a>(&self, user: &'a str) -> &'a str {
        user.strip_suffix(&self.user_for("")).unwrap_or(user)
    }

    fn user_for(&self, role: &str) -> String {
        Login { role: role.to_owned(), ..self.login.clone() }.to_string()
    }

    /// Without the `client`'s packet, this fails at a gateway that would begin a session at once.
    pub async fn log_in(
        &self,
        gateways: &Gateways,
        gateway: GatewayId,
        client: Option<&Startup>,
    ) -> Result<Connection, Refusal> {
        let log_in = async {
            let (opened, mut stream) = (Instant::now(), gateways.connect(gateway).await?);
            let (mechanism, binding) = match tls::channel_binding(&stream)? {
                Some(hash) => (SCRAM_SHA_256_PLUS, ChannelBinding::tls_server_end_point(hash)),
                None => (SCRAM_SHA_256, ChannelBinding::unsupported()),
            };
            let scram = ScramSha256::new(self.password.as_bytes(), binding);
            // The gateway's offer is known, so the choice does not wait for it.
            let choice = Message::build(tag::PASSWORD, |body| {
                body.put_slice(format!("{mechanism}\0").as_bytes());
                body.put_u32(scram.message().len() as u32);
                body.put_slice(scram.message());
            });
            send(&mut stream, &[self.first_packet(client)?, choice.encode()].concat()).await?;

            let mut offer = read(&mut stream).await?;
            let is_older = offer.tag == tag::NEGOTIATE_VERSION;
            gateways.note_release(gateway, is_older);
            if is_older {
                client.ok_or_else(|| Error::unavailable("the gateway is of an older release"))?;
                offer = read(&mut stream).await?;
            }
            sasl_body(offer, SaslStep::Offer)?;
            let challenge = sasl_body(read(&mut stream).await?, SaslStep::Challenge)?;
            let scram = answer_challenge(scram, challenge).await?;
            let proof = Message::build(tag::PASSWORD, |body| body.put_slice(scram.message()));
            send(&mut stream, &proof.encode()).await?;
            let kind = if is_older { Kind::Ordinary } else { Kind::OnDemand };
            Ok(Connection { stream, gateway, opened, scram: Some(scram), kind })
        };
        let late = |_| Error::unavailable("no gateway answered the login in time");
        timeout(LOGIN_TIMEOUT, log_in).await.map_err(late)?
    }

    fn first_packet(&self, client: Option<&Startup>) -> Result<Vec<u8>> {
        let mut packet = client.cloned().unwrap_or_default();
        let role = client.map_or(Ok(self.login.role.as_str()), |it| it.get("user"))?;
        if role.contains('.') {
            let branch = self.user_for("")[1..].replacen('.', "/", 1);
            let option = format!(" -c silt.branch={branch}");
            packet.set("options", [packet.bytes("options"), option.as_bytes()].concat());
        } else {
            packet.set("user", self.user_for(role));
        }
        packet.set(EXTENSION, "1");
        Ok(packet.encode())
    }
}

/// Salting the password takes long enough to delay other clients.
async fn answer_challenge(mut scram: ScramSha256, challenge: Bytes) -> Result<ScramSha256> {
    let salted = tokio::task::spawn_blocking(move || scram.update(&challenge).map(|()| scram));
    salted.await.map_err(Error::internal)?.map_err(Error::invalid)
}

impl Connection {
    pub fn is_ordinary(&self) -> bool {
        self.kind == Kind::Ordinary
    }

    pub fn into_spare(self) -> Self {
        Self { kind: Kind::Spare, ..self }
    }

    pub fn into_stream(self) -> Stream {
        assert!(self.scram.is_none(), "the gateway has not proven itself");
        self.stream
    }

    /// Sends `ask`, without waiting for the end of the login.
    pub async fn ask(&mut self, ask: &Ask, on_waiting: impl Fn()) -> Result<Answer, Refusal> {
        let sent = send(&mut self.stream, &ask.to_message().encode()).await;
        // A gateway that has hung up has said why.
        self.finish().await?;
        loop {
            let answer = read(&mut self.stream).await?;
            match sent.clone().and(Answer::from_message(&answer))? {
                Answer::Waiting => on_waiting(),
                answer => return Ok(answer),
            }
        }
    }

    /// Reads the rest of the login, unless that has been done.
    pub async fn finish(&mut self) -> Result<(), Refusal> {
        let Some(mut scram) = self.scram.take() else { return Ok(()) };
        let outcome = read(&mut self.stream).await.map_err(|refusal| match self.kind {
            Kind::Spare => Error::unavailable(refusal).into(),
            _ => refusal,
        })?;
        scram.finish(&sasl_body(outcome, SaslStep::Outcome)?).map_err(|_| {
            Error::denied("the server at the gateway's address does not know the branch's password")
        })?;
        while !self.is_ordinary() && read(&mut self.stream).await?.tag != tag::READY {}
        Ok(())
    }
}

async fn read(stream: &mut Stream) -> Result<Message, Refusal> {
    let message = Message::read(stream).await?;
    if message.tag == tag::ERROR { Err(Refusal::Sent(message)) } else { Ok(message) }
}

fn sasl_body(Message { tag, mut body }: Message, step: SaslStep) -> Result<Bytes> {
    let is_expected = tag == tag::AUTHENTICATION && body.try_get_u32() == Ok(step as u32);
    is_expected.then_some(body).ok_or_else(malformed)
}

//! The first message of a connection, and how a server answers it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_base::{Error, NodeName, Result};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use super::frame::{decode, read_within};
use super::handshake::limit_silence;
use super::lanes::socket_of;
use super::versions::warn_of_mismatch;
use super::{
    Stream, Version, Versions, connection_failed, keep_alive, read_message, spares, write_message,
};
use crate::security::Stranger;
use crate::{Principal, Role, Secrets, Token};

const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// The most that a client may send before it has shown a token.
pub(super) const STRANGER_BYTES_MAX: usize = 8 << 10;

/// What a connection is for. One port serves all the protocols of a role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Protocol {
    /// The role that serves it.
    pub role: Role,
    /// Tells apart the protocols of that role.
    pub number: u8,
}

/// It is read before a version is agreed, so its layout never changes, and neither does that of its
/// answer, a `Result<Version>`. Bytes after its last field are ignored.
#[derive(Serialize, Deserialize)]
pub(crate) struct Greeting {
    /// Every release begins its greeting with this, so any two can tell why they cannot talk.
    pub newest: Version,
    pub protocol: Protocol,
    /// Whom the client believes it has reached, since an address can pass to another node.
    pub expected: Option<NodeName>,
    pub token: Token,
    pub sequel: Sequel,
    pub oldest: Version,
}

/// What follows a greeting. If anything does, the greeting's token is that of the client's node.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sequel {
    Nothing,
    /// A long token, at once.
    Token,
    /// The connection is a spare. When it is put to use, a second greeting names its protocol and
    /// its credentials. That one gets no answer, and a refusal only closes the connection. The
    /// version stays as it was agreed.
    Greeting,
}

/// A connection from a node or compute of this cluster. What it may do is up to its handler.
pub struct Incoming {
    pub protocol: Protocol,
    pub principal: Principal,
    pub version: Version,
    pub stream: Stream,
}

/// The server's side of the handshake.
pub(crate) struct Greeter {
    pub name: NodeName,
    pub role: Role,
    pub secrets: Secrets,
    pub tls: Option<TlsAcceptor>,
    pub versions: Versions,
}

impl Greeter {
    /// The client counts as a `stranger` until it has shown a token.
    pub async fn accept(&self, socket: TcpStream, stranger: Stranger) -> Result<Incoming> {
        let greeted = stranger.during(timeout(GREETING_TIMEOUT, self.greet(socket))).await?;
        let (mut incoming, sequel) =
            greeted.map_err(|_| connection_failed("the greeting took too long"))??;
        if sequel == Sequel::Greeting {
            let second = timeout(spares::KEPT_FOR, read_message(&mut incoming.stream)).await;
            let second = second.map_err(|_| connection_failed("a spare was never used"))??;
            (incoming.protocol, incoming.principal) = self.admit(&second)?;
        }
        limit_silence(socket_of(&incoming.stream), incoming.protocol).map_err(connection_failed)?;
        Ok(incoming)
    }

    async fn greet(&self, socket: TcpStream) -> Result<(Incoming, Sequel)> {
        keep_alive(&socket).map_err(connection_failed)?;
        let mut stream = match &self.tls {
            None => Either::Left(socket),
            Some(tls) => {
                Either::Right(Box::new(tls.accept(socket).await.map_err(connection_failed)?.into()))
            }
        };
        let admitted = self.hear(&mut stream).await;
        write_message(&mut stream, &admitted.as_ref().map(|(version, ..)| version)).await?;
        let (version, protocol, principal, sequel) = admitted?;
        Ok((Incoming { protocol, principal, version, stream }, sequel))
    }

    async fn hear(&self, stream: &mut Stream) -> Result<(Version, Protocol, Principal, Sequel)> {
        let bytes = read_within(stream, STRANGER_BYTES_MAX).await?;
        // Of a greeting that cannot be read whole, the first field may still say why.
        let (newest, greeting) = (decode(&bytes)?, decode::<Greeting>(&bytes));
        let oldest = greeting.as_ref().map_or(newest, |greeting| greeting.oldest);
        let version =
            self.versions.agree_with(Versions { newest, oldest }).inspect_err(|refusal| {
                let _ = socket_of(stream).peer_addr().map(|peer| warn_of_mismatch(peer, refusal));
            })?;
        let mut greeting = greeting?;
        if greeting.sequel == Sequel::Token {
            self.admit(&greeting)?;
            greeting.token = read_message(stream).await?;
        }
        let (protocol, principal) = self.admit(&greeting)?;
        // Servers limit a compute's connections only once they are in use.
        if greeting.sequel == Sequel::Greeting && !matches!(principal, Principal::Node(_)) {
            return Err(Error::denied("only a node may keep spare connections"));
        }
        Ok((version, protocol, principal, greeting.sequel))
    }

    fn admit(&self, greeting: &Greeting) -> Result<(Protocol, Principal)> {
        let principal = self.secrets.verify(&greeting.token)?;
        if !matches!(principal, Principal::Node(_) | Principal::Compute { .. }) {
            return Err(Error::denied("this port is only for the cluster's own nodes"));
        }
        if greeting.protocol.role != self.role || greeting.expected.is_some_and(|n| n != self.name)
        {
            return Err(Error::unavailable(format_args!(
                "its address now belongs to {}",
                self.name
            )));
        }
        Ok((greeting.protocol, principal))
    }
}

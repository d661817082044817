//! The steps of a login on a client's connection.

use std::time::Duration;

use silt_base::{Error, Result};
use silt_wire::security::Identity;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::messages::{Message, Opening, SaslStep, malformed, send, tag};
use crate::scram;
use crate::tls::{Client, ClientStream, Negotiation, begins_with_handshake};

const FAREWELL_TIMEOUT: Duration = Duration::from_secs(1);
/// Well within the `connect_timeout` of a URL.
const SIGN_OF_LIFE_INTERVAL: Duration = Duration::from_millis(500);

/// What a server that has a certificate demands of its clients.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tls {
    Required,
    Optional,
}

/// Answers the client's requests for encryption, and reads the packet that follows them.
pub async fn secure(
    identity: Option<&Identity>,
    mut socket: TcpStream,
    tls: Tls,
) -> Result<(Client, Result<Opening>)> {
    silt_wire::transport::keep_client_alive(&socket)?;
    // With `sslnegotiation=direct`, a client of Postgres 17 does not ask first.
    if let Some(identity) = identity
        && begins_with_handshake(&socket).await?
    {
        let mut client = Client::accept(identity, socket, Negotiation::Direct).await?;
        let opening = Opening::read(&mut client.stream).await;
        return Ok((client, opening));
    }
    let mut opening = Opening::read(&mut socket).await;
    if opening == Ok(Opening::Gss) {
        send(&mut socket, b"N").await?;
        opening = Opening::read(&mut socket).await;
    }
    let mut client = match (&opening, identity) {
        (Ok(Opening::Tls), Some(identity)) => {
            send(&mut socket, b"S").await?;
            Client::accept(identity, socket, Negotiation::Postgres).await?
        }
        (Ok(Opening::Tls), None) => {
            send(&mut socket, b"N").await?;
            Client::plain(socket)
        }
        (Ok(Opening::Startup(_)), Some(_)) if tls == Tls::Required => {
            let refusal = Error::denied("this gateway needs TLS: use sslmode=require or stricter");
            return Ok((Client::plain(socket), Err(refusal)));
        }
        _ => return Ok((Client::plain(socket), opening)),
    };
    let opening = Opening::read(&mut client.stream).await;
    Ok((client, opening))
}

/// Runs SCRAM up to the client's proof, which [`scram::Exchange::finish`] then checks.
pub async fn challenge(
    salt: &scram::Salt,
    binding: Option<&[u8]>,
    client: &mut ClientStream,
) -> Result<(scram::Exchange, String)> {
    let offer = format!("{}\0\0", scram::mechanisms(binding).join("\0"));
    let choice = ask(client, Message::sasl(SaslStep::Offer, &offer)).await?;
    // The mechanism's name ends in a zero, and a length precedes the client's first message.
    let parse = || {
        let (mechanism, rest) = choice.body.split_at(choice.body.iter().position(|&it| it == 0)?);
        let first = rest.get(1 + size_of::<u32>()..)?;
        str::from_utf8(mechanism).ok().zip(str::from_utf8(first).ok())
    };
    let (mechanism, first) = parse().ok_or_else(malformed)?;
    let exchange = scram::Exchange::begin(mechanism, first, binding, salt, &scram::new_nonce())?;
    let proof = ask(client, Message::sasl(SaslStep::Challenge, exchange.challenge())).await?;
    let proof = String::from_utf8_lossy(&proof.body).into_owned();
    exchange.check_binding(&proof)?;
    Ok((exchange, proof))
}

async fn ask(client: &mut ClientStream, question: Message) -> Result<Message> {
    send(client, &question.encode()).await?;
    let answer = Message::read(client).await?;
    if answer.tag == tag::PASSWORD { Ok(answer) } else { Err(malformed()) }
}

/// Sends `bytes` one by one while `work` is slow, and the rest once it is done.
///
/// Ruby's pg and older releases of psycopg 3 fail for good after a silence of `connect_timeout`, and
/// libpq accepts no other message at this point. `work` goes on if the client leaves, since its next
/// attempt needs the same wake.
///
/// PgBouncer drops a login once it has a message's header without the body. So with TLS these are
/// the bytes of one record, of which a client sees nothing until it is whole.
pub async fn send_during<T>(
    client: &mut TcpStream,
    mut bytes: &[u8],
    mut work: impl Future<Output = T> + Unpin,
) -> Result<T> {
    let mut sent = Ok(());
    let done = loop {
        if let Ok(done) = timeout(SIGN_OF_LIFE_INTERVAL, &mut work).await {
            break done;
        }
        if sent.is_ok()
            && let Some(byte) = bytes.split_off(..1)
        {
            sent = send(client, byte).await;
        }
    };
    sent?;
    send(client, bytes).await.map(|()| done)
}

/// Without TLS's `close_notify`, a client takes the end for a failure, even of a cancel that worked.
pub async fn hang_up(mut client: Client, last_words: &[u8]) {
    let farewell = async {
        client.stream.write_all(last_words).await?;
        client.stream.shutdown().await
    };
    let _ = timeout(FAREWELL_TIMEOUT, farewell).await;
}

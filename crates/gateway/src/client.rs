//! One client's connection, up to the start of its session.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Error, Result};
use silt_wire::Stream;
use silt_wire::protocol::compute::SessionRequest;
use silt_wire::security::{Handshake, Stranger};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::either::Either;

use crate::authentication::authenticate;
use crate::messages::{self, CancelKey, Message, Opening, Startup, malformed, send};
use crate::routing::Credential;
use crate::session::Attached;
use crate::{Gateway, METRICS};

/// A client has this long to prove its password.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn serve(gateway: Arc<Gateway>, socket: TcpStream, stranger: Stranger) {
    let Ok(Some((client, credential, startup))) = stranger.during(log_in(&gateway, socket)).await
    else {
        return;
    };
    match Attached::start(&gateway, &client, &credential, &startup).await {
        Ok(session) => tokio::select! {
            () = session.run(client) => {}
            never = gateway.router.keep_confirmed(&credential.login) => match never {},
        },
        Err(error) => refuse(client, &error).await,
    }
}

/// `None` if the client was refused, or only came to cancel a query.
async fn log_in(gateway: &Gateway, socket: TcpStream) -> Option<(Stream, Credential, Startup)> {
    let (peer, deadline) = (socket.peer_addr().ok()?, Instant::now() + LOGIN_TIMEOUT);
    let (mut client, handshake, opening) =
        timeout_at(deadline, secure(gateway, socket)).await.ok()?.ok()?;
    let error = match opening {
        Ok(Opening::Startup(mut startup)) => {
            match timeout_at(
                deadline,
                authenticate(gateway, peer, &handshake, &mut client, &mut startup),
            )
            .await
            {
                Ok(Ok(credential)) => return Some((client, credential, startup)),
                Ok(Err(error)) => error,
                Err(_) => Error::denied("the login took too long"),
            }
        }
        Ok(Opening::Cancel(key)) => cancel(gateway, key).await.err()?,
        Ok(Opening::Tls | Opening::Gss) => malformed(),
        Err(error) => error,
    };
    refuse(client, &error).await;
    None
}

async fn refuse(mut client: Stream, error: &Error) {
    METRICS.refusals.inc();
    tracing::debug!(%error, "refused a client");
    let _ = timeout(FAREWELL_TIMEOUT, send(&mut client, &Message::refusal(error).encode())).await;
}

/// Answers the client's requests for encryption, and reads the packet that follows them.
async fn secure(
    gateway: &Gateway,
    mut socket: TcpStream,
) -> Result<(Stream, Handshake, Result<Opening>)> {
    silt_wire::transport::keep_alive(&socket)?;
    let mut opening = Opening::read(&mut socket).await;
    if opening == Ok(Opening::Gss) {
        send(&mut socket, b"N").await?;
        opening = Opening::read(&mut socket).await;
    }
    let plain = Handshake::default();
    let (mut client, handshake) = match (&opening, gateway.node.public_tls()) {
        (Ok(Opening::Tls), Some(tls)) => {
            send(&mut socket, b"S").await?;
            let (stream, handshake) = tls.accept(socket).await?;
            (Either::Right(Box::new(stream.into())), handshake)
        }
        (Ok(Opening::Tls), None) => {
            send(&mut socket, b"N").await?;
            (Either::Left(socket), plain)
        }
        (Ok(Opening::Startup(_)), Some(_)) => {
            let refusal = Error::denied("this gateway needs TLS: use sslmode=require or stricter");
            return Ok((Either::Left(socket), plain, Err(refusal)));
        }
        _ => return Ok((Either::Left(socket), plain, opening)),
    };
    let opening = Opening::read(&mut client).await;
    Ok((client, handshake, opening))
}

/// As with Postgres, the client learns nothing, but the connection stays until the request is done.
async fn cancel(gateway: &Gateway, key: CancelKey) -> Result<()> {
    if let Some(placement) = gateway.cancel_keys.find(key) {
        let request = SessionRequest { packet: messages::encode_cancel(key), ..Default::default() };
        let mut backend = gateway.router.open(placement, &request).await?.stream;
        let _ = timeout(LOGIN_TIMEOUT, backend.read_u8()).await;
    }
    Ok(())
}

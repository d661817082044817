//! One client's connection to the forwarder, up to the start of its session.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use silt_base::{Error, Result};
use silt_login::messages::{Message, Opening, SaslStep, Startup, malformed, send};
use silt_login::steps::{Tls, challenge, hang_up, secure, send_during};
use silt_login::tls::Client;
use silt_wire::security::Stranger;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::{State, relay};

/// A client has this long to prove its password.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
const PASSWORD_BYTES: usize = 16;

/// The same for every forwarder of a branch, so that an application's URL outlasts a restart.
///
/// It does not reveal the branch's. Once a forwarder has ended, any user of the machine can listen
/// on its port, and most drivers tell their password to a server that asks for it.
pub fn password_for(branch_password: &str) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA256, branch_password.as_bytes());
    hex::encode(&hmac::sign(&key, b"forwarder").as_ref()[..PASSWORD_BYTES])
}

/// A client that has proven the password.
struct Proven {
    client: Client,
    startup: Startup,
    /// SCRAM's last message, which has not been sent yet.
    reply: Vec<u8>,
}

enum Arrival {
    Session(Proven),
    Cancel(Client, Option<u64>),
    Refused(Client, Error),
}

pub async fn serve(state: Arc<State>, socket: TcpStream, stranger: Stranger) {
    let arrival = stranger.during(timeout(LOGIN_TIMEOUT, arrive(&state, socket))).await;
    match arrival {
        // A client that has gone needs no message.
        Ok(Ok(Ok(Arrival::Session(proven)))) => drop(run_session(&state, proven).await),
        Ok(Ok(Ok(Arrival::Cancel(client, key)))) => {
            state.cancels.deliver(&state.upstream, key).await;
            hang_up(client, &[]).await;
        }
        Ok(Ok(Ok(Arrival::Refused(client, error)))) => {
            hang_up(client, &Message::refusal(&error).encode()).await;
        }
        _ => {}
    }
}

async fn arrive(state: &State, socket: TcpStream) -> Result<Arrival> {
    // What the cluster encrypts must not cross another network in plain text.
    let is_local = socket.peer_addr()?.ip().to_canonical().is_loopback();
    let tls = if state.upstream.uses_tls() && !is_local { Tls::Required } else { Tls::Optional };
    let (mut client, opening) = secure(Some(&state.identity), socket, tls).await?;
    Ok(match opening {
        Ok(Opening::Startup(mut startup)) => {
            match authenticate(state, &mut client, &mut startup).await {
                Ok(reply) => Arrival::Session(Proven { client, startup, reply }),
                Err(error) => Arrival::Refused(client, error),
            }
        }
        Ok(Opening::Cancel(key)) => Arrival::Cancel(client, key),
        Ok(Opening::Tls | Opening::Gss) => Arrival::Refused(client, malformed()),
        Err(error) => Arrival::Refused(client, error),
    })
}

/// Runs SCRAM, and returns its last message.
async fn authenticate(
    state: &State,
    client: &mut Client,
    startup: &mut Startup,
) -> Result<Vec<u8>> {
    if let Some(fallback) = startup.negotiate() {
        send(&mut client.stream, &fallback.encode()).await?;
    }
    let binding = client.tls_info().map(|_| state.identity.channel_binding());
    let (exchange, proof) = challenge(&state.salt, binding, &mut client.stream).await?;
    let outcome = exchange.finish(&proof, &state.password.clone().await?).ok_or_else(|| {
        Error::denied(
            "password authentication failed: a forwarder takes the password of its own URL",
        )
    })?;
    Ok(Message::sasl(SaslStep::Outcome, &outcome).encode())
}

async fn run_session(state: &State, Proven { mut client, startup, reply }: Proven) -> Result<()> {
    let reply = client.encrypt(&reply)?;
    let wants_pass = state.upstream.has_rounds() && state.counters.may_reach_term_ports();
    let begin = pin!(state.upstream.begin(startup, wants_pass));
    match send_during(client.socket(), &reply, begin).await? {
        Ok(session) => {
            let _key = state.cancels.register(session.greeting.cancel_key, session.gateway);
            state.counters.note_session(&session, wants_pass);
            let (upstream, counters) = (state.upstream.clone(), state.counters.clone());
            let relay = relay::run(client, session, upstream, counters, state.skips_rounds);
            state.lanes.run(relay).await
        }
        Err(refusal) => {
            hang_up(client, &refusal.into_message().encode()).await;
            Ok(())
        }
    }
}

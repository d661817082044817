//! Has a client prove a password: the branch's, or its role's own. No compute is woken before that.

use std::net::SocketAddr;

use silt_base::{Error, Result};
use silt_wire::Stream;
use silt_wire::protocol::control::Login;
use silt_wire::security::{Handshake, Salting, Verifier, fail_login};
use tokio::time::Instant;

use crate::messages::{Message, SaslStep, Startup, malformed, send, tag};
use crate::own_passwords::OwnPassword;
use crate::routing::Credential;
use crate::{Gateway, naming, scram};

const LOGGED_NAME_LENGTH_MAX: usize = 300;
/// A database's owner can set its search path, and so put functions of its own before the built-in
/// ones in an operator's session. This outranks that, and the operator's own options outrank this.
const ADMIN_OPTIONS: &str = r#"-c search_path="$user",\ public"#;

/// A client's answer to a challenge.
struct Proof {
    exchange: scram::Exchange,
    message: String,
    salting: Salting,
    presented_at: Instant,
}

/// Runs SCRAM, and rewrites `startup` for the backend.
pub async fn authenticate(
    gateway: &Gateway,
    peer: SocketAddr,
    handshake: &Handshake,
    client: &mut Stream,
    startup: &mut Startup,
) -> Result<Credential> {
    let [user, options] = ["user", "options"].map(|name| startup.get(name).unwrap_or_default());
    let (login, is_plain) = naming::login_of(user, options, handshake.server_name.as_deref())?;
    if login.role == Login::ADMIN_ROLE {
        startup.set("options", &format!("{ADMIN_OPTIONS} {options}"));
    }
    startup.set("user", &login.role);
    if let Some(fallback) = startup.negotiate() {
        send(client, &fallback.encode()).await?;
    }
    // The logins of Silt's own URLs take only their own password, so they wait for no role's salt.
    let is_of_a_url = login.role == Login::ADMIN_ROLE
        || login.at.is_some()
        || login.role == Login::OWNER_ROLE && !is_plain;
    let converse = async {
        let look_up = async {
            if is_of_a_url {
                OwnPassword::NONE
            } else {
                gateway.own_passwords.look_up(&login, peer.ip()).await
            }
        };
        let (opening, own) = tokio::join!(open(client, handshake), look_up);
        let salting = match is_of_a_url {
            true => gateway.router.salting().clone(),
            false => gateway.own_passwords.salting(&login, own.verifier.as_ref()),
        };
        Ok::<_, Error>((challenge(client, opening?, salting).await?, own))
    };
    // The branch's password is fetched and salted while the client does its own salting.
    let (conversed, credential) = tokio::join!(converse, gateway.router.credential(&login));
    let (proof, own) = conversed?;
    let Some((credential, outcome)) =
        check(gateway, &proof, credential?, own.verifier.as_ref()).await
    else {
        // Neither the words nor the time of the refusal tell a stranger which branches exist.
        let who: String = login.to_string().chars().take(LOGGED_NAME_LENGTH_MAX).collect();
        fail_login(peer, &who, proof.presented_at).await;
        if !own.is_confirmed {
            return Err(Error::unavailable("the role's own password cannot be checked now"));
        }
        let Login { tenant, branch, .. } = &login;
        return Err(Error::denied(format_args!(
            "password authentication failed for {tenant}/{branch}, or there is no such branch"
        )));
    };
    if !is_of_a_url && own.is_confirmed {
        gateway.own_passwords.note_success(&login, peer.ip(), own.verifier);
    }
    send(client, &Message::sasl(SaslStep::Outcome, &outcome).encode()).await?;
    Ok(credential)
}

/// What the client has proven, and the server's own proof.
async fn check(
    gateway: &Gateway,
    proof: &Proof,
    credential: Option<Credential>,
    own: Option<&Verifier>,
) -> Option<(Credential, String)> {
    let mut credential = credential?;
    if let Some(own) = own
        && let Some(outcome) = proof.exchange.finish(&proof.message, own)
    {
        credential.own_password = Some(own.clone());
        return Some((credential, outcome));
    }
    loop {
        let verifier = credential.verifier_under(&proof.salting).await?;
        match proof.exchange.finish(&proof.message, &verifier) {
            Some(outcome) => return Some((credential, outcome)),
            // The client may have a newer password than the one remembered.
            None if credential.is_remembered => {
                credential =
                    gateway.router.confirmed_credential(&credential.login).await.ok()??;
            }
            None => return None,
        }
    }
}

async fn open(client: &mut Stream, handshake: &Handshake) -> Result<scram::Opening> {
    let end_point = handshake.end_point.as_deref();
    let choice = ask(client, Message::sasl(SaslStep::Offer, &scram::offer(end_point))).await?;
    // The mechanism's name ends in a zero, and a length precedes the client's first message.
    let parts = || {
        let mechanism = choice.body.split(|&byte| byte == 0).next()?;
        let message = choice.body.get(mechanism.len() + 1 + size_of::<u32>()..)?;
        str::from_utf8(mechanism).ok().zip(str::from_utf8(message).ok())
    };
    let (mechanism, message) = parts().ok_or_else(malformed)?;
    scram::Opening::new(mechanism, message, end_point)
}

async fn challenge(
    client: &mut Stream,
    opening: scram::Opening,
    salting: Salting,
) -> Result<Proof> {
    let exchange = opening.answer(&salting, &scram::new_nonce())?;
    let answer = ask(client, Message::sasl(SaslStep::Challenge, exchange.challenge())).await?;
    let message = String::from_utf8_lossy(&answer.body).into_owned();
    Ok(Proof { exchange, message, salting, presented_at: Instant::now() })
}

async fn ask(client: &mut Stream, question: Message) -> Result<Message> {
    send(client, &question.encode()).await?;
    let answer = Message::read(client).await?;
    if answer.tag == tag::PASSWORD { Ok(answer) } else { Err(malformed()) }
}

//! Serves a forwarder from its login until its session begins, if one ever does.
//!
//! Such a login has no backend, and keeps no draining gateway open. Its password may be replaced
//! while it waits. It then opens nothing, because that ends the branch's computes, and a controller
//! checks the password again before it starts another.

use std::pin::pin;
use std::time::Duration;

use silt_base::{Error, ErrorKind, Result, waits};
use silt_login::forwarding::{Answer, Ask, BYTES_MAX, EXTENSION, TAG};
use silt_wire::Role;
use silt_wire::protocol::compute::{self, SessionName};
use silt_wire::protocol::control::Login;
use tokio::time::timeout;

use crate::client::{Authenticated, IDLE_LOGIN_MAX, refuse};
use crate::messages::{Message, Opening, Startup, malformed, send};
use crate::session::{Attached, take_place};
use crate::silent_hosts::HOST_SILENCE_MAX;
use crate::tls::Client;
use crate::{Gateway, addressing};

/// By then the gateway that carries the session has ended it.
const CONFIRM_TIMEOUT: Duration = HOST_SILENCE_MAX;
/// A forwarder tries the next gateway after a second without one.
const SIGN_OF_LIFE_INTERVAL: Duration = Duration::from_millis(200);

pub async fn serve(gateway: &Gateway, mut client: Client, mut who: Authenticated) {
    let begin = async {
        let idle = timeout(IDLE_LOGIN_MAX, until_begin(gateway, &mut client, &who)).await;
        let expired = |_| Error::unavailable("this login has expired: log in again");
        let Some((packet, wants_pass)) = idle.map_err(expired)?? else { return Ok(None) };
        let startup = adopt_startup(&mut who, &packet).await?;
        // Counted first, so that a drain either waits for this session or has refused it.
        let _counted = gateway.runs.note_client();
        if gateway.runs.is_closed() {
            return Err(Error::unavailable("this gateway is stopping"));
        }
        let run = gateway.runs.note_session(&who.credential.login);
        let attach =
            Attached::start(gateway, client.can_be_handed_over(), &who, startup, Some(wants_pass));
        let attach = waits::operation("forwarded_login", attach);
        let mut session = with_signs_of_life(gateway, &mut client, attach).await?;
        // The gateway says this, and not the backend, which runs the tenant's code.
        let begun = Answer::Begun(session.admission.take()).to_message();
        send(&mut client.stream, &begun.encode()).await.map(|()| Some((session, run)))
    };
    match begin.await {
        Ok(Some((session, _run))) => session.run(client, &who.credential.login).await,
        Ok(None) => {}
        Err(error) => refuse(client, &error).await,
    }
}

/// Keeps the forwarder from beginning the same session elsewhere while a wake is slow. A gateway that
/// reaches no controller stays silent, since another may do better.
async fn with_signs_of_life<T>(
    gateway: &Gateway,
    client: &mut Client,
    attach: impl Future<Output = Result<T>>,
) -> Result<T> {
    let mut attach = pin!(attach);
    loop {
        if let Ok(attached) = timeout(SIGN_OF_LIFE_INTERVAL, &mut attach).await {
            return attached;
        }
        if !gateway.node.controllers().are_all_unfit() {
            send(&mut client.stream, &Answer::Waiting.to_message().encode()).await?;
        }
    }
}

/// Answers the forwarder until it asks for a session. Returns the fields of that [`Ask::Begin`], or
/// `None` if it has hung up.
async fn until_begin(
    gateway: &Gateway,
    client: &mut Client,
    who: &Authenticated,
) -> Result<Option<(Vec<u8>, bool)>> {
    let _place = take_place(gateway, &who.credential.login)?;
    who.greet(client).await?;
    loop {
        let Ok(message) = Message::read_up_to(&mut client.stream, BYTES_MAX).await else {
            return Ok(None);
        };
        if message.tag != TAG {
            return Err(Error::invalid(format_args!(
                "{EXTENSION} is only for `silt run` and `silt proxy`: connect without it"
            )));
        }
        match Ask::from_message(&message)? {
            Ask::Begin { startup, wants_pass } => return Ok(Some((startup, wants_pass))),
            Ask::Confirm { session, wants_holds } => {
                let answer = confirm(gateway, session, wants_holds).await;
                send(&mut client.stream, &answer.to_message().encode()).await?;
            }
        }
    }
}

/// Parses the startup packet of the forwarder's client, and gives `who` the role that it names.
async fn adopt_startup(who: &mut Authenticated, mut packet: &[u8]) -> Result<Startup> {
    let Ok(Opening::Startup(mut startup)) = Opening::read(&mut packet).await else {
        return Err(malformed());
    };
    // The forwarder has told its client.
    startup.negotiate();
    let (login, role) = (&who.credential.login, startup.get("user")?);
    let options = String::from_utf8_lossy(startup.bytes("options"));
    if let Some(named) = addressing::login_in_options(&login.role, &options)
        && named? != *login
    {
        let Login { tenant, branch, .. } = login;
        return Err(Error::invalid(format_args!(
            "silt.branch names another branch than {tenant}/{branch}, which this URL opens"
        )));
    }
    // The branch's password opens every ordinary role, and the operator's opens only one.
    if login.role == Login::ADMIN_ROLE && role != Login::ADMIN_ROLE {
        return Err(Error::denied(format_args!("password authentication failed for {role:?}")));
    }
    who.role = role.into();
    who.credential.note_kept();
    Ok(startup)
}

/// The host checks the session's secret, so the forwarder can name no compute but its own.
async fn confirm(gateway: &Gateway, session: SessionName, wants_holds: bool) -> Answer {
    let dialer = gateway.node.dialer();
    if !dialer.directory().nodes_of(Role::Compute).contains(&session.host) {
        return Answer::Unconfirmed(format!("this gateway knows no host {}", session.host));
    }
    let host = compute::Client::new(dialer, session.host).with_timeout(CONFIRM_TIMEOUT);
    match host.confirm_session(session, wants_holds).await {
        Ok(pass) => Answer::Confirmed(pass),
        Err(error) if error.kind() == ErrorKind::NotFound => Answer::Over(error.to_string()),
        Err(error) => Answer::Unconfirmed(error.to_string()),
    }
}

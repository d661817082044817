//! A gateway's connection to one backend. `silt_wire::protocol::compute::SESSION` describes it.

use silt_base::{Error, Result};
use silt_wire::protocol::compute::SessionRequest;
use silt_wire::transport::handover::Inbox;
use silt_wire::transport::lanes::{self, Lanes};
use silt_wire::transport::{until_peer_vanishes, write_message};
use silt_wire::{Stream, channel};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;

use super::roster::Entry;
use crate::compute::Compute;
use crate::logins;
use crate::session::{Session, over};

/// A backend's process id, and then its secret.
type CancelKey = u64;

/// Answers the gateway, and returns when the session is over.
pub async fn attach(
    entry: &Entry,
    request: SessionRequest,
    mut gateway: Stream,
    lanes: &Lanes,
) -> Result<()> {
    let admitted = admit(entry, &request).await;
    let inbox = request.wants_ticket.then(Inbox::open).and_then(Result::ok);
    let ticket = inbox.as_ref().map(Inbox::ticket);
    write_message(&mut gateway, &admitted.as_ref().map(|_| ticket)).await?;
    let session = admitted?;

    let Some(inbox) = inbox else {
        let mut backend = session.connect()?;
        backend.write_all(&request.packet).await?;
        return lanes.run(relay(gateway, backend.into_std()?)).await;
    };
    let (keys, mut silence) = channel::<CancelKey, ()>(gateway);
    let client = tokio::select! {
        biased;
        handed = entry.closing.interrupt(inbox.receive()) => handed??,
        _ = silence.receive() => return Ok(()),
    };
    let report_key = move |key: Vec<u8>| {
        drop(key.first_chunk().map(|key| keys.send(&CancelKey::from_be_bytes(*key))));
    };
    let abandoned = async move { drop(silence.receive().await) };
    // A node that stops cancels this call. The backend's channel must outlast that: without it the
    // backend would crash Postgres before the asynchronous commits are saved.
    let run = tokio::spawn(session.run(client, request.packet, report_key, abandoned));
    run.await.map_err(Error::internal)
}

/// A session begins only after a quorum, asked after its request came, has confirmed the compute's
/// term. If Postgres is still starting, the quorum is asked meanwhile.
async fn admit(entry: &Entry, request: &SessionRequest) -> Result<Session> {
    let mut is_confirmed = false;
    let confirm_early = async {
        is_confirmed = entry.elected.wait().await.confirm().await.is_ok();
        std::future::pending().await
    };
    let compute = tokio::select! {
        biased;
        started = entry.started() => started.map_err(over)?,
        never = confirm_early => never,
    };
    let session = compute.sessions.admit_client()?;
    let confirm = async {
        match compute.wal.writer() {
            Some(writer) if is_confirmed => writer.check().map_err(over),
            _ => compute.wal.confirm().await.map_err(over),
        }
    };
    let checks = async {
        // A deposed compute's word on a role counts for nothing, so the term's refusal goes first.
        let (confirmed, role) = tokio::join!(confirm, check_role(&compute, request));
        confirmed.and(role)
    };
    tokio::select! {
        biased;
        checked = checks => checked.map(|()| session),
        reason = compute.sessions.closing.ended() => Err(over(reason)),
        outage = compute.wal.role.outage(compute.options.connect_patience) => Err(outage),
    }
}

async fn check_role(compute: &Compute, request: &SessionRequest) -> Result<()> {
    let Some(role) = &request.ordinary_role else { return Ok(()) };
    let present = logins::check_role(compute, role).await?;
    if request.own_password.is_some() && request.own_password != present {
        return Err(Error::denied(format_args!("the password of role {role:?} has changed")));
    }
    Ok(())
}

async fn relay(mut gateway: Stream, backend: std::os::unix::net::UnixStream) -> Result<()> {
    lanes::adopt(&mut gateway)?;
    let vanished = until_peer_vanishes(&gateway)?;
    tokio::select! {
        relayed = lanes::relay(gateway, UnixStream::from_std(backend)?) => Ok(relayed?),
        () = vanished => Err(Error::unavailable("its gateway's machine is silent")),
    }
}

//! Logs in the connections that Postgres makes to itself, as `dblink` and `postgres_fdw` do.
//!
//! They never leave the host. Each needs a password, the branch's or its role's own, or any role
//! could become any other.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Error, Result};
use silt_wire::protocol::control::Login;
use silt_wire::security::Salting;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use super::check_role;
use crate::compute::Compute;
use crate::loopbacks::Loopback;
use crate::session::farewell;
use crate::wal::Role;

const PACKET_BYTES_MAX: usize = 10_000;
const CANCEL_CODE: [u8; 4] = 80_877_102_u32.to_be_bytes();
const MAJOR_VERSION: [u8; 2] = 3_u16.to_be_bytes();
/// `AuthenticationCleartextPassword`.
const ASK_FOR_PASSWORD: &[u8] = b"R\0\0\0\x08\0\0\0\x03";
const REFUSAL_DELAY: Duration = Duration::from_millis(100);

/// Runs for as long as the compute does.
pub async fn serve_loopback(compute: Arc<Compute>) {
    loop {
        let Loopback { mut socket, is_local, place } = compute.requests.loopbacks.next().await;
        let this = compute.clone();
        compute.termination().spawn(async move {
            let packet = log_in(&this, &mut socket, is_local).await;
            match packet.and_then(|packet| Ok((packet, this.sessions.admit_client()?))) {
                Ok((packet, session)) => {
                    drop(place);
                    let Ok(socket) = socket.into_std() else { return };
                    session.run(socket.into(), packet, drop, std::future::pending()).await;
                }
                Err(error) => {
                    tokio::time::sleep(REFUSAL_DELAY).await;
                    let _ = socket.write_all(&farewell::for_refusal(&error)).await;
                }
            }
        });
    }
}

/// Returns the startup packet for the backend.
async fn log_in(compute: &Compute, socket: &mut UnixStream, is_local: bool) -> Result<Vec<u8>> {
    let body = read_body(socket).await?;
    if body.starts_with(&CANCEL_CODE) {
        return Ok(with_length(&body));
    }
    let (version, parameters) = body.split_at_checked(CANCEL_CODE.len()).ok_or_else(malformed)?;
    let words = Vec::from_iter(parameters.split(|&byte| byte == 0));
    let pairs = words.as_chunks::<2>().0.iter().take_while(|[name, _]| !name.is_empty());
    let (users, others): (Vec<&[&[u8]; 2]>, Vec<_>) = pairs.partition(|[name, _]| *name == b"user");
    let user = users.last().filter(|_| version.starts_with(&MAJOR_VERSION));
    let user = user.and_then(|[_, user]| str::from_utf8(user).ok()).ok_or_else(malformed)?;
    let role = role_of(compute, user, is_local)?;

    socket.write_all(ASK_FOR_PASSWORD).await?;
    socket.read_u8().await?;
    let password = read_body(socket).await?;
    check_password(compute, &role, password.strip_suffix(b"\0").unwrap_or_default()).await?;

    let words = others.into_iter().flatten().copied().chain([b"user", role.as_bytes(), b""]);
    let parameters = words.flat_map(|word| word.iter().chain(&[0]));
    Ok(with_length(&Vec::from_iter(version.iter().chain(parameters).copied())))
}

/// A connection that is meant for another server must never end up here.
fn role_of(compute: &Compute, user: &str, is_local: bool) -> Result<String> {
    match user.parse::<Login>() {
        Ok(login) if format!("{}/{}", login.tenant, login.branch) == compute.label => {
            let own =
                matches!(compute.wal.role, Role::Reader).then_some(compute.storage.started_at);
            if login.at == own {
                return Ok(login.role);
            }
        }
        Err(_) if is_local => return Ok(user.into()),
        _ => {}
    }
    Err(Error::denied(
        "a compute has no network, and can connect only to its own branch: give no host and port, \
         or the user name of the branch's URL",
    ))
}

async fn check_password(compute: &Compute, role: &str, password: &[u8]) -> Result<()> {
    let own = check_role(compute, role).await?.filter(|own| own.salting.is_cheap());
    let salting = own.as_ref().map_or(Salting::new(b"loopback"), |own| own.salting.clone());
    let (given, of_branch) = (password.to_vec(), compute.branch.password.0.clone());
    // Hashes are compared, so that the time taken tells nothing of a password.
    let is_right = tokio::task::spawn_blocking(move || {
        let given = salting.verifier_of(&given);
        own.as_ref() == Some(&given) || given == salting.verifier_of(of_branch.as_bytes())
    });
    match is_right.await.map_err(Error::internal)? {
        true => Ok(()),
        false => {
            Err(Error::denied(format_args!("password authentication failed for user {role:?}")))
        }
    }
}

async fn read_body(socket: &mut UnixStream) -> Result<Vec<u8>> {
    let length = (socket.read_u32().await? as usize).checked_sub(size_of::<u32>());
    let mut body = vec![0; length.filter(|&it| it <= PACKET_BYTES_MAX).ok_or_else(malformed)?];
    socket.read_exact(&mut body).await?;
    Ok(body)
}

fn with_length(body: &[u8]) -> Vec<u8> {
    [&((body.len() + size_of::<u32>()) as u32).to_be_bytes(), body].concat()
}

fn malformed() -> Error {
    Error::invalid("malformed message")
}

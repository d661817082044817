//! Starts a session on a Postgres backend, which trusts the gateway to have checked the client.

use bytes::Buf;
use silt_base::{Error, Result};
use silt_wire::Stream;
use tokio::io::{AsyncWriteExt, BufReader};

use crate::messages::{CancelKey, Message, Startup, malformed, send, tag};

const GREETING_BYTES_MAX: usize = 64 << 10;

/// All that a backend says up to its first readiness for a query, or its refusal.
#[derive(Default)]
pub struct Greeting {
    pub bytes: Vec<u8>,
    pub cancel_key: Option<CancelKey>,
    is_superuser: bool,
    is_refusal: bool,
}

pub async fn start(backend: &mut Stream, startup: &Startup) -> Result<Greeting> {
    send(backend, &startup.encode()).await?;
    let mut backend = BufReader::new(backend);
    let mut greeting = Greeting::default();
    while greeting.bytes.len() < GREETING_BYTES_MAX {
        let mut message = Message::read(&mut backend).await?;
        greeting.bytes.extend(message.encode());
        match message.tag {
            tag::CANCEL_KEY => greeting.cancel_key = message.body.try_get_u64().ok(),
            tag::PARAMETER_STATUS => greeting.is_superuser |= message.body == "is_superuser\0on\0",
            tag::READY | tag::ERROR => {
                greeting.is_refusal = message.tag == tag::ERROR;
                greeting.bytes.extend(backend.buffer());
                return Ok(greeting);
            }
            _ => {}
        }
    }
    Err(malformed())
}

/// Fails if `role` is a superuser, whom a branch's ordinary password must not open.
///
/// It takes a session of its own, because a client's options or a database's settings can make a
/// superuser's session start under another role.
pub async fn refuse_superuser(mut backend: Stream, role: &str, database: &str) -> Result<()> {
    let mut probe = Startup::default();
    probe.set("user", role);
    probe.set("database", database);
    probe.set("session_authorization", role);
    probe.set("role", "none");
    let greeting = start(&mut backend, &probe).await?;
    let _ = backend.write_all(&Message::build(tag::TERMINATE, |_| {}).encode()).await;
    if greeting.is_refusal {
        return Err(Error::denied(format_args!("role {role:?} cannot log in to {database:?}")));
    }
    if greeting.is_superuser {
        return Err(Error::denied(format_args!("{role:?} is a superuser: use `silt url --admin`")));
    }
    Ok(())
}

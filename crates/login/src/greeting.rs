//! Reads the start of a session that is relayed, for its cancel key.

use std::time::Duration;

use bytes::Buf;
use silt_base::{Error, Result};
use silt_wire::protocol::compute::CancelKey;
use tokio::io::{AsyncRead, BufReader};
use tokio::time::timeout;

use crate::messages::{Message, malformed, tag};

/// From 18 on, Postgres reports the whole search path.
const GREETING_BYTES_MAX: usize = 1 << 20;
/// Meanwhile the session has a place, even if its client has gone.
const GREETING_PATIENCE: Duration = Duration::from_secs(60);

/// All that a backend says up to its first readiness for a query, or its refusal.
#[derive(Default)]
pub struct Greeting {
    pub bytes: Vec<u8>,
    pub cancel_key: Option<CancelKey>,
}

pub async fn read_greeting(backend: impl AsyncRead + Unpin) -> Result<Greeting> {
    let greeting = timeout(GREETING_PATIENCE, read_until_ready(backend)).await;
    greeting.map_err(|_| Error::unavailable("Postgres did not begin the session in time"))?
}

async fn read_until_ready(backend: impl AsyncRead + Unpin) -> Result<Greeting> {
    let mut backend = BufReader::new(backend);
    let mut greeting = Greeting::default();
    while greeting.bytes.len() < GREETING_BYTES_MAX {
        let room = GREETING_BYTES_MAX - greeting.bytes.len();
        let mut message = Message::read_up_to(&mut backend, room).await?;
        greeting.bytes.extend(message.encode());
        match message.tag {
            tag::CANCEL_KEY => greeting.cancel_key = message.body.try_get_u64().ok(),
            tag::READY | tag::ERROR => {
                greeting.bytes.extend(backend.buffer());
                return Ok(greeting);
            }
            _ => {}
        }
    }
    Err(malformed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_greeting_may_report_a_long_setting_but_is_bounded() {
        for (length, passes) in [(100_000, true), (GREETING_BYTES_MAX, false)] {
            let setting = Message { tag: b'S', body: vec![b'x'; length].into() };
            let ready = Message { tag: tag::READY, body: "I".into() };
            let said = [setting.encode(), ready.encode()].concat();
            assert_eq!(read_greeting(&said[..]).await.is_ok_and(|it| it.bytes == said), passes);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_backend_that_says_nothing_is_given_up() {
        let (backend, _open) = tokio::io::duplex(1);
        let greeting = timeout(2 * GREETING_PATIENCE, read_greeting(backend)).await;
        assert!(greeting.expect("it waits for ever").is_err_and(|error| error.is_retryable()));
    }
}

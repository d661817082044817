//! What a forwarder and a gateway say to each other between a login and a session.
//!
//! A forwarder names [`EXTENSION`] in its startup packet. Once it has proven its password, the
//! gateway says that it is ready, but starts no backend, and answers [`Ask`]s one at a time. A gateway
//! of Silt 0.3 rejects the extension as Postgres would, and gives an ordinary session.
//!
//! The two may be of different releases, so the messages follow the rules of tagged encodings.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use silt_base::Result;
use silt_wire::protocol::compute::{Admission, SessionName};
use silt_wire::term_port::Pass;
use silt_wire::transport::Tagged;

use crate::messages::{Message, malformed};

/// The parameter of a forwarder's first packet. Its value is `1`.
pub const EXTENSION: &str = "_pq_.silt_forwarder";
/// The type of the messages in both directions. Postgres uses it in neither.
pub const TAG: u8 = b'^';
/// Enough for the longest startup packet, each byte of which may take two.
pub const BYTES_MAX: usize = 32 << 10;

/// From a forwarder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    /// Starts the connection's session. The user in `startup` is a role's plain name.
    Begin { startup: Vec<u8>, wants_pass: bool },
    /// Has the host of `session` ask a quorum. Unless the forwarder `wants_holds`, that session's
    /// backend waits for rounds of its own from now on.
    Confirm { session: SessionName, wants_holds: bool },
}

/// From a gateway, which may instead send a fatal error and hang up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// All that follows is the backend's. Without a pass, that has no `Hold` until one is asked for.
    Begun(Option<Admission>),
    /// A quorum that was asked after the [`Ask::Confirm`] has confirmed the compute's term.
    Confirmed(Option<Pass>),
    /// The compute is deposed or has ended, for this reason.
    Over(String),
    /// The host or its quorum has not answered, for this reason. A later attempt may succeed.
    Unconfirmed(String),
    /// The gateway is alive, and the compute is slow to start. Another answer follows.
    Waiting,
}

impl Ask {
    pub fn to_message(&self) -> Message {
        encode(self)
    }

    pub fn from_message(message: &Message) -> Result<Self> {
        decode(message)
    }
}

impl Answer {
    pub fn to_message(&self) -> Message {
        encode(self)
    }

    pub fn from_message(message: &Message) -> Result<Self> {
        decode(message)
    }
}

fn encode(value: impl Serialize) -> Message {
    let body = postcard::to_stdvec(&Tagged(value)).expect("these messages are plain data");
    Message { tag: TAG, body: body.into() }
}

fn decode<T: DeserializeOwned>(message: &Message) -> Result<T> {
    match postcard::from_bytes(&message.body) {
        Ok(Tagged(value)) if message.tag == TAG => Ok(value),
        _ => Err(malformed()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_startup_packet_fits_and_no_other_type_passes_for_an_ask() {
        let startup = vec![u8::MAX; 10_004];
        let message = Ask::Begin { startup: startup.clone(), wants_pass: true }.to_message();
        assert!(message.body.len() <= BYTES_MAX);
        let decoded = Ask::from_message(&message);
        assert!(matches!(decoded, Ok(Ask::Begin { startup: same, .. }) if same == startup));
        assert!(Ask::from_message(&Message { tag: b'Q', ..message }).is_err());
    }
}

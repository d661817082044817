//! Three layers, each built on the one before.
//!
//! 1. A [`Stream`] of bytes, opened by a [`Dialer`] and accepted as an [`Incoming`]. Both ends
//!    learn the [`Version`] on which they have agreed.
//! 2. A [`channel`] of ordered, checksummed messages.
//! 3. Calls with replies, declared with [`service!`](crate::service).

pub mod calls;
mod encoding;
mod frame;
mod greeting;
pub mod handover;
mod handshake;
pub mod lanes;
mod messages;
mod spares;
mod vanished;
mod versions;

pub use encoding::{Encoding, Tagged};
pub use frame::{read_message, write_message};
pub(crate) use greeting::Greeter;
#[cfg(test)]
pub(crate) use greeting::{Greeting, Sequel};
pub use greeting::{Incoming, Protocol};
pub use handshake::{Dialer, Outgoing, Stream, keep_alive, keep_client_alive};
pub(crate) use handshake::{Peer, is_local};
pub use messages::{Receiver, Sender, channel};
pub(crate) use vanished::tcp_info;
pub use vanished::until_peer_vanishes;
pub use versions::{Version, Versions};

fn connection_failed(error: impl std::fmt::Display) -> silt_base::Error {
    silt_base::Error::unavailable(format_args!("connection failed: {error}"))
}

#[cfg(test)]
mod tests;

//! Three layers, each built on the one before.
//!
//! 1. A [`Stream`] of bytes, opened by a [`Dialer`] and accepted as an [`Incoming`].
//! 2. A [`channel`] of ordered, checksummed messages.
//! 3. Calls with replies, declared with [`service!`](crate::service).

pub mod calls;
mod frame;
pub mod handover;
mod handshake;
pub mod lanes;
mod messages;
mod spares;
mod vanished;

pub use frame::{read_message, write_message};
pub use handshake::{Dialer, Incoming, Protocol, Stream, keep_alive};
pub(crate) use handshake::{Greeter, Peer, is_local};
pub use messages::{Receiver, Sender, channel};
pub use vanished::until_peer_vanishes;

fn connection_failed(error: impl std::fmt::Display) -> silt_base::Error {
    silt_base::Error::unavailable(format_args!("connection failed: {error}"))
}

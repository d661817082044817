//! Continues a TLS 1.3 session in another process than the one that made its handshake.
//!
//! A gateway extracts a session's [`Keys`], and a backend then reads and writes the client's socket
//! itself. The ciphers and the key derivation are rustls's. This crate adds only what rustls leaves
//! to whoever extracts keys: framing, sequence numbers, key updates and alerts (RFC 8446, sections
//! 4.6.3, 5 and 6). It does no I/O.

mod keys;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

pub use keys::{Keys, SecretLog};
pub use reader::{Closed, Reader};
pub use rustls::AlertDescription;
pub use writer::{Position, Writer};

/// The most data in one record.
pub const PLAINTEXT_BYTES_MAX: usize = 1 << 14;

/// The two forms of the `KeyUpdate` message: its type, its length and `request_update`.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_WITH_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];

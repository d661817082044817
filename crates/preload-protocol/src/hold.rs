//! What a backend sends a forwarder in place of waiting for a quorum itself.

use std::sync::atomic::AtomicU64;

/// What the backends of one compute need in order to send a [`Hold`].
#[derive(Default)]
#[repr(C)]
pub struct HoldState {
    /// From the host: the end of the WAL that it has taken in. It is stored before any acceptor gets
    /// that WAL.
    pub wal_end: AtomicU64,
    /// Only for the library: a time after which the compute itself has asked a quorum and been
    /// confirmed, or zero.
    pub confirmed_after: AtomicU64,
}

/// A message in Postgres's framing, of a type that Postgres never sends and no SQL can produce.
///
/// The forwarder removes it from the stream. It passes on nothing that follows until a quorum, which
/// it asked after the last bytes that it had sent, has confirmed the compute's term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    /// An acceptor that has WAL beyond this LSN does not count, since the compute's machine may have
    /// been resumed from a snapshot that lacks that WAL.
    pub wal_end: u64,
    /// Whether it is certain that the request has committed nothing up to its `ReadyForQuery`.
    pub commits_nothing: bool,
}

impl Hold {
    /// The message's type.
    pub const TAG: u8 = b'~';
    /// The length of the whole message, with its type.
    pub const BYTES: usize = 14;

    /// The whole message.
    pub fn encode(self) -> [u8; Self::BYTES] {
        let mut bytes = [Self::TAG; Self::BYTES];
        bytes[1..5].copy_from_slice(&(Self::BYTES as u32 - 1).to_be_bytes());
        bytes[5..13].copy_from_slice(&self.wal_end.to_be_bytes());
        bytes[13] = self.commits_nothing.into();
        bytes
    }

    /// Reads what follows the message's type and length. A later release may append fields.
    pub fn decode(body: &[u8]) -> Option<Self> {
        let (wal_end, rest) = body.split_first_chunk()?;
        Some(Self { wal_end: u64::from_be_bytes(*wal_end), commits_nothing: *rest.first()? == 1 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A forwarder may be of another release than the backend.
    #[test]
    fn a_hold_keeps_its_bytes() {
        let hold = Hold { wal_end: 0x0102, commits_nothing: true };
        assert_eq!(&hold.encode(), b"~\0\0\0\x0d\0\0\0\0\0\0\x01\x02\x01");
        assert_eq!(Hold::decode(&hold.encode()[5..]), Some(hold));
        assert_eq!(Hold::decode(&hold.encode()[5..13]), None);
    }
}

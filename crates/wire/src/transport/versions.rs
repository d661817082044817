//! Protocol versions. Each program speaks a range, and a connection uses the newest that both ends
//! speak, so a release can be rolled out node by node.

use std::fmt;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

/// Refused nodes try again many times a second.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Fixes the bytes of the [compact](super::Encoding::Compact) messages of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u32);

impl Version {
    /// From this one on, a host can admit a session for a forwarder.
    pub const FORWARDED_SESSIONS: Self = Self(13);
    /// From this one on, an acceptor takes compressed frames from a writer.
    pub const COMPRESSED_WAL: Self = Self(14);
}

/// All versions from `oldest` to `newest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    /// What this program speaks. Raise `newest` when a released compact message changes, and keep
    /// its old form for older connections. Raising `oldest` makes an upgrade stop the whole cluster.
    pub const SUPPORTED: Self = Self { oldest: Version(12), newest: Version(14) };

    /// The server's choice. A refusal is read at both ends, so it names them by their part.
    pub(super) fn agree_with(self, client: Self) -> Result<Version> {
        let version = self.newest.min(client.newest);
        if self.contains(version) && client.contains(version) {
            return Ok(version);
        }
        let older = if client.newest < self.oldest { "client" } else { "server" };
        Err(Error::invalid(format_args!(
            "no protocol version in common: the server speaks {self}, and the client {client}; \
             upgrade the {older}"
        )))
    }

    fn contains(self, version: Version) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(formatter, "version {}", self.newest.0),
            false => write!(formatter, "versions {} to {}", self.oldest.0, self.newest.0),
        }
    }
}

/// Tells the operator, since no retry ends such a refusal.
pub(super) fn warn_of_mismatch(peer: impl fmt::Display, refusal: &Error) {
    static WARNED_AT: Mutex<Option<Instant>> = Mutex::new(None);
    let mut warned_at = WARNED_AT.lock();
    if warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
        *warned_at = Some(Instant::now());
        tracing::warn!(%peer, %refusal, "cannot talk to a node of another release");
    }
}

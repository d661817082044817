//! A session's traffic secrets. No other session's keys, ticket or private key follows from them.

use std::fmt;
use std::sync::OnceLock;

use rustls::crypto::aws_lc_rs::cipher_suite;
use rustls::crypto::cipher::{AeadKey, Iv};
use rustls::crypto::tls13::{HkdfExpander, OkmBlock};
use rustls::{ConnectionTrafficSecrets, KeyLog, ServerConnection, Tls13CipherSuite};
use serde::{Deserialize, Serialize};

/// How often a client may have updated its keys while it logged in.
const EARLY_UPDATES_MAX: usize = 256;

/// All that is needed to continue one session as its server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    pub(crate) sending: Direction,
    pub(crate) receiving: Direction,
}

impl Keys {
    pub const ENCODED_BYTES_MAX: usize = 128;

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_slice(self, &mut [0; Self::ENCODED_BYTES_MAX]).expect("keys fit").to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let keys: Self = postcard::from_bytes(bytes).ok()?;
        let is_whole =
            |it: &Direction| it.secret.len() == it.suite().common.hash_provider.output_len();
        (is_whole(&keys.sending) && is_whole(&keys.receiving)).then_some(keys)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cipher {
    Aes128,
    Aes256,
    ChaCha20,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Direction {
    pub cipher: Cipher,
    pub secret: Vec<u8>,
    /// Of the next record.
    pub sequence: u64,
}

impl Direction {
    pub fn suite(&self) -> &'static Tls13CipherSuite {
        let suite = match self.cipher {
            Cipher::Aes128 => cipher_suite::TLS13_AES_128_GCM_SHA256,
            Cipher::Aes256 => cipher_suite::TLS13_AES_256_GCM_SHA384,
            Cipher::ChaCha20 => cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        };
        suite.tls13().expect("these are suites of TLS 1.3")
    }

    pub fn key_and_iv(&self) -> (AeadKey, Iv) {
        let expander = self.expander();
        let key = rustls::internal::derive_traffic_key(&*expander, self.suite().aead_alg);
        (key, rustls::internal::derive_traffic_iv(&*expander))
    }

    /// Moves on to the next secret (RFC 8446, section 7.2).
    pub fn update(&mut self) {
        /// The rest of `HkdfLabel`: a label and an empty context, each after its length.
        const LABEL: &[u8] = b"\x11tls13 traffic upd\x00";
        let length = (self.secret.len() as u16).to_be_bytes();
        let next = self.expander().expand_block(&[&length, LABEL]);
        self.secret.copy_from_slice(next.as_ref());
        self.sequence = 0;
    }

    fn expander(&self) -> Box<dyn HkdfExpander> {
        self.suite().hkdf_provider.expander_for_okm(&OkmBlock::new(&self.secret))
    }

    /// Follows key updates from the handshake's secret to the one that rustls was using.
    fn catch_up(
        first: &[u8],
        (sequence, current): (u64, ConnectionTrafficSecrets),
    ) -> Option<Self> {
        let (cipher, iv) = match current {
            ConnectionTrafficSecrets::Aes128Gcm { iv, .. } => (Cipher::Aes128, iv),
            ConnectionTrafficSecrets::Aes256Gcm { iv, .. } => (Cipher::Aes256, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { iv, .. } => (Cipher::ChaCha20, iv),
            _ => return None,
        };
        let mut direction = Self { cipher, secret: first.to_vec(), sequence };
        for _ in 0..=EARLY_UPDATES_MAX {
            if direction.key_and_iv().1.as_ref() == iv.as_ref() {
                return Some(Self { sequence, ..direction });
            }
            direction.update();
        }
        None
    }
}

/// The `key_log` of one connection. rustls extracts only the current keys, from which the next do
/// not follow, and its own means of updating them cannot leave the process.
#[derive(Default)]
pub struct SecretLog {
    client: OnceLock<Vec<u8>>,
    server: OnceLock<Vec<u8>>,
}

impl SecretLog {
    /// False for TLS 1.2.
    pub fn has_secrets(&self) -> bool {
        self.client.get().and(self.server.get()).is_some()
    }

    /// `connection` must allow extraction. Whatever it has received but not given out is lost.
    pub fn extract(&self, connection: ServerConnection) -> Option<Keys> {
        let current = connection.dangerous_extract_secrets().ok()?;
        Some(Keys {
            sending: Direction::catch_up(self.server.get()?, current.tx)?,
            receiving: Direction::catch_up(self.client.get()?, current.rx)?,
        })
    }
}

impl KeyLog for SecretLog {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        let place = match label {
            "CLIENT_TRAFFIC_SECRET_0" => &self.client,
            "SERVER_TRAFFIC_SECRET_0" => &self.server,
            _ => return,
        };
        assert!(place.set(secret.to_vec()).is_ok(), "two connections share a log of secrets");
    }
}

impl fmt::Debug for SecretLog {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("SecretLog").finish_non_exhaustive()
    }
}

impl fmt::Debug for Direction {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Direction").field("cipher", &self.cipher).finish_non_exhaustive()
    }
}

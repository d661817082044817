//! Turns data into records.

use rustls::crypto::cipher::{MessageEncrypter, OutboundPlainMessage};
use rustls::{AlertDescription, ContentType, ProtocolVersion};

use crate::keys::Direction;
use crate::{KEY_UPDATE, Keys, PLAINTEXT_BYTES_MAX};

/// Within what RFC 8446, section 5.5, allows AES-GCM.
pub(crate) const RECORDS_PER_KEY: u64 = 1 << 23;
/// Bounds the work that a [`Position`] from an untrusted process can cause, to about a millisecond.
const SKIPPED_UPDATES_MAX: u32 = 1024;

/// How far a [`Writer`] has come, in one word that processes can share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position(pub u64);

impl Position {
    /// Part of a record is unsent, so nothing can follow.
    pub const WITHIN_RECORD: Self = Self(u64::MAX);
}

pub struct Writer {
    direction: Direction,
    encrypter: Box<dyn MessageEncrypter>,
    updates: u32,
}

impl Writer {
    pub fn new(keys: &Keys) -> Self {
        Self::of(keys.sending.clone(), 0)
    }

    /// Takes over from another writer of these keys. That one must never send again, since two
    /// records would then share a nonce.
    pub fn resume(keys: &Keys, Position(word): Position) -> Option<Self> {
        let (updates, sequence) = ((word >> u32::BITS) as u32, u64::from(word as u32));
        (updates <= SKIPPED_UPDATES_MAX).then(|| {
            let mut direction = keys.sending.clone();
            (0..updates).for_each(|_| direction.update());
            Self::of(Direction { sequence, ..direction }, updates)
        })
    }

    fn of(direction: Direction, updates: u32) -> Self {
        let (key, iv) = direction.key_and_iv();
        let mut encrypter = direction.suite().aead_alg.encrypter(key, iv);
        // AWS-LC checks that sequence numbers rise, and takes the first that it sees for zero.
        if direction.sequence > 0 {
            drop(encrypt(&mut *encrypter, ContentType::ApplicationData, &[], 0));
        }
        Self { direction, encrypter, updates }
    }

    pub fn position(&self) -> Position {
        Position(u64::from(self.updates) << u32::BITS | self.direction.sequence)
    }

    /// One record, after a key update if the client has asked for one or the key is worn out.
    pub fn data(&mut self, data: &[u8], is_update_requested: bool) -> Vec<u8> {
        if !is_update_requested && self.direction.sequence < RECORDS_PER_KEY {
            return self.record(ContentType::ApplicationData, data);
        }
        let update = self.record(ContentType::Handshake, &KEY_UPDATE);
        self.direction.update();
        *self = Self::of(self.direction.clone(), self.updates.saturating_add(1));
        [update, self.record(ContentType::ApplicationData, data)].concat()
    }

    /// The session's last record.
    pub fn close(mut self, alert: AlertDescription) -> Vec<u8> {
        const WARNING: u8 = 1;
        const FATAL: u8 = 2;
        let level = if alert == AlertDescription::CloseNotify { WARNING } else { FATAL };
        self.record(ContentType::Alert, &[level, alert.into()])
    }

    pub(crate) fn record(&mut self, kind: ContentType, content: &[u8]) -> Vec<u8> {
        assert!(content.len() <= PLAINTEXT_BYTES_MAX);
        let record = encrypt(&mut *self.encrypter, kind, content, self.direction.sequence);
        self.direction.sequence += 1;
        record
    }
}

fn encrypt(
    encrypter: &mut dyn MessageEncrypter,
    kind: ContentType,
    content: &[u8],
    sequence: u64,
) -> Vec<u8> {
    let version = ProtocolVersion::TLSv1_3;
    let message = OutboundPlainMessage { typ: kind, version, payload: content.into() };
    encrypter.encrypt(message, sequence).expect("sequence numbers only rise").encode()
}

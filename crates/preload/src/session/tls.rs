//! Encrypts a session whose gateway has handed over its keys. Postgres sees only plain text.
//!
//! The host sends the closing alert, from the position that it finds in the session's slot once it
//! has cut the session off.

use std::collections::VecDeque;
use std::io::Read;
use std::os::fd::OwnedFd;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Release;

use rustix::io::{Errno, Result};
use silt_preload_protocol::SessionSlot;
use silt_tls_records::{Closed, Keys, PLAINTEXT_BYTES_MAX, Position, Reader, Writer};

use crate::link::lock;

/// Passes bytes on unchanged while it has no keys.
#[derive(Default)]
pub struct Tls(Mutex<Option<Connection>>);

struct Connection {
    slot: &'static SessionSlot,
    reader: Reader,
    unread: VecDeque<u8>,
    writer: Writer,
}

impl Tls {
    /// The host has written the keys, and nothing else, to `channel` before it handed that over.
    pub fn begin(&self, channel: &OwnedFd, slot: &'static SessionSlot) {
        let mut encoded = [0; Keys::ENCODED_BYTES_MAX];
        let length = rustix::io::read(channel, &mut encoded).unwrap_or(0);
        let keys = Keys::decode(&encoded[..length]).expect("the host sends whole keys");
        *lock(&self.0) = Some(Connection {
            slot,
            reader: Reader::new(&keys),
            unread: VecDeque::new(),
            writer: Writer::new(&keys),
        });
    }

    pub fn forget(&self) {
        *lock(&self.0) = None;
    }

    /// Fails with `AGAIN` only if no data is buffered. Postgres waits for the socket only after that.
    pub fn receive(
        &self,
        buffer: &mut [u8],
        receive: impl FnOnce(&mut [u8]) -> Result<usize>,
    ) -> Result<usize> {
        let mut connection = lock(&self.0);
        let Some(Connection { slot, reader, unread, .. }) = &mut *connection else {
            drop(connection);
            return receive(buffer);
        };
        if unread.is_empty() && reader.closed().is_none() {
            match receive(buffer)? {
                0 => return Ok(0),
                length => reader.feed(&buffer[..length], unread),
            }
            // A request that came whole is read whole, and so asks for one round.
            unread.make_contiguous();
        }
        match (unread.read(buffer), reader.closed()) {
            (Ok(length @ 1..), _) => Ok(length),
            (_, None) => Err(Errno::AGAIN),
            (_, Some(Closed::ByClient)) => Ok(0),
            (_, Some(Closed::Invalid(alert))) => {
                slot.tls_alert.store(alert.into(), Release);
                Err(Errno::BADMSG)
            }
        }
    }

    /// Appends to `encoded` what the socket is to get for `data`.
    pub fn encode(&self, data: &[u8], encoded: &mut Vec<u8>) -> Result<()> {
        // Postgres's handler of SIGQUIT sends a last warning, and may have interrupted a read.
        let mut connection = self.0.try_lock().map_err(|_| Errno::PIPE)?;
        let Some(Connection { slot, reader, writer, .. }) = &mut *connection else {
            encoded.extend_from_slice(data);
            return Ok(());
        };
        slot.tls_position.store(Position::WITHIN_RECORD.0, Release);
        for part in data.chunks(PLAINTEXT_BYTES_MAX) {
            encoded.extend(writer.data(part, reader.take_update_request()));
        }
        Ok(())
    }

    /// The socket has taken all that [`Self::encode`] has made.
    pub fn note_sent(&self) {
        if let Some(Connection { slot, writer, .. }) = &*lock(&self.0) {
            slot.tls_position.store(writer.position().0, Release);
        }
    }
}

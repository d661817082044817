//! Encrypts a session whose gateway has handed over its keys. Postgres sees only plain text.
//!
//! Only [`Tls::send`] writes to the socket. The host sends the closing alert, from the position that
//! it finds in the session's slot once it has cut the session off.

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
    /// The rest of a record for which the socket had no room, and how much data that record holds.
    unsent: Vec<u8>,
    unsent_data_bytes: usize,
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
            unsent: Vec::new(),
            unsent_data_bytes: 0,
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

    /// Data counts as sent once its whole record is. After `AGAIN` the caller offers the same data
    /// again, as any writer to a stream does.
    pub fn send(&self, data: &[u8], send: impl Fn(&[u8]) -> Result<usize>) -> Result<usize> {
        // Postgres's handler of SIGQUIT sends a last warning, and may have interrupted a read.
        let mut connection = self.0.try_lock().map_err(|_| Errno::PIPE)?;
        let Some(Connection { slot, reader, writer, unsent, unsent_data_bytes, .. }) =
            &mut *connection
        else {
            return send(data);
        };
        if unsent.is_empty() {
            slot.tls_position.store(Position::WITHIN_RECORD.0, Release);
            *unsent_data_bytes = data.len().min(PLAINTEXT_BYTES_MAX);
            *unsent = writer.data(&data[..*unsent_data_bytes], reader.take_update_request());
        } else if data.len() < *unsent_data_bytes {
            // Postgres drops its buffer when a write has failed for good.
            return Err(Errno::PIPE);
        }
        while !unsent.is_empty() {
            let sent = send(unsent)?;
            unsent.drain(..sent);
        }
        slot.tls_position.store(writer.position().0, Release);
        Ok(*unsent_data_bytes)
    }
}

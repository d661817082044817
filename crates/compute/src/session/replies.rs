//! Finds the bounds of a backend's messages, so that the host can put in a last one of its own.

use bytes::{BufMut, BytesMut};

/// A type, and a length that counts itself.
const HEADER_BYTES: usize = 5;
const KEY_DATA: u8 = b'K';
const ERROR: u8 = b'E';
/// The messages that are looked into are short. Longer ones pass through in pieces.
const INSPECTED_BYTES_MAX: usize = 1024;
/// The field with which Postgres reports `pg_terminate_backend`.
const TERMINATED: &[u8] = b"\0C57P01\0";

/// A backend's process id, and then its secret.
pub type CancelKey = u64;

#[derive(Default)]
pub struct Replies {
    /// What is still to come of a message that was passed on in part.
    owed: usize,
    backend: Option<i32>,
    cancel_key: Option<CancelKey>,
}

impl Replies {
    pub fn is_between_messages(&self) -> bool {
        self.owed == 0
    }

    /// The backend's key, once, after it has passed.
    pub fn take_cancel_key(&mut self) -> Option<CancelKey> {
        self.cancel_key.take()
    }

    /// Takes from `buffer` what can be passed on. Also says whether it stopped before Postgres's
    /// report that the backend was terminated, as it does if `is_evicted` holds for that backend.
    pub fn take(
        &mut self,
        buffer: &mut BytesMut,
        is_evicted: impl Fn(i32) -> bool,
    ) -> (BytesMut, bool) {
        let mut end = self.owed;
        while let Some(&[kind, a, b, c, d]) = buffer.get(end..end + HEADER_BYTES) {
            let length = (1 + u32::from_be_bytes([a, b, c, d]) as usize).max(HEADER_BYTES);
            if matches!(kind, KEY_DATA | ERROR) && length <= INSPECTED_BYTES_MAX {
                let Some(body) = buffer.get(end + HEADER_BYTES..end + length) else { break };
                if kind == KEY_DATA {
                    self.backend = body.first_chunk().copied().map(i32::from_be_bytes);
                    self.cancel_key = body.first_chunk().copied().map(CancelKey::from_be_bytes);
                } else if body.windows(TERMINATED.len()).any(|field| field == TERMINATED)
                    && self.backend.is_some_and(&is_evicted)
                {
                    self.owed = 0;
                    return (buffer.split_to(end), true);
                }
            }
            end += length;
        }
        self.owed = end.saturating_sub(buffer.len());
        (buffer.split_to(end - self.owed), false)
    }
}

/// An error message of Postgres's protocol that ends the session.
pub fn fatal_error(code: &str, message: &str, hint: &str) -> Vec<u8> {
    let mut body = Vec::new();
    for (field, text) in [('S', "FATAL"), ('V', "FATAL"), ('C', code), ('M', message), ('H', hint)]
    {
        body.extend(format!("{field}{}\0", text.replace('\0', "")).bytes());
    }
    body.push(0);
    frame(ERROR, &body)
}

fn frame(kind: u8, body: &[u8]) -> Vec<u8> {
    let mut message = vec![kind];
    message.put_u32((HEADER_BYTES - 1 + body.len()) as u32);
    message.extend(body);
    message
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds `stream` in pieces of `size`, and returns what was passed on and whether it was cut.
    fn relay(stream: &[u8], size: usize, evicted: i32) -> (Vec<u8>, bool) {
        let (mut replies, mut buffer, mut passed) = (Replies::default(), BytesMut::new(), vec![]);
        for piece in stream.chunks(size) {
            buffer.extend(piece);
            let (ready, is_cut) = replies.take(&mut buffer, |backend| backend == evicted);
            passed.extend(ready);
            if is_cut {
                assert!(replies.is_between_messages());
                return (passed, true);
            }
        }
        (passed, false)
    }

    #[test]
    fn only_the_termination_of_an_evicted_backend_is_held_back() {
        let terminated = fatal_error("57P01", "terminating connection", "");
        let before = [
            frame(KEY_DATA, &[0, 0, 0, 42, 1, 2, 3, 4]),
            frame(b'D', &terminated.repeat(100)),
            fatal_error("22012", "division by zero", ""),
        ]
        .concat();
        let stream = [&before[..], &terminated].concat();
        for size in [1, 2, 7, 4096, stream.len()] {
            assert_eq!(relay(&stream, size, 42), (before.clone(), true));
            assert_eq!(relay(&stream, size, 43), (stream.clone(), false));
        }
    }
}

//! The bytes from a backend, and how many of them the client may have. No I/O.

use std::collections::VecDeque;

use bytes::{Buf, BytesMut};
use silt_base::Result;
use silt_login::messages::{malformed, tag};
use silt_preload_protocol::Hold;

use super::framing::{HEADER_BYTES, header};

/// With this much waiting, the backend is not read from.
const BYTES_MAX: usize = 256 << 10;
/// A later release may append fields to a `Hold`.
const HOLD_BYTES_MAX: usize = 256;

/// Invariants: `scanned <= buffer.len()`, and `stops` are in the order of the stream, within that.
#[derive(Default)]
pub struct Replies {
    buffer: BytesMut,
    /// How many bytes of the stream came before the buffer.
    passed: u64,
    /// The bytes behind these are the start of a header or of a `Hold`.
    scanned: usize,
    /// What the last message whose header was scanned still lacks.
    body_left: usize,
    /// How many `ReadyForQuery` messages have been scanned.
    answered: u64,
    stops: VecDeque<Stop>,
    /// How many of those, from the first on, the client may pass.
    released: usize,
}

/// A `Hold` in the buffer.
#[derive(Clone, Copy)]
pub struct Stop {
    pub hold: Hold,
    /// How many `ReadyForQuery` messages came before it.
    pub answered: u64,
    at: u64,
    length: usize,
}

impl Replies {
    pub fn beginning_with(bytes: &[u8]) -> Self {
        Self { buffer: bytes.into(), ..Self::default() }
    }

    /// How many `ReadyForQuery`s have been scanned.
    pub fn answered(&self) -> u64 {
        self.answered
    }

    /// To append to, unless too much is waiting. Call [`Self::scan`] afterwards.
    pub fn room(&mut self) -> Option<&mut BytesMut> {
        (self.buffer.len() < BYTES_MAX).then_some(&mut self.buffer)
    }

    /// Whether the client has had all that was scanned.
    pub fn is_done(&self) -> bool {
        self.scanned == 0
    }

    /// Calls `on_hold` for each `Hold` that has come whole.
    pub fn scan(&mut self, mut on_hold: impl FnMut(Hold)) -> Result<()> {
        loop {
            let body = self.body_left.min(self.buffer.len() - self.scanned);
            (self.scanned, self.body_left) = (self.scanned + body, self.body_left - body);
            let rest = &self.buffer[self.scanned..];
            let Some(first) = rest.first_chunk() else { return Ok(()) };
            let (kind, body_bytes) = header(*first).ok_or_else(malformed)?;
            if kind == Hold::TAG {
                let length = HEADER_BYTES + body_bytes;
                if length > HOLD_BYTES_MAX {
                    return Err(malformed());
                }
                let Some(body) = rest.get(HEADER_BYTES..length) else { return Ok(()) };
                let hold = Hold::decode(body).ok_or_else(malformed)?;
                let at = self.passed + self.scanned as u64;
                self.stops.push_back(Stop { hold, answered: self.answered, at, length });
                on_hold(hold);
            }
            self.answered += u64::from(kind == tag::READY);
            (self.scanned, self.body_left) = (self.scanned + HEADER_BYTES, body_bytes);
        }
    }

    /// The first `Hold` that is not released.
    pub fn first_held(&self) -> Option<Stop> {
        self.stops.get(self.released).copied()
    }

    pub fn release(&mut self, holds: usize) {
        self.released += holds;
        assert!(self.released <= self.stops.len());
        self.advance(0);
    }

    /// What the client may have now. It ends before the next `Hold`.
    pub fn free(&self) -> &[u8] {
        let next_stop = self.stops.front().map(|stop| (stop.at - self.passed) as usize);
        &self.buffer[..next_stop.unwrap_or(self.scanned)]
    }

    /// Forgets the first `bytes` of [`Self::free`], and any released `Hold` that follows them.
    pub fn advance(&mut self, mut bytes: usize) {
        assert!(bytes <= self.free().len());
        while self.released > 0 && self.stops[0].at == self.passed + bytes as u64 {
            bytes += self.stops[0].length;
            self.stops.pop_front();
            self.released -= 1;
        }
        self.buffer.advance(bytes);
        (self.passed, self.scanned) = (self.passed + bytes as u64, self.scanned - bytes);
    }

    /// Puts `last_words` in place of all that is held. Nothing may be appended afterwards.
    pub fn replace_held(&mut self, last_words: &[u8]) {
        let Some(stop) = self.first_held() else { return };
        self.buffer.truncate((stop.at - self.passed) as usize);
        self.buffer.extend_from_slice(last_words);
        self.stops.truncate(self.released);
        (self.scanned, self.body_left) = (self.buffer.len(), 0);
    }
}

#[cfg(test)]
mod tests {
    use silt_login::messages::Message;

    use super::*;

    fn message(tag: u8, body: &[u8]) -> Vec<u8> {
        Message { tag, body: body.to_vec().into() }.encode()
    }

    fn hold(wal_end: u64) -> Vec<u8> {
        Hold { wal_end, commits_nothing: false }.encode().to_vec()
    }

    fn take_free(replies: &mut Replies, step: usize) -> Vec<u8> {
        let mut taken = Vec::new();
        while let free @ [_, ..] = replies.free() {
            let length = free.len().min(step);
            taken.extend(&free[..length]);
            replies.advance(length);
        }
        taken
    }

    #[test]
    fn nothing_passes_a_hold_until_it_is_released_however_reads_are_cut() {
        // A value may look like a `Hold`.
        let parts = [message(b'C', b"BEGIN"), message(b'D', &hold(9)), message(b'Z', b"I")];
        let stream = [&parts[0], &hold(1), &parts[1], &hold(2), &hold(3), &parts[2]];
        let stream = stream.map(Vec::as_slice).concat();
        for step in 1..=stream.len() {
            let (mut replies, mut holds, mut early) = (Replies::default(), Vec::new(), Vec::new());
            for read in stream.chunks(step) {
                replies.room().unwrap().extend_from_slice(read);
                replies.scan(|hold| holds.push(hold.wal_end)).unwrap();
                early.extend(take_free(&mut replies, step));
            }
            assert_eq!((&early, holds), (&parts[0], vec![1, 2, 3]));
            for expected in [&parts[1], &Vec::new(), &parts[2]] {
                replies.release(1);
                assert_eq!(&take_free(&mut replies, step), expected);
            }
            assert!(replies.buffer.is_empty() && replies.first_held().is_none());
        }
    }

    #[test]
    fn last_words_follow_what_was_released_and_replace_the_rest() {
        let (row, mut replies) = (message(b'D', b"row"), Replies::default());
        replies.room().unwrap().extend([hold(1), row.clone(), hold(2), row.clone()].concat());
        replies.scan(drop).unwrap();
        replies.release(1);
        replies.replace_held(b"fatal");
        assert_eq!(take_free(&mut replies, 99), [&row[..], b"fatal"].concat());
    }

    #[test]
    fn a_damaged_message_is_an_error() {
        for bytes in [&b"D\0\0\0\x03"[..], b"~\0\0\0\x04", b"~\x7f\0\0\0"] {
            let mut replies = Replies::default();
            replies.room().unwrap().extend_from_slice(bytes);
            assert!(replies.scan(drop).is_err());
        }
    }
}

//! The bytes from a backend, and how many of them the client may have. No I/O.

use std::collections::VecDeque;

use bytes::{Buf, BytesMut};
use silt_base::Result;
use silt_login::messages::{Message, malformed, tag};
use silt_preload_protocol::Hold;
use silt_preload_protocol::sql::PlainBegin;

use super::STOPPED;
use super::framing::{HEADER_BYTES, header};

/// With this much waiting, the backend is not read from.
const BYTES_MAX: usize = 256 << 10;
/// For the messages that are scanned only once they are whole. A later release may append fields to a `Hold`.
const WHOLE_BYTES_MAX: usize = 256;
const COMMAND_COMPLETE: u8 = b'C';
/// The bodies of `ReadyForQuery` outside a transaction block, and inside one that has not failed.
const IDLE: &[u8] = b"I";
const IN_TRANSACTION: &[u8] = b"T";

/// Invariants: `scanned <= buffer.len()`, and `stops` are in the order of the stream, within that.
#[derive(Default)]
pub struct Replies {
    buffer: BytesMut,
    /// How many bytes of the stream came before the buffer.
    passed: u64,
    /// The bytes behind these are the start of a header, or of a message that is scanned whole.
    scanned: usize,
    /// What the last message whose header was scanned still lacks.
    body_left: usize,
    /// How many `ReadyForQuery` messages have been scanned.
    answered: u64,
    stops: VecDeque<Stop>,
    /// How many of those, from the first on, the client may pass.
    released: usize,
    transaction: Transaction,
}

/// As of the last `ReadyForQuery` that the client gets.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Transaction {
    Idle,
    #[default]
    Other,
    /// The client has its answer to a `BEGIN`, so the backend's is removed.
    Answered,
    /// That `BEGIN` has failed, and the buffer ends with the session's last message.
    NotBegun,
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
            let is_repeat = self.transaction == Transaction::Answered
                && [COMMAND_COMPLETE, tag::READY].contains(&kind);
            if is_repeat || [Hold::TAG, tag::READY].contains(&kind) {
                let length = HEADER_BYTES + body_bytes;
                if length > WHOLE_BYTES_MAX {
                    return Err(malformed());
                }
                let Some(body) = rest.get(HEADER_BYTES..length) else { return Ok(()) };
                if kind == Hold::TAG {
                    let hold = Hold::decode(body).ok_or_else(malformed)?;
                    let at = self.passed + self.scanned as u64;
                    self.stops.push_back(Stop { hold, answered: self.answered, at, length });
                    on_hold(hold);
                } else if kind == tag::READY {
                    self.answered += 1;
                    self.transaction = match body {
                        _ if is_repeat && body != IN_TRANSACTION => Transaction::NotBegun,
                        IDLE => Transaction::Idle,
                        _ => Transaction::Other,
                    };
                }
                if is_repeat {
                    self.remove_repeat(length);
                    continue;
                }
            }
            (self.scanned, self.body_left) = (self.scanned + HEADER_BYTES, body_bytes);
        }
    }

    /// Answers in the backend's place, if that is outside a transaction block and between messages.
    /// Every earlier request must have its reply.
    pub fn answer(&mut self, begin: PlainBegin) {
        let is_between_messages = self.body_left == 0 && self.scanned == self.buffer.len();
        if self.transaction == Transaction::Idle && is_between_messages {
            let name = format!("{}\0", begin.tag);
            self.append(&Message { tag: COMMAND_COMPLETE, body: name.into() }.encode());
            self.append(&Message { tag: tag::READY, body: IN_TRANSACTION.into() }.encode());
            self.transaction = Transaction::Answered;
        }
    }

    /// Whether a `BEGIN` that was answered has failed. Nothing may be appended then.
    pub fn has_ended(&self) -> bool {
        self.transaction == Transaction::NotBegun
    }

    /// Takes out the next `length` bytes, which repeat or refute the answer to a `BEGIN`.
    fn remove_repeat(&mut self, length: usize) {
        let behind = self.buffer.split_off(self.scanned);
        if self.has_ended() {
            let why = "BEGIN has failed, so no later statement of this session has run";
            self.append(&Message::fatal(STOPPED, why).encode());
        } else {
            self.buffer.extend_from_slice(&behind[length..]);
        }
    }

    /// Adds a message of the forwarder's own. All before it must have been scanned.
    fn append(&mut self, message: &[u8]) {
        self.buffer.extend_from_slice(message);
        (self.scanned, self.body_left) = (self.buffer.len(), 0);
    }

    pub fn answered(&self) -> u64 {
        self.answered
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
        self.stops.truncate(self.released);
        self.append(last_words);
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
    fn a_begin_is_answered_once_however_reads_are_cut() {
        let begin = PlainBegin { bytes: 0, tag: "BEGIN" };
        let answer = [message(b'C', b"BEGIN\0"), message(b'Z', b"T")].concat();
        let (notice, next) = (message(b'N', b"C"), [message(b'C', b"SET\0"), message(b'Z', b"T")]);
        let stream = [hold(1), notice.clone(), answer.clone(), hold(2), next.concat()].concat();
        for step in 1..=stream.len() {
            let mut replies = Replies::beginning_with(&message(b'Z', b"I"));
            replies.scan(drop).unwrap();
            take_free(&mut replies, step);
            replies.answer(begin);
            assert_eq!(take_free(&mut replies, step), answer);
            for read in stream.chunks(step) {
                replies.room().unwrap().extend_from_slice(read);
                replies.scan(drop).unwrap();
            }
            replies.answer(begin);
            for expected in [notice.clone(), next.concat()] {
                assert!(replies.free().is_empty());
                replies.release(1);
                assert_eq!(take_free(&mut replies, step), expected);
            }
            assert!(replies.buffer.is_empty() && replies.answered() == 3);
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

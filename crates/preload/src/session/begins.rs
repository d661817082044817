//! Makes it safe for a forwarder to answer a `BEGIN` before Postgres has run it.
//!
//! The client's next request is then on its way, and must not run outside a transaction block. So
//! Postgres gets nothing behind such a `BEGIN` until it asks again, and nothing at all if that has failed.

use std::collections::VecDeque;
use std::io::Read;

use silt_preload_protocol::sql::PlainBegin;

/// Follows what a forwarded session's Postgres is given.
#[derive(Default)]
pub struct Begins {
    /// The first bytes since a read last began with a message. A forwarder answers only a `BEGIN`
    /// that it sends after every earlier reply, so no other comes ahead of it in a read.
    start: Vec<u8>,
    /// Postgres's last bytes ended a `BEGIN`, and it has not been seen in a transaction since.
    is_unproven: bool,
    withheld: VecDeque<u8>,
}

impl Begins {
    /// Call it whenever Postgres asks for bytes. If so, it must get no more.
    pub fn has_failed(&mut self, is_in_transaction: impl FnOnce() -> bool) -> bool {
        self.is_unproven = self.is_unproven && !is_in_transaction();
        self.is_unproven
    }

    /// Reads what [`Self::cut`] has kept back, if anything.
    pub fn read_withheld(&mut self, buffer: &mut [u8]) -> Option<usize> {
        self.withheld.make_contiguous();
        self.withheld.read(buffer).ok().filter(|&length| length > 0)
    }

    /// How many of the bytes of one read Postgres gets now.
    pub fn cut(&mut self, bytes: &[u8], begins_with_message: bool) -> usize {
        if begins_with_message {
            self.start.clear();
        }
        let known = self.start.len();
        self.start.extend(bytes.iter().take(PlainBegin::BYTES_MAX - known));
        let Some(begin) = PlainBegin::at_start_of(&self.start) else { return bytes.len() };
        let (given, rest) = bytes.split_at(begin.bytes - known);
        rest.iter().rev().for_each(|&byte| self.withheld.push_front(byte));
        self.start.clear();
        self.is_unproven = true;
        given.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_follows_a_begin_until_it_has_succeeded_however_reads_are_cut() {
        let (begin, next) = (&b"Q\0\0\0\x0aBEGIN\0"[..], &b"Q\0\0\0\x0edelete it\0"[..]);
        let stream = [begin, next].concat();
        for first in 0..begin.len() {
            let (mut begins, (early, late)) = (Begins::default(), stream.split_at(first));
            assert_eq!(begins.cut(early, true), first);
            assert!(!begins.has_failed(|| false));
            assert_eq!(begins.cut(late, first == 0), begin.len() - first);
            assert!(begins.has_failed(|| false) && begins.has_failed(|| false));
            assert!(!begins.has_failed(|| true));

            let mut buffer = [0; 99];
            let length = begins.read_withheld(&mut buffer).unwrap();
            assert_eq!(&buffer[..length], next);
            assert_eq!(begins.cut(next, true), next.len());
            assert!(!begins.has_failed(|| false));
            assert_eq!(begins.cut(&stream, false), stream.len(), "a value may look like one");
        }
    }
}

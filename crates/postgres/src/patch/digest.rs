//! Learns replay's copy of a page from its digest, so that the page need not cross the network.
//!
//! Replay's copy can mostly be guessed from Postgres's. A wrong guess costs only the read.

use crc_fast::CrcAlgorithm::Crc64Nvme;

use super::tuples;
use crate::page::{HEADER_BYTES, Page};

/// A stored page's header, and a 64-bit checksum of the rest.
pub fn digest(stored: &[u8]) -> Vec<u8> {
    let (header, rest) = stored.split_at(HEADER_BYTES.min(stored.len()));
    [header, &crc_fast::checksum(Crc64Nvme, rest).to_le_bytes()].concat()
}

/// The stored page of `stored_digest`, if that is `written` as an image or row by row would log it.
pub fn guess_stored(written: &Page, stored_digest: &[u8]) -> Option<Page> {
    let mut guess = written.clone();
    guess.bytes_mut()[..HEADER_BYTES].copy_from_slice(stored_digest.get(..HEADER_BYTES)?);
    if digest(guess.bytes()) == stored_digest {
        return Some(guess);
    }
    tuples::clear_unlogged(&mut guess);
    (digest(guess.bytes()) == stored_digest).then_some(guess)
}

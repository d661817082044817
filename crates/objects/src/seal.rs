//! Ties an object's bytes to their place, so that intact bytes from elsewhere fail like damaged ones.

use object_store::path::Path;
use silt_base::{Error, Result, checksum};

pub const BYTES: usize = 4;

/// The CRC-32C of both, little-endian.
pub fn of(place: &Path, body: &[u8]) -> [u8; BYTES] {
    checksum(&[place.as_ref().as_bytes(), body].concat()).to_le_bytes()
}

pub fn append(place: &Path, mut body: Vec<u8>) -> Vec<u8> {
    body.extend(of(place, &body));
    body
}

/// The inverse of [`append`].
pub fn strip<'a>(place: &Path, sealed: &'a [u8]) -> Result<&'a [u8]> {
    match sealed.split_last_chunk() {
        Some((body, seal)) if of(place, body) == *seal => Ok(body),
        _ => Err(Error::damaged("it is damaged, or belongs elsewhere")),
    }
}

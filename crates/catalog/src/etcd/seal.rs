//! How a value is stored in etcd, which checks nothing that it reads from its own disk.
//!
//! A sealed value ends in its revision and a checksum, which covers the key too. The revision is a
//! random number and not etcd's own, since nothing could show that etcd's is intact.

use silt_base::{Error, Result, checksum};

use crate::{Entry, Revision};

pub fn seal(key: &str, value: &[u8], revision: Revision) -> Vec<u8> {
    let mut sealed = [value, &revision.0.to_le_bytes()].concat();
    sealed.extend(checksum_with(key, &sealed));
    sealed
}

pub fn unseal(key: &[u8], sealed: &[u8]) -> Result<Entry> {
    let entry = || {
        let key = str::from_utf8(key).ok()?;
        let (body, stored) = sealed.split_last_chunk()?;
        let (value, revision) = body.split_last_chunk()?;
        let revision = Revision(u64::from_le_bytes(*revision));
        (*stored == checksum_with(key, body)).then(|| Entry {
            key: key.to_owned(),
            value: value.to_vec(),
            revision,
        })
    };
    entry().ok_or_else(|| {
        Error::damaged(format_args!("the catalog's row {} fails its checksum", key.escape_ascii()))
    })
}

/// Whether `sealed` is an intact row of a catalog with another namespace, whose keys lie among ours.
pub fn is_of_a_neighbour(stored_key: &[u8], namespace_bytes: usize, sealed: &[u8]) -> bool {
    let mut others = (0..stored_key.len()).filter(|length| *length != namespace_bytes);
    others.any(|length| unseal(&stored_key[length..], sealed).is_ok())
}

fn checksum_with(key: &str, body: &[u8]) -> [u8; 4] {
    checksum(&[key.as_bytes(), body].concat()).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_of_a_key_or_a_value_is_noticed() {
        let stored = [b"key", &*seal("key", b"value", Revision(7))].concat();
        let open = |stored: &[u8]| unseal(&stored[..3], &stored[3..]);
        assert_eq!(open(&stored).unwrap().value, b"value");
        for bit in 0..stored.len() * 8 {
            let mut flipped = stored.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            open(&flipped).unwrap_err();
        }
        open(&stored[..5]).unwrap_err();
    }
}

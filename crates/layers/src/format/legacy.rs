//! The directories from before [`super::Index`], which can only be decoded whole.
//!
//! Layers are never rewritten for their format, so these are read for good. Version 2 is written
//! until the cluster's version says that every node reads the next.

use silt_base::{Error, Key, Lsn, Result};

use super::directory::Directory;
use super::{decode_versioned, deserialize_all, encode_versioned, take};
use crate::erasures::{Erasure, Gathered};

/// Version 1 differs only in its erasures: see [`join_pieces`].
const VERSION: u8 = 2;

pub fn is_legacy(encoded: &[u8]) -> bool {
    encoded.first().is_some_and(|version| *version <= VERSION)
}

pub fn encode(directory: &Directory) -> Vec<u8> {
    let Directory { stretches, suffixes, links, blocks, erasures } = directory;
    encode_versioned(VERSION, &(stretches, suffixes, links, blocks, erasures.sorted()))
}

pub fn decode(encoded: &[u8]) -> Result<Directory> {
    let (version, serialized) = decode_versioned(VERSION, encoded)?;
    let rest = &mut serialized.as_slice();
    let (stretches, suffixes, links, blocks) = take(rest)?;
    let erasures = if version == 1 { join_pieces(rest)? } else { deserialize_all(rest)? };
    let directory = Directory { stretches, suffixes, links, blocks, erasures: erasures.into() };
    let starts = directory.stretches.iter().map(|(_, number)| *number);
    let starts = Vec::from_iter(starts.chain([directory.key_count()]));
    let is_numbered = starts[0] == 0 && starts.is_sorted_by(|one, next| one < next);
    match is_numbered && directory.links.len() == directory.suffixes.len() {
        true => Ok(directory),
        false => Err(Error::damaged("the lists of its directory do not match")),
    }
}

/// Version 1 cut erasures into disjoint pieces, each with the positions of all that cover it. They
/// are read one at a time, as together they can be the square of what they stand for.
fn join_pieces(rest: &mut &[u8]) -> Result<Vec<Erasure>> {
    let mut gathered = Gathered::default();
    for _ in 0..take::<usize>(rest)? {
        let (first, last, positions): (Key, Key, Vec<Lsn>) = take(rest)?;
        positions.into_iter().for_each(|position| gathered.add(Erasure { first, last, position }));
    }
    Ok(gathered.finish())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::format::directory::Links;
    use crate::version::Tag;

    #[test]
    fn the_pieces_of_version_1_are_joined_again() {
        let key = |block| Key { block, ..Key::MIN };
        // Fifty erasures of all the blocks, and one of every other block at position 100.
        let positions = |block| (1..=50).chain((block % 2 == 1).then_some(100)).map(Lsn).collect();
        let pieces: BTreeMap<Key, (Key, Vec<Lsn>)> =
            (0..20).map(|block| (key(block), (key(block), positions(block)))).collect();
        let mut directory = Directory::default();
        let links =
            Links { follows: None, last: Tag::of(Lsn(7)), depth: None, has_only_deltas: false };
        directory.push_key(key(3), links);
        let Directory { stretches, suffixes, links, blocks, .. } = directory;
        let encoded = encode_versioned(1, &(stretches, suffixes, links, blocks, pieces, 1010usize));

        let old = Directory::decode(&encoded).unwrap();
        for directory in [Directory::decode(&encode(&old)).unwrap(), old] {
            assert_eq!((directory.search(key(3)), directory.erasures.iter().count()), (Ok(0), 60));
            let latest = |block, at| directory.erasures.latest(key(block), Lsn(at));
            assert_eq!([latest(3, 100), latest(4, 100)], [Some(Lsn(100)), Some(Lsn(50))]);
            assert_eq!([latest(19, 7), latest(20, 7)], [Some(Lsn(7)), None]);
        }
    }
}

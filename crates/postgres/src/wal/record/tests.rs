//! Records built by hand, and those that must be refused.

use silt_base::PostgresVersion::V15;
use silt_base::{ErrorKind, Value};

use super::*;
use crate::page::Page;
use crate::redo::{self, Translator};
use crate::{Fork, RelationFile};

const HEAP: u8 = Manager::Heap as u8;
/// Block 0 with two bytes of data: block 4 of the relation 1/2/3.
const BLOCK: [u8; 20] = [0, 0x20, 2, 0, 1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0, 4, 0, 0, 0];
/// Block 1 without data: block 9 of the same relation's visibility map.
const MAP_BLOCK: [u8; 8] = [1, 0x82, 0, 0, 9, 0, 0, 0];

fn record(manager: u8, info: u8, parts: &[&[u8]]) -> Vec<u8> {
    let mut bytes = [vec![0; HEADER_BYTES], parts.concat()].concat();
    let length = bytes.len() as u32;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes[16..18].copy_from_slice(&[info, manager]);
    let checksum = checksum(&bytes);
    bytes[CHECKSUM_AT..HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

fn refusal(bytes: &[u8]) -> Error {
    let translate = |record| Translator::default().translate(&record).map(drop);
    Record::decode(V15, bytes).and_then(translate).unwrap_err()
}

#[test]
fn finds_every_part() {
    let (origin, top_xid, main) = ([253, 7, 0], [252, 8, 0, 0, 0], [255, 3]);
    let bytes = record(HEAP, 0x12, &[&BLOCK, &MAP_BLOCK, &origin, &top_xid, &main, b"ab", b"xyz"]);
    let record = Record::decode(V15, &bytes).unwrap();
    assert_eq!((record.operation, record.origin), (0x10, 7));
    assert_eq!((record.blocks[0].data, record.main), (&b"ab"[..], &b"xyz"[..]));
    let relation = RelationFile { tablespace: 1, database: 2, number: 3 };
    assert_eq!(record.blocks[1].page, PageId { relation, fork: Fork::Visibility, block: 9 });
}

#[test]
fn any_changed_bit_or_missing_byte_is_noticed() {
    let bytes = record(HEAP, 0, &[&BLOCK, b"ab"]);
    assert!(is_intact(&bytes));
    for at in 0..bytes.len() {
        assert!(Record::decode(V15, &bytes[..at]).is_err());
        let mut changed = bytes.clone();
        changed[at] ^= 1 << (at % 8);
        assert!(Record::decode(V15, &changed).is_err());
    }
}

#[test]
fn a_malformed_record_is_refused_with_the_reason() {
    let [commit, btree, xlog] =
        [Manager::Transaction, Manager::Btree, Manager::Xlog].map(|id| id as u8);
    for (bytes, reason) in [
        (record(22, 0, &[]), "no resource manager 22"),
        (record(HEAP, 0, &[&[255, 3], b"toolong"]), "do not add up"),
        (record(HEAP, 0, &[&BLOCK, &BLOCK, b"abab"]), "out of range or order"),
        (record(HEAP, 0, &[&MAP_BLOCK]), "names no relation"),
        (record(HEAP, 0, &[&[255, 3], b"xyz"]), "lacks block 0"),
        (record(HEAP, 0, &[&BLOCK, &[255, 3], b"ab", b"xyz"]), "cut short"),
        (record(btree, 0xF0, &[]), "no such type"),
        (record(commit, 0, &[&BLOCK, b"ab"]), "its type changes none"),
        (record(xlog, 0xB0, &[&BLOCK, b"ab"]), "has no image"),
    ] {
        let error = refusal(&bytes);
        assert!(
            error.kind() == ErrorKind::Damaged && error.to_string().contains(reason),
            "{error}"
        );
    }
}

#[test]
fn the_record_of_an_extension_is_refused_as_such() {
    let error = refusal(&record(128, 0, &[]));
    assert!(
        error.kind() == ErrorKind::Invalid && error.to_string().contains("extension"),
        "{error}"
    );
}

/// It takes a checkpoint between the split of a GiST page and the update of its parent.
#[test]
fn a_gist_child_gets_the_position_of_its_split_even_from_an_image() {
    const FLAGS_AT: usize = 8188;
    const LEAF: u8 = 0x01;
    const FOLLOW_RIGHT: u8 = 0x08;

    let mut child = *Page::empty(16).bytes();
    child[FLAGS_AT] = LEAF | FOLLOW_RIGHT;
    let child_entry = [1, 0x90, 0, 0, 0x00, 0x20, 0, 0, 0x02, 9, 0, 0, 0];
    let (remove_one, slot) = ([1, 0, 0, 0], [1, 0]);
    let parts = [&BLOCK[..], &child_entry, &[255, 4], &slot, &child, &remove_one];
    let bytes = record(Manager::Gist as u8, 0, &parts);

    let values: Vec<_> =
        Translator::default().translate(&Record::decode(V15, &bytes).unwrap()).unwrap().collect();
    let (_, Value::Seed(seed)) = &values[1] else { panic!("{values:?}") };
    let page = redo::replay(None, &[(Lsn(0x77), seed.clone())]).unwrap();
    assert_eq!(page[FLAGS_AT - 12..FLAGS_AT - 4], [0, 0, 0, 0, 0x77, 0, 0, 0]);
    assert_eq!(page[FLAGS_AT], LEAF);
}

//! Look-ups in both formats, against a search of the decoded directory.

use std::collections::BTreeMap;

use proptest::prelude::*;
use proptest::{collection, option};
use silt_base::checksum;

use super::*;

const OFFSET: u64 = 1 << 33;

/// Takes pages from a stored directory, and counts their bytes.
struct Stored<'a> {
    bytes: &'a [u8],
    in_memory: Vec<(PagePlace, Page)>,
    read_bytes: usize,
}

impl Pages for Stored<'_> {
    fn page(&mut self, place: PagePlace) -> Result<&Page, Lacking> {
        if !legacy::is_legacy(self.bytes) {
            let bytes = &self.bytes[(place.extent.offset - OFFSET) as usize..];
            let bytes = &bytes[..place.extent.length as usize];
            place.extent.verify(bytes).map_err(|_| Lacking)?;
            self.read_bytes += bytes.len();
            self.in_memory = vec![(place, Page::open(bytes, place.rows).map_err(|_| Lacking)?)];
        }
        assert_eq!(self.in_memory[0].0.extent, place.extent);
        Ok(&self.in_memory[0].1)
    }
}

fn open_paged(bytes: &[u8], index_bytes: usize) -> Result<(Index, Stored<'_>)> {
    let index = Index::open(&bytes[..index_bytes], OFFSET)?;
    Ok((index, Stored { bytes, in_memory: Vec::new(), read_bytes: 0 }))
}

fn open_legacy(bytes: &[u8]) -> (Index, Stored<'_>) {
    let extent = Extent { offset: OFFSET, length: bytes.len() as u32, checksum: checksum(bytes) };
    let (index, in_memory) = Index::open_whole(bytes, extent).unwrap();
    (index, Stored { bytes, in_memory, read_bytes: 0 })
}

/// Small numbers, the extremes, and any.
fn number(max: u64) -> impl Strategy<Value = u64> {
    prop_oneof![4 => 0..3u64, 1 => max - 1..=max, 1 => 0..=max]
}

fn any_key() -> impl Strategy<Value = Key> {
    let (byte, word) = (u8::MAX.into(), u32::MAX.into());
    let block = prop_oneof![number(word), 0..200u64];
    let any = (number(byte), number(u64::MAX), number(word), number(byte), block);
    let of = |(kind, space, object, part, block)| Key {
        kind: kind as u8,
        space,
        object: object as u32,
        part: part as u8,
        block: block as u32,
    };
    prop_oneof![any.prop_map(of), (0..300u32).prop_map(|block| Key { block, ..Key::MIN })]
}

/// For each key: its links, whether it begins a block, and the LSNs at which further blocks resume it.
type Contents = BTreeMap<Key, (Links, bool, Vec<u64>)>;

fn any_directory() -> impl Strategy<Value = (Contents, Vec<Erasure>)> {
    let tag = || any::<u16>().prop_map(Tag::from_bits);
    let links = (option::of(tag()), tag(), any::<Option<u8>>(), any::<bool>()).prop_map(
        |(follows, last, depth, has_only_deltas)| Links { follows, last, depth, has_only_deltas },
    );
    let resumptions = prop_oneof![9 => Just(vec![]), 1 => collection::vec(number(u64::MAX), 0..20)];
    let erasure = (any_key(), any_key(), 0..9u64).prop_map(|(one, other, position)| Erasure {
        first: one.min(other),
        last: one.max(other),
        position: Lsn(position),
    });
    let keys = collection::btree_map(any_key(), (links, any::<bool>(), resumptions), 0..200);
    (keys, collection::vec(erasure, 0..4))
}

fn build((contents, erasures): (Contents, Vec<Erasure>)) -> Directory {
    let (mut directory, mut offset) = (Directory::default(), 0);
    for (key_number, (key, (links, begins_block, mut starts))) in (0..).zip(contents) {
        directory.push_key(key, links);
        starts.extend((begins_block || key_number == 0).then_some(0));
        starts.sort_unstable();
        starts.dedup();
        for resumes_at in starts.into_iter().map(Lsn) {
            let checksum = checksum(&u64::to_le_bytes(offset));
            let extent = Extent { offset, length: 1 + checksum % 9000, checksum };
            offset = extent.range().end;
            directory.blocks.push(BlockStart { key_number, resumes_at, extent });
        }
    }
    Directory { erasures: erasures.into(), ..directory }
}

/// The search of release 0.3.
fn blocks_of(directory: &Directory, key_number: u32, at: Lsn) -> Vec<(usize, Extent)> {
    let begun_by = |position| {
        let start = |block: &BlockStart| (block.key_number, block.resumes_at);
        directory.blocks.partition_point(|block| start(block) <= (key_number, position))
    };
    let numbers = (begun_by(Lsn::ZERO).saturating_sub(1)..begun_by(at)).rev();
    numbers.map(|number| (number, directory.blocks[number].extent)).collect()
}

fn assert_same(
    directory: &Directory,
    (index, mut pages): (Index, Stored),
    absent: &[Key],
    at: Lsn,
) {
    assert_eq!(index.erasures.sorted(), directory.erasures.sorted());
    let all = Vec::from_iter(directory.keys().map(|(key, _)| key));
    for &key in all.iter().chain(absent) {
        let number = directory.search(key);
        let listed = number.ok().map(|number| Listed { number, links: directory.links(number) });
        assert_eq!(index.find(key, &mut pages).unwrap(), listed);

        let mut next = Vec::new();
        let take = |key| {
            next.push(key);
            next.len() < 3
        };
        index.keys_from(key, &mut pages, take).unwrap();
        let following = &all[number.unwrap_or_else(|it| it) as usize..];
        assert_eq!(next, following[..following.len().min(3)]);

        for (number, at) in number.iter().flat_map(|it| [(*it, at), (*it, Lsn::MAX)]) {
            let mut blocks = index.blocks_of(number, at);
            let found = Vec::from_iter(std::iter::from_fn(|| blocks.next(&mut pages).unwrap()));
            assert_eq!(found, blocks_of(directory, number, at));
        }
    }
}

fn assert_equal(one: &Directory, other: &Directory) {
    let contents =
        |it: &Directory| (Vec::from_iter(it.keys()), it.blocks.clone(), it.erasures.sorted());
    assert_eq!(contents(one), contents(other));
}

proptest! {
    #[test]
    fn both_formats_answer_as_the_decoded_directory_does(
        contents in any_directory(),
        page_bytes in prop_oneof![0..300usize, Just(4096)],
        absent in collection::vec(any_key(), 20),
        at in number(u64::MAX).prop_map(Lsn),
    ) {
        let mut directory = build(contents);
        let ((paged, index_bytes), old) =
            (Index::encode(&directory, page_bytes), legacy::encode(&directory));
        assert_same(&directory, open_paged(&paged, index_bytes).unwrap(), &absent, at);
        assert_equal(&Directory::decode(&paged).unwrap(), &directory);
        directory.links.iter_mut().for_each(|links| links.has_only_deltas = false);
        assert_same(&directory, open_legacy(&old), &absent, at);
        assert_equal(&Directory::decode(&old).unwrap(), &directory);
    }

    /// The checksums above the index are not consulted here, as if its writer had erred.
    #[test]
    fn a_wrong_byte_causes_no_panic_and_is_refused_in_a_page(
        contents in any_directory(),
        place in any::<prop::sample::Index>(),
        flipped in 1..=u8::MAX,
    ) {
        let directory = build(contents);
        let (mut bytes, index_bytes) = Index::encode(&directory, 100);
        let place = place.index(bytes.len());
        prop_assert!(Directory::decode(&bytes[..place]).is_err());
        prop_assert!(Directory::decode(&[bytes.as_slice(), &[0]].concat()).is_err());
        bytes[place] ^= flipped;
        prop_assert!(Directory::decode(&bytes).is_err() || place < index_bytes);
    }
}

fn image_like(keys: u32) -> Directory {
    let links =
        Links { follows: None, last: Tag::of(Lsn(1)), depth: Some(0), has_only_deltas: false };
    let key = |block| Key { object: 16_384, block: 70_000 + block, ..Key::MIN };
    build(((0..keys).map(|it| (key(it), (links, it % 2 == 0, vec![]))).collect(), vec![]))
}

#[test]
fn the_keys_of_an_image_take_no_room_and_are_found_without_a_page() {
    let directory = image_like(8192);
    let (bytes, index_bytes) = Index::encode(&directory, 4096);
    assert!(index_bytes < 300 && bytes.len() < 9 * 4096, "{index_bytes} of {}", bytes.len());
    let (index, mut pages) = open_paged(&bytes, index_bytes).unwrap();
    let listed = index.find(directory.key(5000), &mut pages).unwrap().unwrap();
    assert_eq!((listed.number, pages.read_bytes), (5000, 0));
    index.blocks_of(5000, Lsn(1)).next(&mut pages).unwrap().unwrap();
    assert!((2048..4200).contains(&pages.read_bytes), "{}", pages.read_bytes);
    assert!(open_legacy(&legacy::encode(&directory)).0.weight() < 500);
}

#[test]
fn a_later_version_is_refused_by_name() {
    let mut bytes = Index::encode(&image_like(3), 4096).0;
    bytes[0] += 1;
    let refusal = Directory::decode(&bytes).map(drop).unwrap_err();
    assert!(refusal.to_string().contains("in format 4"), "{refusal}");
}

/// These bytes are in users' object storage. They must be read the same way for good.
#[test]
fn the_stored_form_stays_as_it_is() {
    const STORED: &str = "\
        030103000080800100f0a204041ee58c9cb305000080800100f4a204021e8ed58e830901020304050118cebffe\
        a903010200000225cfadc6a6070400011edcf7befd0e121000000022010001008080800100f0a2040800000000\
        00008080010000000000f0a2040100000000b7bc0200000200000000000000008080010000000000f4a2040100\
        000000b7bc02000002000001000002000003000004000005000009000007000001000000020000000000d31200\
        df03000b8ae5a2e108f4e8ad980600000000000000000000740700040000000000b21600008b440000e2d9ba88\
        060000000000000000000000";
    let mut directory = image_like(6);
    let links = Links {
        follows: Some(Tag::from_bits(9)),
        last: Tag::from_bits(7),
        depth: None,
        has_only_deltas: true,
    };
    directory.push_key(Key { kind: 1, space: 2, object: 3, part: 4, block: 5 }, links);
    directory.erasures.insert(&(Key::MIN..=directory.key(0)), Lsn(8));
    let byte = |at| u8::from_str_radix(&STORED[at..at + 2], 16).unwrap();
    let stored = Vec::from_iter((0..STORED.len()).step_by(2).map(byte));
    assert_equal(&Directory::decode(&stored).unwrap(), &directory);
}

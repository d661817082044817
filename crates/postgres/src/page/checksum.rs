//! Postgres's data checksums, as `pg_checksum_page` defines them.
//!
//! The page is read as rows of 32 words. Each column is hashed by a variant of FNV-1a from a seed
//! of its own, followed by two rows of zeros, and the columns are then folded together.

use super::{PAGE_BYTES, header};

const COLUMNS: usize = 32;
const ROW_BYTES: usize = COLUMNS * size_of::<u32>();
const FNV_PRIME: u32 = 16_777_619;

/// `checksumBaseOffsets`.
#[rustfmt::skip]
const SEEDS: [u32; COLUMNS] = [
    0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
    0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
    0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
    0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
];

/// What belongs in `pd_checksum` of `page` at `block` of its fork, whatever that field holds now.
/// `None` for a page that was never initialized, which has no checksum.
pub fn checksum(page: &[u8; PAGE_BYTES], block: u32) -> Option<u16> {
    if header::UPPER.read(page) == Ok(0) {
        return None;
    }
    let rows = page.as_chunks::<ROW_BYTES>().0;
    let mut first = rows[0];
    header::CHECKSUM.write(&mut first, 0).expect("the header is in the first row");

    let mut hashes = SEEDS;
    for row in [&first].into_iter().chain(&rows[1..]).chain(&[[0; ROW_BYTES]; 2]) {
        for (hash, word) in hashes.iter_mut().zip(row.as_chunks().0) {
            let mixed = *hash ^ u32::from_le_bytes(*word);
            *hash = mixed.wrapping_mul(FNV_PRIME) ^ mixed >> 17;
        }
    }
    let folded = hashes.into_iter().fold(block, |folded, hash| folded ^ hash);
    // Zero is left to mean that there is none.
    Some((folded % u32::from(u16::MAX)) as u16 + 1)
}

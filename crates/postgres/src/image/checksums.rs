//! Verifies the data checksums of a source's pages, as `pg_checksums` does.

use std::os::unix::fs::FileExt;

use silt_base::{Context, Error, PostgresVersion, Result};

use super::contents::{Contents, path_of};
use super::side_by_side;
use super::tree::Tree;
use crate::page::{PAGE_BYTES, header};

/// `checksumBaseOffsets`: a page is summed in 32 columns, which start from these.
#[rustfmt::skip]
const SEEDS: [u32; 32] = [
    0x5B1F_36E9, 0xB852_5960, 0x02AB_50AA, 0x1DE6_6D2A, 0x79FF_467A, 0x9BB9_F8A3, 0x217E_7CD2,
    0x83E1_3D2C, 0xF8D4_474F, 0xE39E_B970, 0x42C6_AE16, 0x9932_16FA, 0x7B09_3B5D, 0x98DA_FF3C,
    0xF718_902A, 0x0B1C_9CDB, 0xE58F_764B, 0x1876_36BC, 0x5D7B_3BB1, 0xE73D_E7DE, 0x92BE_C979,
    0xCCA6_C0B2, 0x304A_0979, 0x85AA_43D4, 0x7831_25BB, 0x6CA8_EAA2, 0xE407_EAC6, 0x4B5C_FC3E,
    0x9FBF_8C76, 0x15CA_20BE, 0xF2CA_9FD3, 0x959B_D756,
];
const FNV_PRIME: u32 = 16_777_619;
const ROW_BYTES: usize = size_of_val(&SEEDS);
const PD_CHECKSUM: std::ops::Range<usize> = 8..10;

/// Covers all files of relations but the source's originals, which are checked as they are read.
pub fn check_copy(tree: &Tree, version: PostgresVersion) -> Result<()> {
    side_by_side(&Contents::relation_files(tree)?, |segment| {
        let path = path_of(*segment, version);
        let (file, mut page) = (tree.file(&path)?, [0; PAGE_BYTES]);
        let mut offsets = (0..file.metadata()?.len()).step_by(PAGE_BYTES);
        let checked = offsets.try_for_each(|offset| {
            file.read_exact_at(&mut page, offset)?;
            check_page(&page, segment.page_at(offset).block)
        });
        checked.context(path)
    })
}

/// A page that was never initialized has no checksum.
pub fn check_page(page: &[u8], block: u32) -> Result<()> {
    if header::UPPER.read(page)? == 0 || page[PD_CHECKSUM] == checksum(page, block).to_le_bytes() {
        return Ok(());
    }
    Err(Error::invalid(format_args!("checksum verification failed in block {block}")))
}

/// `pg_checksum_page`.
fn checksum(page: &[u8], block: u32) -> u16 {
    let rows = page.as_chunks::<ROW_BYTES>().0;
    let (mut sums, mut first) = (SEEDS, rows[0]);
    first[PD_CHECKSUM].fill(0);
    for row in [&first].into_iter().chain(&rows[1..]).chain(&[[0; ROW_BYTES]; 2]) {
        for (sum, word) in sums.iter_mut().zip(row.as_chunks().0) {
            let mixed = *sum ^ u32::from_le_bytes(*word);
            *sum = mixed.wrapping_mul(FNV_PRIME) ^ (mixed >> 17);
        }
    }
    (sums.iter().fold(block, |all, sum| all ^ sum) % u32::from(u16::MAX) + 1) as u16
}

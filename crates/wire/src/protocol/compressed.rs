//! Values as `pages::Service::read_compressed` sends them: a checksum, and an LZ4 block.
//!
//! The dictionary is an earlier version of the value that both sides have, so a page of which one
//! row has changed takes about 100 bytes. If the sides differ in that version, the checksum fails.

use bytes::Bytes;
use lz4_flex::block;
use silt_base::checksum;

/// With an empty `earlier`, the result needs none.
pub fn compress(value: &[u8], earlier: &[u8]) -> Bytes {
    let block = block::compress_with_dict(value, earlier);
    [&checksum(value).to_le_bytes(), &block[..]].concat().into()
}

/// `None` if the value is longer than `bytes_max`, or was compressed against another `earlier`.
pub fn decompress(compressed: &[u8], earlier: &[u8], bytes_max: usize) -> Option<Bytes> {
    let (sum, block) = compressed.split_first_chunk()?;
    let value = block::decompress_with_dict(block, bytes_max, earlier).ok()?;
    (checksum(&value).to_le_bytes() == *sum).then(|| value.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_change_is_small_and_needs_the_very_same_earlier_version() {
        let mut earlier =
            Vec::from_iter((0..2048u32).flat_map(|it| checksum(&it.to_le_bytes()).to_le_bytes()));
        let mut value = earlier.clone();
        value[4000..4020].fill(7);
        let (alone, change) = (compress(&value, &[]), compress(&value, &earlier));
        assert!(change.len() < 200 && alone.len() > 8000, "{}", change.len());
        assert_eq!(decompress(&change, &earlier, 8192).unwrap(), value);
        earlier[100] ^= 1;
        assert_eq!(decompress(&change, &earlier, 8192), None);
        assert_eq!(decompress(&change, &[], 8192), None);
        assert_eq!(decompress(&alone, &earlier, 8192).unwrap(), value);
    }
}

//! Chooses the ranges in which all keys are read from etcd.
//!
//! etcd walks every key of a range to count them, whatever the limit, and commits wait meanwhile.
//! So a page does not ask for all that is left, but for a prefix that the last page suggests.

use crate::Entry;

/// The keys from `start` on that share its first `depth` bytes.
pub struct ScanRange {
    pub start: Vec<u8>,
    depth: usize,
}

impl ScanRange {
    pub fn first() -> Self {
        Self { start: vec![0], depth: 0 }
    }

    /// No UTF-8 text holds the byte 0xFF, or one that is near enough to overflow.
    pub fn end(&self) -> Vec<u8> {
        match self.start[..self.depth].split_last() {
            Some((last, rest)) => [rest, &[last + 1]].concat(),
            None => vec![0xFF],
        }
    }

    /// The range that goes on where `page`, the first entries of this one, has left off.
    pub fn after(&self, page: &[Entry], is_full: bool) -> Option<Self> {
        match page {
            [first, .., last] if is_full => {
                let shared = first.key.bytes().zip(last.key.bytes()).take_while(|(a, b)| a == b);
                Some(Self { start: [last.key.as_bytes(), &[0]].concat(), depth: shared.count() })
            }
            _ if self.depth == 0 => None,
            [] => Some(Self { start: self.end(), depth: self.depth - 1 }),
            _ => Some(Self { start: self.end(), depth: self.depth }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Revision;

    #[test]
    fn every_key_is_read_once_and_few_are_walked_in_vain() {
        const PAGE: usize = 100;
        let id = |number: u64| format!("{:016x}", number.wrapping_mul(0x9E37_79B9_7F4A_7C15));
        let mut keys = Vec::from(["a", "b", "b/", "zé", "\u{10FFFF}"].map(String::from));
        for table in ["branch", "tenant/é", "timeline"] {
            keys.extend((0..30_000).map(|number| format!("{table}/{}", id(number))));
        }
        keys.sort();
        let place = |bound: &[u8]| keys.partition_point(|key| key.as_bytes() < bound);
        let entry = |key: &String| Entry { key: key.clone(), value: vec![], revision: Revision(0) };
        let (mut next, mut read, mut walked) = (Some(ScanRange::first()), Vec::new(), 0);
        while let Some(range) = next {
            let within = &keys[place(&range.start)..place(&range.end())];
            let page = Vec::from_iter(within.iter().take(PAGE).map(entry));
            walked += within.len();
            next = range.after(&page, page.len() == PAGE);
            read.extend(page.into_iter().map(|entry| entry.key));
        }
        assert!(read == keys);
        // Ranges that reach to the end would walk each key 450 times.
        assert!(walked < 20 * keys.len(), "{walked}");
    }
}

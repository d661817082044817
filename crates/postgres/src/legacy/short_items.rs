//! The two items of [`crate::state`] that earlier releases stored without their last field.

use silt_base::Key;

use crate::state::{Item, LastRecord, LatestCommit, decode_exactly};

/// A time, and the next transaction id.
type ShortLatestCommit = (i64, u64);
/// The record's end, and its length.
type ShortLastRecord = (u64, u64);
/// Postcard's `None`.
const ABSENT: u8 = 0;

/// The value in today's form, if it has exactly the earlier one.
pub fn complete(key: Key, value: &[u8]) -> Option<Vec<u8>> {
    let is_short = key == LatestCommit::KEY && decode_exactly::<ShortLatestCommit>(value).is_some()
        || key == LastRecord::KEY && decode_exactly::<ShortLastRecord>(value).is_some();
    is_short.then(|| [value, &[ABSENT]].concat())
}

#[cfg(test)]
mod tests {
    use silt_base::Lsn;

    use super::*;
    use crate::wal::Boundary;

    #[test]
    fn an_item_may_lack_its_whole_last_field_but_no_part_of_it() {
        let old = LastRecord::decode(&[100, 40]).unwrap();
        assert_eq!((Boundary::from(old).last_start, old.fingerprint), (Lsn(60), None));
        assert!(LastRecord::decode(&[100, 40, 1, 1, 2, 3, 4]).unwrap().fingerprint.is_some());
        assert_eq!(LatestCommit::decode(&[2, 3]).unwrap().last_end, None);
        assert_eq!(LatestCommit::decode(&[2, 3, 1, 9]).unwrap().last_end, Some(Lsn(9)));
        for bad in [&[100][..], &[100, 40, 1], &[100, 40, 2], &[100, 40, 0, 0], &[100, 40, 1, 200]]
        {
            assert!(LastRecord::decode(bad).is_none() && LatestCommit::decode(bad).is_none());
        }
    }
}

//! The items of [`crate::state`] that earlier releases stored without their last fields.

use silt_base::{Key, PostgresVersion};

use crate::state::{Control, Item, LastRecord, LatestCommit, Parameters, decode_exactly};

/// A time, and the next transaction id.
type ShortLatestCommit = (i64, u64);
/// The record's end, and its length.
type ShortLastRecord = (u64, u64);
/// The format, the system identifier, the nonce and the parameters.
type ShortControl = (u8, u64, [u8; 32], Parameters);
/// Postcard's `None`.
const ABSENT: u8 = 0;

/// The value in today's form, if it has exactly the earlier one.
pub fn complete(key: Key, value: &[u8]) -> Option<Vec<u8>> {
    if key == Control::KEY {
        let (short, is_char_signed) = (decode_exactly::<ShortControl>(value)?, true);
        return postcard::to_stdvec(&(short, PostgresVersion::unstated(), is_char_signed)).ok();
    }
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
    fn a_control_item_without_a_version_is_of_15() {
        let of = |version| Control::new(version, 7, Parameters::default());
        let stored = of(PostgresVersion::V18).encode();
        let without_last = |bytes| Control::decode(&stored[..stored.len() - bytes]);
        assert_eq!(without_last(0), Some(of(PostgresVersion::V18)));
        assert_eq!(without_last(1), None);
        assert_eq!(without_last(2), Some(of(PostgresVersion::V15)));
    }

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

//! How wrong the time in a commit record may be, as earlier releases noted in the two bytes of
//! padding that `XLogRecord` has before its checksum.

use crate::state::CommitTime;

const MAY_BE_EARLIER: u16 = 1 << 15;
const MAY_BE_LATER: u16 = 1 << 14;
const MANTISSA_BITS: u32 = 9;
const MANTISSA_MAX: u64 = (1 << MANTISSA_BITS) - 1;
const EXPONENT_MAX: u32 = 31;
/// The largest error is then 139 years.
const UNIT_MICROSECONDS: u64 = 4000;

/// Two flags for the directions, five bits of exponent, and the mantissa. Zero is no error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockError(pub(crate) u16);

impl ClockError {
    /// The earliest and the latest time of a commit that is `dated` with this error.
    pub fn around(self, dated: CommitTime) -> [CommitTime; 2] {
        let exponent = u32::from(self.0) >> MANTISSA_BITS & EXPONENT_MAX;
        let size = ((u64::from(self.0) & MANTISSA_MAX) << exponent) * UNIT_MICROSECONDS;
        let by = |flag| if self.0 & flag == 0 { 0 } else { size as i64 };
        [-by(MAY_BE_EARLIER), by(MAY_BE_LATER)].map(|by| CommitTime(dated.0.saturating_add(by)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_reaches_only_in_its_direction_and_never_overflows() {
        let around = |bits, dated| ClockError(bits).around(CommitTime(dated)).map(|it| it.0);
        assert_eq!(around(0, 7), [7, 7]);
        assert_eq!(around(MAY_BE_LATER | 3, 0), [0, 12_000]);
        assert_eq!(around(MAY_BE_EARLIER | 2 << MANTISSA_BITS | 3, 0), [-48_000, 0]);
        assert_eq!(around(u16::MAX, i64::MAX)[1], i64::MAX);
    }
}

//! Positions in a timeline's log.

use std::fmt;
use std::ops::{Add, AddAssign};
use std::str::FromStr;

use crate::Error;
use crate::id::text_or_number;

/// A byte offset in a timeline's log: Postgres's own log sequence number.
///
/// A record is *at* the position where it ends, so the state at `L` reflects exactly the records
/// that lie wholly before byte `L`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lsn(pub u64);

impl Lsn {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    /// The bytes of log from `earlier` to here, or zero if it is not earlier.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u64> for Lsn {
    type Output = Self;

    fn add(self, bytes: u64) -> Self {
        Self(self.0.saturating_add(bytes))
    }
}

impl AddAssign<u64> for Lsn {
    fn add_assign(&mut self, bytes: u64) {
        *self = *self + bytes;
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl FromStr for Lsn {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let half = |digits| u32::from_str_radix(digits, 16).ok().map(u64::from);
        text.split_once('/')
            .and_then(|(high, low)| Some(Self(half(high)? << 32 | half(low)?)))
            .ok_or_else(|| {
                Error::invalid(format_args!("{text:?} is not a position like 0/16B3748"))
            })
    }
}

text_or_number!(Lsn, u64);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_and_prints_as_postgres_does() {
        assert_eq!("1A/16B3748".parse(), Ok(Lsn(0x1A_016B_3748)));
        assert_eq!(Lsn(0x1A_016B_3748).to_string(), "1A/16B3748");
        for bad in ["", "1", "1/", "/1", "1/100000000", "1/2/3"] {
            assert!(bad.parse::<Lsn>().is_err(), "{bad}");
        }
    }
}

//! Moments of the clock and of a branch's past.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use chrono::{DateTime, SecondsFormat};
use silt_base::{Error, Lsn};
use utoipa::ToSchema;

use super::serde_as_text;

const TIME_FORM: &str = "a time with a zone, like 2027-01-04T10:00:00Z or 2027-01-04 05:00:00-05";

/// A time, written as in RFC 3339. It counts microseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
#[schema(value_type = String, format = DateTime, example = "2027-01-04T10:00:00Z")]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// The end of the year 9999, beyond which RFC 3339 cannot write.
    pub const MAX: Self = Self(253_402_300_799_999_999);

    pub fn now() -> Self {
        SystemTime::now().into()
    }

    /// How long after `earlier` this is, or zero if it is not after.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(micros(duration))).min(Self::MAX)
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(micros(duration)))
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Self(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }
}

impl From<Timestamp> for SystemTime {
    fn from(time: Timestamp) -> Self {
        Self::UNIX_EPOCH + Duration::from_micros(time.0)
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time =
            DateTime::from_timestamp_micros(self.min(&Self::MAX).0 as i64).ok_or(fmt::Error)?;
        formatter.pad(&time.to_rfc3339_opts(SecondsFormat::AutoSi, true))
    }
}

/// Reads RFC 3339 and what Postgres prints for a `timestamptz`. A time with no zone is refused,
/// since only its writer knows which moment it means.
impl FromStr for Timestamp {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let time = DateTime::parse_from_str(&text.replacen('T', " ", 1), "%Y-%m-%d %H:%M:%S%.f%#z");
        let micros = time.ok().and_then(|time| u64::try_from(time.timestamp_micros()).ok());
        micros.map(Self).ok_or_else(|| Error::invalid(format_args!("{text:?} is not {TIME_FORM}")))
    }
}

serde_as_text!(Timestamp);

/// A moment of a branch's past: a position like `0/16B3748`, or a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum At {
    /// The last whole record at or before this position.
    Position(Lsn),
    /// The last record that was surely saved by this time.
    Time(Timestamp),
}

/// What `At` reads, apart from days that do not exist and some looser spellings of a time.
const AT_PATTERN: &str = "^([0-9A-Fa-f]{1,8}/[0-9A-Fa-f]{1,8}|\
    (19[7-9][0-9]|[2-9][0-9]{3})-(0[1-9]|1[0-2])-(0[1-9]|[12][0-9]|3[01])[T ]\
    ([01][0-9]|2[0-3]):[0-5][0-9]:[0-5][0-9]([.][0-9]{1,9})?(Z|[+-][01][0-9](:[0-5][0-9])?))$";

impl utoipa::PartialSchema for At {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        utoipa::openapi::ObjectBuilder::new()
            .schema_type(utoipa::openapi::Type::String)
            .description(Some("A position like `0/16B3748`, or a time with a zone as in RFC 3339."))
            .pattern(Some(AT_PATTERN))
            .examples(["0/16B3748"])
            .into()
    }
}

impl ToSchema for At {}

impl From<Lsn> for At {
    fn from(position: Lsn) -> Self {
        Self::Position(position)
    }
}

impl fmt::Display for At {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Position(position) => position.fmt(formatter),
            Self::Time(time) => time.fmt(formatter),
        }
    }
}

impl FromStr for At {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        text.parse().map(Self::Position).or_else(|_| text.parse().map(Self::Time)).map_err(|_| {
            Error::invalid(format_args!(
                "{text:?} is neither a position like 0/16B3748 nor {TIME_FORM}"
            ))
        })
    }
}

serde_as_text!(At);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_times_that_people_and_postgres_write() {
        let expected = Timestamp(1_799_056_800_250_000);
        assert_eq!(expected.to_string(), "2027-01-04T10:00:00.250Z");
        for text in [
            "2027-01-04T10:00:00.25Z",
            "2027-01-04 10:00:00.25+00",
            "2027-01-04 15:30:00.250000+05:30",
        ] {
            assert_eq!(text.parse(), Ok(At::Time(expected)), "{text}");
        }
        assert_eq!("0/10".parse(), Ok(At::Position(Lsn(16))));
        assert!("yesterday".parse::<At>().is_err());
        assert!("1969-01-01T00:00:00Z".parse::<At>().is_err());
    }

    #[test]
    fn refuses_a_time_without_a_zone() {
        for text in ["2027-01-04 10:00:00.25", "2027-01-04T10:00:00"] {
            for refusal in [text.parse::<At>().unwrap_err(), text.parse::<Timestamp>().unwrap_err()]
            {
                assert!(refusal.to_string().contains("with a zone"), "{refusal}");
            }
        }
    }
}

//! Arguments that several commands share.

use std::fmt;
use std::io::Write;
use std::str::FromStr;

use jiff::civil::DateTime;
use jiff::tz::{AmbiguousOffset, TimeZone};
use silt_api::{At, Timestamp};
use silt_base::{Error, Result};

/// `tenant/branch`.
#[derive(Clone)]
pub struct BranchPath {
    pub tenant: String,
    pub branch: String,
}

impl FromStr for BranchPath {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (tenant, branch) = text.split_once('/').ok_or_else(|| {
            Error::invalid(format_args!("name a tenant and a branch, as in {text}/main"))
        })?;
        silt_api::check_tenant_name(tenant)?;
        silt_api::check_branch_name(branch)?;
        Ok(Self { tenant: tenant.to_owned(), branch: branch.to_owned() })
    }
}

impl fmt::Display for BranchPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.tenant, self.branch)
    }
}

/// A branch, now or at a moment of its past.
#[derive(clap::Args)]
pub struct BranchAt {
    /// A tenant and a branch, like shop/main
    #[arg(value_name = "TENANT/BRANCH")]
    pub path: BranchPath,
    /// A past position like 0/16B3748, or a time like 2027-01-04T10:00:00Z (with no zone, it is in yours)
    #[arg(long, value_name = "LSN|TIME", value_parser = moment)]
    pub at: Option<At>,
}

/// Reads an LSN or a time. A time with no zone is in the user's, and standard error says what it means.
pub fn moment(text: &str) -> Result<At> {
    let Ok(on_the_clock) = DateTime::strptime("%F %T%.f", text.replacen('T', " ", 1)) else {
        return text.parse();
    };
    let zone = TimeZone::try_system().map_err(|error| {
        Error::invalid(format_args!(
            "{text:?} has no zone, and yours is not known ({error}); add an offset, like Z or -05"
        ))
    })?;
    let (time, understood) = in_zone(on_the_clock, &zone)?;
    // `eprintln!` would panic if the reader has gone.
    let _ = writeln!(std::io::stderr(), "Reading {understood}.");
    Ok(At::Time(time))
}

/// The one moment at which the clocks of `zone` showed `on_the_clock`, and words that say so.
fn in_zone(on_the_clock: DateTime, zone: &TimeZone) -> Result<(Timestamp, String)> {
    let name = zone.iana_name().unwrap_or("your time zone");
    let refusal = |what: &str, before, after| {
        let written = |offset| format!("{on_the_clock}{offset}");
        Error::invalid(format_args!(
            "the clocks of {name} {what} {on_the_clock}; add an offset, as in {} or {}",
            written(before),
            written(after)
        ))
    };
    let offset = match zone.to_ambiguous_timestamp(on_the_clock).offset() {
        AmbiguousOffset::Unambiguous { offset } => offset,
        AmbiguousOffset::Gap { before, after } => return Err(refusal("skip", before, after)),
        AmbiguousOffset::Fold { before, after } => return Err(refusal("repeat", before, after)),
    };
    let micros = offset.to_timestamp(on_the_clock).ok().map(|time| time.as_microsecond());
    let time =
        micros.and_then(|micros| micros.try_into().ok()).map(Timestamp).ok_or_else(|| {
            Error::invalid(format_args!("{on_the_clock} in {name} is not from 1970 to 9999"))
        })?;
    Ok((time, format!("{on_the_clock} in {name} (UTC{offset}) as {time}")))
}

/// Reads a duration like `90s`, `2h` or `7days` as whole seconds.
pub fn seconds(text: &str) -> Result<u64> {
    let duration = humantime::parse_duration(text).map_err(|_| {
        Error::invalid(format_args!("{text:?} is not a duration like 90s, 2h or 7days"))
    })?;
    Ok(duration.as_secs().saturating_add(u64::from(duration.subsec_nanos() > 0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_new_york(text: &str) -> Result<String> {
        let zone = TimeZone::posix("EST5EDT,M3.2.0,M11.1.0").unwrap();
        in_zone(text.parse().unwrap(), &zone).map(|(time, _)| time.to_string())
    }

    #[test]
    fn a_time_has_the_offset_of_its_own_season() {
        assert_eq!(in_new_york("2027-01-10 10:00:00.25").unwrap(), "2027-01-10T15:00:00.250Z");
        assert_eq!(in_new_york("2027-07-10 10:00:00").unwrap(), "2027-07-10T14:00:00Z");
        assert!(in_new_york("1969-07-10 10:00:00").is_err());
    }

    #[test]
    fn an_hour_that_is_repeated_or_skipped_is_refused_with_times_that_work() {
        for (text, why, first) in [
            ("2027-11-07T01:30:00", "repeat", "2027-11-07T05:30:00Z"),
            ("2027-03-14T02:30:00", "skip", "2027-03-14T07:30:00Z"),
        ] {
            let refusal = in_new_york(text).unwrap_err().to_string();
            assert!(refusal.contains(why), "{refusal}");
            let offered = Vec::from_iter(refusal.split(' ').filter_map(|it| it.parse::<At>().ok()));
            assert_eq!((offered.len(), offered[0]), (2, first.parse().unwrap()), "{refusal}");
        }
    }

    #[test]
    fn an_offset_is_never_ignored() {
        for text in ["2027-01-04 15:30:00+05:30", "2027-01-04T05:00:00-05", "2027-01-04T10:00:00Z"]
        {
            assert_eq!(moment(text).unwrap().to_string(), "2027-01-04T10:00:00Z");
        }
        for text in ["2027-01-04 10:00:00 EST", "2027-01-04T10:00:00[Asia/Tokyo]", "2027-01-04"] {
            assert!(moment(text).is_err(), "{text}");
        }
    }
}

//! Sizes as people write them in options.

use crate::{Error, Result};

/// Reads a byte count such as `4096`, `64KiB`, `16MB` or `2G`. All units are powers of 1024.
pub fn parse_size(text: &str) -> Result<u64> {
    let digits = text.find(|letter: char| !letter.is_ascii_digit()).unwrap_or(text.len());
    let (number, unit) = text.split_at(digits);
    let shift = match unit.trim().to_ascii_lowercase().as_str() {
        "" | "b" => Some(0),
        "k" | "kb" | "kib" => Some(10),
        "m" | "mb" | "mib" => Some(20),
        "g" | "gb" | "gib" => Some(30),
        "t" | "tb" | "tib" => Some(40),
        _ => None,
    };
    shift
        .and_then(|shift| number.parse::<u64>().ok()?.checked_mul(1 << shift))
        .ok_or_else(|| Error::invalid(format_args!("{text:?} is not a size like 64MiB")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_unit_is_binary_and_nothing_else_passes() {
        let sizes = ["4096", "64KiB", "16 MB", "2g"].map(|text| parse_size(text).unwrap());
        assert_eq!(sizes, [4096, 64 << 10, 16 << 20, 2 << 30]);
        for bad in ["", "MiB", "-1", "1.5G", "1 parsec", "99999999T"] {
            assert!(parse_size(bad).is_err(), "{bad}");
        }
    }
}

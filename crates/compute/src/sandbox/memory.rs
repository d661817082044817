//! Has the kernel allocate the first of a waiting Postgres's shared buffers.
//!
//! Otherwise its first backend does, a page at a time, and that costs more than filling them.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;

const STEP_BYTES: usize = 256 << 10;

/// Reads up to `bytes` from the start of the postmaster's shared memory, while `is_wanted`.
/// Postgres hands out its buffers in order, and they lie near the start.
pub fn touch(postmaster: u32, bytes: u64, is_wanted: impl Fn() -> bool) -> std::io::Result<()> {
    let maps = fs::read_to_string(format!("/proc/{postmaster}/maps"))?;
    let shared = largest_shared_mapping(&maps).unwrap_or_default();
    let memory = File::open(format!("/proc/{postmaster}/mem"))?;
    let mut ignored = vec![0; STEP_BYTES];
    let steps = (shared.start..shared.end.min(shared.start + bytes)).step_by(STEP_BYTES);
    steps.take_while(|_| is_wanted()).try_for_each(|at| memory.read_at(&mut ignored, at).map(drop))
}

/// Each line of `maps` begins like `7f3a40000000-7f3a48e00000 rw-s`.
fn largest_shared_mapping(maps: &str) -> Option<Range<u64>> {
    let shared = maps.lines().filter_map(|line| {
        let (start, end) = line.split_once(" rw-s ")?.0.split_once('-')?;
        Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
    });
    shared.max_by_key(|mapping| mapping.end - mapping.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn private_and_small_mappings_are_passed_over() {
        let maps = "1000-f000 rw-p 0 00:00 0 [heap]\n\
                    10000-11000 rw-s 0 00:01 3 /SYSV0001 (deleted)\n\
                    20000-28000 rw-s 0 00:01 4 /dev/zero (deleted)\n";
        assert_eq!(largest_shared_mapping(maps), Some(0x20000..0x28000));
    }
}

//! Keeps the process below its memory limit, by making the cache and the memtables give way.
//!
//! Each use of memory has a bound, but the allocator's share has none, and all may peak at once.
//! The cache can shrink at any moment, and memtables as fast as they are flushed.

use std::convert::Infallible;
use std::time::Duration;

use silt_layers::Store;

use crate::metrics::METRICS;

/// A scan can fill 100 MiB of cache in this time.
const INTERVAL: Duration = Duration::from_millis(200);
/// Reads still need room for directories.
const CACHE_PERCENT_MIN: u64 = 20;
/// The cache is whole while this percentage of the limit is unused.
const SLACK_PERCENT: u64 = 25;

pub(crate) async fn keep_below(limit: u64, store: Store) -> Infallible {
    let mut applied = 100;
    loop {
        METRICS.memory_cache_percent.set(applied as i64);
        tokio::time::sleep(INTERVAL).await;
        let limit = limit + store.disk_index_bytes();
        let percent = resident_bytes().map_or(100, |resident| cache_percent(resident, limit));
        if percent < 100 || applied < 100 {
            let store = store.clone();
            let shrink = move || {
                store.limit_memory(percent);
                // The allocator would keep what is freed for a second, in which loads free hundreds of MiB.
                silt_base::runtimes::return_memory();
            };
            // It fails only when the runtime is shutting down.
            let _ = tokio::task::spawn_blocking(shrink).await;
            applied = percent;
        }
    }
}

/// How much of its size the cache may have: as much as is left of the slack.
fn cache_percent(resident: u64, limit: u64) -> u64 {
    let slack = limit * SLACK_PERCENT / 100;
    (100 * limit.saturating_sub(resident) / slack).clamp(CACHE_PERCENT_MIN, 100)
}

fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    Some(kibibytes?.trim().parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_shrinks_as_the_process_uses_up_its_slack() {
        let percents = [0, 1500, 1750, 2000, 9000].map(|resident| cache_percent(resident, 2000));
        assert_eq!(percents, [100, 100, 50, CACHE_PERCENT_MIN, CACHE_PERCENT_MIN]);
    }

    #[test]
    fn memory_that_was_written_counts_as_resident() {
        let written = std::hint::black_box(vec![1u8; 64 << 20]);
        assert!(resident_bytes().unwrap() > written.len() as u64);
    }
}

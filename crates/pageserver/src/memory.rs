//! Keeps the process below its memory limit, by making the cache, the memtables and background work give way.
//!
//! Each use of memory has a bound, but together they exceed the limit, and the allocator's share has none.
//! The cache can shrink at any moment, memtables as fast as they are flushed, and merges as they end.

use std::convert::Infallible;
use std::time::Duration;

use silt_layers::Store;

use crate::metrics::METRICS;

const INTERVAL: Duration = Duration::from_millis(200);
/// From half of the limit on. Bulk loads can take 300 MiB of fresh memory in the longer interval.
const INTERVAL_WHEN_NEAR: Duration = Duration::from_millis(20);
/// Reads still need room for directories.
const CACHE_PERCENT_MIN: u64 = 20;
/// The cache is whole while this percentage of the limit is unused.
const SLACK_PERCENT: u64 = 25;
/// For each look. Work takes a while to give way, and must not be let loose by one dip.
const RECOVERY_PERCENT: u64 = 1;

pub(crate) async fn keep_below(limit: u64, store: Store) -> Infallible {
    let mut applied = 100;
    loop {
        METRICS.memory_cache_percent.set(applied as i64);
        let (resident, limit) = (resident_bytes().unwrap_or(0), limit + store.disk_index_bytes());
        let percent = cache_percent(resident, limit).min(applied + RECOVERY_PERCENT);
        if percent < 100 || applied < 100 {
            let (store, is_short, was_short) = (store.clone(), percent < 100, applied < 100);
            let shrink = move || {
                store.limit_memory(percent);
                if is_short != was_short {
                    silt_base::runtimes::report_shortage(is_short);
                }
            };
            // It fails only when the runtime is shutting down.
            let _ = tokio::task::spawn_blocking(shrink).await;
            applied = percent;
        }
        let is_near = applied < 100 || resident > limit / 2;
        tokio::time::sleep(if is_near { INTERVAL_WHEN_NEAR } else { INTERVAL }).await;
    }
}

/// How much of its size the cache may have: as much as is left of the first half of the slack. The
/// second half is for the time that work takes to give way.
fn cache_percent(resident: u64, limit: u64) -> u64 {
    let half = limit * SLACK_PERCENT / 200;
    (100 * (limit - half).saturating_sub(resident) / half).clamp(CACHE_PERCENT_MIN, 100)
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
        let percents = [0, 1500, 1625, 1750, 9000].map(|resident| cache_percent(resident, 2000));
        assert_eq!(percents, [100, 100, 50, CACHE_PERCENT_MIN, CACHE_PERCENT_MIN]);
    }

    #[test]
    fn memory_that_was_written_counts_as_resident() {
        let written = std::hint::black_box(vec![1u8; 64 << 20]);
        assert!(resident_bytes().unwrap() > written.len() as u64);
    }
}

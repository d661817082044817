//! Has Postgres's background writer evict pages while it would otherwise sleep.

use std::ffi::c_int;
use std::time::{Duration, Instant};

use crate::compute::Compute;

/// How often it looks whether the host has lowered the target of a large scratch.
const LOOK_MILLIS: c_int = 250;

/// Returns what `wait`, which takes milliseconds or -1, would have returned for `timeout`.
pub fn evict_during(compute: &Compute, timeout: c_int, wait: impl Fn(c_int) -> c_int) -> c_int {
    let (scratch, began) = (&compute.files.scratch, Instant::now());
    let timeout = u64::try_from(timeout).ok().map(Duration::from_millis);
    loop {
        let is_busy = scratch.evict_in_background(&compute.files.host);
        let left = timeout.map_or(-1, |it| it.saturating_sub(began.elapsed()).as_millis() as c_int);
        let until_look = is_busy.then_some(0).or(scratch.is_large().then_some(LOOK_MILLIS));
        match until_look.filter(|&it| left < 0 || it < left).map(&wait) {
            None => return wait(left),
            Some(0) => {}
            Some(ready) => return ready,
        }
    }
}

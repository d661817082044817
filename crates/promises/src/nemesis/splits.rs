//! Aims a fault at each step of a split in turn.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rand::Rng;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::cue::{SPLIT_BEGINS, SPLIT_HAS_SWITCHED, SPLIT_IS_WANTED};

/// No client answers once every tenant has all its shards.
const BEGIN_PATIENCE: Duration = Duration::from_secs(3);
const SWITCH_PATIENCE: Duration = Duration::from_secs(20);

/// A client sees only the request and the switch, so each step is so many milliseconds after one of them.
/// The last follows from the settings, under which history expires within seconds.
static STEPS: [(&str, &Notify, Range<u64>); 4] = [
    ("future owners prepare", &SPLIT_BEGINS, 0..100),
    ("the catalog has switched", &SPLIT_HAS_SWITCHED, 0..1),
    ("new shards adopt and upload", &SPLIT_HAS_SWITCHED, 20..500),
    ("old layers are rewritten and collected", &SPLIT_HAS_SWITCHED, 2000..8000),
];

/// Has a client split a tenant, and returns amid the step whose turn it is.
pub async fn until_next_step(random: &mut impl Rng) {
    static TURN: AtomicUsize = AtomicUsize::new(0);
    let (step, cue, delay_ms) = &STEPS[TURN.fetch_add(1, Relaxed) % STEPS.len()];
    let (begun, cue) = (SPLIT_BEGINS.notified(), cue.notified());
    SPLIT_IS_WANTED.notify_one();
    if timeout(BEGIN_PATIENCE, begun).await.is_ok() && timeout(SWITCH_PATIENCE, cue).await.is_ok() {
        sleep(Duration::from_millis(random.random_range(delay_ms.clone()))).await;
        eprintln!("a kill is aimed at the step of a split in which {step}");
    }
}

//! Tells a peer that is slow all the time, being starved or behind a lossy link, from one that has
//! had a hiccup or a hard request. Checks see neither, since both answer well within a second.

use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};

const PINGS: u32 = 20;
/// Long enough that the pings meet the peer at different moments.
const PAUSE: Duration = Duration::from_millis(10);
/// A ping is late if it takes this much longer than the fastest. A caller whose own request has
/// taken this long has reason to ask [`is_sluggish`].
pub const LATE: Duration = Duration::from_millis(20);
/// Also what TCP takes to resend a packet, at the least.
const PING_TIMEOUT: Duration = Duration::from_millis(200);
/// One late ping can be anything. A sluggish peer has more, and loses this much time over them.
const LATE_PINGS_MIN: usize = 2;
const LOST_TIME_MIN: Duration = Duration::from_millis(300);

/// Pings a peer up to 20 times, which takes 0.2 to 0.6 s. `ping` must be trivial to answer.
pub async fn is_sluggish<F: Future>(ping: impl Fn() -> F) -> bool {
    let mut times = Vec::new();
    for _ in 0..PINGS {
        let began = Instant::now();
        times.push(timeout(PING_TIMEOUT, ping()).await.map_or(Duration::MAX, |_| began.elapsed()));
        if shows_sluggishness(&times) {
            return true;
        }
        sleep(PAUSE).await;
    }
    false
}

/// `Duration::MAX` stands for no answer.
fn shows_sluggishness(times: &[Duration]) -> bool {
    let round_trip = times.iter().copied().min().filter(|&time| time < Duration::MAX);
    let delay = |time: &Duration| PING_TIMEOUT.min(*time - round_trip.unwrap_or_default());
    let delays = Vec::from_iter(times.iter().map(delay).filter(|&delay| delay > LATE));
    delays.len() >= LATE_PINGS_MIN && delays.iter().sum::<Duration>() >= LOST_TIME_MIN
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_distance_nor_one_hiccup_is_sluggishness() {
        let judge = |times: &[u64]| {
            shows_sluggishness(&Vec::from_iter(times.iter().map(|&it| Duration::from_millis(it))))
        };
        assert!(!judge(&[60; 20]) && !judge(&[1, 900, 1, 1]) && !judge(&[1, 30, 1, 30, 1, 30]));
        assert!(judge(&[1, 205, 1, 1, 205]) && judge(&[80, 1, 70, 80, 1, 75, 60]));
        assert!(shows_sluggishness(&[Duration::MAX; 2]));
    }
}

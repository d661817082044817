//! Hedged requests: when one is slow, a second is sent, and the first success wins.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use silt_base::Result;
use silt_base::waits::{self, Wait};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

/// A request is slow once it has taken this many times the mean, and at least [`DELAY_MIN`].
const SLOW_FACTOR: u32 = 3;
const DELAY_MIN: Duration = Duration::from_millis(60);
/// The mean moves towards each new time by one part in so many.
const SMOOTHING: u64 = 16;
/// Bounds the load that hedging adds to a store that is slow because it is overloaded.
const HEDGES_AT_ONCE: usize = 8;
const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// Each copy that a hung directory holds blocks a thread, so a day's pauses must be few.
const PAUSE_GROWTH: u32 = 4;

/// Hedges one kind of idempotent request, and learns how long that kind takes.
pub struct Hedge {
    mean_micros: AtomicU64,
    places: Semaphore,
}

impl Default for Hedge {
    fn default() -> Self {
        Self { mean_micros: AtomicU64::new(0), places: Semaphore::new(HEDGES_AT_ONCE) }
    }
}

impl Hedge {
    /// Awaits `first`, and starts `second` only if that is slow. The error is always `first`'s.
    pub async fn race<T>(
        &self,
        first: impl Future<Output = Result<T>>,
        second: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (started, mean) = (Instant::now(), self.mean_micros.load(Relaxed));
        let delay = DELAY_MIN.max(SLOW_FACTOR * Duration::from_micros(mean));
        let second = async {
            sleep(delay).await;
            // The first is then waiting for its turn, and a second would only lengthen that queue.
            while crate::is_slowed() {
                sleep(delay).await;
            }
            let _place = self.places.acquire().await;
            second.await
        };
        let wait = Wait::begin();
        let (first, second) = (pin!(waits::apart(first)), pin!(waits::apart(second)));
        let (answer, took) = match select(first, second).await {
            Either::Right(((Err(_), _), first)) => first.await,
            Either::Left((winner, _)) | Either::Right((winner, _)) => winner,
        };
        wait.end(took);
        let answer = answer?;
        // The cap keeps one outage from switching hedging off. A lost update does no harm.
        let micros = started.elapsed().min(2 * delay).as_micros() as u64;
        let mean = self.mean_micros.load(Relaxed);
        self.mean_micros.store((mean * (SMOOTHING - 1) + micros) / SMOOTHING, Relaxed);
        Ok(answer)
    }

    /// For a request that all others wait behind. It is sent again after ever longer pauses, until
    /// a copy is answered.
    pub async fn insist<T, Reply: Future<Output = Result<T>>>(
        &self,
        request: impl Fn() -> Reply,
    ) -> Result<T> {
        let later_copies = async {
            let (mut copies, mut pause) = (FuturesUnordered::new(), FIRST_PAUSE);
            loop {
                copies.push(request());
                if let Ok(Some(answer)) = timeout(pause, copies.next()).await {
                    return answer;
                }
                pause *= PAUSE_GROWTH;
            }
        };
        self.race(request(), later_copies).await
    }
}

#[cfg(test)]
mod tests {
    use silt_base::Error;

    use super::*;

    async fn after(millis: u64, answer: Result<u8>) -> Result<u8> {
        sleep(Duration::from_millis(millis)).await;
        answer
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_unusually_slow_request_is_overtaken() {
        let hedge = Hedge::default();
        assert_eq!(hedge.race(after(20, Ok(1)), after(0, Ok(2))).await, Ok(1));
        assert_eq!(hedge.race(after(500, Ok(1)), after(0, Ok(2))).await, Ok(2));
        let failure = after(0, Err(Error::unavailable("refused")));
        assert_eq!(hedge.race(after(500, Ok(1)), failure).await, Ok(1));
        for _ in 0..50 {
            hedge.race(after(500, Ok(1)), after(500, Ok(2))).await.unwrap();
        }
        assert_eq!(hedge.race(after(500, Ok(1)), after(0, Ok(2))).await, Ok(1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_is_answered_although_several_copies_are_lost() {
        let sent = AtomicU64::new(0);
        let request = || async {
            if sent.fetch_add(1, Relaxed) < 3 { std::future::pending().await } else { Ok(()) }
        };
        let answer = timeout(Duration::from_secs(10), Hedge::default().insist(request)).await;
        assert_eq!((answer, sent.into_inner()), (Ok(Ok(())), 4));
    }
}

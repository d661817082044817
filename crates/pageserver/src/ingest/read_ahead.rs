//! Fetches the next of a backlog while the last is ingested.
//!
//! A fetch takes about as long as the ingest of its log. So one that is still under way when that
//! ends goes on, and is not made again.

use std::pin::{Pin, pin};

use futures::StreamExt;
use futures::stream::{self, BoxStream, Peekable};
use silt_base::{Lsn, Result};
use silt_log_client::Reader;

use super::Feed;
use super::budget::Fetched;

/// So much log may take longer to arrive than an urgent read waits before it asks every acceptor.
const LONG_READ_BYTES: usize = 1 << 20;

/// What one fetch has brought.
pub(super) struct Arrival<'a> {
    pub fetched: Fetched<'a>,
    pub known_commit: Lsn,
    /// Whether more log is known to be committed.
    pub has_more: bool,
}

/// Dropping it gives back the room of whatever has been fetched ahead.
pub(super) struct ReadAhead<'a, T>(Peekable<BoxStream<'a, T>>);

impl<'a> ReadAhead<'a, Result<Arrival<'a>>> {
    pub fn of_log(feed: &'a Feed, reader: Reader) -> Self {
        let fetch = move |(mut reader, had_log): (Reader, bool)| async move {
            // After an empty read, the commit may have to be proven, which only an urgent one does.
            let is_long = had_log && reader.bytes_expected() >= LONG_READ_BYTES;
            let wanted = if is_long { Lsn::ZERO } else { feed.wanted() };
            let fetched = feed.tenant.ingest_budget.fetch(&mut reader, wanted).await;
            let has_log = fetched.as_ref().is_ok_and(|it| !it.log.is_empty());
            let known_commit = reader.known_commit();
            let has_more = reader.position() < known_commit;
            let arrival = fetched.map(|fetched| Arrival { fetched, known_commit, has_more });
            Some((arrival, (reader, has_log)))
        };
        Self(stream::unfold((reader, false), fetch).boxed().peekable())
    }
}

impl<T> ReadAhead<'_, T> {
    /// Cancelling the call loses nothing.
    pub async fn next(&mut self) -> T {
        self.0.next().await.expect("fetches never end")
    }

    /// Runs `work`, and meanwhile one fetch if `is_wanted`. It returns as soon as the work ends.
    pub async fn during<W: Future>(&mut self, work: W, is_wanted: bool) -> W::Output {
        let (mut work, fetch) = (pin!(work), Pin::new(&mut self.0).peek());
        tokio::select! {
            biased;
            _ = fetch, if is_wanted => work.await,
            outcome = &mut work => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_fetch_is_made_once_and_beside_the_work_whichever_takes_longer() {
        const ROUNDS: u32 = 10;
        for times in [[3, 2], [2, 3]] {
            let ([fetching, working], begun) = (times.map(Duration::from_secs), &AtomicU32::new(0));
            let fetch = |()| async move {
                let number = begun.fetch_add(1, Relaxed);
                sleep(fetching).await;
                number
            };
            let mut log = ReadAhead(stream::repeat(()).then(fetch).boxed().peekable());
            let began = Instant::now();
            for round in 0..ROUNDS {
                assert_eq!(log.next().await, round);
                log.during(sleep(working), round + 1 < ROUNDS).await;
            }
            assert_eq!(began.elapsed(), fetching + working + (ROUNDS - 1) * fetching.max(working));
            assert_eq!(begun.load(Relaxed), ROUNDS);
        }
    }
}

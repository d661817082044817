//! Lets many sessions share one question to the acceptors.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use silt_base::Result;
use tokio::sync::Mutex;

/// One round is under way at a time. They are numbered from one.
#[derive(Default)]
pub struct ReadIndexBatcher {
    /// A round is counted here before it asks.
    begun: AtomicU64,
    /// The last round that succeeded. Whoever runs a round holds the lock.
    succeeded: Mutex<u64>,
}

impl ReadIndexBatcher {
    /// Returns once a round that began after this call has succeeded. That may take running `ask`.
    pub async fn join(&self, ask: impl Future<Output = Result<()>>) -> Result<()> {
        let too_early = self.begun.load(SeqCst);
        let mut succeeded = self.succeeded.lock().await;
        if *succeeded <= too_early {
            let round = self.begun.fetch_add(1, SeqCst) + 1;
            ask.await?;
            *succeeded = round;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use silt_base::Error;

    use super::*;

    #[tokio::test]
    async fn only_a_later_round_that_succeeds_is_shared() {
        let rounds = ReadIndexBatcher::default();
        let slow = async {
            tokio::task::yield_now().await;
            Ok(())
        };
        let refused = async || Err(Error::superseded("deposed"));
        let (first, second, third, fourth) = tokio::join!(
            biased;
            rounds.join(slow),
            rounds.join(refused()),
            rounds.join(async { Ok(()) }),
            rounds.join(refused()),
        );
        assert!(first.is_ok() && third.is_ok());
        assert!(second.is_err(), "the first round began before the second call");
        assert!(fourth.is_ok(), "the third round began after the fourth call");
        assert!(rounds.join(refused()).await.is_err());
    }
}

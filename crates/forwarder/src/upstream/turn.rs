//! Keeps the attempts to begin one client's session from each starting a backend.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard, Notify};
use tokio::time::timeout;

/// A gateway that is waking a branch gives several signs of life in this time.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// An attempt asks for a backend only while it has the turn.
#[derive(Default)]
pub struct Turn {
    lock: Mutex<()>,
    signs_of_life: Notify,
}

impl Turn {
    /// It is given back when the result is dropped.
    pub async fn take(&self) -> MutexGuard<'_, ()> {
        self.lock.lock().await
    }

    pub fn note_sign_of_life(&self) {
        self.signs_of_life.notify_waiters();
    }

    /// Does `work` in its turn, which it loses if its gateway falls silent, and otherwise returns.
    pub async fn during<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> (T, Option<MutexGuard<'_, ()>>) {
        let (turn, mut work) = (self.take().await, pin!(work));
        let silence =
            async { while timeout(SILENCE_MAX, self.signs_of_life.notified()).await.is_ok() {} };
        tokio::select! {
            biased;
            done = &mut work => return (done, Some(turn)),
            () = silence => drop(turn),
        }
        (work.await, None)
    }
}

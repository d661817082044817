//! Where connections wait until they have shown credentials.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, sleep_until};

const STRANGERS_MAX: usize = 4096;
/// Enough for an honest handshake, so that a rush of honest clients does not turn on itself.
const GRACE: Duration = Duration::from_secs(1);

/// Bounds the strangers on one port. When it is full the one that has waited longest is turned out,
/// so connections that say nothing can delay a newcomer by about [`GRACE`], but not keep it out.
pub struct HandshakeQueue {
    room: Arc<Semaphore>,
    waiting: Arc<Mutex<Waiting>>,
    tickets_given: u64,
}

/// By ticket, so the oldest first: when it came, and a sender whose drop turns it out.
type Waiting = BTreeMap<u64, (Instant, oneshot::Sender<()>)>;

/// A place in the handshake queue. Dropping it makes room.
pub struct Stranger {
    ticket: u64,
    waiting: Arc<Mutex<Waiting>>,
    turned_out: oneshot::Receiver<()>,
    _room: OwnedSemaphorePermit,
}

impl Default for HandshakeQueue {
    fn default() -> Self {
        Self::with_room_for(STRANGERS_MAX)
    }
}

impl HandshakeQueue {
    fn with_room_for(strangers: usize) -> Self {
        Self {
            room: Arc::new(Semaphore::new(strangers)),
            waiting: Arc::default(),
            tickets_given: 0,
        }
    }

    pub async fn enter(&mut self) -> Stranger {
        let room = tokio::select! {
            biased;
            room = self.room.clone().acquire_owned() => room.expect("it is never closed"),
            never = self.turn_out_oldest() => never,
        };
        let (sender, turned_out) = oneshot::channel();
        self.tickets_given += 1;
        self.waiting.lock().insert(self.tickets_given, (Instant::now(), sender));
        let (ticket, waiting) = (self.tickets_given, self.waiting.clone());
        Stranger { ticket, waiting, turned_out, _room: room }
    }

    /// Never returns: the room comes when that stranger's task has let go of it.
    async fn turn_out_oldest<Never>(&self) -> Never {
        let came = self.waiting.lock().values().next().map(|(came, _)| *came);
        if let Some(came) = came {
            sleep_until(came + GRACE).await;
            self.waiting.lock().pop_first();
        }
        std::future::pending().await
    }
}

impl Stranger {
    /// Runs the handshake and leaves the handshake queue. Fails if it is turned out first.
    pub async fn during<T>(mut self, handshake: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            outcome = handshake => Ok(outcome),
            _ = &mut self.turned_out => Err(Error::busy("too many clients are logging in")),
        }
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.waiting.lock().remove(&self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_full_lobby_turns_out_only_its_oldest_and_only_after_the_grace() {
        let (mut handshakes, began) = (HandshakeQueue::with_room_for(2), Instant::now());
        let silence = std::future::pending::<()>;
        let oldest = tokio::spawn(handshakes.enter().await.during(silence()));
        let younger = tokio::spawn(handshakes.enter().await.during(silence()));

        assert_eq!(handshakes.enter().await.during(async { "known" }).await, Ok("known"));
        assert!(began.elapsed() >= GRACE);
        assert!(oldest.await.unwrap().is_err());
        drop(handshakes.enter().await);
        assert!(!younger.is_finished());
        assert_eq!(handshakes.waiting.lock().len(), 1);
    }
}

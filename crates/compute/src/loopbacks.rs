//! The connections that Postgres has made to itself, until they are logged in.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::UnixStream;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// It also bounds the descriptors that Postgres has been sent and has not received, which count
/// against a limit that all computes share.
const LOGINS_AT_ONCE: usize = 16;

pub struct Loopback {
    pub socket: UnixStream,
    /// Whether the client named no other machine, and Postgres's own port.
    pub is_local: bool,
    pub place: OwnedSemaphorePermit,
}

pub struct Loopbacks {
    places: Arc<Semaphore>,
    waiting: Mutex<VecDeque<Loopback>>,
    has_arrived: Notify,
}

impl Default for Loopbacks {
    fn default() -> Self {
        let places = Arc::new(Semaphore::new(LOGINS_AT_ONCE));
        Self { places, waiting: Mutex::default(), has_arrived: Notify::new() }
    }
}

impl Loopbacks {
    /// Waits for a place.
    pub async fn add(&self, socket: UnixStream, is_local: bool) {
        let place = self.places.clone().acquire_owned().await.expect("it is never closed");
        self.waiting.lock().push_back(Loopback { socket, is_local, place });
        self.has_arrived.notify_one();
    }

    /// For one task.
    pub async fn next(&self) -> Loopback {
        loop {
            if let Some(first) = self.waiting.lock().pop_front() {
                return first;
            }
            self.has_arrived.notified().await;
        }
    }
}

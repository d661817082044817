//! Follows the commits of a catalog, whoever makes them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silt_base::{Error, Result};

/// How much may be written while nobody takes the changes.
const PENDING_BYTES_MAX: usize = 64 << 20;

/// The last value of each key that was written. `None` if it was deleted.
pub type Writes = BTreeMap<String, Option<Vec<u8>>>;

/// The changes since [`crate::Catalog::follow`]. Dropping it ends the subscription.
pub struct Changes(Arc<Mutex<Result<Pending>>>);

/// Invariant: it holds whole commits, and with each all earlier ones that were not taken.
#[derive(Default)]
struct Pending {
    writes: Writes,
    bytes: usize,
}

/// The store's end of [`Changes`].
pub(crate) struct Subscriber(Weak<Mutex<Result<Pending>>>);

impl Changes {
    pub(crate) fn new() -> (Self, Subscriber) {
        let pending = Arc::new(Mutex::new(Ok(Pending::default())));
        let subscriber = Subscriber(Arc::downgrade(&pending));
        (Self(pending), subscriber)
    }

    /// The net effect of the commits that have been seen since the last call. After an error some
    /// may have been missed, and every later call fails too.
    pub fn take(&self) -> Result<Writes> {
        let mut pending = self.0.lock();
        Ok(std::mem::take(pending.as_mut().map_err(|error| error.clone())?).writes)
    }
}

impl Subscriber {
    pub fn is_wanted(&self) -> bool {
        self.0.upgrade().is_some_and(|pending| pending.lock().is_ok())
    }

    /// Adds the writes of whole commits, in their order.
    pub fn publish(&self, writes: impl IntoIterator<Item = (String, Option<Vec<u8>>)>) {
        let Some(shared) = self.0.upgrade() else { return };
        let mut state = shared.lock();
        let Ok(pending) = &mut *state else { return };
        for (key, value) in writes {
            pending.bytes += key.len() + value.as_ref().map_or(0, Vec::len);
            pending.writes.insert(key, value);
        }
        if pending.bytes > PENDING_BYTES_MAX {
            *state = Err(Error::busy("too many changes of the catalog have piled up"));
        }
    }

    pub fn fail(&self, error: Error) {
        self.0.upgrade().inspect(|pending| *pending.lock() = Err(error));
    }
}

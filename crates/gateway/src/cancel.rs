//! Remembers which compute each session is on, since a cancel request names only its backend.

use std::collections::HashMap;

use parking_lot::Mutex;
use silt_wire::protocol::control::Placement;

use crate::messages::CancelKey;

/// One entry for each open session.
#[derive(Default)]
pub struct CancelKeys(Mutex<HashMap<CancelKey, Placement>>);

/// Forgets the key when dropped.
pub struct Registration<'a>(&'a CancelKeys, CancelKey);

impl CancelKeys {
    pub fn register(&self, key: CancelKey, placement: Placement) -> Registration<'_> {
        self.0.lock().insert(key, placement);
        Registration(self, key)
    }

    pub fn find(&self, key: CancelKey) -> Option<Placement> {
        self.0.lock().get(&key).copied()
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

//! Remembers which compute each of this gateway's sessions is on.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use parking_lot::Mutex;
use silt_wire::protocol::compute::CancelKey;
use silt_wire::protocol::control::Placement;

/// One entry for each open session.
#[derive(Default)]
pub struct CancelKeys(Mutex<HashMap<CancelKey, Placement>>);

/// Forgets the key when dropped.
pub struct Registration<'a>(&'a CancelKeys, CancelKey);

impl CancelKeys {
    /// Computes choose their keys independently. `None` if this one is taken: its session must then
    /// end, or a cancel request could not be told from the other session's.
    pub fn register(&self, key: CancelKey, placement: Placement) -> Option<Registration<'_>> {
        match self.0.lock().entry(key) {
            Entry::Occupied(_) => return None,
            Entry::Vacant(vacant) => vacant.insert(placement),
        };
        Some(Registration(self, key))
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

#[cfg(test)]
mod tests {
    use silt_base::ComputeId;

    use super::*;

    #[test]
    fn a_session_cannot_take_over_or_remove_the_key_of_another() {
        let placement = |id| Placement {
            host: "compute-1".parse().unwrap(),
            compute: ComputeId(id),
            is_for_a_run: false,
        };
        let keys = CancelKeys::default();
        let first = keys.register(7, placement(1));
        assert!(keys.register(7, placement(2)).is_none());
        assert_eq!(keys.find(7), Some(placement(1)));
        drop(first);
        assert!(keys.register(7, placement(2)).is_some());
    }
}

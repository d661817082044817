//! Knows which compute each cancel key belongs to, for gateways that do not carry its session.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use silt_base::ComputeId;
use silt_wire::protocol::compute::CancelKey;

/// At most one entry for each open session. Computes choose their keys, so two may have the same.
#[derive(Default)]
pub struct CancelKeys(Mutex<BTreeSet<(CancelKey, ComputeId)>>);

/// One session's entry, which goes when this is dropped.
pub struct SessionKey {
    keys: Arc<CancelKeys>,
    compute: ComputeId,
    key: OnceLock<CancelKey>,
}

impl CancelKeys {
    /// For a session that is about to start.
    pub fn reserve(self: &Arc<Self>, compute: ComputeId) -> SessionKey {
        SessionKey { keys: self.clone(), compute, key: OnceLock::new() }
    }

    /// Those of `wanted` that an open session has, each with its compute.
    pub fn find(&self, wanted: &[CancelKey]) -> Vec<(CancelKey, ComputeId)> {
        let keys = self.0.lock();
        let find = |&key| keys.range((key, ComputeId(0))..).next().filter(|it| it.0 == key);
        wanted.iter().filter_map(find).copied().collect()
    }
}

impl SessionKey {
    /// Takes what the backend has sent its client. Only its first key counts, and is returned.
    pub fn set(&self, sent: &[u8]) -> Option<CancelKey> {
        let key = CancelKey::from_be_bytes(*sent.first_chunk()?);
        self.key.set(key).ok()?;
        self.keys.0.lock().insert((key, self.compute));
        Some(key)
    }
}

impl Drop for SessionKey {
    fn drop(&mut self) {
        if let Some(&key) = self.key.get() {
            self.keys.0.lock().remove(&(key, self.compute));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_has_one_key_and_takes_no_other_away_when_it_ends() {
        let keys = Arc::<CancelKeys>::default();
        let [first, second] = [1, 2].map(|id| keys.reserve(ComputeId(id)));
        assert_eq!(first.set(&7_u64.to_be_bytes()), Some(7));
        assert_eq!(first.set(&8_u64.to_be_bytes()), None);
        assert_eq!(second.set(&7_u64.to_be_bytes()), Some(7));
        drop(second);
        assert_eq!(keys.find(&[6, 7, 8]), [(7, ComputeId(1))]);
        drop(first);
        assert_eq!(keys.find(&[7]), []);
    }
}

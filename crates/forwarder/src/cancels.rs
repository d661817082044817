//! Passes a cancel request on to the gateway that carries its session.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use silt_wire::protocol::compute::CancelKey;
use tokio::time::timeout;

use crate::upstream::{GatewayId, Upstream};

/// Longer than a gateway takes to give up.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(20);

/// One entry for each open session.
#[derive(Default)]
pub struct Cancels(Mutex<HashMap<CancelKey, GatewayId>>);

/// Forgets the key when dropped.
pub struct Registration<'a>(&'a Cancels, CancelKey);

impl Cancels {
    pub fn register(&self, key: Option<CancelKey>, gateway: GatewayId) -> Option<Registration<'_>> {
        self.0.lock().insert(key?, gateway);
        Some(Registration(self, key?))
    }

    /// As with Postgres, the client learns nothing, but this returns only once the request is done.
    /// A key needs no password, so one that is not of this forwarder's sessions goes nowhere.
    pub async fn deliver(&self, upstream: &Upstream, key: Option<CancelKey>) {
        if let Some((key, gateway)) = key.and_then(|key| Some((key, *self.0.lock().get(&key)?))) {
            let _ = timeout(DELIVERY_TIMEOUT, upstream.cancel(key, gateway)).await;
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

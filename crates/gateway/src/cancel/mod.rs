//! Takes a cancel request to its backend.
//!
//! The request has a connection of its own, so a balancer may give it to any gateway. It names only
//! a key. The gateway that carries the session knows that key's compute, and any other asks the hosts.

mod keys;
mod search;

use std::time::Duration;

use silt_base::Result;
use silt_wire::protocol::compute::{CancelKey, SessionRequest};
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

pub use self::keys::CancelKeys;
pub use self::search::KeySearch;
use crate::{Gateway, messages};

const BACKEND_TIMEOUT: Duration = Duration::from_secs(10);

/// As with Postgres, the client learns nothing, but this returns only once the request is done.
pub async fn deliver(gateway: &Gateway, key: Option<CancelKey>) -> Result<()> {
    let Some(key) = key else { return Ok(()) };
    let placement = match gateway.cancel_keys.find(key) {
        None => gateway.key_search.find(key).await,
        known => known,
    };
    if let Some(placement) = placement {
        let request = SessionRequest { packet: messages::encode_cancel(key), ..Default::default() };
        let mut backend = gateway.router.open(placement, &request).await?.stream;
        let _ = timeout(BACKEND_TIMEOUT, backend.read_u8()).await;
    }
    Ok(())
}

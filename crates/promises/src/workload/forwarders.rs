//! Forwarders for half of the sessions, so that every promise is checked on both ways to a compute.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use silt_base::Result;
use silt_forwarder::{Forwarder, Options};
use tokio::sync::Mutex;

/// Those of busy branches then live through many faults, with the logins that they have made ahead.
const KEPT: usize = 16;

/// How a session reaches its gateway.
#[derive(Clone, Copy, PartialEq)]
pub enum Route {
    Direct,
    Forwarded,
}

#[derive(Default)]
pub struct Forwarders {
    /// By the branch's URL, the one that was last used first.
    recent: Mutex<VecDeque<(String, Arc<Forwarder>)>>,
    was_last_forwarded: AtomicBool,
}

impl Forwarders {
    /// Each in turn.
    pub fn next_route(&self) -> Route {
        if self.was_last_forwarded.fetch_not(Ordering::Relaxed) {
            Route::Direct
        } else {
            Route::Forwarded
        }
    }

    /// A session must keep its forwarder.
    pub async fn on(&self, route: Route, url: &str) -> Result<Option<Arc<Forwarder>>> {
        if route == Route::Direct {
            return Ok(None);
        }
        let mut recent = self.recent.lock().await;
        let known = recent.iter().position(|(known, _)| known == url);
        let forwarder = match known.and_then(|place| recent.remove(place)) {
            Some((_, forwarder)) => forwarder,
            None => Arc::new(Forwarder::start(url, Options::default()).await?),
        };
        recent.push_front((url.to_owned(), forwarder.clone()));
        recent.truncate(KEPT);
        Ok(Some(forwarder))
    }
}

//! Which nodes a session depends on, so that its failure can be held against a fault or not.

use std::time::{Duration, Instant};

use silt_base::NodeName;
use tokio_util::task::AbortOnDropHandle;

use super::{Branch, Session, within};

const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Whereabouts {
    pub opened: Instant,
    /// As `host:port`.
    pub gateway: String,
    /// `None` if the compute had ended, or its host had fallen silent, before it could be asked.
    pub host: Option<NodeName>,
}

/// Asks a controller for a session's host, while the session goes on.
pub struct Locating {
    found: Whereabouts,
    host: AbortOnDropHandle<Option<NodeName>>,
}

impl Locating {
    /// `session` has just been opened on `branch`.
    pub fn start(branch: &Branch, session: &Session) -> Self {
        let (branch, gateway) = (branch.clone(), session.gateway().unwrap_or_default().to_owned());
        let host = tokio::spawn(async move { within(PATIENCE, branch.host()).await.ok() });
        let found = Whereabouts { opened: Instant::now(), gateway, host: None };
        Self { found, host: AbortOnDropHandle::new(host) }
    }

    pub async fn finish(self) -> Whereabouts {
        Whereabouts { host: self.host.await.ok().flatten(), ..self.found }
    }
}

//! Ends a server that was paused or cut off while the whole cluster was restored from a backup.
//!
//! The same LSNs then get other WAL, so nothing in its memory is true any more. Each run leaves its
//! id in object storage, and a restore brings back that of an earlier run.

use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::Error;
use silt_objects::Objects;
use silt_wire::Node;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

const INTERVAL: Duration = Duration::from_millis(250);
/// No restore is over sooner.
const PAUSE_MIN: Duration = Duration::from_secs(2);
/// How long new connections wait for object storage after a pause.
const LOOK_PATIENCE: Duration = Duration::from_millis(800);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(5);

pub(crate) struct RestoreWatch {
    /// When the process was last known to be running. It is set anew only after the look that a pause calls for.
    last_awake: watch::Sender<Option<Instant>>,
}

impl RestoreWatch {
    pub fn new() -> Self {
        Self { last_awake: watch::Sender::new(None) }
    }

    /// Returns at once, unless the process has just been resumed. A restored cluster's nodes connect anew.
    pub async fn until_awake(&self) {
        let is_awake = |at: &Option<Instant>| at.is_none_or(|at| at.elapsed() < PAUSE_MIN);
        self.last_awake.subscribe().wait_for(is_awake).await.ok();
    }

    pub async fn until_restored(&self, node: &Node, objects: &Objects) -> Error {
        let path = Path::from(format!("page-servers/{}", node.name()));
        let run = node.boot().to_string();
        let mut pause = INTERVAL;
        while objects.put(&path, run.clone().into()).await.is_err() {
            sleep(pause).await;
            pause = RETRY_PAUSE_MAX.min(2 * pause);
        }
        let look = async || objects.get(&path).await?.bytes().await;
        let mut is_in_doubt = false;
        loop {
            let began = Instant::now();
            if is_in_doubt {
                match timeout(LOOK_PATIENCE, look()).await {
                    Ok(Ok(stored)) if stored != run => {
                        return Error::conflict(
                            "the cluster was restored from a backup while this page server ran, \
                             or another has its name; start it again",
                        );
                    }
                    // A store that has lost objects may need what this server holds.
                    Ok(Ok(_) | Err(object_store::Error::NotFound { .. })) => is_in_doubt = false,
                    Ok(Err(_)) | Err(_) => {}
                }
            }
            self.last_awake.send_replace(Some(began));
            sleep(INTERVAL).await;
            is_in_doubt |= began.elapsed() >= PAUSE_MIN || node.controllers().are_all_silent();
        }
    }
}

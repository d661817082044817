//! Keeps all scratches told of how much of the disk is left to them.

use std::sync::Arc;
use std::time::Duration;

use super::Host;

const INTERVAL: Duration = Duration::from_millis(500);

impl Host {
    pub(super) async fn share_disk_forever(self: &Arc<Self>) {
        loop {
            let host = self.clone();
            let _ = tokio::task::spawn_blocking(move || host.share_disk()).await;
            tokio::time::sleep(INTERVAL).await;
        }
    }

    fn share_disk(&self) {
        let disk = &self.services.scratch_disk;
        let running = self.roster.lock().running();
        match rustix::fs::statvfs(self.node.dir()) {
            Ok(found) => {
                let staying = running.iter().filter(|compute| !compute.has_given_up_disk());
                let taken = staying.map(|compute| compute.disk_bytes()).sum();
                disk.note_available(found.f_bavail * found.f_frsize, taken);
            }
            Err(error) => tracing::warn!(%error, "cannot tell how full the disk is"),
        }
        running.iter().for_each(|compute| compute.share_disk());
    }
}

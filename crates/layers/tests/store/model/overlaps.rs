//! Histories in which cleanups overlap each other and merges of many sections, because puts stall.
//!
//! A cleanup then waits for one merge while later runs are uploaded, merged and given up. Each value
//! is a hash of all its records, so an image that takes in a later record reads wrong ever after.

use std::time::Duration;

use rand::Rng;
use silt_base::Lsn;
use silt_layers::Timeline;
use tokio::time::sleep;

use super::cluster::{Cluster, Server};
use super::steps::SERVERS;
use super::tolerate;

const STALL: Duration = Duration::from_secs(60);
/// How long a cleanup is watched for the end of a section.
const WATCHED_MS: usize = 2000;

impl Cluster {
    /// Has one owner upload and clean again and again while its background work stalls, and reads
    /// all that it has made.
    pub async fn overlap(&mut self) {
        let (branch, keys) = (self.pick_branch(), self.truth.keys.clone());
        let server = branch % SERVERS;
        for _ in 0..self.random.random_range(2..8) {
            for _ in 0..self.random.random_range(2..5) {
                self.write(branch);
                tolerate(self.upload(server, branch).await);
            }
            // What follows a kept position has no image of its own to begin with.
            if self.random.random() {
                self.truth.branches[branch].leases = vec![self.pick_kept(branch)];
            }
            self.write(branch);
            let horizon = self.pick_recent(branch);
            self.clean_upto(server, branch, horizon).await;
            self.stall_between_sections(server, branch).await;
            sleep(STALL.mul_f64(self.random.random_range(0.0..0.8))).await;
            self.servers[server].node.link.faults.lock().next_put_stalls = None;
            let (reader, at) = (self.random.random_range(0..SERVERS), self.pick_kept(branch));
            self.check(reader, branch, at, &keys).await;
        }
    }

    /// The first put after a cleanup's section is most often that of a merge which it must wait for.
    async fn stall_between_sections(&self, server: usize, branch: usize) {
        let Server { node, open, .. } = &self.servers[server];
        let Some(owner) = open.get(&branch).and_then(Timeline::owner) else { return };
        let before = owner.cleanup_progress();
        for _ in 0..WATCHED_MS {
            sleep(Duration::from_millis(1)).await;
            if owner.cleanup_progress() != before {
                node.link.faults.lock().next_put_stalls = Some(STALL);
                return;
            }
        }
    }

    /// As the horizon of a short history is.
    fn pick_recent(&mut self, branch: usize) -> Lsn {
        let truth = &self.truth.branches[branch];
        let earliest = truth.log.iter().rev().nth(30).map_or(truth.start, |record| record.0);
        Lsn(self.random.random_range(earliest.0..=truth.head().0))
    }
}

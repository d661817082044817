//! Pull-request runs: forks that migrate, lose their compute, and are read back and forked again.
//!
//! Siblings start from the same pages and go on to give the same file names and positions to
//! different contents, which is what a cache that they share must tell apart.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use silt_api::{At, StopCompute};
use silt_base::Result;

use super::Client;
use super::lane_writer::LaneWriter;
use super::world::{Branch, Landmark};
use crate::record::{MIGRATING_LANE, Operation, now};

const RUN_PAUSE_MS: u64 = 3000;
const MIGRATIONS_MAX: u32 = 3;
/// About as long as a migration takes, so that a kill comes before, within or after its commit.
const KILL_DELAY_MS_MAX: u64 = 200;

impl Client {
    pub async fn run_pull_requests(mut self) {
        while self.rest(RUN_PAUSE_MS * self.world.bulk.0).await {
            let parent = self.world.tenants[self.tenant].any_branch(&mut self.random);
            let landmark = parent.any_landmark(&mut self.random).filter(|_| self.random.random());
            let mut sibling = self.twin();
            tokio::join!(self.run_on(&parent, landmark), sibling.run_on(&parent, landmark));
        }
    }

    async fn run_on(&mut self, parent: &Branch, landmark: Option<Landmark>) {
        let Ok(fork) = self.fork(parent, landmark).await else { return };
        let _ = self.migrate_and_crash(&fork).await;
        let landmark = fork.any_landmark(&mut self.random).filter(|_| self.random.random());
        let child = self.fork(&fork, landmark).await;
        if self.random.random() {
            let _ = LaneWriter::open(&self.world, &fork, MIGRATING_LANE).await;
        }
        if self.random.random() {
            self.delete(&fork).await;
        } else {
            self.share(fork).await;
        }
        if let Ok(child) = child {
            let _ = self.migrate_and_crash(&child).await;
            self.share(child).await;
        }
    }

    async fn migrate_and_crash(&mut self, fork: &Arc<Branch>) -> Result<()> {
        let (world, tenant) = (self.world.clone(), self.tenant().name.clone());
        let mut writer = LaneWriter::open(&world, fork, MIGRATING_LANE).await?;
        for _ in 0..self.random.random_range(0..MIGRATIONS_MAX) {
            writer.migrate(&world, &mut self.random).await?;
            writer.write(&world, &mut self.random).await?;
            if self.random.random() {
                writer.audit(&world).await?;
            }
        }
        let delay = Duration::from_millis(self.random.random_range(0..KILL_DELAY_MS_MAX));
        let kill = async {
            tokio::time::sleep(delay).await;
            let kill = world.api.stop_compute(&tenant, &fork.name, StopCompute { kill: true });
            world.attempt("stop", kill).await
        };
        let _ = tokio::join!(writer.migrate(&world, &mut self.random), kill);
        self.tell_times_apart(fork).await
    }

    /// Nobody else has written here, so the time between two commits means exactly the first.
    async fn tell_times_apart(&self, fork: &Branch) -> Result<()> {
        let Some([last, next]) = fork.newest_landmarks() else { return Ok(()) };
        let (world, start) = (&self.world, now());
        let at = Some(At::Time(last.clock));
        let resolve = world.api.resolve(&self.tenant().name, &fork.name, at);
        let position = world.attempt_at("resolve a time", Some(last), resolve).await?;
        let (write, next) = (last.write, Some(next.write));
        world.record(start, Operation::Time { write, next, position });
        Ok(())
    }
}

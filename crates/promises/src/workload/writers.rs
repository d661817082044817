//! The clients that keep a tenant's first branch busy.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_api::{StartCompute, StopCompute};
use silt_base::Result;

use super::Client;
use super::lane_writer::LaneWriter;
use super::session::{Session, field};
use crate::record::{Operation, now};

const RECONNECT_PAUSE_MS: u64 = 200;
const RIVAL_PAUSE_MS: u64 = 8000;
const MAINTENANCE_PAUSE_MS: u64 = 3000;
const COMMITS_PER_AUDIT: u32 = 100;
const REWRITE_WITH_TOAST: &str = "vacuum full entries";
const HORIZON_PAUSE: Duration = Duration::from_millis(10);
const MAINTENANCE: [&str; 5] = [
    "vacuum",
    "vacuum (freeze, analyze)",
    "vacuum full cells",
    REWRITE_WITH_TOAST,
    "reindex table entries",
];

impl Client {
    pub async fn write_to_main(mut self, lane: usize) {
        while self.rest(RECONNECT_PAUSE_MS).await {
            let _ = self.write_until_failure(lane).await;
        }
    }

    /// Clings to its session, so that a deposed compute goes on being offered commits.
    async fn write_until_failure(&mut self, lane: usize) -> Result<()> {
        let mut writer = LaneWriter::open(&self.world, &self.tenant().main, lane).await?;
        while self.rest(self.tenant().shape.pause_ms).await {
            writer.write(&self.world, &mut self.random).await?;
            if self.random.random_ratio(1, COMMITS_PER_AUDIT) {
                writer.audit(&self.world).await?;
            }
        }
        Ok(())
    }

    /// Replaces the compute, mostly without stopping it, and commits and migrates on the new one.
    pub async fn rival_main(mut self, lane: usize) {
        while self.rest(RIVAL_PAUSE_MS).await {
            let _ = self.replace_compute(lane).await;
        }
    }

    async fn replace_compute(&mut self, lane: usize) -> Result<()> {
        let (world, start) = (self.world.clone(), now());
        let (tenant, main) = (&world.tenants[self.tenant].name, self.tenant().main.clone());
        world.record(start, Operation::Disturbance { branch: main.id });
        if self.random.random_ratio(2, 3) {
            let request = StartCompute { takeover: true };
            world
                .attempt("take over", world.api.start_compute(tenant, &main.name, request))
                .await?;
            world.record(start, Operation::Takeover { branch: main.id });
        } else {
            let request = StopCompute { kill: self.random.random() };
            world.attempt("stop", world.api.stop_compute(tenant, &main.name, request)).await?;
        }
        let mut writer = LaneWriter::open(&world, &main, lane).await?;
        writer.write(&world, &mut self.random).await?;
        if self.random.random() {
            writer.migrate(&world, &mut self.random).await?;
        }
        Ok(())
    }

    /// Moves rows and files about without changing what queries see.
    pub async fn maintain_main(mut self) {
        while self.rest(MAINTENANCE_PAUSE_MS).await {
            let statement = MAINTENANCE.choose(&mut self.random).expect("there are some");
            let maintain = async {
                let session = Session::connect(&self.world, &self.tenant().main.url).await?;
                session.rows("set lock_timeout = '200ms'").await?;
                let _holder = match *statement {
                    REWRITE_WITH_TOAST => Some(self.hold_the_horizon(&session).await?),
                    _ => None,
                };
                session.rows(statement).await
            };
            let _ = self.world.attempt("maintain", maintain).await;
        }
    }

    /// Returns a session whose snapshot is the oldest, so that the horizon stands still. If it moves
    /// during a rewrite, stock Postgres may prune chunks of a deleted row that it is about to copy,
    /// and report damage.
    async fn hold_the_horizon(&self, watcher: &Session) -> Result<Session> {
        const HOLD: &str = "begin isolation level repeatable read;
            select pg_snapshot_xmin(pg_current_snapshot())::xid";
        let holder = Session::connect(&self.world, &self.tenant().main.url).await?;
        let held: u32 = field(&holder.rows(HOLD).await?, 0, 0)?;
        let older = format!(
            "select pid from pg_stat_activity where age(backend_xmin) > age('{held}'::xid)"
        );
        while !watcher.rows(&older).await?.is_empty() {
            tokio::time::sleep(HORIZON_PAUSE).await;
        }
        Ok(holder)
    }
}

//! The client that resets and restores branches under an open session.
//!
//! Either points a name at a new history, which the record calls a fork, and ends the old one as a
//! deletion does. No other client knows the name until that is over.

use std::sync::Arc;

use rand::Rng;
use silt_api::{At, RestoreBranch};
use silt_base::{Error, Lsn, Result};

use super::Client;
use super::lane_writer::LaneWriter;
use super::world::Branch;
use crate::record::{BranchId, Operation, Time, now};

const REWIND_PAUSE_MS: u64 = 3000;
const COMMITS_BEFORE: u32 = 10;

impl Client {
    pub async fn reset_and_restore(mut self) {
        while self.rest(REWIND_PAUSE_MS).await {
            let main = self.tenant().main.clone();
            let Ok(branch) = self.fork(&main, None).await else { continue };
            match self.rewind(&branch).await {
                Ok(successors) => {
                    for successor in successors {
                        let _ = self.visit(&successor).await;
                        self.share(successor).await;
                    }
                }
                Err(_) => self.delete(&branch).await,
            }
        }
    }

    async fn rewind(&mut self, branch: &Arc<Branch>) -> Result<Vec<Arc<Branch>>> {
        let mut writer = LaneWriter::open(&self.world, branch, 0).await?;
        for _ in 0..COMMITS_BEFORE {
            writer.write(&self.world, &mut self.random).await?;
        }
        let start = now();
        let successors = if self.random.random() {
            self.reset(branch).await
        } else {
            self.restore(branch).await
        }?;
        self.world.record(start, Operation::Delete { branch: branch.id });
        // The checker demands that this fails.
        let _ = writer.write(&self.world, &mut self.random).await;
        Ok(successors)
    }

    async fn reset(&self, branch: &Branch) -> Result<Vec<Arc<Branch>>> {
        let (world, tenant, start) = (&self.world, self.tenant(), now());
        let reset = world.api.reset_branch(&tenant.name, &branch.name);
        let made = world.attempt_at("reset", None, reset).await?;
        let forked_at = Some(made.forked_at);
        Ok(vec![self.successor(start, made, tenant.main.id, None, forked_at)])
    }

    async fn restore(&mut self, branch: &Branch) -> Result<Vec<Arc<Branch>>> {
        let landmark = branch.any_landmark(&mut self.random);
        let landmark = landmark.ok_or_else(|| Error::not_found("every write was rolled back"))?;
        let (at, start) = (landmark.any_position(&mut self.random), now());
        let request = RestoreBranch { at: At::Position(at), keep_as: None };
        let restore = self.world.api.restore_branch(&self.tenant().name, &branch.name, &request);
        let made = self.world.attempt_at("restore", Some(landmark), restore).await?;
        Ok(vec![
            self.successor(start, made.branch, branch.id, Some(at), None),
            self.successor(start, made.kept, branch.id, None, None),
        ])
    }

    pub fn successor(
        &self,
        start: Time,
        made: silt_api::Branch,
        parent: BranchId,
        asked: Option<Lsn>,
        forked_at: Option<Lsn>,
    ) -> Arc<Branch> {
        let branch = self.world.next_branch_id();
        self.world.record(start, Operation::Fork { branch, parent, asked, forked_at });
        Branch::new(branch, made.name, made.url.unwrap_or_default())
    }
}

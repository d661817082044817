//! The client that resets, restores and undeletes branches under an open session.
//!
//! Each points a name at a new history, which the record calls a fork, and ends the old one as a
//! deletion does. No other client knows the name until that is over.

use std::sync::Arc;

use rand::seq::IndexedRandom;
use silt_api::{At, RestoreBranch, UndeleteBranch};
use silt_base::{Error, Lsn, Result};

use super::Client;
use super::lane_writer::LaneWriter;
use super::world::Branch;
use crate::record::{BranchId, Operation, Time, now};

const REWIND_PAUSE_MS: u64 = 3000;
const COMMITS_BEFORE: u32 = 10;
const WAYS: [Way; 5] = [Way::Reset, Way::Reset, Way::Restore, Way::Restore, Way::Undelete];

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Reset,
    Restore,
    Undelete,
}

impl Client {
    pub async fn reset_and_restore(mut self) {
        while self.rest(REWIND_PAUSE_MS).await {
            let main = self.tenant().main.clone();
            let Ok(branch) = self.fork(&main, None).await else { continue };
            let way = *WAYS.choose(&mut self.random).expect("there are some");
            match self.rewind(&branch, way).await {
                Ok(successors) => {
                    for successor in successors {
                        let _ = self.visit(&successor).await;
                        self.share(successor).await;
                    }
                }
                // It may be deleted already, or still protected.
                Err(_) if way == Way::Undelete => {}
                Err(_) => self.delete(&branch).await,
            }
        }
    }

    async fn rewind(&mut self, branch: &Arc<Branch>, way: Way) -> Result<Vec<Arc<Branch>>> {
        let mut writer = LaneWriter::open(&self.world, branch, 0).await?;
        for _ in 0..COMMITS_BEFORE {
            writer.write(&self.world, &mut self.random).await?;
        }
        let start = now();
        let successors = match way {
            Way::Reset => self.reset(branch).await,
            Way::Restore => self.restore(branch).await,
            Way::Undelete => self.delete_and_undelete(branch).await,
        }?;
        self.world.record(start, Operation::Delete { branch: branch.id });
        // The checker demands that this fails.
        let _ = writer.write(&self.world, &mut self.random).await;
        Ok(successors)
    }

    async fn reset(&self, branch: &Branch) -> Result<Vec<Arc<Branch>>> {
        let (world, tenant, start) = (&self.world, self.tenant(), now());
        let made =
            world.attempt("reset", world.api.reset_branch(&tenant.name, &branch.name)).await?;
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

    /// A branch that was once protected is kept, and comes back with all its commits.
    async fn delete_and_undelete(&self, branch: &Branch) -> Result<Vec<Arc<Branch>>> {
        let (api, tenant, start) = (&self.world.api, &self.tenant().name, now());
        let steps = async {
            api.set_protected(tenant, &branch.name, true).await?;
            api.set_protected(tenant, &branch.name, false).await?;
            api.delete_branch(tenant, &branch.name).await?;
            api.undelete_branch(tenant, &branch.name, &UndeleteBranch::default()).await
        };
        let made = self.world.attempt("delete and undelete", steps).await?;
        Ok(vec![self.successor(start, made, branch.id, None, None)])
    }

    fn successor(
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

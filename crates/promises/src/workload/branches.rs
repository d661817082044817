//! The clients that fork branches, write to the forks, and delete them under their children.

use std::sync::Arc;

use rand::Rng;
use silt_api::CreateBranch;
use silt_base::{ErrorKind, Result};

use super::Client;
use super::lane_writer::LaneWriter;
use super::world::{Branch, Landmark};
use crate::cue;
use crate::record::{LANES, Operation, fork_name, now};

const FORK_PAUSE_MS: u64 = 1200;
const EARLY_FORK_PAUSE_MS: u64 = 2400;
const REVISIT_PAUSE_MS: u64 = 1500;
const FORKS_MAX: usize = 16;
const COMMITS_PER_VISIT_MAX: u32 = 30;
/// Removes the forks whose creation had an unknown outcome. No run keeps one for this long.
pub const TIME_TO_LIVE_SECONDS: u64 = 1800;

impl Client {
    pub async fn fork_and_delete(mut self) {
        while self.rest(FORK_PAUSE_MS).await {
            let parent = self.world.tenants[self.tenant].any_branch(&mut self.random);
            let landmark = parent.any_landmark(&mut self.random).filter(|_| self.random.random());
            let Ok(fork) = self.fork(&parent, landmark).await else { continue };
            // The rest are first read later, when cleanup may have passed their fork point.
            if self.random.random() {
                let _ = self.visit(&fork).await;
            }
            self.share(fork).await;
        }
    }

    /// Lets all clients use `fork`, and deletes another if there are too many.
    pub async fn share(&mut self, fork: Arc<Branch>) {
        let surplus = {
            let mut forks = self.world.tenants[self.tenant].forks.lock();
            forks.push(fork);
            let is_full = forks.len() > FORKS_MAX;
            is_full.then(|| forks.swap_remove(self.random.random_range(0..FORKS_MAX)))
        };
        if let Some(surplus) = surplus {
            self.delete(&surplus).await;
        }
    }

    pub async fn revisit_forks(mut self) {
        while self.rest(REVISIT_PAUSE_MS).await {
            if let Some(fork) = self.world.tenants[self.tenant].any_fork(&mut self.random) {
                let _ = self.visit(&fork).await;
            }
        }
    }

    /// Forks at a moment of `landmark`, or else at the head.
    pub async fn fork(
        &mut self,
        parent: &Branch,
        landmark: Option<Landmark>,
    ) -> Result<Arc<Branch>> {
        let (api, tenant) = (self.world.api.clone(), self.tenant().name.clone());
        let create = |request| async move { Ok((api.create_branch(&tenant, &request).await?, ())) };
        Ok(self.fork_by(parent, landmark, create).await?.0)
    }

    /// Forks as `silt run` does, and commits on the fork without waiting for its confirmation.
    pub async fn fork_early(mut self) {
        while self.rest(EARLY_FORK_PAUSE_MS).await {
            let parent = self.world.tenants[self.tenant].any_branch(&mut self.random);
            let landmark =
                parent.any_landmark(&mut self.random).filter(|_| self.random.random_ratio(1, 4));
            let (world, tenant) = (self.world.clone(), self.tenant().name.clone());
            let api = world.api.clone();
            let create = |request| async move {
                cue::EARLY_FORK.notify_waiters();
                api.begin_fork(&tenant, &CreateBranch { start: true, ..request }).await
            };
            let Ok((fork, confirmation)) = self.fork_by(&parent, landmark, create).await else {
                continue;
            };
            let _ = tokio::join!(self.visit(&fork), world.attempt("confirm a fork", confirmation));
            self.share(fork).await;
        }
    }

    async fn fork_by<T, Made: Future<Output = Result<(silt_api::Branch, T)>>>(
        &mut self,
        parent: &Branch,
        landmark: Option<Landmark>,
        create: impl FnOnce(CreateBranch) -> Made,
    ) -> Result<(Arc<Branch>, T)> {
        let at = landmark.map(|landmark| landmark.any_moment(&mut self.random));
        let (world, id, start) = (&self.world, self.world.next_branch_id(), now());
        let request = CreateBranch {
            at,
            ttl_seconds: Some(TIME_TO_LIVE_SECONDS),
            ..CreateBranch::fork(fork_name(id), &parent.name)
        };
        let (made, more) = world.attempt_at("fork", landmark, create(request)).await?;
        let position = |(landmark, at)| world.position_of(start, landmark, at, made.forked_at);
        let (asked, forked_at) = (landmark.zip(at).map(position), Some(made.forked_at));
        world.record(start, Operation::Fork { branch: id, parent: parent.id, asked, forked_at });
        Ok((Branch::new(id, made.name, made.url.unwrap_or_default()), more))
    }

    pub async fn delete(&mut self, branch: &Branch) {
        self.look_for(branch).await;
        let start = now();
        loop {
            let delete = self.world.api.delete_branch(&self.tenant().name, &branch.name);
            match self.world.attempt("delete", delete).await {
                Ok(()) => return self.world.record(start, Operation::Delete { branch: branch.id }),
                Err(error) if error.kind() == ErrorKind::NotFound => return,
                Err(_) if self.rest(FORK_PAUSE_MS).await => {}
                Err(_) => return,
            }
        }
    }

    /// Any other client that misses a branch must assume that it has just been deleted.
    pub async fn look_for(&self, branch: &Branch) {
        let (start, look) = (now(), self.world.api.branch(&self.tenant().name, &branch.name));
        let is_found = match self.world.attempt("look for a branch", look).await {
            Ok(_) => true,
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            Err(_) => return,
        };
        self.world.record(start, Operation::Lookup { branch: branch.id, is_found });
    }

    pub async fn visit(&mut self, fork: &Arc<Branch>) -> Result<()> {
        let lane = self.random.random_range(0..LANES);
        let mut writer = LaneWriter::open(&self.world, fork, lane).await?;
        for _ in 0..self.random.random_range(0..COMMITS_PER_VISIT_MAX) {
            writer.write(&self.world, &mut self.random).await?;
        }
        writer.audit(&self.world).await
    }
}

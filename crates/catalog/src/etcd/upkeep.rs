//! Keeps etcd from filling with old revisions, which by default it never drops.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use silt_base::Result;

use super::Etcd;
use super::member::EtcdRevision;

/// Longer than a snapshot of the catalog takes, which reads at one revision.
const REVISIONS_KEPT_FOR: Duration = Duration::from_secs(300);
/// Compaction reaches whatever else is in that etcd, so its operator's own settings have it to
/// themselves until one part in so many of the quota is used.
const COMPACTS_FROM_ONE_IN: u64 = 4;

/// How full the fullest member of etcd is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// Without the pages of its file that it can use again.
    pub used_bytes: u64,
    /// Beyond this, etcd refuses every write.
    pub quota_bytes: u64,
}

/// The revisions that one caller has seen, and when, the oldest first.
#[derive(Default)]
pub struct Upkeep(VecDeque<(Instant, EtcdRevision)>);

impl Upkeep {
    /// Returns the newest revision that has become old enough to compact at since the last call.
    fn note(&mut self, now: Instant, revision: EtcdRevision) -> Option<EtcdRevision> {
        self.0.push_back((now, revision));
        let old = self.0.partition_point(|&(seen, _)| now - seen >= REVISIONS_KEPT_FOR);
        self.0.drain(..old).next_back().map(|(_, revision)| revision)
    }
}

impl Etcd {
    pub async fn tend(&self, upkeep: &mut Upkeep, quota_bytes: u64, now: Instant) -> Result<Space> {
        let (member, space) = self.members.fullest(quota_bytes).await?;
        let revision = self.members.present_revision(self.query("\0")).await?;
        if let Some(old) = upkeep.note(now, revision)
            && space.used_bytes >= space.quota_bytes / COMPACTS_FROM_ONE_IN
        {
            member.compact(old).await?;
        }
        Ok(space)
    }
}

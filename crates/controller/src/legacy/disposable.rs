//! Makes each disposable fork of Silt 0.2 an ordinary one, as soon as its host lets go.

use std::collections::HashSet;
use std::future::ready;
use std::time::{Duration, Instant};

use futures::{FutureExt, TryStreamExt};
use silt_base::{ClusterVersion, Result, TimelineId};

use crate::Controller;
use crate::rows::{Branch, Key, Version};

const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_mins(5);
/// A pass reads every branch, so it is followed by this much of a pause for each.
const PAUSE_PER_BRANCH: Duration = Duration::from_micros(500);
const FORKS_AT_ONCE: usize = 32;
const WARNING_INTERVAL: Duration = Duration::from_mins(1);

/// Returns once no controller can make another such fork.
pub async fn retire_until_upgraded(controller: &Controller) {
    let mut retirement = Retirement::default();
    loop {
        let stored = controller.rows.get(&Key::<Version>::all()).await.ok().flatten();
        if stored.is_some_and(|it| it.cluster >= ClusterVersion::SAFE_RESTORES) {
            return;
        }
        if controller.nodes.is_leader()
            && let Err(error) = retirement.pass(controller).await
        {
            tracing::debug!(%error, "cannot look for disposable forks");
        }
        retirement.pause().await;
    }
}

/// Returns once none is left.
pub async fn retire_all(controller: &Controller) -> Result<()> {
    let (mut retirement, mut warned_at) = (Retirement::default(), Instant::now());
    while let left @ 1.. = retirement.pass(controller).await? {
        if warned_at.elapsed() > WARNING_INTERVAL {
            tracing::warn!(left, "disposable forks are still tied to their hosts");
            warned_at = Instant::now();
        }
        retirement.pause().await;
    }
    Ok(())
}

#[derive(Default)]
struct Retirement {
    /// Known to have no claim, and to get none.
    free: HashSet<TimelineId>,
    branches_read: u32,
}

impl Retirement {
    /// Returns how many forks are left.
    async fn pass(&mut self, controller: &Controller) -> Result<usize> {
        let (mut free, mut branches_read) = (HashSet::new(), 0);
        let due = controller.rows.scan(Key::<Branch>::all()).try_filter(|branch| {
            branches_read += 1;
            free.extend(self.free.get(&branch.timeline).copied());
            ready(branch.disposability.may_have_claim() && !free.contains(&branch.timeline))
        });
        let retire = |branch: Branch| async move {
            if branch.change.is_some() {
                return Ok(None);
            }
            let made = controller.branches.make_ordinary(&branch, None).await;
            let made = made
                .inspect_err(|error| tracing::debug!(%error, "{} stays disposable", branch.name));
            Ok(made.ok().map(|()| branch.timeline))
        };
        let outcomes: Vec<_> =
            due.map_ok(retire).try_buffer_unordered(FORKS_AT_ONCE).try_collect().boxed().await?;
        free.extend(outcomes.iter().flatten().copied());
        *self = Self { free, branches_read };
        Ok(outcomes.iter().filter(|it| it.is_none()).count())
    }

    async fn pause(&self) {
        tokio::time::sleep((PAUSE_PER_BRANCH * self.branches_read).clamp(PAUSE_MIN, PAUSE_MAX))
            .await;
    }
}

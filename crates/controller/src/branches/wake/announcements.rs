//! Announces a timeline's first writer: has its members confirmed, and puts them in object storage.
//! Nobody waits for the put if an old catalog could find the WAL without it.
//!
//! A fork that is started as it is made has its members in the transaction that makes it. So no
//! copy of the catalog can give it others, and its writer may be elected at once. Only clients must
//! wait: its host answers none until a controller says that the [`Announcement`] is made.
//! Any other first writer starts only afterwards.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use silt_base::waits::{self, Waits};
use silt_base::{Result, TimelineId};
use silt_objects::{delete_all, first_members_path};
use tokio::time::timeout;

use crate::rollback::WalSearch;
use crate::rows::{Announcement, BranchRecord, Decision, Pin, Row, Timeline};

/// For requests that read the row just before it changed.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);
/// How long a login counts on an announcement that another request began.
const SHARED_FOR: Duration = Duration::from_secs(2);

pub(super) type Outcome = Shared<BoxFuture<'static, (Result<()>, Waits)>>;

pub struct Announcements {
    search: Arc<WalSearch>,
    /// The latest attempt at each that this controller is making, or has just made.
    own: Mutex<HashMap<TimelineId, Outcome>>,
}

impl Announcements {
    pub fn new(search: Arc<WalSearch>) -> Self {
        Self { search, own: Mutex::default() }
    }

    /// Whether no client may reach the timeline's writer yet.
    fn is_due(&self, timeline: &Timeline) -> bool {
        let is_made = |outcome: &Outcome| matches!(outcome.peek(), Some((Ok(()), _)));
        timeline.announcement == Some(Announcement::Due)
            && !self.own.lock().get(&timeline.id).is_some_and(is_made)
    }

    /// Returns once the announcement is not due. Whoever began it may have died, or met an outage
    /// that is over by now. The name of the `branch` spares a search for it.
    pub async fn finish(self: &Arc<Self>, timeline: &Timeline, branch: Option<&str>) -> Result<()> {
        if !self.is_due(timeline) {
            return Ok(());
        }
        let under_way = self.own.lock().get(&timeline.id).cloned();
        let shared = OptionFuture::from(under_way.map(|it| timeout(SHARED_FOR, it))).await;
        let (outcome, took) = match shared {
            Some(Ok(made @ (Ok(()), _))) => made,
            _ => self.begin(timeline, branch.map(str::to_owned), None).await,
        };
        waits::add(took);
        outcome
    }

    /// Makes the announcement of a fork that was committed with its writer, in the background.
    pub(super) fn begin_for_fork(
        self: &Arc<Self>,
        fork: BranchRecord,
        made_by: Decision,
    ) -> Outcome {
        let (timeline, name) = (fork.timeline.clone(), fork.branch.name.clone());
        self.begin(&timeline, Some(name), Some((fork, made_by)))
    }

    /// Later logins share this attempt.
    fn begin(
        self: &Arc<Self>,
        timeline: &Timeline,
        branch: Option<String>,
        fork: Option<(BranchRecord, Decision)>,
    ) -> Outcome {
        let (fork, made_by) = fork.unzip();
        let (search, row, name) = (self.search.clone(), timeline.clone(), branch.clone());
        let puts_later = search.may_store_members_later(timeline);
        let announce = waits::apart(async move {
            match puts_later {
                true => search.rollback_guard.confirm_through(made_by).await,
                false => search.announce_first_writer(&row, name.as_deref()).await,
            }
        });
        let outcome = announce.boxed().shared();
        self.own.lock().insert(timeline.id, outcome.clone());
        let (search, row) = (self.search.clone(), timeline.clone());
        let put = async move {
            match fork {
                _ if !puts_later => Ok(()),
                Some(fork) => search.store_first_members_of_fork(fork).await,
                None => search.store_first_members(&row, branch.as_deref()).await,
            }
        };
        tokio::spawn(self.clone().record(timeline.clone(), outcome.clone(), put));
        outcome
    }

    /// Tells other controllers of a success. After any failure, the next wake announces again.
    async fn record(
        self: Arc<Self>,
        timeline: Timeline,
        outcome: Outcome,
        put_members: impl Future<Output = Result<()>>,
    ) {
        let (key, rows) = (&timeline.key(), self.search.rows.speculative());
        let record = async {
            put_members.await?;
            let record = rows.transact(|transaction| async move {
                let Some(row) = transaction.get(key).await? else { return Ok(true) };
                let is_ended = row.is_ended;
                transaction.put(&Timeline { announcement: Some(Announcement::Made), ..row });
                Ok(is_ended)
            });
            // A short run may have been reclaimed before the put landed.
            if record.await? && rows.first(&Pin::on(timeline.id)).await?.is_none() {
                let path = first_members_path(timeline.tenant.id, timeline.id);
                delete_all(&self.search.objects, vec![path]).await?;
            }
            Ok(())
        };
        match outcome.clone().map(|it| it.0).and_then(|()| record).await {
            Ok(()) => tokio::time::sleep(REMEMBERED_FOR).await,
            Err(error) => tracing::debug!(timeline = %timeline.id, %error, "cannot announce"),
        }
        let mut own = self.own.lock();
        if own.get(&timeline.id).is_some_and(|latest| latest.ptr_eq(&outcome)) {
            own.remove(&timeline.id);
        }
    }
}

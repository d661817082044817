//! When timelines are cleaned.
//!
//! Time is cut into periods. The uploads of one period cause one cleanup, a window after its end,
//! so a timeline that is written once is left alone until there is something to free.

use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{Lsn, Result};

use crate::rows::{Milestones, Row, Task, TimelineRef, Transaction, Uploads, Work};

/// History outstays its window by at most this part of it.
const PERIODS_PER_WINDOW: u32 = 8;
const PERIOD_MAX: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy)]
pub struct GcSchedule {
    pub period_min: Duration,
}

impl GcSchedule {
    /// For a timeline that has lost a pin or its name.
    pub fn prompt_cleanup(self, timeline: TimelineRef) -> Task {
        Work::Clean(timeline).within(self.period_min, Timestamp::now())
    }

    /// Notes the last of `uploads`, and queues a cleanup for when the oldest history beyond
    /// `cleaned` will have left `window`.
    pub async fn plan(
        self,
        transaction: &Transaction,
        timeline: TimelineRef,
        uploads: &Uploads,
        cleaned: Lsn,
        window: Duration,
    ) -> Result<()> {
        let period = (window / PERIODS_PER_WINDOW).min(PERIOD_MAX).max(self.period_min);
        let period_end = |time| Work::Clean(timeline).within(period, time).due;
        let before = transaction.get(&Milestones::at(timeline.id)).await?;
        let queued = before.as_ref().map(|row| row.cleanup_due);

        let latest = uploads.latest();
        let mut unexpired = before.map(|row| row.unexpired).unwrap_or_default();
        if unexpired.last().is_none_or(|last| last.uploaded < latest.uploaded) {
            unexpired.pop_if(|last| period_end(last.at) == period_end(latest.at));
            unexpired.push(latest);
        }
        unexpired.retain(|milestone| milestone.uploaded > cleaned);

        let Some(oldest) = unexpired.first() else {
            if queued.is_some() {
                transaction.delete(Milestones::at(timeline.id));
            }
            return Ok(());
        };
        // What has expired and is still there was held by a writer's floor.
        let (expiry, now) = (period_end(oldest.at) + window, Timestamp::now());
        let cleanup_due = if expiry > now { expiry } else { period_end(now) };
        if queued != Some(cleanup_due) {
            transaction.put(&Work::Clean(timeline).at(cleanup_due));
        }
        transaction.put(&Milestones { timeline: timeline.id, unexpired, cleanup_due });
        Ok(())
    }

    /// For a timeline that is going, whose task would otherwise stay queued for a window.
    pub async fn cancel(self, transaction: &Transaction, timeline: TimelineRef) -> Result<()> {
        if let Some(milestones) = transaction.get(&Milestones::at(timeline.id)).await? {
            transaction.delete(Work::Clean(timeline).at(milestones.cleanup_due).key());
            transaction.delete(milestones.key());
        }
        Ok(())
    }
}

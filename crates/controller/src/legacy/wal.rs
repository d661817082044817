//! Settles and uploads the WAL that an earlier release left on the acceptors.
//!
//! A rescue checks a survivor's WAL against fingerprints and the authors of pins, which earlier
//! releases did not all store. Once their WAL is in object storage, no rescue depends on that.
//!
//! Each confirmed upload is in the catalog, so after a crash only the rest is uploaded. WAL that
//! cannot be uploaded stays on its acceptors, which trim only what is confirmed.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use silt_api::TIMELINES_TO_UPLOAD;
use silt_base::Result;

use crate::Controller;
use crate::background::within;
use crate::rows::{Key, Timeline, TimelineRef, WriteOff};

/// Leaves most of the page servers' places to the uploads of branches in use.
const TIMELINES_AT_ONCE: usize = 32;
/// Frees a place for the next timeline. The page server goes on, and the next pass asks again.
const ATTEMPT_DEADLINE: Duration = Duration::from_secs(60);
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(30);

/// Returns when all is uploaded. A timeline whose nodes are missing holds up no other.
pub async fn upload_all(controller: &Controller) -> Result<()> {
    let timelines = controller.rows.scan(Key::<Timeline>::all());
    let written = timelines.try_filter(|timeline| future::ready(timeline.membership.is_some()));
    let mut pending: Vec<_> = written.map_ok(|timeline| timeline.reference()).try_collect().await?;
    let mut pause = PAUSE_MIN;
    loop {
        pending = upload_each(controller, pending).await;
        if pending.is_empty() {
            return Ok(());
        }
        tokio::time::sleep(pause).await;
        pause = (2 * pause).min(PAUSE_MAX);
    }
}

/// Returns the timelines that are left.
async fn upload_each(controller: &Controller, timelines: Vec<TimelineRef>) -> Vec<TimelineRef> {
    let show = |left: u64| {
        let figure = TIMELINES_TO_UPLOAD.into();
        controller.node.update_status(|status| _ = status.figures.insert(figure, left));
    };
    let (mut left, mut failed) = (timelines.len() as u64, Vec::new());
    show(left);
    let attempts = stream::iter(timelines).map(|timeline| async move {
        (timeline, within(ATTEMPT_DEADLINE, upload(controller, timeline)).await)
    });
    let mut attempts = attempts.buffer_unordered(TIMELINES_AT_ONCE);
    while let Some((timeline, outcome)) = attempts.next().await {
        match outcome {
            Ok(()) => left -= 1,
            Err(error) => {
                tracing::warn!(%timeline, %error, "cannot upload an earlier release's WAL yet");
                failed.push(timeline);
            }
        }
        show(left);
    }
    failed
}

async fn upload(controller: &Controller, reference: TimelineRef) -> Result<()> {
    let Controller { rows, history, uploader, .. } = controller;
    let Some(timeline) = rows.get(&Timeline::at(reference)).await? else { return Ok(()) };
    // A rescue has uploaded or set aside all that was left.
    let is_rescued = rows.get(&WriteOff::at(timeline.id)).await?.is_some();
    if is_rescued || history.is_unreachable(&timeline).await? {
        return Ok(());
    }
    timeline.check_membership_verified()?;
    // Asking for the head settles a log that its writer left.
    let log = history.log(&timeline);
    let head = log.head().await?;
    uploader.upload(&timeline, head).await?;
    log.store_end_of_unstamped(head, &history.search.objects).await
}

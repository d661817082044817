//! Takes tasks from the catalog's queue, and removes those that have run.

use std::collections::HashMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Result};

use super::Running;
use crate::branches::expiry;
use crate::metrics::METRICS;
use crate::rows::{Branch, DeletedBranch, DeletedTenant, Group, Key, Lane, Row, Rows, Task};

const TASKS_PER_PAGE: usize = 128;
pub const RETRY_PAUSE_MIN: Duration = Duration::from_secs(1);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(60);

/// The earliest tasks that are due and that have found a place in `running`. It looks past those
/// that have not, or one group's backlog would hold up everyone.
pub async fn take_due(rows: &Rows, lane: Lane, running: &mut Running<String, Group>) -> Vec<Task> {
    let (mut taken, mut after, now) = (Vec::new(), None, Timestamp::now());
    while !running.is_full() {
        let page = rows.page(&Task::in_lane(lane), after.as_ref(), TASKS_PER_PAGE).await;
        let page = page.inspect_err(|error| tracing::debug!(%error, "cannot read tasks"));
        let mut due = page.unwrap_or_default();
        due.retain(|task| task.due <= now);
        after = due.get(TASKS_PER_PAGE - 1).map(Row::key);
        due.retain(|task| running.try_start(task.work.to_string(), task.work.group()));
        taken.append(&mut due);
        if after.is_none() {
            break;
        }
    }
    taken
}

/// Has `perform` do a task, and deletes it or puts it off.
///
/// Requests for the same work share a row, and one may commit while the work runs, too late for it
/// to see what caused the request. So the row goes only if nobody has put it again meanwhile.
pub async fn attempt<Work: Future<Output = Result<()>>>(
    rows: &Rows,
    task: &Task,
    perform: impl Fn() -> Work,
) -> Result<()> {
    let perform = &perform;
    let attempt = rows.transact(|transaction| async move {
        if transaction.get(&task.key()).await?.is_none() {
            return Ok(true);
        }
        let failure = perform().await.err();
        transaction.delete(task.key());
        failure.as_ref().inspect(|error| transaction.put(&put_off(task, error)));
        Ok(failure.is_none())
    });
    METRICS.tasks_done.inc_by(attempt.await?.into());
    Ok(())
}

/// Undoes what a wrong clock has done to the queue.
pub async fn mend(rows: &Rows) -> Result<()> {
    recall_retries(rows).await?;
    restore_deadlines(rows).await
}

/// Brings forward the tasks that were put off by a clock that was ahead.
async fn recall_retries(rows: &Rows) -> Result<()> {
    let mut tasks = rows.scan(Key::<Task>::all());
    while let Some(task) = tasks.try_next().await? {
        if task.failures > 0 && task.due > Timestamp::now() + 2 * RETRY_PAUSE_MAX {
            let recall = rows.write(|transaction| {
                transaction.delete(task.key());
                transaction.put(&task.work.clone().now());
            });
            recall.await?;
        }
    }
    Ok(())
}

/// Gives each deadline its task again, if that has run too early, as a recalled one does.
async fn restore_deadlines(rows: &Rows) -> Result<()> {
    let mut last_due = HashMap::new();
    let mut tasks = rows.scan(Task::in_lane(Lane::Quick));
    while let Some(task) = tasks.try_next().await? {
        last_due.insert(task.work.to_string(), task.due);
    }
    let expiries = rows.scan(Key::<Branch>::all()).map_ok(|it| expiry(&it));
    let branches = rows.scan(Key::<DeletedBranch>::all()).map_ok(|it| Some(it.purge_task()));
    let tenants = rows.scan(Key::<DeletedTenant>::all()).map_ok(|it| Some(it.purge_task()));
    let mut wanted = expiries.chain(branches).chain(tenants);
    while let Some(task) = wanted.try_next().await? {
        if let Some(task) = task.filter(|it| last_due.get(&it.work.to_string()) < Some(&it.due)) {
            rows.write(|transaction| transaction.put(&task)).await?;
        }
    }
    Ok(())
}

fn put_off(task: &Task, error: &Error) -> Task {
    if error.kind() != ErrorKind::Busy {
        METRICS.tasks_failed.inc();
        tracing::warn!(work = %task.work, %error, "a task failed, and will run again");
    }
    let pause = RETRY_PAUSE_MIN.saturating_mul(2u32.saturating_pow(task.failures));
    let due = Timestamp::now() + pause.min(RETRY_PAUSE_MAX);
    Task { due, work: task.work.clone(), failures: task.failures.saturating_add(1) }
}

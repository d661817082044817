//! The queue of work in the background.

use std::sync::atomic::{AtomicU32, Ordering};

use silt_api::{CreateBranch, FIRST_BRANCH, Timestamp};
use silt_base::{TenantId, TimelineId};

use super::fixture::Fixture;
use crate::background::{Running, queue};
use crate::branches::expiry;
use crate::rows::{Lane, RequestId, Row, Task, TimelineRef, Work};

#[tokio::test]
async fn a_task_that_is_asked_for_again_while_it_runs_is_not_lost() {
    let fixture = &Fixture::new().await;
    let (task, runs) = (&Work::Reclaim(fixture.main.reference()).now(), &AtomicU32::new(0));
    fixture.put(task).await;
    let perform = || async move {
        if runs.fetch_add(1, Ordering::Relaxed) == 0 {
            fixture.put(task).await;
        }
        Ok(())
    };
    queue::attempt(&fixture.controller.rows, task, perform).await.unwrap();
    let is_queued = fixture.controller.rows.get(&task.key()).await.unwrap().is_some();
    assert!(is_queued || runs.load(Ordering::Relaxed) == 2);
}

#[tokio::test]
async fn neither_repeats_of_a_long_task_nor_a_tenant_s_backlog_hold_up_another_tenant() {
    let fixture = Fixture::new().await;
    let clean = |tenant, id, due| {
        let timeline = TimelineRef { tenant: TenantId(tenant), id: TimelineId(id) };
        Work::Clean(timeline).at(Timestamp(due))
    };
    let repeats = (0..200).map(|due| clean(1, 1, due));
    let backlog = (200..400).map(|due| clean(2, due.into(), due));
    let tasks = repeats.chain(backlog).chain([clean(3, 3, 400), clean(4, 4, u64::MAX)]);
    futures::future::join_all(tasks.map(async |task| fixture.put(&task).await)).await;
    let taken =
        queue::take_due(&fixture.controller.rows, Lane::Slow, &mut Running::new(8, 4)).await;
    let tenants = Vec::from_iter(taken.iter().map(|task| task.work.tenant().unwrap().0));
    assert_eq!(tenants, [1, 2, 2, 2, 2, 3]);
}

#[tokio::test]
async fn reclaims_that_wait_for_object_storage_hold_up_no_expiry() {
    let fixture = Fixture::new().await;
    let tenant = TenantId(1);
    let reclaims = (0..200).map(|id| Work::Reclaim(TimelineRef { tenant, id: TimelineId(id) }));
    let expiry = Work::Expire { tenant, branch: "fork".into() }.at(Timestamp(2));
    let tasks = reclaims.map(|work| work.at(Timestamp(1))).chain([expiry.clone()]);
    futures::future::join_all(tasks.map(async |task| fixture.put(&task).await)).await;
    let taken =
        queue::take_due(&fixture.controller.rows, Lane::Quick, &mut Running::new(8, 4)).await;
    assert_eq!((taken.len(), taken.last().unwrap().due), (5, expiry.due));
}

#[tokio::test]
async fn deadlines_that_a_fast_clock_has_put_off_get_their_tasks_back() {
    let fixture = Fixture::new().await;
    let Fixture { controller, tenant, .. } = &fixture;
    let wanted =
        CreateBranch { ttl_seconds: Some(3600), ..CreateBranch::fork("fork", FIRST_BRANCH) };
    let fork = controller.fork(tenant, &wanted, RequestId::new(10)).await.unwrap();
    let (rows, task) = (&controller.rows, expiry(&fork).unwrap());
    rows.write(|it| it.delete(task.key())).await.unwrap();
    fixture.put(&Task { due: Timestamp::MAX, failures: 1, ..task.clone() }).await;
    queue::mend(rows).await.unwrap();
    assert!(rows.get(&task.key()).await.unwrap().is_some());
}

//! Rows that Silt 0.1 wrote.

use std::time::Duration;

use silt_api::{CreateBranch, FIRST_BRANCH, Timestamp};
use silt_base::ErrorKind::NotKept;

use super::fixture::{Fixture, START, kind};
use crate::branches::BranchPath;
use crate::history::Point;
use crate::rows::{Branch, Read, RequestId, Timeline};

#[tokio::test]
async fn a_time_that_a_reset_by_the_first_release_dropped_is_refused() {
    let fixture = Fixture::new().await;
    let Fixture { controller, tenant, main, .. } = &fixture;
    let wanted = CreateBranch::fork("work", FIRST_BRANCH);
    let work = controller.branches.create(tenant, &wanted, RequestId::new(2)).await.unwrap();
    let timeline = controller.branches.timeline(BranchPath { tenant, name: "work" }).await.unwrap();
    let timeline = Timeline { created_at: None, ..timeline };
    let ago = |minutes: u64| Timestamp::now() - Duration::from_secs(60 * minutes);
    let work = Branch { created_at: ago(30), moment: ago(10), ..work };
    fixture.put(&work).await;
    let found = Point { timeline: main.clone(), position: START, author: silt_base::Term(0) };
    for (minutes, expected) in [(20, Some(NotKept)), (5, None)] {
        let checked = controller.history.check_old_restores(&work, &timeline, ago(minutes), &found);
        assert_eq!(kind(checked.await), expected);
    }
}

#[tokio::test]
async fn a_time_on_a_timeline_of_the_first_release_waits_for_no_change_to_another_branch() {
    let Fixture { controller, tenant, main, .. } = &Fixture::new().await;
    let path = BranchPath { tenant, name: FIRST_BRANCH };
    let branch = controller.branches.get(path).await.unwrap();
    let unconfirmed = CreateBranch::fork("other", FIRST_BRANCH);
    controller.branches.create(tenant, &unconfirmed, RequestId::new(2)).await.unwrap();

    let timeline = Timeline { created_at: None, ..main.clone() };
    let found = Point { timeline: main.clone(), position: START, author: silt_base::Term(0) };
    let check = controller.history.check_old_restores(&branch, &timeline, Timestamp::now(), &found);
    let (checked, reads) = Read::all_of(check).await;
    checked.unwrap();
    assert!(!controller.rows.has_unconfirmed(&reads, false).await.unwrap());
}

//! The eras that a migration gives to what Silt 0.1 did.

use std::time::Duration;

use silt_api::{CreateBranch, FIRST_BRANCH, Timestamp};

use super::fixture::{Fixture, START};
use crate::legacy::restores::record_eras;
use crate::rows::{Branch, Eras, Key, Read, RequestId, Timeline, Version, encode};

fn ago(minutes: u64) -> Timestamp {
    Timestamp::now() - Duration::from_secs(60 * minutes)
}

/// A fork that Silt 0.1 made 30 minutes ago, and reset 10 minutes ago.
async fn reset_fork(fixture: &Fixture) -> Branch {
    let Fixture { controller, tenant, .. } = fixture;
    let wanted = CreateBranch::fork("work", FIRST_BRANCH);
    let work = controller.fork(tenant, &wanted, RequestId::new(2)).await.unwrap();
    let work = Branch { created_at: ago(30), moment: ago(10), ..work };
    fixture.put(&work).await;
    for timeline in controller.rows.all(Key::<Timeline>::all()).await.unwrap() {
        fixture.put(&Timeline { created_at: None, ..timeline }).await;
    }
    work
}

async fn migrate(fixture: &Fixture, branch: &Branch) -> Option<Eras> {
    record_eras(&fixture.controller.rows).await.unwrap();
    fixture.controller.rows.get(&Eras::at(branch.timeline)).await.unwrap()
}

#[tokio::test]
async fn a_reset_by_the_first_release_becomes_an_era_once() {
    let fixture = Fixture::new().await;
    let work = reset_fork(&fixture).await;
    assert!(migrate(&fixture, &work).await.is_none(), "another controller has finished");

    fixture.put(&Version::new(silt_base::ClusterVersion::TAGGED_ROWS, [])).await;
    let eras = migrate(&fixture, &work).await.unwrap();
    let shared = [40, 20, 5].map(|minutes| eras.around(ago(minutes)).map(|era| era.shared_through));
    assert_eq!(shared, [Some(Some(START)), Some(None), None]);
    let is_in_gap = |time| eras.gaps.iter().any(|gap| gap.may_hold(time, START));
    assert_eq!([ago(40), ago(5), Timestamp::now()].map(is_in_gap), [false, true, false]);
    assert_eq!(encode(&migrate(&fixture, &work).await.unwrap()), encode(&eras));
}

#[tokio::test]
async fn a_time_on_a_timeline_of_the_first_release_waits_for_no_change_to_another_branch() {
    let fixture = Fixture::new().await;
    let Fixture { controller, tenant, .. } = &fixture;
    let work = reset_fork(&fixture).await;
    fixture.put(&Version::new(silt_base::ClusterVersion::TAGGED_ROWS, [])).await;
    assert!(!migrate(&fixture, &work).await.unwrap().gaps.is_empty());
    let timeline = &controller.rows.get(&Timeline::at(work.timeline_ref())).await.unwrap().unwrap();
    let unconfirmed = CreateBranch::fork("other", FIRST_BRANCH);
    controller.fork(tenant, &unconfirmed, RequestId::new(3)).await.unwrap();

    let check = controller.rows.transact(|transaction| async move {
        controller.history.check_gaps(&transaction, timeline, Timestamp::now(), START).await
    });
    let (checked, reads) = Read::all_of(check).await;
    checked.unwrap();
    assert!(!controller.rows.has_unconfirmed(&reads, false).await.unwrap());
}

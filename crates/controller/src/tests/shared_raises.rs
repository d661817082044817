//! Raises that are shared, or overlap, confirm what they cover and nothing else.

use std::pin::pin;

use futures::future::join_all;
use futures::poll;
use silt_base::Membership;
use silt_testkit::until;
use tokio::task::JoinHandle;

use super::confirmations::assert_refused;
use super::faulty_store::FaultyStore;
use super::*;
use crate::rows::{Announcement, Edition, Key};

async fn on_faulty_store() -> (Fixture, Arc<FaultyStore>) {
    let store = Arc::new(FaultyStore::default());
    (Fixture::with_objects(store.clone()).await, store)
}

async fn edition(fixture: &Fixture) -> u64 {
    fixture.controller.rows.get(&Key::<Edition>::all()).await.unwrap().unwrap().0
}

fn confirm_beside(fixture: &Fixture) -> JoinHandle<silt_base::Result<()>> {
    let rollback_guard = fixture.controller.bootstrap.rollback_guard.clone();
    tokio::spawn(async move { rollback_guard.confirm().await })
}

/// The caller holds the store's gate.
async fn confirm_up_to_the_put(
    fixture: &Fixture,
    store: &FaultyStore,
) -> JoinHandle<silt_base::Result<()>> {
    store.delays_puts.store(true, Ordering::SeqCst);
    let confirm = confirm_beside(fixture);
    until("the put is hedged", async || store.puts_delayed.load(Ordering::SeqCst) == 2).await;
    store.delays_puts.store(false, Ordering::SeqCst);
    confirm
}

#[tokio::test]
async fn a_change_that_comes_while_a_raise_lists_is_confirmed_by_that_raise() {
    let (fixture, store) = on_faulty_store().await;
    let (before, gate) = (edition(&fixture).await, store.gate.lock().await);
    store.delays_listings.store(true, Ordering::SeqCst);
    let first = confirm_beside(&fixture);
    until("it lists", async || store.listings_delayed.load(Ordering::SeqCst) > 0).await;
    let backup = fixture.back_up().await;
    fixture.raise_horizon(200).await;
    let mut second = pin!(fixture.controller.bootstrap.rollback_guard.confirm());
    assert!(poll!(&mut second).is_pending());

    drop(gate);
    second.await.and(first.await.unwrap()).unwrap();
    assert_eq!(edition(&fixture).await, before + 1);
    assert_refused(&fixture, &backup).await;
}

#[tokio::test]
async fn a_change_that_comes_while_a_raise_puts_gets_the_next_at_once_and_that_answers_both() {
    let (fixture, store) = on_faulty_store().await;
    let _gate = store.gate.lock().await;
    let first = confirm_up_to_the_put(&fixture, &store).await;
    let backup = fixture.back_up().await;
    fixture.raise_horizon(200).await;

    fixture.controller.bootstrap.rollback_guard.record().await.unwrap();
    first.await.unwrap().unwrap();
    assert_refused(&fixture, &backup).await;
}

#[tokio::test]
async fn commits_that_a_raise_under_way_covers_are_recorded_without_another() {
    let (fixture, store) = on_faulty_store().await;
    let (before, gate) = (edition(&fixture).await, store.gate.lock().await);
    confirm_up_to_the_put(&fixture, &store).await;
    let mut record = pin!(fixture.controller.bootstrap.rollback_guard.record());
    assert!(poll!(&mut record).is_pending());

    drop(gate);
    record.await.unwrap();
    assert_eq!(edition(&fixture).await, before + 1);
}

#[tokio::test]
async fn no_raise_vouches_for_a_catalog_that_lacks_one_whose_copy_is_still_on_its_way() {
    let (fixture, store) = on_faulty_store().await;
    // A backup of a lost catalog that counted on while puts failed.
    let early = fixture.back_up().await;
    let later = Edition(edition(&fixture).await + 10);
    fixture.controller.rows.unguarded().write(|it| it.put(&later)).await.unwrap();
    let sibling = fixture.back_up().await;
    fixture.restore(&early).await;

    let gate = store.gate.lock().await;
    let first = confirm_up_to_the_put(&fixture, &store).await;
    fixture.restore(&sibling).await;
    assert_eq!(kind(confirm_beside(&fixture).await.unwrap()), Some(ErrorKind::Damaged));
    drop(gate);
    assert_eq!(kind(first.await.unwrap()), Some(ErrorKind::Damaged));
    assert_refused(&fixture, &sibling).await;
}

#[tokio::test]
async fn a_put_that_is_held_up_through_a_restore_confirms_nothing() {
    let (fixture, store) = on_faulty_store().await;
    let backup = fixture.back_up().await;
    fixture.raise_horizon(200).await;
    let gate = store.gate.lock().await;
    let held = confirm_up_to_the_put(&fixture, &store).await;
    fixture.restore(&backup).await;
    let other = fixture.another_controller().bootstrap;
    other.check_catalog().await.unwrap();
    // They settle the edition of the put.
    for _ in 0..2 {
        other.rollback_guard.confirm().await.unwrap();
    }
    drop(gate);
    assert_eq!(kind(held.await.unwrap()), Some(ErrorKind::Damaged));
    assert_eq!(kind(confirm_beside(&fixture).await.unwrap()), Some(ErrorKind::Damaged));
    other.rollback_guard.confirm().await.unwrap();
}

#[tokio::test]
async fn an_idle_controller_outlasts_any_number_of_other_starts() {
    let fixture = Fixture::new().await;
    for starts in [0, 3, 15, 16, 17] {
        for _ in 0..starts {
            fixture.another_controller().bootstrap.check_catalog().await.unwrap();
        }
        fixture.controller.bootstrap.rollback_guard.confirm().await.unwrap();
    }
}

#[tokio::test]
async fn a_restore_between_a_change_and_its_raise_confirms_nothing() {
    for later_commits in [0, 1, 150] {
        let fixture = Fixture::new().await;
        let backup = fixture.back_up().await;
        fixture.raise_horizon(200).await;
        fixture.restore(&backup).await;
        join_all((0..later_commits).map(|_| fixture.put(&fixture.tenant))).await;
        for _ in 0..2 {
            let outcome = kind(confirm_beside(&fixture).await.unwrap());
            assert_eq!(outcome, Some(ErrorKind::Damaged), "a lost change is confirmed");
        }
    }
}

#[tokio::test]
async fn confirmed_commits_leave_no_rows_behind() {
    let fixture = Fixture::new().await;
    let rows_after = async |commits| {
        join_all((0..commits).map(|_| fixture.raise_horizon(200))).await;
        confirm_beside(&fixture).await.unwrap().unwrap();
        fixture.back_up().await.len()
    };
    let before = rows_after(1).await;
    for commits in [150, 50, 15, 4] {
        rows_after(commits).await;
    }
    assert!(rows_after(1).await <= before);
}

#[tokio::test]
async fn a_restore_between_a_repeat_and_its_raise_confirms_nothing() {
    restore_after_a_second_request(RequestId::new(2), None).await;
}

/// An open bug: see the known issues in README.md.
#[tokio::test]
#[should_panic(expected = "a lost change is confirmed")]
async fn a_restore_between_a_refusal_and_its_raise_confirms_nothing() {
    restore_after_a_second_request(RequestId::new(3), Some(ErrorKind::Conflict)).await;
}

async fn restore_after_a_second_request(second: RequestId, refusal: Option<ErrorKind>) {
    let fixture = Fixture::new().await;
    let other = fixture.another_controller();
    other.bootstrap.check_catalog().await.unwrap();
    let (backup, wanted) = (fixture.back_up().await, CreateBranch::fork("new", "main"));
    fixture.controller.fork(&fixture.tenant, &wanted, RequestId::new(2)).await.unwrap();
    assert_eq!(kind(other.fork(&fixture.tenant, &wanted, second).await), refusal);
    fixture.restore(&backup).await;
    other.bootstrap.rollback_guard.confirm().await.expect_err("a lost change is confirmed");
}

#[tokio::test]
async fn a_login_to_a_started_fork_outlasts_an_announcement_that_met_an_outage() {
    let (fixture, store) = on_faulty_store().await;
    let Controller { waker, history, .. } = &fixture.controller;
    let members = vec![Member { node: name("disk"), incarnation: Incarnation(1) }];
    let membership = Some(Membership { generation: Generation(1), members, successors: None });
    let announcement = Some(Announcement::Due);
    let fork = Timeline { membership, announcement, ..fixture.main.child(START) };
    fixture.put(&fork).await;

    store.loses_a_put.store(true, Ordering::SeqCst);
    assert!(poll!(pin!(waker.announcements.finish(&fork, Some("fork")))).is_pending());
    waker.announcements.finish(&fork, Some("fork")).await.unwrap();
    assert_eq!(history.search.first_members(fork.reference()).await.unwrap(), fork.membership);
    let stored = async || fixture.controller.rows.get(&fork.key()).await.unwrap().unwrap();
    until("it is recorded", async || stored().await.announcement == Some(Announcement::Made)).await;
}

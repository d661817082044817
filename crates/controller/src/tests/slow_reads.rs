//! Background work whose reads of the catalog are slow.

use silt_base::ErrorKind;
use silt_testkit::Etcd;

use super::damaged_member::until_it_serves;
use super::fixture::{Fixture, kind};

async fn start() -> (Fixture, Etcd) {
    let etcd = Etcd::start();
    until_it_serves(&etcd).await;
    let objects = std::sync::Arc::new(object_store::memory::InMemory::new());
    (Fixture::on(vec![etcd.url().to_owned()], objects).await, etcd)
}

#[tokio::test]
async fn a_change_is_confirmed_while_a_look_at_the_witnesses_is_held_up() {
    let (fixture, _etcd) = start().await;
    let guard = &fixture.controller.bootstrap.rollback_guard;

    let mut look = Box::pin(guard.observe());
    assert!(futures::FutureExt::now_or_never(&mut look).is_none());
    guard.confirm().await.expect("it has waited for the look");
    look.await.unwrap();
    guard.confirm().await.unwrap();
}

#[tokio::test]
async fn a_look_that_a_raise_has_overtaken_lets_no_older_catalog_pass() {
    let (fixture, _etcd) = start().await;
    let guard = &fixture.controller.bootstrap.rollback_guard;
    guard.confirm().await.unwrap();
    let backup = fixture.back_up().await;

    let mut look = Box::pin(guard.observe());
    assert!(futures::FutureExt::now_or_never(&mut look).is_none());
    // Gives etcd the time to answer the look.
    fixture.back_up().await;
    guard.confirm().await.unwrap();
    look.await.unwrap();

    fixture.restore(&backup).await;
    assert_eq!(kind(guard.observe().await), Some(ErrorKind::Damaged));
}

//! Background work whose reads of the catalog are slow.

use silt_testkit::Etcd;

use super::damaged_member::until_it_serves;
use super::fixture::Fixture;

#[tokio::test]
async fn a_change_is_confirmed_while_a_look_at_the_witnesses_is_held_up() {
    let etcd = Etcd::start();
    until_it_serves(&etcd).await;
    let objects = std::sync::Arc::new(object_store::memory::InMemory::new());
    let fixture = Fixture::on(vec![etcd.url().to_owned()], objects).await;
    let guard = &fixture.controller.bootstrap.rollback_guard;

    let mut look = Box::pin(guard.observe());
    assert!(futures::FutureExt::now_or_never(&mut look).is_none());
    guard.confirm().await.expect("it has waited for the look");
    look.await.unwrap();
    guard.confirm().await.unwrap();
}

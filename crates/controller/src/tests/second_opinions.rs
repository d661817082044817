//! When one page server's refusal is final.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use silt_base::ErrorKind::{Busy, Damaged, Denied, Invalid, NotKept, Unavailable};
use silt_base::{Error, Shard};
use silt_wire::Role;

use super::fixture::{Fixture, heartbeat, kind};
use crate::cluster::READ_HEAD_START;

#[tokio::test]
async fn a_refusal_stands_only_if_it_is_seconded_or_no_other_server_may_answer() {
    let Fixture { controller, tenant, .. } = &Fixture::new().await;
    // The failures of the servers that are asked, in order. Any after them answers.
    let outcome = async |failures: &[_]| {
        let asked = AtomicUsize::new(0);
        let call = |_| {
            let failure = failures.get(asked.fetch_add(1, Relaxed));
            std::future::ready(failure.map_or(Ok(()), |kind| Err(Error::new(*kind, "scripted"))))
        };
        let shard = Shard { number: 0, count: 1 };
        kind(controller.shards.ask_any(tenant.facts.id, shard, READ_HEAD_START, call).await)
    };
    assert_eq!(outcome(&[NotKept]).await, Some(NotKept));
    for node in ["second", "third"] {
        controller.nodes.hear(&heartbeat(Role::PageServer, node)).unwrap();
    }
    for (failures, expected) in [
        (&[NotKept][..], None),
        (&[Invalid, Denied], None),
        (&[NotKept, NotKept], Some(NotKept)),
        (&[NotKept, Unavailable, NotKept], Some(NotKept)),
        (&[NotKept, Denied, Denied], Some(NotKept)),
        (&[NotKept, Busy, Denied], Some(Busy)),
        (&[Damaged, Busy, Busy], Some(Busy)),
        (&[Denied, Unavailable, Denied], Some(Unavailable)),
        (&[NotKept, Unavailable, Unavailable], Some(Unavailable)),
        (&[Unavailable, Denied, Invalid], Some(Unavailable)),
    ] {
        assert_eq!(outcome(failures).await, expected, "{failures:?}");
    }
}

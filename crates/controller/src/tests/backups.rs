//! The catalog's backup: what a restore gives, whatever was going on and whatever is damaged.

use std::sync::Arc;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use silt_base::{ErrorKind, Generation, Lsn, TimelineId};
use silt_catalog::Catalog;
use silt_objects::Objects;
use silt_testkit::{Etcd, until};
use tempfile::TempDir;

use super::fixture::{Fixture, kind};
use crate::foundation::chain;
use crate::rows::{Holder, Key, Owners, Pin, Row, Rows, Timeline};
use crate::{Restored, restore};

async fn restored(objects: &Objects) -> (Rows, Restored, TempDir) {
    let dir = TempDir::new().unwrap();
    let catalog = Catalog::embedded(&dir.path().join("catalog")).unwrap();
    let restored = restore(catalog.clone(), objects).await.unwrap();
    assert_eq!(kind(restore(catalog.clone(), objects).await), Some(ErrorKind::Conflict));
    (Rows::new(catalog).unguarded(), restored, dir)
}

fn pin(timeline: u128, position: u64) -> Pin {
    Pin { timeline: TimelineId(timeline), position: Lsn(position), holder: Holder(0) }
}

/// Each commit moves a row at either end of a scan that takes several pages.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_begins_under_load_is_of_one_moment() {
    let etcd = Etcd::start();
    let endpoints = vec![etcd.url().to_owned()];
    let options = silt_catalog::EtcdOptions { endpoints, namespace: "".into(), tls: None };
    let probe = Catalog::etcd(options.clone()).await.unwrap();
    until("etcd serves", async || probe.get("ready").await.is_ok()).await;
    for endpoints in [Vec::new(), options.endpoints] {
        let objects: Objects = Arc::new(InMemory::new());
        let fixture = Fixture::on(endpoints, objects.clone()).await;
        let rows = &fixture.controller.rows;
        for batch in 0..30 {
            let filler = (0..100).map(|number| pin(2, 100 * batch + number));
            rows.write(|transaction| filler.for_each(|it| transaction.put(&it))).await.unwrap();
        }
        let step = async |step| {
            let write = rows.write(|transaction| {
                for timeline in [1, 3] {
                    transaction.delete(pin(timeline, step - 1).key());
                    transaction.put(&pin(timeline, step));
                }
            });
            write.await.unwrap();
        };
        step(1).await;
        let load = async {
            for number in 2.. {
                step(number).await;
            }
        };
        tokio::select! {
            () = load => {}
            covered = fixture.controller.backup.cover() => covered.unwrap(),
        }

        let (copy, _, _dir) = restored(&objects).await;
        let pins = copy.all(Key::<Pin>::all()).await.unwrap();
        assert_eq!((pins.len(), pins[0].position), (3002, pins[3001].position));
    }
}

#[tokio::test]
async fn damage_gives_an_earlier_state_and_says_so() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    for horizon in [200, 300, 400] {
        fixture.raise_horizon(horizon).await;
        fixture.controller.backup.cover().await.unwrap();
    }
    let horizon = async || {
        let (rows, restored, _dir) = restored(&objects).await;
        let main: Timeline = rows.get(&fixture.main.key()).await.unwrap().unwrap();
        (main.horizon.0, restored.damage.is_some())
    };
    assert_eq!(horizon().await, (400, false));

    let (_, segments) = chain::list(&objects).await.unwrap().pop_first().unwrap();
    let path = |from_end: usize| &segments[segments.len() - from_end].object.location;
    objects.put(path(1), "rot".into()).await.unwrap();
    assert_eq!(horizon().await, (300, true));
    objects.delete(path(2)).await.unwrap();
    assert_eq!(horizon().await, (200, true));
    objects.delete(&segments[0].object.location).await.unwrap();
    let dir = TempDir::new().unwrap();
    let empty = Catalog::embedded(&dir.path().join("catalog")).unwrap();
    assert_eq!(kind(restore(empty, &objects).await), Some(ErrorKind::Damaged));
}

#[tokio::test]
async fn a_backup_that_is_restored_twice_repeats_no_generation() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    fixture.controller.backup.cover().await.unwrap();
    let mut highest = Generation(0);
    for _ in 0..2 {
        let (rows, _, _dir) = restored(&objects).await;
        let owners = rows.get(&Owners::at(fixture.tenant.facts.id)).await.unwrap().unwrap();
        assert!(owners.shards[0].generation.0 > highest.0 + 1000);
        highest = owners.shards[0].generation;
        // As a controller does when it starts, before it hands out any.
        let name = "controller".parse().unwrap();
        crate::foundation::Witness::new(name, &rows, objects.clone(), None).vouch().await.unwrap();
    }
}

#[tokio::test]
async fn a_controller_that_outlives_a_rebuild_may_delete_nothing() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    fixture.controller.backup.cover().await.unwrap();
    let (rows, _, _dir) = restored(&objects).await;
    let successor = "successor".parse().unwrap();
    crate::foundation::Witness::new(successor, &rows, objects.clone(), None).vouch().await.unwrap();
    assert_eq!(fixture.controller.backup.cover().await.unwrap_err().kind(), ErrorKind::Damaged);
}

#[tokio::test]
async fn a_timeline_s_objects_go_only_after_the_backup_has_its_deletion() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    fixture.controller.backup.cover().await.unwrap();
    let prefix = silt_objects::timeline_prefix(fixture.tenant.facts.id, fixture.main.id);
    objects.put(&prefix.clone().join("layer"), "pages".into()).await.unwrap();
    fixture.end_after_an_upload().await;
    fixture.controller.worker.reclaimer.reclaim(fixture.main.reference()).await.unwrap();

    assert_eq!(objects.list(Some(&prefix)).try_next().await.unwrap(), None);
    let (rows, _, _dir) = restored(&objects).await;
    assert!(rows.get(&fixture.main.key()).await.unwrap().is_none_or(|main| main.is_ended));
}

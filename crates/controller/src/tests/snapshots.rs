//! Snapshots of the catalog, and their restore.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use silt_base::{ErrorKind, Generation, ImageId, PostgresVersion, Shard};
use silt_catalog::{Catalog, EtcdOptions};
use silt_objects::Objects;
use silt_testkit::{Etcd, until};
use silt_wire::protocol::control::Service;
use silt_wire::{Principal, Role};
use tempfile::TempDir;

use super::fixture::{Fixture, START, kind, name};
use super::migrations::{dump, kill_after};
use crate::Controller;
use crate::rows::{Cluster, Image, Key, Restoring, encode};
use crate::snapshots::{list, restore};

struct Backed {
    fixture: Fixture,
    objects: Objects,
    /// The rows in its one snapshot.
    rows: BTreeMap<String, Vec<u8>>,
}

impl Backed {
    /// With more rows and more bytes than one transaction takes.
    async fn new() -> Self {
        let objects: Objects = Arc::new(InMemory::new());
        let mut fixture = Fixture::with_objects(objects.clone()).await;
        fixture.controller.snapshot_taker.interval = Default::default();
        let Controller { rows, bootstrap, snapshot_taker, .. } = &fixture.controller;
        let cluster: Cluster = rows.get(&Key::all()).await.unwrap().unwrap();
        fixture
            .put(&Cluster::new(
                cluster.id,
                Some(Image { id: ImageId(1), position: START, postgres: PostgresVersion::V15 }),
            ))
            .await;
        for batch in 0..3 {
            let transaction = rows.raw().begin();
            (0..100)
                .for_each(|row| transaction.put(format!("filler/{batch}-{row}"), vec![row; 9000]));
            assert!(transaction.commit().await.unwrap());
        }
        bootstrap.rollback_guard.confirm().await.unwrap();
        snapshot_taker.take_if_due().await.unwrap();
        Self { rows: dump(rows.raw()).await, fixture, objects }
    }

    async fn change_and_take(&self) {
        claim(&self.fixture, &self.fixture.controller).await;
        self.fixture.controller.snapshot_taker.take_if_due().await.unwrap();
    }

    async fn start_on(&self, catalog: &Catalog) -> silt_base::Result<Controller> {
        let controller = self.fixture.controller_on(catalog);
        controller.bootstrap.check_catalog().await.map(|()| controller)
    }
}

async fn claim(fixture: &Fixture, controller: &Controller) -> Generation {
    let (caller, tenant) = (Principal::Node(Role::PageServer), fixture.tenant.facts.id);
    controller.claim_shard(&caller, name("first"), tenant, Shard::WHOLE).await.unwrap()
}

fn empty_catalog() -> (Catalog, TempDir) {
    let dir = TempDir::new().unwrap();
    (Catalog::embedded(&dir.path().join("catalog")).unwrap(), dir)
}

/// As [`kill_after`], but counts from the first write to `catalog`: the waits before vary from run to run.
async fn stop_after(
    waits: usize,
    catalog: &Catalog,
    restore: impl Future<Output = silt_base::Result<()>>,
) -> bool {
    let mut restore = pin!(restore);
    while catalog.range("", "", 1).await.unwrap().is_empty() {
        if kill_after(0, &mut restore).await {
            return true;
        }
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    }
    waits > 0 && kill_after(waits - 1, restore).await
}

#[tokio::test]
async fn a_current_snapshot_is_restored_row_for_row_into_either_store_after_a_refused_start() {
    let (backed, members) = (Backed::new().await, Etcd::start_members::<3>());
    let endpoints = members.iter().map(|member| member.url().to_owned()).collect();
    let etcd = Catalog::etcd(EtcdOptions { endpoints, namespace: "silt/".into(), tls: None });
    let (etcd, (embedded, _dir)) = (etcd.await.unwrap(), empty_catalog());
    until("etcd serves", async || etcd.get("ready").await.is_ok()).await;
    for catalog in [&embedded, &etcd] {
        assert_eq!(kind(backed.start_on(catalog).await), Some(ErrorKind::Conflict));
        assert!(!restore(catalog, &backed.objects, None, false).await.unwrap().has_lost_changes);
        assert!(dump(catalog).await == backed.rows);
    }
    backed.start_on(&etcd).await.unwrap().tenants.get("shop").await.unwrap();
}

#[tokio::test]
async fn an_old_snapshot_needs_consent_and_then_repeats_no_generation() {
    let (backed, (catalog, _dir)) = (Backed::new().await, empty_catalog());
    let used = claim(&backed.fixture, &backed.fixture.controller).await;
    let refusal = restore(&catalog, &backed.objects, None, false).await.err().unwrap();
    assert!(refusal.to_string().contains("--accept-loss") && dump(&catalog).await.is_empty());

    assert!(restore(&catalog, &backed.objects, None, true).await.unwrap().has_lost_changes);
    let controller = backed.start_on(&catalog).await.unwrap();
    assert!(claim(&backed.fixture, &controller).await > used);
}

#[tokio::test]
async fn a_restore_neither_overwrites_a_live_catalog_nor_displaces_one() {
    let (backed, (elsewhere, _dir)) = (Backed::new().await, empty_catalog());
    let live = backed.fixture.controller.rows.raw();
    assert_eq!(kind(restore(live, &backed.objects, None, true).await), Some(ErrorKind::Conflict));
    assert!(dump(live).await == backed.rows);

    restore(&elsewhere, &backed.objects, None, true).await.unwrap();
    claim(&backed.fixture, &backed.fixture.controller).await;
    assert_eq!(kind(backed.start_on(&elsewhere).await), Some(ErrorKind::Damaged));
}

#[tokio::test]
async fn a_restore_that_is_killed_at_any_step_serves_nothing_and_can_be_run_again() {
    let (backed, mut were_partial) = (Backed::new().await, 0);
    claim(&backed.fixture, &backed.fixture.controller).await;
    let has_all = |rows: &BTreeMap<_, _>| backed.rows.keys().all(|key| rows.contains_key(key));
    for waits in 0.. {
        let (catalog, _dir) = empty_catalog();
        let run = async || restore(&catalog, &backed.objects, None, true).await.map(drop);
        let has_finished = stop_after(waits, &catalog, run()).await;
        // Commits are made in order, so those that the killed restore has sent are now applied.
        let barrier = catalog.begin();
        barrier.delete("absent".into());
        barrier.commit().await.unwrap();
        let left = dump(&catalog).await;
        if left.is_empty() || left.contains_key("restoring/") {
            were_partial += usize::from(!left.is_empty());
            assert_eq!(kind(backed.start_on(&catalog).await), Some(ErrorKind::Conflict));
            run().await.unwrap();
        }
        let rows = dump(&catalog).await;
        assert!(has_all(&rows) && rows.contains_key("lost-edition/"), "after {waits} waits");
        if has_finished {
            break;
        }
    }
    assert!(were_partial > 0);
}

#[tokio::test]
async fn a_restore_that_another_overtakes_at_any_step_writes_nothing_more() {
    let (backed, mut were_overtaken) = (Backed::new().await, 0);
    claim(&backed.fixture, &backed.fixture.controller).await;
    for waits in 0.. {
        let (catalog, _dir) = empty_catalog();
        let mut run =
            pin!(async { restore(&catalog, &backed.objects, None, true).await.map(drop) });
        if stop_after(waits, &catalog, &mut run).await {
            break;
        }
        let overtake = catalog.begin();
        let has_begun = overtake.get("restoring/").await.unwrap().is_some();
        overtake.put("restoring/".into(), encode(&Restoring(7)));
        if has_begun && overtake.commit().await.unwrap() {
            let before = dump(&catalog).await;
            assert_eq!(kind(run.await), Some(ErrorKind::Conflict));
            assert!(dump(&catalog).await == before, "after {waits} waits");
            were_overtaken += 1;
        }
    }
    assert!(were_overtaken > 0);
}

#[tokio::test]
async fn the_snapshot_of_a_catalog_that_counted_further_than_its_successor_needs_consent_too() {
    let (backed, (catalog, _dir)) = (Backed::new().await, empty_catalog());
    let copies = async || silt_objects::list(&backed.objects, &"catalog-editions".into()).await;
    let before = copies().await.unwrap();
    backed.change_and_take().await;
    let mut failed_puts = copies().await.unwrap();
    failed_puts.retain(|path| !before.contains(path));
    silt_objects::delete_all(&backed.objects, failed_puts).await.unwrap();
    super::migrations::restore(backed.fixture.controller.rows.raw(), &backed.rows).await;
    backed.fixture.another_controller().bootstrap.check_catalog().await.unwrap();

    let refusal = restore(&catalog, &backed.objects, None, false).await.err().unwrap();
    assert!(refusal.to_string().contains("--accept-loss"), "{refusal}");
    assert!(dump(&catalog).await.is_empty());
}

#[tokio::test]
async fn a_damaged_snapshot_is_named_with_the_one_before_and_changes_nothing() {
    let (backed, (catalog, _dir)) = (Backed::new().await, empty_catalog());
    backed.change_and_take().await;
    let (objects, older) = (&backed.objects, list(&backed.objects).await.unwrap()[1].to_string());
    let path = silt_objects::list(objects, &"catalog-snapshots".into()).await.unwrap().remove(0);
    let intact = objects.get(&path).await.unwrap().bytes().await.unwrap();
    for index in (0..20).chain([intact.len() / 2, intact.len() - 1]) {
        let mut flipped = intact.to_vec();
        flipped[index] ^= 1;
        for bad in [flipped, intact[..index].to_vec()] {
            objects.put(&path, bad.into()).await.unwrap();
            let error = restore(&catalog, objects, None, true).await.err().unwrap().to_string();
            assert!(error.contains("is damaged") && error.ends_with(&older), "{error}");
        }
    }
    assert!(dump(&catalog).await.is_empty());
    restore(&catalog, objects, Some(&older), true).await.unwrap();
}

#[tokio::test]
async fn an_older_snapshot_does_not_pass_under_the_name_of_a_newer() {
    let (backed, (catalog, _dir)) = (Backed::new().await, empty_catalog());
    backed.change_and_take().await;
    let objects = &backed.objects;
    let paths = silt_objects::list(objects, &"catalog-snapshots".into()).await.unwrap();
    let older = objects.get(&paths[1]).await.unwrap().bytes().await.unwrap();
    objects.put(&paths[0], older.into()).await.unwrap();
    assert_eq!(kind(restore(&catalog, objects, None, true).await), Some(ErrorKind::Damaged));
}

#[tokio::test]
async fn an_idle_catalog_is_not_copied_again_and_a_busy_one_leaves_a_bounded_set() {
    let backed = Backed::new().await;
    let stored = async || list(&backed.objects).await.unwrap();
    let before = stored().await;
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    backed.fixture.controller.snapshot_taker.take_if_due().await.unwrap();
    assert_eq!(stored().await, before);
    for _ in 0..20 {
        backed.change_and_take().await;
    }
    assert!((12..=13).contains(&stored().await.len()));
}

#[tokio::test]
async fn a_catalog_that_is_old_or_emptied_under_a_controller_is_not_copied() {
    let backed = Backed::new().await;
    backed.change_and_take().await;
    let (controller, before) = (&backed.fixture.controller, list(&backed.objects).await.unwrap());
    for rows in [&backed.rows, &BTreeMap::new()] {
        super::migrations::restore(controller.rows.raw(), rows).await;
        assert_eq!(kind(controller.snapshot_taker.take_if_due().await), Some(ErrorKind::Damaged));
        assert_eq!(list(&backed.objects).await.unwrap(), before);
    }
}

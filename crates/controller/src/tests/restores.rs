//! Catalogs that are restored twice, at a bad moment, or while object storage is full.

use silt_base::{ImageId, PostgresVersion};
use silt_testkit::until;

use super::faulty_store::FaultyStore;
use super::*;
use crate::rollback::CatalogRestore;
use crate::rows::{Cluster, Edition, Image, Key, LostEdition};

async fn on_faulty_store() -> (Fixture, Arc<FaultyStore>) {
    let store = Arc::new(FaultyStore::default());
    let fixture = Fixture::with_objects(store.clone()).await;
    // Until a cluster has its image, a start marks object storage.
    let cluster: Cluster = fixture.controller.rows.get(&Key::all()).await.unwrap().unwrap();
    fixture
        .put(&Cluster::new(
            cluster.id,
            Some(Image { id: ImageId(1), position: START, postgres: PostgresVersion::V15 }),
        ))
        .await;
    (fixture, store)
}

/// The edition that the refusal of the catalog names.
async fn lost_edition(fixture: &Fixture) -> u64 {
    let verdict = fixture.another_controller().bootstrap.check_catalog().await;
    let refusal = verdict.expect_err("the old copy passes for current").to_string();
    refusal.split_whitespace().last().unwrap().parse().unwrap()
}

/// Follows the runbook on a catalog that must be refused.
async fn accept(fixture: &Fixture) -> Controller {
    let controller = fixture.controller_that_gives_up(lost_edition(fixture).await);
    controller.bootstrap.check_catalog().await.unwrap();
    controller
}

async fn claim(fixture: &Fixture, controller: &Controller) -> silt_base::Result<Generation> {
    let (caller, tenant) = (Principal::Node(Role::PageServer), fixture.tenant.facts.id);
    controller.claim_shard(&caller, name("first"), tenant, Shard::WHOLE).await
}

#[tokio::test]
async fn a_backup_that_is_restored_again_and_again_repeats_no_generation() {
    let (fixture, store) = on_faulty_store().await;
    let backup = fixture.back_up().await;
    let mut last = claim(&fixture, &fixture.controller).await.unwrap();
    for is_full in [false, true, true, false, false] {
        fixture.restore(&backup).await;
        store.is_full.store(is_full, Ordering::SeqCst);
        match claim(&fixture, &accept(&fixture).await).await {
            Ok(generation) => assert!(std::mem::replace(&mut last, generation) < generation),
            Err(error) => assert!(is_full, "{error}"),
        }
    }
}

/// Restores an old copy. Returns it, and the steps of a controller that was told to accept it.
async fn lose_catalog(fixture: &Fixture) -> (Vec<silt_catalog::Entry>, CatalogRestore) {
    let backup = fixture.back_up().await;
    claim(fixture, &fixture.controller).await.unwrap();
    fixture.restore(&backup).await;
    let (rows, lost) = (fixture.controller.rows.clone(), lost_edition(fixture).await);
    let objects = fixture.controller.history.search.objects.clone();
    (backup, CatalogRestore { late_for: None, rows, objects, lost })
}

#[tokio::test]
async fn the_slower_of_two_controllers_that_accept_an_old_catalog_changes_nothing() {
    let (fixture, _) = on_faulty_store().await;
    let (_, slower) = lose_catalog(&fixture).await;
    claim(&fixture, &accept(&fixture).await).await.unwrap();
    let served = fixture.back_up().await;
    slower.run().await.unwrap();
    let afterwards = fixture.back_up().await;
    fixture.another_controller().bootstrap.check_catalog().await.unwrap();
    assert_eq!(afterwards, served);
}

#[tokio::test]
async fn an_acceptance_that_is_cut_off_and_begun_again_repeats_no_generation_after_the_next_loss() {
    let (fixture, _) = on_faulty_store().await;
    let (backup, cut_off) = lose_catalog(&fixture).await;
    let edition = fixture.controller.rows.get(&Key::<Edition>::all()).await;
    let edition = edition.unwrap().unwrap();
    for _ in 0..2 {
        cut_off.run().await.unwrap();
        let undo_last_step = cut_off.rows.write(|transaction| {
            transaction.delete(Key::<LostEdition>::all());
            transaction.put(&edition);
        });
        undo_last_step.await.unwrap();
    }
    let used = claim(&fixture, &accept(&fixture).await).await.unwrap();
    fixture.restore(&backup).await;
    assert!(claim(&fixture, &accept(&fixture).await).await.unwrap() > used);
}

#[tokio::test]
async fn a_lost_catalog_that_counted_on_in_an_outage_does_not_pass_for_its_successor() {
    let (fixture, store) = on_faulty_store().await;
    let early = fixture.back_up().await;
    store.is_full.store(true, Ordering::SeqCst);
    for _ in 0..10 {
        fixture.controller.bootstrap.rollback_guard.confirm().await.unwrap_err();
    }
    let late = fixture.back_up().await;
    store.is_full.store(false, Ordering::SeqCst);

    fixture.restore(&early).await;
    let successor = fixture.another_controller();
    successor.bootstrap.check_catalog().await.unwrap();
    let used = claim(&fixture, &successor).await.unwrap();

    fixture.restore(&late).await;
    assert!(claim(&fixture, &accept(&fixture).await).await.unwrap() > used);
    fixture.another_controller().bootstrap.check_catalog().await.unwrap();
}

/// Restores a lost catalog whose puts hide its successor's. Returns the successor's last generation.
async fn restore_under_late_puts() -> (Fixture, Generation) {
    let (fixture, store) = on_faulty_store().await;
    let (objects, folder): (Objects, _) = (store.clone(), "catalog-editions".into());
    let (early, before) = (fixture.back_up().await, silt_objects::list(&objects, &folder).await);
    for _ in 0..20 {
        fixture.controller.bootstrap.rollback_guard.confirm().await.unwrap();
        let mut under_way = silt_objects::list(&objects, &folder).await.unwrap();
        under_way.retain(|path| !before.as_ref().unwrap().contains(path));
        objects.rename(&under_way[0], &format!("late/{}", under_way[0]).into()).await.unwrap();
    }
    let late = fixture.back_up().await;

    fixture.restore(&early).await;
    let successor = fixture.another_controller();
    successor.bootstrap.check_catalog().await.unwrap();
    let used = claim(&fixture, &successor).await.unwrap();
    for path in silt_objects::list(&objects, &"late".into()).await.unwrap() {
        objects.rename(&path, &path.parts().skip(1).collect()).await.unwrap();
    }

    fixture.restore(&late).await;
    (fixture, used)
}

#[tokio::test]
async fn nor_does_it_pass_if_all_its_puts_land_after_those_of_its_successor() {
    let (fixture, used) = restore_under_late_puts().await;
    assert!(claim(&fixture, &accept(&fixture).await).await.unwrap() > used);
}

#[tokio::test]
async fn nor_if_the_controller_that_made_those_puts_is_still_running() {
    let (fixture, used) = restore_under_late_puts().await;
    let again = claim(&fixture, &fixture.controller).await.map_err(|error| error.kind());
    assert_eq!(again, Err(ErrorKind::Damaged), "the last generation was {used:?}");
    assert!(claim(&fixture, &accept(&fixture).await).await.unwrap() > used);
}

#[tokio::test]
async fn nor_does_it_pass_under_a_running_controller() {
    let (fixture, store) = on_faulty_store().await;
    let early = fixture.back_up().await;
    store.is_full.store(true, Ordering::SeqCst);
    for _ in 0..10 {
        fixture.controller.bootstrap.rollback_guard.confirm().await.unwrap_err();
    }
    let late = fixture.back_up().await;
    store.is_full.store(false, Ordering::SeqCst);

    fixture.restore(&early).await;
    let [busy, idle] = [(); 2].map(|()| fixture.another_controller());
    idle.bootstrap.check_catalog().await.unwrap();
    busy.bootstrap.check_catalog().await.unwrap();
    let used = claim(&fixture, &busy).await.unwrap();

    fixture.restore(&late).await;
    let again = claim(&fixture, &busy).await.map_err(|error| error.kind());
    assert_eq!(again, Err(ErrorKind::Damaged), "the last generation was {used:?}");
    assert_eq!(idle.bootstrap.rollback_guard.watch().await.kind(), ErrorKind::Damaged);
    assert!(claim(&fixture, &accept(&fixture).await).await.unwrap() > used);
}

#[tokio::test]
async fn nor_does_it_pass_if_a_controller_slept_through_the_outage_and_the_first_restore() {
    let (fixture, store) = on_faulty_store().await;
    let sleeper = fixture.another_controller();
    sleeper.bootstrap.check_catalog().await.unwrap();
    let early = fixture.back_up().await;
    store.is_full.store(true, Ordering::SeqCst);
    for _ in 0..10 {
        fixture.controller.bootstrap.rollback_guard.confirm().await.unwrap_err();
    }
    let late = fixture.back_up().await;
    store.is_full.store(false, Ordering::SeqCst);

    fixture.restore(&early).await;
    let used = claim(&fixture, &sleeper).await.unwrap();
    fixture.restore(&late).await;
    lost_edition(&fixture).await;
    assert_eq!(kind(claim(&fixture, &sleeper).await), Some(ErrorKind::Damaged));
    assert_eq!(
        fixture.controller.bootstrap.rollback_guard.watch().await.kind(),
        ErrorKind::Damaged
    );
    assert!(claim(&fixture, &accept(&fixture).await).await.unwrap() > used);
    fixture.another_controller().bootstrap.check_catalog().await.unwrap();
}

#[tokio::test]
async fn a_store_that_was_full_at_the_start_is_refused_once_it_ignores_a_condition() {
    let (fixture, store) = on_faulty_store().await;
    store.ignores_conditions.store(true, Ordering::SeqCst);
    store.is_full.store(true, Ordering::SeqCst);
    let controller = fixture.another_controller();
    controller.bootstrap.check_catalog().await.unwrap();
    store.is_full.store(false, Ordering::SeqCst);
    let refusal =
        tokio::time::timeout(Duration::from_secs(20), controller.bootstrap.uphold(Ok(())));
    let refusal = refusal.await.expect("the store is never tested");
    assert!(refusal.to_string().contains("ignores conditional puts"), "{refusal}");
}

#[tokio::test]
async fn an_edition_that_an_earlier_release_has_copied_still_counts() {
    let names =
        ["catalog-edition/controller-1", "catalog-editions/100", "catalog-editions/100-7-1"];
    for name in names {
        let (fixture, store) = on_faulty_store().await;
        let objects: Objects = store;
        let own = silt_objects::list(&objects, &"catalog-editions".into()).await.unwrap();
        silt_objects::delete_all(&objects, own).await.unwrap();
        for path in [name, "catalog-editions/99", "catalog-editions/start-7"] {
            objects.put(&path.into(), "100".into()).await.unwrap();
        }
        let backup = fixture.back_up().await;
        assert_eq!(lost_edition(&fixture).await, 100);
        accept(&fixture).await;
        fixture.another_controller().bootstrap.check_catalog().await.unwrap();
        fixture.restore(&backup).await;
        assert_eq!(lost_edition(&fixture).await, 102);
    }
}

#[tokio::test]
async fn deleted_copies_hide_no_edition_in_a_bucket_with_versioning() {
    let store = Arc::new(silt_test_s3::QuirkyStore::with_versioning(5));
    let fixture = Fixture::with_objects(store.clone()).await;
    let rollback_guard = &fixture.controller.bootstrap.rollback_guard;
    let raise_and_delete = async {
        until("many copies are deleted", async || {
            rollback_guard.confirm().await.unwrap();
            store.deleted_names() > 30
        })
        .await;
    };
    tokio::select! {
        error = rollback_guard.watch() => panic!("{error}"),
        () = raise_and_delete => {}
    }
    let backup = fixture.back_up().await;
    rollback_guard.confirm().await.unwrap();
    let Edition(newest) = fixture.controller.rows.get(&Key::all()).await.unwrap().unwrap();
    fixture.restore(&backup).await;
    assert_eq!(lost_edition(&fixture).await, newest);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn controllers_that_start_side_by_side_are_not_refused_and_their_copies_do_not_pile_up() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    let start = async || fixture.another_controller().bootstrap.check_catalog().await;
    for _ in 0..10 {
        tokio::try_join!(start(), start(), start()).unwrap();
    }
    let last = fixture.another_controller();
    last.bootstrap.check_catalog().await.unwrap();
    let folder = "catalog-editions".into();
    let are_few = async || silt_objects::list(&objects, &folder).await.unwrap().len() < 10;
    tokio::select! {
        error = last.bootstrap.rollback_guard.watch() => panic!("{error}"),
        () = until("the others' copies are deleted", are_few) => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn controllers_that_are_killed_at_any_moment_on_erratic_storage_never_refuse_the_catalog() {
    let (fixture, store) = on_faulty_store().await;
    store.is_erratic.store(true, Ordering::SeqCst);
    let is_no_refusal = |outcome: silt_base::Result<()>| match outcome {
        Err(error) if error.kind() == ErrorKind::Damaged => panic!("{error}"),
        outcome => outcome.is_ok(),
    };
    let live = async || {
        let Controller { bootstrap, .. } = &fixture.another_controller();
        while !is_no_refusal(bootstrap.check_catalog().await) {}
        let confirm = async {
            loop {
                is_no_refusal(bootstrap.rollback_guard.confirm().await);
            }
        };
        tokio::select! {
            error = bootstrap.rollback_guard.watch() => panic!("{error}"),
            never = confirm => never,
        }
    };
    let live_and_die = async |seconds: f64| {
        loop {
            let life = Duration::from_secs_f64(seconds * rand::random::<f64>());
            tokio::time::timeout(life, live()).await.ok();
        }
    };
    let all = futures::future::join_all([0.01, 0.1, 0.3, 1.0, 3.0, 100.0].map(live_and_die));
    tokio::time::timeout(Duration::from_secs(6), all).await.ok();

    store.is_erratic.store(false, Ordering::SeqCst);
    fixture.another_controller().bootstrap.check_catalog().await.unwrap();
}

#[tokio::test]
async fn a_copy_that_is_restored_between_a_raises_listing_and_its_commit_is_refused() {
    let (fixture, store) = on_faulty_store().await;
    let (slow, backup) = (fixture.another_controller(), fixture.back_up().await);
    let gate = store.gate.lock().await;
    store.delays_listings.store(true, Ordering::SeqCst);
    let meanwhile = async {
        let is_hedged = async || store.listings_delayed.load(Ordering::SeqCst) == 2;
        until("both listings are under way", is_hedged).await;
        store.delays_listings.store(false, Ordering::SeqCst);
        claim(&fixture, &fixture.controller).await.unwrap();
        fixture.restore(&backup).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(gate);
    };
    let (outcome, ()) = tokio::join!(slow.bootstrap.rollback_guard.confirm(), meanwhile);
    assert_eq!(kind(outcome), Some(ErrorKind::Damaged));
    accept(&fixture).await;
}

#[tokio::test]
async fn a_sweep_that_another_catalog_queued_spares_a_timeline_that_is_alive() {
    let objects: Objects = Arc::new(InMemory::new());
    let Fixture { controller, main, .. } = &Fixture::with_objects(objects.clone()).await;
    let layer = timeline_prefix(main.tenant.id, main.id).join("layer");
    objects.put(&layer, "commits".into()).await.unwrap();
    controller.worker.reclaimer.sweep(main.reference()).await.unwrap();
    objects.head(&layer).await.expect("it is kept");
}

#[tokio::test]
async fn a_controller_starts_on_a_full_store_and_confirms_nothing_until_there_is_room() {
    let (fixture, store) = on_faulty_store().await;
    let backup = fixture.back_up().await;
    store.is_full.store(true, Ordering::SeqCst);
    let controller = fixture.another_controller();
    controller.bootstrap.check_catalog().await.unwrap();
    controller.tenants.get("shop").await.unwrap();
    let rollback_guard = &controller.bootstrap.rollback_guard;
    assert!(
        rollback_guard.confirm_start().await.is_err() && rollback_guard.confirm().await.is_err()
    );

    store.is_full.store(false, Ordering::SeqCst);
    rollback_guard.record().await.unwrap();
    fixture.restore(&backup).await;
    accept(&fixture).await;
}

//! Which store a controller takes for the cluster's.

use silt_base::PostgresVersion;

use super::*;
use crate::rows::{Cluster, Founder, Image, Key};

async fn assert_that_an_unmarked_store_is_left_alone(fixture: &Fixture, objects: &Objects) {
    objects.delete(&"cluster".into()).await.unwrap();
    let verdict = fixture.controller.bootstrap.check_catalog().await;
    assert_eq!(kind(verdict), Some(ErrorKind::Unavailable));
    assert!(objects.head(&"cluster".into()).await.is_err());
}

#[tokio::test]
async fn a_cluster_that_has_stored_something_adopts_no_empty_store() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    let cluster = fixture.controller.rows.get(&Key::<Cluster>::all()).await.unwrap().unwrap();
    let empty_image = Some(Image {
        id: fixture.tenant.facts.image,
        position: START,
        postgres: PostgresVersion::V15,
    });
    fixture.put(&Cluster { empty_image, ..cluster }).await;
    assert_that_an_unmarked_store_is_left_alone(&fixture, &objects).await;
}

#[tokio::test]
async fn only_one_controller_marks_a_new_clusters_store() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    fixture.put(&Founder(name("another"))).await;
    assert_that_an_unmarked_store_is_left_alone(&fixture, &objects).await;
}

#[tokio::test]
async fn new_tenants_do_not_fork_from_the_image_of_an_earlier_release() {
    let fixture = Fixture::new().await;
    let Controller { rows, bootstrap, .. } = &fixture.controller;
    let cluster = rows.get(&Key::<Cluster>::all()).await.unwrap().unwrap();
    let earlier =
        Image { id: fixture.tenant.facts.image, position: START, postgres: PostgresVersion::V15 };
    fixture.put(&Cluster { empty_image: Some(earlier), empty_image_revision: 0, ..cluster }).await;
    let image = bootstrap.ensure_image().await.unwrap();
    assert_ne!(image, earlier);
    assert_eq!(bootstrap.ensure_image().await.unwrap(), image);
}

#[tokio::test]
async fn a_store_that_ignores_conditions_is_refused_and_keeps_its_mark() {
    let store = Arc::new(silt_test_s3::QuirkyStore::default());
    let fixture = Fixture::with_objects(store.clone()).await;
    store.ignore_conditions();
    let refusal = fixture.another_controller().bootstrap.check_catalog().await.unwrap_err();
    assert!(crate::bootstrap::is_refusal(&refusal), "{refusal}");
    assert!(refusal.to_string().contains("ignores conditional puts"), "{refusal}");

    let objects: Objects = store;
    assert_eq!(kind(silt_objects::claim(&objects, 7).await), Some(ErrorKind::Conflict));
    silt_objects::check_identity(&objects, fixture.controller.bootstrap.cluster_id())
        .await
        .unwrap();
}

//! What a scrub reads.

use object_store::ObjectStoreExt;
use silt_objects::{first_members_path, later_members_prefix, timeline_prefix};

use super::fixture::Fixture;

#[tokio::test]
async fn scrub_passes_over_a_timeline_that_is_being_reclaimed() {
    let fixture = Fixture::new().await;
    fixture.end_after_an_upload().await;
    let problems = fixture.controller.inspector.scrub(&fixture.tenant).await.unwrap().problems;
    assert!(problems.iter().all(|problem| problem.starts_with("the image")), "{problems:?}");
}

#[tokio::test]
async fn scrub_names_damaged_wal_dates_and_members() {
    let fixture = Fixture::new().await;
    // So that no page server is asked.
    fixture.end_after_an_upload().await;
    let (inspector, tenant, id) =
        (&fixture.controller.inspector, fixture.main.tenant.id, fixture.main.id);
    let paths = [
        timeline_prefix(tenant, id).join("log").join("10-20"),
        timeline_prefix(tenant, id).join("dates").join("20-10-1-2"),
        first_members_path(tenant, id),
        later_members_prefix(tenant, id).join("2"),
    ];
    for path in &paths {
        inspector.objects.put(path, "damaged".into()).await.unwrap();
    }
    let problems = inspector.scrub(&fixture.tenant).await.unwrap().problems.join("\n");
    assert!(paths.iter().all(|path| problems.contains(path.as_ref())), "{problems}");
}

#[tokio::test]
async fn scrub_does_not_pass_uploads_that_the_catalog_has_forgotten() {
    let Fixture { controller, tenant, main, .. } = &Fixture::new().await;
    controller.inspector.scrub(tenant).await.unwrap();
    let layer = timeline_prefix(main.tenant.id, main.id).join("0").join("layers").join("1");
    controller.inspector.objects.put(&layer, "".into()).await.unwrap();
    controller.inspector.scrub(tenant).await.expect_err("it needs a page server");
}

#[tokio::test]
async fn scrub_passes_the_note_of_a_deletion() {
    let fixture = Fixture::new().await;
    fixture.end_after_an_upload().await;
    let Fixture { controller, tenant, main, .. } = &fixture;
    let note = silt_objects::deletion_note_path(main.tenant.id, Some(main.id));
    for path in [&note, &timeline_prefix(main.tenant.id, main.id).join("any")] {
        controller.inspector.objects.put(path, "".into()).await.unwrap();
    }
    let problems = controller.inspector.scrub(tenant).await.unwrap().problems.join("\n");
    assert!(!problems.contains(note.as_ref()), "{problems}");
}

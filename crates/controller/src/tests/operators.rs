//! What an operator's commands do and report.

use super::confirmations::serve_on;
use super::*;
use crate::branches::tail_name;
use crate::rows::EndedBoot;

#[tokio::test]
async fn a_tail_that_is_set_aside_has_a_superuser_only_if_its_branch_had() {
    let fixture = Fixture::new().await;
    let Fixture { controller: Controller { branches, rows, .. }, tenant, .. } = &fixture;
    for (name, has_superuser) in [("plain", false), ("mighty", true)] {
        let (wanted, request) = (CreateBranch::fork(name, "main"), RequestId::new(rand::random()));
        let mut branch = fixture.controller.fork(tenant, &wanted, request).await.unwrap();
        branch.has_superuser = has_superuser;
        fixture.put(&branch).await;
        let rescued = &branches.timeline(BranchPath { tenant, name }).await.unwrap();
        let fork = &rescued.child(START);
        let set_aside =
            |it| async move { branches.name_tail(&it, rescued.id, Some(name), fork).await };
        rows.transact(set_aside).await.unwrap();
        let tail = branches.get(BranchPath { tenant, name: &tail_name(rescued.id) }).await;
        assert_eq!(tail.unwrap().has_superuser, has_superuser);
    }
}

#[tokio::test]
async fn a_mistyped_host_or_boot_is_not_declared_off() {
    let fixture = Fixture::new().await;
    let controller = Arc::new(fixture.another_controller());
    let api = serve_on(controller.clone()).await;
    let beat = heartbeat(Role::Compute, "host");
    controller.nodes.hear(&beat).unwrap();
    for (host, boot) in [("hots", beat.boot), ("host", BootId(2))] {
        let outcome = api.declare_off(host, &boot.to_string()).await;
        assert_eq!(kind(outcome), Some(ErrorKind::NotFound));
    }
}

#[tokio::test]
async fn a_host_that_was_declared_off_counts_as_running_once_it_reports() {
    let fixture = Fixture::new().await;
    let (Controller { computes, rows, .. }, host, boot) =
        (&fixture.controller, name("host"), BootId(1));
    fixture.put(&EndedBoot { host, boot }).await;
    computes.hear_report(host, boot, &[], &[], &[]).await.unwrap();
    assert!(rows.get(&EndedBoot::at(host, boot)).await.unwrap().is_none());
}

/// A known issue: see the README.
#[tokio::test]
#[should_panic(expected = "an object is not counted")]
async fn deleted_names_hide_no_stored_bytes_in_a_bucket_with_versioning() {
    let objects: Objects = Arc::new(silt_test_s3::QuirkyStore::with_versioning(5));
    let Fixture { controller, tenant, main, .. } = &Fixture::with_objects(objects.clone()).await;
    let path = |number: u8| timeline_prefix(main.tenant.id, main.id).join(number.to_string());
    for number in 0..9 {
        objects.put(&path(number), "layer".into()).await.unwrap();
        let counted = controller.inspector.storage(tenant).await.unwrap().bytes;
        assert!(counted >= 5, "an object is not counted after {number} deletions");
        objects.delete(&path(number)).await.unwrap();
    }
}

//! What an old catalog does with the branches and tenants that came after it.

use object_store::ObjectStoreExt;
use silt_api::{CreateTenant, Timestamp};
use silt_base::{ImageId, Lsn, Membership, PostgresVersion, Shard};
use silt_objects::first_members_path;

use super::fixture::{Fixture, START, name};
use crate::Controller;
use crate::branches::BranchPath;
use crate::rows::{
    AuditEntry, Branch, CLUSTER_LOG, DeletedBranch, DeletionHold, Edition, Image, Key, LostEdition,
    Raises, RequestId, Row, Tenant, Timeline,
};
use crate::tenants::Origin;

#[tokio::test]
async fn the_newest_tenant_of_a_name_gets_it_back() {
    let fixture = Fixture::new().await;
    let Controller { tenants, branches, history, rows, .. } = &fixture.controller;
    let (backup, mut ids) = (fixture.back_up().await, Vec::new());
    for request in [2, 3].map(RequestId::new) {
        let image = Image { id: ImageId(1), position: START, postgres: PostgresVersion::V15 };
        let wanted = CreateTenant::named("later");
        let tenant = &tenants.create(&wanted, Origin::Empty(image), request).await.unwrap();
        let main = branches.timeline(BranchPath { tenant, name: "main" }).await.unwrap();
        let main = Timeline { membership: Some(Membership::UNKNOWN), ..main };
        history.search.store_first_members(&main, None).await.unwrap();
        rows.write(|transaction| transaction.delete(Tenant::at("later"))).await.unwrap();
        ids.push(tenant.facts.id);
    }

    let Controller { tenants, .. } = fixture.accept(&backup).await;
    assert_eq!(tenants.get("later").await.unwrap().facts.id, ids[1]);
    let older = format!("later-recovered-{:08x}", ids[0].0 as u32);
    assert_eq!(tenants.get(&older).await.unwrap().facts.id, ids[0]);
}

#[tokio::test]
async fn a_branch_that_cannot_be_recovered_is_in_the_audit_log() {
    let fixture = Fixture::new().await;
    let (search, backup) = (&fixture.controller.history.search, fixture.back_up().await);
    let fork = || Timeline { membership: Some(Membership::UNKNOWN), ..fixture.main.child(START) };
    let (nameless, damaged) = (fork(), fork());
    let path = |it: &Timeline| first_members_path(it.tenant.id, it.id);
    search.store_first_members(&nameless, None).await.unwrap();
    search.objects.put(&path(&damaged), "damaged".into()).await.unwrap();

    let Controller { rows, .. } = fixture.accept(&backup).await;
    let log = rows.all(AuditEntry::at(CLUSTER_LOG, "")).await.unwrap();
    for lost in [nameless, damaged] {
        assert!(log.iter().any(|it| it.event.target == path(&lost).as_ref()), "{log:?}");
    }
}

#[tokio::test]
async fn a_deleted_branch_is_uploaded_while_deletions_are_held() {
    let fixture = Fixture::new().await;
    let Fixture { controller, main, .. } = &fixture;
    let owner = controller.shards.claim(name("first"), main.tenant.id, Shard::WHOLE).await.unwrap();
    fixture.end_after_an_upload().await;
    fixture.put(&DeletionHold { lost: 1, newest_timeline: main.created_at }).await;
    let confirm = controller.uploader.confirm(main.reference(), Shard::WHOLE, owner, Lsn(300));
    assert_eq!(confirm.await, Ok(Lsn(300)));
}

#[tokio::test]
async fn a_branch_that_was_undeleted_since_shares_its_id_with_no_earlier_self() {
    for (was_deleted, new_name) in [(true, "main"), (true, "other"), (false, "other")] {
        let fixture = Fixture::new().await;
        let Fixture { controller: Controller { rows, history, .. }, main, .. } = &fixture;
        let tenant = main.tenant.id;
        let branch = rows.get(&Branch::at(tenant, "main")).await.unwrap().unwrap();
        if was_deleted {
            let (now, sealed, branch) = (Timestamp::now(), main.id, branch.clone());
            rows.write(|transaction| transaction.delete(branch.key())).await.unwrap();
            fixture.put(&DeletedBranch { deleted_at: now, purge_at: now, sealed, branch }).await;
        }
        let backup = fixture.back_up().await;
        let later = Timeline { membership: Some(Membership::UNKNOWN), ..main.child(START) };
        fixture.put(&Branch { name: new_name.into(), timeline: later.id, ..branch.clone() }).await;
        history.search.store_first_members(&later, None).await.unwrap();

        let Controller { rows, .. } = fixture.accept(&backup).await;
        let deleted = rows.all(DeletedBranch::starting(tenant, "")).await.unwrap();
        let mut all = Vec::from_iter(deleted.into_iter().map(|it| it.branch));
        all.extend(rows.all(Branch::of(tenant)).await.unwrap());
        let found = Vec::from_iter(all.iter().map(|it| (it.timeline, it.id == branch.id, it.salt)));
        assert_eq!(found, [(main.id, false, branch.salt), (later.id, true, branch.salt)]);
    }
}

#[tokio::test]
async fn a_loss_that_an_earlier_release_has_just_accepted_adopts_and_holds_once() {
    let fixture = Fixture::new().await;
    let Controller { rows, history, bootstrap, .. } = &fixture.controller;
    let backup = fixture.back_up().await;
    let later = Timeline { membership: Some(Membership::UNKNOWN), ..fixture.main.child(START) };
    let branch = crate::branches::new_branch("later", &later, Timestamp::now());
    fixture.put(&branch).await;
    history.search.store_first_members(&later, None).await.unwrap();
    bootstrap.rollback_guard.confirm().await.unwrap();
    let Edition(lost) = rows.get(&Key::all()).await.unwrap().unwrap();
    fixture.restore(&backup).await;
    let raises: Raises = rows.get(&Key::all()).await.unwrap().unwrap();
    fixture.put(&raises.after_loss(lost)).await;
    fixture.put(&LostEdition(lost)).await;
    fixture.put(&Edition(lost)).await;

    for is_first_start in [true, false] {
        fixture.another_controller().bootstrap.check_catalog().await.unwrap();
        assert!(rows.get(&branch.key()).await.unwrap().is_some());
        assert_eq!(rows.get(&Key::<DeletionHold>::all()).await.unwrap().is_some(), is_first_start);
        rows.write(|transaction| transaction.delete(Key::<DeletionHold>::all())).await.unwrap();
    }
}

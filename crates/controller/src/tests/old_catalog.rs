//! What a controller concludes on an old catalog while it reaches no acceptor.

use std::sync::atomic::Ordering::SeqCst;

use futures::TryStreamExt;
use silt_api::Rescue;
use silt_base::Membership;
use silt_consensus::reconfiguration::HandOver;
use silt_objects::{first_members_path, timeline_prefix};

use super::faulty_store::FaultyStore;
use super::*;
use crate::rows::{Branch, DeletedBranch, DeletedTenant, Edition, Key, Raises, WriteOff};

#[tokio::test]
async fn a_put_that_lands_late_does_not_let_an_old_catalog_pass() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    let Controller { rows, bootstrap, .. } = &fixture.controller;
    let backup = rows.get(&Key::<Edition>::all()).await.unwrap().unwrap();
    let mut late = Vec::new();
    for object in objects.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = objects.get(&object.location).await.unwrap().bytes().await.unwrap();
        late.push((object.location, bytes));
    }
    bootstrap.rollback_guard.record().await.unwrap();
    for (path, bytes) in late {
        objects.put(&path, bytes.into()).await.unwrap();
    }
    fixture.put(&backup).await;
    assert_eq!(kind(bootstrap.check_catalog().await), Some(ErrorKind::Damaged));
}

#[tokio::test]
async fn an_upload_to_a_fork_that_an_old_catalog_lacks_deletes_none_of_its_objects() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    let Fixture { controller, main, .. } = &fixture;
    let members = vec![Member { node: name("a"), incarnation: Incarnation(1) }];
    let membership = Some(Membership { generation: Generation(1), members, successors: None });
    let fork = Timeline { membership, ..main.child(START) };
    controller.history.search.announce_writer(&fork, true).await.unwrap();
    let layer = timeline_prefix(fork.tenant.id, fork.id).join("layer");
    objects.put(&layer, "commits".into()).await.unwrap();

    let upload = controller.uploader.confirm(fork.reference(), Shard::WHOLE, Generation(1), START);
    assert_eq!(kind(upload.await), Some(ErrorKind::NotFound));
    let reclaimer = &controller.worker.reclaimer;
    reclaimer.sweep(fork.reference()).await.unwrap();
    objects.head(&layer).await.expect("it is kept");

    // As a reclaim leaves it.
    objects.delete(&first_members_path(fork.tenant.id, fork.id)).await.unwrap();
    reclaimer.sweep(fork.reference()).await.unwrap();
    objects.head(&layer).await.expect_err("it is swept");
}

#[tokio::test]
async fn nor_does_an_upload_to_such_a_fork_whose_first_writer_was_never_announced() {
    let fixture = Fixture::new().await;
    let controller = fixture.accept(&fixture.back_up().await).await;
    let fork = fixture.main.child(START).reference();
    let upload = controller.uploader.confirm(fork, Shard::WHOLE, Generation(1), START);
    assert_eq!(kind(upload.await), Some(ErrorKind::NotFound));
    let tasks = controller.rows.all(Key::<Task>::all()).await.unwrap();
    assert!(!tasks.iter().any(|task| matches!(task.work, Work::Sweep(_))), "{tasks:?}");
}

#[tokio::test]
async fn an_old_catalog_expires_no_branch_whose_time_to_live_was_lifted() {
    let fixture = Fixture::new().await;
    let (branches, tenant) = (&fixture.controller.branches, &fixture.tenant);
    let (path, fork) = (BranchPath { tenant, name: "work" }, CreateBranch::fork("work", "main"));
    fixture.controller.fork(tenant, &fork, RequestId::new(2)).await.unwrap();
    branches.set_time_to_live(path, Some(Duration::ZERO), RequestId::new(3)).await.unwrap();
    let backup = fixture.back_up().await;
    branches.set_time_to_live(path, None, RequestId::new(4)).await.unwrap();

    let controller = fixture.accept(&backup).await;
    controller.branches.expire(tenant.facts.id, "work").await.ok();
    let branch = controller.rows.get(&Branch::at(tenant.facts.id, "work")).await.unwrap();
    assert!(branch.is_some_and(|it| it.change.is_none()), "it is deleted");
}

/// Makes a deadline of any time so far due.
async fn with_no_undelete_window() -> Fixture {
    let mut fixture = Fixture::new().await;
    fixture.tenant.policy.undelete_window = Duration::ZERO;
    fixture.put(&fixture.tenant).await;
    fixture
}

#[tokio::test]
async fn an_old_catalog_purges_no_branch_that_may_have_been_undeleted() {
    let fixture = with_no_undelete_window().await;
    let (tenant, now) = (&fixture.tenant, Timestamp::now());
    let fork = CreateBranch::fork("work", FIRST_BRANCH);
    let branch = fixture.controller.fork(tenant, &fork, RequestId::new(2)).await.unwrap();
    let deleted = DeletedBranch { deleted_at: now, purge_at: now, sealed: branch.timeline, branch };
    fixture.put(&deleted).await;

    let controller = fixture.accept(&fixture.back_up().await).await;
    controller.branches.purge_if_due(tenant.facts.id, "work", deleted.branch.id).await.unwrap();
    assert!(controller.rows.get(&deleted.key()).await.unwrap().is_some(), "it is purged");
}

#[tokio::test]
async fn an_old_catalog_purges_no_tenant_that_may_have_been_undeleted() {
    let fixture = with_no_undelete_window().await;
    let (tenant, now) = (fixture.tenant.clone(), Timestamp::now());
    let deleted = DeletedTenant { deleted_at: now, purge_at: now, is_being_purged: false, tenant };
    fixture.put(&deleted).await;

    let controller = fixture.accept(&fixture.back_up().await).await;
    controller.tenants.purge(&deleted.tenant.facts).await.ok();
    let row = controller.rows.get(&deleted.key()).await.unwrap();
    assert!(row.is_some_and(|it| !it.is_being_purged), "it is purged");
}

async fn with_unknown_acceptors() -> Fixture {
    let fixture = Fixture::new().await;
    fixture.put(&Timeline { membership: Some(Membership::UNKNOWN), ..fixture.main.clone() }).await;
    fixture
}

#[tokio::test]
async fn a_controller_that_knows_no_acceptor_neither_finds_a_wal_empty_nor_gives_it_up() {
    let Fixture { controller, main, .. } = &with_unknown_acceptors().await;
    let error = controller.healer.memberships.repair(main.reference()).await.unwrap_err();
    assert!(error.to_string().contains("no acceptor has joined"), "{error}");
    let agreed = Rescue {
        branch: Some(FIRST_BRANCH.into()),
        accept_loss_after: START,
        switched_off: vec![],
    };
    let error = controller.rescuer.rescue(main.reference(), &agreed).await.unwrap_err();
    assert!(error.to_string().contains("no acceptor has joined"), "{error}");
    assert!(controller.rows.get(&main.key()).await.unwrap().unwrap().is_membership_unverified());
}

#[tokio::test]
async fn the_search_for_a_wal_ends_once_it_is_written_off() {
    let fixture = with_unknown_acceptors().await;
    fixture
        .put(&WriteOff {
            timeline: fixture.main.id,
            end: START,
            heir: None,
            tail_end: None,
            tail_term: None,
        })
        .await;
    fixture.controller.healer.memberships.repair(fixture.main.reference()).await.unwrap();
}

/// Fails with `SILT_PLANTED_BUG=catalog-alone-ends-a-change`.
#[tokio::test]
async fn a_copy_that_passes_for_current_ends_a_change_of_members_as_the_lost_catalog_did() {
    for is_finished in [true, false] {
        let fixture = Fixture::new().await;
        let list = |nodes: [&str; 3]| {
            Vec::from(nodes.map(|node| Member { node: name(node), incarnation: Incarnation(1) }))
        };
        let (members, heirs) = (list(["a", "b", "c"]), list(["a", "b", "d"]));
        let (generation, successors) = (Generation(2), Some(heirs.clone()));
        let joint = Membership { generation, members: members.clone(), successors };
        fixture.put(&Timeline { membership: Some(joint), ..fixture.main.clone() }).await;
        let backup = fixture.back_up().await;
        // A controller that hears no acceptor wants to abandon the change.
        let end = async |wants_to_finish: bool| {
            let controller = fixture.another_controller();
            controller.bootstrap.check_catalog().await.unwrap();
            for node in ["a", "b", "c", "d"].into_iter().filter(|_| wants_to_finish) {
                let mut acceptor = heartbeat(Role::Acceptor, node);
                acceptor.status.incarnation = Some(Incarnation(1));
                controller.nodes.hear(&acceptor).unwrap();
            }
            let last = HandOver { generation, succeeded: wants_to_finish };
            let step =
                controller.healer.memberships.take_step(fixture.main.reference(), Some(last));
            step.await.unwrap().unwrap().2.membership.unwrap()
        };
        let lost = end(is_finished).await;
        assert_eq!(lost.members, if is_finished { heirs } else { members });
        let edition = fixture.controller.rows.get(&Key::<Edition>::all()).await.unwrap().unwrap();
        let raises = fixture.controller.rows.get(&Key::<Raises>::all()).await.unwrap().unwrap();
        fixture.restore(&backup).await;
        fixture.put(&edition).await;
        fixture.put(&raises).await;
        assert_eq!(end(!is_finished).await, lost);
    }
}

/// A move of `main` from a, b and c to a, b and `heir`, and the two ways for it to end.
fn move_to(heir: &str) -> [Membership; 3] {
    let list = |last| {
        Vec::from(["a", "b", last].map(|it| Member { node: name(it), incarnation: Incarnation(1) }))
    };
    let ending = |members| Membership { generation: Generation(3), members, successors: None };
    let successors = Some(list(heir));
    let joint = Membership { generation: Generation(2), members: list("c"), successors };
    [joint, ending(list(heir)), ending(list("c"))]
}

#[tokio::test]
async fn a_flipped_bit_in_a_stored_ending_gives_a_timeline_no_other_members() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    let ([joint, finished, abandoned], main) = (move_to("d"), fixture.main.reference());
    fixture.put(&Timeline { membership: Some(joint.clone()), ..fixture.main.clone() }).await;
    let search = &fixture.controller.history.search;
    search.choose_ending(main, &joint, &finished).await.unwrap();

    let path = silt_objects::later_members_prefix(main.tenant, main.id).join("3");
    let intact = objects.get(&path).await.unwrap().bytes().await.unwrap();
    for bit in 0..intact.len() * 8 {
        let mut damaged = intact.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        objects.put(&path, damaged.into()).await.unwrap();
        if let Ok(chosen) = search.choose_ending(main, &joint, &abandoned).await {
            assert_eq!(chosen, finished, "with bit {bit} flipped");
        }
    }
}

#[tokio::test]
async fn damaged_first_members_outrank_no_later_ones_and_still_show_a_writer() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    let members = vec![Member { node: name("a"), incarnation: Incarnation(1) }];
    let first = Membership { generation: Generation(1), members, successors: None };
    let main = Timeline { membership: Some(first.clone()), ..fixture.main.clone() };
    let search = &fixture.controller.history.search;
    search.announce_writer(&main, true).await.unwrap();
    let read = async |timeline: &Timeline, object: Vec<u8>| {
        let path = first_members_path(timeline.tenant.id, timeline.id);
        objects.put(&path, object.into()).await.unwrap();
        search.first_members(timeline.reference()).await
    };

    let intact = objects.get(&first_members_path(main.tenant.id, main.id)).await.unwrap();
    let intact = intact.bytes().await.unwrap().to_vec();
    assert_eq!(read(&main, intact.clone()).await, Ok(Some(first.clone())));
    assert_eq!(read(&main.child(START), intact.clone()).await, Ok(Some(Membership::UNKNOWN)));
    for bit in 0..intact.len() * 8 {
        let mut damaged = intact.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(read(&main, damaged).await, Ok(Some(Membership::UNKNOWN)), "bit {bit}");
    }

    let mut unsealed = postcard::to_extend(&first, vec![1]).unwrap();
    assert!(intact.starts_with(&unsealed), "Silt 0.2 cannot read it");
    unsealed[1] ^= 64;
    assert_eq!(read(&main, unsealed).await, Ok(Some(first)));
}

/// A damaged member of etcd may apply a commit that the others refuse, and then show it.
#[tokio::test]
async fn a_move_that_the_catalog_never_had_leaves_no_ending() {
    let fixture = Fixture::new().await;
    let ([joint, finished, _], main) = (move_to("d"), fixture.main.reference());
    fixture.put(&Timeline { membership: Some(joint.clone()), ..fixture.main.clone() }).await;
    let (search, [refused, its_ending, _]) = (&fixture.controller.history.search, move_to("e"));
    search.choose_ending(main, &refused, &its_ending).await.ok();
    assert_eq!(search.choose_ending(main, &joint, &finished).await, Ok(finished));
}

/// They may be those of a put that was interrupted before its sync.
#[tokio::test]
async fn first_members_that_only_exist_let_no_writer_start() {
    let store = Arc::new(FaultyStore::default());
    let Fixture { controller, main, .. } = &Fixture::with_objects(store.clone()).await;
    let fork = Timeline { membership: Some(Membership::UNKNOWN), ..main.child(START) };
    let announce = || controller.history.search.announce_writer(&fork, true);
    announce().await.unwrap();

    store.fails_to_sync.store(true, SeqCst);
    assert_eq!(kind(announce().await), Some(ErrorKind::Unavailable));
    store.fails_to_sync.store(false, SeqCst);
    announce().await.unwrap();
}

/// An open bug: see the README's known issues.
#[tokio::test]
#[should_panic(expected = "it stays")]
async fn first_members_that_are_put_after_a_reclaim_are_deleted() {
    let objects: Objects = Arc::new(InMemory::new());
    let Fixture { controller, main, .. } = &Fixture::with_objects(objects.clone()).await;
    let reclaimed = Timeline { membership: Some(Membership::UNKNOWN), ..main.child(START) };
    controller.history.search.announce_writer(&reclaimed, true).await.unwrap();

    let reclaimer = &controller.worker.reclaimer;
    reclaimer.sweep(reclaimed.reference()).await.unwrap();
    reclaimer.sweep_overflow().await.unwrap();
    objects.head(&first_members_path(main.tenant.id, reclaimed.id)).await.expect_err("it stays");
}

#[tokio::test]
async fn a_read_profile_that_is_put_after_a_reclaim_is_deleted() {
    let objects: Objects = Arc::new(InMemory::new());
    let Fixture { controller, main, .. } = &Fixture::with_objects(objects.clone()).await;
    let [live, orphan] = [main.id, main.child(START).id]
        .map(|id| silt_objects::read_profile_prefix(main.tenant.id, id).join("keys"));
    for path in [&live, &orphan] {
        objects.put(path, "keys".into()).await.unwrap();
    }
    controller.worker.reclaimer.sweep_profiles().await.unwrap();
    assert!(objects.head(&live).await.is_ok() && objects.head(&orphan).await.is_err());
}

#[tokio::test]
async fn a_ticket_is_good_for_one_start() {
    use silt_base::{BootId, Incarnation, Member};

    let fixture = Fixture::new().await;
    let marks = &fixture.controller.marks;
    let member = Member { node: "acceptor-1".parse().unwrap(), incarnation: Incarnation(1) };
    let spend =
        async |number, boot| marks.spend_ticket(member, number, BootId(boot)).await.unwrap();
    marks.leave_ticket(member, 7).await.unwrap();
    assert_eq!([spend(6, 1).await, spend(7, 1).await, spend(7, 1).await], [false, true, true]);
    for late in [7, 6] {
        marks.leave_ticket(member, late).await.unwrap();
        assert!(!spend(late, 2).await);
    }
}

#[tokio::test]
async fn an_old_catalog_brings_back_no_spent_ticket() {
    let fixture = Fixture::new().await;
    let caller = Principal::Node(Role::Acceptor);
    let member = Member { node: name("a"), incarnation: Incarnation(1) };
    let spend = async |controller: &Controller, boot| {
        controller.spend_ticket(&caller, member, 7, silt_base::BootId(boot)).await.unwrap()
    };
    fixture.controller.leave_ticket(&caller, member, 7).await.unwrap();
    fixture.controller.bootstrap.rollback_guard.record().await.unwrap();
    let backup = fixture.back_up().await;
    assert!(spend(&fixture.controller, 1).await);

    let current = fixture.back_up().await;
    fixture.restore(&backup).await;
    let check = fixture.another_controller().bootstrap.check_catalog().await;
    assert_eq!(kind(check), Some(ErrorKind::Damaged));
    fixture.restore(&current).await;
    assert!(!spend(&fixture.accept(&backup).await, 2).await);
}

#[tokio::test]
async fn an_old_catalog_frees_the_space_only_of_timelines_that_it_has_made_itself() {
    let fixture = Fixture::new().await;
    let Controller { deletions, .. } = fixture.accept(&fixture.back_up().await).await;
    assert_eq!(kind(deletions.pass_for(&fixture.main).await), Some(ErrorKind::Busy));
    assert_eq!(kind(deletions.pass_for(&fixture.main.child(START)).await), None);
}

#[tokio::test]
async fn a_repeated_fork_is_not_answered_with_a_later_namesake() {
    let fixture = Fixture::new().await;
    let tenant = &fixture.tenant;
    let fork = CreateBranch::fork("work", "main");
    let create =
        async |request| fixture.controller.fork(tenant, &fork, RequestId::new(request)).await;
    let first = create(2).await.unwrap();
    assert_eq!(create(2).await.unwrap().id, first.id);

    fixture.put(&crate::rows::Branch { id: crate::rows::BranchId::generate(), ..first }).await;
    assert_eq!(kind(create(2).await), Some(ErrorKind::NotFound));
}

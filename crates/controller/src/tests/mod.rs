//! The races that the catalog's transactions order, each played out step by step on a controller
//! that has no other node to talk to.

mod alerts;
mod catalog_costs;
mod clocks;
mod confirmations;
mod damaged_member;
mod disks;
pub mod faulty_store;
pub mod fixture;
mod half_working;
mod host_names;
mod imports;
mod interruptions;
mod later_branches;
mod lost_answers;
mod migrations;
mod object_storage;
mod old_catalog;
mod old_restores;
mod older_programs;
mod operators;
mod plans;
mod quota;
mod repeats;
mod restores;
mod safeguards;
mod scrubs;
mod second_opinions;
mod shared_raises;
mod slow_reads;
mod snapshots;
mod stand_ins;
mod stored_names;
mod tasks;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use silt_api::{CreateBranch, FIRST_BRANCH, Timestamp};
use silt_base::{
    BootId, ComputeId, ErrorKind, Generation, Incarnation, Lsn, Member, Shard, Term, TokenId,
};
use silt_log_client::archive;
use silt_objects::{Objects, timeline_prefix};
use silt_wire::protocol::control::{Login, Password, Service, Upload};
use silt_wire::{ComputeMode, Principal, Role};

use self::fixture::{Fixture, START, heartbeat, kind, name};
use crate::Controller;
use crate::branches::BranchPath;
use crate::rows::{
    Holder, Lane, Milestones, Owner, Owners, Pin, RequestId, Row, Task, Timeline, TimelineRef,
    Uploads, Work,
};

#[tokio::test]
async fn a_fork_loses_to_a_horizon_that_passes_it_before_it_commits() {
    let fixture = Fixture::new().await;
    let overtaken = fixture.fork_around(Lsn(150), async || fixture.raise_horizon(200).await).await;
    assert_eq!(kind(overtaken), Some(ErrorKind::NotKept));
    fixture.fork_around(Lsn(300), async || fixture.raise_horizon(300).await).await.unwrap();
}

#[tokio::test]
async fn a_fork_below_the_horizon_loses_to_the_release_of_the_last_pin_there() {
    let fixture = Fixture::new().await;
    let pin =
        Pin { timeline: fixture.main.id, position: Lsn(150), holder: Holder(1), author: Term(0) };
    fixture.put(&pin).await;
    fixture.raise_horizon(200).await;
    let release = async || fixture.controller.rows.write(|it| it.delete(pin.key())).await.unwrap();
    assert_eq!(kind(fixture.fork_around(pin.position, release).await), Some(ErrorKind::NotKept));
}

#[tokio::test]
async fn a_position_stays_kept_when_the_first_of_its_pins_is_released_under_the_reader() {
    let fixture = Fixture::new().await;
    let Fixture { controller: Controller { rows, history, .. }, main, .. } = &fixture;
    let [released, lasting] = [1, 2].map(|id| Pin {
        timeline: main.id,
        position: Lsn(150),
        holder: Holder(id),
        author: Term(0),
    });
    fixture.put(&lasting).await;
    fixture.raise_horizon(200).await;
    let fixture = &fixture;
    let resolve = rows.transact(|transaction| async move {
        // The listing has the pin, the transaction finds it gone, and that is then current.
        transaction.prefetch(released.key()).await?;
        fixture.put(&released).await;
        let point = history.kept_point(&transaction, main, lasting.position).await;
        rows.write(|it| it.delete(released.key())).await.and(point)
    });
    resolve.await.unwrap();
}

#[tokio::test]
async fn cleanup_sees_every_pin_below_the_horizon_however_many_share_a_position() {
    let fixture = Fixture::new().await;
    let positions = (0..2500).map(|index| Lsn(101 + index / 7));
    let pins = positions.map(|position| Pin {
        timeline: fixture.main.id,
        position,
        holder: Holder(rand::random()),
        author: Term(0),
    });
    futures::future::join_all(pins.map(async |pin| fixture.put(&pin).await)).await;
    fixture.raise_horizon(450).await;
    let retention = fixture.controller.cleaner.clean(&fixture.main, false).await.unwrap();
    assert_eq!(retention.horizon, Lsn(450));
    assert_eq!(retention.points, Vec::from_iter((101..450).map(Lsn)));
}

#[tokio::test]
async fn a_fork_of_an_unwritten_branch_is_its_sibling() {
    let Fixture { controller, tenant, main, .. } = &Fixture::new().await;
    for (request, (name, from)) in
        [("child", FIRST_BRANCH), ("grandchild", "child")].into_iter().enumerate()
    {
        let wanted = CreateBranch::fork(name, from);
        controller.fork(tenant, &wanted, RequestId::new(10 + request as u128)).await.unwrap();
        let timeline = controller.branches.timeline(BranchPath { tenant, name }).await.unwrap();
        assert_eq!((timeline.parent, timeline.start), (Some(main.id), START));
    }
}

#[tokio::test]
async fn a_replaced_owner_can_neither_claim_nor_let_log_be_trimmed() {
    let Fixture { controller, main, .. } = &Fixture::new().await;
    let claim =
        async |node| controller.shards.claim(name(node), main.tenant.id, Shard::WHOLE).await;
    let confirm = async |generation, uploaded| {
        controller.uploader.confirm(main.reference(), Shard::WHOLE, generation, Lsn(uploaded)).await
    };
    let before_restart = claim("first").await.unwrap();
    let after_restart = claim("first").await.unwrap();
    assert_eq!(kind(confirm(before_restart, 900).await), Some(ErrorKind::Superseded));
    confirm(after_restart, 200).await.unwrap();

    controller.nodes.hear(&heartbeat(Role::PageServer, "second")).unwrap();
    controller.shards.give_to(main.tenant.id, Shard::WHOLE, name("second")).await.unwrap();
    assert_eq!(kind(confirm(after_restart, 900).await), Some(ErrorKind::Superseded));
    assert_eq!(kind(claim("first").await), Some(ErrorKind::Superseded));
    confirm(claim("second").await.unwrap(), 150).await.unwrap();
    assert_eq!(controller.history.uploads(main).await.unwrap().everywhere(), Lsn(200));
}

#[tokio::test]
async fn a_shard_leaves_an_overworked_server_once_and_its_old_owner_is_fenced() {
    let fixture = Fixture::new().await;
    let (controller, tenant) = (&fixture.controller, fixture.main.tenant.id);
    let owner = Owner { node: name("first"), generation: Generation(1), since: Timestamp(0) };
    fixture.put(&Owners { tenant, shards: vec![owner] }).await;
    let owner_after = async |busy_percents: [u8; 2]| {
        for (server, percent) in ["first", "second"].into_iter().zip(busy_percents) {
            let mut beat = heartbeat(Role::PageServer, server);
            beat.status.busy_percent = percent;
            controller.nodes.hear(&beat).unwrap();
        }
        controller.shards.relieve(tenant).await.unwrap();
        controller.shards.routes(tenant).await.unwrap()[0][0]
    };
    assert_eq!(owner_after([60, 10]).await, name("first"));
    assert_eq!(owner_after([90, 10]).await, name("second"));
    assert_eq!(owner_after([10, 90]).await, name("second"), "it has only just moved");

    let timeline = fixture.main.reference();
    let late = controller.uploader.confirm(timeline, Shard::WHOLE, owner.generation, Lsn(200));
    assert_eq!(kind(late.await), Some(ErrorKind::Superseded));
}

#[tokio::test]
async fn a_timeline_that_had_uploads_is_swept_again_after_it_is_reclaimed() {
    let fixture = Fixture::new().await;
    let Fixture { controller, main, .. } = &fixture;
    fixture.end_after_an_upload().await;
    controller.worker.reclaimer.reclaim(main.reference()).await.unwrap();
    let tasks = controller.rows.all(Task::in_lane(Lane::Quick)).await.unwrap();
    assert!(matches!(&tasks[..], [Task { work: Work::Sweep(_), .. }]), "{tasks:?}");
}

#[tokio::test]
async fn reclaiming_never_leaves_a_manifest_without_its_layers() {
    let slow =
        ThrottleConfig { wait_delete_per_call: Duration::from_millis(20), ..Default::default() };
    let objects: Objects = Arc::new(ThrottledStore::new(InMemory::new(), slow));
    let fixture = Fixture::with_objects(objects.clone()).await;
    let Fixture { controller, main, .. } = &fixture;
    fixture.end_after_an_upload().await;
    let home = timeline_prefix(main.tenant.id, main.id).join(Shard::WHOLE.to_string());
    let [layer, manifest] =
        ["layers", "manifests"].map(|kind| home.clone().join(kind).join("1.1-0"));
    for path in [&layer, &manifest] {
        objects.put(path, "contents".into()).await.unwrap();
    }
    let watch = async {
        while objects.head(&layer).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        assert!(objects.head(&manifest).await.is_err(), "a reader would report damage");
    };
    let reclaim = async { controller.worker.reclaimer.reclaim(main.reference()).await.unwrap() };
    tokio::join!(watch, reclaim);
}

#[tokio::test]
async fn nobody_is_confirmed_as_owner_of_a_timeline_that_is_being_reclaimed() {
    let fixture = Fixture::new().await;
    let Fixture { controller, main, .. } = &fixture;
    let owner = controller.shards.claim(name("first"), main.tenant.id, Shard::WHOLE).await.unwrap();
    let confirm = || controller.uploader.confirm(main.reference(), Shard::WHOLE, owner, Lsn::ZERO);
    confirm().await.unwrap();
    fixture.end_after_an_upload().await;
    assert_eq!(kind(confirm().await), Some(ErrorKind::NotFound));
}

#[tokio::test]
async fn cleanup_discards_the_archived_log_that_an_unasked_upload_covers() {
    let fixture = Fixture::new().await;
    let Fixture { controller: Controller { cleaner, .. }, main, .. } = &fixture;
    let (objects, tenant, uploaded) = (&cleaner.history.search.objects, main.tenant.id, Lsn(200));
    for start in [START, uploaded] {
        archive::put(objects, tenant, main.id, start, vec![0; 100].into()).await.unwrap();
    }
    fixture.raise_horizon(uploaded.0).await;
    let cleaned = Some((uploaded, 0));
    fixture.put(&Uploads { shards: vec![uploaded], cleaned, ..Uploads::none(main) }).await;
    cleaner.clean_queued(main.reference()).await.unwrap();
    let reach = async |from| archive::reach(objects, tenant, main.id, from).await.unwrap();
    assert_eq!([reach(START).await, reach(uploaded).await], [START, Lsn(300)]);
}

#[tokio::test]
async fn an_upload_queues_one_cleanup_for_when_it_expires_and_reclaiming_cancels_it() {
    let fixture = Fixture::new().await;
    let Fixture { controller, main, tenant, .. } = &fixture;
    let generation = controller.shards.claim(name("first"), main.tenant.id, Shard::WHOLE).await;
    let (generation, began) = (generation.unwrap(), Timestamp::now());
    for uploaded in [200, 300, 400].map(Lsn) {
        let uploader = &controller.uploader;
        uploader.confirm(main.reference(), Shard::WHOLE, generation, uploaded).await.unwrap();
    }
    let tasks = fixture.slow_tasks().await;
    let expiry = began + tenant.history..=Timestamp::now() + tenant.history + tenant.history / 8;
    assert!(matches!(&tasks[..], [task] if expiry.contains(&task.due)), "{tasks:?}");

    fixture.end_after_an_upload().await;
    controller.worker.reclaimer.reclaim(main.reference()).await.unwrap();
    assert!(fixture.slow_tasks().await.is_empty());
}

#[tokio::test]
async fn the_next_cleanup_waits_for_the_oldest_history_that_is_left() {
    const DAY: Duration = Duration::from_secs(24 * 3600);
    let fixture = Fixture::new().await;
    let Fixture { controller: Controller { rows, cleaner, .. }, main, .. } = &fixture;
    let now = Timestamp::now();
    let plan = async |uploaded, days_ago, cleaned| {
        let (shards, advanced_at) = (vec![Lsn(uploaded)], now - DAY * days_ago);
        let uploads = &Uploads { shards, advanced_at, ..Uploads::none(main) };
        let plan = rows.transact(|it| async move {
            cleaner.gc_schedule.plan(&it, main.reference(), uploads, Lsn(cleaned), DAY * 8).await
        });
        plan.await.unwrap();
        rows.get(&Milestones::at(main.id)).await.unwrap().map(|row| row.cleanup_due)
    };
    let is_after_days = |due: Option<Timestamp>, days| {
        (now + DAY * days..Timestamp::now() + DAY * (days + 1)).contains(&due.unwrap())
    };
    assert!(is_after_days(plan(200, 20, 100).await, 0), "it is overdue");
    assert!(is_after_days(plan(300, 3, 100).await, 0));
    assert!(is_after_days(plan(300, 3, 200).await, 5));
    assert_eq!(plan(300, 3, 300).await, None);
}

#[tokio::test]
async fn users_computes_and_other_roles_cannot_make_a_role_s_calls() {
    let Fixture { controller, main, .. } = &Fixture::new().await;
    let (tenant, node, shard) = (main.tenant.id, name("first"), Shard::WHOLE);
    let member = Member { node, incarnation: Incarnation(1) };
    let login: Login = "app.shop.main".parse().unwrap();
    let lineage = controller.history.ancestry(main).await.unwrap().lineage();
    let strangers = [
        Principal::Api { id: TokenId::FIRST, tenant: None },
        Principal::Compute {
            id: ComputeId(1),
            lineage,
            mode: ComputeMode::Writer,
            issued_at: std::time::SystemTime::now(),
        },
    ];
    for caller in strangers.iter().chain(&Role::ALL.map(Principal::Node)) {
        let beat = heartbeat(Role::Acceptor, "other");
        let upload = Upload { reaches: START, new_bytes: 0 };
        let confirm =
            controller.confirm_upload(caller, tenant, shard, Generation(9), main.id, upload);
        let wake = controller.wake(caller, node, login.clone(), Password(String::new()), None);
        let outcomes = [
            (Role::Acceptor, kind(controller.heartbeat(caller, beat, None).await)),
            (Role::Acceptor, kind(controller.mark_disk(caller, member, 1, true).await)),
            (Role::Acceptor, kind(controller.report_logs(caller, member, vec![]).await)),
            (Role::PageServer, kind(controller.claim_shard(caller, node, tenant, shard).await)),
            (Role::PageServer, kind(confirm.await)),
            (
                Role::Compute,
                kind(
                    controller.report_computes(caller, node, BootId(1), vec![], vec![], None).await,
                ),
            ),
            (Role::Gateway, kind(controller.password(caller, login.clone()).await)),
        ];
        for (role, outcome) in outcomes {
            assert_eq!(outcome == Some(ErrorKind::Denied), *caller != Principal::Node(role));
        }
        assert_eq!(
            kind(wake.await),
            Some(ErrorKind::Denied),
            "not even a gateway has the password"
        );
    }
}

#[tokio::test]
async fn a_deep_lineage_is_remembered_but_its_rows_are_read_afresh() {
    let fixture = Fixture::new().await;
    let child = |parent: &Timeline| Some(parent.child(parent.start + 10));
    let line = Vec::from_iter(std::iter::successors(Some(fixture.main.clone()), child).take(200));
    futures::future::join_all(line.iter().map(|timeline| fixture.put(timeline))).await;
    let (history, last) = (&fixture.controller.history, &line[199]);
    for horizon in [150, 160] {
        fixture.raise_horizon(horizon).await;
        let ancestry = history.ancestry(last).await.unwrap();
        assert!(ancestry.timelines().iter().map(|it| it.id).eq(line.iter().rev().map(|it| it.id)));
        assert_eq!(ancestry.last().horizon, Lsn(horizon));
    }
    let known = |position| history.known_line(line[198].reference(), position).len();
    assert_eq!((known(Lsn::ZERO), known(line[197].start + 1)), (199, 2));
}

#[tokio::test]
async fn a_mark_that_is_only_in_memory_still_exposes_an_old_disk() {
    let Fixture { controller, .. } = &Fixture::new().await;
    let member = silt_base::Member { node: name("disk"), incarnation: silt_base::Incarnation(1) };
    controller.marks.raise(member, 5, true).await.unwrap();
    let commits = controller.rows.commits();
    controller.marks.raise(member, 9, false).await.unwrap();
    assert_eq!(controller.marks.raise(member, 0, true).await, Ok(9));
    assert_eq!(controller.rows.commits(), commits);
}

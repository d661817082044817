//! Changes to names that are cut short, that race, or that cannot fence a writer.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use silt_api::{CreateBranch, CreateTenant, FIRST_BRANCH, Timestamp};
use silt_base::{
    BootId, ComputeId, ErrorKind, Generation, ImageId, Incarnation, Lsn, Member, Membership,
    PostgresVersion,
};
use silt_wire::ComputeMode;
use silt_wire::Role;
use silt_wire::protocol::compute::ROUND_AGE_MAX;

use super::fixture::{Fixture, START, heartbeat, kind, name};
use crate::Controller;
use crate::branches::BranchPath;
use crate::rows::{
    Branch, Compute, DeletedBranch, DeletedTenant, Holder, Image, Key, Lane, Pin, RequestId, Slot,
    Task, Tenant, Timeline, Work,
};
use crate::tenants::Origin;

fn request() -> RequestId {
    RequestId::new(rand::random())
}

/// Drops `work` as soon as `has_happened`, before it can go on. The embedded catalog's reads do
/// not wait.
async fn cut_short(work: impl Future, has_happened: impl AsyncFn() -> bool) {
    let mut work = pin!(work);
    poll_fn(|context| match has_happened().now_or_never() {
        Some(true) => Poll::Ready(()),
        _ => work.as_mut().poll(context).map(drop),
    })
    .await;
}

impl Fixture {
    fn path<'a>(&'a self, name: &'a str) -> BranchPath<'a> {
        BranchPath { tenant: &self.tenant, name }
    }

    async fn fork(&self, name: &str) -> Branch {
        let wanted = CreateBranch::fork(name, FIRST_BRANCH);
        self.controller.fork(&self.tenant, &wanted, request()).await.unwrap()
    }

    /// Returns its id.
    async fn add_deleted_branch(&self, name: &str) -> String {
        let branches = &self.controller.branches;
        let id = self.fork(name).await.id;
        for is_protected in [true, false] {
            branches.set_protected(self.path(name), is_protected, request()).await.unwrap();
        }
        branches.delete(self.path(name), false, request()).await.unwrap().unwrap();
        id.to_string()
    }

    /// Returns its id.
    async fn add_deleted_tenant(&self, name: &str) -> String {
        self.add_tenant(name).await;
        let id = self.controller.tenants.get(name).await.unwrap().facts.id;
        self.controller.tenants.delete(name, false, request()).await.unwrap();
        id.to_string()
    }

    async fn add_tenant(&self, name: &str) {
        self.controller.nodes.hear(&heartbeat(Role::PageServer, "first")).unwrap();
        let origin = Origin::Empty(Image {
            id: ImageId(1),
            position: START,
            postgres: PostgresVersion::V15,
        });
        self.controller
            .tenants
            .create(&CreateTenant::named(name), origin, request())
            .await
            .unwrap();
    }

    /// Records a read-only compute of `main` on a host that is not there.
    async fn add_reader(&self, at: Lsn) {
        let pin = Pin {
            timeline: self.main.id,
            position: at,
            holder: Holder(at.0.into()),
            author: silt_base::Term(0),
        };
        let compute = Compute {
            id: ComputeId::generate(),
            host: name("gone"),
            host_boot: BootId(1),
            is_for_a_run: false,
            timeline: self.main.reference(),
            pin: Some(pin),
            created_at: Timestamp::now(),
        };
        self.put(&Slot {
            current: Some(compute),
            ..Slot::empty(self.main.id, ComputeMode::ReadAt(at))
        })
        .await;
    }
}

#[tokio::test]
async fn the_repeat_of_a_purge_that_was_cut_short_spares_the_next_tenant() {
    let fixture = Fixture::new().await;
    let (tenants, rows, purge) = (&fixture.controller.tenants, &fixture.controller.rows, request());
    tenants.delete("shop", false, request()).await.unwrap();
    let key = DeletedTenant::at(&fixture.tenant.facts);
    let is_marked = async || rows.get(&key).await.unwrap().is_none_or(|it| it.is_being_purged);
    let id = &fixture.tenant.facts.id.to_string();
    cut_short(tenants.purge_deleted("shop", id, purge), is_marked).await;
    fixture.add_tenant("shop").await;
    tenants.purge_deleted("shop", id, purge).await.unwrap();
    tenants.get("shop").await.unwrap();
}

#[tokio::test]
async fn the_repeat_of_a_purge_that_was_cut_short_spares_the_next_branch() {
    let fixture = Fixture::new().await;
    let (branches, rows) = (&fixture.controller.branches, &fixture.controller.rows);
    let (path, purge) = (fixture.path("work"), request());
    let id = &fixture.add_deleted_branch("work").await;
    let is_gone = async || rows.first(&Key::<DeletedBranch>::all()).await.unwrap().is_none();
    cut_short(branches.purge_deleted(path, id, purge), is_gone).await;
    fixture.fork("work").await;
    branches.purge_deleted(path, id, purge).await.unwrap();
    branches.get(path).await.unwrap();
}

#[tokio::test]
async fn the_repeat_of_a_purge_by_name_that_was_cut_short_spares_the_next_of_that_name() {
    let fixture = Fixture::new().await;
    let Controller { branches, tenants, rows, .. } = &fixture.controller;
    let (path, purge) = (fixture.path("work"), request());
    fixture.fork("work").await;
    let key = Branch::at(fixture.tenant.facts.id, "work");
    let has_begun = async || rows.get(&key).await.unwrap().is_none_or(|it| it.change.is_some());
    cut_short(branches.delete(path, true, purge), has_begun).await;
    branches.finish_change(fixture.tenant.facts.id, "work").await.unwrap();
    fixture.fork("work").await;
    branches.delete(path, true, purge).await.unwrap();
    branches.get(path).await.unwrap();

    let (key, purge) = (Tenant::at("shop"), request());
    let has_begun = async || rows.get(&key).await.unwrap().is_none_or(|it| it.is_being_deleted);
    cut_short(tenants.delete("shop", true, purge), has_begun).await;
    tenants.finish_deletion(&fixture.tenant.facts).await.unwrap();
    fixture.add_tenant("shop").await;
    tenants.delete("shop", true, purge).await.unwrap();
    tenants.get("shop").await.unwrap();
}

#[tokio::test]
async fn a_purge_takes_only_the_namesake_with_its_id() {
    let fixture = Fixture::new().await;
    let Controller { branches, tenants, rows, .. } = &fixture.controller;
    let add = async || {
        (fixture.add_deleted_branch("work").await, fixture.add_deleted_tenant("other").await)
    };
    let (purged, kept) = (add().await, add().await);
    for outcome in [None, Some(ErrorKind::NotFound)] {
        let path = fixture.path("work");
        assert_eq!(kind(branches.purge_deleted(path, &purged.0, request()).await), outcome);
        assert_eq!(kind(tenants.purge_deleted("other", &purged.1, request()).await), outcome);
    }
    let left = rows.all(Key::<DeletedBranch>::all()).await.unwrap();
    assert_eq!(Vec::from_iter(left.iter().map(|it| it.branch.id.to_string())), [kept.0]);
    let left = rows.all(Key::<DeletedTenant>::all()).await.unwrap();
    assert_eq!(Vec::from_iter(left.iter().map(|it| it.tenant.facts.id.to_string())), [kept.1]);
}

#[tokio::test]
async fn a_deleted_tenant_is_kept_while_the_deletion_of_a_namesake_holds_its_name() {
    let fixture = Fixture::new().await;
    let Controller { tenants, rows, .. } = &fixture.controller;
    tenants.delete("shop", false, request()).await.unwrap();
    let mut due = rows.get(&DeletedTenant::at(&fixture.tenant.facts)).await.unwrap().unwrap();
    (due.purge_at, due.tenant.policy.undelete_window) = (due.deleted_at, Duration::ZERO);
    fixture.put(&due).await;
    fixture.add_tenant("shop").await;
    fixture.put(&Tenant { is_being_deleted: true, ..tenants.get("shop").await.unwrap() }).await;

    tenants.purge(&fixture.tenant.facts).await.unwrap();
    tenants.delete("shop", true, request()).await.unwrap();
    tenants.undelete("shop", &Default::default(), request()).await.unwrap();
}

/// The purge reads its rows while the undelete's commit is on its way to the disk.
#[tokio::test]
async fn of_a_purge_and_an_undelete_that_race_exactly_one_succeeds() {
    let fixture = Fixture::new().await;
    let (branches, tenants) = (&fixture.controller.branches, &fixture.controller.tenants);
    for turn in 0..20 {
        let name = &format!("name-{turn}");
        let id = &fixture.add_deleted_branch(name).await;
        let (path, wanted) = (fixture.path(name), Default::default());
        let undelete = branches.undelete(path, &wanted, request());
        let (back, purged) =
            tokio::join!(biased; undelete, branches.purge_deleted(path, id, request()));
        assert_eq!([back.is_ok(), branches.get(path).await.is_ok()], [purged.is_err(); 2]);

        let (id, wanted) = (&fixture.add_deleted_tenant(name).await, Default::default());
        let undelete = tenants.undelete(name, &wanted, request());
        let (back, purged) =
            tokio::join!(biased; undelete, tenants.purge_deleted(name, id, request()));
        assert_eq!([back.is_ok(), tenants.get(name).await.is_ok()], [purged.is_err(); 2]);
    }
}

#[tokio::test]
async fn read_only_passwords_outlive_undeletes_and_no_reset() {
    let fixture = Fixture::new().await;
    let (branches, path) = (&fixture.controller.branches, fixture.path("work"));
    let password = |branch| {
        fixture.controller.logins.password(&branch, "app", ComputeMode::ReadAt(START)).unwrap()
    };
    fixture.fork("work").await;
    branches.set_protected(path, true, request()).await.unwrap();
    let first = password(branches.set_protected(path, false, request()).await.unwrap());
    for _ in 0..2 {
        branches.delete(path, false, request()).await.unwrap();
        let branch = branches.undelete(path, &Default::default(), request()).await.unwrap();
        assert!(password(branch) == first);
    }
    assert!(password(branches.reset(path, request()).await.unwrap()) != first);
}

#[tokio::test]
async fn no_deletion_is_kept_that_would_come_back_too_deep_to_fork() {
    let fixture = Fixture::new().await;
    let (branches, path) = (&fixture.controller.branches, fixture.path(FIRST_BRANCH));
    fixture.put(&Timeline { depth: 1999, ..fixture.main.clone() }).await;
    branches.set_protected(path, false, request()).await.unwrap();
    assert_eq!(kind(branches.delete(path, false, request()).await), Some(ErrorKind::Conflict));
    let expiry = branches.set_time_to_live(path, Some(Duration::ZERO), request()).await;
    assert_eq!(kind(expiry), Some(ErrorKind::Conflict));
    branches.delete(path, true, request()).await.unwrap();
}

#[tokio::test]
async fn with_its_acceptors_on_other_disks_a_branch_waits_for_every_host() {
    let fixture = Fixture::new().await;
    let controller = &fixture.controller;
    let branch = fixture.fork("work").await;
    let members = ["a", "b", "c"].map(|node| {
        let mut beat = heartbeat(Role::Acceptor, node);
        beat.status.incarnation = Some(Incarnation(2));
        controller.nodes.hear(&beat).unwrap();
        Member { node: name(node), incarnation: Incarnation(1) }
    });
    let membership =
        Membership { generation: Generation(1), members: members.into(), successors: None };
    let timeline = controller.branches.timeline(fixture.path("work")).await.unwrap();
    fixture.put(&Timeline { membership: Some(membership), ..timeline }).await;
    controller.nodes.hear(&heartbeat(Role::Compute, "silent")).unwrap();
    controller.nodes.sync().await.unwrap();

    let reset = controller.branches.reset(fixture.path("work"), request()).await.map(drop);
    fixture.put(&Tenant { is_being_deleted: true, ..fixture.tenant.clone() }).await;
    let suspended = controller.branches.suspend_with_tenant(&fixture.tenant.facts, &branch).await;
    for refusal in [reset.unwrap_err(), suspended.unwrap_err()] {
        assert!(refusal.to_string().contains("silent may still run a writer"), "{refusal}");
    }
}

#[tokio::test]
async fn a_task_finishes_a_rotation_that_was_cut_short_and_spares_later_computes() {
    let fixture = Fixture::new().await;
    let (branches, rows) = (&fixture.controller.branches, &fixture.controller.rows);
    let path = fixture.path(FIRST_BRANCH);
    fixture.add_reader(Lsn(200)).await;
    let old = branches.get(path).await.unwrap().salt;
    let has_changed = async || branches.get(path).await.unwrap().salt != old;
    cut_short(branches.rotate_passwords(path, request()), has_changed).await;
    fixture.add_reader(Lsn(300)).await;
    for task in rows.all(Task::in_lane(Lane::Quick)).await.unwrap() {
        if let Work::EndSessions(timeline, old) = task.work {
            branches.end_sessions(timeline, &old).await.unwrap();
        }
    }
    let left = rows.all(Slot::of(fixture.main.id)).await.unwrap();
    assert_eq!(Vec::from_iter(left.iter().map(|slot| slot.mode)), [ComputeMode::ReadAt(Lsn(300))]);
}

#[tokio::test]
async fn a_rotation_and_a_deletion_outlast_the_last_round_of_a_writer_that_no_host_has_stopped() {
    let fixture = Fixture::new().await;
    let (branches, path) = (&fixture.controller.branches, fixture.path("work"));
    fixture.fork("work").await;
    let timeline = branches.timeline(path).await.unwrap();
    fixture.put(&Timeline { has_lost_a_writer: true, ..timeline }).await;

    let began = std::time::Instant::now();
    branches.rotate_passwords(path, request()).await.unwrap();
    let rotation = began.elapsed();
    branches.delete(path, false, request()).await.unwrap();
    let deletion = began.elapsed() - rotation;
    assert!(rotation.min(deletion) >= ROUND_AGE_MAX, "{rotation:?} and {deletion:?}");
}

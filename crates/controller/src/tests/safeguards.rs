//! Protection, deletion and the audit log, where a test needs old rows or another time.

use std::time::Duration;

use silt_api::{AuditQuery, CreateBranch, FIRST_BRANCH, Timestamp, UpdateTenant};
use silt_base::{ComputeId, ErrorKind, Lsn};
use silt_wire::protocol::control::Service;
use silt_wire::{ComputeMode, Principal, Role};

use super::fixture::{Fixture, kind};
use crate::branches::{BranchPath, record_rescue};
use crate::history;
use crate::rows::{
    Abandoned, AuditEntry, Branch, Caller, Key, Policy, RequestId, Sanitized, Source, Tenant,
    Timeline,
};

fn request() -> RequestId {
    RequestId::new(rand::random())
}

#[tokio::test]
async fn a_branch_is_kept_if_it_lived_an_hour_with_no_time_to_live_even_if_it_then_gets_one() {
    let fixture = Fixture::new().await;
    let (branches, tenant) = (&fixture.controller.branches, &fixture.tenant);
    let cases = [("young", 59, None), ("old", 61, None), ("mortal", 61, Some(9999))];
    for (name, minutes, ttl_seconds) in cases {
        let wanted = CreateBranch { ttl_seconds, ..CreateBranch::fork(name, FIRST_BRANCH) };
        let branch = fixture.controller.fork(tenant, &wanted, request()).await.unwrap();
        let created_at = Timestamp::now() - Duration::from_secs(60 * minutes);
        fixture.put(&Branch { created_at, ..branch }).await;
        let path = BranchPath { tenant, name };
        branches.set_time_to_live(path, Some(Duration::ZERO), request()).await.unwrap();
        branches.expire(tenant.facts.id, name).await.unwrap();
        let undeleted = branches.undelete(path, &Default::default(), request()).await;
        assert_eq!(undeleted.is_ok_and(|branch| branch.expires_at.is_none()), name == "old");
    }
}

#[tokio::test]
async fn a_deleted_tenant_keeps_its_history_window_until_it_is_purged() {
    let Fixture { controller, tenant, main, .. } = &Fixture::new().await;
    controller.tenants.delete("shop", false, request()).await.unwrap();
    assert_eq!(history::window(&controller.rows, main).await.unwrap(), tenant.history);
    let id = tenant.facts.id.to_string();
    controller.tenants.purge_deleted("shop", &id, request()).await.unwrap();
    assert_eq!(history::window(&controller.rows, main).await.unwrap(), Duration::ZERO);
}

#[tokio::test]
async fn the_audit_log_reads_the_same_while_it_moves_to_object_storage() {
    let fixture = Fixture::new().await;
    let log = &fixture.controller.audit_log;
    let read_all = async || {
        let (mut ids, mut query) =
            (Vec::new(), AuditQuery { limit: Some(4), ..Default::default() });
        loop {
            let page = log.page("shop", None, &query).await.unwrap();
            ids.extend(page.items.into_iter().map(|event| event.id));
            let Some(next) = page.next else { return ids };
            query.after = Some(next);
        }
    };
    let mut entries = Vec::new();
    for _ in 0..20 {
        entries.push(fixture.tenant.audit(request(), "test"));
        fixture.put(entries.last().unwrap()).await;
    }
    let expected = read_all().await;
    assert_eq!(expected.len(), 21);
    for edge in [5, 6, 13] {
        log.archive_before(entries[edge].event.time).await.unwrap();
        // As if the sweep had been cut short before it deleted this row.
        fixture.put(&entries[edge - 1]).await;
        assert_eq!(read_all().await, expected);
    }
    log.archive_before(Timestamp::MAX).await.unwrap();
    assert!(log.rows.first(&Key::<AuditEntry>::all()).await.unwrap().is_none());
    assert_eq!(read_all().await, expected);
}

#[tokio::test]
async fn the_repeat_of_a_purge_spares_a_later_branch_of_that_name() {
    let Fixture { controller, tenant, .. } = &Fixture::new().await;
    let (branches, path) = (&controller.branches, BranchPath { tenant, name: "work" });
    let fork = CreateBranch::fork("work", FIRST_BRANCH);
    let id = &controller.fork(tenant, &fork, request()).await.unwrap().id.to_string();
    for is_protected in [true, false] {
        branches.set_protected(path, is_protected, request()).await.unwrap();
    }
    branches.delete(path, false, request()).await.unwrap().unwrap();
    let purge = request();
    branches.purge_deleted(path, id, purge).await.unwrap();
    controller.fork(tenant, &fork, request()).await.unwrap();
    branches.purge_deleted(path, id, purge).await.unwrap();
    branches.get(path).await.unwrap();
}

#[tokio::test]
async fn an_import_of_the_first_release_needs_sanitizing_until_that_is_recorded() {
    let fixture = Fixture::new().await;
    let policy = Policy { sanitized: Sanitized::Never, ..Policy::default() };
    fixture.put(&Tenant { owns_image: true, policy, ..fixture.tenant.clone() }).await;
    for sanitized in [false, true] {
        let wanted = UpdateTenant { branches_max: Some(5), sanitized, ..Default::default() };
        let updated = fixture.controller.tenants.update(&fixture.tenant, &wanted, request()).await;
        assert_eq!(updated.unwrap().policy.sanitized == Sanitized::InPart, sanitized);
    }
}

#[tokio::test]
async fn a_timeline_that_may_be_purged_is_vouched_for_to_no_acceptor_and_no_writer() {
    let fixture = Fixture::new().await;
    let Fixture { controller, main, secrets, .. } = &fixture;
    let lineage = controller.history.ancestry(main).await.unwrap().lineage();
    let (id, mode, issued_at) = (ComputeId(1), ComputeMode::Writer, std::time::SystemTime::now());
    let writer = Principal::Compute { id, lineage, mode, issued_at };
    let token = secrets.of(Role::Controller).sign(&writer).unwrap();
    let (host, acceptor) = (Principal::Node(Role::Compute), Principal::Node(Role::Acceptor));
    let ask = async || {
        let renewal = kind(controller.renew_credentials(&host, token.clone()).await);
        [renewal, kind(controller.membership(&acceptor, main.tenant.id, main.id).await)]
    };
    assert_eq!(ask().await, [None; 2]);
    let in_doubt =
        Timeline { unverified_generation: Some(silt_base::Generation(0)), ..main.clone() };
    fixture.put(&in_doubt).await;
    assert_eq!(ask().await, [Some(ErrorKind::Unavailable); 2]);
    fixture.put(&Timeline { was_purged: true, ..in_doubt }).await;
    assert_eq!(ask().await, [Some(ErrorKind::NotFound); 2]);
    fixture.end_after_an_upload().await;
    assert_eq!(ask().await, [Some(ErrorKind::NotFound); 2]);
}

/// It may lose the commits that masked the branch.
#[tokio::test]
async fn a_rescue_ends_the_tokens_for_its_branch() {
    let Fixture { controller, tenant, main, .. } = &Fixture::new().await;
    let key = Branch::at(tenant.facts.id, FIRST_BRANCH);
    let branch = async || controller.rows.get(&key).await.unwrap().unwrap();
    let source = Some(Source::new(&branch().await, main.start));
    let ci = Caller { is_forks_only: true, source, ..request().caller };
    ci.require_right_to_read(&branch().await, main, main.start).unwrap();
    let rescue = |it| async move { record_rescue(&it, main, Some(FIRST_BRANCH)).await };
    controller.rows.transact(rescue).await.unwrap();
    ci.require_right_to_read(&branch().await, main, main.start).unwrap_err();
}

#[tokio::test]
async fn a_page_of_the_audit_log_waits_for_an_earlier_event_that_commits_later() {
    let fixture = Fixture::new().await;
    let slow = fixture.tenant.audit(request(), "slow");
    tokio::time::sleep(Duration::from_millis(1)).await;
    let mut quick = fixture.tenant.audit(request(), "quick");
    // It stays young, however slow this test is.
    quick.event.time = Timestamp::now() + Duration::from_secs(600);
    fixture.put(&quick).await;
    let (log, query) = (&fixture.controller.audit_log, AuditQuery::default());
    let mut page = std::pin::pin!(log.page("shop", None, &query));
    tokio::time::timeout(Duration::from_millis(200), &mut page).await.unwrap_err();
    fixture.put(&slow).await;
    let page = page.await.unwrap();
    let actions = Vec::from_iter(page.items.into_iter().map(|event| event.action));
    assert_eq!(actions, ["tenant.create", "slow", "quick"]);
}

#[tokio::test]
async fn a_cleanup_does_not_fail_for_an_end_that_another_has_just_given_up() {
    let fixture = Fixture::new().await;
    let (stale, after) = (Timeline { is_ended: true, ..fixture.main.clone() }, Lsn(150));
    let abandoned = Some(Abandoned { after, next_commit: Lsn(180) });
    fixture.put(&Timeline { abandoned, ..stale.clone() }).await;
    let last_kept = fixture.controller.history.abandon_after(&stale, after, Lsn(200)).await;
    assert_eq!(last_kept, Ok(Some(after)));
}

//! A tenant's limits.

use silt_api::{CreateBranch, FIRST_BRANCH};
use silt_base::ErrorKind;

use super::fixture::{Fixture, kind};
use crate::Controller;
use crate::rows::{Branch, RequestId, Tenant};

const LIMIT: usize = 120;

async fn limited() -> Fixture {
    let mut fixture = Fixture::new().await;
    fixture.tenant.policy.branches_max = LIMIT as u64;
    fixture.put(&fixture.tenant).await;
    fixture
}

async fn fork(controller: &Controller, tenant: &Tenant, is_forks_only: bool) -> bool {
    let (mut request, name) = (RequestId::new(rand::random()), rand::random::<u64>());
    request.caller.is_forks_only = is_forks_only;
    let wanted = CreateBranch::fork(format!("fork-{name}"), FIRST_BRANCH);
    let failure = kind(controller.fork(tenant, &wanted, request).await);
    failure.inspect(|kind| assert_eq!(*kind, ErrorKind::Conflict)).is_none()
}

#[tokio::test]
async fn both_kinds_of_token_count_against_one_limit() {
    let Fixture { controller, tenant, .. } = &limited().await;
    assert!(fork(controller, tenant, true).await);
    while fork(controller, tenant, false).await {}
    assert!(!fork(controller, tenant, true).await);
    assert_eq!(controller.rows.all(Branch::of(tenant.facts.id)).await.unwrap().len(), LIMIT);
}

#[tokio::test]
async fn a_controller_learns_that_another_has_used_up_the_room() {
    let fixture = limited().await;
    let (Fixture { controller, tenant, .. }, other) = (&fixture, fixture.another_controller());
    assert!(fork(controller, tenant, false).await);
    other.bootstrap.check_catalog().await.unwrap();
    while fork(&other, tenant, false).await {}
    while fork(controller, tenant, false).await {}
    let made = controller.rows.all(Branch::of(tenant.facts.id)).await.unwrap().len();
    assert!(made < LIMIT + LIMIT / 5, "{made}");
}

#[tokio::test]
async fn a_main_that_was_forked_is_production_unless_a_forks_only_token_can_use_it() {
    let Fixture { controller, tenant, .. } = &Fixture::new().await;
    let wanted = CreateBranch::fork("next", FIRST_BRANCH);
    let mut branch = controller.fork(tenant, &wanted, RequestId::new(2)).await.unwrap();
    assert!(!branch.is_production());
    branch.name = FIRST_BRANCH.into();
    assert!(branch.is_production());
    branch.safeguards.is_by_forks_only = true;
    assert!(!branch.is_production());
    branch.safeguards.was_protected = true;
    assert!(branch.is_production());
}

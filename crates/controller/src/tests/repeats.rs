//! Requests that come again after their branch or tenant has left its name to another.

use silt_api::{
    At, CreateBranch, CreateEmptyBranch, CreateTenant, ReplaceBranch, RestoreBranch, UpdateTenant,
};
use silt_base::{ErrorKind, Result, TenantId};

use super::fixture::{Fixture, START, kind};
use crate::branches::BranchPath;
use crate::rows::{Branch, BranchId, Image, RequestId, Tenant};
use crate::tenants::Origin;

fn request() -> RequestId {
    RequestId::new(rand::random())
}

impl Fixture {
    async fn check_repeats_on_a_branch(&self, act: impl AsyncFn(RequestId) -> Result<Branch>) {
        let request = request();
        let first = act(request).await.unwrap();
        assert_eq!(act(request).await.unwrap().id, first.id);
        self.put(&Branch { id: BranchId::generate(), ..first }).await;
        assert_eq!(kind(act(request).await), Some(ErrorKind::NotFound));
    }

    async fn check_repeats_on_a_tenant(&self, act: impl AsyncFn(RequestId) -> Result<Tenant>) {
        let request = request();
        let mut tenant = act(request).await.unwrap();
        assert_eq!(act(request).await.unwrap().facts.id, tenant.facts.id);
        tenant.facts.id = TenantId::generate();
        self.put(&tenant).await;
        assert_eq!(kind(act(request).await), Some(ErrorKind::NotFound));
    }
}

#[tokio::test]
async fn no_repeat_is_answered_with_a_later_branch_of_the_name() {
    let fixture = Fixture::new().await;
    let (branches, tenant) = (&fixture.controller.branches, &fixture.tenant);
    fixture.controller.fork(tenant, &CreateBranch::fork("work", "main"), request()).await.unwrap();
    let path = BranchPath { tenant, name: "work" };

    fixture.check_repeats_on_a_branch(async |it| branches.reset(path, it).await).await;
    fixture.check_repeats_on_a_branch(async |it| branches.rotate_passwords(path, it).await).await;
    let replace = ReplaceBranch { with: "main".into(), masked: false };
    let replace = async |it| branches.replace(path, &replace, None, it).await;
    fixture.check_repeats_on_a_branch(replace).await;
    for (side, keeper) in ["first", "second"].into_iter().enumerate() {
        let wanted = RestoreBranch { at: At::Position(START), keep_as: Some(keeper.into()) };
        let restore =
            async |it| Ok(<[_; 2]>::from(branches.restore(path, &wanted, it).await?)[side].clone());
        fixture.check_repeats_on_a_branch(restore).await;
    }
    for is_protected in [true, false] {
        let protect = async |it| branches.set_protected(path, is_protected, it).await;
        fixture.check_repeats_on_a_branch(protect).await;
    }
    branches.delete(path, false, request()).await.unwrap();
    let undelete = async |it| branches.undelete(path, &Default::default(), it).await;
    fixture.check_repeats_on_a_branch(undelete).await;
    let empty = BranchPath { tenant, name: "empty" };
    let create =
        async |it| branches.create_empty(empty, &CreateEmptyBranch { ttl_seconds: None }, it).await;
    fixture.check_repeats_on_a_branch(create).await;
}

#[tokio::test]
async fn no_repeat_is_answered_with_a_later_tenant_of_the_name() {
    let fixture = Fixture::new().await;
    let (tenants, facts) = (&fixture.controller.tenants, &fixture.tenant.facts);
    let origin =
        Origin::Empty(Image { id: facts.image, position: START, postgres: facts.postgres });

    let create = async |it| tenants.create(&CreateTenant::named("new"), origin, it).await;
    fixture.check_repeats_on_a_tenant(create).await;
    let update =
        async |it| tenants.update(&tenants.get("new").await?, &UpdateTenant::default(), it).await;
    fixture.check_repeats_on_a_tenant(update).await;
    tenants.delete("shop", false, request()).await.unwrap();
    let undelete = async |it| tenants.undelete("shop", &Default::default(), it).await;
    fixture.check_repeats_on_a_tenant(undelete).await;
}

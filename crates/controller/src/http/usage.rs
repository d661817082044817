//! `/v1/tenants/{tenant}/usage`, and the same for one branch.

use axum::Json;
use axum::extract::State;
use silt_api::{BranchUsage, TenantUsage};
use utoipa_axum::routes;

use super::extract::{BranchName, OnBranch, OnTenant, TenantName};
use super::{Reply, Routes, Shared};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(get_tenant_usage)).routes(routes!(get_branch_usage))
}

/// Measures a tenant's stored bytes, WAL and compute time, in all and for each branch.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/usage", tag = "usage", params(TenantName),
    responses((status = OK, body = TenantUsage)))]
async fn get_tenant_usage(State(controller): State<Shared>, on: OnTenant) -> Reply<TenantUsage> {
    Ok(Json(controller.meter.tenant(&on.tenant).await?))
}

/// Measures a branch's stored bytes, WAL and compute time.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/usage", tag = "usage",
    params(TenantName, BranchName), responses((status = OK, body = BranchUsage)))]
async fn get_branch_usage(State(controller): State<Shared>, on: OnBranch) -> Reply<BranchUsage> {
    let (path, branches) = (on.path(), &controller.branches);
    let open = |transaction| async move { branches.open(&transaction, path).await };
    let (branch, timeline) = controller.rows.transact(open).await?;
    Ok(Json(controller.meter.branch(&on.tenant, &branch, timeline).await?))
}

//! Deleted branches and tenants that can be brought back, or purged.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use silt_api::{
    Branch, Deleted, Deletion, List, ListQuery, Tenant, UndeleteBranch, UndeleteTenant,
};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::extract::{
    Body, BranchName, NoFields, OnBranch, OnTenant, Operator, Path, Query, TenantName,
};
use super::{Reply, Routes, Shared, branches, list, tenants};
use crate::rows::{DeletedBranch, DeletedTenant};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_deleted_branches))
        .routes(routes!(undelete_branch))
        .routes(routes!(purge_deleted_branch))
        .routes(routes!(list_deleted_tenants))
        .routes(routes!(undelete_tenant))
        .routes(routes!(purge_deleted_tenant))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct DeletedId {
    /// As the list of deleted ones shows it.
    id: String,
}

/// Lists the tenant's branches that can be undeleted.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/deleted-branches", tag = "branches",
    params(TenantName, ListQuery), responses((status = OK, body = List<Deleted>)))]
async fn list_deleted_branches(
    State(controller): State<Shared>,
    on: OnTenant,
    Query(query): Query<ListQuery>,
) -> Reply<List<Deleted>> {
    let key = |prefix: &str| DeletedBranch::starting(on.tenant.facts.id, prefix);
    let name = |row: &DeletedBranch| format!("{}/{}", row.branch.name, row.branch.id);
    let show = |DeletedBranch { deleted_at, purge_at, branch, .. }| {
        Some(Deleted { name: branch.name, id: branch.id.to_string(), deleted_at, purge_at })
    };
    list(&controller.rows, &query, key, name, show).await
}

/// Brings back a deleted branch, with its history and its URL.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/undelete", tag = "branches",
    params(TenantName, BranchName), request_body = UndeleteBranch,
    responses((status = OK, body = Branch)))]
async fn undelete_branch(
    State(controller): State<Shared>,
    on: OnBranch,
    Body(wanted): Body<UndeleteBranch>,
) -> Reply<Branch> {
    let request = on.call.request.with_body(&wanted);
    let undelete = || controller.branches.undelete(on.path(), &wanted, request);
    let branch = controller.rows.answer(request, undelete).await?;
    Ok(Json(branches::show_to(&controller, on.call.caller, &on.tenant, branch)))
}

/// Purges a deleted branch, at once and for good.
#[utoipa::path(delete, path = "/v1/tenants/{tenant}/deleted-branches/{branch}/{id}",
    tag = "branches", params(TenantName, BranchName, DeletedId),
    responses((status = OK, body = Deletion)))]
async fn purge_deleted_branch(
    State(controller): State<Shared>,
    on: OnBranch,
    Path(DeletedId { id }): Path<DeletedId>,
    _: Body<NoFields>,
) -> Reply<Deletion> {
    let purge = || controller.branches.purge_deleted(on.path(), &id, on.call.request);
    controller.rows.answer(on.call.request, purge).await?;
    Ok(Json(Deletion::default()))
}

/// Lists the tenants that can be undeleted.
#[utoipa::path(get, path = "/v1/deleted-tenants", tag = "tenants", params(ListQuery),
    responses((status = OK, body = List<Deleted>)))]
async fn list_deleted_tenants(
    State(controller): State<Shared>,
    _: Operator,
    Query(query): Query<ListQuery>,
) -> Reply<List<Deleted>> {
    let name = |row: &DeletedTenant| format!("{}/{}", row.tenant.facts.name, row.tenant.facts.id);
    let show = |DeletedTenant { deleted_at, purge_at, is_being_purged, tenant }| {
        let (name, id) = (tenant.facts.name, tenant.facts.id.to_string());
        (!is_being_purged).then_some(Deleted { name, id, deleted_at, purge_at })
    };
    list(&controller.rows, &query, DeletedTenant::starting, name, show).await
}

/// Brings back a deleted tenant, with its branches, its history, its URLs and its tokens.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/undelete", tag = "tenants", params(TenantName),
    request_body = UndeleteTenant, responses((status = OK, body = Tenant)))]
async fn undelete_tenant(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(named): Path<TenantName>,
    Body(wanted): Body<UndeleteTenant>,
) -> Reply<Tenant> {
    let request = call.request.with_body(&wanted);
    let undelete = || controller.tenants.undelete(&named.tenant, &wanted, request);
    Ok(Json(tenants::show(controller.rows.answer(request, undelete).await?)))
}

/// Purges a deleted tenant, at once and for good.
#[utoipa::path(delete, path = "/v1/deleted-tenants/{tenant}/{id}", tag = "tenants",
    params(TenantName, DeletedId), responses((status = OK, body = Deletion)))]
async fn purge_deleted_tenant(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(named): Path<TenantName>,
    Path(DeletedId { id }): Path<DeletedId>,
    _: Body<NoFields>,
) -> Reply<Deletion> {
    let purge = || controller.tenants.purge_deleted(&named.tenant, &id, call.request);
    controller.rows.answer(call.request, purge).await?;
    Ok(Json(Deletion::default()))
}

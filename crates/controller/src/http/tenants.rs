//! `/v1/tenants`

use axum::Json;
use axum::extract::State;
use silt_api::{
    CreateTenant, DeleteIfUnused, DeleteQuery, Deletion, Done, List, ListQuery, SanitizingStep,
    Scrub, Storage, Tenant, UpdateTenant,
};
use utoipa_axum::routes;

use super::confirmation::{Live, LiveReply};
use super::extract::{Body, NoFields, OnTenant, Operator, Path, Query, TenantName};
use super::{Reply, Routes, Shared, list};
use crate::rows::{self, Sanitized};
use crate::tenants::Origin;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_tenants, create_tenant))
        .routes(routes!(get_tenant, update_tenant, delete_tenant))
        .routes(routes!(delete_unused_tenant))
        .routes(routes!(get_storage))
        .routes(routes!(scrub_tenant))
        .routes(routes!(evict_tenant))
}

/// Lists tenants by name.
#[utoipa::path(get, path = "/v1/tenants", tag = "tenants", params(ListQuery),
    responses((status = OK, body = List<Tenant>)))]
async fn list_tenants(
    State(controller): State<Shared>,
    _: Operator,
    Query(query): Query<ListQuery>,
) -> Reply<List<Tenant>> {
    let name = |tenant: &rows::Tenant| tenant.facts.name.clone();
    let unless_deleted = |tenant: rows::Tenant| (!tenant.is_being_deleted).then(|| show(tenant));
    list(&controller.rows, &query, rows::Tenant::at, name, unless_deleted).await
}

/// Makes a tenant whose branch `main` holds an empty database.
#[utoipa::path(post, path = "/v1/tenants", tag = "tenants", request_body = CreateTenant,
    responses((status = OK, body = Tenant)))]
async fn create_tenant(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Body(wanted): Body<CreateTenant>,
) -> Reply<Tenant> {
    let first = controller.bootstrap.empty_image().await?;
    let origin = Origin::Empty(controller.empty_images.get(&wanted, first).await?);
    let request = call.request.with_body(&wanted);
    let create = || controller.tenants.create(&wanted, origin, request);
    Ok(Json(show(controller.rows.answer(request, create).await?)))
}

/// Shows a tenant.
#[utoipa::path(get, path = "/v1/tenants/{tenant}", tag = "tenants", params(TenantName),
    responses((status = OK, body = Tenant)))]
async fn get_tenant(on: OnTenant) -> Reply<Tenant> {
    Ok(Json(show(on.tenant)))
}

/// Changes a tenant's history window, its limits, or how long its deletions are kept.
#[utoipa::path(patch, path = "/v1/tenants/{tenant}", tag = "tenants", params(TenantName),
    request_body = UpdateTenant, responses((status = OK, body = Tenant)))]
async fn update_tenant(
    State(controller): State<Shared>,
    on: OnTenant,
    Body(wanted): Body<UpdateTenant>,
) -> Reply<Tenant> {
    on.call.caller.require_operator()?;
    let request = on.call.request.with_body(&wanted);
    if wanted.sanitizing == Some(SanitizingStep::EndedForAllBranches) {
        controller.branches.close_deleted_if_in_doubt(&on.tenant).await?;
    }
    let update = || controller.tenants.update(&on.tenant, &wanted, request);
    let tenant = controller.rows.answer(request, update).await?;
    if wanted.sanitized {
        controller.branches.stop_unsanitized(&tenant).await?;
    }
    Ok(Json(show(tenant)))
}

/// Deletes a tenant with all its branches, even protected ones. It can be undeleted for a while.
#[utoipa::path(delete, path = "/v1/tenants/{tenant}", tag = "tenants",
    params(TenantName, DeleteQuery), responses((status = OK, body = Deletion)))]
async fn delete_tenant(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(named): Path<TenantName>,
    Query(query): Query<DeleteQuery>,
    _: Body<NoFields>,
) -> Reply<Deletion> {
    let request = call.request.with_body(&query);
    let delete = || controller.tenants.delete(&named.tenant, query.purge, request);
    let purge_at = controller.rows.answer(request, delete).await?;
    let lost_unlogged_rows =
        purge_at.is_some() && controller.tenants.deleted_may_lack_rows(&named.tenant).await?;
    Ok(Json(Deletion { purge_at, lost_unlogged_rows }))
}

/// Deletes a tenant only if it has no branch but `main`, and that was never started or replaced.
/// An import that fails ends with this.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/delete-if-unused", tag = "tenants",
    params(TenantName), request_body = DeleteIfUnused, responses((status = OK, body = Done)))]
async fn delete_unused_tenant(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(named): Path<TenantName>,
    Body(wanted): Body<DeleteIfUnused>,
) -> Reply<Done> {
    let request = call.request.with_body(&wanted);
    let delete = || controller.tenants.delete_if_unused(&named.tenant, wanted.id, request);
    controller.rows.answer(request, delete).await?;
    Ok(Json(Done {}))
}

/// Adds up what a tenant keeps in object storage.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/storage", tag = "tenants", params(TenantName),
    responses((status = OK, body = Storage)))]
async fn get_storage(State(controller): State<Shared>, on: OnTenant) -> LiveReply<Storage> {
    Ok(Live(Json(controller.inspector.storage(&on.tenant).await?)))
}

/// Checks that every object that a tenant's branches can reach exists and is intact.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/scrub", tag = "tenants", params(TenantName),
    responses((status = OK, body = Scrub)))]
async fn scrub_tenant(
    State(controller): State<Shared>,
    on: OnTenant,
    _: Body<NoFields>,
) -> LiveReply<Scrub> {
    on.call.caller.require_operator()?;
    Ok(Live(Json(controller.inspector.scrub(&on.tenant).await?)))
}

/// Drops a tenant from the caches of compute hosts and page servers, as if it had long been idle.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/evict", tag = "tenants", params(TenantName),
    responses((status = OK, body = Done)))]
async fn evict_tenant(
    State(controller): State<Shared>,
    on: OnTenant,
    _: Body<NoFields>,
) -> LiveReply<Done> {
    on.call.caller.require_operator()?;
    // Hosts first, since their fills would bring it back to page servers.
    controller.computes.evict(on.tenant.facts.id).await?;
    controller.shards.forget(on.tenant.facts.id, None).await?;
    Ok(Live(Json(Done {})))
}

pub fn show(tenant: rows::Tenant) -> Tenant {
    let policy = tenant.policy;
    Tenant {
        undelete_seconds: policy.undelete_window.as_secs(),
        needs_sanitizing: !matches!(policy.sanitized, Sanitized::Always | Sanitized::InPart),
        branches_max: policy.branches_max,
        fork_superuser: policy.fork_superuser,
        storage_bytes_max: policy.storage_bytes_max,
        name: tenant.facts.name,
        id: tenant.facts.id,
        shards: tenant.facts.shard_count,
        postgres: tenant.facts.postgres,
        database: tenant.database,
        history_seconds: tenant.history.as_secs(),
        created_at: tenant.created_at,
    }
}

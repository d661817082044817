//! An operator's handles on what a branch stores.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use silt_api::{AtQuery, Cleaned, CleanupProgress, Page, Residency, Uploaded};
use silt_base::{Error, Result};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::confirmation::{Data, DataReply, Live, LiveReply};
use super::extract::{Body, BranchName, NoFields, OnBranch, OnTenant, Path, Query, TenantName};
use super::{Routes, Shared};
use crate::rows::Timeline;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(get_page))
        .routes(routes!(upload_branch))
        .routes(routes!(clean_branch, get_cleanup))
        .routes(routes!(warm_branch))
        .routes(routes!(get_residency))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct PageKey {
    /// Tablespace, database, relation file, fork and block, with the slashes escaped.
    #[param(example = "1663/5/16384/main/0")]
    key: String,
}

/// Reads one page, and says what it took to build.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/pages/{key}", tag = "storage",
    params(TenantName, BranchName, PageKey, AtQuery), responses((status = OK, body = Page)))]
async fn get_page(
    State(controller): State<Shared>,
    on: OnBranch,
    Path(page): Path<PageKey>,
    Query(query): Query<AtQuery>,
) -> DataReply<Page> {
    // Raw pages bypass Postgres's own permissions.
    on.call.caller.require_operator()?;
    let key = silt_postgres::key::parse(&page.key).map_err(Error::not_found)?;
    let (.., point) = controller.branches.resolve(on.path(), query.at).await?;
    Ok(Data(Json(controller.inspector.page(&point, key).await?)))
}

/// Has every shard upload a branch up to its head, without waiting for that to be due.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/upload", tag = "storage",
    params(TenantName, BranchName), responses((status = OK, body = Uploaded)))]
async fn upload_branch(
    State(controller): State<Shared>,
    on: OnBranch,
    _: Body<NoFields>,
) -> LiveReply<Uploaded> {
    on.call.caller.require_operator()?;
    let timeline = controller.branches.timeline(on.path()).await?;
    Ok(Live(Json(upload(&controller, &timeline).await?)))
}

/// Uploads and cleans a branch and its ancestors, without waiting for that to be due.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/cleanup", tag = "storage",
    params(TenantName, BranchName), responses((status = OK, body = Cleaned)))]
async fn clean_branch(
    State(controller): State<Shared>,
    on: OnBranch,
    _: Body<NoFields>,
) -> LiveReply<Cleaned> {
    on.call.caller.require_operator()?;
    let timeline = controller.branches.timeline(on.path()).await?;
    let mut own = None;
    for timeline in controller.history.ancestry(&timeline).await?.timelines() {
        upload(&controller, timeline).await?;
        let kept = controller.cleaner.clean(timeline, true).await?;
        own.get_or_insert(Cleaned { horizon: kept.horizon, points: kept.points.len() as u64 });
    }
    Ok(Live(Json(own.expect("an ancestry holds the timeline itself"))))
}

/// Shows how far the cleanups of a branch and its ancestors have come, those that fell due included.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/cleanup", tag = "storage",
    params(TenantName, BranchName), responses((status = OK, body = CleanupProgress)))]
async fn get_cleanup(State(controller): State<Shared>, on: OnBranch) -> LiveReply<CleanupProgress> {
    on.call.caller.require_operator()?;
    let timeline = controller.branches.timeline(on.path()).await?;
    Ok(Live(Json(controller.cleaner.progress(&timeline).await?)))
}

/// Has page servers download a branch and keep it on their disks, as a fork or a wake of it would.
/// It returns once they have begun.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/warm", tag = "storage",
    params(TenantName, BranchName), responses((status = OK, body = Residency)))]
async fn warm_branch(
    State(controller): State<Shared>,
    on: OnBranch,
    _: Body<NoFields>,
) -> LiveReply<Residency> {
    on.call.caller.require_operator()?;
    let timeline = controller.branches.timeline(on.path()).await?;
    let lineage = controller.history.ancestry(&timeline).await?.lineage();
    let routes = controller.shards.routes(lineage.tenant).await?;
    controller.shards.residency.warm(&lineage, &routes).await?;
    Ok(Live(Json(controller.shards.residency.report(lineage.tenant, &routes).await)))
}

/// Shows how much of a tenant is on page servers' disks.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/residency", tag = "storage", params(TenantName),
    responses((status = OK, body = Residency)))]
async fn get_residency(State(controller): State<Shared>, on: OnTenant) -> LiveReply<Residency> {
    let routes = controller.shards.routes(on.tenant.facts.id).await?;
    Ok(Live(Json(controller.shards.residency.report(on.tenant.facts.id, &routes).await)))
}

async fn upload(controller: &Shared, timeline: &Timeline) -> Result<Uploaded> {
    let head = async { Ok(controller.history.head(timeline).await?.position) };
    let head = controller.history.head_or_write_off(timeline, head).await?;
    Ok(Uploaded { lsn: controller.uploader.upload(timeline, head).await? })
}

//! What tenants have used, by the hour.

use axum::Json;
use axum::extract::State;
use silt_api::{Done, Usage, UsageQuery};
use utoipa_axum::routes;

use super::confirmation::{Live, LiveReply};
use super::extract::{Body, NoFields, OnTenant, Operator, Query, TenantName};
use super::{Routes, Shared};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(get_usage)).routes(routes!(collect_usage))
}

/// Shows a tenant's compute time, WAL, forks and stored bytes for each hour. They are up to about
/// 20 minutes behind.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/usage", tag = "usage",
    params(TenantName, UsageQuery), responses((status = OK, body = Usage)))]
async fn get_usage(
    State(controller): State<Shared>,
    on: OnTenant,
    Query(query): Query<UsageQuery>,
) -> LiveReply<Usage> {
    on.call.caller.require_whole_tenant()?;
    Ok(Live(Json(controller.usage.of_tenant(on.tenant.facts.id, query).await?)))
}

/// Brings all tenants' usage up to date with the nodes that are up, without waiting for that to be due.
#[utoipa::path(post, path = "/v1/usage/collect", tag = "usage",
    responses((status = OK, body = Done)))]
async fn collect_usage(
    State(controller): State<Shared>,
    _: Operator,
    _: Body<NoFields>,
) -> LiveReply<Done> {
    Box::pin(controller.usage.collect_now()).await?;
    Ok(Live(Json(Done {})))
}

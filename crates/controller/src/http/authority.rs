//! `/v1/tenants/{tenant}/authority`

use axum::Json;
use axum::extract::State;
use silt_api::Authority;
use silt_wire::Role;
use utoipa_axum::routes;

use super::confirmation::{Live, LiveReply};
use super::extract::{OnGuessedTenant, TenantName};
use super::{Routes, Shared};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(get_authority))
}

/// Gives the authority by which to check the tenant's gateways. Another may vouch for this API.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/authority", tag = "tenants", params(TenantName),
    responses((status = OK, body = Authority)))]
async fn get_authority(
    State(controller): State<Shared>,
    on: OnGuessedTenant,
) -> LiveReply<Authority> {
    // `silt run` waits for this beside its fork, so the token and the tenant are read side by side.
    let rows = &controller.rows.speculative();
    let check = on.run(&controller, &(), |tenant, request| async move {
        let tenant = &tenant;
        rows.transact(|it| async move { request.caller.reconfirm(&it, tenant).await }).await
    });
    check.await?;
    let pem = controller.node.secrets().authorities().collect();
    let roster = controller.nodes.roster();
    let vouches_for_gateways = roster.of(Role::Gateway).all(|it| !it.status.has_public_certificate);
    Ok(Live(Json(Authority { pem, vouches_for_gateways })))
}

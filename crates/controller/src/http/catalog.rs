//! `/v1/catalog`

use axum::Json;
use axum::extract::State;
use silt_api::{Done, ReleaseDeletions};
use utoipa_axum::routes;

use super::extract::{Body, Operator};
use super::{Reply, Routes, Shared};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(release_deletions))
}

/// Lets an old catalog that was accepted free space. A newer one can no longer be put back afterwards.
#[utoipa::path(post, path = "/v1/catalog/release", tag = "storage", request_body = ReleaseDeletions,
    responses((status = OK, body = Done)))]
async fn release_deletions(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Body(request): Body<ReleaseDeletions>,
) -> Reply<Done> {
    controller.deletions.release(request.lost_edition, call.caller).await?;
    Ok(Json(Done {}))
}

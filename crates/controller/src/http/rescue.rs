//! `/v1/stranded-timelines`: those that have lost a majority of their acceptors.

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use silt_api::{List, ListQuery, Rescue, Rescued, Stranded};
use silt_base::ErrorKind;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::confirmation::{Live, LiveReply};
use super::extract::{Body, Operator, Path, Query};
use super::{Refusal, Routes, Shared, list};
use crate::rows::{AuditEntry, Timeline, TimelineRef};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(list_stranded)).routes(routes!(rescue_timeline))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Ids {
    #[param(pattern = "^[0-9a-f]{32}$")]
    tenant_id: String,
    #[param(pattern = "^[0-9a-f]{32}$")]
    timeline: String,
}

/// Lists the timelines of which no majority of acceptors is running, and what a rescue would keep.
///
/// They are named `TENANT_ID/TIMELINE`. A page may be empty and still have a `next`.
#[utoipa::path(get, path = "/v1/stranded-timelines", tag = "storage", params(ListQuery),
    responses((status = OK, body = List<Stranded>)))]
async fn list_stranded(
    State(controller): State<Shared>,
    _: Operator,
    Query(query): Query<ListQuery>,
) -> LiveReply<List<Stranded>> {
    let name = |timeline: &Timeline| timeline.reference().to_string();
    let stranded = |timeline| controller.rescuer.is_stranded(&timeline).then_some(timeline);
    let Json(List { items, next }) =
        list(&controller.rows, &query, Timeline::named, name, stranded).await.map_err(Live)?;
    Ok(Live(Json(List { items: controller.rescuer.describe(items).await?, next })))
}

/// Gives up a stranded timeline's missing acceptors, and any commits that only they have.
///
/// Its branch goes on from the last commit that is kept. A delete, reset or restore that was
/// waiting for those acceptors finishes instead.
#[utoipa::path(post, path = "/v1/stranded-timelines/{tenant_id}/{timeline}/rescue",
    tag = "storage", params(Ids), request_body = Rescue, responses((status = OK, body = Rescued)))]
async fn rescue_timeline(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(ids): Path<Ids>,
    Body(agreed): Body<Rescue>,
) -> Result<Response, Refusal> {
    let timeline = TimelineRef { tenant: ids.tenant_id.parse()?, id: ids.timeline.parse()? };
    let row = controller.rows.get(&Timeline::at(timeline)).await?;
    let kept_through = match controller.rescuer.rescue(timeline, &agreed).await {
        // A repeat succeeds. Conflicts say what to do first, also while witnesses are silent.
        Err(advice) if advice.kind() == ErrorKind::Conflict => {
            return Ok(Live(Refusal(advice)).into_response());
        }
        rescued => rescued?,
    };
    if let Some(Timeline { tenant, id, .. }) = row {
        let entry = AuditEntry::new(Some(call.caller), "timeline.rescue", id).of(&tenant);
        let entry = entry.with_detail(format_args!("kept through {kept_through}"));
        controller.rows.write(|transaction| entry.record(transaction)).await?;
    }
    Ok(Json(Rescued { kept_through }).into_response())
}

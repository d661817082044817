//! Holds back an answer that tells of a change until no older copy of the catalog can pass for current.

use std::collections::BTreeSet;

use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use silt_api::SHOW_UNCONFIRMED;
use silt_base::Result;

use super::{Refusal, Shared};
use crate::rows::{Decision, Read};

/// The last segments of the paths of operations that act on running nodes. An old catalog undoes
/// nothing that they promise, and some must work while object storage is down.
const ACTIONS: [&str; 9] =
    ["start", "stop", "vouch", "evict", "warm", "scrub", "upload", "cleanup", "{piece}"];
/// Likewise of reads that measure, or show how the nodes are doing. They go by what is in effect.
const LIVE_READS: [&str; 7] =
    ["storage", "cleanup", "residency", "authority", "nodes", "held-logs", "stranded-timelines"];
/// Likewise of reads that lead to a branch's data. They show no settings, so they wait for none.
const DATA_READS: [&str; 6] = ["url", "lsn", "{key}", "export", "compute", "logs"];

/// A change waits even if it wrote nothing. That may be a repeat, and the controller that made the
/// change may have died before this step. A repeat without a key learns the outcome from a refusal.
pub async fn confirm_changes(
    State(controller): State<Shared>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let last = path.as_str().rsplit('/').next().unwrap_or_default();
    let is_read = request.method().is_safe();
    let takes_unconfirmed = request.headers().get(SHOW_UNCONFIRMED).is_some_and(|it| it == "true");
    let is_exempt = match is_read {
        true => takes_unconfirmed || LIVE_READS.contains(&last),
        false => ACTIONS.contains(&last),
    };
    let ((response, reads), decision) = Decision::of(Read::all_of(next.run(request))).await;
    let status = response.status();
    // A rescue's repeat succeeds. Its conflicts say what to do first, also while witnesses are silent.
    let tells_outcome = status.is_success()
        || status == StatusCode::NOT_FOUND
        || status == StatusCode::CONFLICT && last != "rescue";
    if is_exempt || !tells_outcome {
        return response;
    }
    let shows_settings = !DATA_READS.contains(&last);
    let outcome = match is_read {
        true => confirm_shown(&controller, &reads, shows_settings).await,
        false => controller
            .bootstrap
            .rollback_guard
            .confirm_through(decision.filter(|_| status.is_success()))
            .await
            .map_err(|error| {
                error.context("the request may have taken effect, but cannot be confirmed yet")
            }),
    };
    outcome.map_or_else(|error| Refusal(error).into_response(), |()| response)
}

async fn confirm_shown(
    controller: &Shared,
    reads: &BTreeSet<Read>,
    shows_settings: bool,
) -> Result<()> {
    if !controller.rows.has_unconfirmed(reads, shows_settings).await? {
        return Ok(());
    }
    controller.bootstrap.rollback_guard.confirm().await.map_err(|error| {
        error.context(format_args!(
            "a change to this cannot be confirmed yet. To see it all the same, give `silt` \
             --unconfirmed, or send the header `{SHOW_UNCONFIRMED}: true`"
        ))
    })
}

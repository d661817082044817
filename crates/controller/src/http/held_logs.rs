//! `/v1/held-logs`: why acceptors' disks are as full as they are.

use std::cmp::Reverse;
use std::collections::HashSet;

use axum::Json;
use axum::extract::State;
use futures::future::try_join_all;
use silt_api::{HeldLog, HeldLogs};
use silt_base::Result;
use silt_wire::protocol::control::LogReport;
use utoipa_axum::routes;

use super::confirmation::{Live, LiveReply};
use super::extract::Operator;
use super::{Routes, Shared};
use crate::rows::{Timeline, TimelineRef};

const LOGS_MAX: usize = 20;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(list_held_logs))
}

/// Lists the largest logs that acceptors keep, and what keeps each from being trimmed.
#[utoipa::path(get, path = "/v1/held-logs", tag = "nodes",
    responses((status = OK, body = HeldLogs)))]
async fn list_held_logs(State(controller): State<Shared>, _: Operator) -> LiveReply<HeldLogs> {
    let mut reports: Vec<_> = (controller.nodes.roster().all())
        .filter(|node| !node.is_down())
        .flat_map(|node| node.status.largest_logs.clone())
        .collect();
    reports.sort_by_key(|report| Reverse(report.bytes()));
    let mut seen = HashSet::new();
    let largest = reports.iter().filter(|report| seen.insert(report.timeline)).take(LOGS_MAX);
    let logs = try_join_all(largest.map(|report| explain(&controller, report))).await?;
    Ok(Live(Json(HeldLogs { logs: logs.into_iter().flatten().collect() })))
}

/// `None` for a deleted timeline, whose log is about to go.
async fn explain(controller: &Shared, report: &LogReport) -> Result<Option<HeldLog>> {
    let reference = TimelineRef { tenant: report.tenant, id: report.timeline };
    let Some(timeline) = controller.rows.get(&Timeline::at(reference)).await? else {
        return Ok(None);
    };
    let (uploads, owners) = tokio::try_join!(
        controller.history.uploads(&timeline),
        controller.shards.owners(report.tenant)
    )?;
    let uploaded = uploads.everywhere();
    let shard = uploads.shards.iter().position(|&own| own == uploaded).unwrap_or_default();
    let owner = owners.shards[shard].node;
    let reason = if !report.wants_upload {
        "too young and too small to upload yet".to_owned()
    } else if controller.nodes.roster().is_down(owner) {
        format!("{owner}, which owns shard {shard}, is down")
    } else {
        format!("{owner} has uploaded shard {shard} only up to {uploaded}; its log says why")
    };
    let (tenant, bytes) = (timeline.tenant.name, report.bytes());
    Ok(Some(HeldLog { tenant, timeline: timeline.id, bytes, reason }))
}

//! A branch's Postgres: `/compute`, `/settings` and `/logs` under the branch's path.

use axum::Json;
use axum::extract::State;
use silt_api::{
    Activity, Compute, Done, LogLine, LogQuery, ServerLog, StartCompute, StopCompute,
    UpdateSettings, UpdatedSettings,
};
use silt_base::Error;
use silt_wire::protocol::compute::{ComputeInfo, LogWindow};
use utoipa_axum::routes;

use super::extract::{Body, BranchName, OnBranch, Query, TenantName};
use super::{Reply, Routes, Shared};
use crate::branches::Occasion;
use crate::rows::{self, Receipt};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(get_compute))
        .routes(routes!(start_compute))
        .routes(routes!(stop_compute))
        .routes(routes!(update_settings))
        .routes(routes!(get_logs))
}

/// Shows a branch's writer. Fails with `not_found` while the branch is asleep.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/compute", tag = "computes",
    params(TenantName, BranchName), responses((status = OK, body = Compute)))]
async fn get_compute(State(controller): State<Shared>, on: OnBranch) -> Reply<Compute> {
    let branch = controller.branches.get(on.path()).await?;
    let writer = controller.computes.writer(branch.timeline).await?;
    let writer = writer.ok_or_else(|| Error::not_found(format_args!("{} is asleep", on.path())))?;
    Ok(Json(show(&on, &writer, controller.computes.inspect(&writer).await?)))
}

/// Wakes a branch, as a connection would.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/compute/start",
    tag = "computes", params(TenantName, BranchName), request_body = StartCompute,
    responses((status = OK, body = Compute)))]
async fn start_compute(
    State(controller): State<Shared>,
    on: OnBranch,
    Body(wanted): Body<StartCompute>,
) -> Reply<Compute> {
    let occasion = if wanted.takeover {
        Occasion::Takeover(on.call.request)
    } else {
        Occasion::Start(on.call.request)
    };
    let (compute, info) = controller.waker.wake(on.path(), occasion).await?;
    Ok(Json(show(&on, &compute, info)))
}

/// Stops a branch's computes, the read-only ones too. The next connection starts a new one.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/compute/stop",
    tag = "computes", params(TenantName, BranchName), request_body = StopCompute,
    responses((status = OK, body = Done)))]
async fn stop_compute(
    State(controller): State<Shared>,
    on: OnBranch,
    Body(wanted): Body<StopCompute>,
) -> Reply<Done> {
    let request = on.call.request.with_body(&wanted);
    let find = |transaction| async move { Receipt::find(&transaction, request).await };
    if controller.rows.transact(find).await?.is_none() {
        let branch = controller.branches.get(on.path()).await?;
        request.caller.require_access(&branch)?;
        controller.computes.stop_all(branch.timeline, wanted.kill).await?;
        let record = controller.rows.write(|transaction| {
            transaction.put(&Receipt::new(request));
            on.path().audit(request, "compute.stop").record(transaction);
        });
        record.await?;
    }
    Ok(Json(Done {}))
}

/// Changes a branch's settings, if Postgres starts with them. One that needs a restart ends the
/// branch's sessions.
#[utoipa::path(patch, path = "/v1/tenants/{tenant}/branches/{branch}/settings", tag = "computes",
    params(TenantName, BranchName), request_body = UpdateSettings,
    responses((status = OK, body = UpdatedSettings)))]
async fn update_settings(
    State(controller): State<Shared>,
    on: OnBranch,
    Body(wanted): Body<UpdateSettings>,
) -> Reply<UpdatedSettings> {
    let request = on.call.request.with_body(&wanted);
    Ok(Json(controller.waker.update_settings(on.path(), &wanted, request).await?))
}

/// Gives Postgres's server log. Each compute's last 512 KiB are kept until 15 minutes after its
/// end, even if the branch is deleted.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/logs", tag = "computes",
    params(TenantName, BranchName, LogQuery), responses((status = OK, body = ServerLog)))]
async fn get_logs(
    State(controller): State<Shared>,
    on: OnBranch,
    Query(query): Query<LogQuery>,
) -> Reply<ServerLog> {
    let window = LogWindow { after: query.after.map(Into::into), limit: query.limit() };
    let lines = controller.branches.server_log(on.call.caller, on.path(), window).await?;
    let lines = lines.into_iter().map(|line| LogLine { time: line.time.into(), text: line.text });
    Ok(Json(ServerLog { lines: lines.collect() }))
}

fn show(on: &OnBranch, compute: &rows::Compute, info: ComputeInfo) -> Compute {
    let (pid, dir) = match on.call.caller.require_operator() {
        Ok(()) => (info.pid, info.dir.display().to_string()),
        Err(_) => Default::default(),
    };
    let activity = Activity {
        start_seconds: info.activity.start.as_secs_f64(),
        pages_fetched: info.pages_fetched,
        read_wait_seconds: info.activity.read_wait.as_secs_f64(),
        flushes: info.activity.flushes,
        flush_wait_seconds: info.activity.flush_wait.as_secs_f64(),
        wal_bytes: info.activity.wal_bytes,
    };
    let read_only_at = compute.read_only_at();
    Compute { id: compute.id, host: compute.host, pid, dir, read_only_at, activity }
}

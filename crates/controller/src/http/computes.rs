//! `/v1/tenants/{tenant}/branches/{branch}/compute` and `/logs`

use axum::Json;
use axum::extract::State;
use silt_api::{Compute, Done, ServerLog, StartCompute, StopCompute};
use silt_base::Error;
use silt_wire::protocol::compute::ComputeInfo;
use utoipa_axum::routes;

use super::confirmation::{Data, DataReply, Live, LiveReply};
use super::extract::{Body, BranchName, OnBranch, TenantName};
use super::{Routes, Shared};
use crate::branches::Occasion;
use crate::rows::{self, Receipt};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(get_compute))
        .routes(routes!(start_compute))
        .routes(routes!(stop_compute))
        .routes(routes!(get_logs))
}

/// Shows a branch's writer. Fails with `not_found` while the branch is asleep.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/compute", tag = "computes",
    params(TenantName, BranchName), responses((status = OK, body = Compute)))]
async fn get_compute(State(controller): State<Shared>, on: OnBranch) -> DataReply<Compute> {
    let branch = controller.branches.get(on.path()).await?;
    let writer = controller.computes.writer(branch.timeline).await?;
    let writer = writer.ok_or_else(|| Error::not_found(format_args!("{} is asleep", on.path())))?;
    Ok(Data(Json(show(&on, &writer, controller.computes.inspect(&writer).await?))))
}

/// Wakes a branch, as a connection would.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/compute/start",
    tag = "computes", params(TenantName, BranchName), request_body = StartCompute,
    responses((status = OK, body = Compute)))]
async fn start_compute(
    State(controller): State<Shared>,
    on: OnBranch,
    Body(wanted): Body<StartCompute>,
) -> LiveReply<Compute> {
    let rows = &controller.rows;
    let (compute, info) = if wanted.takeover {
        // Its receipt names no body, as under Silt 0.3, whose controllers may get the repeat.
        let wake = || controller.waker.wake(on.path(), Occasion::Takeover(on.call.request));
        rows.answer(on.call.request, wake).await?
    } else {
        let request = on.call.request.with_body(&wanted);
        let find = |transaction| async move { Receipt::find(&transaction, request).await };
        let wake = || async {
            let receipt = rows.transact(find).await?;
            if receipt.as_ref().is_some_and(|receipt| receipt.body.is_none()) {
                return Err(Error::conflict("this Idempotency-Key was used for a takeover"));
            }
            let mut branch = controller.branches.get(on.path()).await?;
            if let Some(receipt) = &receipt {
                branch = on.path().check_same(receipt, branch)?;
            }
            let woken = controller.waker.wake(on.path(), Occasion::Start(request)).await?;
            rows.put_receipt(request, &branch).await.map(|_| woken)
        };
        rows.answer(request, wake).await?
    };
    Ok(Live(Json(show(&on, &compute, info))))
}

/// Stops a branch's computes, the read-only ones too. The next connection starts a new one.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/compute/stop",
    tag = "computes", params(TenantName, BranchName), request_body = StopCompute,
    responses((status = OK, body = Done)))]
async fn stop_compute(
    State(controller): State<Shared>,
    on: OnBranch,
    Body(wanted): Body<StopCompute>,
) -> LiveReply<Done> {
    let request = on.call.request.with_body(&wanted);
    let stop = || controller.branches.stop(on.path(), wanted.kill, request);
    // It has stopped all the same, so this is no refusal of the request.
    controller.rows.answer(request, stop).await?.map_or(Ok(()), Err)?;
    Ok(Live(Json(Done {})))
}

/// Gives the end of a branch's Postgres log, without waking it. Only operators get more than what
/// the tenant's own sessions logged.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/logs", tag = "computes",
    params(TenantName, BranchName), responses((status = OK, body = ServerLog)))]
async fn get_logs(State(controller): State<Shared>, on: OnBranch) -> DataReply<ServerLog> {
    let branch = controller.branches.get(on.path()).await?;
    on.call.caller.require_access(&branch)?;
    Ok(Data(Json(controller.server_logs.read(branch.timeline_ref(), on.call.caller).await?)))
}

fn show(on: &OnBranch, compute: &rows::Compute, info: ComputeInfo) -> Compute {
    let (pid, dir) = match on.call.caller.require_operator() {
        Ok(()) => (info.pid, info.dir.display().to_string()),
        Err(_) => Default::default(),
    };
    let (read_only_at, timing) = (compute.mode().read_only_at(), Some(*info.timing));
    Compute { id: compute.id, host: compute.host, pid, dir, read_only_at, timing }
}

//! `/v1/tenants/{tenant}/branches/{branch}/report`

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use silt_api::{Report, ReportQuery};
use utoipa_axum::routes;

use super::confirmation::Data;
use super::extract::{BranchName, OnBranch, Query, TenantName};
use super::{Refusal, Routes, Shared};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(get_report))
}

/// Says what was done to a fork since it was made: to its schema, to each table's rows, and which
/// locks and statements took longest. It does not wake the fork's writer.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/report", tag = "branches",
    params(TenantName, BranchName, ReportQuery),
    responses((status = OK, description = "The report",
        content((Report = "application/json"), (String = "text/markdown")))))]
async fn get_report(
    State(controller): State<Shared>,
    on: OnBranch,
    Query(query): Query<ReportQuery>,
) -> Result<Data<Response>, Data<Refusal>> {
    let report = controller.reports.make(on.path(), on.call.caller, query.skip_schema);
    let report = Box::pin(report).await?;
    Ok(Data(match query.markdown {
        true => {
            ([(CONTENT_TYPE, "text/markdown; charset=utf-8")], report.to_markdown()).into_response()
        }
        false => Json(report).into_response(),
    }))
}

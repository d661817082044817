//! Whole databases, in and out.

use std::time::Duration;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderName};
use axum::response::IntoResponse;
use futures::{TryStreamExt, stream};
use serde::Deserialize;
use silt_api::{AtQuery, BeginImport, Done, EXPORTED_LSN, Import, ImportTenant, Tenant};
use silt_base::{Error, ImageId, PartId};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::extract::{self, BranchName, OnBranch, Operator, Path, Query, TenantName};
use super::{Refusal, Reply, Routes, Shared, tenants};
use crate::cluster::hosts;

/// Enough to name the parts of 25 TB.
const PART_LIST_BYTES_MAX: usize = 64 << 20;
const PART_LIST_TIMEOUT: Duration = Duration::from_secs(300);

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(begin_import))
        .routes(routes!(discard_import))
        .routes(routes!(put_import_part, get_import_part))
        .routes(routes!(finish_import))
        .routes(routes!(export_branch))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct ImportName {
    #[param(value_type = String, pattern = "^[0-9a-f]{32}$")]
    import: ImageId,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct PartName {
    /// A digest of the part's bytes.
    #[param(value_type = String, pattern = "^[0-9a-f]{32}$")]
    part: PartId,
}

/// Begins an import, or finds the unfinished one of this name. `silt tenant import` calls this.
#[utoipa::path(post, path = "/v1/imports", tag = "tenants", request_body = BeginImport,
    responses((status = OK, body = Import)))]
async fn begin_import(
    State(controller): State<Shared>,
    _: Operator,
    extract::Body(wanted): extract::Body<BeginImport>,
) -> Reply<Import> {
    if let Some(postgres) = wanted.postgres {
        hosts::check_postgres(&controller.nodes.roster(), postgres)?;
    }
    Ok(Json(controller.transfers.begin_import(&wanted.name).await?))
}

/// Stores a part of an import, as `silt tenant import` sends it.
#[utoipa::path(put, path = "/v1/imports/{import}/parts/{part}", tag = "tenants",
    params(ImportName, PartName), request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = Done)))]
async fn put_import_part(
    State(controller): State<Shared>,
    _: Operator,
    Path(ImportName { import }): Path<ImportName>,
    Path(PartName { part }): Path<PartName>,
    body: Body,
) -> Reply<Done> {
    let body = body.into_data_stream().map_err(Error::invalid);
    controller.transfers.put_part(import, part, body).await?;
    Ok(Json(Done {}))
}

/// Gives back a part of an unfinished import.
#[utoipa::path(get, path = "/v1/imports/{import}/parts/{part}", tag = "tenants",
    params(ImportName, PartName), responses((status = OK, content_type = "application/octet-stream")))]
async fn get_import_part(
    State(controller): State<Shared>,
    _: Operator,
    Path(ImportName { import }): Path<ImportName>,
    Path(PartName { part }): Path<PartName>,
) -> Result<impl IntoResponse, Refusal> {
    Ok(controller.transfers.part(import, part).await?)
}

/// Makes a tenant of an import's parts. Until then there is none.
#[utoipa::path(post, path = "/v1/imports/{import}/finish", tag = "tenants", params(ImportName),
    request_body = ImportTenant, responses((status = OK, body = Tenant)))]
async fn finish_import(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(ImportName { import }): Path<ImportName>,
    body: Body,
) -> Reply<Tenant> {
    let body = tokio::time::timeout(PART_LIST_TIMEOUT, to_bytes(body, PART_LIST_BYTES_MAX)).await;
    let body = body.map_err(Error::invalid)?.map_err(Error::invalid)?;
    let wanted: ImportTenant = extract::read_object(&body)?;
    hosts::check_postgres(&controller.nodes.roster(), wanted.postgres)?;
    Ok(Json(tenants::show(controller.transfers.finish_import(import, wanted, call.request).await?)))
}

/// Deletes the parts of an unfinished import.
#[utoipa::path(delete, path = "/v1/imports/{import}", tag = "tenants", params(ImportName),
    responses((status = OK, body = Done)))]
async fn discard_import(
    State(controller): State<Shared>,
    _: Operator,
    Path(ImportName { import }): Path<ImportName>,
) -> Reply<Done> {
    controller.transfers.discard_import(import).await?;
    Ok(Json(Done {}))
}

/// Gives a tar archive of a data directory that plain Postgres starts from.
///
/// The header `Silt-Lsn` gives the LSN that it shows.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/export", tag = "branches",
    params(TenantName, BranchName, AtQuery),
    responses((status = OK, content_type = "application/x-tar")))]
async fn export_branch(
    State(controller): State<Shared>,
    on: OnBranch,
    Query(query): Query<AtQuery>,
) -> Result<impl IntoResponse, Refusal> {
    // Raw files bypass Postgres's own permissions.
    on.call.caller.require_operator()?;
    let mut archive = controller.transfers.export(on.path(), query.at).await?;
    let headers = [
        (CONTENT_TYPE, "application/x-tar".into()),
        (CONTENT_LENGTH, archive.length.to_string()),
        (HeaderName::from_static(EXPORTED_LSN), archive.lsn.to_string()),
    ];
    Ok((headers, Body::from_stream(stream::poll_fn(move |waker| archive.chunks.poll_recv(waker)))))
}

//! Whole databases, in and out.

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderName};
use axum::response::IntoResponse;
use futures::{TryStreamExt, stream};
use serde::Deserialize;
use silt_api::{
    AtQuery, Done, EXPORTED_LSN, FinishImport, ImportPart, ImportTenant, PendingImport, Tenant,
};
use silt_base::{Error, ImageId};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::confirmation::{Data, Live, LiveReply};
use super::extract::{self, BranchName, NoFields, OnBranch, Operator, Path, Query, TenantName};
use super::{Refusal, Reply, Routes, Shared, tenants};

/// Enough to name every other page of a batch.
const READ_REQUEST_BYTES_MAX: usize = 1 << 20;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(begin_import))
        .routes(routes!(resume_import))
        .routes(routes!(import_piece))
        .routes(routes!(stash_pages))
        .routes(routes!(read_stash))
        .routes(routes!(finish_import))
        .routes(routes!(cancel_import))
        .routes(routes!(export_branch))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct ImportName {
    #[param(value_type = String)]
    id: ImageId,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct PieceName {
    #[param(value_type = String)]
    id: ImageId,
    piece: u32,
}

/// Begins the upload of an image. It is given up after a day without a request.
#[utoipa::path(post, path = "/v1/imports", tag = "tenants", request_body = ImportTenant,
    responses((status = OK, body = PendingImport)))]
async fn begin_import(
    State(controller): State<Shared>,
    _: Operator,
    extract::Body(wanted): extract::Body<ImportTenant>,
) -> Reply<PendingImport> {
    Ok(Json(controller.transfers.begin_import(wanted).await?))
}

/// Keeps an import for another day, and shows which pieces it has.
#[utoipa::path(post, path = "/v1/imports/{id}/resume", tag = "tenants", params(ImportName),
    responses((status = OK, body = PendingImport)))]
async fn resume_import(
    State(controller): State<Shared>,
    _: Operator,
    Path(ImportName { id }): Path<ImportName>,
    _: extract::Body<NoFields>,
) -> Reply<PendingImport> {
    Ok(Json(controller.transfers.resume_import(id).await?))
}

/// Stores a piece, as `silt tenant import` sends it. Of two with one number, the first stays.
#[utoipa::path(post, path = "/v1/imports/{id}/pieces/{piece}", tag = "tenants", params(PieceName),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = Done)))]
async fn import_piece(
    State(controller): State<Shared>,
    _: Operator,
    Path(PieceName { id, piece }): Path<PieceName>,
    body: Body,
) -> LiveReply<Done> {
    store(controller, id, ImportPart::Piece(piece), body).await
}

/// Stores pages that later pieces may take. Of two batches with one number, the first stays.
#[utoipa::path(post, path = "/v1/imports/{id}/stash/{piece}", tag = "tenants", params(PieceName),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = Done)))]
async fn stash_pages(
    State(controller): State<Shared>,
    _: Operator,
    Path(PieceName { id, piece }): Path<PieceName>,
    body: Body,
) -> LiveReply<Done> {
    store(controller, id, ImportPart::Stashed(piece), body).await
}

/// Gives back stashed pages, as `silt tenant import` asks for them.
#[utoipa::path(post, path = "/v1/imports/{id}/read-stash", tag = "tenants", params(ImportName),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn read_stash(
    State(controller): State<Shared>,
    _: Operator,
    Path(ImportName { id }): Path<ImportName>,
    body: Body,
) -> Result<Live<Vec<u8>>, Live<Refusal>> {
    let wanted = to_bytes(body, READ_REQUEST_BYTES_MAX).await.map_err(Error::invalid)?;
    Ok(Live(controller.transfers.read_stash(id, wanted.into()).await?))
}

async fn store(controller: Shared, id: ImageId, part: ImportPart, body: Body) -> LiveReply<Done> {
    let body = body.into_data_stream().map_err(Error::invalid);
    // In a task of its own, so that it cleans up after a client that disconnects.
    let store = tokio::spawn(async move { controller.transfers.import_part(id, part, body).await });
    store.await.map_err(Error::internal)??;
    Ok(Live(Json(Done {})))
}

/// Makes a tenant of an import that has all its pieces.
#[utoipa::path(post, path = "/v1/imports/{id}/finish", tag = "tenants", params(ImportName),
    request_body = FinishImport, responses((status = OK, body = Tenant)))]
async fn finish_import(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(ImportName { id }): Path<ImportName>,
    extract::Body(wanted): extract::Body<FinishImport>,
) -> Reply<Tenant> {
    Ok(Json(tenants::show(controller.transfers.finish_import(id, &wanted, call.request).await?)))
}

/// Gives up an import that is not finished, and deletes its pieces.
#[utoipa::path(delete, path = "/v1/imports/{id}", tag = "tenants", params(ImportName),
    responses((status = OK, body = Done)))]
async fn cancel_import(
    State(controller): State<Shared>,
    _: Operator,
    Path(ImportName { id }): Path<ImportName>,
    _: extract::Body<NoFields>,
) -> Reply<Done> {
    controller.transfers.cancel_import(id).await;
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
) -> Result<Data<impl IntoResponse>, Data<Refusal>> {
    // Raw files bypass Postgres's own permissions.
    on.call.caller.require_operator()?;
    let mut archive = controller.transfers.export(on.path(), query.at).await?;
    let headers = [
        (CONTENT_TYPE, "application/x-tar".into()),
        (CONTENT_LENGTH, archive.length.to_string()),
        (HeaderName::from_static(EXPORTED_LSN), archive.lsn.to_string()),
    ];
    let body = Body::from_stream(stream::poll_fn(move |waker| archive.chunks.poll_recv(waker)));
    Ok(Data((headers, body)))
}

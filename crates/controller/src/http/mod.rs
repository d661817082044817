//! The HTTP API. Its OpenAPI document is generated from the handlers.

mod audit;
mod authority;
mod branches;
mod catalog;
mod computes;
mod confirmation;
mod console;
mod deleted;
mod drain;
mod extract;
mod held_logs;
mod nodes;
mod openapi;
mod parameters;
mod replace;
mod rescue;
mod storage;
mod tenants;
mod tokens;
mod transfers;
mod upgrade;

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{DefaultBodyLimit, MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONNECTION;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use silt_api::{Failure, List, ListQuery};
use silt_base::{Error, ErrorKind, waits};
use tracing::Instrument;
use utoipa_axum::router::OpenApiRouter;

pub use self::drain::OpenRequests;
use crate::Controller;
use crate::metrics::METRICS;
use crate::rows::{Key, Row, Rows};

const BODY_BYTES_MAX: usize = 64 << 10;
const REQUEST_ID: &str = "x-request-id";

type Shared = Arc<Controller>;
type Routes = OpenApiRouter<Shared>;
type Reply<T> = Result<Json<T>, Refusal>;

/// An error on its way to becoming a reply.
pub struct Refusal(Error);

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl Refusal {
    /// Counts and logs a failure that is the cluster's.
    fn into_failure(self) -> Failure {
        if matches!(
            self.0.kind(),
            ErrorKind::Unavailable | ErrorKind::Damaged | ErrorKind::Internal
        ) {
            METRICS.requests_failed.inc();
            tracing::warn!(error = %self.0, "a request failed");
        }
        self.0.into()
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let failure = self.into_failure();
        let status = StatusCode::from_u16(failure.status()).expect("a status of HTTP");
        // Or a token that was revoked could keep its connections by asking on.
        let hang_up = failure.code == ErrorKind::Denied;
        (status, hang_up.then_some([(CONNECTION, "close")]), Json(failure)).into_response()
    }
}

/// The schemas that no handler names.
#[derive(utoipa::OpenApi)]
#[openapi(components(schemas(Failure, silt_api::At, silt_api::Confirmed)))]
struct Schemas;

pub fn router(controller: Shared) -> Router {
    let (api, mut document) = OpenApiRouter::with_openapi(<Schemas as utoipa::OpenApi>::openapi())
        .merge(nodes::routes())
        .merge(upgrade::routes())
        .merge(catalog::routes())
        .merge(held_logs::routes())
        .merge(tokens::routes())
        .merge(tenants::routes())
        .merge(branches::routes())
        .merge(replace::routes())
        .merge(deleted::routes())
        .merge(audit::routes())
        .merge(authority::routes())
        .merge(computes::routes())
        .merge(storage::routes())
        .merge(rescue::routes())
        .merge(transfers::routes())
        .split_for_parts();
    openapi::complete(&mut document);
    let known = parameters::Known::of(&document);
    let document = Json(document);
    let wrong_method = async || {
        let refusal = Refusal(Error::invalid("this path does not take that method"));
        (StatusCode::METHOD_NOT_ALLOWED, refusal)
    };
    let confirm = middleware::from_fn_with_state(controller.clone(), confirmation::confirm_changes);
    api.route_layer(confirm)
        .route_layer(middleware::from_fn_with_state(known, parameters::refuse_unknown))
        .route_layer(middleware::from_fn(count_waits))
        .route("/openapi.json", get(async move || document))
        .route("/health", get(health))
        .merge(console::routes())
        .fallback(async || Refusal(Error::not_found("there is no such path; see /openapi.json")))
        .method_not_allowed_fallback(wrong_method)
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .layer(middleware::from_fn(observe))
        .layer(middleware::from_fn_with_state(controller.open_requests.clone(), drain::count))
        .with_state(controller)
}

/// Tells a client whose request is slow whether to wait or to ask another controller.
async fn health(State(controller): State<Shared>) -> StatusCode {
    if controller.is_fit() { StatusCode::NO_CONTENT } else { StatusCode::SERVICE_UNAVAILABLE }
}

/// Gives each request an id, which its reply and its log lines carry.
async fn observe(request: Request, next: Next) -> Response {
    let (began, id) = (Instant::now(), format!("{:016x}", rand::random::<u64>()));
    let span =
        tracing::info_span!("request", id, method = %request.method(), path = request.uri().path());
    let mut response = next.run(request).instrument(span).await;
    response.headers_mut().insert(REQUEST_ID, id.parse().expect("digits"));
    METRICS.request_seconds.observe(began.elapsed().as_secs_f64());
    response
}

/// Clients choose the method, so only the API's own become labels.
async fn count_waits(path: MatchedPath, request: Request, next: Next) -> Response {
    let known = ["GET", "POST", "PATCH", "DELETE"].into_iter().find(|it| request.method() == it);
    let name = format!("{}:{}", known.unwrap_or("other"), path.as_str());
    waits::operation(&name, next.run(request)).await
}

/// One page of a table whose keys end in a name. `show` may leave rows out.
async fn list<R: Row, T>(
    rows: &Rows,
    query: &ListQuery,
    key: impl Fn(&str) -> Key<R>,
    name: impl Fn(&R) -> String,
    show: impl Fn(R) -> Option<T>,
) -> Reply<List<T>> {
    let limit = query.limit();
    let prefix = key(query.prefix.as_deref().unwrap_or_default());
    let mut page = rows.page(&prefix, query.after.as_deref().map(key).as_ref(), limit + 1).await?;
    let next = (page.len() > limit).then(|| name(&page[limit - 1]));
    page.truncate(limit);
    Ok(Json(List { items: page.into_iter().filter_map(show).collect(), next }))
}

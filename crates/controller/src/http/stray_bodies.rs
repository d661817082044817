//! Refuses fields that are sent to a change which takes none. They were meant for another operation.

use std::collections::HashSet;
use std::sync::Arc;

use axum::extract::{FromRequest, MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use serde::Deserialize;
use utoipa::openapi::OpenApi;

use super::Refusal;
use super::extract::Body;

type Operations = Arc<HashSet<(Method, String)>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoFields {}

/// The changes for which `document` describes no body.
pub fn changes_without_body(document: &OpenApi) -> Operations {
    let changes = document.paths.paths.iter().flat_map(|(path, item)| {
        [(Method::POST, &item.post), (Method::DELETE, &item.delete)].map(|(method, operation)| {
            operation.as_ref()?.request_body.is_none().then(|| (method, path.clone()))
        })
    });
    Arc::new(changes.flatten().collect())
}

pub async fn refuse(
    State(without_body): State<Operations>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    if without_body.contains(&(request.method().clone(), path.as_str().to_owned())) {
        let (head, body) = request.into_parts();
        Body::<NoFields>::from_request(Request::from_parts(head.clone(), body), &()).await?;
        request = Request::from_parts(head, Default::default());
    }
    Ok(next.run(request).await)
}

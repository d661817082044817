//! Refuses a query parameter that the OpenAPI document does not give to its operation. Without a
//! misspelt one, a request can mean far more than was asked.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use silt_base::Error;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use super::Refusal;

/// The names of each operation's query parameters.
pub struct Known(HashMap<(Method, String), Vec<String>>);

impl Known {
    pub fn of(document: &OpenApi) -> Arc<Self> {
        let mut known = HashMap::new();
        for (path, item) in &document.paths.paths {
            let operations = [
                (Method::GET, &item.get),
                (Method::POST, &item.post),
                (Method::PUT, &item.put),
                (Method::PATCH, &item.patch),
                (Method::DELETE, &item.delete),
            ];
            for (method, operation) in operations {
                let Some(operation) = operation else { continue };
                let all = operation.parameters.iter().flatten();
                let names = all.filter_map(|it| match it {
                    RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(it.name.clone()),
                    _ => None,
                });
                known.insert((method, path.clone()), names.collect());
            }
        }
        Arc::new(Self(known))
    }
}

pub async fn refuse_unknown(
    State(known): State<Arc<Known>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let Query(given) =
        Query::<Vec<(String, String)>>::try_from_uri(request.uri()).map_err(Error::invalid)?;
    if let Some(names) = known.0.get(&(request.method().clone(), path.as_str().to_owned()))
        && let Some((unknown, _)) = given.iter().find(|(name, _)| !names.contains(name))
    {
        let names = if names.is_empty() { "none".to_owned() } else { names.join(", ") };
        let complaint = format!("unknown parameter {unknown:?}; this operation takes {names}");
        return Err(Error::invalid(complaint).into());
    }
    Ok(next.run(request).await)
}

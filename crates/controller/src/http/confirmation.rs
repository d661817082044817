//! Holds back an answer that tells of a change until no older copy of the catalog can pass for current.
//!
//! Every answer waits, unless its handler returns it as [`Live`], as [`Data`] or as [`Gated`].

use std::collections::BTreeSet;

use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::{StreamExt, stream};
use silt_api::{Confirmed, EARLY_ANSWER, SHOW_UNCONFIRMED};
use silt_base::{Error, Result};

use super::{Refusal, Shared};
use crate::rows::{Decision, Read};

/// An answer that waits for nothing. It is for operations that act on running nodes, measure, or show
/// how the nodes are doing. An old catalog undoes nothing that they promise, and some must work
/// while object storage is down.
pub struct Live<T>(pub T);

/// The answer to a read that leads to a branch's data. It shows no settings, so it waits for no
/// change of those.
pub struct Data<T>(pub T);

/// The answer about a new fork. Its sessions wait for the confirmation by themselves, so a client
/// may ask to have this first, and the confirmation as a second line.
pub struct Gated<T> {
    pub answer: T,
    pub may_be_early: bool,
}

pub type LiveReply<T> = Result<Live<Json<T>>, Live<Refusal>>;
pub type DataReply<T> = Result<Data<Json<T>>, Data<Refusal>>;

/// What must be confirmed before an answer is given. It travels with the response.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Needs {
    #[default]
    Everything,
    /// The same, but afterwards if the client asks for that.
    EverythingInTheEnd,
    AllButSettings,
    Nothing,
}

impl<T: IntoResponse> IntoResponse for Live<T> {
    fn into_response(self) -> Response {
        (Extension(Needs::Nothing), self.0).into_response()
    }
}

impl<T: IntoResponse> IntoResponse for Data<T> {
    fn into_response(self) -> Response {
        (Extension(Needs::AllButSettings), self.0).into_response()
    }
}

impl<T: IntoResponse> IntoResponse for Gated<T> {
    fn into_response(self) -> Response {
        let needs = if self.may_be_early { Needs::EverythingInTheEnd } else { Needs::Everything };
        (Extension(needs), self.answer).into_response()
    }
}

impl From<Error> for Live<Refusal> {
    fn from(error: Error) -> Self {
        Self(error.into())
    }
}

impl From<Error> for Data<Refusal> {
    fn from(error: Error) -> Self {
        Self(error.into())
    }
}

/// A change waits even if it wrote nothing. That may be a repeat, and the controller that made the
/// change may have died before this step. A repeat without a key learns the outcome from a refusal.
pub async fn confirm_changes(
    State(controller): State<Shared>,
    request: Request,
    next: Next,
) -> Response {
    let is_read = request.method().is_safe();
    let takes_unconfirmed = request.headers().get(SHOW_UNCONFIRMED).is_some_and(|it| it == "true");
    let takes_two_lines = accepts_early_answer(request.headers());
    let ((response, reads), decision) = Decision::of(Read::all_of(next.run(request))).await;
    let status = response.status();
    let needs: Needs = response.extensions().get().copied().unwrap_or_default();
    let tells_outcome =
        status.is_success() || matches!(status, StatusCode::NOT_FOUND | StatusCode::CONFLICT);
    if needs == Needs::Nothing || !tells_outcome || is_read && takes_unconfirmed {
        return response;
    }
    let decision = decision.filter(|_| status.is_success());
    if needs == Needs::EverythingInTheEnd && takes_two_lines {
        return followed_by(response, async move { confirm_change(&controller, decision).await });
    }
    let outcome = match is_read {
        true => confirm_shown(&controller, &reads, needs != Needs::AllButSettings).await,
        false => confirm_change(&controller, decision).await,
    };
    outcome.map_or_else(|error| Refusal(error).into_response(), |()| response)
}

fn accepts_early_answer(headers: &HeaderMap) -> bool {
    let lists = headers.get_all(ACCEPT).iter().filter_map(|it| it.to_str().ok());
    lists.flat_map(|it| it.split(',')).any(|it| it.trim().eq_ignore_ascii_case(EARLY_ANSWER))
}

/// Sends the body of `response` at once, as one line, and then the outcome of `confirm`.
fn followed_by(
    response: Response,
    confirm: impl Future<Output = Result<()>> + Send + 'static,
) -> Response {
    let line = |json: &[u8]| Bytes::from([json, b"\n"].concat());
    let first = async move {
        axum::body::to_bytes(response.into_body(), usize::MAX).await.map(|json| line(&json))
    };
    let second = async move {
        let failure = confirm.await.err().map(|error| Refusal(error).into_failure());
        let json = serde_json::to_vec(&Confirmed { confirmed: failure.is_none(), failure });
        json.map(|json| line(&json)).map_err(axum::Error::new)
    };
    let lines = stream::once(first).chain(stream::once(second));
    ([(CONTENT_TYPE, EARLY_ANSWER)], Body::from_stream(lines)).into_response()
}

async fn confirm_change(controller: &Shared, decision: Option<Decision>) -> Result<()> {
    controller.bootstrap.rollback_guard.confirm_through(decision).await.map_err(|error| {
        error.context("the request may have taken effect, but cannot be confirmed yet")
    })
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::Ordering::SeqCst;

    use axum::body::Body;
    use axum::routing::post;
    use axum::{Router, middleware};
    use tower::ServiceExt;

    use super::*;
    use crate::tests::faulty_store::FaultyStore;
    use crate::tests::fixture::Fixture;

    #[tokio::test]
    async fn an_answer_is_confirmed_unless_its_handler_says_otherwise_whatever_its_path() {
        let store = Arc::new(FaultyStore::default());
        let fixture = Fixture::with_objects(store.clone()).await;
        let controller = Arc::new(fixture.another_controller());
        controller.bootstrap.check_catalog().await.unwrap();
        let refuse = async || -> LiveReply<()> { Err(Error::not_found("no such thing").into()) };
        let router = Router::new()
            .route("/replica/start", post(async || Json(())))
            .route("/live", post(async || Live(Json(()))))
            .route("/live-refusal", post(refuse))
            .route_layer(middleware::from_fn_with_state(controller, confirm_changes));
        store.is_full.store(true, SeqCst);
        for (path, status) in [("/replica/start", 503), ("/live", 200), ("/live-refusal", 404)] {
            let request = Request::post(path).body(Body::empty()).unwrap();
            assert_eq!(router.clone().oneshot(request).await.unwrap().status(), status, "{path}");
        }
    }
}

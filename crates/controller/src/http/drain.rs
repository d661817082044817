//! Tells when a draining controller has answered its long requests, such as imports and exports.
//!
//! It refuses none meanwhile, since a client may know no other controller. A short request that the
//! stop cuts off is repeated under its idempotency key.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

/// Longer than a fork or a wake takes on an overloaded cluster, where one of those is always open.
const SHORT: Duration = Duration::from_secs(30);

/// The requests that are being answered, and that no drain waits for yet.
#[derive(Clone, Default)]
pub struct OpenRequests(Arc<Mutex<TaskTracker>>);

impl OpenRequests {
    /// Waits for the requests that are open now, and for any that have grown old meanwhile.
    pub async fn until_none_is_old(&self) {
        loop {
            let (open, began) = (std::mem::take(&mut *self.0.lock()), Instant::now());
            open.close();
            open.wait().await;
            if began.elapsed() < SHORT {
                return;
            }
        }
    }
}

pub async fn count(State(open): State<OpenRequests>, request: Request, next: Next) -> Response {
    let counted = open.0.lock().token();
    next.run(request).await.map(|body| match body.size_hint().exact() {
        Some(_) => body,
        // A download is open until its last byte.
        None => Body::from_stream(body.into_data_stream().inspect(move |_| _ = &counted)),
    })
}

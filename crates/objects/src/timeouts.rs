//! Gives up on a store that is silent, but not on a link that is slow.
//!
//! The client's `timeout` is the longest silence: before an answer, and within its body. How much of
//! a large put has left cannot be seen, so those get more time after one has run out of it. A put that
//! waits long may as well be lost, so now and then a copy of it gets one timeout.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use tokio::time::{Instant, sleep, timeout};

const LARGE_BYTES_MIN: usize = 256 << 10;
const LAYER_BYTES: f64 = (16 << 20) as f64;
const PATIENCE_GROWTH: u32 = 2;
/// By default, enough for a layer at 35 kB a second.
const PATIENCE_MAX: u32 = 16;
/// So copies take an eighth of a slow link.
const SILENCES_BETWEEN_COPIES: u32 = 3;
/// The answer to a copy of a conditional put that has landed.
const PRECONDITION_FAILED: u16 = 412;

/// Wraps the clients of another connector.
#[derive(Debug)]
pub(crate) struct Connector<C>(pub C);

impl<C: HttpConnector> HttpConnector for Connector<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let silence = options.get_config_value(&ClientConfigKey::Timeout).unwrap_or_default();
        let silence = humantime::parse_duration(&silence).map_err(crate::failure)?;
        let unlimited = options.clone().with_timeout_disabled();
        Ok(HttpClient::new(Client {
            for_large: self.0.connect(&unlimited)?,
            for_small: self.0.connect(&unlimited.with_read_timeout(silence))?,
            silence,
            patience: AtomicU32::new(1),
        }))
    }
}

#[derive(Debug)]
struct Client {
    for_small: HttpClient,
    for_large: HttpClient,
    silence: Duration,
    /// How many times `silence` a large request may take.
    patience: AtomicU32,
}

impl Client {
    async fn exchange(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = self.for_large.execute(request).await?.into_parts();
        Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
    }

    /// Returns once the object is stored. A copy that fails must not end the put that is under way.
    async fn send_copies(&self, request: HttpRequest) -> HttpResponse {
        loop {
            sleep(self.silence.saturating_mul(SILENCES_BETWEEN_COPIES)).await;
            if let Ok(Ok(answer)) = timeout(self.silence, self.exchange(request.clone())).await
                && (answer.status().is_success() || answer.status() == PRECONDITION_FAILED)
            {
                return answer;
            }
        }
    }
}

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let length = request.body().content_length();
        if length < LARGE_BYTES_MIN {
            return self.for_small.execute(request).await;
        }
        let (started, patience) = (Instant::now(), self.patience.load(Relaxed));
        let allowed = self.silence.saturating_mul(patience);
        let outcome = tokio::select! {
            outcome = timeout(allowed, self.exchange(request.clone())) => outcome,
            answer = self.send_copies(request) => return Ok(answer),
        };
        let for_a_layer = started.elapsed().mul_f64(LAYER_BYTES / length as f64);
        if outcome.is_err() {
            self.patience.fetch_max(PATIENCE_MAX.min(patience * PATIENCE_GROWTH), Relaxed);
        } else if matches!(outcome, Ok(Ok(_))) && for_a_layer < allowed / (4 * PATIENCE_GROWTH) {
            self.patience.store(patience.div_ceil(2), Relaxed);
        }
        outcome.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }
}

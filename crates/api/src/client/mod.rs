//! Sends requests to whichever controller answers, and repeats those that may be repeated.

mod calls;
mod controllers;
mod early_forks;
mod transfer;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use reqwest::{Certificate, Method, RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;
use silt_base::{Context, Error, Result};

use self::controllers::Controllers;
pub use self::early_forks::Confirmation;
pub use self::transfer::Download;
use crate::{Failure, IDEMPOTENCY_KEY, SHOW_UNCONFIRMED};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Shorter than a controller keeps an idle connection, so that none closes under a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// Longer than a controller takes to give up on any request but the long-running ones.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(45);
/// For work that grows with the data, such as an upload or a scrub.
const LONG_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// Where the controllers are, and how to be let in.
#[derive(Clone)]
pub struct ClientOptions {
    /// One URL for each controller, such as `http://127.0.0.1:7400`.
    pub urls: Vec<String>,
    pub token: Option<String>,
    /// A PEM file with the authority that signed the controllers' certificates.
    pub ca_file: Option<PathBuf>,
    /// How long to go on repeating a request that fails with a retryable error.
    pub retry_for: Duration,
}

impl ClientOptions {
    /// `urls` is separated by commas, as in `SILT_URL`.
    pub fn new(urls: &str) -> Self {
        let urls = urls.split(',').map(|url| url.trim().to_owned()).collect();
        Self { urls, token: None, ca_file: None, retry_for: Duration::from_secs(10) }
    }
}

/// A client of the HTTP API. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    controllers: Arc<Controllers>,
    token: Option<Arc<str>>,
    retry_for: Duration,
    /// Whether `retry_for` counts from the first failure, and not from the first attempt.
    is_slow_by_right: bool,
    shows_unconfirmed: bool,
}

impl Client {
    pub fn new(options: ClientOptions) -> Result<Self> {
        let urls: Vec<Url> =
            options.urls.iter().map(|url| parse_url(url)).collect::<Result<_>>()?;
        let mut http = reqwest::Client::builder()
            .no_proxy()
            .pool_idle_timeout(IDLE_TIMEOUT)
            .connect_timeout(CONNECT_TIMEOUT);
        if let Some(path) = &options.ca_file {
            let pem = std::fs::read(path).context(format_args!("read {}", path.display()))?;
            let authorities =
                Certificate::from_pem_bundle(silt_base::pem::normalize(&pem).as_bytes());
            http = http.tls_certs_only(authorities.map_err(Error::invalid)?);
        } else if urls.iter().all(|url| url.scheme() == "http") {
            // Loading the system's authorities takes longer than a fork.
            http = http.tls_certs_only([]);
        }
        Ok(Self {
            http: http.build().map_err(Error::invalid)?,
            controllers: Arc::new(Controllers::new(urls)?),
            token: options.token.map(Arc::from),
            retry_for: options.retry_for,
            is_slow_by_right: false,
            shows_unconfirmed: false,
        })
    }

    /// The same client with another patience. Zero tries each controller once.
    pub fn retrying_for(&self, retry_for: Duration) -> Self {
        Self { retry_for, ..self.clone() }
    }

    /// For a request that can rightly outlast `retry_for`, and so would never be repeated.
    fn for_slow_work(&self) -> Self {
        Self { is_slow_by_right: true, ..self.clone() }
    }

    /// The same client with other credentials.
    pub fn with_token(&self, token: Option<&str>) -> Self {
        Self { token: token.map(Arc::from), ..self.clone() }
    }

    /// The same client, whose reads do not wait until what they show is confirmed.
    pub fn showing_unconfirmed(&self) -> Self {
        Self { shows_unconfirmed: true, ..self.clone() }
    }

    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        fill: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T> {
        let attempt = |request: RequestBuilder| read_reply(fill(request.timeout(ATTEMPT_TIMEOUT)));
        self.ask_controllers(method, path, attempt).await
    }

    /// Makes an `attempt` with each controller in turn, until the outcome is not that one's own.
    async fn ask_controllers<T, F: Future<Output = Result<T>>>(
        &self,
        method: Method,
        path: &[&str],
        attempt: impl FnMut(RequestBuilder) -> F,
    ) -> Result<T> {
        let key = (method != Method::GET).then(new_key);
        self.ask_with_key(method, path, key.as_deref(), attempt).await
    }

    /// The same with a given idempotency key.
    async fn ask_with_key<T, F: Future<Output = Result<T>>>(
        &self,
        method: Method,
        path: &[&str],
        key: Option<&str>,
        mut attempt: impl FnMut(RequestBuilder) -> F,
    ) -> Result<T> {
        let mut began = (!self.is_slow_by_right).then(Instant::now);
        let mut pause = PAUSE_MIN;
        let subject = match path {
            ["tenants", subject, ..] | ["imports", _, "pieces" | "stash", subject] => {
                Some(*subject)
            }
            _ => None,
        };
        loop {
            let (order, mut failures) = (self.controllers.order(subject), Vec::new());
            for (place, &index) in order.iter().enumerate() {
                let mut request = self.request(index, method.clone(), path);
                if let Some(key) = key {
                    request = request.header(IDEMPOTENCY_KEY, key);
                }
                let outcome = tokio::select! {
                    biased;
                    outcome = attempt(request) => outcome,
                    error = self.controllers.until_outdone(&self.http, index, &order[place + 1..]) => Err(error),
                };
                match outcome {
                    Err(error) if error.may_be_local() => failures.push(error),
                    outcome => {
                        self.controllers.note_answer(index, &order[..place]);
                        return outcome;
                    }
                }
            }
            // A controller with old secrets refuses a good token, so a refusal is final only if
            // they all refuse.
            let is_final = !failures.iter().any(Error::is_retryable);
            let began = began.get_or_insert_with(Instant::now);
            if is_final || began.elapsed() + pause > self.retry_for {
                let refusal = failures.iter().position(|error| !error.is_retryable());
                return Err(failures.swap_remove(refusal.unwrap_or(order.len() - 1)));
            }
            tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = PAUSE_MAX.min(pause * 2);
        }
    }

    fn request(&self, controller: usize, method: Method, path: &[&str]) -> RequestBuilder {
        let url = self.controllers.url(controller, &[&["v1"], path].concat());
        let mut request = self.http.request(method, url);
        if self.shows_unconfirmed {
            request = request.header(SHOW_UNCONFIRMED, "true");
        }
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }
}

fn new_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

fn parse_url(text: &str) -> Result<Url> {
    Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https")).ok_or_else(|| {
        Error::invalid(format_args!("{text:?} is not a URL like http://127.0.0.1:7400"))
    })
}

async fn read_reply<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    parse(&send(request).await?.bytes().await.map_err(unreachable)?)
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body)
        .map_err(|error| Error::internal(format_args!("the controller's reply is odd: {error}")))
}

/// Sends one request, and turns a reply that is not a success into its error.
async fn send(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await.map_err(unreachable)?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    Err(match response.json::<Failure>().await {
        Ok(failure) => failure.into(),
        Err(_) if status.is_server_error() => Error::unavailable(status),
        // Not the request's fault, so the other URLs are asked.
        Err(_) => Error::internal(format_args!("{status}: is this URL a Silt controller?")),
    })
}

fn unreachable(error: reqwest::Error) -> Error {
    let address = error.url().map_or("", Url::authority);
    let mut cause: &dyn std::error::Error = &error;
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    Error::unavailable(format_args!("cannot reach the controller at {address}: {cause}"))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;
    use crate::{CreateTenant, CreateToken};

    const RETRY_FOR: Duration = Duration::from_secs(1);

    /// Its controller fails late with a retryable error, and then refuses for good.
    fn client_of_a_slow_controller() -> Client {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let options = ClientOptions::new(&format!("http://{}", listener.local_addr().unwrap()));
        std::thread::spawn(move || {
            for (delay, status) in [(RETRY_FOR, 503), (Duration::ZERO, 418)] {
                let (mut socket, _) = listener.accept().unwrap();
                socket.read_exact(&mut [0]).unwrap();
                std::thread::sleep(delay);
                write!(socket, "HTTP/1.1 {status} \r\nconnection: close\r\n").unwrap();
                write!(socket, "content-length: 0\r\n\r\n").unwrap();
                socket.read_to_end(&mut Vec::new()).ok();
            }
        });
        Client::new(options).unwrap().retrying_for(RETRY_FOR)
    }

    #[tokio::test]
    async fn slow_work_is_repeated_although_its_first_attempt_outlasts_the_patience() {
        let [one, two, three] = [(); 3].map(|()| client_of_a_slow_controller());
        let token = CreateToken { from: Some("masked".into()), ..Default::default() };
        let tenant = CreateTenant::named("shop");
        let (token, tenant, read) = tokio::join!(
            one.create_token(&token),
            two.create_tenant(&tenant),
            three.tenant("shop")
        );
        for repeated in [token.map(drop), tenant.map(drop)] {
            assert!(repeated.unwrap_err().to_string().contains("418"));
        }
        assert!(read.map(drop).unwrap_err().to_string().contains("503"));
    }
}

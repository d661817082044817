//! Serves HTTP on a node's further ports, with the node's TLS and with limits on strangers.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Request};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{HttpService, Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use silt_base::{Error, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

use crate::security::{Lobby, Stranger};
use crate::transport::keep_alive;
use crate::{Node, Principal, Token, accept_patiently};

/// More than the lobby holds, so that strangers cannot take them all.
const CONNECTIONS_MAX: usize = 8192;
const TLS_TIMEOUT: Duration = Duration::from_secs(5);
/// Also how long an idle connection is kept.
const HEADER_TIMEOUT: Duration = Duration::from_secs(20);
const BUFFER_BYTES_MAX: usize = 64 << 10;

/// Answers requests until the node stops.
pub async fn serve(node: Node, listener: TcpListener, router: Router) {
    let (connections, mut lobby) = (Arc::new(Semaphore::new(CONNECTIONS_MAX)), Lobby::default());
    let accept = async {
        while let Ok(slot) = connections.clone().acquire_owned().await {
            let socket = accept_patiently(&listener).await;
            let connection = admit(node.clone(), socket, router.clone(), lobby.enter().await);
            tokio::spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!(%error, "an HTTP connection failed");
                }
                drop(slot);
            });
        }
    };
    node.stopping().run_until_cancelled(accept).await;
}

/// A connection stays a stranger until one of its requests has carried a token of this cluster.
async fn admit(node: Node, socket: TcpStream, router: Router, stranger: Stranger) -> Result<()> {
    let (known, service) = (CancellationToken::new(), TowerToHyperService::new(router));
    let service = service_fn(|request: Request<Incoming>| {
        if !known.is_cancelled() && bearer(&node, request.headers()).is_ok() {
            known.cancel();
        }
        service.call(request)
    });
    let mut answering = pin!(answer(&node, socket, service));
    match stranger.during(known.run_until_cancelled(&mut answering)).await? {
        Some(ended) => ended,
        None => answering.await,
    }
}

async fn answer(
    node: &Node,
    socket: TcpStream,
    service: impl HttpService<Incoming, ResBody = Body, Error = Infallible>,
) -> Result<()> {
    keep_alive(&socket)?;
    let stream = match node.tls() {
        None => Either::Left(socket),
        Some(tls) => {
            let secured = tokio::time::timeout(TLS_TIMEOUT, tls.accept(socket)).await;
            Either::Right(secured.map_err(Error::unavailable)??)
        }
    };
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(Error::unavailable)
}

/// Who the request's bearer token was made for. Whether it is revoked is for the caller to check.
pub fn bearer(node: &Node, headers: &HeaderMap) -> Result<Principal> {
    let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = header.and_then(|value| value.strip_prefix("Bearer ")).unwrap_or_default();
    node.secrets().verify(&Token::from_text(token))
}

//! Serves HTTP on a node's further ports, with the node's TLS and with limits on strangers.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use silt_base::{Error, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio_util::either::Either;

use crate::transport::keep_alive;
use crate::{Node, Principal, Token, accept_patiently};

const CONNECTIONS_MAX: usize = 8192;
const TLS_TIMEOUT: Duration = Duration::from_secs(5);
/// Also how long an idle connection is kept.
const HEADER_TIMEOUT: Duration = Duration::from_secs(20);
const BUFFER_BYTES_MAX: usize = 64 << 10;

/// Answers requests until the node stops.
pub async fn serve(node: Node, listener: TcpListener, router: Router) {
    let connections = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    let accept = async {
        while let Ok(slot) = connections.clone().acquire_owned().await {
            let connection =
                answer(node.clone(), accept_patiently(&listener).await, router.clone());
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

async fn answer(node: Node, socket: TcpStream, router: Router) -> Result<()> {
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
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await
        .map_err(Error::unavailable)
}

/// Who the request's bearer token was made for. Whether it is revoked is for the caller to check.
pub fn bearer(node: &Node, headers: &HeaderMap) -> Result<Principal> {
    let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = header.and_then(|value| value.strip_prefix("Bearer ")).unwrap_or_default();
    node.secrets().verify(&Token::from_text(token))
}

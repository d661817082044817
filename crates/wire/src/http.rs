//! Serves HTTP on a node's further ports, with TLS and with limits on strangers.

use std::convert::Infallible;
use std::net::SocketAddr;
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
use parking_lot::Mutex;
use silt_base::{Error, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

use crate::security::{HandshakeQueue, PublicTls, Stranger};
use crate::transport::keep_alive;
use crate::{Node, Principal, Token, accept_patiently};

const TLS_TIMEOUT: Duration = Duration::from_secs(5);
/// Also how long an idle connection is kept.
const HEADER_TIMEOUT: Duration = Duration::from_secs(20);
const BUFFER_BYTES_MAX: usize = 64 << 10;

/// The connection that a request came on, as an extension of the request.
///
/// It stays in the [`HandshakeQueue`], which bounds such connections and turns out the oldest, until a
/// handler has found its credentials good and has given it a place of another kind.
#[derive(Clone)]
pub struct Connection {
    pub peer: SocketAddr,
    admitted: CancellationToken,
    place: Arc<Mutex<Option<Box<dyn Send>>>>,
}

impl Connection {
    /// Takes the connection out of the handshake queue, and keeps what `take_place` gives until it closes.
    /// Does nothing if it has a place already. Returns whether it has one now.
    pub fn admit<Place: Send + 'static>(&self, take_place: impl FnOnce() -> Option<Place>) -> bool {
        let mut place = self.place.lock();
        if place.is_none() {
            *place = take_place().map(|place| Box::new(place) as _);
        }
        place.as_ref().inspect(|_| self.admitted.cancel()).is_some()
    }
}

/// Answers requests until the node stops.
pub async fn serve(node: Node, listener: TcpListener, tls: PublicTls, router: Router) {
    let mut handshakes = HandshakeQueue::default();
    let accept = async {
        loop {
            let socket = accept_patiently(&listener).await;
            let connection = admit(tls.clone(), socket, router.clone(), handshakes.enter().await);
            tokio::spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!(%error, "an HTTP connection failed");
                }
            });
        }
    };
    node.stopping().run_until_cancelled(accept).await;
}

async fn admit(
    tls: PublicTls,
    socket: TcpStream,
    router: Router,
    stranger: Stranger,
) -> Result<()> {
    let (peer, admitted) = (socket.peer_addr()?, CancellationToken::new());
    let connection = Connection { peer, admitted: admitted.clone(), place: Arc::default() };
    let service = TowerToHyperService::new(router);
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(connection.clone());
        service.call(request)
    });
    let mut answering = pin!(answer(&tls, socket, service));
    match stranger.during(admitted.run_until_cancelled(&mut answering)).await? {
        Some(ended) => ended,
        None => answering.await,
    }
}

async fn answer(
    tls: &PublicTls,
    socket: TcpStream,
    service: impl HttpService<Incoming, ResBody = Body, Error = Infallible>,
) -> Result<()> {
    keep_alive(&socket)?;
    let stream = match tls.current() {
        None => Either::Left(socket),
        Some(identity) => {
            let secured =
                tokio::time::timeout(TLS_TIMEOUT, identity.acceptor().accept(socket)).await;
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
    node.secrets().verify(&bearer_token(headers))
}

/// Unchecked, and empty if there is none.
pub fn bearer_token(headers: &HeaderMap) -> Token {
    let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = header.and_then(|value| value.strip_prefix("Bearer ")).unwrap_or_default();
    Token::from_text(token)
}

//! An S3 server for tests. Each bucket is a folder of one directory, and each object a file.
//!
//! Fault tests can trust it in the two ways that Silt trusts S3: an acknowledged put survives a
//! power loss, and of several conditional creations of one key exactly one succeeds. It speaks plain
//! HTTP, and has only the calls that Silt makes. `/metrics` counts them, for benchmarks, and
//! `/health` answers `s3`, as late as any request.

mod buckets;
mod latency;
mod meter;
mod quirks;

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;

use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Request, Response, body::Incoming};
use hyper_util::rt::TokioIo;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use tokio::net::TcpListener;

use buckets::Buckets;
pub use latency::Latency;
use meter::Meter;
pub use quirks::QuirkyStore;

/// Both the access key and the secret key.
pub const KEY: &str = "silt-test";

/// The variables that aim a node at the server that listens at `url`.
pub fn client_settings(url: &str) -> [(&'static str, &str); 4] {
    [
        ("AWS_ENDPOINT", url),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", KEY),
        ("AWS_SECRET_ACCESS_KEY", KEY),
    ]
}

pub async fn serve(listener: TcpListener, root: &Path) -> io::Result<Infallible> {
    serve_with_latency(listener, root, Latency::default()).await
}

pub async fn serve_with_latency(
    listener: TcpListener,
    root: &Path,
    latency: Latency,
) -> io::Result<Infallible> {
    let mut builder = S3ServiceBuilder::new(Buckets::open(root)?);
    builder.set_auth(SimpleAuth::from_single(KEY, KEY));
    let (s3, meter) = (builder.build(), Arc::new(Meter::default()));
    let service = service_fn(move |request: Request<Incoming>| {
        let (s3, meter) = (s3.clone(), Arc::clone(&meter));
        async move {
            if request.uri().path() == "/metrics" {
                return Ok(Response::new(meter.render().into()));
            }
            let latency = latency.draw(&mut rand::rng());
            if !latency.is_zero() {
                tokio::time::sleep(latency).await;
            }
            if request.uri().path() == "/health" {
                return Ok(Response::new(String::from("s3").into()));
            }
            let method = request.method().clone();
            Service::call(&s3, request).await.inspect(|reply| meter.count(&method, reply.headers()))
        }
    });
    loop {
        let (socket, _) = listener.accept().await?;
        // A client that has hung up already is no reason to stop.
        let _ = socket.set_nodelay(true);
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service.clone()));
    }
}

//! An S3 server for tests. Each bucket is a folder of one directory, and each object a file.
//!
//! Fault tests can trust it in the two ways that Silt trusts S3: an acknowledged put survives a
//! power loss, and of several conditional creations of one key exactly one succeeds. It speaks plain
//! HTTP, and has only the calls that Silt makes.

mod buckets;

use std::convert::Infallible;
use std::io;
use std::path::Path;

use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use tokio::net::TcpListener;

use buckets::Buckets;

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
    let mut builder = S3ServiceBuilder::new(Buckets::open(root)?);
    builder.set_auth(SimpleAuth::from_single(KEY, KEY));
    let service = builder.build();
    loop {
        let (socket, _) = listener.accept().await?;
        // A client that has hung up already is no reason to stop.
        let _ = socket.set_nodelay(true);
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service.clone()));
    }
}

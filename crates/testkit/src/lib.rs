//! What end-to-end tests share: a real cluster, driven through the `silt` binary and the HTTP API,
//! and real Postgres clients.
//!
//! Everything here panics on failure, unless its name starts with `try_`.

mod cluster;
mod credentials;
mod etcd;
mod files;
mod pause;
mod program;
mod s3;
mod session;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub use cluster::{Builder, Cluster};
pub use credentials::Credentials;
pub use etcd::Etcd;
pub use files::{bytes_under, files_under};
pub use program::{
    Outcome, postgres_binaries, postgres_program, run, send_signal, try_send_signal,
};
pub use rustix::process::Signal;
pub use s3::S3;
pub use session::Session;

/// Far longer than anything should take, since no test asserts a speed.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// A file of this repository.
pub fn repository_file(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// On a loopback address of its own, no other test can take a stopped server's port.
fn own_loopback() -> Ipv4Addr {
    let [first, second, third] = [(); 3].map(|()| rand::random_range(1..255));
    Ipv4Addr::new(127, first, second, third)
}

/// Polls `check` until it gives a value.
pub async fn eventually<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = check().await {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Polls `holds` until it does.
pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    eventually(what, async || holds().await.then_some(())).await
}

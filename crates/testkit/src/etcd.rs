//! A one-member etcd that lives as long as one test.

use std::net::TcpListener;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use crate::own_loopback;

pub struct Etcd {
    dir: TempDir,
    client_url: String,
    peer_url: String,
    process: Option<Child>,
}

impl Etcd {
    /// Returns at once, so clients must be ready to ask again.
    pub fn start() -> Self {
        let mut etcd = Self::stopped();
        etcd.restart();
        etcd
    }

    pub fn stopped() -> Self {
        let dir = TempDir::new().unwrap();
        Self { dir, client_url: unused_url(), peer_url: unused_url(), process: None }
    }

    pub fn url(&self) -> &str {
        &self.client_url
    }

    /// Kills it if it runs, and starts it on the same data.
    pub fn restart(&mut self) {
        self.kill();
        let process = Command::new("etcd")
            .arg("--data-dir")
            .arg(self.dir.path())
            .args(["--listen-client-urls", &self.client_url])
            .args(["--advertise-client-urls", &self.client_url])
            .args(["--listen-peer-urls", &self.peer_url])
            .stderr(Stdio::null())
            .spawn();
        self.process = Some(process.expect("etcd is installed"));
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        self.kill();
    }
}

fn unused_url() -> String {
    let listener = TcpListener::bind((own_loopback(), 0)).unwrap();
    format!("http://{}", listener.local_addr().unwrap())
}

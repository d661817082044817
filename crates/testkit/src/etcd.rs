//! Members of etcd that live as long as one test.

use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use crate::{own_loopback, until};

/// One member.
pub struct Etcd {
    dir: TempDir,
    client_url: String,
    peer_url: String,
    /// The peer URL of every member, which is also its name.
    peers: Vec<String>,
    process: Option<Child>,
}

impl Etcd {
    /// Returns at once, so clients must be ready to ask again.
    pub fn start() -> Self {
        let mut etcd = Self::stopped();
        etcd.restart();
        etcd
    }

    /// Like [`Etcd::start`], for an etcd of several members.
    pub fn start_members<const COUNT: usize>() -> [Self; COUNT] {
        let members = [(); COUNT].map(|()| Self::stopped());
        let peers = members.each_ref().map(|member| member.peer_url.clone());
        members.map(|mut member| {
            member.peers = peers.to_vec();
            member.restart();
            member
        })
    }

    pub fn stopped() -> Self {
        let (dir, [client_url, peer_url]) = (TempDir::new().unwrap(), unused_urls());
        Self { dir, client_url, peers: vec![peer_url.clone()], peer_url, process: None }
    }

    pub async fn until_it_listens(&self) {
        let address = self.client_url.trim_start_matches("http://");
        until("etcd listens", async || TcpStream::connect(address).is_ok()).await;
    }

    /// The file that holds this member's copy of the rows.
    pub fn database_file(&self) -> PathBuf {
        self.dir.path().join("member/snap/db")
    }

    /// The process of a member that is running.
    pub fn pid(&self) -> u32 {
        self.process.as_ref().expect("the member runs").id()
    }

    /// Runs `etcdctl` on this member, and returns what it prints.
    pub fn control(&self, arguments: &[&str]) -> String {
        let output =
            Command::new("etcdctl").args(["--endpoints", self.url()]).args(arguments).output();
        String::from_utf8(output.expect("etcdctl is installed").stdout).unwrap()
    }

    /// Restarts it with a quota that it has used up, so that it serves reads and refuses writes.
    pub fn fill(&mut self) {
        self.restart_with(&["--quota-backend-bytes", "1"]);
    }

    pub fn url(&self) -> &str {
        &self.client_url
    }

    /// Kills it if it runs, and starts it on the same data.
    pub fn restart(&mut self) {
        self.restart_with(&[]);
    }

    fn restart_with(&mut self, arguments: &[&str]) {
        self.kill();
        let peers = Vec::from_iter(self.peers.iter().map(|url| format!("{url}={url}")));
        let process = Command::new("etcd")
            .arg("--data-dir")
            .arg(self.dir.path())
            .args(["--listen-client-urls", &self.client_url])
            .args(["--advertise-client-urls", &self.client_url])
            .args(["--listen-peer-urls", &self.peer_url])
            .args(["--initial-advertise-peer-urls", &self.peer_url])
            .args(["--name", &self.peer_url, "--initial-cluster", &peers.join(",")])
            .args(arguments)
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

/// Both are bound at once, so they differ.
fn unused_urls() -> [String; 2] {
    let listeners = [(); 2].map(|()| TcpListener::bind((own_loopback(), 0)).unwrap());
    listeners.map(|listener| format!("http://{}", listener.local_addr().unwrap()))
}

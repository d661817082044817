//! What users' clients make of a cluster's certificates, or of an operator's own.

mod cancels;
mod certificates;
pub(crate) mod drivers;
mod identity;
mod plain_roles;
mod sessions;

use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use silt_testkit::{Cluster, Outcome, postgres_program, run};
use silt_wire::{Role, Secrets};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::ClientConfig;

const ECDSA: &str = "ec -pkeyopt ec_paramgen_curve:P-256";
const TLS_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];

/// An operator's authority: `root.pem`, and the certificates made under it.
struct Authority(TempDir);

impl Authority {
    async fn new() -> Self {
        let authority = Self(tempfile::tempdir().unwrap());
        let root = "-subj /CN=root -keyout root.key -out root.pem";
        authority.openssl(&format!("req -x509 -nodes -newkey {ECDSA} {root}")).await;
        authority
    }

    async fn openssl(&self, line: &str) {
        let mut openssl = Command::new("openssl");
        run(openssl.args(line.split_whitespace()).current_dir(self.0.path())).await.success();
    }

    fn file(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.file(name)).unwrap()
    }

    /// Writes `NAME.key`, and `NAME.pem` with a certificate for `host` and then its intermediate.
    /// Both have keys of the kind `key`, and `signing` has options for the former's signature.
    async fn issue(&self, name: &str, host: &str, key: &str, signing: &str) {
        let request = format!("req -nodes -newkey {key}");
        self.openssl(&format!(
            "{request} -subj /CN=middle -CA root.pem -CAkey root.key -keyout middle.key -out middle.pem"
        ))
        .await;
        self.openssl(&format!(
            "{request} -subj /CN={name} -addext subjectAltName=IP:{host},DNS:localhost \
             -keyout {name}.key -out request"
        ))
        .await;
        self.openssl(&format!(
            "x509 -req -in request -copy_extensions copy -CA middle.pem -CAkey middle.key \
             {signing} -out leaf.pem"
        ))
        .await;
        let chain = self.read("leaf.pem") + &self.read("middle.pem");
        fs::write(self.file(&format!("{name}.pem")), chain).unwrap();
    }
}

async fn cluster_with_tls(arguments: &str) -> Cluster {
    let cluster = Cluster::builder().arguments("--tls").arguments(arguments).start().await;
    cluster.silt("tenant create shop").await;
    cluster
}

/// The `host:port` at which users reach a node.
fn public_address(cluster: &Cluster, node: &str) -> String {
    let plan = fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let plan: toml::Table = plan.parse().unwrap();
    let nodes = plan["nodes"].as_array().unwrap();
    let node = nodes.iter().find(|it| it["name"].as_str() == Some(node)).unwrap();
    format!("{}:{}", plan["address"].as_str().unwrap(), node["public_port"])
}

/// A connection to `gateway-1` that has just finished its TLS handshake.
async fn connect_to_gateway(cluster: &Cluster) -> TlsStream<TcpStream> {
    let mut socket = TcpStream::connect(public_address(cluster, "gateway-1")).await.unwrap();
    socket.write_all(&TLS_REQUEST).await.unwrap();
    assert_eq!(socket.read_u8().await.unwrap(), b'S');
    shake_hands(cluster, socket, |_| ()).await.unwrap()
}

async fn shake_hands(
    cluster: &Cluster,
    socket: TcpStream,
    adjust: impl FnOnce(&mut ClientConfig),
) -> io::Result<TlsStream<TcpStream>> {
    let secrets = Secrets::load(&cluster.dir().join("secrets"), Role::Gateway).unwrap();
    let mut config = secrets.tls_client().unwrap();
    adjust(Arc::make_mut(&mut config));
    TlsConnector::from(config).connect("gateway.silt".try_into().unwrap(), socket).await
}

async fn psql(url: &str) -> Outcome {
    run(postgres_program("psql").args(["-XAtc", "select 6 * 7", url])).await
}

//! TLS on the ports that users reach, with the operator's certificate if there is one.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::digest;
use parking_lot::Mutex;
use silt_base::{Context, Error, Result};
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::{self, CryptoProvider};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::Acceptor;
use tokio_rustls::server::TlsStream;
use x509_cert::der::Decode;

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);
/// Silt's own tools ask for such a name, and get the certificate of the cluster's authority.
const CLUSTER_DOMAIN: &str = ".silt";

/// A certificate chain with its key.
pub struct Identity {
    pub config: Arc<ServerConfig>,
    end_point: Option<Vec<u8>>,
}

impl Identity {
    /// Both are PEM. The chain begins with the server's own certificate.
    pub fn new(chain: &[u8], key: &[u8]) -> Result<Self> {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(chain).collect();
        let chain = chain.map_err(Error::invalid)?;
        let own = chain.first().ok_or_else(|| Error::invalid("there is no certificate"))?;
        let end_point = end_point_hash(own);
        let key = PrivateKeyDer::from_pem_slice(key).map_err(Error::invalid).context("the key")?;
        let config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .map_err(Error::internal)?
            .with_no_client_auth()
            .with_single_cert(chain, key);
        Ok(Self { config: Arc::new(config.map_err(Error::invalid)?), end_point })
    }
}

pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(crypto::aws_lc_rs::default_provider())
}

/// RFC 5929, section 4.1: the certificate's hash by its signature's own function, but never a
/// weaker one than SHA-256. Signatures such as Ed25519's name none.
fn end_point_hash(certificate: &[u8]) -> Option<Vec<u8>> {
    let signature = x509_cert::Certificate::from_der(certificate).ok()?.signature_algorithm.oid;
    // Each with RSA, and then with ECDSA.
    let function = match signature.to_string().as_str() {
        "1.2.840.113549.1.1.5" | "1.2.840.10045.4.1" => &digest::SHA256,
        "1.2.840.113549.1.1.11" | "1.2.840.10045.4.3.2" => &digest::SHA256,
        "1.2.840.113549.1.1.12" | "1.2.840.10045.4.3.3" => &digest::SHA384,
        "1.2.840.113549.1.1.13" | "1.2.840.10045.4.3.4" => &digest::SHA512,
        _ => return None,
    };
    Some(digest::digest(function, certificate).as_ref().to_vec())
}

/// What a client's TLS handshake has established.
#[derive(Clone, Default)]
pub struct Handshake {
    /// By SNI.
    pub server_name: Option<String>,
    /// The data for SCRAM's channel binding `tls-server-end-point`.
    pub end_point: Option<Vec<u8>>,
}

/// The files of an operator's certificate.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct CertificateOptions {
    /// A PEM certificate chain for a gateway's or the API's users; read again when it changes
    /// [default: one from the cluster's own authority]
    #[arg(long, env = "SILT_PUBLIC_CERTIFICATE", requires = "public_key")]
    pub public_certificate: Option<PathBuf>,
    /// The PEM key of --public-certificate
    #[arg(long, env = "SILT_PUBLIC_KEY", requires = "public_certificate")]
    pub public_key: Option<PathBuf>,
}

impl CertificateOptions {
    fn read(&self) -> Result<Option<[Vec<u8>; 2]>> {
        let read = |path: &PathBuf| std::fs::read(path).context(path.display());
        let both = self.public_certificate.as_ref().zip(self.public_key.as_ref());
        both.map(|(chain, key)| Ok([read(chain)?, read(key)?])).transpose()
    }
}

pub struct PublicTls {
    of_cluster: Arc<Identity>,
    of_operator: Mutex<Option<Arc<Identity>>>,
    files: CertificateOptions,
}

impl PublicTls {
    pub fn new(of_cluster: Identity, files: CertificateOptions) -> Result<Self> {
        let supplied = files.read()?.map(|[chain, key]| Identity::new(&chain, &key));
        let supplied = supplied.transpose().context("--public-certificate")?.map(Arc::new);
        Ok(Self { of_cluster: Arc::new(of_cluster), of_operator: Mutex::new(supplied), files })
    }

    pub async fn accept(&self, socket: TcpStream) -> Result<(TlsStream<TcpStream>, Handshake)> {
        let started = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let server_name = started.client_hello().server_name().map(str::to_owned);
        let is_of_cluster = server_name.as_ref().is_some_and(|it| it.ends_with(CLUSTER_DOMAIN));
        let supplied = self.of_operator.lock().clone().filter(|_| !is_of_cluster);
        let identity = supplied.unwrap_or_else(|| self.of_cluster.clone());
        let stream = started.into_stream(identity.config.clone()).await?;
        Ok((stream, Handshake { server_name, end_point: identity.end_point.clone() }))
    }

    /// Takes up a renewed certificate. Until the files make a pair again, the last one serves.
    pub async fn keep_reloading(self: Arc<Self>) {
        let mut seen = None;
        while self.files.public_certificate.is_some() {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let files = self.files.clone();
            let Ok(now) = tokio::task::spawn_blocking(move || files.read()).await else { return };
            if seen.replace(now.clone()).is_some_and(|before| before == now) {
                continue;
            }
            match now
                .and_then(|both| both.map(|[chain, key]| Identity::new(&chain, &key)).transpose())
            {
                Ok(identity) => *self.of_operator.lock() = identity.map(Arc::new),
                Err(error) => tracing::warn!(%error, "cannot reload --public-certificate"),
            }
        }
    }
}

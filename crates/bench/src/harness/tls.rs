//! The authority that sessions trust when a cluster's URLs ask for TLS.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use rustls::client::Resumption;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use silt_base::{Context, Error, Result};
use silt_forwarder::Forwarder;
use tokio_postgres_rustls::MakeRustlsConnect;

static CONNECTOR: OnceLock<MakeRustlsConnect> = OnceLock::new();

/// Lets every later session of this process reach gateways that one of the `authorities` in this
/// file vouches for, or else one of the system's.
pub fn trust(authorities: Option<&Path>) -> Result<()> {
    let certificates = match authorities {
        Some(file) => {
            let pem = silt_base::pem::normalize(&std::fs::read(file).context(file.display())?);
            let all: Result<_, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
            all.map_err(Error::invalid).context(file.display())?
        }
        None => rustls_native_certs::load_native_certs().certs,
    };
    CONNECTOR.set(trusting(certificates)?).map_err(|_| Error::internal("trusted twice"))
}

/// libpq asks for TLS unless it is told not to, so a run's sessions pay for it on loopback too.
pub(super) fn connector_for(forwarder: &Forwarder) -> Result<MakeRustlsConnect> {
    let authority = CertificateDer::from_pem_slice(forwarder.authority().as_bytes());
    trusting(vec![authority.map_err(Error::internal)?])
}

fn trusting(certificates: Vec<CertificateDer>) -> Result<MakeRustlsConnect> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let mut config =
        builder.map_err(Error::internal)?.with_root_certificates(roots).with_no_client_auth();
    // A real run is a new process, and pays for a whole handshake.
    config.resumption = Resumption::disabled();
    Ok(MakeRustlsConnect::new(config))
}

pub(super) fn connector() -> Option<MakeRustlsConnect> {
    CONNECTOR.get().cloned()
}

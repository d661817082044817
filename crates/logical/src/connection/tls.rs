//! Checks a server's certificate as far as libpq's `sslmode` asks.

use std::path::PathBuf;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use silt_base::{Context, Error, Result};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::settings::Settings;

/// The settings that [`connector`] takes care of.
pub const SETTINGS: [&str; 4] = ["sslmode", "sslrootcert", "sslcert", "sslkey"];

pub fn connector(settings: &Settings) -> Result<MakeRustlsConnect> {
    let [mode, authorities, certificate, key] = SETTINGS.map(|it| settings.get(it).map(|it| &**it));
    let usual = std::env::home_dir().map(|home| home.join(".postgresql/root.crt"));
    let roots = match (mode, authorities) {
        (Some("disable"), _) => None,
        (_, Some("system")) => Some(rustls_native_certs::load_native_certs().certs),
        (_, Some(file)) => Some(certificates(file.into())?),
        (Some("verify-ca" | "verify-full"), None) => Some(certificates(usual.unwrap_or_default())?),
        (Some("require"), None) => usual.filter(|it| it.exists()).map(certificates).transpose()?,
        _ => None,
    };
    let roots = roots.map(|certificates| {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates);
        roots
    });
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let algorithms = provider.signature_verification_algorithms;
    let verifier = Verifier { roots, checks_name: mode == Some("verify-full"), algorithms };
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let builder = builder.map_err(Error::internal)?.dangerous();
    let builder = builder.with_custom_certificate_verifier(Arc::new(verifier));
    Ok(MakeRustlsConnect::new(match certificate.zip(key) {
        Some((certificate, file)) => {
            let key = PrivateKeyDer::from_pem_file(file).map_err(Error::invalid).context(file)?;
            let chain = certificates(certificate.into())?;
            builder.with_client_auth_cert(chain, key).map_err(Error::invalid)?
        }
        None => builder.with_no_client_auth(),
    }))
}

fn certificates(file: PathBuf) -> Result<Vec<CertificateDer<'static>>> {
    let pem = silt_base::pem::normalize(&std::fs::read(&file).context(file.display())?);
    let all: Result<_, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    all.map_err(Error::invalid).context(file.display())
}

#[derive(Debug)]
struct Verifier {
    /// Without these, only channel binding can prove the server.
    roots: Option<RootCertStore>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if let Some(roots) = &self.roots {
            let (parsed, all) = (ParsedCertificate::try_from(certificate)?, self.algorithms.all);
            verify_server_cert_signed_by_trust_anchor(&parsed, roots, chain, now, all)?;
            if self.checks_name {
                verify_server_name(&parsed, name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

//! TLS to a gateway, which proves itself as it does to libpq: by channel binding, with no authority.

use std::sync::Arc;

use silt_base::{Error, Result};
use silt_login::tls::POSTGRES_ALPN;
use silt_wire::security::channel_binding_of;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{
    WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls12_signature, verify_tls13_signature,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{self, ClientConfig, DigitallySignedStruct, SignatureScheme};
use tokio_util::either::Either;

pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

#[derive(Clone)]
pub struct Tls(TlsConnector);

impl Tls {
    pub fn new() -> Result<Self> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let verifier = Arc::new(HolderOfAnyCertificate(provider.signature_verification_algorithms));
        let builder = ClientConfig::builder_with_provider(provider);
        let builder = builder.with_safe_default_protocol_versions().map_err(Error::internal)?;
        let mut config =
            builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth();
        config.alpn_protocols = vec![POSTGRES_ALPN.to_vec()];
        // A resumed session shows the certificate of the first, which the gateway may have renewed.
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Self(Arc::new(config).into()))
    }

    /// Like `sslnegotiation=direct`, which saves a round trip.
    pub async fn connect(&self, host: &str, socket: TcpStream) -> Result<Stream> {
        let name = ServerName::try_from(host.to_owned()).map_err(Error::invalid)?;
        Ok(Either::Right(Box::new(self.0.connect(name, socket).await?)))
    }
}

/// What SCRAM must include for a login on `stream`, if that is encrypted.
pub fn channel_binding(stream: &Stream) -> Result<Option<Vec<u8>>> {
    let Either::Right(encrypted) = stream else { return Ok(None) };
    let shown = encrypted.get_ref().1.peer_certificates().and_then(<[_]>::first);
    channel_binding_of(shown.ok_or_else(|| Error::denied("the gateway has no certificate"))?)
        .map(Some)
}

/// Checks only that the server has the key of the certificate that it shows.
#[derive(Debug)]
struct HolderOfAnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for HolderOfAnyCertificate {
    fn verify_server_cert(
        &self,
        _certificate: &CertificateDer,
        _chain: &[CertificateDer],
        _name: &ServerName,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}

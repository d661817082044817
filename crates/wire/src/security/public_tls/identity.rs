//! A certificate with its chain and key, checked and ready to serve.

use std::sync::Arc;
use std::time::SystemTime;

use aws_lc_rs::digest;
use silt_base::{Error, Result, pem};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, ServerConfig};
use x509_cert::Certificate;
use x509_cert::der::asn1::ContextSpecific;
use x509_cert::der::oid::db::rfc5912 as oid;
use x509_cert::der::{self, Decode, SliceReader, TagNumber};
use x509_cert::spki::AlgorithmIdentifierOwned;
use x509_cert::time::Validity;

use crate::security::secrets::provider;

const ECDSA_WITH_SHA_1: der::oid::ObjectIdentifier =
    der::oid::ObjectIdentifier::new_unwrap("1.2.840.10045.4.1");

/// What a server presents.
pub struct Identity {
    config: Arc<ServerConfig>,
    chain: Vec<CertificateDer<'static>>,
    validity: Validity,
    channel_binding: Vec<u8>,
}

impl Identity {
    /// `chain` begins with the server's own certificate. One file may hold both it and the key.
    pub fn from_pem(chain: &[u8], key: &[u8]) -> Result<Self> {
        let [chain, key] = [chain, key].map(pem::normalize);
        let chain = CertificateDer::pem_slice_iter(chain.as_bytes()).collect::<Result<Vec<_>, _>>();
        let chain = chain.ok().filter(|chain| !chain.is_empty()).ok_or_else(|| {
            Error::invalid("the certificate must be whole and in PEM, from BEGIN CERTIFICATE on")
        })?;
        let parse = |der: &CertificateDer| {
            Certificate::from_der(der)
                .map_err(|error| Error::invalid(error).context("a certificate is damaged"))
        };
        let own = chain.iter().map(parse).collect::<Result<Vec<_>>>()?.swap_remove(0);
        // The parser's own message could quote the key.
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(|_| {
            Error::invalid("the key must be in PEM and have no passphrase: see `openssl pkey`")
        })?;
        let config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .map_err(Error::internal)?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key)
            .map_err(|error| match error {
                rustls::Error::InconsistentKeys(_) => Error::invalid(
                    "the key is not that of the first certificate, which must be the server's own",
                ),
                error => Error::invalid(error),
            })?;
        Ok(Self {
            config: Arc::new(config),
            validity: own.tbs_certificate.validity,
            channel_binding: channel_binding_of(&chain[0])?,
            chain,
        })
    }

    /// For a server that adjusts it for each connection.
    pub fn config(&self) -> &ServerConfig {
        &self.config
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        self.config.clone().into()
    }

    /// The `tls-server-end-point` data of RFC 5929.
    pub fn channel_binding(&self) -> &[u8] {
        &self.channel_binding
    }

    pub(super) fn has_chain_of(&self, other: &Self) -> bool {
        self.chain == other.chain
    }

    pub(super) fn check_dates(&self, now: SystemTime) -> Result<()> {
        let Validity { not_before, not_after } = self.validity;
        if (not_before.to_system_time()..=not_after.to_system_time()).contains(&now) {
            return Ok(());
        }
        Err(Error::invalid(format_args!(
            "the certificate is valid only from {not_before} to {not_after}"
        )))
    }
}

/// The `tls-server-end-point` data of RFC 5929 for a server that shows `certificate`.
pub fn channel_binding_of(certificate: &CertificateDer) -> Result<Vec<u8>> {
    let signature = Certificate::from_der(certificate).map_err(Error::invalid)?.signature_algorithm;
    let hash = binding_hash(&signature).ok_or_else(|| {
        Error::invalid(format_args!(
            "clients cannot bind a login to a certificate whose signature is of the kind {}: \
             have it signed with RSA or ECDSA, and SHA-2",
            signature.oid
        ))
    })?;
    Ok(digest::digest(hash, certificate).as_ref().to_vec())
}

/// The hash of the certificate's signature, with SHA-256 in place of MD5 and SHA-1 (RFC 5929,
/// section 4.1). Ed25519 and Ed448 have none, and libpq then fails every login.
fn binding_hash(signature: &AlgorithmIdentifierOwned) -> Option<&'static digest::Algorithm> {
    let algorithm = match signature.oid {
        // `RSASSA-PSS-params` in RFC 4055 begins with the hash, unless that is SHA-1.
        oid::ID_RSASSA_PSS => {
            let mut fields = SliceReader::new(signature.parameters.as_ref()?.value()).ok()?;
            ContextSpecific::<AlgorithmIdentifierOwned>::decode_explicit(&mut fields, TagNumber::N0)
                .ok()?
                .map_or(oid::ID_SHA_1, |hash| hash.value.oid)
        }
        other => other,
    };
    Some(match algorithm {
        oid::MD_5_WITH_RSA_ENCRYPTION
        | oid::SHA_1_WITH_RSA_ENCRYPTION
        | ECDSA_WITH_SHA_1
        | oid::ID_SHA_1 => &digest::SHA256,
        oid::SHA_224_WITH_RSA_ENCRYPTION | oid::ECDSA_WITH_SHA_224 | oid::ID_SHA_224 => {
            &digest::SHA224
        }
        oid::SHA_256_WITH_RSA_ENCRYPTION | oid::ECDSA_WITH_SHA_256 | oid::ID_SHA_256 => {
            &digest::SHA256
        }
        oid::SHA_384_WITH_RSA_ENCRYPTION | oid::ECDSA_WITH_SHA_384 | oid::ID_SHA_384 => {
            &digest::SHA384
        }
        oid::SHA_512_WITH_RSA_ENCRYPTION | oid::ECDSA_WITH_SHA_512 | oid::ID_SHA_512 => {
            &digest::SHA512
        }
        _ => return None,
    })
}

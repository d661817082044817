//! Checks a server's certificate as far as libpq's `sslmode` asks.

use std::path::PathBuf;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use silt_base::{Context, Error, Result};
use tokio_postgres_rustls::MakeRustlsConnect;
use x509_cert::der::Decode;
use x509_cert::der::oid::db::rfc4519::COMMON_NAME;
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::ext::pkix::name::GeneralName;
use x509_cert::{Certificate, TbsCertificate};

use super::libpq::in_home;
use super::settings::Settings;

/// The settings that [`connector`] takes care of.
#[rustfmt::skip]
pub const SETTINGS: [&str; 8] = [
    "sslmode", "sslrootcert", "sslcert", "sslkey", "sslcertmode", "sslsni",
    "ssl_min_protocol_version", "ssl_max_protocol_version",
];

pub fn connector(settings: &Settings) -> Result<MakeRustlsConnect> {
    let [mode, authorities, certificate, key, certificate_mode, sni, oldest, newest] =
        SETTINGS.map(|it| settings.get(it).map(|it| &**it));
    let usual = in_home(".postgresql/root.crt");
    let roots = match (mode, authorities) {
        (Some("disable"), _) => None,
        (_, Some("system")) => Some(rustls_native_certs::load_native_certs().certs),
        (_, Some(file)) => Some(certificates(file.into())?),
        (Some("verify-ca" | "verify-full"), None) => Some(certificates(usual.unwrap_or_default())?),
        (Some("require"), None) => usual.filter(|it| it.exists()).map(certificates).transpose()?,
        _ => None,
    };
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let algorithms = provider.signature_verification_algorithms;
    let verifier = Verifier { roots, checks_name: mode == Some("verify-full"), algorithms };
    let is_allowed = |name: &str| {
        let [oldest, newest] = [oldest, newest].map(|it| it.unwrap_or(name).to_lowercase());
        (&*oldest..=&*newest).contains(&name)
    };
    let versions = [("tlsv1.2", &TLS12), ("tlsv1.3", &TLS13)].into_iter();
    let versions = Vec::from_iter(versions.filter(|(name, _)| is_allowed(name)).map(|(_, it)| it));
    let builder = ClientConfig::builder_with_provider(provider).with_protocol_versions(&versions);
    let builder = builder.map_err(|_| Error::invalid("the URL allows neither TLS 1.2 nor 1.3"))?;
    let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier));
    let own = |given: Option<&str>, usual| {
        given.map(PathBuf::from).or_else(|| in_home(usual).filter(|path| path.exists()))
    };
    let own =
        own(certificate, ".postgresql/postgresql.crt").zip(own(key, ".postgresql/postgresql.key"));
    let mut config = match own.filter(|_| ![mode, certificate_mode].contains(&Some("disable"))) {
        Some((certificate, file)) => {
            let key = PrivateKeyDer::from_pem_file(&file)
                .map_err(Error::invalid)
                .context(file.display())?;
            builder
                .with_client_auth_cert(certificates(certificate)?, key)
                .map_err(Error::invalid)?
        }
        None => builder.with_no_client_auth(),
    };
    config.enable_sni = sni != Some("0");
    // `sslnegotiation=direct` needs it.
    config.alpn_protocols = vec![b"postgresql".to_vec()];
    Ok(MakeRustlsConnect::new(config))
}

fn certificates(file: PathBuf) -> Result<Vec<CertificateDer<'static>>> {
    let pem = silt_base::pem::normalize(&std::fs::read(&file).context(file.display())?);
    let all: Result<_, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    all.map_err(Error::invalid).context(file.display())
}

fn is_valid(certificate: &TbsCertificate, now: UnixTime) -> bool {
    let [first, last] = [certificate.validity.not_before, certificate.validity.not_after]
        .map(|it| it.to_unix_duration().as_secs());
    (first..=last).contains(&now.as_secs())
}

/// As in libpq, the common name counts only if no alternative name is of the host's kind.
fn is_common_name(certificate: &TbsCertificate, host: &ServerName) -> bool {
    let Ok(others) = certificate.get::<SubjectAltName>() else { return false };
    let is_overridden = others.iter().flat_map(|(_, names)| &names.0).any(|it| match host {
        ServerName::IpAddress(_) => matches!(it, GeneralName::IpAddress(_)),
        _ => matches!(it, GeneralName::DnsName(_)),
    });
    let mut parts = certificate.subject.0.iter().flat_map(|it| it.0.iter());
    let name = parts.find(|it| it.oid == COMMON_NAME).filter(|_| !is_overridden);
    let host = host.to_str();
    match (name.map(|it| it.value.value()), host.split_once('.')) {
        (Some([b'*', b'.', domain @ ..]), Some((_, rest))) => {
            domain.eq_ignore_ascii_case(rest.as_bytes())
        }
        (name, _) => name.is_some_and(|it| it.eq_ignore_ascii_case(host.as_bytes())),
    }
}

#[derive(Debug)]
struct Verifier {
    /// Without these, only channel binding can prove the server.
    roots: Option<Vec<CertificateDer<'static>>>,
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
            let fields = Certificate::from_der(certificate).ok().map(|it| it.tbs_certificate);
            // The web's rules refuse an authority's certificate as a server's, and a common name.
            let is_own_root = roots.contains(certificate)
                && fields.as_ref().is_some_and(|it| it.issuer == it.subject && is_valid(it, now));
            if !is_own_root {
                let mut store = RootCertStore::empty();
                store.add_parsable_certificates(roots.iter().cloned());
                verify_server_cert_signed_by_trust_anchor(&parsed, &store, chain, now, all)?;
            }
            if self.checks_name && !fields.is_some_and(|it| is_common_name(&it, name)) {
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

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, KeyPair, date_time_ymd};

    use super::*;

    fn self_signed(common: &str, others: &[&str], last_year: i32) -> CertificateDer<'static> {
        let others = Vec::from_iter(others.iter().map(|it| it.to_string()));
        let mut fields = CertificateParams::new(others).unwrap();
        fields.distinguished_name.push(DnType::CommonName, common);
        fields.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        fields.not_after = date_time_ymd(last_year, 1, 1);
        fields.self_signed(&KeyPair::generate().unwrap()).unwrap().into()
    }

    fn accepts(shown: &CertificateDer, root: &CertificateDer<'static>, host: &str) -> bool {
        let algorithms =
            rustls::crypto::aws_lc_rs::default_provider().signature_verification_algorithms;
        let verifier = Verifier { roots: Some(vec![root.clone()]), checks_name: true, algorithms };
        verifier
            .verify_server_cert(shown, &[], &host.try_into().unwrap(), &[], UnixTime::now())
            .is_ok()
    }

    #[test]
    fn a_certificate_is_judged_as_libpq_does() {
        for (common, others, last_year, host, is_accepted) in [
            ("any", &["db.test"][..], 4000, "db.test", true),
            ("DB.test", &[], 4000, "db.test", true),
            ("*.shop.test", &[], 4000, "db.shop.test", true),
            ("127.0.0.1", &["db.test"], 4000, "127.0.0.1", true),
            ("*.test", &[], 4000, "db.shop.test", false),
            ("db.test", &["other.test"], 4000, "db.test", false),
            ("other.test", &[], 4000, "db.test", false),
            ("db.test", &["db.test"], 2000, "db.test", false),
        ] {
            let own = self_signed(common, others, last_year);
            assert_eq!(accepts(&own, &own, host), is_accepted, "{common} {others:?} {last_year}");
            assert!(!accepts(&self_signed(common, others, last_year), &own, host));
        }
    }
}

//! The keys and certificates of a cluster, one file for each role.

mod rotation;
mod throwaway;

use std::collections::BTreeMap;
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::hmac;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair as _};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use serde::{Deserialize, Serialize};
use silt_base::{Context, Error, Result, TokenId};
use tokio_rustls::rustls::crypto::{self, CryptoProvider};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

pub use self::rotation::Rotation;
use super::{Identity, Principal, Token};
use crate::Role;

const NAME_BYTES: usize = 6;
const FIRST_OPERATOR: Principal = Principal::Api { id: TokenId::FIRST, tenant: None };

/// What one role needs. Only a controller's holds the key that signs tokens.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secrets {
    authority: String,
    certificate: String,
    private_key: String,
    token: Token,
    verifying_key: String,
    signing_seed: Option<String>,
    /// During a rotation: the secrets that are coming, or that are going.
    also_trusted: Option<Trust>,
    /// After a rotation: what was derived from before, so that nothing derived changes.
    first_seed: Option<String>,
    first_private_key: Option<String>,
    /// When a rotation switched to each verifying key, in microseconds since 1970. These only rise.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    switched_at: BTreeMap<String, u64>,
}

/// What it takes to recognize the certificates and tokens of one set of secrets.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Trust {
    authority: String,
    verifying_key: String,
}

impl Secrets {
    /// Reads `role`'s file from a directory that [`ClusterSecrets::store`] wrote.
    pub fn load(directory: &Path, role: Role) -> Result<Self> {
        let file = directory.join(format!("{role}.toml"));
        let text = std::fs::read_to_string(&file)
            .context(format_args!("read {} (`silt secrets init` makes it)", file.display()))?;
        // The parser's own message would quote the secrets.
        toml::from_str(&text).map_err(|_| Error::invalid(format!("{} is damaged", file.display())))
    }

    /// This role's own credentials.
    pub fn token(&self) -> &Token {
        &self.token
    }

    pub fn verify(&self, token: &Token) -> Result<Principal> {
        let verify = |key| token.verify(&BASE64.decode(key).map_err(Error::invalid)?);
        verify(&self.verifying_key).or_else(|refusal| match &self.also_trusted {
            Some(other) => verify(&other.verifying_key),
            None => Err(refusal),
        })
    }

    /// When the key that signed `token` came into use, in microseconds since 1970. It is zero for
    /// a cluster's first key, and for one that Silt 0.2 switched to.
    pub fn date_of_key(&self, token: &Token) -> u64 {
        let has_signed = |key| BASE64.decode(key).is_ok_and(|key| token.verify(&key).is_ok());
        self.switched_at.iter().find(|(key, _)| has_signed(*key)).map_or(0, |(_, time)| *time)
    }

    /// Makes credentials. Only controllers can.
    pub fn sign(&self, principal: &Principal) -> Result<Token> {
        let seed = seed(self.signing_seed.as_ref())?;
        let key = Ed25519KeyPair::from_seed_unchecked(&seed).map_err(Error::invalid)?;
        Ok(Token::sign(principal, &key))
    }

    /// A secret that every controller derives alike from `purpose`, so it need not be stored.
    pub fn derive(&self, purpose: &[u8]) -> Result<[u8; 32]> {
        let seed = seed(self.first_seed.as_ref().or(self.signing_seed.as_ref()))?;
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &seed), purpose);
        tag.as_ref().try_into().map_err(Error::internal)
    }

    /// A secret that every node of this role derives alike from `purpose`, and no other role can.
    pub fn derive_for_role(&self, purpose: &[u8]) -> [u8; 32] {
        derive_from(self.first_private_key.as_ref().unwrap_or(&self.private_key), purpose)
    }

    /// Like [`Self::derive_for_role`], but a rotation replaces it.
    pub fn derive_until_rotation(&self, purpose: &[u8]) -> [u8; 32] {
        derive_from(&self.private_key, purpose)
    }

    /// In PEM. There are two during a rotation.
    pub fn authorities(&self) -> impl Iterator<Item = &str> {
        let other = self.also_trusted.iter().map(|other| other.authority.as_str());
        std::iter::once(self.authority.as_str()).chain(other)
    }

    /// This role's certificate and key.
    pub fn identity(&self) -> Result<Identity> {
        Identity::from_pem(self.certificate.as_bytes(), self.private_key.as_bytes())
    }

    pub fn tls_client(&self) -> Result<Arc<ClientConfig>> {
        let mut roots = RootCertStore::empty();
        for authority in self.authorities() {
            roots.add(certificate(authority)?).map_err(Error::invalid)?;
        }
        let config = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .map_err(Error::internal)?;
        Ok(Arc::new(config.with_root_certificates(roots).with_no_client_auth()))
    }

    /// The name in `role`'s certificate, so that a node of one role cannot pose as another.
    pub(crate) fn server_name(role: Role) -> ServerName<'static> {
        ServerName::try_from(format!("{role}.silt")).expect("roles are DNS labels")
    }
}

fn derive_from(private_key: &str, purpose: &[u8]) -> [u8; 32] {
    let key = hmac::Key::new(hmac::HMAC_SHA256, private_key.as_bytes());
    hmac::sign(&key, purpose).as_ref().try_into().expect("the length of SHA-256")
}

fn seed(encoded: Option<&String>) -> Result<Vec<u8>> {
    let encoded = encoded.ok_or_else(|| Error::denied("only controllers hold the signing key"))?;
    BASE64.decode(encoded).map_err(Error::invalid)
}

fn random<const BYTES: usize>() -> Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    aws_lc_rs::rand::fill(&mut bytes).map_err(Error::internal)?;
    Ok(bytes)
}

pub(super) fn provider() -> Arc<CryptoProvider> {
    Arc::new(crypto::aws_lc_rs::default_provider())
}

fn certificate(pem: &str) -> Result<CertificateDer<'static>> {
    CertificateDer::from_pem_slice(pem.as_bytes()).map_err(Error::invalid)
}

/// Every role's secrets. The authority's key is forgotten as soon as they are made.
pub struct ClusterSecrets {
    roles: BTreeMap<Role, Secrets>,
}

impl ClusterSecrets {
    /// The authority's certificate, for clients of the gateway and of the HTTP API.
    pub const AUTHORITY_FILE: &str = "authority.pem";
    /// The first operator's API token.
    pub const OPERATOR_TOKEN_FILE: &str = "operator.token";
    /// The bearer token for every node's `/metrics`.
    pub const MONITOR_TOKEN_FILE: &str = "monitor.token";

    /// `public_names` are the host names and addresses by which users reach gateways and
    /// controllers.
    pub fn generate(public_names: &[String]) -> Result<Self> {
        Self::with_signing_seed(&random::<32>()?, public_names)
    }

    fn with_signing_seed(seed: &[u8], public_names: &[String]) -> Result<Self> {
        let signer = Ed25519KeyPair::from_seed_unchecked(seed).map_err(Error::internal)?;
        let authority = new_authority(random()?).map_err(Error::internal)?;

        let mut roles = BTreeMap::new();
        for role in Role::ALL {
            // Every role also answers to one common name, for monitoring.
            let mut names =
                vec![Secrets::server_name(role).to_str().into_owned(), "node.silt".to_owned()];
            if matches!(role, Role::Controller | Role::Gateway) {
                names.extend_from_slice(public_names);
                // Given an address, older releases of node-postgres check for this name instead.
                if public_names.iter().any(|name| name.parse::<std::net::IpAddr>().is_ok()) {
                    names.push("localhost".to_owned());
                }
            }
            let key = KeyPair::generate().map_err(Error::internal)?;
            let certificate = server_parameters(role, names)
                .and_then(|params| params.signed_by(&key, &authority))
                .map_err(Error::invalid)?;
            let secrets = Secrets {
                authority: authority.pem(),
                certificate: certificate.pem(),
                private_key: key.serialize_pem(),
                token: Token::sign(&Principal::Node(role), &signer),
                verifying_key: BASE64.encode(signer.public_key()),
                signing_seed: (role == Role::Controller).then(|| BASE64.encode(seed)),
                also_trusted: None,
                first_seed: None,
                first_private_key: None,
                switched_at: BTreeMap::new(),
            };
            roles.insert(role, secrets);
        }
        Ok(Self { roles })
    }

    pub fn of(&self, role: Role) -> Secrets {
        self.roles[&role].clone()
    }

    /// Writes all of them to a new directory that only this user can read, or none of them.
    pub fn store(&self, directory: &Path) -> Result<()> {
        if directory.exists() {
            return Err(Error::conflict(format_args!("{} already exists", directory.display())));
        }
        let draft = directory.with_extension("new");
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&draft)?;
        self.write_files(&draft)?;
        std::fs::rename(&draft, directory)?;
        Ok(std::fs::File::open(directory.join(".."))?.sync_all()?)
    }

    /// A crash leaves each file whole, as it was or as it should be.
    fn write_files(&self, directory: &Path) -> Result<()> {
        let write = |name: &str, text: &str| {
            let (mut options, draft) = (std::fs::File::options(), directory.join(".draft"));
            let options = options.write(true).create(true).truncate(true).mode(0o600);
            let mut file = options.open(&draft)?;
            file.write_all(text.as_bytes()).and_then(|()| file.sync_all())?;
            std::fs::rename(draft, directory.join(name))
        };
        for (role, secrets) in &self.roles {
            write(&format!("{role}.toml"), &toml::to_string(secrets).map_err(Error::internal)?)?;
        }
        let controller = &self.roles[&Role::Controller];
        write(Self::AUTHORITY_FILE, &controller.authorities().collect::<String>())?;
        write(Self::OPERATOR_TOKEN_FILE, controller.sign(&FIRST_OPERATOR)?.reveal())?;
        write(Self::MONITOR_TOKEN_FILE, controller.sign(&Principal::Monitor)?.reveal())?;
        Ok(std::fs::File::open(directory)?.sync_all()?)
    }
}

/// With the extensions of RFC 5280 that strict verification demands, as Python's does from 3.13 on.
fn server_parameters(role: Role, names: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, format!("Silt {role}"));
    params.is_ca = IsCa::ExplicitNoCa;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    Ok(params)
}

/// Each has a name of its own, since clients that trust two pick one by its name.
fn new_authority(
    unique: [u8; NAME_BYTES],
) -> Result<CertifiedIssuer<'static, KeyPair>, rcgen::Error> {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let name = format!("Silt cluster authority {}", BASE64.encode(unique));
    params.distinguished_name.push(DnType::CommonName, name);
    CertifiedIssuer::self_signed(params, KeyPair::generate()?)
}

//! The server's side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), without I/O.
//!
//! Under TLS a client can include the hash of the certificate that it sees in its proof. Whoever
//! relays the login has another certificate, and so can neither pass nor answer it.

use std::num::NonZeroU32;

use aws_lc_rs::{constant_time, digest, hmac, pbkdf2};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use silt_base::{Error, Result};

const UNBOUND: &str = "SCRAM-SHA-256";
const BOUND: &str = "SCRAM-SHA-256-PLUS";
/// Headers of a client's first message: it cannot bind, it could but saw no offer, or it binds.
const CANNOT_BIND: &str = "n,,";
const SAW_NO_OFFER: &str = "y,,";
const BINDS: &str = "p=tls-server-end-point,,";
/// Passwords are random, so fewer would do, but some drivers refuse fewer.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();

pub type Salt = [u8; 16];

/// A password after the slow part of SCRAM, which takes about a millisecond.
#[derive(Clone)]
pub struct SaltedPassword([u8; 32]);

impl SaltedPassword {
    pub fn derive(password: &str, salt: &Salt) -> Self {
        let mut salted = [0; 32];
        let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
        pbkdf2::derive(algorithm, ITERATIONS, salt, password.as_bytes(), &mut salted);
        Self(salted)
    }
}

/// What to offer, best first. `binding` is the hash of the connection's certificate, if it has one.
pub fn mechanisms(binding: Option<&[u8]>) -> &'static [&'static str] {
    if binding.is_some() { &[BOUND, UNBOUND] } else { &[UNBOUND] }
}

/// An exchange that waits for the client's proof.
pub struct Exchange {
    /// How the client's last message must begin: with its header, and the hash if it binds.
    binding_field: String,
    client_first: String,
    nonce: String,
    challenge: String,
}

impl Exchange {
    pub fn begin(
        mechanism: &str,
        client_first: &str,
        binding: Option<&[u8]>,
        salt: &Salt,
        server_nonce: &str,
    ) -> Result<Self> {
        let (header_end, _) = client_first.match_indices(',').nth(1).ok_or_else(malformed)?;
        let (header, bare) = client_first.split_at(header_end + 1);
        let bound = match (mechanism, header, binding) {
            (BOUND, BINDS, Some(hash)) => hash,
            (UNBOUND, CANNOT_BIND, _) | (UNBOUND, SAW_NO_OFFER, None) => &[],
            (UNBOUND, SAW_NO_OFFER, Some(_)) => {
                return Err(Error::denied(
                    "SCRAM channel binding negotiation error: something between the client and \
                     the gateway removed the offer of it",
                ));
            }
            _ => return Err(malformed()),
        };
        let binding_field = format!("c={},", BASE64.encode([header.as_bytes(), bound].concat()));
        let client_nonce = bare.split(',').nth(1).and_then(|field| field.strip_prefix("r="));
        let nonce = format!("{}{server_nonce}", client_nonce.ok_or_else(malformed)?);
        let challenge = format!("r={nonce},s={},i={ITERATIONS}", BASE64.encode(salt));
        Ok(Self { binding_field, client_first: bare.to_owned(), nonce, challenge })
    }

    pub fn challenge(&self) -> &str {
        &self.challenge
    }

    /// Needs no password, so its refusal tells nothing about which branches exist.
    pub fn check_binding(&self, client_final: &str) -> Result<()> {
        client_final.starts_with(&self.binding_field).then_some(()).ok_or_else(|| {
            Error::denied(
                "SCRAM channel binding check failed: the client sees another certificate than \
                 the gateway's",
            )
        })
    }

    /// The server's own proof, or `None` if the client does not know the password.
    pub fn finish(&self, client_final: &str, password: &SaltedPassword) -> Option<String> {
        let (unproven, proof) = client_final.rsplit_once(",p=")?;
        let mut fields = unproven.strip_prefix(&self.binding_field)?.split(',');
        if fields.next()?.strip_prefix("r=")? != self.nonce {
            return None;
        }
        let transcript = format!("{},{},{unproven}", self.client_first, self.challenge);

        let client_key = sign(&password.0, b"Client Key");
        let stored_key = digest::digest(&digest::SHA256, client_key.as_ref());
        let signature = sign(stored_key.as_ref(), transcript.as_bytes());
        let expected: Vec<u8> =
            client_key.as_ref().iter().zip(signature.as_ref()).map(|(a, b)| a ^ b).collect();
        constant_time::verify_slices_are_equal(&expected, &BASE64.decode(proof).ok()?).ok()?;

        let server_key = sign(&password.0, b"Server Key");
        Some(format!("v={}", BASE64.encode(sign(server_key.as_ref(), transcript.as_bytes()))))
    }
}

pub fn new_nonce() -> String {
    BASE64.encode(rand::random::<[u8; 18]>())
}

fn sign(key: &[u8], message: &[u8]) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message)
}

fn malformed() -> Error {
    Error::invalid("malformed SCRAM message")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_example_of_rfc_7677() {
        let salt: Salt = BASE64.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap().try_into().unwrap();
        let first = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
        let exchange =
            Exchange::begin(UNBOUND, first, None, &salt, "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0").unwrap();
        let last = "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,\
                    p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";
        let password = SaltedPassword::derive("pencil", &salt);
        assert_eq!(
            exchange.finish(last, &password).as_deref(),
            Some("v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=")
        );
        assert_eq!(exchange.finish(last, &SaltedPassword::derive("pen", &salt)), None);

        let replayed = Exchange::begin(UNBOUND, first, None, &salt, "another nonce").unwrap();
        assert_eq!(replayed.finish(last, &password), None);
    }

    fn begin(mechanism: &str, header: &str, binding: Option<&[u8]>) -> Result<Exchange> {
        Exchange::begin(mechanism, &format!("{header}n=,r=a"), binding, &[0; 16], "b")
    }

    #[test]
    fn a_header_must_agree_with_the_mechanism_and_the_offer() {
        let tls = Some(&b"hash"[..]);
        let allowed = [
            (BOUND, BINDS, tls),
            (UNBOUND, CANNOT_BIND, tls),
            (UNBOUND, CANNOT_BIND, None),
            (UNBOUND, SAW_NO_OFFER, None),
        ];
        for mechanism in [BOUND, UNBOUND, "PLAIN"] {
            for header in [BINDS, CANNOT_BIND, SAW_NO_OFFER, "p=tls-unique,,", "n,a=admin,", ""] {
                for binding in [tls, None] {
                    let case = (mechanism, header, binding);
                    let is_begun = begin(mechanism, header, binding).is_ok();
                    assert_eq!(is_begun, allowed.contains(&case), "{case:?}");
                }
            }
        }
    }

    #[test]
    fn a_login_is_bound_to_one_certificate() {
        let exchange = begin(BOUND, BINDS, Some(b"ours")).unwrap();
        for hash in ["ours", "theirs", ""] {
            let last = format!("c={},r=ab,p=", BASE64.encode(format!("{BINDS}{hash}")));
            assert_eq!(exchange.check_binding(&last).is_ok(), hash == "ours");
        }
    }
}

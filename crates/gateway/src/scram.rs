//! The server's side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), without I/O.

use std::num::NonZeroU32;

use aws_lc_rs::{constant_time, digest, hmac, pbkdf2};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use silt_base::{Error, Result};

pub const MECHANISM: &str = "SCRAM-SHA-256";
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

/// An exchange that waits for the client's proof.
pub struct Exchange {
    /// The client's stance on channel binding, which its last message must repeat.
    header: String,
    client_first: String,
    nonce: String,
    challenge: String,
}

impl Exchange {
    pub fn begin(client_first: &str, salt: &Salt, server_nonce: &str) -> Result<Self> {
        let (header, bare) = client_first.split_at_checked("n,,".len()).ok_or_else(malformed)?;
        if !matches!(header, "n,," | "y,,") {
            return Err(malformed());
        }
        let client_nonce = bare.split(',').nth(1).and_then(|field| field.strip_prefix("r="));
        let nonce = format!("{}{server_nonce}", client_nonce.ok_or_else(malformed)?);
        let challenge = format!("r={nonce},s={},i={ITERATIONS}", BASE64.encode(salt));
        Ok(Self { header: header.to_owned(), client_first: bare.to_owned(), nonce, challenge })
    }

    pub fn challenge(&self) -> &str {
        &self.challenge
    }

    /// The server's own proof, or `None` if the client does not know the password.
    pub fn finish(&self, client_final: &str, password: &SaltedPassword) -> Option<String> {
        let (unproven, proof) = client_final.rsplit_once(",p=")?;
        let mut fields = unproven.split(',');
        if fields.next()?.strip_prefix("c=")? != BASE64.encode(&self.header)
            || fields.next()?.strip_prefix("r=")? != self.nonce
        {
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
        let exchange = Exchange::begin(first, &salt, "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0").unwrap();
        let last = "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,\
                    p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";
        let password = SaltedPassword::derive("pencil", &salt);
        assert_eq!(
            exchange.finish(last, &password).as_deref(),
            Some("v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=")
        );
        assert_eq!(exchange.finish(last, &SaltedPassword::derive("pen", &salt)), None);

        let replayed = Exchange::begin(first, &salt, "another nonce").unwrap();
        assert_eq!(replayed.finish(last, &password), None);
    }
}

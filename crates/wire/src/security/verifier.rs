//! What a server keeps of a SCRAM-SHA-256 password (RFC 5802), as in `pg_authid.rolpassword`.

use std::num::NonZeroU32;
use std::str::FromStr;

use aws_lc_rs::{constant_time, digest, hmac, pbkdf2};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

const SALT_BYTES_MAX: usize = 256;

/// What a client is told before it proves its password.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salting {
    pub salt: Vec<u8>,
    pub iterations: NonZeroU32,
}

impl Salting {
    /// Postgres's default. Some drivers refuse fewer.
    pub const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();

    pub fn new(salt: &[u8]) -> Self {
        Self { salt: salt.to_vec(), iterations: Self::ITERATIONS }
    }

    /// A tenant chooses the iterations of its roles, and must not keep a node busy with them.
    pub fn is_cheap(&self) -> bool {
        self.iterations.get() <= 4 * Self::ITERATIONS.get()
    }

    /// The slow part of SCRAM, which takes about a millisecond with the default iterations.
    pub fn verifier_of(&self, password: &[u8]) -> Verifier {
        let mut salted = [0; 32];
        let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
        pbkdf2::derive(algorithm, self.iterations, &self.salt, password, &mut salted);
        let stored_key = sha256(&sign(&salted, b"Client Key"));
        Verifier { salting: self.clone(), stored_key, server_key: sign(&salted, b"Server Key") }
    }
}

/// Checks a client's proof. It is no password, but whoever has it can guess at one.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifier {
    pub salting: Salting,
    stored_key: [u8; 32],
    server_key: [u8; 32],
}

impl Verifier {
    /// The server's signature of `transcript`, if `proof` is the client's.
    pub fn check(&self, transcript: &[u8], proof: &[u8]) -> Option<[u8; 32]> {
        let signature = sign(&self.stored_key, transcript);
        let proof: &[u8; 32] = proof.try_into().ok()?;
        let client_key = Vec::from_iter(proof.iter().zip(signature).map(|(a, b)| a ^ b));
        constant_time::verify_slices_are_equal(&sha256(&client_key), &self.stored_key).ok()?;
        Some(sign(&self.server_key, transcript))
    }
}

/// `SCRAM-SHA-256$iterations:salt$StoredKey:ServerKey`
impl FromStr for Verifier {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parsed = || {
            let (salting, keys) = text.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
            let ((iterations, salt), keys) = (salting.split_once(':')?, keys.split_once(':')?);
            let salt = BASE64.decode(salt).ok().filter(|salt| salt.len() <= SALT_BYTES_MAX)?;
            let key = |text| BASE64.decode(text).ok()?.try_into().ok();
            let salting = Salting { salt, iterations: iterations.parse().ok()? };
            Some(Self { salting, stored_key: key(keys.0)?, server_key: key(keys.1)? })
        };
        parsed().ok_or_else(|| Error::invalid("that is no SCRAM-SHA-256 password"))
    }
}

impl std::fmt::Debug for Verifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Verifier")
    }
}

fn sign(key: &[u8], message: &[u8]) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    tag.as_ref().try_into().expect("the length of SHA-256")
}

fn sha256(bytes: &[u8]) -> [u8; 32] {
    digest::digest(&digest::SHA256, bytes).as_ref().try_into().expect("the length of SHA-256")
}

//! What a server keeps of a SCRAM-SHA-256 password (RFC 5802), as in `pg_authid.rolpassword`.

use std::num::NonZeroU32;
use std::str::FromStr;

use aws_lc_rs::{constant_time, digest, hmac, pbkdf2};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

/// Postgres's default. Some drivers refuse fewer.
const ITERATIONS: u32 = 4096;
/// A tenant chooses the iterations of its roles, and a gateway salts the branch's password as often.
const ITERATIONS_MAX: u32 = 100_000;
const SALT_BYTES_MAX: usize = 256;

/// What a client is told before it proves its password.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salting {
    salt: Vec<u8>,
    iterations: u32,
}

impl Salting {
    /// As Postgres salts by default.
    pub fn new(salt: [u8; 16]) -> Self {
        Self { salt: salt.into(), iterations: ITERATIONS }
    }

    /// The slow part of SCRAM, which takes about a millisecond with the default iterations.
    pub fn verifier_of(&self, password: &str) -> Verifier {
        let iterations = NonZeroU32::new(self.iterations.min(ITERATIONS_MAX));
        let (iterations, mut salted) = (iterations.unwrap_or(NonZeroU32::MIN), [0; 32]);
        let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
        pbkdf2::derive(algorithm, iterations, &self.salt, password.as_bytes(), &mut salted);
        let stored_key = sha256(&sign(&salted, b"Client Key"));
        Verifier { salting: self.clone(), stored_key, server_key: sign(&salted, b"Server Key") }
    }

    /// [`Self::verifier_of`], on a thread that may block.
    pub async fn verifier_aside(&self, password: &str) -> Result<Verifier> {
        let (salting, password) = (self.clone(), password.to_owned());
        let derived = tokio::task::spawn_blocking(move || salting.verifier_of(&password));
        derived.await.map_err(Error::internal)
    }

    /// As the server's first message has it.
    pub fn fields(&self) -> String {
        format!("s={},i={}", BASE64.encode(&self.salt), self.iterations)
    }
}

/// Checks a client's proof. It is no password, but whoever has it can guess at one.
#[derive(Clone, Serialize, Deserialize)]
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
            let salt =
                BASE64.decode(salt).ok().filter(|it| (1..=SALT_BYTES_MAX).contains(&it.len()))?;
            let iterations =
                iterations.parse().ok().filter(|it| (1..=ITERATIONS_MAX).contains(it))?;
            let key = |text| BASE64.decode(text).ok()?.try_into().ok();
            let salting = Salting { salt, iterations };
            Some(Self { salting, stored_key: key(keys.0)?, server_key: key(keys.1)? })
        };
        parsed().ok_or_else(|| Error::invalid("that is no SCRAM-SHA-256 password that Silt checks"))
    }
}

/// A role's password opens a branch only if it was set in that branch's present epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PasswordEpoch(pub u128);

/// Names the password that a role has proven, so that its compute's host can tell if it still has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PasswordStamp {
    pub epoch: PasswordEpoch,
    /// The SHA-256 of `rolpassword`.
    pub digest: [u8; 32],
}

/// What a gateway challenges a role with.
#[derive(Clone, Serialize, Deserialize)]
pub struct RoleLookup {
    /// That of `password`. Without one it is made up, and is the same each time.
    pub salting: Salting,
    pub password: Option<(Verifier, PasswordStamp)>,
}

fn sign(key: &[u8], message: &[u8]) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    tag.as_ref().try_into().expect("the length of SHA-256")
}

fn sha256(bytes: &[u8]) -> [u8; 32] {
    digest::digest(&digest::SHA256, bytes).as_ref().try_into().expect("the length of SHA-256")
}

//! Reads roles' passwords from stored pages, so that a login can be checked while no Postgres runs.
//!
//! Whenever a session sets a password, the preloaded library labels the role with the branch's
//! *password epoch*, in the same transaction. An imported password is kept outside the pages, and a
//! *placeholder* stands for it in `pg_authid`.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use silt_base::{Lsn, Result};

use crate::Store;
use crate::catalog::{Catalog, LABELLED_CLASS, PG_SHSECLABEL, Version};
use crate::key::Database;
use crate::page::Field;

const PG_AUTHID: u32 = 1260;
/// The class and the provider of the library's labels.
const PG_AUTH_MEMBERS: u32 = 1261;
const PROVIDER: &str = "silt password";
/// Of each catalog. That is about 50,000 roles.
const BLOCKS_MAX: u32 = 2048;

/// `FormData_pg_authid`, which is the same in all supported versions.
const ROLNAME: std::ops::Range<usize> = 4..68;
const ROLSUPER: Field<u8> = Field::at(68);
const ROLCANLOGIN: Field<u8> = Field::at(72);
const ROLPASSWORD_AT: usize = 80;
const PROVIDER_AT: usize = 8;

const SCRAM_PREFIX: &str = "SCRAM-SHA-256$";
/// Both keys are zeros, so no Postgres lets anybody in by it.
const PLACEHOLDER_SUFFIX: &str =
    "$AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=";
/// From 1970 to 2000, where Postgres's timestamps begin.
const POSTGRES_EPOCH: Duration = Duration::from_secs(946_684_800);

/// Selects the rows of a source's `pg_authid` whose passwords an import keeps.
pub const IMPORTABLE: &str = r"rolcanlogin AND NOT rolsuper AND rolname !~ '^pg_' AND rolpassword !~ '[$]A{43}=:A{43}=$'
    AND rolpassword ~ '^SCRAM-SHA-256[$][0-9]{1,9}:[A-Za-z0-9+/=]{1,255}[$][A-Za-z0-9+/=]{44}:[A-Za-z0-9+/=]{44}$'";

/// A role that may log in, is no superuser, and has a SCRAM password or a placeholder.
#[derive(Clone)]
pub struct StoredRole {
    /// In whichever encoding it was made.
    pub name: Vec<u8>,
    /// `rolpassword`.
    pub password: String,
    /// In which the password was set. `None` if that was before there were epochs.
    pub epoch: Option<u128>,
    valid_until_micros: Option<i64>,
}

impl StoredRole {
    /// By `VALID UNTIL`.
    pub fn has_expired(&self, now: SystemTime) -> bool {
        let now = now.duration_since(SystemTime::UNIX_EPOCH + POSTGRES_EPOCH).unwrap_or_default();
        self.valid_until_micros.is_some_and(|end| end < now.as_micros() as i64)
    }

    pub fn has_placeholder(&self) -> bool {
        self.password.ends_with(PLACEHOLDER_SUFFIX)
    }
}

/// A source's password, and what stands for it in the tenant's `pg_authid`.
#[derive(Clone, Serialize, Deserialize)]
pub struct SourcePassword {
    pub placeholder: String,
    pub verifier: String,
}

impl SourcePassword {
    /// The placeholder depends only on the role's name and its salt, which every client is told. So
    /// it gives nothing to guess against, and the next import of that source makes the same one.
    pub fn new(role: &[u8], verifier: String) -> Self {
        let salting = verifier.split('$').nth(1).unwrap_or_default();
        // Hexadecimal digits are base64 too.
        let salt = hex::encode(&digest_of(&[role, b"\0", salting.as_bytes()].concat())[..16]);
        Self { placeholder: format!("{SCRAM_PREFIX}1:{salt}{PLACEHOLDER_SUFFIX}"), verifier }
    }
}

/// What Postgres's `sha256` gives.
pub fn digest_of(password: &[u8]) -> [u8; 32] {
    digest(&SHA256, password).as_ref().try_into().expect("the length of SHA-256")
}

/// As committed at `at`.
pub async fn read_roles(store: &impl Store, at: Lsn) -> Result<Vec<StoredRole>> {
    let shared = || Catalog::new(store, at, Database::GLOBAL).up_to(BLOCKS_MAX);
    let (mut roles, mut labels) = (shared(), shared());
    let (roles, labels) = futures::try_join!(
        roles.scan_mapped(PG_AUTHID, decode_role),
        labels.scan_mapped(PG_SHSECLABEL, decode_label)
    )?;
    let epochs = HashMap::<_, _>::from_iter(committed(labels));
    let label = |(oid, role)| StoredRole { epoch: epochs.get(&oid).copied(), ..role };
    Ok(committed(roles).map(label).collect())
}

fn committed<T>(versions: Vec<Version<T>>) -> impl Iterator<Item = (u32, T)> {
    versions.into_iter().filter(|it| it.pending.is_none()).map(|it| (it.oid, it.value))
}

/// The last two columns may be null. Which are there shows in the length, and in the prefix.
fn decode_role(row: &[u8]) -> Option<StoredRole> {
    if ROLSUPER.read(row).ok()? != 0 || ROLCANLOGIN.read(row).ok()? == 0 {
        return None;
    }
    let (password, end) = text_at(row, ROLPASSWORD_AT)?;
    let valid_until = row.get(end.next_multiple_of(size_of::<i64>())..).unwrap_or_default();
    Some(StoredRole {
        name: row[ROLNAME].split(|&byte| byte == 0).next()?.to_vec(),
        password: password.starts_with(SCRAM_PREFIX).then(|| password.to_owned())?,
        epoch: None,
        valid_until_micros: valid_until.first_chunk().copied().map(i64::from_le_bytes),
    })
}

fn decode_label(row: &[u8]) -> Option<u128> {
    let (provider, end) = text_at(row, PROVIDER_AT)?;
    let is_ours = LABELLED_CLASS.read(row).ok()? == PG_AUTH_MEMBERS && provider == PROVIDER;
    u128::from_str_radix(text_at(row, end).filter(|_| is_ours)?.0, 16).ok()
}

/// A value that needs no padding, and where it ends. Its header counts itself, and has one byte if
/// its lowest bit is set.
fn text_at(row: &[u8], start: usize) -> Option<(&str, usize)> {
    let rest = row.get(start..)?;
    let (header, length) = match rest.first()? & 1 {
        1 => (1, usize::from(rest[0] >> 1)),
        _ => (4, (u32::from_le_bytes(*rest.first_chunk()?) >> 2) as usize),
    };
    Some((str::from_utf8(rest.get(header..length)?).ok()?, start + length))
}

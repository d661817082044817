//! Reads roles' passwords from the stored pages of `pg_authid`, so that a login can be checked
//! while no Postgres runs.

use std::time::{Duration, SystemTime};

use silt_base::{Error, Lsn, Result};

use crate::Store;
use crate::catalog::{Catalog, mapped_file};
use crate::key::Database;
use crate::page::Field;

const PG_AUTHID: u32 = 1260;
/// About 100,000 roles.
const BLOCKS_MAX: u32 = 4096;

/// `FormData_pg_authid`, which is the same in all supported versions.
const ROLNAME: std::ops::Range<usize> = 4..68;
const ROLSUPER: Field<u8> = Field::at(68);
const ROLCANLOGIN: Field<u8> = Field::at(72);
const ROLPASSWORD_AT: usize = 80;

const SCRAM_PREFIX: &str = "SCRAM-SHA-256$";
/// From 1970 to 2000, where Postgres's timestamps begin.
const POSTGRES_EPOCH: Duration = Duration::from_secs(946_684_800);

/// A role that has a SCRAM password.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredRole {
    /// In whichever encoding it was made.
    pub name: Vec<u8>,
    pub is_superuser: bool,
    pub can_log_in: bool,
    /// `rolpassword`.
    pub verifier: String,
    valid_until_micros: Option<i64>,
}

impl StoredRole {
    /// By `VALID UNTIL`.
    pub fn has_expired(&self, now: SystemTime) -> bool {
        let now = now.duration_since(SystemTime::UNIX_EPOCH + POSTGRES_EPOCH).unwrap_or_default();
        self.valid_until_micros.is_some_and(|end| end < now.as_micros() as i64)
    }
}

/// The roles with passwords, as committed at `at`.
pub async fn read_roles(store: &impl Store, at: Lsn) -> Result<Vec<StoredRole>> {
    let relation_map = store.get(Database::GLOBAL.key(), at).await?.unwrap_or_default();
    let Some(file) = mapped_file(&relation_map, PG_AUTHID) else { return Ok(Vec::new()) };
    let mut catalog = Catalog::new(store, at, Database::GLOBAL);
    if catalog.blocks(file).await? > BLOCKS_MAX {
        return Err(Error::conflict("pg_authid is too large to be read without a compute"));
    }
    let versions = catalog.scan(file, decode).await?;
    Ok(versions.into_iter().filter(|it| it.pending.is_none()).map(|it| it.value).collect())
}

/// The last two columns may be null. Which are there shows in the length, and in the prefix.
fn decode(row: &[u8]) -> Option<StoredRole> {
    let rest = row.get(ROLPASSWORD_AT..)?;
    // A varlena's header counts itself, and has one byte if its lowest bit is set.
    let (header, length) = match rest.first()? & 1 {
        1 => (1, usize::from(rest[0] >> 1)),
        _ => (4, (u32::from_le_bytes(*rest.first_chunk()?) >> 2) as usize),
    };
    let verifier = str::from_utf8(rest.get(header..length)?).ok()?;
    let valid_until = rest.get(length.next_multiple_of(size_of::<i64>())..).unwrap_or_default();
    Some(StoredRole {
        name: row[ROLNAME].split(|&byte| byte == 0).next()?.to_vec(),
        is_superuser: ROLSUPER.read(row).ok()? != 0,
        can_log_in: ROLCANLOGIN.read(row).ok()? != 0,
        verifier: verifier.starts_with(SCRAM_PREFIX).then(|| verifier.to_owned())?,
        valid_until_micros: valid_until.first_chunk().copied().map(i64::from_le_bytes),
    })
}

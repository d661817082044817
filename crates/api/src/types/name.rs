//! The names that users give to tenants and branches.

use silt_base::{Error, Result};

pub const TENANT_NAME_LENGTH_MAX: usize = 63;
pub const BRANCH_NAME_LENGTH_MAX: usize = 128;

/// A tenant's name has no dot, so that it can stand before the branch's in a Postgres user name.
pub fn check_tenant_name(name: &str) -> Result<()> {
    let allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-');
    if (1..=TENANT_NAME_LENGTH_MAX).contains(&name.len()) && name.bytes().all(allowed) {
        return Ok(());
    }
    Err(Error::invalid(format_args!(
        "{name:?} is not a tenant name: use 1 to {TENANT_NAME_LENGTH_MAX} small letters, digits, \
         hyphens and underscores"
    )))
}

/// A branch's name does not start with a dot, which would change the meaning of a URL's path.
pub fn check_branch_name(name: &str) -> Result<()> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'-' | b'.');
    let fits = (1..=BRANCH_NAME_LENGTH_MAX).contains(&name.len());
    if fits && name.bytes().all(allowed) && !name.starts_with('.') {
        return Ok(());
    }
    Err(Error::invalid(format_args!(
        "{name:?} is not a branch name: use 1 to {BRANCH_NAME_LENGTH_MAX} letters, digits, \
         hyphens, underscores and dots, and no dot first"
    )))
}

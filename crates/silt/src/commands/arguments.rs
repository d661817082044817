//! Arguments that several commands share.

use std::fmt;
use std::str::FromStr;

use silt_api::At;
use silt_base::{Error, Result};

/// `tenant/branch`.
#[derive(Clone)]
pub struct BranchPath {
    pub tenant: String,
    pub branch: String,
}

impl FromStr for BranchPath {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (tenant, branch) = text.split_once('/').ok_or_else(|| {
            Error::invalid(format_args!("name a tenant and a branch, as in {text}/main"))
        })?;
        silt_api::check_tenant_name(tenant)?;
        silt_api::check_branch_name(branch)?;
        Ok(Self { tenant: tenant.to_owned(), branch: branch.to_owned() })
    }
}

impl fmt::Display for BranchPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.tenant, self.branch)
    }
}

/// A branch, now or at a moment of its past.
#[derive(clap::Args)]
pub struct BranchAt {
    /// A tenant and a branch, like shop/main
    #[arg(value_name = "TENANT/BRANCH")]
    pub path: BranchPath,
    /// A past position like 0/16B3748, or a time like 2027-01-04T10:00:00Z
    #[arg(long, value_name = "LSN|TIME")]
    pub at: Option<At>,
}

/// Reads a duration like `90s`, `2h` or `7days` as whole seconds.
pub fn seconds(text: &str) -> Result<u64> {
    let duration = humantime::parse_duration(text).map_err(|_| {
        Error::invalid(format_args!("{text:?} is not a duration like 90s, 2h or 7days"))
    })?;
    Ok(duration.as_secs().saturating_add(u64::from(duration.subsec_nanos() > 0)))
}

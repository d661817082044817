//! Decides what a new token may do. One that a tenant's token makes can do no more than its maker,
//! and for no longer.

use std::time::Duration;

use silt_api::{CreateToken, Timestamp};
use silt_base::{Error, Result};

use crate::rows::{Caller, Source, SourceUse, TokenLimits};

const NOTE_LENGTH_MAX: usize = 200;
/// Each request of a token reads the rows of all its makers.
const MAKERS_MAX: usize = 4;
/// For a token that a tenant's token makes, or that is for one branch.
const DEFAULT_LIFE: Duration = Duration::from_hours(24);

/// Makes the checks that need no row.
pub fn check_request(wanted: &CreateToken, maker: Caller) -> Result<()> {
    if wanted.tenant.is_none() {
        maker.require_operator()?;
        if wanted.forks_only || wanted.read_only || wanted.branch.is_some() {
            return Err(Error::invalid(
                "a token that is forks-only, read-only or for one branch needs a tenant",
            ));
        }
    }
    if wanted.from.is_some() && !wanted.forks_only {
        return Err(Error::invalid("only a forks-only token can be confined to one branch"));
    }
    if wanted.since_fork && wanted.branch.is_none() {
        return Err(Error::invalid("only a token for one branch can be given that branch's past"));
    }
    if wanted.branch.is_some() && wanted.forks_only {
        return Err(Error::invalid("a token is either forks-only or for one branch"));
    }
    if maker.source.is_some() && wanted.branch.is_none() {
        return Err(Error::denied("this token can make only tokens for one branch"));
    }
    if maker.is_forks_only && !wanted.forks_only && wanted.branch.is_none() {
        return Err(Error::denied(
            "a forks-only token can make only tokens that are forks-only or for one branch",
        ));
    }
    if wanted.note.chars().count() > NOTE_LENGTH_MAX {
        return Err(Error::invalid(format_args!("a note has at most {NOTE_LENGTH_MAX} letters")));
    }
    Ok(())
}

/// Whether a controller of an earlier cluster version would let the token do more than it should.
pub fn needs_newer_rows(wanted: &CreateToken, maker: Caller) -> bool {
    wanted.branch.is_some() || wanted.read_only || maker.tenant.is_some()
}

/// `wanted` has passed [`check_request`], and `maker` may use the branch of `source`.
pub fn limits(
    wanted: &CreateToken,
    source: Option<(Source, Option<SourceUse>)>,
    maker: Caller,
    makers_limits: TokenLimits,
) -> Result<TokenLimits> {
    let is_dependent = maker.tenant.is_some();
    let mut makers = makers_limits.makers;
    makers.extend(is_dependent.then_some(maker.token));
    if makers.len() > MAKERS_MAX {
        return Err(Error::denied(format_args!(
            "{MAKERS_MAX} tokens have made each other to get to this one, so it can make none"
        )));
    }
    let default = (is_dependent || wanted.branch.is_some()).then_some(DEFAULT_LIFE);
    let life = wanted.ttl_seconds.map(Duration::from_secs).or(default);
    let makers_end = makers_limits.expires_at.filter(|_| is_dependent);
    let (source, source_use) = source.unzip();
    Ok(TokenLimits {
        is_forks_only: wanted.forks_only || wanted.branch.is_some(),
        expires_at: life.map(|it| Timestamp::now() + it).into_iter().chain(makers_end).min(),
        source: source.zip(wanted.from.clone().or(wanted.branch.clone())),
        source_use: source_use.flatten(),
        is_read_only: wanted.read_only,
        makers,
    })
}

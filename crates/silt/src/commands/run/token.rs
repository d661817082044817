//! The token with which the command under `silt run` can fork its fork.

use std::time::Duration;

use silt_api::{Client, ClientOptions, CreateToken, Token};
use silt_base::{Context, Result};
use tokio::process::Command;

use crate::commands::arguments::BranchPath;

/// Longer than a run. The token also ends with the fork, however this process ends.
const LIFE: Duration = Duration::from_hours(7 * 24);

/// Makes the token, and tells `command` all that `silt` needs in order to use it.
pub async fn give(
    command: &mut Command,
    client: &Client,
    options: &ClientOptions,
    fork: &BranchPath,
) -> Result<Token> {
    let wanted = CreateToken {
        tenant: Some(fork.tenant.clone()),
        branch: Some(fork.branch.clone()),
        // Its compute is starting meanwhile, and writes WAL. Nobody else has used it.
        since_fork: true,
        ttl_seconds: Some(LIFE.as_secs()),
        note: "silt run".into(),
        ..CreateToken::default()
    };
    let token = client.create_token(&wanted).await.context("make the command's token")?;
    command.env("SILT_URL", options.urls.join(","));
    command.envs(token.secret.iter().map(|secret| ("SILT_TOKEN", secret)));
    if let Some(file) = &options.ca_file {
        command.env("SILT_CA_FILE", std::path::absolute(file)?);
    }
    Ok(token)
}

/// A failed run's fork may be kept, and its token must not be.
pub async fn end(client: &Client, token: &Token) {
    if let Err(error) = client.revoke_token(&token.id).await {
        tell!("warning: the token {} works for as long as the fork is there: {error}", token.id);
    }
}

//! `silt secrets` and `silt token`.

use std::path::PathBuf;

use serde_json::json;
use silt_api::CreateToken;
use silt_base::Result;
use silt_wire::security::{ClusterSecrets, Rotation};

use super::arguments::seconds;
use crate::context::Context;
use crate::output::{cell, table, time};

#[derive(clap::Subcommand)]
pub enum Secrets {
    /// Make a cluster's certificates and keys, one file for each role, and an operator's token
    #[command(after_help = "Example: silt secrets init secrets --host db.example.com")]
    Init {
        /// A directory that does not exist yet
        dir: PathBuf,
        /// A host name or address by which users reach gateways or controllers
        #[arg(long = "host", value_name = "HOST", value_delimiter = ',', required = true)]
        hosts: Vec<String>,
    },
    /// Replace the certificates and keys of a running cluster, in three steps
    #[command(after_help = "Example: silt secrets rotate secrets prepare --host db.example.com")]
    Rotate {
        /// The directory that `silt secrets init` made
        dir: PathBuf,
        #[command(subcommand)]
        step: Rotation,
    },
}

impl Secrets {
    pub fn run(self, context: &Context) -> Result<()> {
        let (dir, advice) = match self {
            Self::Init { dir, hosts } => {
                ClusterSecrets::generate(&hosts)?.store(&dir)?;
                (dir, "")
            }
            Self::Rotate { dir, step } => {
                step.apply(&dir)?;
                (dir, " Then restart every node, one at a time, controllers first.")
            }
        };
        let text = format!(
            "Wrote {}. Give each machine only the files of its roles, and users {}.{advice}",
            dir.display(),
            ClusterSecrets::AUTHORITY_FILE
        );
        context.output.show(&json!({ "dir": dir }), text)
    }
}

#[derive(clap::Subcommand)]
pub enum Token {
    /// Make a token and print it; it cannot be shown again
    Create {
        /// The one tenant that it reaches [default: all, as an operator]
        #[arg(long)]
        tenant: Option<String>,
        /// For CI: it can fork, and can open, reset and delete only the forks that such tokens made
        #[arg(long, requires = "tenant")]
        forks_only: bool,
        /// Let it fork only this branch, as it is from now on, and use only its own forks
        #[arg(long, requires = "forks_only", value_name = "BRANCH")]
        from: Option<String>,
        /// How long it works, like 30days [default: until it is revoked]
        #[arg(long, visible_alias = "expires-in", value_name = "DURATION", value_parser = seconds)]
        ttl: Option<u64>,
        /// What it is for
        #[arg(long, default_value = "", hide_default_value = true)]
        note: String,
    },
    /// List the tokens that have not been revoked
    List,
    /// Make a token useless, at once
    Revoke {
        /// As `silt token list` shows it
        id: String,
    },
}

impl Token {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, output) = (context.client()?, context.output);
        match self {
            Self::Create { tenant, forks_only, from, ttl, note } => {
                let request = CreateToken { tenant, forks_only, from, ttl_seconds: ttl, note };
                let token = client.create_token(&request).await?;
                output.show(&token, cell(token.secret.as_ref()))
            }
            Self::List => {
                let tokens = client.tokens().await?;
                let rows = tokens.iter().map(|token| {
                    let tenant = cell(token.tenant.as_ref());
                    let scope = match &token.from {
                        Some(branch) => format!("forks of {branch}"),
                        None if token.forks_only => "forks only".to_owned(),
                        None => "full".to_owned(),
                    };
                    let (created, expires) =
                        (time(token.created_at), cell(token.expires_at.map(time)));
                    [token.id.clone(), tenant, scope, created, expires, token.note.clone()]
                });
                let text = table(["ID", "TENANT", "SCOPE", "CREATED", "EXPIRES", "NOTE"], rows);
                output.show(&json!({ "tokens": tokens }), text)
            }
            Self::Revoke { id } => {
                client.revoke_token(&id).await?;
                output.done(format_args!("Revoked {id}."))
            }
        }
    }
}

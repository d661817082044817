//! `silt secrets` and `silt token`.

use std::path::PathBuf;

use serde_json::json;
use silt_api::CreateToken;
use silt_base::Result;
use silt_wire::security::{ClusterSecrets, Rotation};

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
        /// What it is for
        #[arg(long, default_value = "", hide_default_value = true)]
        note: String,
    },
    /// List the tokens that are in force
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
            Self::Create { tenant, note } => {
                let token = client.create_token(&CreateToken { tenant, note }).await?;
                output.show(&token, cell(token.secret.as_ref()))
            }
            Self::List => {
                let tokens = client.tokens().await?;
                let rows = tokens.iter().map(|token| {
                    let tenant = cell(token.tenant.as_ref());
                    [token.id.clone(), tenant, time(token.created_at), token.note.clone()]
                });
                let text = table(["ID", "TENANT", "CREATED", "NOTE"], rows);
                output.show(&json!({ "tokens": tokens }), text)
            }
            Self::Revoke { id } => {
                client.revoke_token(&id).await?;
                output.done(format_args!("Revoked {id}."))
            }
        }
    }
}

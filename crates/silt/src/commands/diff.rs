//! `silt diff`.

use std::process::{ExitCode, Stdio};
use std::str::FromStr;

use serde_json::json;
use silt_api::{At, Client, Invocation, Schema, UrlQuery};
use silt_base::{Context as _, Error, Result};

use super::arguments::BranchPath;
use super::connect::postgres_client;
use crate::context::Context;

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  silt diff shop/main shop/pr-7\n  \
                        silt diff shop/main@2027-01-04T10:00:00Z shop/main")]
pub struct Diff {
    /// The old side, whose own lines are marked with -
    #[arg(value_name = "TENANT/BRANCH[@LSN|TIME]")]
    old: Side,
    /// The new side, whose own lines are marked with +
    #[arg(value_name = "TENANT/BRANCH[@LSN|TIME]")]
    new: Side,
    /// Exit with 1 if the schemas differ
    #[arg(long)]
    exit_code: bool,
}

/// A branch, or a moment of its past.
#[derive(Clone)]
pub struct Side {
    label: String,
    path: BranchPath,
    at: Option<At>,
}

impl FromStr for Side {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (path, at) = text.split_once('@').map_or((text, None), |(path, at)| (path, Some(at)));
        Ok(Self {
            label: text.to_owned(),
            path: path.parse()?,
            at: at.map(str::parse).transpose()?,
        })
    }
}

impl Side {
    async fn schema(&self, client: &Client) -> Result<Schema> {
        let which = UrlQuery { at: self.at, admin: false };
        let url = client.url(&self.path.tenant, &self.path.branch, which).await?.url;
        let schema = Schema::dump(self.label.clone(), |wanted| output_of(&url, wanted)).await?;
        for name in &schema.closed_databases {
            eprintln!("{}: database {name:?} is closed, so only its name is compared", self.label);
        }
        Ok(schema)
    }
}

async fn output_of(
    url: &str,
    Invocation { program, database, arguments }: Invocation,
) -> Result<String> {
    // libpq takes the last `dbname` that a URL gives.
    let separator = if url.contains('?') { '&' } else { '?' };
    let url = database.map_or(url.to_owned(), |name| format!("{url}{separator}dbname={name}"));
    let mut command = tokio::process::Command::from(postgres_client(program, &url));
    let output = command.args(arguments).stdin(Stdio::null()).kill_on_drop(true).output().await;
    let output = output.context(format_args!("run {program}"))?;
    if !output.status.success() {
        return Err(Error::unavailable(String::from_utf8_lossy(&output.stderr).trim()));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// A unified diff, which is empty if the schemas are the same.
pub async fn schema_diff(client: &Client, old: &Side, new: &Side) -> Result<String> {
    let (old, new) = tokio::try_join!(old.schema(client), new.schema(client))?;
    Ok(old.diff(&new))
}

impl Diff {
    pub async fn run(self, context: &Context) -> Result<ExitCode> {
        let diff = schema_diff(&context.client()?, &self.old, &self.new).await?;
        let is_same = diff.is_empty();
        let text = if is_same { "The schemas are the same." } else { diff.trim_end() };
        context.output.show(&json!({ "same": is_same, "diff": diff }), text)?;
        Ok(ExitCode::from(u8::from(self.exit_code && !is_same)))
    }
}

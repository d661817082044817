//! `silt tenant sanitize`: does for a running tenant what an import does for its copy.

use std::process::Stdio;

use serde_json::json;
use silt_api::{PostgresUrl, UpdateTenant, UrlQuery};
use silt_base::{Context as _, Error, Result};
use silt_postgres::image::{SANITIZE, SANITIZE_REPORT};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::connect::postgres_client;
use crate::context::Context;

/// Each name as a URL's path, since a tenant chooses them.
const DATABASES: &str = "SET search_path = pg_catalog; SET standard_conforming_strings = on;
    SELECT regexp_replace(encode(textsend(datname::text), 'hex'), '..', '%\\&', 'g')
    FROM pg_database WHERE datallowconn AND datconnlimit <> -2";

#[derive(clap::Args)]
#[command(after_help = "\
It changes every database of every branch, and needs an operator's token and psql. The past stays
as it was, so also change the passwords that the source held.")]
pub struct Sanitize {
    tenant: String,
}

impl Sanitize {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, tenant) = (context.client()?, &self.tenant);
        let mut removed = Vec::new();
        for branch in client.all_branches(tenant, "").await? {
            let admin = UrlQuery { at: None, admin: true };
            let url = client.url(tenant, &branch.name, admin).await?.url;
            let path = format!("{tenant}/{}", branch.name);
            let changes = sanitize_branch(&url).await.context(&path)?;
            removed.extend(changes.iter().map(|change| format!("{path}, {change}")));
        }
        client
            .update_tenant(tenant, &UpdateTenant { sanitized: true, ..Default::default() })
            .await?;
        let lines = removed.iter().map(|what| format!("Sanitized {what}\n")).collect::<String>();
        let text = format_args!("{lines}{} changes to {tenant}.", removed.len());
        context.output.show(&json!({ "removed": removed }), text)
    }
}

async fn sanitize_branch(url: &str) -> Result<Vec<String>> {
    let mut removed = Vec::new();
    for database in psql(url, DATABASES).await? {
        let url =
            PostgresUrl { database: database.clone(), ..PostgresUrl::parse(url)? }.to_string();
        let name = percent_encoding::percent_decode_str(&database).decode_utf8_lossy();
        let changes = psql(&url, &format!("{SANITIZE}{SANITIZE_REPORT}")).await;
        let changes = changes.context(format_args!("database {name:?}"))?;
        removed.extend(changes.iter().map(|change| format!("{name}: {change}")));
    }
    Ok(removed)
}

/// The lines that `script` prints.
async fn psql(url: &str, script: &str) -> Result<Vec<String>> {
    let mut psql = Command::from(postgres_client("psql", url));
    // These outrank what the tenant has set for the database.
    psql.env(
        "PGOPTIONS",
        "-c role=none -c default_transaction_read_only=off -c statement_timeout=0",
    );
    psql.args(["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"]);
    psql.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = psql.spawn().context("run psql")?;
    // A psql that has already failed says why below.
    let _ = child.stdin.take().expect("it is piped").write_all(script.as_bytes()).await;
    let output = child.wait_with_output().await?;
    if !output.status.success() {
        return Err(Error::unavailable(String::from_utf8_lossy(&output.stderr).trim_end()));
    }
    Ok(String::from_utf8_lossy(&output.stdout).lines().map(str::to_owned).collect())
}

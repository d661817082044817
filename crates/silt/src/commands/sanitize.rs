//! `silt tenant sanitize`: does for a running tenant what an import does for its copy.

use std::io::{Seek, Write};

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use serde_json::json;
use silt_api::{UpdateTenant, UrlQuery};
use silt_base::{Context as _, Error, Result};
use silt_postgres::image::{APP_ROLE, Sanitizer, SuperuserAccess};
use tokio::task::spawn_blocking;

use super::branch_url::BranchUrl;
use super::connect::postgres_client;
use crate::context::Context;

/// A closed database can still be copied, or opened by its owner.
const OPEN_DATABASES: &str =
    "UPDATE pg_catalog.pg_database SET datallowconn = true WHERE NOT datallowconn RETURNING oid";

#[derive(clap::Args)]
#[command(after_help = "\
It changes every database of every branch, and needs an operator's token, and PostgreSQL 15's
programs with the tenant's extensions. The past stays as it was, so also change the passwords
that the source held.")]
pub struct Sanitize {
    tenant: String,
}

impl Sanitize {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, tenant) = (context.client()?, &self.tenant);
        let (mut removed, mut failures) = (Vec::new(), Vec::new());
        let sanitizer = spawn_blocking(|| Sanitizer::new(&std::env::temp_dir()));
        let mut sanitizer = sanitizer.await.map_err(Error::internal)??;
        for branch in client.all_branches(tenant, "").await? {
            let admin = UrlQuery { at: None, admin: true };
            let url = client.url(tenant, &branch.name, admin).await?.url;
            let path = format!("{tenant}/{}", branch.name);
            let work = spawn_blocking(move || (sanitize_branch(&mut sanitizer, &url), sanitizer));
            let changes;
            (changes, sanitizer) = work.await.map_err(Error::internal)?;
            match changes {
                Ok(changes) => removed.extend(changes.iter().map(|it| format!("{path}, {it}"))),
                // One fork must not keep the others from being mended.
                Err(error) => failures.push(format!("{path}: {error}")),
            }
        }
        let lines = removed.iter().map(|what| format!("Sanitized {what}\n")).collect::<String>();
        if !failures.is_empty() {
            eprint!("{lines}");
            return Err(Error::conflict(format_args!(
                "the other branches are sanitized; mend or delete these, and run this again:\n{}",
                failures.join("\n")
            )));
        }
        client
            .update_tenant(tenant, &UpdateTenant { sanitized: true, ..Default::default() })
            .await?;
        let text = format_args!("{lines}{} changes to {tenant}.", removed.len());
        context.output.show(&json!({ "removed": removed }), text)
    }
}

fn sanitize_branch(sanitizer: &mut Sanitizer, url: &str) -> Result<Vec<String>> {
    let branch = Branch(BranchUrl::parse(url)?);
    let opened = psql(url, OPEN_DATABASES)?;
    let mut sanitize = || {
        let cleared = sanitizer.clear_catalogs(&branch)?;
        Ok([cleared, sanitizer.sanitize(&branch, APP_ROLE)?].concat())
    };
    let changes = sanitize();
    let close = |id: u32| {
        format!(
            "UPDATE pg_catalog.pg_database SET datallowconn = false
             WHERE oid OPERATOR(pg_catalog.=) '{id}'::pg_catalog.oid;"
        )
    };
    psql(url, &opened.lines().filter_map(|id| id.parse().ok()).map(close).collect::<String>())?;
    changes
}

struct Branch<'a>(BranchUrl<'a>);

impl SuperuserAccess for Branch<'_> {
    fn run_script(&self, database: &[u8], script: &str) -> Result<String> {
        let name = percent_encode(database, NON_ALPHANUMERIC).to_string();
        psql(&self.0.with_database(&name), script)
    }
}

/// What `script` prints.
fn psql(url: &str, script: &str) -> Result<String> {
    let mut input = tempfile::tempfile()?;
    input.write_all(script.as_bytes())?;
    input.rewind()?;
    let mut psql = postgres_client("psql", url);
    // These outrank what the tenant has set for the database.
    psql.env("PGCLIENTENCODING", "SQL_ASCII").env(
        "PGOPTIONS",
        "-c role=none -c default_transaction_read_only=off -c statement_timeout=0 \
         -c lock_timeout=10s",
    );
    psql.args(["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"]);
    let output = psql.stdin(input).output().context("run psql")?;
    if !output.status.success() {
        return Err(Error::unavailable(String::from_utf8_lossy(&output.stderr).trim_end()));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

//! `silt diff`.

mod dump;

use std::process::{ExitCode, Stdio};
use std::str::FromStr;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::json;
use silt_api::{At, Client, PostgresUrl, UrlQuery};
use silt_base::{Context as _, Error, Result};
use similar::TextDiff;

use super::arguments::BranchPath;
use super::connect::postgres_client;
use crate::context::Context;

/// Each database's name, whether the caller may connect to it, and the encoding for its dump, as
/// JSON. Nothing can be converted from `SQL_ASCII`.
const DATABASES: &str = "select pg_catalog.json_agg(pg_catalog.json_build_array(datname,
        datallowconn and datconnlimit not in (-2, 0)
            and pg_catalog.has_database_privilege(oid, 'connect'),
        case encoding when 0 then 'SQL_ASCII' else 'UTF8' end)
        order by datname)
    from pg_catalog.pg_database where datname <> 'template0'";
/// `pg_dump` leaves these out.
const INVALID_INDEXES: &str = "set search_path = '';
    select 'Invalid: ' || pg_get_indexdef(indexrelid) from pg_index where not indisvalid order by 1";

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

#[derive(Clone)]
struct Side {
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
    /// The roles, and then each database with its settings and its schema.
    async fn schema(&self, client: &Client) -> Result<String> {
        let which = UrlQuery { at: self.at, admin: false };
        let url = &client.url(&self.path.tenant, &self.path.branch, which).await?.url;
        let query = psql_arguments(DATABASES);
        let listing = match self.output_of("psql", url, &query).await {
            // The branch may have dropped the database that its URL names.
            Err(error) => self
                .output_of("psql", &with_database(url, "postgres")?, &query)
                .await
                .or(Err(error))?,
            listing => listing?,
        };
        let databases: Vec<(String, bool, String)> =
            serde_json::from_slice(&listing).map_err(Error::internal).context(&self.label)?;

        let (any, ..) = databases.iter().find(|(_, is_open, _)| *is_open).ok_or_else(|| {
            Error::unavailable(format_args!("{} has no database to connect to", self.label))
        })?;
        // A name by itself would be taken for a connection string if it had `=` in it.
        let any = format!("dbname='{}'", any.replace('\\', r"\\").replace('\'', r"\'"));
        let roles = ["--roles-only", "--no-role-passwords", "--database", &any];
        let mut text = dump::essence(&self.output_of("pg_dumpall", url, &roles).await?);
        for (name, is_open, encoding) in &databases {
            if *is_open {
                let (url, schema) = (
                    with_database(url, name)?,
                    ["--schema-only", "--create", "--encoding", encoding],
                );
                text += &dump::essence(&self.output_of("pg_dump", &url, &schema).await?);
                let invalid = psql_arguments(INVALID_INDEXES);
                text += &dump::essence(&self.output_of("psql", &url, &invalid).await?);
            } else {
                eprintln!(
                    "{}: database {name:?} is closed, so only its name is compared",
                    self.label
                );
                text += &format!("-- Database {name:?}, which is closed\n");
            }
        }
        Ok(text)
    }

    async fn output_of(&self, program: &str, url: &str, arguments: &[&str]) -> Result<Vec<u8>> {
        let mut command = tokio::process::Command::from(postgres_client(program, url)?);
        // The names of roles and databases have no encoding of their own, so none is converted.
        command.env("PGCLIENTENCODING", "SQL_ASCII");
        let output = command.args(arguments).stdin(Stdio::null()).output().await;
        let output = output.context(format_args!("run {program}"))?;
        if !output.status.success() {
            let complaint = String::from_utf8_lossy(&output.stderr);
            return Err(Error::unavailable(format_args!("{}: {}", self.label, complaint.trim())));
        }
        Ok(output.stdout)
    }
}

fn psql_arguments(sql: &str) -> [&str; 6] {
    ["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--command", sql]
}

fn with_database(url: &str, name: &str) -> Result<String> {
    let name = utf8_percent_encode(name, NON_ALPHANUMERIC).to_string();
    Ok(PostgresUrl::parse(url)?.with_database(&name))
}

impl Diff {
    pub async fn run(self, context: &Context) -> Result<ExitCode> {
        let client = context.client()?;
        let (old, new) = tokio::try_join!(self.old.schema(&client), self.new.schema(&client))?;
        let changes = TextDiff::from_lines(&old, &new);
        let diff = changes.unified_diff().header(&self.old.label, &self.new.label).to_string();
        let is_same = diff.is_empty();
        let text = if is_same { "The schemas are the same." } else { diff.trim_end() };
        context
            .output
            .show(&json!({ "same": is_same, "diff": diff }), super::logs::printable_lines(text))?;
        Ok(ExitCode::from(u8::from(self.exit_code && !is_same)))
    }
}

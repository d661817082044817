//! `silt diff`.

mod dump;

use std::process::{ExitCode, Output, Stdio};
use std::str::FromStr;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::json;
use silt_api::{At, Client, PostgresUrl, UrlQuery};
use silt_base::{Context as _, Error, Result};
use silt_logical::dump_without_locks;
use silt_postgres::Binaries;
use similar::TextDiff;

use super::arguments::{BranchPath, moment};
use super::connect::postgres_client;
use crate::context::Context;

/// The major version, whether the caller is a superuser, and then each database's name, whether the
/// caller may connect to it, and the encoding for its dump, as JSON.
/// Nothing can be converted from `SQL_ASCII`.
const DATABASES: &str = "select pg_catalog.json_build_array(
    pg_catalog.current_setting('server_version_num')::int / 10000,
    (select rolsuper from pg_catalog.pg_roles where rolname = session_user),
    pg_catalog.json_agg(pg_catalog.json_build_array(datname,
        datallowconn and datconnlimit not in (-2, 0)
            and pg_catalog.has_database_privilege(oid, 'connect'),
        case encoding when 0 then 'SQL_ASCII' else 'UTF8' end)
        order by datname))
    from pg_catalog.pg_database where datname <> 'template0'";
/// What `pg_dump` leaves out: the versions of extensions, what belongs to each, invalid indexes, and
/// the type of an identity's sequence.
const NOT_DUMPED: &str = "set search_path = '';
    select format('Extension %I has version %s', extname, extversion) from pg_extension order by extname;
    select format('Extension %I has %s', extname, pg_describe_object(classid, objid, 0)) collate \"C\"
    from pg_depend join pg_extension on (refclassid, refobjid) = (pg_extension.tableoid, oid)
    where deptype = 'e' order by 1;
    select 'Invalid: ' || pg_get_indexdef(indexrelid) from pg_index join pg_class on oid = indexrelid
    where not indisvalid and relpersistence <> 't' order by 1;
    select format('Sequence %s has type %s', seqrelid::regclass, seqtypid::regtype) collate \"C\"
    from pg_sequence join pg_class s on oid = seqrelid
    join pg_depend on (classid, objid, deptype) = (s.tableoid, oid, 'i')
    join pg_attribute on (attrelid, attnum) = (refobjid, refobjsubid)
    where seqtypid <> atttypid and relpersistence <> 't' order by 1";

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  silt diff shop/pr-7\n  silt diff shop/main shop/pr-7\n  \
                        silt diff shop/main@2027-01-04T10:00:00Z shop/main")]
pub struct Diff {
    /// The old side, whose own lines are marked with -. Given alone, it is a fork that is compared
    /// with the state from which it was forked
    #[arg(value_name = "TENANT/BRANCH[@LSN|TIME]")]
    first: Side,
    /// The new side, whose own lines are marked with +
    #[arg(value_name = "TENANT/BRANCH[@LSN|TIME]")]
    second: Option<Side>,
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
        Ok(Self { label: text.to_owned(), path: path.parse()?, at: at.map(moment).transpose()? })
    }
}

/// What [`DATABASES`] says of a side.
struct Server {
    url: String,
    major: u32,
    is_superuser: bool,
    databases: Vec<(String, bool, String)>,
}

impl Side {
    async fn server(&self, client: &Client) -> Result<Server> {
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
        let (major, is_superuser, databases) =
            serde_json::from_slice(&listing).map_err(Error::internal).context(&self.label)?;
        Ok(Server { url: url.clone(), major, is_superuser, databases })
    }

    /// The roles, and then each database with its settings and its schema, as Postgres `major` dumps them.
    async fn schema(
        &self,
        Server { url, databases, .. }: &Server,
        major: u32,
        locks: bool,
    ) -> Result<String> {
        let [pg_dump, pg_dumpall] = ["pg_dump", "pg_dumpall"].map(|name| program_of(major, name));
        let (any, ..) = databases.iter().find(|(_, is_open, _)| *is_open).ok_or_else(|| {
            Error::unavailable(format_args!("{} has no database to connect to", self.label))
        })?;
        // A name by itself would be taken for a connection string if it had `=` in it.
        let any = format!("dbname='{}'", any.replace('\\', r"\\").replace('\'', r"\'"));
        let roles = ["--roles-only", "--no-role-passwords", "--database", &any];
        let mut text = dump::essence(&self.output_of(&pg_dumpall, url, &roles).await?);
        for (name, is_open, encoding) in databases {
            if *is_open {
                let (url, schema) = (
                    with_database(url, name)?,
                    ["--schema-only", "--create", "--encoding", encoding],
                );
                let dump = if locks {
                    self.output_of(&pg_dump, &url, &schema).await?
                } else {
                    let mut command = tokio::process::Command::new(&pg_dump);
                    self.printed(dump_without_locks(&url.parse()?, command.args(schema)).await?)?
                };
                text += &dump::essence(&dump);
                let rest = psql_arguments(NOT_DUMPED);
                text += &dump::essence(&self.output_of("psql", &url, &rest).await?);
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
        self.printed(output.context(format_args!("run {program}"))?)
    }

    fn printed(&self, output: Output) -> Result<Vec<u8>> {
        if !output.status.success() {
            let complaint = String::from_utf8_lossy(&output.stderr);
            return Err(Error::unavailable(format_args!("{}: {}", self.label, complaint.trim())));
        }
        Ok(output.stdout)
    }
}

/// That version's own program where it is installed, and else the one on the `PATH`.
fn program_of(major: u32, name: &str) -> String {
    let own = || Some(Binaries::find(major.to_string().parse().ok()?).ok()?.path(name));
    own()
        .filter(|path| path.exists())
        .map_or_else(|| name.into(), |path| path.display().to_string())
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
        let (client, Self { first, second, exit_code }) = (context.client()?, self);
        let diff = match second {
            Some(second) => Comparison { old: first, new: second }.diff(&client).await?,
            None => since_fork(&client, first).await?,
        };
        let is_same = diff.is_empty();
        let text = if is_same { "The schemas are the same." } else { diff.trim_end() };
        context
            .output
            .show(&json!({ "same": is_same, "diff": diff }), super::logs::printable_lines(text))?;
        Ok(ExitCode::from(u8::from(exit_code && !is_same)))
    }
}

/// The old side is the fork's own first state, and not its parent's. So it takes no right that the
/// fork's maker lacks, and does not depend on what has become of the parent.
async fn since_fork(client: &Client, fork: Side) -> Result<String> {
    let path = &fork.path.clone();
    let before = client.branch(&path.tenant, &path.branch).await?;
    if before.parent.is_none() {
        return Err(Error::invalid(format_args!(
            "{path} is no fork: name two sides, as in `silt diff {path}@TIME {path}`"
        )));
    }
    let old = format!("{path}@{}", before.forked_at).parse()?;
    let diff = Comparison { old, new: fork }.diff(client).await?;
    if client.branch(&path.tenant, &path.branch).await?.timeline != before.timeline {
        return Err(Error::conflict(format_args!(
            "{path} was reset or restored meanwhile: try again"
        )));
    }
    Ok(diff)
}

struct Comparison {
    old: Side,
    new: Side,
}

impl Comparison {
    /// A unified diff, which is empty if the schemas are the same.
    async fn diff(&self, client: &Client) -> Result<String> {
        let (old, new) = tokio::try_join!(self.old.server(client), self.new.server(client))?;
        // Servers are often hardened by closing that template, which `app` can neither open nor change.
        let closed =
            old.databases.iter().find(|(name, is_open, _)| !is_open && name != "template1");
        // Two versions of `pg_dump` would word the same schema differently.
        let major = old.major.max(new.major);
        // A fork lets `app` in as a superuser only if Silt itself has made it one.
        let is_promoted = [(&self.old, &old), (&self.new, &new)]
            .iter()
            .any(|(side, server)| server.is_superuser && side.path.branch != "main");
        let schemas = async |locks| {
            tokio::try_join!(
                self.old.schema(&old, major, locks),
                self.new.schema(&new, major, locks)
            )
        };
        let (old, new) = match Box::pin(schemas(true)).await {
            // `app` cannot lock a table that it may not read.
            Err(error) if error.to_string().contains("LOCK TABLE") => {
                Box::pin(schemas(false)).await?
            }
            both => both?,
        };
        let [old, new] = [old, new].map(|text| match is_promoted {
            true => dump::with_ordinary_app(&text),
            false => text,
        });
        let changes = TextDiff::from_lines(&old, &new);
        let diff = changes.unified_diff().header(&self.old.label, &self.new.label).to_string();
        if diff.is_empty()
            && let Some((name, ..)) = closed
        {
            return Err(Error::conflict(format_args!(
                "cannot tell whether the schemas are the same, since database {name:?} is closed: \
                 let `app` connect to it. The open databases do not differ"
            )));
        }
        Ok(diff)
    }
}

//! `silt tenant sanitize`: does for a running tenant what an import does for its copy.

use std::collections::HashSet;
use std::io::{Seek, Write};

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use serde_json::json;
use silt_api::{
    Branch, Client, FIRST_BRANCH, PostgresUrl, SanitizedBranch, SanitizingStep, UpdateTenant,
    UrlQuery,
};
use silt_base::{ClusterVersion, Context as _, Error, ErrorKind, PostgresVersion, Result};
use silt_postgres::directory::superuser_options;
use silt_postgres::image::{
    CLOSE_DATABASES, OPEN_DATABASES, Sanitizer, Subject, SuperuserAccess, roles,
};
use tokio::task::spawn_blocking;

use super::connect::postgres_client;
use super::logs::{printable, printable_lines};
use crate::context::Context;

/// A session keeps a role that it has set, even once it may no longer set it.
const END_SESSIONS: &str = "SET search_path = pg_catalog;
    SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_get_activity(NULL)
    WHERE backend_type = 'client backend' AND pg_get_userbyid(usesysid) <> session_user";
const ROUNDS_MAX: usize = 4;

#[derive(clap::Args)]
#[command(after_help = "\
It changes every database of every branch, and ends their sessions. It needs an operator's token,
and the tenant's version of Postgres with its extensions. The past stays as it was, so also change
the passwords that the source held. Only `silt url --admin` then opens that past, and a fork, restore
or undelete of it, until this has been run on that branch.")]
pub struct Sanitize {
    tenant: String,
    /// Only this branch
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
}

impl Sanitize {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, tenant) = (context.client()?, &self.tenant);
        let (mut removed, mut failures) = (Vec::new(), Vec::new());
        let version = client.tenant(tenant).await?.postgres;
        let superuser = superuser_name(&client).await?;
        let sanitizer =
            spawn_blocking(move || Sanitizer::labelling(&std::env::temp_dir(), version, superuser));
        let mut sanitizer = sanitizer.await.map_err(Error::internal)??;
        if let Some(name) = &self.branch {
            // A wrong name must not pass for a run that was cut short.
            client.branch(tenant, name).await?;
        }
        let begun = UpdateTenant { sanitizing: Some(SanitizingStep::Begun), ..Default::default() };
        client.update_tenant(tenant, &begun).await?;
        // Meanwhile, branches are forked from those that have not had their turn, or put back.
        let (mut listed, mut pending) = (HashSet::new(), Vec::new());
        let (mut has_round_changed, mut has_production_failed) = (false, false);
        loop {
            // A branch that was undeleted before a change came back open, and looks like a new fork.
            let may_skip = !std::mem::take(&mut has_round_changed);
            let just_done = Vec::from_iter(pending.drain(..).map(|(name, _)| name));
            let branches = match &self.branch {
                Some(name) => vec![client.branch(tenant, name).await?],
                None => client.all_branches(tenant, "").await?,
            };
            let is_settled = |name: &String| {
                let is_listed = |it: &Branch| it.name == *name && listed.contains(&it.timeline);
                may_skip && !just_done.contains(name) && branches.iter().any(is_listed)
            };
            let new = branches.iter().filter(|branch| !listed.contains(&branch.timeline));
            let doubtful = new.filter(|branch| !branch.parent.as_ref().is_some_and(is_settled));
            pending.extend(doubtful.map(|branch| (branch.name.clone(), branch.timeline)));
            if pending.is_empty() {
                break;
            }
            listed.extend(branches.iter().map(|branch| branch.timeline));
            for (name, timeline) in &pending {
                let url = match client.url(tenant, name, UrlQuery { at: None, admin: true }).await {
                    Err(error) if error.kind() == ErrorKind::NotFound => continue,
                    answer => answer?.url,
                };
                let its_url = url.clone();
                let work = move || (sanitize_branch(&mut sanitizer, &its_url, version), sanitizer);
                let outcome;
                (outcome, sanitizer) = spawn_blocking(work).await.map_err(Error::internal)?;
                let path = format!("{tenant}/{name}");
                let record = async {
                    let (changes, has_changed) = outcome?;
                    has_round_changed |= has_changed;
                    removed.extend(changes.iter().map(|it| format!("{path}, {it}")));
                    let done = SanitizedBranch { timeline: *timeline, has_changed };
                    client.record_sanitized(tenant, name, &done).await?;
                    if has_changed {
                        let forget = move || psql(&url, version, &Sanitizer::forget_removals());
                        spawn_blocking(forget).await.map_err(Error::internal)??;
                    }
                    Ok::<_, Error>(())
                };
                match record.await {
                    // One fork must not keep the others from being mended.
                    Err(error) if error.kind() != ErrorKind::NotFound => {
                        failures.push(format!("{path}: {error}"));
                        has_production_failed |= name == FIRST_BRANCH
                            || branches.iter().any(|it| it.name == *name && it.protected);
                    }
                    _ => {}
                }
            }
        }
        let lines = removed
            .iter()
            .map(|what| format!("Sanitized {}\n", printable(what)))
            .collect::<String>();
        if !failures.is_empty() {
            eprint!("{lines}");
            // A fork that has itself refused must keep neither its own ways open nor the past's.
            if self.branch.is_none() && !has_production_failed {
                if client.tenant(tenant).await?.needs_sanitizing {
                    failures.push("Until then only `silt url --admin` opens them.".into());
                }
                let close = UpdateTenant { sanitized: true, ..Default::default() };
                client.update_tenant(tenant, &close).await?;
            }
            return Err(Error::conflict(format_args!(
                "the other branches are sanitized; mend or delete these, and run this again:\n{}",
                printable_lines(&failures.join("\n"))
            )));
        }
        let sanitized = self.branch.is_none() || !client.tenant(tenant).await?.needs_sanitizing;
        let end = match self.branch {
            Some(_) => SanitizingStep::EndedForOneBranch,
            None => SanitizingStep::EndedForAllBranches,
        };
        let done = UpdateTenant { sanitized, sanitizing: Some(end), ..Default::default() };
        client.update_tenant(tenant, &done).await?;
        let text = format_args!("{lines}{} changes to {tenant}.", removed.len());
        context.output.show(&json!({ "removed": removed }), text)
    }
}

/// What this cluster calls a superuser that has given its name to an ordinary role.
pub async fn superuser_name(client: &Client) -> Result<&'static str> {
    Ok(roles::superuser_at(ClusterVersion(client.upgrade().await?.cluster_version)))
}

/// Returns this run's changes, and whether the past has something harmful that the present has not.
fn sanitize_branch(
    sanitizer: &mut Sanitizer,
    url: &str,
    version: PostgresVersion,
) -> Result<(Vec<String>, bool)> {
    let branch = RunningBranch(PostgresUrl::parse(url)?, version);
    psql(url, version, &[CLOSE_DATABASES, OPEN_DATABASES].concat())?;
    let mut sanitize = || {
        let (mut changes, mut was_harmful) = (Vec::new(), false);
        // A session that began before a change may have used what it removed.
        for _ in 0..ROUNDS_MAX {
            let mut round = sanitizer.clear_catalogs(&branch)?;
            psql(url, version, END_SESSIONS)?;
            round.extend(sanitizer.sanitize(&branch, Subject::Branch)?);
            if round.is_empty() {
                // Such a session may also have deleted the label.
                return Ok((changes, was_harmful || Sanitizer::has_removed(&branch)?));
            }
            was_harmful |= round.iter().any(|change| change.is_harmful);
            changes.extend(round.into_iter().map(|change| change.line));
        }
        Err(Error::conflict("its sessions keep bringing back what is removed"))
    };
    let changes = sanitize();
    psql(url, version, CLOSE_DATABASES)?;
    changes
}

struct RunningBranch<'a>(PostgresUrl<'a>, PostgresVersion);

impl SuperuserAccess for RunningBranch<'_> {
    fn run_script(&self, database: &[u8], script: &str) -> Result<String> {
        let name = percent_encode(database, NON_ALPHANUMERIC).to_string();
        psql(&self.0.with_database(&name), self.1, script)
    }
}

/// What `script` prints.
fn psql(url: &str, version: PostgresVersion, script: &str) -> Result<String> {
    let mut input = tempfile::tempfile()?;
    input.write_all(script.as_bytes())?;
    input.rewind()?;
    let mut psql = postgres_client("psql", url)?;
    let options = superuser_options(version) + " -c lock_timeout=10s";
    psql.env("PGCLIENTENCODING", "SQL_ASCII").env("PGOPTIONS", options);
    psql.args(["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"]);
    let output = psql.stdin(input).output().context("run psql")?;
    if !output.status.success() {
        return Err(Error::unavailable(String::from_utf8_lossy(&output.stderr).trim_end()));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

//! `silt tenant import` over SQL: one database, loaded on a branch that then replaces `main`.

use std::num::NonZeroUsize;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use silt_api::{
    Client, CreateTenant, DeleteIfUnused, FIRST_BRANCH, ReplaceBranch, ReplaceQuery, StopCompute,
    Tenant, UndeleteBranch, UrlQuery,
};
use silt_base::{Context, Error, PostgresVersion, Result, TenantId};
use silt_logical::{Masking, MaskingKey, Plan, Rules, Server, Snapshot, Target};

use super::omissions::Tolerance;
use super::shard_count;
use super::staging::on_empty_branch;
use crate::interruption::StopRequests;
use crate::progress::Progress;

const USED_MAIN: &str = "main-before-import";
const KEY_VARIABLE: &str = "SILT_MASKING_KEY";
const SESSIONS: NonZeroUsize = NonZeroUsize::new(8).unwrap();

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "Copying over SQL, which each of these implies")]
pub struct Options {
    /// Copy one database over SQL, even if the server would give its files
    #[arg(long)]
    logical: bool,
    /// Mask rows by these rules, which `silt masking draft` begins; SILT_MASKING_KEY fixes the hashes
    #[arg(long, value_name = "FILE", group = "masked_or_not")]
    masking: Option<PathBuf>,
    /// Mask nothing; a refresh has to say so, and tokens made with `--from main` then fork it no more
    #[arg(long, group = "masked_or_not")]
    unmasked: bool,
    /// Replace `main` of an existing tenant, under the same URL, once the copy is whole
    #[arg(long, requires = "masked_or_not", conflicts_with_all = ["postgres", "shards", "history"])]
    pub refresh: bool,
    /// Refresh with stricter rules, although forks and the former `main` keep what those now mask
    #[arg(long, requires = "refresh")]
    keep_earlier_copies: bool,
    /// The new tenant's major version [default: the source's]
    #[arg(long, value_name = "VERSION")]
    postgres: Option<PostgresVersion>,
    /// How many sessions copy side by side [default: 8]
    #[arg(long, value_name = "COUNT")]
    sessions: Option<NonZeroUsize>,
    /// Have a superuser create this extension, if the source has it
    #[arg(long, value_name = "NAME")]
    trust_extension: Vec<String>,
}

impl Options {
    pub fn are_given(&self) -> bool {
        *self != Self::default()
    }

    /// Makes the tenant that is `wanted`, unless this is a refresh.
    pub async fn import(
        &self,
        client: &Client,
        source: Server,
        wanted: CreateTenant,
        tolerance: Tolerance,
    ) -> Result<Tenant> {
        let stop = &mut StopRequests::listen()?;
        if self.refresh {
            let tenant = client.tenant(&wanted.name).await?;
            let (plan, _) = stop.interrupt(self.plan(source, Some(tenant.postgres))).await?;
            if !self.keep_earlier_copies {
                stop.interrupt(check_no_stricter(client, &tenant.name, &plan)).await?;
            }
            return self
                .copy(client, &tenant.name, None, plan, tolerance, stop)
                .await
                .and(Ok(tenant));
        }
        let (plan, version) = stop.interrupt(self.plan(source, self.postgres)).await?;
        let choose =
            async { shard_count::choose(client, wanted.shards, plan.source_bytes().await?).await };
        let shards = stop.interrupt(choose).await?;
        let tenant = client
            .create_tenant(&CreateTenant { postgres: Some(version), shards, ..wanted })
            .await?;
        // This command may stand still for any time, so it acts only on the `main` that it has made.
        let id = tenant.id;
        let copied = self.copy(client, &tenant.name, Some(id), plan, tolerance, stop).await;
        if copied.is_err()
            && let Err(error) =
                client.delete_unused_tenant(&tenant.name, &DeleteIfUnused { id }).await
        {
            eprintln!("warning: the tenant {} was not deleted again: {error}", tenant.name);
        }
        copied.and(Ok(tenant))
    }

    async fn plan(
        &self,
        source: Server,
        version: Option<PostgresVersion>,
    ) -> Result<(Plan, PostgresVersion)> {
        let rules = self.masking.as_deref().map(Rules::read).transpose()?;
        let snapshot = Snapshot::take(source).await?;
        let version = snapshot.version_for_copy(version)?;
        let sessions = self.sessions.unwrap_or(SESSIONS);
        let masking = match rules {
            Some(rules) => Some(Masking::new(&rules, masking_key()?, &snapshot, sessions).await?),
            None => None,
        };
        let mut plan = Plan::new(snapshot, version, masking).await?;
        plan.vouch_for(&self.trust_extension).await?;
        Ok((plan, version))
    }

    async fn copy(
        &self,
        client: &Client,
        tenant: &str,
        if_first_of: Option<TenantId>,
        mut plan: Plan,
        tolerance: Tolerance,
        stop: &mut StopRequests,
    ) -> Result<()> {
        let mut rehearse = async |_: &str, target: &Target| plan.rehearse(target).await;
        while !on_empty_branch(client, tenant, stop, &mut rehearse).await? {}
        tolerance.accept(plan.omissions()).map_err(suggest_extensions)?;
        let load = on_empty_branch(client, tenant, stop, async |branch, target| {
            let mut progress = Progress::new("Copying");
            let report = |done, total| progress.report(done, total);
            tolerance
                .accept(&plan.load(target, self.sessions.unwrap_or(SESSIONS), report).await?)?;
            // Only a clean stop saves the rows of unlogged tables.
            client.stop_compute(tenant, branch, StopCompute::default()).await?;
            let wanted = ReplaceBranch { with: branch.into(), masked: self.masking.is_some() };
            replace_main(client, tenant, &wanted, if_first_of).await
        });
        load.await
    }
}

/// Any table or view may be missing for lack of an extension.
fn suggest_extensions(error: Error) -> Error {
    Error::invalid(format_args!("{error}\nIf they need an extension, see --trust-extension."))
}

/// A refresh removes nothing that has arrived, and only the user can say whether that may stay.
async fn check_no_stricter(client: &Client, tenant: &str, plan: &Plan) -> Result<()> {
    let main = client.url(tenant, FIRST_BRANCH, UrlQuery::default()).await?.url.parse()?;
    let purge = format!("run `silt tenant delete {tenant} --purge` and import again");
    let stricter = plan.stricter_than(&main).await;
    match stricter
        .context("reading the earlier rules from `main`, which --keep-earlier-copies skips")?
    {
        None => eprintln!(
            "warning: {tenant}/{FIRST_BRANCH} has no record of its rules. If these are stricter, its \
             forks and its past keep what they now mask: to remove that, {purge}"
        ),
        Some(columns) if columns.is_empty() => {}
        Some(columns) => {
            return Err(Error::conflict(format_args!(
                "nothing was copied, since these rules are stricter than the last for {}. Forks and \
                 the former `main` would keep what has arrived. To remove that, {purge}. To keep it, \
                 add --keep-earlier-copies",
                columns.join(", ")
            )));
        }
    }
    Ok(())
}

/// A first import was not asked to replace anything, so what was written to `main` meanwhile stays.
async fn replace_main(
    client: &Client,
    tenant: &str,
    wanted: &ReplaceBranch,
    if_first_of: Option<TenantId>,
) -> Result<()> {
    let is_written = if_first_of.is_some() && {
        let (main, head) = tokio::try_join!(
            client.branch(tenant, FIRST_BRANCH),
            client.resolve(tenant, FIRST_BRANCH, None)
        )?;
        head != main.forked_at
    };
    client.replace_branch(tenant, FIRST_BRANCH, wanted, ReplaceQuery { if_first_of }).await?;
    if is_written {
        let keep = UndeleteBranch { id: None, name: Some(USED_MAIN.into()) };
        let kept = client.undelete_branch(tenant, FIRST_BRANCH, &keep).await;
        kept.context("the copy has replaced a `main` that was used meanwhile; undelete that")?;
        eprintln!("`main` was used during the import. What it held is now {tenant}/{USED_MAIN}.");
    }
    Ok(())
}

fn masking_key() -> Result<MaskingKey> {
    match std::env::var_os(KEY_VARIABLE) {
        Some(secret) => MaskingKey::from_secret(secret.as_bytes()).context(KEY_VARIABLE),
        None => Ok(MaskingKey::random()),
    }
}

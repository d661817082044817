//! A branch's own options and its tenant's settings of Postgres, and how running computes get them.
//!
//! Compute hosts try a change before it is committed, so none is stored that keeps Postgres from
//! starting. A writer that started before the commit is told afterwards.

use std::collections::BTreeSet;

use futures::{TryStreamExt, stream};
use silt_api::{UpdateBranch, UpdateTenant};
use silt_base::{BranchOptions, ClusterVersion, Error, ErrorKind, Result, TenantSettings};

use super::{BranchPath, Branches};
use crate::rows::{Branch, RequestId, Tenant, TenantFacts, Work};

const SETTINGS_MAX: usize = 100;
const NAME_BYTES_MAX: usize = 127;
const VALUE_BYTES_MAX: usize = 1000;
const BRANCHES_TOLD_AT_ONCE: usize = 16;

impl Branches {
    /// Returns once no writer runs with the former options.
    pub async fn set_options(
        &self,
        path: BranchPath<'_>,
        wanted: &UpdateBranch,
        version: ClusterVersion,
        request: RequestId,
    ) -> Result<Branch> {
        check_version(version, "a branch's own options")?;
        if wanted.size.is_some() {
            request.caller.require_operator()?;
        }
        let before = self.get(path).await?;
        request.caller.require_access(&before)?;
        let tried = with_changes(before.options, wanted).0.fixed_at_start();
        // The way back to the defaults must be open whatever has become of the hosts.
        if tried != before.options.fixed_at_start() && !tried.is_default() {
            let Tenant { facts, settings, .. } = path.tenant;
            self.computes.try_start(facts.postgres, tried, settings).await?;
        }
        let change = |branch: &mut Branch| {
            let (options, detail) = with_changes(branch.options, wanted);
            branch.options = options;
            (options.fixed_at_start() == tried).then_some(detail).ok_or_else(changed_meanwhile)
        };
        let facts = &path.tenant.facts;
        let task = Work::TellOptions(facts.clone(), Some(path.name.into())).backstop();
        let branch = self.update(path, request, "branch.update", change, Some(task)).await?;
        self.tell_options(facts, Some(path.name)).await?;
        Ok(branch)
    }

    /// Fails unless each of the tenant's branches would start with the settings that are wanted.
    pub async fn try_settings(
        &self,
        tenant: &Tenant,
        wanted: &UpdateTenant,
        version: ClusterVersion,
    ) -> Result<()> {
        check_version(version, "a tenant's own settings")?;
        let settings = settings_with_changes(&tenant.settings, wanted)?;
        if settings.is_empty() {
            return Ok(());
        }
        let branches = self.rows.scan(Branch::of(tenant.facts.id));
        let mut kinds: BTreeSet<_> =
            branches.map_ok(|it| it.options.fixed_at_start()).try_collect().await?;
        // A new fork has these.
        kinds.insert(BranchOptions::default());
        for options in kinds {
            self.computes.try_start(tenant.facts.postgres, options, &settings).await?;
        }
        Ok(())
    }

    /// Tells the writer of the branch, or else of each of the tenant's, how it is to run now.
    pub async fn tell_options(&self, tenant: &TenantFacts, branch: Option<&str>) -> Result<()> {
        let names = match branch {
            Some(name) => vec![name.to_owned()],
            None => {
                self.rows.scan(Branch::of(tenant.id)).map_ok(|it| it.name).try_collect().await?
            }
        };
        let tell = |name: String| async move { self.tell_writer(tenant, &name).await };
        let names = stream::iter(names.into_iter().map(Ok));
        names.try_for_each_concurrent(BRANCHES_TOLD_AT_ONCE, tell).await
    }

    async fn tell_writer(&self, facts: &TenantFacts, name: &str) -> Result<()> {
        let mut told = None;
        // Another controller may tell it of a later change first.
        while let Some(branch) = self.rows.get(&Branch::at(facts.id, name)).await?
            && let Some(writer) = self.computes.writer(branch.timeline).await?
            && let Some(tenant) = self.rows.get(&Tenant::at(&facts.name)).await?
            && tenant.facts.id == facts.id
            && let now = (branch.options, tenant.settings)
            && told.replace(now.clone()).as_ref() != Some(&now)
        {
            match self.computes.configure(&writer, now.0, now.1).await {
                Ok(true) => self.computes.stop_unless_stalled(&writer).await?,
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

/// Also describes the changes, for the audit log.
fn with_changes(mut options: BranchOptions, wanted: &UpdateBranch) -> (BranchOptions, String) {
    let mut changes = Vec::new();
    if let Some(size) = wanted.size {
        options.size = size;
        changes.push(format!("size {size}"));
    }
    if let Some(timeout) = wanted.idle_timeout_seconds {
        options.idle_timeout = timeout;
        changes.push(match timeout.map(|it| it.duration()) {
            Some(Some(time)) => format!("idle timeout {}", humantime::format_duration(time)),
            Some(None) => "no idle timeout".into(),
            None => "the default idle timeout".into(),
        });
    }
    if let Some(is_on) = wanted.logical_replication {
        options.is_logical = is_on;
        changes.push(format!("logical replication {}", if is_on { "on" } else { "off" }));
    }
    (options, changes.join(", "))
}

/// Checks only the form of names and values. Postgres judges the rest.
pub fn settings_with_changes(
    before: &TenantSettings,
    wanted: &UpdateTenant,
) -> Result<TenantSettings> {
    let is_word = |word: &str| {
        word.starts_with(|it: char| it.is_ascii_alphabetic() || it == '_')
            && word.chars().all(|it| it.is_ascii_alphanumeric() || it == '_')
    };
    let mut settings = before.clone();
    for (name, value) in &wanted.settings {
        if name.len() > NAME_BYTES_MAX || !name.splitn(2, '.').all(is_word) {
            return Err(Error::invalid(format_args!("{name:?} is not the name of a setting")));
        }
        match value {
            Some(value) if value.len() > VALUE_BYTES_MAX || value.contains(char::is_control) => {
                return Err(Error::invalid(format_args!(
                    "the value of {name} may have at most {VALUE_BYTES_MAX} bytes, and no control \
                     character"
                )));
            }
            Some(value) => settings.insert(name.to_ascii_lowercase(), value.clone()),
            None => settings.remove(&name.to_ascii_lowercase()),
        };
    }
    match settings.len() > SETTINGS_MAX {
        true => Err(Error::invalid(format_args!("a tenant has at most {SETTINGS_MAX} settings"))),
        false => Ok(settings),
    }
}

/// The hosts have tried another outcome than the change would have now.
pub fn changed_meanwhile() -> Error {
    Error::busy("another request has changed the same settings meanwhile: retry")
}

/// For features that an older controller or an older host would undo or ignore.
pub fn check_version(version: ClusterVersion, feature: &str) -> Result<()> {
    match version >= ClusterVersion::PRIMARIES {
        true => Ok(()),
        false => Err(Error::conflict(format_args!(
            "{feature} need cluster version {}: upgrade every node, and run `silt upgrade finish`",
            ClusterVersion::PRIMARIES
        ))),
    }
}

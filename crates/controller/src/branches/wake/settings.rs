//! Changes a branch's settings, and keeps it awake if they say so.

use std::time::Duration;

use futures::future::try_join_all;
use silt_api::{Timestamp, UpdateSettings, UpdatedSettings};
use silt_base::{Error, ErrorKind, Result, TenantId};
use silt_wire::Access;
use silt_wire::protocol::compute::{KEEP_AWAKE, SIZE, Settings};

use super::start::Woken;
use super::{BranchPath, Occasion, Waker};
use crate::cluster::hosts::Wishes;
use crate::rows::{Branch, Compute, RequestId, Slot, Tenant, Timeline, Work};

const SETTINGS_MAX: usize = 100;
const NAME_BYTES_MAX: usize = 63;
const VALUE_BYTES_MAX: usize = 500;
const KEEP_AWAKE_RETRY: Duration = Duration::from_secs(5);

/// What became of a running compute.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Applied {
    Reloaded,
    Stopped,
    Pending,
}

impl Waker {
    /// A host tries new values first. Removing settings needs no host, so it always works.
    pub async fn update_settings(
        &self,
        path: BranchPath<'_>,
        wanted: &UpdateSettings,
        request: RequestId,
    ) -> Result<UpdatedSettings> {
        let mut branch = self.branches.get(path).await?;
        request.caller.require_access(&branch)?;
        let costs = |name: &String| [SIZE, KEEP_AWAKE].contains(&name.to_lowercase().as_str());
        if wanted.settings.keys().any(costs) {
            request.caller.require_whole_tenant()?;
        }
        merge(&mut branch, wanted)?;
        if wanted.settings.values().any(Option::is_some) {
            self.try_settings(Woken { path, branch: &branch }).await?;
        }
        // A superuser can make its Postgres pass any setting, so a trial counts for no other branch.
        let tried = branch.id;
        let change = |branch: &mut Branch| match branch.id == tried {
            true => merge(branch, wanted),
            false => Err(Error::conflict(format_args!("{path} was replaced by another branch"))),
        };
        let branch = self.branches.update(path, request, "branch.set", change).await?;

        let slots = self.rows.all(Slot::of(branch.timeline)).await?;
        let apply = |compute| self.apply(compute, branch.settings(), !wanted.no_restart);
        let applied = try_join_all(slots.iter().flat_map(|slot| &slot.current).map(apply)).await?;
        Ok(UpdatedSettings {
            settings: branch.settings().clone(),
            restarted: applied.contains(&Applied::Stopped),
            restart_pending: applied.contains(&Applied::Pending),
        })
    }

    /// The trial holds no lease. If garbage collection overtakes it, it fails and can be repeated.
    async fn try_settings(&self, woken: Woken<'_>) -> Result<()> {
        let (_, point) = self.branches.resolve(woken.path, None).await?;
        let compute = self.place(&point.timeline, Wishes::default())?;
        let preparation = self.prepare(point.timeline, false);
        let access = Access::ReadAt(point.position);
        let spec = self.spec(woken, compute.id, access, preparation).await?;
        let host = self.computes.host(&compute);
        let tried = self.nodes.unless_down(compute.host, host.try_settings(spec)).await;
        tried.map_err(|error| match error.kind() {
            ErrorKind::NotKept => Error::unavailable(error),
            _ => error,
        })
    }

    async fn apply(
        &self,
        compute: &Compute,
        settings: &Settings,
        may_stop: bool,
    ) -> Result<Applied> {
        let host = self.computes.host(compute);
        let configure = host.configure(compute.id, settings.clone());
        match self.nodes.unless_down(compute.host, configure).await {
            Ok(true) => Ok(Applied::Reloaded),
            // A compute that its host does not know may yet start, with the old settings.
            Ok(false) | Err(_) if may_stop => {
                self.computes.stop(compute, false).await.map(|()| Applied::Stopped)
            }
            Ok(false) | Err(_) => Ok(Applied::Pending),
        }
    }

    /// Performs a [`Work::KeepAwake`].
    pub async fn keep_awake(&self, tenant: TenantId, name: &str) -> Result<()> {
        let branch = self.rows.get(&Branch::at(tenant, name)).await?;
        let Some(branch) = branch.filter(Branch::keeps_awake) else { return Ok(()) };
        let Some(timeline) = self.rows.get(&Timeline::at(branch.timeline_ref())).await? else {
            return Ok(());
        };
        let row = self.rows.get(&Tenant::at(&timeline.tenant.name)).await?;
        let Some(row) = row.filter(|it| it.facts.id == tenant && !it.is_being_deleted) else {
            return Ok(());
        };
        let path = BranchPath { tenant: &row, name };
        let Err(error) = self.wake(path, Occasion::KeepAwake).await else { return Ok(()) };
        tracing::warn!(%error, "cannot keep {path} awake");
        // A failed start has queued this work too. Unlike the queue's own retries, these merge.
        let again = Work::KeepAwake { tenant, branch: name.into() };
        let again = again.within(KEEP_AWAKE_RETRY, Timestamp::now());
        self.rows.write(|transaction| transaction.put(&again)).await
    }
}

/// Returns the detail for the audit log, which leaves out the values: they may be secrets.
fn merge(branch: &mut Branch, wanted: &UpdateSettings) -> Result<String> {
    let settings = &mut branch.server_mut().settings;
    let is_of_a_name = |it: u8| it.is_ascii_alphanumeric() || b"_.".contains(&it);
    for (name, value) in &wanted.settings {
        let is_name = |part: &str| part.starts_with(|it: char| it.is_ascii_alphabetic());
        let is_name = name.split('.').all(is_name) && name.matches('.').count() <= 1;
        if !is_name || name.len() > NAME_BYTES_MAX || !name.bytes().all(is_of_a_name) {
            return Err(Error::invalid(format_args!("{name:?} is not the name of a setting")));
        }
        match value {
            None => settings.remove(&name.to_lowercase()),
            Some(value) if value.len() > VALUE_BYTES_MAX || value.contains(char::is_control) => {
                return Err(Error::invalid(format_args!(
                    "{name}: a value is one line of at most {VALUE_BYTES_MAX} bytes"
                )));
            }
            Some(value) => settings.insert(name.to_lowercase(), value.clone()),
        };
    }
    if settings.len() > SETTINGS_MAX || wanted.settings.len() > SETTINGS_MAX {
        return Err(Error::invalid(format_args!("a branch has at most {SETTINGS_MAX} settings")));
    }
    Ok(Vec::from_iter(wanted.settings.keys().map(String::as_str)).join(", "))
}

//! A branch's server log, gathered from the hosts that have run it.

use silt_base::{Error, Result};
use silt_wire::protocol::compute::{LogLine, LogWindow};

use super::{BranchPath, Branches};
use crate::rows::Caller;

impl Branches {
    /// The log of the branch that has this name, or else of the last one that had it.
    pub async fn server_log(
        &self,
        caller: Caller,
        path: BranchPath<'_>,
        window: LogWindow,
    ) -> Result<Vec<LogLine>> {
        let branch = self.rows.get(&path.key()).await?;
        branch.iter().try_for_each(|branch| caller.require_access(branch))?;
        let mut logs = self.computes.logs(path.tenant.facts.id, &path.to_string(), window).await;
        let id = match branch {
            Some(branch) => branch.id.0,
            None => {
                let last = logs.iter().max_by_key(|(_, lines)| lines.last().map(|line| line.time));
                let (owner, _) = last.ok_or_else(|| path.not_found())?;
                // It may have been protected after its compute started. Then it is still kept.
                let kept = self.deleted_as(path).await?;
                kept.iter().try_for_each(|deleted| caller.require_access(&deleted.branch))?;
                if caller.is_forks_only && !owner.is_open_to_forks_only {
                    return Err(Error::denied(format_args!(
                        "a forks-only token did not make {path}"
                    )));
                }
                owner.branch_id
            }
        };
        logs.retain(|(owner, _)| owner.branch_id == id);
        let mut lines = logs.into_iter().flat_map(|(_, lines)| lines).collect();
        window.trim(&mut lines, |line: &LogLine| line.time);
        Ok(lines)
    }
}

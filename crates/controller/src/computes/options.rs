//! Asks compute hosts to try, and to take up, a branch's options and its tenant's settings.

use futures::future::join_all;
use silt_base::{
    BranchOptions, Context, Error, ErrorKind, PostgresVersion, Result, TenantSettings,
};
use silt_wire::Role;
use silt_wire::protocol::compute::{self, TRIAL_PATIENCE};

use super::{Computes, PROMPT_ANSWER};
use crate::cluster::hosts;
use crate::rows::Compute;

impl Computes {
    /// Fails if Postgres does not start so on any host that could get the branch, since a library
    /// may be installed on only some. A host that does not answer is passed over, unless none does.
    pub async fn try_start(
        &self,
        version: PostgresVersion,
        options: BranchOptions,
        settings: &TenantSettings,
    ) -> Result<()> {
        let names = {
            let roster = self.nodes.roster();
            let up =
                roster.of(Role::Compute).filter(|it| !it.is_down() && hosts::may_have(it, version));
            Vec::from_iter(up.map(|it| it.row.name))
        };
        let ask = |name| async move {
            let host = compute::Client::new(&self.dialer, name);
            let host = host.with_timeout(TRIAL_PATIENCE + PROMPT_ANSWER);
            host.try_start(version, options, settings.clone()).await.context(name)
        };
        let mut answers = join_all(names.into_iter().map(ask)).await;
        answers.sort_by_key(|answer| match answer {
            Err(error) if error.kind() == ErrorKind::Invalid => 0,
            Ok(()) => 1,
            Err(_) => 2,
        });
        answers.into_iter().next().unwrap_or_else(|| {
            Err(Error::unavailable(format_args!(
                "no compute host with PostgreSQL {version} is up to try the change"
            )))
        })
    }

    /// Returns whether the writer has begun to stop, because only a new one can have these options.
    pub async fn configure(
        &self,
        writer: &Compute,
        options: BranchOptions,
        settings: TenantSettings,
    ) -> Result<bool> {
        let host = self.host(writer).with_timeout(PROMPT_ANSWER);
        self.nodes.unless_down(writer.host, host.configure(writer.id, options, settings)).await
    }
}

//! Tries a branch's settings on a real Postgres, before the catalog takes them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use silt_base::{Context, Error, Result};
use silt_wire::protocol::compute::{ComputeSpec, LogWindow};
use tokio::sync::SetOnce;
use tokio::time::timeout;

use super::Host;
use crate::branch_settings::BranchSettings;
use crate::compute::Compute;
use crate::launch::Launch;
use crate::server_log::ServerLog;
use crate::termination::Termination;

const TRIAL_TIMEOUT: Duration = Duration::from_secs(15);

impl Host {
    /// The compute is in no roster, so no client can reach it.
    pub(super) async fn try_settings(&self, spec: ComputeSpec) -> Result<()> {
        let (branch, options) = (&spec.branch, &self.facilities.options);
        let mut settings = BranchSettings::new(&branch.settings, branch, options);
        settings.problems.pop().map_or(Ok(()), Err)?;
        let of_sessions = std::mem::take(&mut settings.of_sessions);
        let log = Arc::<ServerLog>::default();
        let launch =
            Launch { asked_at: Instant::now(), settings, is_trial: true, log: log.clone() };

        let running = || self.roster.lock().running();
        let _place = self.admission.admit(spec.lineage.tenant, running).await?;
        let (closing, elected) = (Termination::default(), SetOnce::new());
        let start = Compute::start(&spec, &self.facilities, launch, closing, &elected);
        let compute = timeout(TRIAL_TIMEOUT, start).await.map_err(Error::unavailable)??;
        let verdict = timeout(TRIAL_TIMEOUT, ask(&compute, &of_sessions, &log)).await;
        compute.termination().end(Error::unavailable("its trial is over"));
        verdict.map_err(Error::unavailable)?
    }
}

async fn ask(compute: &Compute, of_sessions: &[(String, String)], log: &ServerLog) -> Result<()> {
    let session = compute.admin_session().await?;
    for (name, value) in of_sessions {
        session.try_session_setting(name, value).await.context(name)?;
    }
    let Some(name) = session.unapplied_setting().await? else { return Ok(()) };
    // Only the log says why.
    let lines = log.read(LogWindow { after: None, limit: usize::MAX });
    let reason = lines.iter().find(|line| line.text.contains(&format!("\"{name}\"")));
    let reason = reason.map_or("Postgres refuses it", |it| it.text.trim_start_matches("LOG:  "));
    Err(Error::invalid(format_args!("{name}: {reason}")))
}

//! What a branch's own settings add to the start of its compute. For most branches that is nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use silt_base::{Error, Result};
use silt_postgres::directory::Blueprint;
use tokio::time::timeout;

use crate::branch_settings::BranchSettings;
use crate::postmaster::{AdminSession, Endpoints, Postmaster, Spares};
use crate::server_log::ServerLog;

const SET_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// How a compute begins.
pub struct Launch {
    pub asked_at: Instant,
    pub settings: BranchSettings,
    /// Whether it fails if Postgres does not start with the settings, rather than do without them.
    pub is_trial: bool,
    pub log: Arc<ServerLog>,
}

impl Launch {
    /// Also returns the blueprint with the settings, if the postmaster began from that.
    pub async fn take_postmaster(
        &self,
        spares: &Spares,
        custom_spares: &Spares,
        plain: &Blueprint,
    ) -> Result<((Postmaster, Endpoints), Option<Blueprint>)> {
        self.settings.problems.iter().for_each(|it| self.log.note(format_args!("setting {it}")));
        if !self.settings.at_start.is_empty() {
            let mut custom = plain.clone();
            custom.settings.extend(self.settings.at_start.iter().cloned());
            match custom_spares.take(&custom).await {
                Ok(taken) => return Ok((taken, Some(custom))),
                Err(error) if self.is_trial => return Err(Error::invalid(error)),
                Err(error) => self.log.note(format_args!(
                    "starting without the settings that need a restart, since they fail: {error}"
                )),
            }
        }
        Ok((spares.take(plain).await?, None))
    }

    /// Runs any SQL that a writer needs before its first client. Only then is `session` opened.
    pub async fn set_up(
        &self,
        has_superuser: bool,
        session: impl Future<Output = Result<AdminSession>>,
    ) -> Result<()> {
        if has_superuser {
            // An earlier superuser may have broken this on purpose, and only harms itself.
            let alter =
                timeout(SET_UP_TIMEOUT, async { session.await?.make_app_superuser().await });
            if let Err(error) = alter.await.map_err(Error::unavailable).flatten() {
                self.log.note(format_args!("cannot make app a superuser: {error}"));
            }
        } else if self.settings.has_cron {
            // pg_cron's scheduler is a superuser, and would use a tenant's operators if they were in
            // its search path. It cannot be restarted alone. On `NotFound`, a controller starts
            // another compute.
            let pin =
                timeout(SET_UP_TIMEOUT, async { session.await?.pin_workers_search_path().await });
            if pin.await.map_err(Error::unavailable)?? {
                return Err(Error::not_found("it starts again, now that pg_cron is set up"));
            }
        }
        Ok(())
    }
}

//! When a compute that nobody uses stops.
//!
//! A pool keeps connections open that it does not use. A branch that may end those sleeps all the
//! same, unless a session would lose something that its client cannot know to be gone.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use silt_base::{BranchOptions, Error};
use tokio::time::{sleep, timeout};

use super::Compute;
use crate::postmaster::AdminSession;
use crate::wal::Role;

/// How long Postgres has to answer, and the least pause before it is asked again.
const RECHECK_PAUSE: Duration = Duration::from_secs(5);
/// The idle timeout after a repair that failed, which the next compute tries again.
const REPAIR_RETRY_PAUSE: Duration = Duration::from_secs(5);

impl Compute {
    pub(super) async fn close_when_idle(self: Arc<Self>) {
        let has_failed = self.repaired.wait().await.is_err();
        let mut options = self.branch_options.subscribe();
        while self.sessions.closing.check().is_ok() {
            let limit = self.idle_limit(*options.borrow_and_update(), has_failed);
            tokio::select! {
                () = self.try_to_close(limit) => {}
                _ = options.changed() => {}
            }
        }
    }

    fn idle_limit(&self, options: BranchOptions, has_repair_failed: bool) -> Duration {
        let limit = match (self.wal.role(), options.idle_timeout) {
            (Role::Writer(_) | Role::ReadOnlyFallback { .. }, chosen) => chosen
                .map_or(self.options.idle_timeout, |it| it.duration().unwrap_or(Duration::MAX)),
            (Role::Replica(_), _) => self.options.idle_timeout,
            _ => self.options.read_only_idle_timeout,
        };
        if has_repair_failed { limit.min(REPAIR_RETRY_PAUSE) } else { limit }
    }

    /// Production keeps its sessions unless it has been given a timeout of its own.
    fn may_end_sessions(&self) -> bool {
        let is_disposable = self.is_fork && !self.is_protected.load(Relaxed);
        let has_timeout = self.branch_options.borrow().idle_timeout.is_some();
        self.wal.writer().is_some() && (is_disposable || has_timeout)
    }

    /// Waits until it may have been idle for `limit`, and closes it if it has.
    async fn try_to_close(&self, limit: Duration) {
        let sessions = &self.sessions;
        let unused_for = || match self.may_end_sessions() {
            true => sessions.quiet_for(),
            false => sessions.idle_for(),
        };
        sleep(limit.saturating_sub(unused_for())).await;
        if unused_for() < limit {
            return;
        }
        let (began, has_clients) = (Instant::now(), sessions.idle_for().is_zero());
        if has_clients && !self.are_sessions_expendable().await {
            // Whatever they hold ends with a statement or a logout, from which the timeout runs again.
            sleep(limit.max(RECHECK_PAUSE)).await;
        } else if !self.can_stop_cleanly().await || self.is_vacuuming().await {
            sleep(RECHECK_PAUSE).await;
        } else {
            if self.wal.is_counted() {
                self.note_statements().await;
            }
            match self.may_end_sessions() {
                // What Postgres has said holds only if no client has stirred since it was asked.
                true => sessions.close_if_quiet(limit + began.elapsed()),
                false => sessions.close_if_idle(limit),
            }
        }
    }

    /// Whether no session runs a statement, or holds a transaction, a lock, a temporary table or
    /// a `LISTEN`. A Postgres that does not say is left running.
    async fn are_sessions_expendable(&self) -> bool {
        let ask = async {
            let Some(databases) = self.sessions.open_admin().await?.databases_if_idle().await?
            else {
                return Ok(false);
            };
            for database in databases {
                let session = AdminSession::enter(&database, self.sessions.connect_host()?).await?;
                if session.has_temporary_tables().await? {
                    return Ok(false);
                }
            }
            Ok::<_, Error>(true)
        };
        !self.sessions.is_any_listening() && timeout(RECHECK_PAUSE, ask).await == Ok(Ok(true))
    }

    /// A vacuum that takes longer than the idle timeout would otherwise never finish.
    async fn is_vacuuming(&self) -> bool {
        let ask = async { self.sessions.open_admin().await?.is_vacuuming().await };
        self.wal.writer().is_some() && matches!(timeout(RECHECK_PAUSE, ask).await, Ok(Ok(true)))
    }
}

//! Gets commits under `synchronous_commit=off` into the forks that are made after a client has heard of them.
//!
//! A reply that may show such a commit waits for a quorum that is asked after it. That round tells the
//! acceptors where the last such commit ends, so whoever asks them for the head learns whether it lacks one.

use std::time::Duration;

use silt_base::{Error, Lsn, Result};
use tokio::time::{sleep, timeout};

use super::Wal;
use crate::postmaster::{AdminSession, Backend};

/// Postgres may be hostile, and name a commit that it never writes.
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);
const SAVED_CHECK_INTERVAL: Duration = Duration::from_millis(2);

impl Wal {
    /// A round that also tells of the last such commit, if that is unsaved. No poll does that.
    pub(super) async fn confirm_and_announce(&self) -> Result<()> {
        let end = self.asynchronous_commit();
        let Some(writer) = self.writer().filter(|writer| end > writer.saved()) else {
            return self.role().confirm().await;
        };
        writer.note_asynchronous_commit(end);
        writer.confirm().await?;
        self.control.asynchronous_commits.note_announced(end.0);
        Ok(())
    }

    pub(super) fn has_unsaved_asynchronous_commit(&self) -> bool {
        self.writer().is_some_and(|writer| self.asynchronous_commit() > writer.saved())
    }

    /// Returns once every commit that a client may have heard of is saved.
    pub async fn save_asynchronous_commits(
        &self,
        connect: impl Fn() -> Result<Backend>,
    ) -> Result<()> {
        let (writer, end) = (self.writable()?, self.asynchronous_commit());
        let saved = async {
            while writer.saved() < end {
                sleep(SAVED_CHECK_INTERVAL).await;
            }
        };
        // This only saves time. Postgres's WAL writer gets there too, within 600 ms by default.
        let hurry = async {
            if let Err(error) = async { AdminSession::open(connect).await?.flush_wal().await }.await
            {
                tracing::debug!(%error, "cannot have Postgres flush its WAL");
            }
            std::future::pending().await
        };
        let save = async {
            tokio::select! {
                biased;
                () = saved => {}
                () = hurry => {}
            }
        };
        let late = |_| Error::busy("its asynchronous commits are not saved yet: retry later");
        self.termination.guard(timeout(SAVE_TIMEOUT, save)).await?.map_err(late)
    }

    fn asynchronous_commit(&self) -> Lsn {
        Lsn(self.control.asynchronous_commits.end())
    }
}

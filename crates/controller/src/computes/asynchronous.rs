//! Has a writer save the commits that returned without waiting for that.

use std::time::Duration;

use silt_base::{Error, ErrorKind, Result, TimelineId};

use super::Computes;
use crate::rows::Compute;

/// A fork waits this long for a word from its parent's host.
const SILENT_AFTER: Duration = Duration::from_millis(750);
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl Computes {
    /// For a step that must go on whether or not this succeeds.
    pub async fn try_to_save_commits(&self, timeline: TimelineId) {
        if let Ok(Some(writer)) = self.writer(timeline).await
            && let Err(error) = self.save_commits_of(&writer).await
        {
            tracing::debug!(%error, %timeline, "asynchronous commits may be unsaved");
        }
    }

    /// Fails with `NotFound` if its host says that it does not write, and with `Busy` if it is slow.
    pub async fn save_commits_of(&self, writer: &Compute) -> Result<()> {
        let (host, prompt) = (self.host(writer), self.host(writer).with_timeout(SILENT_AFTER));
        // A flush may be slow on a host that is well, so silence is judged by another call.
        let until_silent = async {
            loop {
                tokio::time::sleep(SILENCE_CHECK_INTERVAL).await;
                prompt.inspect(writer.id).await?;
            }
        };
        let saved = tokio::select! {
            saved = self.nodes.unless_down(writer.host, host.save_commits(writer.id)) => saved,
            silence = until_silent => return silence,
        };
        match saved {
            // It is a read-only fallback.
            Err(error) if error.kind() == ErrorKind::Denied => {
                prompt.inspect(writer.id).await.and(Err(Error::not_found(error)))
            }
            // A compute that has ended fails with the reason for that, which may be of any kind.
            Err(error) => prompt.inspect(writer.id).await.and(Err(error)),
            Ok(()) => Ok(()),
        }
    }
}

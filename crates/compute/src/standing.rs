//! How far the catalog stands behind a compute, and so what that compute may do.

use std::sync::OnceLock;
use std::time::Duration;

use silt_base::Error;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// For how long a compute that was started early lets clients log in before it is confirmed. Later
/// ones are refused, so that their gateway has a controller confirm it or say why it cannot.
const EARLY_LOGINS_FOR: Duration = Duration::from_secs(1);
/// How long such a compute waits for its lease, and its first clients for the confirmation.
pub const EARLY_PATIENCE: Duration = Duration::from_secs(10);

/// Only a controller's word raises it, and it never falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// A controller is committing its lease, on rows that it has guessed. It may read its state, and
    /// give that to a Postgres which cannot finish its start. It asks no acceptor and uses no cache.
    #[default]
    Planned,
    /// The catalog has its lease, and had all the rows that were guessed. It may be elected.
    Leased,
    /// No old copy of the catalog can undo its branch. Its sessions may be answered.
    Confirmed,
}

#[derive(Default)]
pub struct Standing {
    stage: watch::Sender<Stage>,
    /// Set if it was started while it was only planned.
    started_early_at: OnceLock<Instant>,
}

impl Standing {
    pub fn note_early_start(&self) {
        self.started_early_at.get_or_init(Instant::now);
    }

    pub fn raise(&self, stage: Stage) {
        self.stage.send_modify(|present| *present = stage.max(*present));
    }

    pub fn has_reached(&self, stage: Stage) -> bool {
        *self.stage.borrow() >= stage
    }

    pub fn until(&self, stage: Stage) -> impl Future<Output = ()> + Send + use<> {
        let mut stages = self.stage.subscribe();
        async move {
            if stages.wait_for(|present| *present >= stage).await.is_err() {
                std::future::pending().await
            }
        }
    }

    /// Whether a client's backend may start. Its answers wait at the fork's gate in any case.
    pub fn takes_sessions(&self) -> bool {
        self.has_reached(Stage::Confirmed)
            || self.started_early_at.get().is_some_and(|at| at.elapsed() < EARLY_LOGINS_FOR)
    }

    /// Returns if a compute that was started early is still unconfirmed after [`EARLY_PATIENCE`].
    pub async fn overdue(&self) -> Error {
        if let Some(&at) = self.started_early_at.get()
            && !self.has_reached(Stage::Confirmed)
        {
            sleep_until(at + EARLY_PATIENCE).await;
            if !self.has_reached(Stage::Confirmed) {
                return not_confirmed();
            }
        }
        std::future::pending().await
    }
}

pub fn not_confirmed() -> Error {
    Error::not_found("its branch is not confirmed yet")
}

//! Postmasters started ahead of need, so that a start pays for no sandbox, no program's loading
//! and no shared memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use silt_base::{PostgresVersion, Result};
use silt_postgres::directory::PostmasterConfig;

use super::{Endpoints, Launcher, Postmaster};

/// Making a spare would otherwise compete with the first queries of the one just taken.
const RESTOCKED_AFTER: Duration = Duration::from_millis(150);

pub struct Spares {
    launcher: Launcher,
    /// Of each version that has been asked for, so that tenants of one take none from another's.
    wanted: usize,
    /// `None` once they are closed.
    stocks: Mutex<Option<BTreeMap<PostgresVersion, Stock>>>,
}

/// Invariant: `ready` and `starting` together are never more than is wanted.
#[derive(Default)]
struct Stock {
    /// Oldest first. Nearly all branches have the same postmaster configuration.
    ready: VecDeque<(PostmasterConfig, (Postmaster, Endpoints))>,
    starting: usize,
}

impl Spares {
    pub fn new(launcher: Launcher, wanted: usize) -> Arc<Self> {
        Arc::new(Self { launcher, wanted, stocks: Mutex::new(Some(BTreeMap::new())) })
    }

    fn stock(&self, version: PostgresVersion) -> Option<MappedMutexGuard<'_, Stock>> {
        let stocks = self.stocks.lock();
        MutexGuard::try_map(stocks, |it| Some(it.as_mut()?.entry(version).or_default())).ok()
    }

    /// A postmaster that began from this postmaster configuration.
    pub async fn take(
        &self,
        postmaster_config: &PostmasterConfig,
    ) -> Result<(Postmaster, Endpoints)> {
        let spare = self.stock(postmaster_config.version).and_then(|mut stock| {
            let ready = &mut stock.ready;
            ready.retain(|(_, (postmaster, _))| postmaster.termination.check().is_ok());
            let suitable = ready.iter().position(|(own, _)| own == postmaster_config);
            // An unsuitable one makes room, so that the stock follows what is asked for.
            ready.remove(suitable.unwrap_or(0)).filter(|_| suitable.is_some())
        });
        match spare {
            Some((_, spare)) => Ok(spare),
            None => self.launcher.start(postmaster_config).await,
        }
    }

    /// Makes up the stock, in the background, with postmasters of this postmaster configuration.
    pub fn restock(self: &Arc<Self>, postmaster_config: &PostmasterConfig) {
        let Some(mut stock) = self.stock(postmaster_config.version) else { return };
        while stock.ready.len() + stock.starting < self.wanted {
            stock.starting += 1;
            let is_urgent = stock.ready.len() + stock.starting <= self.wanted.div_ceil(2);
            let delay = if is_urgent { Duration::ZERO } else { RESTOCKED_AFTER };
            tokio::spawn(self.clone().add(postmaster_config.clone(), delay));
        }
    }

    async fn add(self: Arc<Self>, postmaster_config: PostmasterConfig, delay: Duration) {
        tokio::time::sleep(delay).await;
        if self.stocks.lock().is_none() {
            return;
        }
        let started = self.launcher.start(&postmaster_config).await;
        let Some(mut stock) = self.stock(postmaster_config.version) else { return };
        stock.starting -= 1;
        match started {
            Ok(spare) => stock.ready.push_back((postmaster_config, spare)),
            Err(error) => tracing::warn!(%error, "cannot prepare a spare compute"),
        }
        assert!(stock.ready.len() + stock.starting <= self.wanted);
    }

    /// Ends the spares, and waits until they and all postmasters that were taken are cleared away.
    pub async fn close(&self) {
        *self.stocks.lock() = None;
        self.launcher.emptied().await;
    }
}

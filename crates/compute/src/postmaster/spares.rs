//! Postmasters started ahead of need, so that a start pays for no sandbox, no program's loading
//! and no shared memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use silt_base::{PostgresVersion, Result};
use silt_postgres::directory::PostmasterConfig;

use super::{Endpoints, Launcher, Postmaster};

/// Making a spare would otherwise compete with the first queries of the one just taken.
const RESTOCKED_AFTER: Duration = Duration::from_millis(150);
/// The stock grows to the number of starts within this time. Making a spare takes a fraction of it.
const DEMAND_WINDOW: Duration = Duration::from_secs(1);
/// To at most this many times its size at rest.
const GROWTH_MAX: usize = 4;
/// A spare is ended at this age if the stock is larger than is wanted by then.
const SURPLUS_KEPT_FOR: Duration = Duration::from_secs(10);

pub struct Spares {
    launcher: Launcher,
    /// Of each version that has been asked for, so that tenants of one take none from another's.
    at_rest: usize,
    /// `None` once they are closed.
    stocks: Mutex<Option<BTreeMap<PostgresVersion, Stock>>>,
}

/// Invariant: `ready` and `starting` together are never more than [`Stock::wanted`] can be.
#[derive(Default)]
struct Stock {
    /// Oldest first. Nearly all branches have the same postmaster configuration.
    ready: VecDeque<(PostmasterConfig, (Postmaster, Endpoints))>,
    starting: usize,
    /// When the latest starts came, oldest first.
    asked_at: VecDeque<Instant>,
}

impl Stock {
    fn note_start(&mut self, at_rest: usize, now: Instant) {
        self.asked_at.push_back(now);
        if self.asked_at.len() > GROWTH_MAX * at_rest {
            self.asked_at.pop_front();
        }
    }

    fn wanted(&self, at_rest: usize, now: Instant) -> usize {
        self.asked_at.iter().filter(|&&at| now - at < DEMAND_WINDOW).count().max(at_rest)
    }
}

impl Spares {
    pub fn new(launcher: Launcher, at_rest: usize) -> Arc<Self> {
        Arc::new(Self { launcher, at_rest, stocks: Mutex::new(Some(BTreeMap::new())) })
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
            stock.note_start(self.at_rest, Instant::now());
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
        let wanted = stock.wanted(self.at_rest, Instant::now());
        while stock.ready.len() + stock.starting < wanted {
            stock.starting += 1;
            let is_urgent = stock.ready.len() + stock.starting <= wanted.div_ceil(2);
            let delay = if is_urgent { Duration::ZERO } else { RESTOCKED_AFTER };
            tokio::spawn(self.clone().add(postmaster_config.clone(), delay));
            if stock.ready.len() + stock.starting > self.at_rest {
                tokio::spawn(self.clone().end_surplus_later(postmaster_config.version));
            }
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
        assert!(stock.ready.len() + stock.starting <= GROWTH_MAX * self.at_rest);
    }

    async fn end_surplus_later(self: Arc<Self>, version: PostgresVersion) {
        tokio::time::sleep(SURPLUS_KEPT_FOR).await;
        let Some(mut stock) = self.stock(version) else { return };
        let wanted = stock.wanted(self.at_rest, Instant::now());
        stock.ready.truncate(wanted);
    }

    /// Ends the spares, and waits until they and all postmasters that were taken are cleared away.
    pub async fn close(&self) {
        *self.stocks.lock() = None;
        self.launcher.emptied().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stock_follows_a_burst_up_to_a_limit_and_shrinks_afterwards() {
        let (mut stock, now) = (Stock::default(), Instant::now());
        let wanted = [2, 8, 90].map(|starts| {
            (0..starts).for_each(|_| stock.note_start(4, now));
            stock.wanted(4, now)
        });
        assert_eq!(wanted, [4, 10, 16]);
        assert_eq!(stock.wanted(4, now + DEMAND_WINDOW), 4);

        let mut none = Stock::default();
        none.note_start(0, now);
        assert_eq!(none.wanted(0, now), 0);
    }
}

//! Postmasters started ahead of need, so that a start pays for no sandbox, no program's loading
//! and no shared memory.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{MajorVersion, Result};
use silt_postgres::directory::Blueprint;

use super::{Endpoints, Launcher, Postmaster};

/// Making a spare would otherwise compete with the first queries of the one just taken.
const RESTOCKED_AFTER: Duration = Duration::from_millis(150);

pub struct Spares {
    launcher: Arc<Launcher>,
    wanted: usize,
    stocks: Mutex<Stocks>,
}

#[derive(Default)]
struct Stocks {
    /// One for each version of Postgres that has been started here.
    by_version: HashMap<MajorVersion, Stock>,
    is_closed: bool,
}

impl Stocks {
    /// `None` once they are closed.
    fn of(&mut self, blueprint: &Blueprint) -> Option<&mut Stock> {
        (!self.is_closed).then(|| self.by_version.entry(blueprint.version.major).or_default())
    }
}

/// Invariant: `ready` and `starting` together are never more than is wanted.
#[derive(Default)]
struct Stock {
    /// Oldest first. Nearly all branches of a version have the same blueprint.
    ready: VecDeque<(Blueprint, (Postmaster, Endpoints))>,
    starting: usize,
}

impl Spares {
    pub fn new(launcher: Arc<Launcher>, wanted: usize) -> Arc<Self> {
        Arc::new(Self { launcher, wanted, stocks: Mutex::default() })
    }

    /// A postmaster that began from this blueprint.
    pub async fn take(&self, blueprint: &Blueprint) -> Result<(Postmaster, Endpoints)> {
        let spare = self.stocks.lock().of(blueprint).and_then(|Stock { ready, .. }| {
            ready.retain(|(_, (postmaster, _))| postmaster.termination.check().is_ok());
            let suitable = ready.iter().position(|(own, _)| own == blueprint);
            // An unsuitable one makes room, so that the stock follows what is asked for.
            ready.remove(suitable.unwrap_or(0)).filter(|_| suitable.is_some())
        });
        match spare {
            Some((_, spare)) => Ok(spare),
            None => self.launcher.start(blueprint).await,
        }
    }

    /// Makes up the stock, in the background, with postmasters of this blueprint.
    pub fn restock(self: &Arc<Self>, blueprint: &Blueprint) {
        let mut stocks = self.stocks.lock();
        let Some(stock) = stocks.of(blueprint) else { return };
        while stock.ready.len() + stock.starting < self.wanted {
            stock.starting += 1;
            let is_urgent = stock.ready.len() + stock.starting <= self.wanted.div_ceil(2);
            let delay = if is_urgent { Duration::ZERO } else { RESTOCKED_AFTER };
            tokio::spawn(self.clone().add(blueprint.clone(), delay));
        }
    }

    async fn add(self: Arc<Self>, blueprint: Blueprint, delay: Duration) {
        tokio::time::sleep(delay).await;
        if self.stocks.lock().is_closed {
            return;
        }
        let started = self.launcher.start(&blueprint).await;
        let mut stocks = self.stocks.lock();
        let Some(stock) = stocks.of(&blueprint) else { return };
        stock.starting -= 1;
        match started {
            Ok(spare) => stock.ready.push_back((blueprint, spare)),
            Err(error) => tracing::warn!(%error, "cannot prepare a spare compute"),
        }
        assert!(stock.ready.len() + stock.starting <= self.wanted);
    }

    /// Ends the spares, and makes no more.
    pub fn close(&self) {
        *self.stocks.lock() = Stocks { by_version: HashMap::new(), is_closed: true };
    }
}

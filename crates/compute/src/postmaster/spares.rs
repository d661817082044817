//! Postmasters started ahead of need, so that a start pays for no sandbox, no program's loading
//! and no shared memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use silt_base::{PostgresVersion, Result};
use silt_postgres::directory::PostmasterConfig;

use super::{Endpoints, Launcher, Postmaster};
use crate::memory::Memory;
use crate::options::Options;

/// Making a spare would otherwise compete with the first queries of the one just taken.
const RESTOCKED_AFTER: Duration = Duration::from_millis(150);
/// The stock grows to the number of starts within this time. Making a spare takes a fraction of it.
const DEMAND_WINDOW: Duration = Duration::from_secs(1);
/// To at most this many times its size at rest.
const GROWTH_MAX: usize = 4;
/// The stock shrinks to what is wanted once it has not been made up beyond its size at rest for so long.
const SURPLUS_KEPT_FOR: Duration = Duration::from_secs(10);
/// Well below the time after which a host that is short of memory displaces a compute.
const TRIM_INTERVAL: Duration = Duration::from_millis(250);
/// What a spare takes beside `--spare-memory`.
const POSTMASTER_BYTES: u64 = 16 << 20;

pub struct Spares {
    launcher: Launcher,
    /// Of each version that has been asked for, so that tenants of one take none from another's.
    at_rest: usize,
    spare_bytes: u64,
    /// `None` once they are closed.
    stocks: Mutex<Option<BTreeMap<PostgresVersion, Stock>>>,
}

/// Invariant: `ready` and `starting` together are never more than [`Stock::wanted`] can be.
struct Stock<Spare = (PostmasterConfig, (Postmaster, Endpoints))> {
    /// Oldest first. Nearly all branches have the same postmaster configuration.
    ready: VecDeque<Spare>,
    starting: usize,
    /// When the latest starts came, oldest first.
    asked_at: VecDeque<Instant>,
    /// When it was last made up beyond its size at rest. One task trims it while this is set.
    grown_at: Option<Instant>,
}

impl<Spare> Default for Stock<Spare> {
    fn default() -> Self {
        Self { ready: VecDeque::new(), starting: 0, asked_at: VecDeque::new(), grown_at: None }
    }
}

impl<Spare> Stock<Spare> {
    fn size(&self) -> usize {
        self.ready.len() + self.starting
    }

    fn note_start(&mut self, at_rest: usize, now: Instant) {
        self.asked_at.push_back(now);
        if self.asked_at.len() > GROWTH_MAX * at_rest {
            self.asked_at.pop_front();
        }
    }

    fn wanted(&self, at_rest: usize, now: Instant) -> usize {
        self.asked_at.iter().filter(|&&at| now - at < DEMAND_WINDOW).count().max(at_rest)
    }

    /// The size to make it up to. `room` tells how many more spares the memory allows.
    fn target(&self, at_rest: usize, now: Instant, room: impl FnOnce() -> usize) -> usize {
        match self.wanted(at_rest, now) {
            wanted if wanted == at_rest => at_rest,
            wanted => self.ready.len().saturating_add(room()).clamp(at_rest, wanted),
        }
    }

    /// Ends the spares that a burst has left, or that computes may need the memory of.
    fn trim(&mut self, at_rest: usize, now: Instant, memory: Memory) {
        if memory.surplus() == 0 {
            self.ready.truncate(at_rest);
        } else if self.grown_at.is_some_and(|at| now - at >= SURPLUS_KEPT_FOR) {
            self.ready.truncate(self.wanted(at_rest, now));
        }
        if self.size() <= at_rest {
            self.grown_at = None;
        }
    }
}

impl Spares {
    pub fn new(launcher: Launcher, options: &Options) -> Arc<Self> {
        Arc::new(Self {
            launcher,
            at_rest: options.spare_computes,
            spare_bytes: options.spare_memory.saturating_add(POSTMASTER_BYTES),
            stocks: Mutex::new(Some(BTreeMap::new())),
        })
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
        let room = || (Memory::of_machine().surplus() / self.spare_bytes) as usize;
        let wanted = stock.target(self.at_rest, Instant::now(), room);
        while stock.size() < wanted {
            stock.starting += 1;
            let is_urgent = stock.size() <= wanted.div_ceil(2);
            let delay = if is_urgent { Duration::ZERO } else { RESTOCKED_AFTER };
            tokio::spawn(self.clone().add(postmaster_config.clone(), delay));
            if stock.size() > self.at_rest && stock.grown_at.replace(Instant::now()).is_none() {
                tokio::spawn(self.clone().trim_until_at_rest(postmaster_config.version));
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
        assert!(stock.size() <= GROWTH_MAX * self.at_rest);
    }

    async fn trim_until_at_rest(self: Arc<Self>, version: PostgresVersion) {
        loop {
            tokio::time::sleep(TRIM_INTERVAL).await;
            let memory = Memory::of_machine();
            let Some(mut stock) = self.stock(version) else { return };
            stock.trim(self.at_rest, Instant::now(), memory);
            if stock.grown_at.is_none() {
                return;
            }
        }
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
        let (mut stock, now) = (Stock::<()>::default(), Instant::now());
        let wanted = [2, 8, 90].map(|starts| {
            (0..starts).for_each(|_| stock.note_start(4, now));
            stock.wanted(4, now)
        });
        assert_eq!(wanted, [4, 10, 16]);
        assert_eq!(stock.wanted(4, now + DEMAND_WINDOW), 4);

        let mut none = Stock::<()>::default();
        none.note_start(0, now);
        assert_eq!(none.wanted(0, now), 0);
    }

    const AMPLE: Memory = Memory { total: 100, available: 50 };

    fn grown(now: Instant) -> Stock<()> {
        Stock { ready: [(); 16].into(), grown_at: Some(now), ..Stock::default() }
    }

    #[test]
    fn a_lesser_burst_only_delays_the_return_to_the_size_at_rest() {
        let now = Instant::now();
        let (mut stock, later) = (grown(now), now + SURPLUS_KEPT_FOR);
        stock.trim(4, now + DEMAND_WINDOW, AMPLE);
        assert_eq!(stock.size(), 16);
        (0..6).for_each(|_| stock.note_start(4, later));
        stock.trim(4, later, AMPLE);
        assert_eq!((stock.size(), stock.grown_at), (6, Some(now)));
        stock.trim(4, later + DEMAND_WINDOW, AMPLE);
        assert_eq!((stock.size(), stock.grown_at), (4, None));
    }

    #[test]
    fn a_burst_gets_no_memory_that_computes_may_need() {
        let now = Instant::now();
        let mut stock = grown(now);
        (0..16).for_each(|_| stock.note_start(4, now));
        stock.trim(4, now, Memory { available: 19, ..AMPLE });
        assert_eq!(stock.size(), 4);
        assert_eq!([0, 3, 50].map(|room| stock.target(4, now, || room)), [4, 7, 16]);
    }
}

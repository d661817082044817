//! Postmasters started ahead of need, so that a start pays for no sandbox, no program's loading
//! and no shared memory.
//!
//! Each version has a stock for the branches that need nothing special at their start, which nearly
//! all forks are. A few tenants whose settings need a restart have a small stock each.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use silt_base::{PostgresVersion, Result};

use super::{Choices, Endpoints, Launcher, Postmaster, ServerConfig};
use crate::memory::Memory;
use crate::metrics::METRICS;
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

/// So many stocks are kept for tenants' own settings: those that were last asked for.
const SPECIAL_STOCKS_MAX: usize = 8;

/// Which branches a stock is for.
type Kind = (PostgresVersion, Choices);

pub struct Spares {
    pub launcher: Launcher,
    /// Of each version that has been asked for, so that tenants of one take none from another's.
    at_rest: usize,
    spare_bytes: u64,
    /// `None` once they are closed.
    stocks: Mutex<Option<BTreeMap<Kind, Stock>>>,
}

/// Invariant: `ready` and `starting` together are never more than [`Stock::wanted`] can be, and a
/// stock is removed only while nothing is starting for it and no task trims it.
struct Stock<Spare = (ServerConfig, (Postmaster, Endpoints))> {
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

    fn stock(&self, kind: &Kind) -> Option<MappedMutexGuard<'_, Stock>> {
        MutexGuard::try_map(self.stocks.lock(), |it| it.as_mut()?.get_mut(kind)).ok()
    }

    fn at_rest(&self, kind: &Kind) -> usize {
        if is_special(kind) { self.at_rest.min(1) } else { self.at_rest }
    }

    /// Begins a stock of this kind, unless there is one or the special stocks are all busy.
    fn open_stock(&self, kind: &Kind) {
        let mut stocks = self.stocks.lock();
        let Some(stocks) = stocks.as_mut().filter(|it| !it.contains_key(kind)) else { return };
        let special = Vec::from_iter(stocks.iter().filter(|(kind, _)| is_special(kind)));
        if is_special(kind) && special.len() >= SPECIAL_STOCKS_MAX {
            let resting =
                special.iter().filter(|(_, it)| it.starting == 0 && it.grown_at.is_none());
            let oldest = resting.min_by_key(|(_, it)| it.asked_at.back()).map(|it| it.0.clone());
            let Some(oldest) = oldest else { return };
            stocks.remove(&oldest);
        }
        stocks.insert(kind.clone(), Stock::default());
    }

    /// A postmaster that began from this configuration. Only a fork's start opens a special stock,
    /// since other branches start seldom.
    pub async fn take(
        &self,
        config: &ServerConfig,
        is_fork: bool,
    ) -> Result<(Postmaster, Endpoints)> {
        let kind = kind_of(config);
        if !is_special(&kind) || is_fork && config.choices.options.is_default() {
            self.open_stock(&kind);
        }
        let spare = self.stock(&kind).and_then(|mut stock| {
            stock.note_start(self.at_rest(&kind), Instant::now());
            let ready = &mut stock.ready;
            ready.retain(|(_, (postmaster, _))| postmaster.termination.check().is_ok());
            let suitable = ready.iter().position(|(own, _)| own == config);
            // An unsuitable one makes room, so that the stock follows what is asked for.
            ready.remove(suitable.unwrap_or(0)).filter(|_| suitable.is_some())
        });
        match spare {
            Some((_, spare)) => Ok(spare),
            None => {
                METRICS.starts_without_spare.inc();
                self.launcher.start(config).await
            }
        }
    }

    /// Makes up the stock, in the background, with postmasters of this configuration.
    pub fn restock(self: &Arc<Self>, config: &ServerConfig) {
        let kind = kind_of(config);
        let Some(mut stock) = self.stock(&kind) else { return };
        let room = || (Memory::of_machine().surplus() / self.spare_bytes) as usize;
        let at_rest = self.at_rest(&kind);
        let wanted = stock.target(at_rest, Instant::now(), room);
        while stock.size() < wanted {
            stock.starting += 1;
            let is_urgent = stock.size() <= wanted.div_ceil(2);
            let delay = if is_urgent { Duration::ZERO } else { RESTOCKED_AFTER };
            tokio::spawn(self.clone().add(config.clone(), delay));
            if stock.size() > at_rest && stock.grown_at.replace(Instant::now()).is_none() {
                tokio::spawn(self.clone().trim_until_at_rest(kind.clone()));
            }
        }
    }

    async fn add(self: Arc<Self>, config: ServerConfig, delay: Duration) {
        tokio::time::sleep(delay).await;
        if self.stocks.lock().is_none() {
            return;
        }
        let started = self.launcher.start(&config).await;
        let Some(mut stock) = self.stock(&kind_of(&config)) else { return };
        stock.starting -= 1;
        match started {
            Ok(spare) => stock.ready.push_back((config, spare)),
            Err(error) => tracing::warn!(%error, "cannot prepare a spare compute"),
        }
        assert!(stock.size() <= GROWTH_MAX * self.at_rest);
    }

    async fn trim_until_at_rest(self: Arc<Self>, kind: Kind) {
        loop {
            tokio::time::sleep(TRIM_INTERVAL).await;
            let memory = Memory::of_machine();
            let Some(mut stock) = self.stock(&kind) else { return };
            stock.trim(self.at_rest(&kind), Instant::now(), memory);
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

fn kind_of(config: &ServerConfig) -> Kind {
    (config.postmaster.version, config.choices.clone())
}

fn is_special((_, choices): &Kind) -> bool {
    *choices != Choices::default()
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

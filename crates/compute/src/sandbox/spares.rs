//! Sandboxes made ahead of need, so that a start pays for no mount, no program's loading and no
//! shared memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::Result;
use silt_postgres::directory::Blueprint;

use super::{Devices, Order, Orders, Sandbox, Yard, enclosure};

/// Making a spare would otherwise compete with the first queries of the one just taken.
const RESTOCKED_AFTER: Duration = Duration::from_millis(150);
/// A spare that is taken sooner than this is one of a burst, which has no processor time to spare.
const ALLOCATED_AFTER: Duration = Duration::from_millis(300);

pub struct Spares {
    yard: Yard,
    wanted: usize,
    stock: Mutex<Stock>,
}

/// Invariant: `ready` and `building` together are never more than is wanted.
#[derive(Default)]
struct Stock {
    /// Oldest first. Nearly all branches have the same blueprint.
    ready: VecDeque<Spare>,
    building: usize,
    is_closed: bool,
}

struct Spare {
    blueprint: Blueprint,
    sandbox: Sandbox,
    devices: Devices,
}

impl Spares {
    pub fn new(yard: Yard) -> Arc<Self> {
        // A mount that is not served yet would hang any program that can see it, such as `df`.
        let wanted = if enclosure::is_private() { yard.options.spare_computes } else { 0 };
        Arc::new(Self { yard, wanted, stock: Mutex::default() })
    }

    /// A sandbox whose Postgres began from this blueprint.
    pub async fn take(&self, blueprint: &Blueprint) -> Result<(Sandbox, Devices)> {
        let spare = {
            let ready = &mut self.stock.lock().ready;
            ready.retain(|spare| spare.sandbox.fate.check().is_ok());
            let suitable = ready.iter().position(|spare| spare.blueprint == *blueprint);
            // An unsuitable one makes room, so that the stock follows what is asked for.
            ready.remove(suitable.unwrap_or(0)).filter(|_| suitable.is_some())
        };
        match spare {
            Some(Spare { sandbox, devices, .. }) => Ok((sandbox, devices)),
            None => self.yard.build(blueprint).await,
        }
    }

    /// Makes up the stock, in the background, with sandboxes of this blueprint.
    pub fn restock(self: &Arc<Self>, blueprint: &Blueprint) {
        let mut stock = self.stock.lock();
        while !stock.is_closed && stock.ready.len() + stock.building < self.wanted {
            stock.building += 1;
            let is_urgent = stock.ready.len() + stock.building <= self.wanted.div_ceil(2);
            let delay = if is_urgent { Duration::ZERO } else { RESTOCKED_AFTER };
            tokio::spawn(self.clone().add(blueprint.clone(), delay));
        }
    }

    async fn add(self: Arc<Self>, blueprint: Blueprint, delay: Duration) {
        tokio::time::sleep(delay).await;
        if self.stock.lock().is_closed {
            return;
        }
        let built = self.yard.build(&blueprint).await;
        let Some(postmaster) = self.shelve(blueprint, built) else { return };
        tokio::time::sleep(ALLOCATED_AFTER).await;
        if let Some(orders) = self.orders_of(postmaster) {
            orders.give(Order::Allocate(self.yard.options.spare_memory)).await;
        }
    }

    /// Returns the postmaster of the new spare, if it is now in stock.
    fn shelve(&self, blueprint: Blueprint, built: Result<(Sandbox, Devices)>) -> Option<u32> {
        let mut stock = self.stock.lock();
        stock.building -= 1;
        let built =
            built.inspect_err(|error| tracing::warn!(%error, "cannot prepare a spare compute"));
        let (sandbox, devices) = built.ok().filter(|_| !stock.is_closed)?;
        let postmaster = sandbox.postmaster();
        stock.ready.push_back(Spare { blueprint, sandbox, devices });
        Some(postmaster)
    }

    /// `None` once that spare has been taken.
    fn orders_of(&self, postmaster: u32) -> Option<Orders> {
        let stock = self.stock.lock();
        let spare = stock.ready.iter().find(|spare| spare.sandbox.postmaster() == postmaster)?;
        Some(spare.sandbox.orders.clone())
    }

    /// Ends the spares, and waits until they and all sandboxes that were taken are cleared away.
    pub async fn close(&self) {
        {
            let mut stock = self.stock.lock();
            stock.is_closed = true;
            stock.ready.clear();
        }
        self.yard.emptied().await;
    }
}

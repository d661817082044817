//! Sandboxes made ahead of need, so that a start pays for no mount and no program's loading.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::Result;

use super::{Pinned, Sandbox, Yard, enclosure};

pub struct Spares {
    yard: Yard,
    wanted: usize,
    stock: Mutex<Stock>,
}

/// Invariant: `ready` and `building` together are never more than is wanted.
#[derive(Default)]
struct Stock {
    /// Oldest first. Nearly all branches have the same pinned settings.
    ready: VecDeque<(Pinned, Sandbox, OwnedFd)>,
    building: usize,
    is_closed: bool,
}

impl Spares {
    pub fn new(yard: Yard) -> Arc<Self> {
        // A mount that is not served yet would hang any program that can see it, such as `df`.
        let wanted = if enclosure::is_private() { yard.options.spare_computes } else { 0 };
        Arc::new(Self { yard, wanted, stock: Mutex::default() })
    }

    /// A sandbox whose Postgres has these settings, with the FUSE device of its mount.
    pub async fn take(&self, pinned: &Pinned) -> Result<(Sandbox, OwnedFd)> {
        let spare = {
            let ready = &mut self.stock.lock().ready;
            ready.retain(|(_, sandbox, _)| sandbox.fate.check().is_ok());
            let suitable = ready.iter().position(|(settings, ..)| settings == pinned);
            // An unsuitable one makes room, so that the stock follows what is asked for.
            ready.remove(suitable.unwrap_or(0)).filter(|_| suitable.is_some())
        };
        match spare {
            Some((_, sandbox, device)) => Ok((sandbox, device)),
            None => self.yard.build(pinned).await,
        }
    }

    /// Makes up the stock, in the background, with sandboxes that have these settings.
    pub fn restock(self: &Arc<Self>, pinned: &Pinned) {
        let mut stock = self.stock.lock();
        while !stock.is_closed && stock.ready.len() + stock.building < self.wanted {
            stock.building += 1;
            tokio::spawn(self.clone().add(pinned.clone()));
        }
    }

    async fn add(self: Arc<Self>, pinned: Pinned) {
        let built = self.yard.build(&pinned).await;
        let mut stock = self.stock.lock();
        stock.building -= 1;
        match built {
            Ok(_) if stock.is_closed => {}
            Ok((sandbox, device)) => stock.ready.push_back((pinned, sandbox, device)),
            Err(error) => tracing::warn!(%error, "cannot prepare a spare compute"),
        }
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

//! Learns from the store's log which records it has taken as too large for memory. It cuts no chain
//! at one of those, and a tiny memtable makes any record one.

use std::collections::HashSet;
use std::fmt::Debug;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::Lsn;
use tracing::field::{Field, Visit};
use tracing::subscriber::DefaultGuard;
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

#[derive(Clone, Default)]
pub struct LargeRecords(Arc<Mutex<HashSet<Lsn>>>);

impl LargeRecords {
    /// Hears of those on this thread, until the guard is dropped.
    pub fn listen() -> (Self, DefaultGuard) {
        let this = Self::default();
        (this.clone(), tracing::subscriber::set_default(tracing_subscriber::registry().with(this)))
    }

    pub fn contains(&self, position: Lsn) -> bool {
        self.0.lock().contains(&position)
    }
}

impl<S: Subscriber> Layer<S> for LargeRecords {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        event.record(&mut self.clone());
    }
}

impl Visit for LargeRecords {
    fn record_u64(&mut self, field: &Field, position: u64) {
        if field.name() == "large_record" {
            self.0.lock().insert(Lsn(position));
        }
    }

    fn record_debug(&mut self, _: &Field, _: &dyn Debug) {}
}

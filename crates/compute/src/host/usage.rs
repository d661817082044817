//! Counts how long each tenant's computes run, and how much WAL they write.

use std::time::{Duration, Instant};

use silt_base::{Lsn, Result};
use silt_wire::Meter;
use silt_wire::protocol::usage::Amounts;
use tokio::time::{sleep, timeout};

use super::Host;
use super::roster::Entry;

/// So much of one hour's usage may count towards the next.
const COUNT_INTERVAL: Duration = Duration::from_secs(10);
const SAVE_TIMEOUT: Duration = Duration::from_secs(20);

impl Host {
    /// Adds what a compute has used since the last call.
    pub(super) fn count_usage(&self, entry: &Entry) {
        let Some(compute) = entry.compute() else { return };
        let mut counted = entry.counted_up_to.lock();
        let (time, lsn) = counted.unwrap_or((compute.ready_at, compute.storage.started_at));
        let saved = compute.wal.writer().map_or(Lsn::ZERO, |writer| writer.saved()).max(lsn);
        let now = Instant::now();
        *counted = Some((now, saved));
        let compute_micros = (now - time).as_micros() as u64;
        let amounts = Amounts { compute_micros, wal_bytes: saved.since(lsn), forks: 0 };
        self.meter.add(compute.lineage.tenant, amounts);
    }

    fn count_all_usage(&self) {
        let entries = Vec::from_iter(self.roster.lock().entries.values().cloned());
        entries.iter().for_each(|entry| self.count_usage(entry));
    }

    pub(super) async fn save_usage(&self) -> Result<()> {
        self.count_all_usage();
        let control = self.node.control().with_timeout(SAVE_TIMEOUT);
        let version = self.node.controllers().cluster_version();
        self.meter.save(version, |readings| control.save_usage(readings)).await
    }

    pub(super) async fn meter_forever(&self) {
        let count = async {
            loop {
                sleep(COUNT_INTERVAL).await;
                self.count_all_usage();
            }
        };
        let save = async {
            loop {
                sleep(Meter::SAVE_INTERVAL).await;
                if let Err(error) = self.save_usage().await {
                    tracing::warn!(%error, "cannot save tenants' usage");
                }
            }
        };
        tokio::join!(count, save);
    }

    pub(super) async fn save_last_usage(&self) {
        if !matches!(timeout(Meter::LAST_SAVE_TIMEOUT, self.save_usage()).await, Ok(Ok(()))) {
            tracing::info!("the last minutes of tenants' usage may not be saved");
        }
    }
}

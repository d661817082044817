//! Lets the backends of a disposable fork answer without asking a quorum.
//!
//! Its writer holds a [claim](silt_consensus::Claim), so nothing newer than what it shows can exist.
//! The lease is for a writer that is fenced without a successor, as by a deletion, and does not hear
//! of it. Once that has run out, backends ask as those of any branch do.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use silt_base::Result;
use silt_consensus::SOLE_WRITER_LEASE;
use silt_log_client::Writer;
use silt_preload_protocol::monotonic_nanos;

use super::Wal;
use super::read_index::rounds_never_age;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);

impl Wal {
    /// The writer's heartbeats renew the lease, so it costs the acceptors nothing.
    pub async fn keep_lease(self: Arc<Self>) {
        let Some(writer) = self.writer().filter(|_| *self.holds_lease.lock()) else { return };
        // A timeline that ends without any WAL is reclaimed at once, and its claim with it.
        if self.save().await.is_ok() {
            while self.renew_lease(writer) {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
            }
        }
    }

    fn renew_lease(&self, writer: &Writer) -> bool {
        // In this order, a pause between the two shortens the lease.
        let now = monotonic_nanos();
        let left = SOLE_WRITER_LEASE.saturating_sub(writer.unconfirmed_for());
        let until = if rounds_never_age() { u64::MAX } else { now + left.as_nanos() as u64 };
        let holds_lease = self.holds_lease.lock();
        if *holds_lease {
            self.control.answers_freely_until.store(until, SeqCst);
        }
        *holds_lease
    }

    /// From now on every answer is confirmed. It must come before the claim is released.
    pub fn end_lease(&self) {
        let mut holds_lease = self.holds_lease.lock();
        if std::mem::take(&mut *holds_lease) {
            self.control.answers_freely_until.store(0, SeqCst);
            // So far it was the claim that made a fork ask for these.
            self.announce_asynchronous_commit();
        }
    }

    /// Goes on as an ordinary writer.
    pub async fn release_claim(&self) -> Result<()> {
        self.end_lease();
        let Some(writer) = self.writer() else { return Ok(()) };
        self.end_on_failure(self.termination.guard(writer.release_claim()).await?)
    }
}

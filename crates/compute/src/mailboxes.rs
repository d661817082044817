//! Hands cached pages to Postgres through shared memory, from a thread for each process that reads.
//!
//! The thread follows its process from processor to processor, so no idle one has to be woken. It
//! only looks in the page cache: the process asks on its channel for whatever is not there, and so
//! does one that has no mailbox. See `journal/mailboxes.md`.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use silt_base::scheduling::Slice;
use silt_base::waits::{self, On};
use silt_base::{FairShare, Place, TenantId, TimelineId};
use silt_preload_protocol::mailbox::{Lease, MAILBOXES_MAX, Mailbox, Query};
use silt_preload_protocol::{ControlBlock, PREFETCHED_PAGES_MAX};
use tokio::runtime::Handle;

use crate::metrics::METRICS;
use crate::storage::Storage;

/// A lease ends after this long without a query, so an idle compute has no thread and no pages here.
const IDLE_MAX: Duration = Duration::from_secs(2);
/// For all of a host's computes. Their mailboxes take up to 512 MiB, if all serve scans.
static HOST_THREADS: LazyLock<FairShare<TenantId>> = LazyLock::new(|| FairShare::new(1024));

/// One compute's.
pub struct Mailboxes {
    control: Arc<ControlBlock>,
    storage: Arc<Storage>,
    leases: Mutex<Leases>,
}

struct Leases {
    /// Whether each mailbox has a thread.
    is_taken: [bool; MAILBOXES_MAX],
    last_serial: u32,
}

/// A lease, which ends when this is dropped, if not before.
pub struct Leased {
    pub lease: Lease,
    control: Arc<ControlBlock>,
    is_ended: Arc<AtomicBool>,
}

/// What a mailbox's thread holds.
struct Server {
    mailboxes: Arc<Mailboxes>,
    lease: Lease,
    is_ended: Arc<AtomicBool>,
    _place: Place<TenantId>,
}

impl Mailboxes {
    pub fn new(control: Arc<ControlBlock>, storage: Arc<Storage>) -> Self {
        let leases = Mutex::new(Leases { is_taken: [false; _], last_serial: 0 });
        Self { control, storage, leases }
    }

    /// Starts to serve a mailbox, unless the compute or its tenant has its share.
    pub fn lease(self: &Arc<Self>) -> Option<Leased> {
        let lineage = self.storage.client.lineage();
        let _place = take_thread(lineage.tenant, lineage.timeline.id)?;
        let (lease, is_ended) = (self.leases.lock().take()?, Arc::<AtomicBool>::default());
        let server = Server { mailboxes: self.clone(), lease, is_ended: is_ended.clone(), _place };
        server.mailbox().open();
        let runtime = Handle::current();
        let thread = std::thread::Builder::new().name("mailbox".into()).spawn(move || {
            // It may be the last to hold the compute's storage, and so drop its connections.
            let _inside = runtime.enter();
            waits::blocking_operation("postgres_mailbox", || server.run());
        });
        thread.ok().map(|_| Leased { lease, control: self.control.clone(), is_ended })
    }
}

impl Leases {
    fn take(&mut self) -> Option<Lease> {
        let index = self.is_taken.iter().position(|is_taken| !is_taken)?;
        self.is_taken[index] = true;
        self.last_serial = self.last_serial.wrapping_add(1);
        Some(Lease { index, serial: self.last_serial })
    }
}

impl Drop for Leased {
    fn drop(&mut self) {
        self.is_ended.store(true, SeqCst);
        self.control.mailboxes.get(self.lease).close();
    }
}

impl Server {
    fn mailbox(&self) -> Mailbox<'_> {
        self.mailboxes.control.mailboxes.get(self.lease)
    }

    fn run(self) {
        Slice::Short.give_to(None);
        let (mailbox, is_ended) = (self.mailbox(), || self.is_ended.load(SeqCst));
        let (allowed, mut followed) = (sched_getaffinity(None).unwrap_or_default(), None);
        while let Some((query, processor)) = mailbox.next_query(Instant::now() + IDLE_MAX, is_ended)
        {
            waits::add(On::Host);
            mailbox.answer(query, self.look_up(query));
            // Had it moved first, the process would find its processor busy, and wake on another.
            if followed.replace(processor) != Some(processor) {
                let _ = sched_setaffinity(None, &affinity_for(processor, allowed));
            }
        }
    }

    /// A page enters the mailbox only once it has passed its checksum. Until then it may be another
    /// compute's, whose page has taken the slot.
    fn look_up(&self, Query { first, count, is_read }: Query) -> u32 {
        let (storage, count) = (&self.mailboxes.storage, count.min(PREFETCHED_PAGES_MAX));
        if !is_read {
            return storage.count_cached(first, count);
        }
        let cached = self.mailbox().put(storage.read_cached(first, count));
        METRICS.mailbox_pages.inc_by(cached.into());
        cached
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.mailbox().free();
        self.mailboxes.leases.lock().is_taken[self.lease.index] = false;
    }
}

fn take_thread(tenant: TenantId, timeline: TimelineId) -> Option<Place<TenantId>> {
    HOST_THREADS.take_for_part(tenant, [timeline.0])
}

/// Postgres names the processor, and must not move a thread to one that the host may not use.
fn affinity_for(processor: usize, allowed: CpuSet) -> CpuSet {
    if processor >= CpuSet::MAX_CPU || !allowed.is_set(processor) {
        return allowed;
    }
    let mut only = CpuSet::new();
    only.set(processor);
    only
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_computes_leave_threads_for_their_siblings_and_for_other_tenants() {
        let take_all = |tenant, timeline| {
            let take = |_| take_thread(TenantId(tenant), TimelineId(timeline));
            Vec::from_iter((0..MAILBOXES_MAX).map_while(take))
        };
        let _readers_of_one_branch = Vec::from_iter((0..100).map(|_| take_all(1, 0)));
        assert_eq!(take_all(1, 1).len(), MAILBOXES_MAX);
        let _forks = Vec::from_iter((1..100).map(|timeline| take_all(1, timeline)));
        assert_eq!(take_all(2, 100).len(), MAILBOXES_MAX);
    }

    #[test]
    fn a_thread_follows_only_to_processors_that_the_host_may_use() {
        let mut allowed = CpuSet::new();
        [2, 3].into_iter().for_each(|processor| allowed.set(processor));
        let followed = affinity_for(3, allowed);
        assert!(followed.is_set(3) && followed.count() == 1);
        for processor in [4, CpuSet::MAX_CPU, u32::MAX as usize] {
            assert_eq!(affinity_for(processor, allowed), allowed);
        }
    }
}

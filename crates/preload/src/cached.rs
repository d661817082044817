//! This process's mailbox, through which it gets the pages that the host has cached.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use silt_preload_protocol::mailbox::{Lease, MAILBOX_PAGES, Query};
use silt_preload_protocol::{ControlBlock, PageKey};

use crate::host::Page;
use crate::link::lock;

/// A wait at the mailbox notices no cancel, and no host that has gone. So after this long, as for a
/// slow disk, the pages count as missing.
const PATIENCE: Duration = Duration::from_millis(250);
/// After the host had no mailbox to give.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct Cached {
    control: &'static ControlBlock,
    state: Mutex<State>,
}

#[derive(Clone, Copy)]
enum State {
    Unleased,
    Leased(Lease),
    RefusedAt(Instant),
}

impl Cached {
    pub fn new(control: &'static ControlBlock) -> Self {
        Self { control, state: Mutex::new(State::Unleased) }
    }

    /// For a process that has just been forked, which must not use its parent's mailbox.
    pub fn forget_lease(&self) {
        *lock(&self.state) = State::Unleased;
    }

    /// Fills `pages` up to the first that is not cached, and returns how many it has filled.
    /// `lease` asks the host for a mailbox.
    pub fn read(
        &self,
        first: PageKey,
        pages: &mut [Page],
        lease: impl Fn() -> Option<Lease>,
    ) -> u32 {
        let mut filled = 0;
        for pages in pages.chunks_mut(MAILBOX_PAGES) {
            let count = pages.len() as u32;
            let query = Query { first: first.plus(filled), count, is_read: true };
            let cached = self.ask(query, pages, &lease);
            filled += cached;
            if cached < count {
                break;
            }
        }
        filled
    }

    /// How many of these pages come before the first that is not cached.
    pub fn count(&self, first: PageKey, count: u32, lease: impl Fn() -> Option<Lease>) -> u32 {
        self.ask(Query { first, count, is_read: false }, &mut [], lease)
    }

    fn ask(&self, query: Query, pages: &mut [Page], lease: impl Fn() -> Option<Lease>) -> u32 {
        let (mailboxes, state) = (&self.control.mailboxes, *lock(&self.state));
        let lease = match state {
            State::Leased(lease) if mailboxes.get(lease).is_open() => Some(lease),
            State::RefusedAt(then) if then.elapsed() < RETRY_PAUSE => return 0,
            _ => lease(),
        };
        let cached = lease.and_then(|lease| mailboxes.get(lease).ask(query, pages, PATIENCE));
        *lock(&self.state) = match (lease, cached) {
            (Some(lease), Some(_)) => State::Leased(lease),
            (Some(_), None) => State::Unleased,
            (None, _) => State::RefusedAt(Instant::now()),
        };
        cached.unwrap_or(0)
    }
}

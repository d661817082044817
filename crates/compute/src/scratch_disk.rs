//! Shares a host's disk among the scratches of its computes.
//!
//! Three quarters of it are a cache: each scratch's target is its fair share of that, and whoever
//! needs less leaves more to the others. The last quarter is free for new pages while those that are
//! over their targets shrink.
//!
//! Any scratch may grow into room that is free or that others can drop. When there is none, the largest
//! scratch of the tenant that holds most gives way. So a compute never loses room to another tenant
//! while its own holds less than an equal share. Each is told how far it can grow before that turn
//! would be its own, which lets it evict pages, or fail a statement, long before.
//!
//! A compute gives way by a clean stop. Its scratch leaves the ledger at once, so that one which is
//! slow to go costs no other its place, and counts from then on as another program's file does.

mod capacity;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::{Error, TenantId};

pub use self::capacity::Capacity;
use crate::termination::Termination;

/// The share of what the file system could give to scratches that they may take. The rest is for
/// other files, and for scratches that have given way and are not deleted yet.
const FILE_SYSTEM_PERCENT: u64 = 80;
/// While some shrink, all may take this share of the file system, and this share of the budget.
const CEILING_PERCENT: (u64, u64) = (95, 150);
/// Above that ceiling, a scratch is believed to be shrinking until it has failed this often to lose
/// this much between two looks.
const STRIKES_MAX: u32 = 6;
const SHRUNK_BYTES_MIN: u64 = 8 << 20;
/// Whatever others hold, a target is this large, or one part in so many of the limit, or an equal
/// share of one part in so many of the room for pages that can be dropped.
const LEAST_TARGET: u64 = 1 << 30;
const LEAST_TARGET_PARTS: u64 = 8;
const LEAST_TARGETS_PARTS: u64 = 4;
/// A file system's own blocks for a file are less than one part in this many.
const OVERHEAD_PARTS: u64 = 128;

/// The sizes that one scratch keeps to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub limit: u64,
    /// What the limit will gain as others drop their cached pages. A write waits for this room.
    pub coming: u64,
    /// Above this, pages are dropped.
    pub target: u64,
}

pub struct Disk {
    capacity: Capacity,
    ledger: Mutex<Ledger>,
}

/// Invariant: `held` is the sum over `accounts`.
#[derive(Default)]
struct Ledger {
    budget: u64,
    ceiling: u64,
    held: u64,
    accounts: HashMap<u64, Account>,
    last_id: u64,
}

struct Account {
    tenant: TenantId,
    bytes: u64,
    /// The part of `bytes` that it says it can drop.
    droppable: u64,
    /// What it was last told.
    limit: u64,
    has_passed_limit: bool,
    /// It has grown since the disk was last within its budget.
    needs_room: bool,
    strikes: u32,
    closing: Termination,
}

/// One scratch's room, until it is dropped.
pub struct Allotment {
    disk: Arc<Disk>,
    id: u64,
}

impl Disk {
    pub fn new(capacity: Capacity) -> Arc<Self> {
        let disk = Self { capacity, ledger: Mutex::default() };
        disk.note_available(u64::MAX, 0);
        Arc::new(disk)
    }

    /// `closing` is ended if the scratch must give way.
    pub fn allot(self: &Arc<Self>, tenant: TenantId, closing: Termination) -> Allotment {
        let mut ledger = self.ledger.lock();
        ledger.last_id += 1;
        let id = ledger.last_id;
        ledger.accounts.insert(id, Account::new(tenant, closing));
        Allotment { disk: self.clone(), id }
    }

    /// Takes note of how much the file system has left, which other programs change too.
    ///
    /// `taken` is what the ledger's scratches hold, measured after `available`. Its own figures are
    /// older, so what was written since would be in neither, and would lower the budget.
    pub fn note_available(&self, available: u64, taken: u64) {
        let percent = |bytes: u64, share| (bytes / 100).saturating_mul(share);
        let (reachable, mut ledger) = (available + taken, self.ledger.lock());
        ledger.budget = self.capacity.budget.min(percent(reachable, FILE_SYSTEM_PERCENT));
        ledger.ceiling =
            percent(reachable, CEILING_PERCENT.0).min(percent(ledger.budget, CEILING_PERCENT.1));
    }

    /// The bytes that scratches hold and cannot drop, and that they may hold.
    pub fn usage(&self) -> (u64, u64) {
        let ledger = self.ledger.lock();
        (ledger.staying(), ledger.budget)
    }
}

impl Allotment {
    /// Takes note that the scratch holds `bytes`, of which it says that `staying` cannot be dropped.
    /// Returns what it may hold from now on. That of a compute which is stopping is spared, since
    /// Postgres must write its buffers.
    pub fn resize(&mut self, bytes: u64, staying: u64) -> Bounds {
        let ledger = &mut *self.disk.ledger.lock();
        ledger.note_size(self.id, bytes, staying);
        while ledger.lacks_room_for(self.id) && ledger.make_room_for(self.id) {}
        let bounds = ledger.bounds(self.id, &self.disk.capacity);
        ledger.accounts.entry(self.id).and_modify(|it| it.limit = bounds.limit);
        bounds
    }

    pub fn has_given_way(&self) -> bool {
        !self.disk.ledger.lock().accounts.contains_key(&self.id)
    }
}

impl Drop for Allotment {
    fn drop(&mut self) {
        self.disk.ledger.lock().remove(self.id);
    }
}

impl Account {
    fn new(tenant: TenantId, closing: Termination) -> Self {
        let (bytes, droppable, limit, has_passed_limit, needs_room, strikes) = Default::default();
        Self { tenant, bytes, droppable, limit, has_passed_limit, needs_room, strikes, closing }
    }

    fn is_running(&self) -> bool {
        self.closing.check().is_ok()
    }

    /// What it will still hold once it has shrunk. A hostile library can say anything, so its word
    /// counts only while it keeps to its limit, and shrinks when it has to.
    fn staying(&self) -> u64 {
        let is_believed = !self.has_passed_limit && self.strikes < STRIKES_MAX;
        self.bytes - if is_believed { self.droppable } else { 0 }
    }
}

impl Ledger {
    fn note_size(&mut self, id: u64, bytes: u64, staying: u64) {
        let Some(account) = self.accounts.get_mut(&id) else { return };
        let before = std::mem::replace(&mut account.bytes, bytes);
        self.held = self.held + bytes - before;
        account.droppable = bytes.saturating_sub(staying);
        account.has_passed_limit = bytes - bytes / OVERHEAD_PARTS > account.limit.max(before)
            || account.has_passed_limit && self.held > self.budget;
        account.needs_room = (account.needs_room || bytes > before) && self.held > self.budget;
        let is_slow = u32::from(bytes + SHRUNK_BYTES_MIN > before);
        account.strikes = if self.held > self.ceiling { account.strikes + is_slow } else { 0 };
    }

    fn remove(&mut self, id: u64) -> Option<Account> {
        self.accounts.remove(&id).inspect(|account| self.held -= account.bytes)
    }

    fn lacks_room_for(&self, id: u64) -> bool {
        self.accounts.get(&id).is_some_and(|it| it.needs_room && it.is_running())
            && self.staying() > self.budget
    }

    fn staying(&self) -> u64 {
        self.accounts.values().map(Account::staying).sum()
    }

    fn by_tenant(&self, weight: fn(&Account) -> u64) -> HashMap<TenantId, u64> {
        let mut held = HashMap::new();
        for account in self.accounts.values() {
            *held.entry(account.tenant).or_default() += weight(account);
        }
        held
    }

    /// Has the heaviest give way, or first one that is stopping anyway. Returns whether one did.
    /// One that keeps to its limit is not stopped for its own sake: its statements fail instead.
    fn make_room_for(&mut self, wanting: u64) -> bool {
        let tenants = self.by_tenant(Account::staying);
        let weight = |it: &Account| (!it.is_running(), tenants[&it.tenant], it.staying());
        let heaviest = self.accounts.iter().max_by_key(|(_, account)| weight(account));
        let id = heaviest.filter(|&(&id, it)| id != wanting || it.has_passed_limit).map(|it| *it.0);
        id.and_then(|id| self.remove(id)).map(|account| account.closing.end(gave_way())).is_some()
    }

    fn bounds(&self, id: u64, capacity: &Capacity) -> Bounds {
        let running = self.accounts.get(&id).filter(|it| it.is_running());
        let Some(account) = running else { return capacity.ample };
        // What others have cached is as good as free, for as long as the file system has room.
        let staying = self.staying();
        let others = staying - account.staying();
        let reachable = account.bytes + self.ceiling.saturating_sub(self.held);
        let eventual = self.budget.saturating_sub(others).min(capacity.ample.limit);
        let mut limit = eventual.min(reachable).max(account.bytes);
        let mut least_target = LEAST_TARGET;
        if self.held > self.budget / 2 {
            limit = limit.max(self.fair_share(id, self.budget, |it| it.bytes));
            // A page is known to stay only once it has been offered, so on a full disk all must be.
            let spare = self.budget.saturating_sub(staying) / LEAST_TARGETS_PARTS;
            least_target = least_target.min(spare / self.accounts.len() as u64);
        }
        // Postgres has filled its buffers on the strength of the last limit, and must write them.
        let promised = account.limit.min(capacity.limit_with_buffers(account.bytes));
        let limit = limit.max(promised).min(capacity.ample.limit);

        let cache = capacity.cached_of(self.budget).saturating_sub(staying).min(capacity.cached);
        let share = self.fair_share(id, cache, |it| it.droppable).min(capacity.cached_of(limit));
        let target = share.max(least_target.min(limit / LEAST_TARGET_PARTS));
        let coming = eventual.saturating_sub(limit);
        Bounds { limit, coming, target: target.min(capacity.ample.target) }
    }

    /// What `id` can have of `room`, which tenants share equally, and then each tenant's computes.
    fn fair_share(&self, id: u64, room: u64, weight: fn(&Account) -> u64) -> u64 {
        let (tenant, mut rivals) = (self.accounts[&id].tenant, self.by_tenant(weight));
        rivals.remove(&tenant);
        let siblings = self.accounts.iter().filter(|&(&it, own)| it != id && own.tenant == tenant);
        let tenants_share = level(room, rivals.into_values().collect());
        level(tenants_share, siblings.map(|(_, account)| weight(account)).collect())
    }
}

/// The most that one more can have of `room`, if `others` who hold more than it give way.
fn level(mut room: u64, mut others: Vec<u64>) -> u64 {
    others.sort_unstable();
    let mut sharers = others.len() as u64 + 1;
    for held in others {
        if held > room / sharers {
            break;
        }
        (room, sharers) = (room - held, sharers - 1);
    }
    room / sharers
}

fn gave_way() -> Error {
    Error::busy("its host's disk is full, and its tenant holds more than a fair share of it")
}

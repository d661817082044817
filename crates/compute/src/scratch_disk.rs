//! Shares a host's disk among the scratches of its computes.
//!
//! Any scratch may grow into room that is free. When there is none, the largest scratch of the
//! tenant that holds most gives way. So a compute never loses room to another tenant while its own
//! holds less than an equal share. Each is told how far it can grow before that turn would be its
//! own, which lets it evict pages, or fail a statement, long before.
//!
//! A compute gives way by a clean stop. Its scratch leaves the ledger at once, so that one which is
//! slow to go costs no other its place, and counts from then on as another program's file does.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::{Error, TenantId};

use crate::termination::Termination;

/// The share of what the file system could give to scratches that they may take. The rest is for
/// other files, and for scratches that have given way and are not deleted yet.
const FILE_SYSTEM_PERCENT: u64 = 80;
/// On a crowded disk, pages that could be dropped may take one part in this many.
const DROPPABLE_PARTS: u64 = 4;
/// A scratch's target is at most one part in this many of its limit.
const TARGET_PARTS: u64 = 8;

/// The sizes that one scratch keeps to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub limit: u64,
    /// Above this, pages are dropped.
    pub target: u64,
}

pub struct Disk {
    /// What each scratch gets while there is plenty.
    ample: Bounds,
    budget_max: u64,
    ledger: Mutex<Ledger>,
}

/// Invariant: `held` is the sum over `accounts`.
#[derive(Default)]
struct Ledger {
    budget: u64,
    held: u64,
    accounts: HashMap<u64, Account>,
    last_id: u64,
}

struct Account {
    tenant: TenantId,
    bytes: u64,
    closing: Termination,
}

/// One scratch's room, until it is dropped.
pub struct Allotment {
    disk: Arc<Disk>,
    id: u64,
    bytes: u64,
}

impl Disk {
    pub fn new(ample: Bounds, budget: u64) -> Arc<Self> {
        let ledger = Mutex::new(Ledger { budget, ..Ledger::default() });
        Arc::new(Self { ample, budget_max: budget, ledger })
    }

    /// `closing` is ended if the scratch must give way.
    pub fn allot(self: &Arc<Self>, tenant: TenantId, closing: Termination) -> Allotment {
        let mut ledger = self.ledger.lock();
        ledger.last_id += 1;
        let id = ledger.last_id;
        ledger.accounts.insert(id, Account { tenant, bytes: 0, closing });
        Allotment { disk: self.clone(), id, bytes: 0 }
    }

    /// Takes note of how much the file system has left, which other programs change too.
    ///
    /// `taken` is what the ledger's scratches hold, measured after `available`. Its own figures are
    /// older, so what was written since would be in neither, and would lower the budget.
    pub fn note_available(&self, available: u64, taken: u64) {
        let reachable = available + taken;
        self.ledger.lock().budget = self.budget_max.min(reachable / 100 * FILE_SYSTEM_PERCENT);
    }

    /// The bytes that scratches hold, and that they may hold.
    pub fn usage(&self) -> (u64, u64) {
        let ledger = self.ledger.lock();
        (ledger.held, ledger.budget)
    }
}

impl Allotment {
    /// Takes note that the scratch holds `bytes`, and returns what it may hold from now on. That of a
    /// compute which is stopping is spared, since Postgres must write its buffers.
    pub fn resize(&mut self, bytes: u64) -> Bounds {
        let ledger = &mut *self.disk.ledger.lock();
        if let Some(account) = ledger.accounts.get_mut(&self.id) {
            account.bytes = bytes;
            let is_staying = account.closing.check().is_ok();
            ledger.held = ledger.held + bytes - self.bytes;
            let mut needs_room = bytes > std::mem::replace(&mut self.bytes, bytes) && is_staying;
            while needs_room && ledger.held > ledger.budget {
                needs_room = ledger.evict_heaviest() != Some(self.id);
            }
        }
        ledger.bounds(self.id, self.disk.ample)
    }

    pub fn has_given_way(&self) -> bool {
        !self.disk.ledger.lock().accounts.contains_key(&self.id)
    }
}

impl Drop for Allotment {
    fn drop(&mut self) {
        let mut ledger = self.disk.ledger.lock();
        if ledger.accounts.remove(&self.id).is_some() {
            ledger.held -= self.bytes;
        }
    }
}

impl Ledger {
    fn is_crowded(&self) -> bool {
        self.held > self.budget / 2
    }

    fn by_tenant(&self) -> HashMap<TenantId, u64> {
        let mut held = HashMap::new();
        for account in self.accounts.values() {
            *held.entry(account.tenant).or_default() += account.bytes;
        }
        held
    }

    /// One that is stopping anyway goes first.
    fn evict_heaviest(&mut self) -> Option<u64> {
        let tenants = self.by_tenant();
        let weight = |it: &Account| (it.closing.check().is_err(), tenants[&it.tenant], it.bytes);
        let (&id, _) = self.accounts.iter().max_by_key(|(_, account)| weight(account))?;
        let Account { bytes, closing, .. } = self.accounts.remove(&id)?;
        self.held -= bytes;
        closing.end(gave_way());
        Some(id)
    }

    fn bounds(&self, id: u64, ample: Bounds) -> Bounds {
        let staying = self.accounts.get(&id).filter(|it| it.closing.check().is_ok());
        let Some(account) = staying else { return ample };
        let mut limit = account.bytes + self.budget.saturating_sub(self.held);
        let mut target = ample.target;
        if self.is_crowded() {
            limit = limit.max(self.fair_share(id, account.tenant));
            target = target.min(self.budget / DROPPABLE_PARTS / self.accounts.len() as u64);
        }
        let limit = limit.min(ample.limit);
        Bounds { limit, target: target.min(limit / TARGET_PARTS) }
    }

    fn fair_share(&self, id: u64, tenant: TenantId) -> u64 {
        let mut rivals = self.by_tenant();
        rivals.remove(&tenant);
        let siblings = self.accounts.iter().filter(|&(&it, own)| it != id && own.tenant == tenant);
        let tenants_share = level(self.budget, rivals.into_values().collect());
        level(tenants_share, siblings.map(|(_, account)| account.bytes).collect())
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

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const AMPLE: Bounds = Bounds { limit: 80 * MIB, target: 10 * MIB };

    fn holding(disk: &Arc<Disk>, tenant: u128, mebibytes: u64) -> (Allotment, Termination) {
        let termination = Termination::default();
        let mut allotment = disk.allot(TenantId(tenant), termination.clone());
        allotment.resize(mebibytes * MIB);
        (allotment, termination)
    }

    #[test]
    fn the_largest_scratch_of_the_heaviest_tenant_gives_way() {
        let disk = Disk::new(AMPLE, 100 * MIB);
        let mut forks = [20, 25, 20, 1].map(|mebibytes| holding(&disk, 1, mebibytes));
        let (mut other, termination) = holding(&disk, 2, 34);
        assert_eq!(other.resize(34 * MIB).limit, 50 * MIB);
        other.resize(50 * MIB);
        let is_alive = forks.each_ref().map(|(_, termination)| termination.check().is_ok());
        assert_eq!(is_alive, [true, false, true, true]);
        assert!(forks[1].0.has_given_way() && forks[1].0.resize(40 * MIB) == AMPLE);

        // By now it is the heaviest itself, and may only have what is free.
        assert_eq!(other.resize(50 * MIB).limit, 59 * MIB);
        assert!(other.resize(60 * MIB) == AMPLE && termination.check().is_err());
        drop((forks, other));
        assert_eq!(disk.ledger.lock().held, 0);
    }

    #[test]
    fn bounds_narrow_as_the_file_system_fills() {
        let disk = Disk::new(AMPLE, u64::MAX);
        let (mut allotment, _) = holding(&disk, 1, 10);
        assert_eq!(allotment.resize(10 * MIB), AMPLE);
        disk.note_available(40 * MIB, 10 * MIB);
        assert_eq!(allotment.resize(10 * MIB), Bounds { limit: 40 * MIB, target: 5 * MIB });
    }

    #[test]
    fn a_scratch_that_grows_between_two_measurements_keeps_its_budget() {
        let disk = Disk::new(AMPLE, u64::MAX);
        let (mut allotment, _) = holding(&disk, 1, 10);
        disk.note_available(90 * MIB, 10 * MIB);
        assert_eq!(allotment.resize(10 * MIB).limit, 80 * MIB);
        disk.note_available(30 * MIB, 70 * MIB);
        assert_eq!(allotment.resize(70 * MIB).limit, 80 * MIB);
    }
}

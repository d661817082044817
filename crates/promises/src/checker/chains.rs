//! The model. Every write names its parent, so the writes of a lane form a tree, and a lane's tip
//! alone says what all its rows must be. That holds whether or not a write's outcome is known.

use std::collections::HashMap;
use std::iter::successors;

use crate::record::*;

/// These mirror `schema.sql`.
const CELL_STEP_MODULUS: u64 = 1000;
const ENTRY_MODULUS: u64 = 1_000_000_007;

pub struct Chains {
    writes: HashMap<WriteId, Write>,
    tenants: HashMap<BranchId, Tenant>,
}

#[derive(Clone, Copy)]
pub struct Tenant {
    pub slots: u64,
    pub history_seconds: u64,
}

pub struct Write {
    pub commit: Commit,
    pub span: Span,
    pub depth: u64,
    cells_sum: u64,
    stock: Stock,
}

impl Write {
    pub fn positions(&self) -> Option<Positions> {
        let Outcome::Acknowledged(positions) = self.commit.outcome else { return None };
        Some(positions)
    }
}

impl Chains {
    pub fn of(events: &[Event]) -> Self {
        let mut chains = Self { writes: HashMap::new(), tenants: HashMap::new() };
        let mut commits = Vec::new();
        for Event { span, operation } in events {
            match *operation {
                Operation::Tenant { main, slots, history_seconds } => {
                    chains.tenants.insert(main, Tenant { slots, history_seconds });
                }
                Operation::Fork { branch, parent, .. } => {
                    chains.tenants.insert(branch, chains.tenant(parent));
                }
                Operation::Commit(commit) => commits.push((*span, commit)),
                _ => {}
            }
        }
        // A write can be seen, and built on, before its own client has heard of it.
        commits.sort_by_key(|(span, _)| span.start);
        commits.into_iter().for_each(|(span, commit)| chains.add(span, commit));
        chains
    }

    fn add(&mut self, span: Span, commit: Commit) {
        let slot = commit.id % self.tenant(commit.branch).slots;
        let write = Write {
            commit,
            span,
            depth: self.depth(commit.parent) + 1,
            cells_sum: self.get(commit.parent).map_or(0, |parent| parent.cells_sum)
                + commit.id % CELL_STEP_MODULUS * (slot + 1),
            stock: migrate(self.stock(commit.parent), commit.migration),
        };
        self.writes.insert(commit.id, write);
    }

    pub fn tenant(&self, branch: BranchId) -> Tenant {
        self.tenants[&branch]
    }

    pub fn get(&self, id: WriteId) -> Option<&Write> {
        self.writes.get(&id)
    }

    pub fn depth(&self, id: WriteId) -> u64 {
        self.get(id).map_or(0, |write| write.depth)
    }

    /// What `stock` must hold when the migrating lane has this tip.
    pub fn stock(&self, tip: WriteId) -> Stock {
        let first = || append(Stock::default(), FIRST_ITEMS, 0);
        self.get(tip).map_or_else(first, |write| write.stock)
    }

    /// The write and those before it, newest first.
    pub fn ancestry(&self, tip: WriteId) -> impl Iterator<Item = &Write> {
        successors(self.get(tip), |write| self.get(write.commit.parent))
    }

    /// What an audit of `branch` must show for a lane with this tip, if any client sent it.
    pub fn contents(&self, branch: BranchId, lane: usize, tip: WriteId) -> Option<Lane> {
        let write = self.get(tip).filter(|write| write.commit.lane == lane);
        let newest = self.ancestry(tip).take(ENTRIES_KEPT as usize);
        let entries = newest.map(|write| write.commit.id % ENTRY_MODULUS).sum();
        (tip == 0 || write.is_some()).then(|| Lane {
            lane,
            tip,
            depth: self.depth(tip),
            cells: self.tenant(branch).slots,
            cells_sum: write.map_or(0, |write| write.cells_sum),
            entries_by_scan: entries,
            entries_by_index: entries,
            bad_paddings: 0,
        })
    }
}

fn migrate(stock: Stock, migration: Option<Migration>) -> Stock {
    match migration {
        Some(Migration::Reload { items, step }) => append(Stock::default(), items, step),
        Some(Migration::Append { items, step }) => append(stock, items, step),
        Some(Migration::Rewrite { step }) => {
            Stock { total: stock.total + stock.items * step, ..stock }
        }
        Some(Migration::Rebuild) | None => stock,
    }
}

fn append(stock: Stock, items: u64, step: u64) -> Stock {
    Stock {
        items: stock.items + items,
        total: stock.total + items * step + items * (items + 1) / 2,
    }
}

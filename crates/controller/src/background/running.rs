//! Shares a few places for long work between tenants.

use std::collections::HashMap;
use std::hash::Hash;

use silt_base::TenantId;

/// The work that is under way. The same work never runs twice at once.
pub struct Running<Name> {
    places: usize,
    /// How many of the places one tenant may have.
    share: usize,
    tenants: HashMap<Name, Option<TenantId>>,
}

impl<Name: Eq + Hash> Running<Name> {
    pub fn new(places: usize, share: usize) -> Self {
        Self { places, share, tenants: HashMap::new() }
    }

    pub fn count(&self) -> usize {
        self.tenants.len()
    }

    pub fn is_full(&self) -> bool {
        self.count() >= self.places
    }

    /// Takes a place, unless there is none for this tenant or the work has one already.
    pub fn try_start(&mut self, name: Name, tenant: Option<TenantId>) -> bool {
        let held = self.tenants.values().filter(|other| **other == tenant).count();
        let may_start = !self.is_full() && held < self.share && !self.tenants.contains_key(&name);
        if may_start {
            self.tenants.insert(name, tenant);
        }
        may_start
    }

    pub fn finish(&mut self, name: &Name) {
        self.tenants.remove(name);
    }
}

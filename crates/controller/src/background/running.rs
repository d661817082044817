//! Shares a few places for long work between holders, such as tenants.

use std::collections::HashMap;
use std::hash::Hash;

/// The work that is under way. The same work never runs twice at once.
pub struct Running<Name, Holder> {
    places: usize,
    /// How many of the places one holder may have.
    share: usize,
    holders: HashMap<Name, Holder>,
}

impl<Name: Eq + Hash, Holder: Eq> Running<Name, Holder> {
    pub fn new(places: usize, share: usize) -> Self {
        Self { places, share, holders: HashMap::new() }
    }

    pub fn count(&self) -> usize {
        self.holders.len()
    }

    pub fn is_full(&self) -> bool {
        self.count() >= self.places
    }

    /// Takes a place, unless there is none for this holder or the work has one already.
    pub fn try_start(&mut self, name: Name, holder: Holder) -> bool {
        let held = self.holders.values().filter(|other| **other == holder).count();
        let may_start = !self.is_full() && held < self.share && !self.holders.contains_key(&name);
        if may_start {
            self.holders.insert(name, holder);
        }
        may_start
    }

    pub fn finish(&mut self, name: &Name) {
        self.holders.remove(name);
    }
}

//! Which indexes a timeline's computes search for the key of a row that they have just read, as for
//! an order and then its lines. There is no I/O here, and a wrong join only wastes fetches.

use silt_base::Key;

/// Each partition of a table takes one.
const JOINS_MAX: usize = 64;
/// A prefetch costs a join one credit, so it lasts while every other one is of use.
const CREDIT_PER_USE: u8 = 2;
const CREDIT_MAX: u8 = 16;
const CREDIT_AT_FIRST: u8 = 4;

/// An index and its table, each by the key of its first page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexedTable {
    pub index: Key,
    pub table: Key,
}

/// A lookup in `outer` is followed by one in `inner` for the same value, perhaps in a later statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Join {
    pub outer: IndexedTable,
    pub inner: IndexedTable,
}

/// Each join with its credit. The one that was of use most recently comes first.
#[derive(Default)]
pub struct Joins(Vec<(Join, u8)>);

impl Joins {
    /// A compute has made this join, or has read a page that was prefetched for it.
    pub fn note_use(&mut self, join: Join) {
        let known = self.0.iter().position(|(it, _)| *it == join).map(|at| self.0.remove(at));
        let credit = known.map_or(CREDIT_AT_FIRST, |(_, it)| CREDIT_MAX.min(it + CREDIT_PER_USE));
        self.0.truncate(JOINS_MAX - 1);
        self.0.insert(0, (join, credit));
    }

    pub fn note_prefetch(&mut self, join: Join) {
        self.0.retain_mut(|(it, credit)| {
            *credit -= u8::from(*it == join);
            *credit > 0
        });
    }

    pub fn after(&self, outer: IndexedTable) -> Vec<Join> {
        self.0.iter().map(|(join, _)| *join).filter(|join| join.outer == outer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn join(inner: u32) -> Join {
        let table = |object| IndexedTable { index: Key { object, ..Key::MIN }, table: Key::MIN };
        Join { outer: table(0), inner: table(inner) }
    }

    #[test]
    fn a_join_is_forgotten_once_its_prefetches_are_in_vain() {
        let (mut joins, useful, vain) = (Joins::default(), join(1), join(2));
        joins.note_use(vain);
        for _ in 0..200 {
            joins.note_use(useful);
            [useful, useful, vain].into_iter().for_each(|it| joins.note_prefetch(it));
        }
        assert_eq!(joins.after(useful.outer), [useful]);
        assert!(joins.after(useful.inner).is_empty());
        (1..1000).for_each(|inner| joins.note_use(join(inner)));
        assert_eq!(joins.after(useful.outer).len(), JOINS_MAX);
    }
}

//! Which epochs of the scratch still hold the work of a running transaction.
//!
//! Stock Postgres leaves some things out of its log, such as command ids and the early stages of
//! index builds. They matter only while their transaction runs, so its pages stay until it ends.

use std::collections::HashMap;

use crate::files::Epoch;

/// A transaction that may have changed a page. It need not have an id: `VACUUM` has none.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Transaction {
    pub backend: i32,
    pub virtual_id: String,
}

/// Each running transaction, with the first epoch that can hold a page of its making.
#[derive(Default)]
pub struct Pins(HashMap<Transaction, Epoch>);

impl Pins {
    /// Takes the transactions that were seen running *after* `closed` ended, and returns the first
    /// epoch that any of them, or any later one, can have written in.
    ///
    /// One that was not seen at the previous look had changed nothing by then, and so has no page
    /// in an epoch that was closed before that look. `since` is the first epoch closed after it.
    pub fn observe(&mut self, since: Epoch, closed: Epoch, running: Vec<Transaction>) -> Epoch {
        let known = std::mem::take(&mut self.0);
        for transaction in running {
            let first = known.get(&transaction).copied().unwrap_or(since);
            self.0.insert(transaction, first);
        }
        self.0.values().copied().min().unwrap_or(closed.next())
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Transaction, Epoch)> {
        self.0.iter().map(|(transaction, &first)| (transaction, first))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn running(backends: &[i32]) -> Vec<Transaction> {
        backends.iter().map(|&backend| Transaction { backend, virtual_id: "3/7".into() }).collect()
    }

    #[test]
    fn an_epoch_is_free_once_all_that_ran_at_its_end_have_ended() {
        let mut pins = Pins::default();
        assert_eq!(pins.observe(Epoch(0), Epoch(0), running(&[1])), Epoch(0));
        assert_eq!(pins.observe(Epoch(1), Epoch(1), running(&[1, 2])), Epoch(0));
        assert_eq!(pins.observe(Epoch(2), Epoch(2), running(&[2, 3])), Epoch(1));
        assert_eq!(pins.observe(Epoch(3), Epoch(3), running(&[])), Epoch(4));
    }

    #[test]
    fn a_look_that_failed_frees_nothing() {
        let mut pins = Pins::default();
        assert_eq!(pins.observe(Epoch(0), Epoch(5), running(&[1])), Epoch(0));
    }
}

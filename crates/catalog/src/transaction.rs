//! Optimistic transactions: read, decide, and commit if nothing that was read has changed.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use parking_lot::Mutex;
use silt_base::Result;

use crate::{Catalog, Commit, Entry, TRANSACTION_BYTES_MAX, TRANSACTION_KEYS_MAX};

/// Collects reads and writes. Two transactions that only read the same key do not conflict.
///
/// Its reads may come from different moments, and are unconfirmed; only a successful commit shows
/// that they were right, and all held at once. Methods take `&self` so that reads can run side by
/// side.
pub struct Transaction {
    catalog: Catalog,
    guessing: Guessing,
    reads: Mutex<BTreeMap<String, Option<Entry>>>,
    writes: Mutex<BTreeMap<String, Option<Vec<u8>>>>,
    refreshed: Mutex<Vec<String>>,
}

/// Which of a transaction's reads ask nobody.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Guessing {
    Nothing,
    WhatWasSeen,
    /// Also that the keys which it expects to be absent are.
    Everything,
}

impl Transaction {
    pub(crate) fn new(catalog: Catalog, guessing: Guessing) -> Self {
        let (reads, writes, refreshed) = Default::default();
        Self { catalog, guessing, reads, writes, refreshed }
    }

    fn is_guessing(&self) -> bool {
        self.guessing != Guessing::Nothing
    }

    /// The key's value as this transaction has written it, or else as it first read it.
    pub async fn get(&self, key: &str) -> Result<Option<Vec<u8>>> {
        if let Some(written) = self.writes.lock().get(key) {
            return Ok(written.clone());
        }
        let known = self.reads.lock().contains_key(key);
        let fetched = match (known, self.is_guessing()) {
            (true, _) => None,
            (false, true) => self.catalog.guess(key).await?,
            (false, false) => self.catalog.get_unconfirmed(key).await?,
        };
        let mut reads = self.reads.lock();
        let entry = reads.entry(key.to_owned()).or_insert(fetched);
        Ok(entry.as_ref().map(|entry| entry.value.clone()))
    }

    /// If the transaction guesses, it guesses that `key` is absent without asking.
    pub fn expect_absent(&self, key: &str) {
        if self.guessing == Guessing::Everything {
            self.catalog.guess_absent(key);
            self.reads.lock().entry(key.to_owned()).or_insert(None);
        }
    }

    /// Has a successful commit bring the guess of `key` up to date, which takes no further request.
    /// The commit does not depend on that key.
    pub fn refresh_guess(&self, key: String) {
        self.refreshed.lock().push(key);
    }

    pub fn put(&self, key: String, value: Vec<u8>) {
        self.writes.lock().insert(key, Some(value));
    }

    /// Puts `value` in place of an entry that was read elsewhere, as if this transaction had read it.
    pub fn replace(&self, entry: Entry, value: Vec<u8>) {
        self.put(entry.key.clone(), value);
        self.reads.lock().entry(entry.key.clone()).or_insert(Some(entry));
    }

    pub fn delete(&self, key: String) {
        self.writes.lock().insert(key, None);
    }

    /// Whether every key that was read is still as it was.
    pub async fn is_current(&self) -> Result<bool> {
        let reads = self.reads.lock().clone();
        let present = try_join_all(reads.keys().map(|key| self.catalog.get(key))).await?;
        Ok(reads.into_values().eq(present))
    }

    /// Whether its reads were right, for a transaction that has nothing to commit. Only a single
    /// read, where there is no second copy to ask, needs no second look: two may be of different moments.
    pub async fn is_confirmed(&self) -> Result<bool> {
        let is_sure =
            !self.is_guessing() && !self.catalog.can_confirm() && self.reads.lock().len() <= 1;
        Ok(is_sure || self.is_current().await?)
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.lock().is_empty()
    }

    /// Applies the writes and returns true, or returns false because a key that was read has
    /// changed. After an `Unavailable` error, the writes may or may not have been applied.
    pub async fn commit(&self) -> Result<bool> {
        if !self.has_writes() {
            return self.is_current().await;
        }
        let reads = std::mem::take(&mut *self.reads.lock());
        let writes = std::mem::take(&mut *self.writes.lock());
        let (checks, writes) = (reads.into_iter().collect(), writes.into_iter().collect());
        let refreshed = std::mem::take(&mut *self.refreshed.lock());
        self.catalog.commit(Commit { checks, writes, refreshed }).await
    }
}

/// Divides writes, in order, into groups that each fit in one transaction.
pub fn batches<T>(writes: impl IntoIterator<Item = T>, size: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut batches, mut bytes) = (Vec::<Vec<T>>::new(), 0);
    for write in writes {
        bytes += size(&write);
        match batches.last_mut() {
            Some(last) if last.len() < TRANSACTION_KEYS_MAX && bytes <= TRANSACTION_BYTES_MAX => {
                last.push(write);
            }
            _ => {
                bytes = size(&write);
                batches.push(vec![write]);
            }
        }
    }
    batches
}

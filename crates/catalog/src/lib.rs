//! An ordered key-value store with compare-and-swap transactions, in one file or on etcd.
//!
//! Every read and every commit is linearizable, and a commit is durable before anyone can see it.
//! The rows and their meaning belong to the controller.
//!
//! On etcd, that holds even if one member's copy is damaged: a second member *confirms* each read
//! and each commit, apart from the reads that say otherwise.

mod embedded;
mod etcd;
mod leisure;
mod transaction;

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use silt_base::{Error, Result};
use tokio::sync::mpsc;

pub use etcd::{EtcdOptions, EtcdTls, Space, Upkeep};
pub use leisure::at_leisure;
use transaction::Guessing;
pub use transaction::{Transaction, batches};

/// The most keys that one transaction may read, and the most that it may write: etcd's default.
pub const TRANSACTION_KEYS_MAX: usize = 128;
/// The most bytes that one transaction may write, with room to spare under etcd's default.
pub const TRANSACTION_BYTES_MAX: usize = 1 << 20;

const SNAPSHOT_PAGE: usize = 1000;

/// Tells commits apart. A key that is deleted and put again never repeats a revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Revision(u64);

/// A key, its value, and the commit that wrote it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: String,
    pub value: Vec<u8>,
    pub revision: Revision,
}

/// Writes that take effect together, and only if each checked key is still as it was read.
#[derive(Debug)]
struct Commit {
    /// No entry means that the key was absent.
    checks: Vec<(String, Option<Entry>)>,
    /// No value deletes the key. No key appears twice, and there is at least one.
    writes: Vec<(String, Option<Vec<u8>>)>,
    /// Keys whose guesses the reply is to bring up to date, if it has room for them.
    refreshed: Vec<String>,
}

/// A handle on the store. Clones share it.
#[derive(Clone)]
pub struct Catalog(Arc<Backend>);

/// Etcd's futures are boxed. Otherwise the compiler would check and compile the whole of its client
/// again inside each future that reads a row.
enum Backend {
    Embedded(embedded::Embedded),
    Etcd(Box<etcd::Etcd>),
}

impl Catalog {
    /// Opens or creates the file at `path`. Only one process can have it open.
    pub fn embedded(path: &Path) -> Result<Self> {
        Ok(Self(Arc::new(Backend::Embedded(embedded::Embedded::open(path)?))))
    }

    /// An empty catalog that ends with its last handle.
    pub fn in_memory() -> Result<Self> {
        Ok(Self(Arc::new(Backend::Embedded(embedded::Embedded::in_memory()?))))
    }

    /// Uses an etcd cluster, which need not be up yet.
    pub async fn etcd(options: EtcdOptions) -> Result<Self> {
        Ok(Self(Arc::new(Backend::Etcd(Box::new(etcd::Etcd::connect(options).await?)))))
    }

    pub async fn get(&self, key: &str) -> Result<Option<Entry>> {
        match &*self.0 {
            Backend::Embedded(store) => store.get(key),
            Backend::Etcd(store) => store.get(key).boxed().await,
        }
    }

    /// Faster than [`Catalog::get`], but a damaged member of etcd may miss the key or give an old
    /// value of it.
    pub async fn get_unconfirmed(&self, key: &str) -> Result<Option<Entry>> {
        match &*self.0 {
            Backend::Embedded(store) => store.get(key),
            Backend::Etcd(store) => store.get_unconfirmed(key).boxed().await,
        }
    }

    /// Up to `limit` entries, in order, whose keys start with `prefix` and sort after `after`.
    /// One call sees one moment.
    pub async fn range(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<Entry>> {
        let start = if after < prefix { prefix.to_owned() } else { format!("{after}\0") };
        if limit == 0 || !start.starts_with(prefix) {
            return Ok(Vec::new());
        }
        match &*self.0 {
            Backend::Embedded(store) => store.range(prefix, &start, limit),
            Backend::Etcd(store) => store.range(prefix, &start, limit).boxed().await,
        }
    }

    /// Sends every entry as of one moment, in order, a page at a time. Commits go on meanwhile.
    /// After a failure, the pages that were sent are not all.
    pub async fn snapshot(&self, pages: mpsc::Sender<Vec<Entry>>) -> Result<()> {
        match &*self.0 {
            Backend::Embedded(store) => store.snapshot(pages).await,
            Backend::Etcd(store) => store.snapshot(pages).boxed().await,
        }
    }

    /// While this runs, a member of etcd that becomes slow is asked last, and gives up its lead.
    /// It returns at once if there is no choice of members.
    pub async fn avoid_slow_members(&self) {
        if let Backend::Etcd(store) = &*self.0 {
            store.avoid_slow_members().boxed().await;
        }
    }

    /// To be called now and then. It compacts an etcd that is filling, and says how full that was.
    /// `quota_bytes` is for an etcd that does not tell its own. The embedded catalog has no quota.
    pub async fn tend(
        &self,
        upkeep: &mut Upkeep,
        quota_bytes: u64,
        now: Instant,
    ) -> Result<Option<Space>> {
        match &*self.0 {
            Backend::Embedded(_) => Ok(None),
            Backend::Etcd(store) => store.tend(upkeep, quota_bytes, now).boxed().await.map(Some),
        }
    }

    pub fn begin(&self) -> Transaction {
        Transaction::new(self.clone(), Guessing::Nothing)
    }

    /// A transaction whose reads are guesses: what this process last saw, or else what one member of
    /// etcd has applied. They cost at most one round trip, and may be of any age, so nothing may
    /// rest on them until the transaction has committed or has been found current.
    pub fn begin_guessing(&self) -> Transaction {
        self.begin_with(Guessing::Everything)
    }

    /// The same, after a guessing transaction has turned out not to be current. That has corrected
    /// the guesses of all its keys, those that it expected to be absent too.
    pub fn begin_guessing_again(&self) -> Transaction {
        self.begin_with(Guessing::WhatWasSeen)
    }

    fn begin_with(&self, guessing: Guessing) -> Transaction {
        match *self.0 {
            Backend::Embedded(_) => self.begin(),
            Backend::Etcd(_) => Transaction::new(self.clone(), guessing),
        }
    }

    async fn guess(&self, key: &str) -> Result<Option<Entry>> {
        match &*self.0 {
            Backend::Embedded(store) => store.get(key),
            Backend::Etcd(store) => store.guess(key).boxed().await,
        }
    }

    /// From now on `key` is guessed without asking, also after this process has written it.
    pub fn guess_absent(&self, key: &str) {
        if let Backend::Etcd(store) = &*self.0 {
            store.remember(key, None);
        }
    }

    fn can_confirm(&self) -> bool {
        matches!(&*self.0, Backend::Etcd(store) if store.can_confirm())
    }

    async fn commit(&self, commit: Commit) -> Result<bool> {
        let size = |(key, value): &(String, Option<Vec<u8>>)| {
            key.len() + value.as_ref().map_or(0, Vec::len)
        };
        if commit.checks.len().max(commit.writes.len()) > TRANSACTION_KEYS_MAX
            || commit.writes.iter().map(size).sum::<usize>() > TRANSACTION_BYTES_MAX
        {
            return Err(Error::invalid("the change is too large for one catalog transaction"));
        }
        match &*self.0 {
            Backend::Embedded(store) => store.commit(commit).await,
            Backend::Etcd(store) => store.commit(commit).boxed().await,
        }
    }
}

fn abandoned<T>(_: mpsc::error::SendError<T>) -> Error {
    Error::internal("nobody reads the catalog's snapshot")
}

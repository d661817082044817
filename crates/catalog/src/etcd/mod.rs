//! The catalog of a cluster on several machines.

mod batches;
mod member;
mod members;
mod parts;
mod scan_range;
mod seal;
mod slow_members;
mod upkeep;

use std::time::Duration;

use etcd_client::{
    Certificate, Compare, CompareOp, ConnectOptions, GetOptions, Identity, TlsOptions, Txn, TxnOp,
};
use quick_cache::sync::Cache;
use silt_base::{Error, Result};
use tokio::sync::mpsc;

use self::member::{Committed, Member, Query, REQUEST_TIMEOUT};
use self::members::Members;
use self::parts::Change;
use self::scan_range::ScanRange;
use self::seal::seal;
pub use self::upkeep::{Space, Upkeep};
use crate::leisure::{COMMIT_TICK, until_tick};
use crate::{Commit, Entry, Revision, SNAPSHOT_PAGE, TRANSACTION_KEYS_MAX, abandoned};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// About six for each of 40,000 tenants, at some 300 bytes each.
const GUESSES_MAX: usize = 250_000;

/// Where etcd is.
#[derive(Clone)]
pub struct EtcdOptions {
    /// The client URL of each member, the nearest first. With fewer than three, no answer is
    /// confirmed by a second member.
    pub endpoints: Vec<String>,
    /// Put before every key, so that several clusters can share one etcd.
    pub namespace: String,
    pub tls: Option<EtcdTls>,
}

/// Mutual TLS with etcd. Each field is PEM.
#[derive(Clone)]
pub struct EtcdTls {
    pub authority: Vec<u8>,
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
}

pub struct Etcd {
    members: Members,
    namespace: String,
    /// What was last seen under the keys that have been guessed. Any of it may be stale.
    guesses: Cache<String, Option<Entry>>,
}

impl Etcd {
    pub async fn connect(options: EtcdOptions) -> Result<Self> {
        let EtcdOptions { endpoints, namespace, tls } = options;
        if endpoints.is_empty() {
            return Err(Error::invalid("give the URL of at least one member of etcd"));
        }
        let mut settings = ConnectOptions::new()
            .with_connect_timeout(CONNECT_TIMEOUT)
            .with_keep_alive(REQUEST_TIMEOUT * 2, REQUEST_TIMEOUT);
        if let Some(tls) = tls {
            settings = settings.with_tls(
                TlsOptions::new()
                    .ca_certificate(Certificate::from_pem(tls.authority))
                    .identity(Identity::from_pem(tls.certificate, tls.key)),
            );
        }
        let mut members = Vec::new();
        for url in &endpoints {
            members.push(Member::connect(url, settings.clone(), &namespace).await?);
        }
        let (members, guesses) = (Members::new(members), Cache::new(GUESSES_MAX));
        Ok(Self { members, namespace, guesses })
    }

    pub fn can_confirm(&self) -> bool {
        self.members.can_confirm()
    }

    pub async fn avoid_slow_members(&self) {
        self.members.avoid_slow_members(self.query("\0")).await;
    }

    pub async fn get(&self, key: &str) -> Result<Option<Entry>> {
        let entry = self.members.read(self.query(key)).await?.pop();
        self.correct_guess(key, || entry.clone());
        Ok(entry)
    }

    pub async fn get_unconfirmed(&self, key: &str) -> Result<Option<Entry>> {
        let entry = self.members.read_unconfirmed(self.query(key)).await?.pop();
        self.correct_guess(key, || entry.clone());
        Ok(entry)
    }

    pub async fn guess(&self, key: &str) -> Result<Option<Entry>> {
        if let Some(guess) = self.guesses.get(key) {
            return Ok(guess);
        }
        let entry = self.members.read_stale(self.query(key)).await?.pop();
        self.remember(key, entry.clone());
        Ok(entry)
    }

    pub fn remember(&self, key: &str, entry: Option<Entry>) {
        self.guesses.insert(key.to_owned(), entry);
    }

    fn correct_guess(&self, key: &str, entry: impl FnOnce() -> Option<Entry>) {
        if self.guesses.contains_key(key) {
            self.remember(key, entry());
        }
    }

    pub async fn range(&self, prefix: &str, start: &str, limit: usize) -> Result<Vec<Entry>> {
        // No UTF-8 text holds this byte, so it sorts after every key with the prefix.
        let end = [prefix.as_bytes(), &[0xFF]].concat();
        self.members.read(self.range_query(start.as_bytes(), &end, limit)).await
    }

    pub async fn snapshot(&self, pages: mpsc::Sender<Vec<Entry>>) -> Result<()> {
        let at = self.members.present_revision(self.query("\0")).await?;
        let mut next = Some(ScanRange::first());
        while let Some(range) = next {
            let query = self.range_query(&range.start, &range.end(), SNAPSHOT_PAGE);
            let page = self.members.read_at(query, at).await?;
            next = range.after(&page, page.len() == SNAPSHOT_PAGE);
            pages.send(page).await.map_err(abandoned)?;
        }
        Ok(())
    }

    fn range_query(&self, start: &[u8], end: &[u8], limit: usize) -> Query {
        let [key, end] = [start, end].map(|key| [self.namespace.as_bytes(), key].concat());
        let options = GetOptions::new().with_limit(limit.try_into().unwrap_or(i64::MAX));
        Query { key, options: options.with_range(end), limit, at: None }
    }

    pub async fn commit(&self, commit: Commit) -> Result<bool> {
        let checks = commit.checks.iter().map(|(key, entry)| match entry {
            Some(Entry { value, revision, .. }) => {
                Compare::value(self.stored_key(key), CompareOp::Equal, seal(key, value, *revision))
            }
            None => Compare::mod_revision(self.stored_key(key), CompareOp::Equal, 0),
        });
        let revision = Revision(rand::random());
        let writes = commit.writes.iter().map(|(key, value)| match value {
            Some(value) => TxnOp::put(self.stored_key(key), seal(key, value, revision), None),
            None => TxnOp::delete(self.stored_key(key), None),
        });
        // If it fails, the next attempt need not read the keys again.
        let checked = Vec::from_iter(commit.checks.iter().map(|(key, _)| key));
        let room = TRANSACTION_KEYS_MAX - commit.writes.len();
        let refreshed = Vec::from_iter(commit.refreshed.iter().take(room));
        let get = |key: &&String| TxnOp::get(self.stored_key(key), None);
        let request = Txn::new()
            .when(Vec::from_iter(checks))
            .and_then(Vec::from_iter(writes.chain(refreshed.iter().map(get))))
            .or_else(Vec::from_iter(checked.iter().map(get)));
        let values = commit.checks.iter().map(|(key, it)| (key, it.as_ref().map(|it| &it.value)));
        let values = values.chain(commit.writes.iter().map(|(key, it)| (key, it.as_ref())));
        let change = Change {
            request,
            compared: checked.iter().copied().cloned().collect(),
            written: commit.writes.iter().map(|(key, _)| key.clone()).collect(),
            operations: checked.len().max(commit.writes.len() + refreshed.len()),
            bytes: values.map(|(key, value)| key.len() + value.map_or(0, Vec::len)).sum(),
        };
        let learn = |reply: &Committed| {
            let keys = if reply.revision.is_some() { &refreshed } else { &checked };
            for (key, read) in keys.iter().zip(&reply.reads) {
                if let Ok(entry) = read {
                    self.correct_guess(key, || entry.clone());
                }
            }
        };

        // One write shows that all were made. A put shows it best, since it bears `revision`.
        let shown = commit.writes.iter().max_by_key(|(_, value)| value.is_some());
        let (key, value) = shown.expect("a commit has writes");
        let entry = |key: &String, value: &Option<Vec<u8>>| {
            Some(Entry { key: key.clone(), value: value.clone()?, revision })
        };
        let (probe, written) = (self.query(key), Vec::from_iter(entry(key, value)));
        until_tick(COMMIT_TICK).await;
        let is_applied = self.members.commit(change, probe, written, learn).await?;
        for (key, value) in commit.writes.iter().filter(|_| is_applied) {
            self.correct_guess(key, || entry(key, value));
        }
        Ok(is_applied)
    }

    fn query(&self, key: &str) -> Query {
        Query { key: self.stored_key(key), options: GetOptions::new(), limit: 1, at: None }
    }

    fn stored_key(&self, key: &str) -> Vec<u8> {
        [self.namespace.as_bytes(), key.as_bytes()].concat()
    }
}

//! Reads and commits on one member of etcd.

use std::time::{Duration, Instant};

use etcd_client::{Client, ConnectOptions, GetOptions, KeyValue, KvClient, Txn};
use parking_lot::Mutex;
use silt_base::{Error, Result};

use super::batches::Batches;
use super::request::{EtcdRevision, patiently, revision_in, unavailable};
use super::seal::unseal;
use crate::Entry;

const REPLY_BYTES_MAX: usize = 64 << 20;

/// Rises with each election among etcd's members.
pub type RaftTerm = u64;

/// A read of one key, or of a range that starts at it.
#[derive(Clone)]
pub struct Query {
    pub key: Vec<u8>,
    /// For a range, the key that it ends before, and the most entries to return.
    pub range: Option<(Vec<u8>, i64)>,
    /// The moment to read at, or `None` for the present.
    pub at: Option<EtcdRevision>,
}

impl Query {
    fn options(&self) -> GetOptions {
        let options = GetOptions::new().with_revision(self.at.unwrap_or_default());
        match self.range.clone() {
            Some((end, limit)) => options.with_range(end).with_limit(limit),
            None => options,
        }
    }
}

pub struct Member {
    pub url: String,
    client: KvClient,
    batches: Batches,
    namespace_bytes: usize,
    answered_at: Mutex<Option<Instant>>,
}

impl Member {
    pub async fn connect(url: &str, settings: ConnectOptions, namespace: &str) -> Result<Self> {
        let client = Client::connect([url], Some(settings)).await;
        let client = client.map_err(|error| Error::invalid(error).context(url))?;
        let client = client.kv_client().max_decoding_message_size(REPLY_BYTES_MAX);
        Ok(Self {
            url: url.to_owned(),
            batches: Batches::new(client.clone()),
            client,
            namespace_bytes: namespace.len(),
            answered_at: Mutex::default(),
        })
    }

    /// Whether it has answered a read within the last second.
    pub fn has_just_answered(&self) -> bool {
        self.answered_at.lock().is_some_and(|time| time.elapsed() < Duration::from_secs(1))
    }

    /// What this member's copy holds, which may be behind. It does not ask the leader.
    pub async fn read_own_copy(&self, query: &Query) -> Result<Vec<Entry>> {
        let options = query.options().with_serializable();
        let reply = patiently(self.client.clone().get(query.key.clone(), Some(options))).await?;
        reply.kvs().iter().map(|pair| self.entry(pair)).collect()
    }

    /// The entries, and how far this member has come.
    pub async fn read(&self, query: &Query) -> Result<(Vec<Entry>, EtcdRevision)> {
        let get = async |options: GetOptions| {
            let mut client = self.client.clone();
            let mut reply = patiently(client.get(query.key.clone(), Some(options))).await?;
            Ok((reply.take_kvs(), revision_in(reply.header())?))
        };
        // A member that has reached a past moment can read at it without asking the leader. The
        // second attempt is for one that has not, for a change of leader, and for an etcd over its
        // quota, which refuses even a transaction that only reads.
        let first = match (query.at, &query.range) {
            (Some(_), _) => get(query.options().with_serializable()).await,
            (None, Some(_)) => get(query.options()).await,
            (None, None) => self.batches.get(query.key.clone()).await,
        };
        let (pairs, revision) = match first {
            Ok(answer) => answer,
            Err(_) => get(query.options()).await?,
        };
        *self.answered_at.lock() = Some(Instant::now());
        Ok((pairs.iter().map(|pair| self.entry(pair)).collect::<Result<_>>()?, revision))
    }

    /// The revision of the commit, or `None` if a comparison failed. Also the leader's term.
    pub async fn commit(&self, request: Txn) -> Result<(Option<EtcdRevision>, RaftTerm)> {
        let reply = patiently(self.client.clone().txn(request)).await?;
        let revision = reply.succeeded().then(|| revision_in(reply.header())).transpose()?;
        Ok((revision, reply.header().map_or(0, |header| header.raft_term())))
    }

    /// The term of a leader that a majority has confirmed since this call began.
    pub async fn term(&self, any_key: Vec<u8>) -> Result<RaftTerm> {
        let reply = patiently(self.client.clone().get(any_key, None)).await?;
        Ok(reply.header().map_or(0, |header| header.raft_term()))
    }

    pub fn report_damage(&self, evidence: impl std::fmt::Display) {
        let member = &self.url;
        tracing::error!(%evidence, member, "a member of etcd is damaged, and should be replaced");
    }

    fn entry(&self, pair: &KeyValue) -> Result<Entry> {
        let key = pair.key().get(self.namespace_bytes..).unwrap_or_default();
        unseal(key, pair.value())
            .inspect_err(|error| self.report_damage(error))
            .map_err(unavailable)
    }
}

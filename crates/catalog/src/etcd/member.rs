//! Requests to one member of etcd.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use etcd_client::{
    Client, ConnectOptions, GetOptions, GetResponse, KeyValue, KvClient, ResponseHeader, Txn,
    TxnOpResponse,
};
use parking_lot::Mutex;
use silt_base::waits::{self, On};
use silt_base::{Error, Result};

use super::seal::{is_of_a_neighbour, unseal};
use crate::{Entry, SNAPSHOT_PAGE};

/// Longer than etcd takes to elect a leader.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const REPLY_BYTES_MAX: usize = 64 << 20;
const LEADER_CHANGED: &str = "etcdserver: leader changed";

/// etcd's own count of the commits that a member has applied.
pub type EtcdRevision = i64;

/// A read of one key, or of a range that starts at it.
#[derive(Clone)]
pub struct Query {
    pub key: Vec<u8>,
    pub options: GetOptions,
    /// That of `options`.
    pub limit: usize,
    /// The moment to read at, or `None` for the present.
    pub at: Option<EtcdRevision>,
}

/// One member's reply to a commit.
pub struct Committed {
    /// `None` if a comparison failed.
    pub revision: Option<EtcdRevision>,
    /// What the request has read besides, in its order.
    pub reads: Vec<Result<Option<Entry>>>,
}

pub struct Member {
    pub url: String,
    client: KvClient,
    namespace_bytes: usize,
    answered_at: Mutex<Option<Instant>>,
    term: AtomicU64,
}

impl Member {
    pub async fn connect(url: &str, settings: ConnectOptions, namespace: &str) -> Result<Self> {
        let client = Client::connect([url], Some(settings)).await;
        let client = client.map_err(|error| Error::invalid(error).context(url))?;
        let client = client.kv_client().max_decoding_message_size(REPLY_BYTES_MAX);
        Ok(Self {
            url: url.to_owned(),
            client,
            namespace_bytes: namespace.len(),
            answered_at: Mutex::default(),
            term: AtomicU64::default(),
        })
    }

    /// Whether it has answered a read within the last second.
    pub fn has_just_answered(&self) -> bool {
        self.answered_at.lock().is_some_and(|time| time.elapsed() < Duration::from_secs(1))
    }

    /// The Raft term of its last read. It rises with each election.
    pub fn term(&self) -> u64 {
        self.term.load(Ordering::Relaxed)
    }

    /// What this member's copy holds, which may be behind. It does not ask the leader.
    pub async fn read_own_copy(&self, query: &Query) -> Result<Vec<Entry>> {
        let options = query.options.clone().with_serializable();
        let reply = patiently(self.client.clone().get(query.key.clone(), Some(options))).await?;
        self.entries(&reply)
    }

    /// The entries, and how far this member has come.
    pub async fn read(&self, query: &Query) -> Result<(Vec<Entry>, EtcdRevision)> {
        let get = |options| patiently(self.get_through_elections(&query.key, options));
        let options = query.options.clone().with_revision(query.at.unwrap_or_default());
        // A member that has reached a past moment can read at it without asking the leader. The
        // second attempt is for one that has not, and for a slow election.
        let first = match query.at {
            Some(_) => options.clone().with_serializable(),
            None => options.clone(),
        };
        let mut reply = match get(first).await {
            Ok(reply) => reply,
            Err(_) => get(options).await?,
        };
        *self.answered_at.lock() = Some(Instant::now());
        self.term.store(reply.header().map_or(0, ResponseHeader::raft_term), Ordering::Relaxed);
        let (mut entries, reached) = (self.entries(&reply)?, revision_in(reply.header())?);
        // A neighbour's rows count towards etcd's limit.
        while let Some(last) = reply.kvs().last()
            && reply.more()
            && entries.len() < query.limit
        {
            let rest = query.options.clone().with_limit(SNAPSHOT_PAGE as i64).with_serializable();
            let rest = rest.with_revision(query.at.unwrap_or(reached));
            reply =
                patiently(self.client.clone().get([last.key(), &[0]].concat(), Some(rest))).await?;
            entries.extend(self.entries(&reply)?);
        }
        entries.truncate(query.limit);
        Ok((entries, reached))
    }

    /// etcd fails every read that is waiting when it learns of a new leader.
    async fn get_through_elections(
        &self,
        key: &[u8],
        options: GetOptions,
    ) -> Result<GetResponse, etcd_client::Error> {
        loop {
            match self.client.clone().get(key, Some(options.clone())).await {
                Err(etcd_client::Error::GRpcStatus(status))
                    if status.message() == LEADER_CHANGED => {}
                reply => return reply,
            }
        }
    }

    pub async fn commit(&self, request: Txn) -> Result<Committed> {
        let reply = patiently(self.client.clone().txn(request)).await?;
        let revision = reply.succeeded().then(|| revision_in(reply.header())).transpose()?;
        let reads = reply.op_responses().into_iter().filter_map(|response| match response {
            TxnOpResponse::Get(read) => Some(self.entries(&read).map(|mut found| found.pop())),
            _ => None,
        });
        Ok(Committed { revision, reads: reads.collect() })
    }

    pub fn report_damage(&self, evidence: impl std::fmt::Display) {
        let member = &self.url;
        tracing::error!(%evidence, member, "a member of etcd is damaged, and should be replaced");
    }

    fn entries(&self, reply: &GetResponse) -> Result<Vec<Entry>> {
        reply.kvs().iter().filter_map(|pair| self.entry(pair)).collect()
    }

    fn entry(&self, pair: &KeyValue) -> Option<Result<Entry>> {
        let key = pair.key().get(self.namespace_bytes..).unwrap_or_default();
        match unseal(key, pair.value()) {
            Err(_) if is_of_a_neighbour(pair.key(), self.namespace_bytes, pair.value()) => None,
            own => Some(own.inspect_err(|error| self.report_damage(error)).map_err(unavailable)),
        }
    }
}

async fn patiently<T>(request: impl Future<Output = Result<T, etcd_client::Error>>) -> Result<T> {
    match tokio::time::timeout(REQUEST_TIMEOUT, waits::on(On::Catalog, request)).await {
        Ok(Ok(reply)) => Ok(reply),
        Ok(Err(etcd_client::Error::GRpcStatus(status))) => Err(unavailable(status.message())),
        Ok(Err(error)) => Err(unavailable(error)),
        Err(_) => Err(unavailable("no answer")),
    }
}

fn revision_in(header: Option<&ResponseHeader>) -> Result<EtcdRevision> {
    header.map(ResponseHeader::revision).ok_or_else(|| unavailable("a reply has no header"))
}

pub fn unavailable(reason: impl std::fmt::Display) -> Error {
    Error::unavailable(format_args!("the catalog (etcd) is unavailable: {reason}"))
}

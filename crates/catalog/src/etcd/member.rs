//! Requests to one member of etcd.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use etcd_client::{
    Client, ConnectOptions, GetOptions, GetResponse, KeyValue, KvClient, MaintenanceClient,
    ResponseHeader,
};
use futures::TryFutureExt;
use parking_lot::Mutex;
use silt_base::waits::{self, On};
use silt_base::{Error, Result};

use super::batches::Batches;
use super::parts::{self, Change, Dated, failure, reads_in};
use super::seal::{is_of_a_neighbour, unseal};
use crate::{Entry, SNAPSHOT_PAGE, Space};

/// Longer than etcd takes to elect a leader.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const REPLY_BYTES_MAX: usize = 64 << 20;
const COMPACTED: &str = "etcdserver: mvcc: required revision has been compacted";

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
    maintenance: MaintenanceClient,
    changes: Batches<Change>,
    namespace_bytes: usize,
    answered_at: Mutex<Option<Instant>>,
    term: AtomicU64,
}

impl Member {
    pub async fn connect(url: &str, settings: ConnectOptions, namespace: &str) -> Result<Self> {
        let client = Client::connect([url], Some(settings)).await;
        let client = client.map_err(|error| Error::invalid(error).context(url))?;
        let maintenance = client.maintenance_client();
        let client = client.kv_client().max_decoding_message_size(REPLY_BYTES_MAX);
        Ok(Self {
            url: url.to_owned(),
            changes: Batches::new(client.clone()),
            client,
            maintenance,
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
        self.entries(&self.get(query, true).await?.reply)
    }

    /// The entries, and how far this member has come.
    pub async fn read(&self, query: &Query) -> Result<(Vec<Entry>, EtcdRevision)> {
        // A member that has reached a past moment can read at it without asking the leader. The
        // second attempt is for one that has not, and for a slow election.
        let Dated { mut reply, revision, term } = match self.get(query, query.at.is_some()).await {
            Ok(reply) => reply,
            Err(_) => self.get(query, false).await?,
        };
        *self.answered_at.lock() = Some(Instant::now());
        self.term.store(term, Ordering::Relaxed);
        let mut entries = self.entries(&reply)?;
        // A neighbour's rows count towards etcd's limit.
        while let Some(last) = reply.kvs().last()
            && reply.more()
            && entries.len() < query.limit
        {
            let rest = Query {
                key: [last.key(), &[0]].concat(),
                options: query.options.clone().with_limit(SNAPSHOT_PAGE as i64),
                limit: SNAPSHOT_PAGE,
                at: query.at.or(Some(revision)),
            };
            reply = self.get(&rest, true).await?.reply;
            entries.extend(self.entries(&reply)?);
        }
        entries.truncate(query.limit);
        Ok((entries, revision))
    }

    async fn get(&self, query: &Query, is_of_own_copy: bool) -> Result<Dated<GetResponse>> {
        patiently(parts::get(&self.client, query, is_of_own_copy)).await
    }

    pub async fn commit(&self, change: Change) -> Result<Committed> {
        let Dated { reply, revision, .. } = patiently(self.changes.ask(change)).await?;
        let reads = reads_in(&reply).map(|read| self.entries(&read).map(|mut found| found.pop()));
        Ok(Committed { revision: reply.succeeded().then_some(revision), reads: reads.collect() })
    }

    /// etcd tells its quota only from 3.6 on. `quota_bytes` stands in before that.
    pub async fn space(&self, quota_bytes: u64) -> Result<Space> {
        let status = patiently(self.maintenance.clone().status().map_err(failure)).await?;
        let told = u64::try_from(status.db_size_quota()).ok().filter(|&it| it > 0);
        let used_bytes = status.raft_used_db_size().try_into().unwrap_or_default();
        Ok(Space { used_bytes, quota_bytes: told.unwrap_or(quota_bytes) })
    }

    /// Its id, and whether it leads.
    pub async fn place(&self) -> Result<(u64, bool)> {
        let status = patiently(self.maintenance.clone().status().map_err(failure)).await?;
        let id = status.header().map_or(0, ResponseHeader::member_id);
        Ok((id, id == status.leader()))
    }

    /// Fails unless it leads.
    pub async fn hand_over_to(&self, id: u64) -> Result<()> {
        patiently(self.maintenance.clone().move_leader(id).map_err(failure)).await.map(drop)
    }

    /// Has every member drop what only reads before `revision` would need.
    pub async fn compact(&self, revision: EtcdRevision) -> Result<()> {
        match patiently(self.client.clone().compact(revision, None).map_err(failure)).await {
            Err(error) if error != unavailable(COMPACTED) => Err(error),
            _ => Ok(()),
        }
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

async fn patiently<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    let reply = tokio::time::timeout(REQUEST_TIMEOUT, waits::on(On::Catalog, request)).await;
    reply.map_err(|_| unavailable("no answer"))?
}

pub fn unavailable(reason: impl std::fmt::Display) -> Error {
    Error::unavailable(format_args!("the catalog (etcd) is unavailable: {reason}"))
}

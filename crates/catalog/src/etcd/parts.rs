//! The requests that reads and commits make of etcd, and which commits can share one.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use etcd_client::{GetResponse, KvClient, ResponseHeader, Txn, TxnOp, TxnOpResponse, TxnResponse};
use silt_base::metrics::{Counter, register};
use silt_base::{Error, Result};

use super::batches::Part;
use super::member::{EtcdRevision, Query, unavailable};
use crate::{TRANSACTION_BYTES_MAX, TRANSACTION_KEYS_MAX};

const LEADER_CHANGED: &str = "etcdserver: leader changed";
const PROPOSAL_DROPPED: &str = "raft proposal dropped";
const PROPOSAL_PAUSE: Duration = Duration::from_millis(20);
const COMMITS_MAX: usize = 32;

static READS: LazyLock<Counter> =
    LazyLock::new(|| register("etcd_reads", "Requests to etcd that read", Counter::default()));
static COMMITS: LazyLock<Counter> =
    LazyLock::new(|| register("etcd_commits", "Requests to etcd that write", Counter::default()));

/// A reply, and the state of the member that gave it.
pub struct Dated<Reply> {
    pub reply: Reply,
    pub revision: EtcdRevision,
    pub term: u64,
}

/// With `is_of_own_copy`, the member answers without asking the leader.
///
/// Reads share no request: etcd 3.5.0 to 3.5.6 crash if a transaction that only reads is given up.
pub async fn get(
    client: &KvClient,
    query: &Query,
    is_of_own_copy: bool,
) -> Result<Dated<GetResponse>> {
    let options = query.options.clone().with_revision(query.at.unwrap_or_default());
    let options = if is_of_own_copy { options.with_serializable() } else { options };
    loop {
        READS.inc();
        match client.clone().get(query.key.clone(), Some(options.clone())).await {
            // etcd fails every read that is waiting when it learns of a new leader.
            Err(etcd_client::Error::GRpcStatus(status)) if status.message() == LEADER_CHANGED => {}
            Err(error) => return Err(failure(error)),
            Ok(reply) => return Ok(date(reply.header().cloned().as_ref(), [reply])?.remove(0)),
        }
    }
}

/// A commit, and what it touches.
pub struct Change {
    pub request: Txn,
    pub compared: BTreeSet<String>,
    pub written: BTreeSet<String>,
    /// The length of the longest list in `request`.
    pub operations: usize,
    /// Those of the keys and values that it compares and writes.
    pub bytes: usize,
}

impl Change {
    /// etcd takes the number of commits in a request off the operations that each may have.
    fn is_small(&self) -> bool {
        self.operations <= TRANSACTION_KEYS_MAX - COMMITS_MAX
            && self.bytes <= TRANSACTION_BYTES_MAX / COMMITS_MAX
    }

    fn disturbs(&self, other: &Self) -> bool {
        !self.written.is_disjoint(&other.compared) || !self.written.is_disjoint(&other.written)
    }
}

impl Part for Change {
    type Reply = Dated<TxnResponse>;
    type Client = KvClient;

    /// etcd makes the comparisons of all before the writes of any.
    fn may_join(&self, others: &[Self]) -> bool {
        let is_apart = |it: &Self| it.is_small() && !it.disturbs(self) && !self.disturbs(it);
        self.is_small() && others.len() < COMMITS_MAX && others.iter().all(is_apart)
    }

    async fn send(client: KvClient, mut changes: Vec<Self>) -> Result<Vec<Self::Reply>> {
        if changes.len() == 1 {
            let reply = propose(client, changes.remove(0).request).await?;
            return date(reply.header().cloned().as_ref(), [reply]);
        }
        let nested = Vec::from_iter(changes.into_iter().map(|it| TxnOp::txn(it.request)));
        let reply = propose(client, Txn::new().and_then(nested)).await?;
        let replies = reply.op_responses().into_iter().filter_map(|response| match response {
            TxnOpResponse::Txn(own) => Some(own),
            _ => None,
        });
        date(reply.header(), replies)
    }
}

/// A leader that hands over refuses commits before they enter its log, so those alone are safe to repeat.
async fn propose(mut client: KvClient, request: Txn) -> Result<TxnResponse> {
    loop {
        COMMITS.inc();
        match client.txn(request.clone()).await {
            Err(etcd_client::Error::GRpcStatus(status)) if status.message() == PROPOSAL_DROPPED => {
                tokio::time::sleep(PROPOSAL_PAUSE).await;
            }
            reply => return reply.map_err(failure),
        }
    }
}

pub fn reads_in(reply: &TxnResponse) -> impl Iterator<Item = GetResponse> + use<> {
    reply.op_responses().into_iter().filter_map(|response| match response {
        TxnOpResponse::Get(read) => Some(read),
        _ => None,
    })
}

fn date<Reply>(
    header: Option<&ResponseHeader>,
    replies: impl IntoIterator<Item = Reply>,
) -> Result<Vec<Dated<Reply>>> {
    let header = header.ok_or_else(|| unavailable("a reply has no header"))?;
    let (revision, term) = (header.revision(), header.raft_term());
    Ok(replies.into_iter().map(|reply| Dated { reply, revision, term }).collect())
}

pub fn failure(error: etcd_client::Error) -> Error {
    match error {
        etcd_client::Error::GRpcStatus(status) => unavailable(status.message()),
        error => unavailable(error),
    }
}

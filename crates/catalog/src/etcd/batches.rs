//! Sends the point reads that are waiting at one moment to a member of etcd as one request.
//!
//! A request costs etcd far more than a key does, and a host's or an acceptor's report reads a row
//! for everything that it holds. No read waits for company: a batch is whatever has queued while
//! earlier ones were on their way. It is sent after each of its reads began, so each is linearizable.

use std::sync::Arc;

use etcd_client::{KeyValue, KvClient, Txn, TxnOp, TxnOpResponse};
use silt_base::Result;
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::request::{EtcdRevision, REQUEST_TIMEOUT, patiently, revision_in, unavailable};
use crate::TRANSACTION_KEYS_MAX;

/// With fewer, a read would often wait for a whole round trip of another's.
const BATCHES_AT_ONCE: usize = 4;
const QUEUED_READS_MAX: usize = 4096;

/// The key's pair, unless it is absent, and how far the member has come.
type Answer = (Vec<KeyValue>, EtcdRevision);

struct Read {
    key: Vec<u8>,
    answer: oneshot::Sender<Result<Answer>>,
}

pub struct Batches(mpsc::Sender<Read>);

impl Batches {
    /// Starts a task, which ends when this is dropped.
    pub fn new(client: KvClient) -> Self {
        let (queue, reads) = mpsc::channel(QUEUED_READS_MAX);
        tokio::spawn(dispatch(client, reads));
        Self(queue)
    }

    /// The present value of `key`.
    pub async fn get(&self, key: Vec<u8>) -> Result<Answer> {
        let (answer, answered) = oneshot::channel();
        let wait = async {
            self.0.send(Read { key, answer }).await.ok()?;
            answered.await.ok()
        };
        let answer = tokio::time::timeout(REQUEST_TIMEOUT, wait).await.ok().flatten();
        answer.ok_or_else(|| unavailable("no answer"))?
    }
}

async fn dispatch(client: KvClient, mut queue: mpsc::Receiver<Read>) {
    let places = Arc::new(Semaphore::new(BATCHES_AT_ONCE));
    loop {
        let place = places.clone().acquire_owned().await.expect("it is never closed");
        let mut reads = Vec::new();
        if queue.recv_many(&mut reads, TRANSACTION_KEYS_MAX).await == 0 {
            return;
        }
        // Those that another member has answered meanwhile.
        reads.retain(|read| !read.answer.is_closed());
        if reads.is_empty() {
            continue;
        }
        let client = client.clone();
        tokio::spawn(async move {
            let answers = ask(client, &reads).await;
            drop(place);
            let mut answers = answers.map(Vec::into_iter);
            for read in reads {
                let answer = answers.as_mut().map(|all| all.next().expect("one for each read"));
                let _ = read.answer.send(answer.map_err(|error| error.clone()));
            }
        });
    }
}

/// One answer for each of `reads`, in their order.
async fn ask(mut client: KvClient, reads: &[Read]) -> Result<Vec<Answer>> {
    let gets = Vec::from_iter(reads.iter().map(|read| TxnOp::get(read.key.clone(), None)));
    let reply = patiently(client.txn(Txn::new().and_then(gets))).await?;
    let revision = revision_in(reply.header())?;
    let answers = Vec::from_iter(reply.op_responses().into_iter().filter_map(|answer| {
        let TxnOpResponse::Get(mut answer) = answer else { return None };
        Some((answer.take_kvs(), revision))
    }));
    match answers.len() == reads.len() {
        true => Ok(answers),
        false => Err(unavailable("a reply leaves out some keys")),
    }
}

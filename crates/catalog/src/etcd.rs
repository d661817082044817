//! The catalog of a cluster on several machines.

use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering};
use std::time::Duration;

use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, GetOptions, Identity, KeyValue,
    KvClient, ResponseHeader, TlsOptions, Txn, TxnOp,
};
use silt_base::{Error, Result};

use crate::{Commit, Entry, Revision};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than etcd takes to elect a leader.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const REPLY_BYTES_MAX: usize = 64 << 20;

/// Where etcd is.
#[derive(Clone)]
pub struct EtcdOptions {
    /// The client URL of each member.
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

/// Stays with one member until it fails. Spreading requests over all of them would make a share of
/// the requests wait for each member that is frozen.
pub struct Etcd {
    members: Vec<KvClient>,
    /// Counts up from the member in use.
    turn: AtomicUsize,
    /// The highest revision that any reply has shown.
    revision: AtomicI64,
    namespace: String,
}

impl Etcd {
    pub async fn connect(options: EtcdOptions) -> Result<Self> {
        let mut settings = ConnectOptions::new()
            .with_connect_timeout(CONNECT_TIMEOUT)
            .with_keep_alive(REQUEST_TIMEOUT * 2, REQUEST_TIMEOUT);
        if let Some(tls) = options.tls {
            settings = settings.with_tls(
                TlsOptions::new()
                    .ca_certificate(Certificate::from_pem(tls.authority))
                    .identity(Identity::from_pem(tls.certificate, tls.key)),
            );
        }
        let mut members = Vec::new();
        for endpoint in &options.endpoints {
            let client = Client::connect([endpoint], Some(settings.clone())).await;
            let client = client.map_err(|error| Error::invalid(error).context(endpoint))?;
            members.push(client.kv_client().max_decoding_message_size(REPLY_BYTES_MAX));
        }
        if members.is_empty() {
            return Err(Error::invalid("give the URL of at least one member of etcd"));
        }
        let (turn, revision) = Default::default();
        Ok(Self { members, turn, revision, namespace: options.namespace })
    }

    pub async fn get(&self, key: &str) -> Result<Option<Entry>> {
        Ok(self.read(key, GetOptions::new()).await?.pop())
    }

    pub async fn range(&self, prefix: &str, start: &str, limit: usize) -> Result<Vec<Entry>> {
        // No UTF-8 text holds this byte, so it sorts after every key with the prefix.
        let mut end = self.stored_key(prefix);
        end.push(0xFF);
        let limit = i64::try_from(limit).unwrap_or(i64::MAX);
        self.read(start, GetOptions::new().with_range(end).with_limit(limit)).await
    }

    /// Never repeated here: a second attempt could take the first one's writes for a conflict.
    pub async fn commit(&self, commit: Commit) -> Result<bool> {
        let checks = commit.checks.iter().map(|(key, revision)| {
            let revision = revision.map_or(0, |revision| revision.0 as i64);
            Compare::mod_revision(self.stored_key(key), CompareOp::Equal, revision)
        });
        let writes = commit.writes.into_iter().map(|(key, value)| match value {
            Some(value) => TxnOp::put(self.stored_key(&key), value, None),
            None => TxnOp::delete(self.stored_key(&key), None),
        });
        let request = Txn::new().when(Vec::from_iter(checks)).and_then(Vec::from_iter(writes));
        let least = self.revision.load(Ordering::Relaxed);
        let reply = self.ask(|mut member| async move { member.txn(request).await }).await?;
        self.check_revision(reply.header(), least)?;
        Ok(reply.succeeded())
    }

    async fn read(&self, key: &str, options: GetOptions) -> Result<Vec<Entry>> {
        let least = self.revision.load(Ordering::Relaxed);
        let mut attempts_left = self.members.len();
        loop {
            let (key, options) = (self.stored_key(key), Some(options.clone()));
            attempts_left -= 1;
            match self.ask(|mut member| async move { member.get(key, options).await }).await {
                Ok(mut reply) => {
                    self.check_revision(reply.header(), least)?;
                    return reply.take_kvs().into_iter().map(|pair| self.entry(pair)).collect();
                }
                Err(error) if attempts_left == 0 => return Err(error),
                Err(_) => {}
            }
        }
    }

    async fn ask<T, F>(&self, request: impl FnOnce(KvClient) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        let turn = self.turn.load(Ordering::Relaxed);
        let member = self.members[turn % self.members.len()].clone();
        let reason = match tokio::time::timeout(REQUEST_TIMEOUT, request(member)).await {
            Ok(Ok(reply)) => return Ok(reply),
            Ok(Err(etcd_client::Error::GRpcStatus(status))) => status.message().to_owned(),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "no answer".to_owned(),
        };
        self.turn.fetch_max(turn + 1, Ordering::Relaxed);
        Err(Error::unavailable(format_args!("the catalog (etcd) is unavailable: {reason}")))
    }

    /// A reply is never older than one that came before its request, unless etcd was restored.
    fn check_revision(&self, header: Option<&ResponseHeader>, least: i64) -> Result<()> {
        let revision = header.map_or(least, ResponseHeader::revision);
        if revision < least {
            return Err(Error::damaged(format_args!(
                "the catalog is an old copy: etcd has gone back from revision {least} to \
                 {revision}; see \"The catalog\" in docs/runbook.md"
            )));
        }
        self.revision.fetch_max(revision, Ordering::Relaxed);
        Ok(())
    }

    fn stored_key(&self, key: &str) -> Vec<u8> {
        [self.namespace.as_bytes(), key.as_bytes()].concat()
    }

    fn entry(&self, pair: KeyValue) -> Result<Entry> {
        let revision = Revision(pair.mod_revision() as u64);
        let (mut key, value) = pair.into_key_value();
        let key = String::from_utf8(key.split_off(self.namespace.len()))
            .map_err(|_| Error::damaged("a key in the catalog is not text"))?;
        Ok(Entry { key, value, revision })
    }
}

//! The catalog of a cluster on several machines.

use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering};
use std::time::Duration;

use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, GetOptions, Identity, KeyValue,
    KvClient, ResponseHeader, TlsOptions, Txn, TxnOp,
};
use silt_base::{Error, Result};

use crate::seal::{seal, unseal};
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
    endpoints: Vec<String>,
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
        let EtcdOptions { endpoints, namespace, .. } = options;
        Ok(Self { members, endpoints, turn, revision, namespace })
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
        let checks = commit.checks.iter().map(|(key, entry)| match entry {
            Some(Entry { value, revision, .. }) => {
                Compare::value(self.stored_key(key), CompareOp::Equal, seal(key, value, *revision))
            }
            None => Compare::mod_revision(self.stored_key(key), CompareOp::Equal, 0),
        });
        let revision = Revision(rand::random());
        let writes = commit.writes.into_iter().map(|(key, value)| match value {
            Some(value) => TxnOp::put(self.stored_key(&key), seal(&key, &value, revision), None),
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
            let turn = self.turn.load(Ordering::Relaxed);
            let entries =
                match self.ask(|mut member| async move { member.get(key, options).await }).await {
                    Ok(reply) => {
                        self.check_revision(reply.header(), least)?;
                        self.entries(reply.kvs(), turn)
                    }
                    Err(error) => Err(error),
                };
            if entries.is_ok() || attempts_left == 0 {
                return entries;
            }
        }
    }

    /// Damage is one member's, so it is a reason to turn to the next.
    fn entries(&self, pairs: &[KeyValue], turn: usize) -> Result<Vec<Entry>> {
        let entry = |pair: &KeyValue| {
            unseal(pair.key().get(self.namespace.len()..).unwrap_or_default(), pair.value())
        };
        pairs.iter().map(entry).collect::<Result<_>>().map_err(|error| {
            let member = &self.endpoints[turn % self.endpoints.len()];
            tracing::error!(%error, member, "a member of etcd is damaged, and should be replaced");
            self.turn.fetch_max(turn + 1, Ordering::Relaxed);
            Error::unavailable(format_args!("the catalog (etcd) is unavailable: {error}"))
        })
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
}

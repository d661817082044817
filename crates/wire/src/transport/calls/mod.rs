//! Calls with replies, many at once over one channel.
//!
//! A request travels as `(id, name, arguments)` and its reply as `(id, waits, Result<answer>)`,
//! with what the server has waited for. Only the arguments and the answer are in the call's own
//! encoding, so a node can refuse a call that it does not know. Ids are never reused on a
//! connection, so a late reply cannot be taken for another's.

pub(super) mod connections;
mod declare;
pub(super) mod server;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use silt_base::waits::{On, Wait, Waits};
use silt_base::{Context, Error, Result, planted};
use tokio::sync::watch;

use self::connections::{Connections, Place};
pub use self::declare::{Call, CallVisitor};
pub use self::server::{Request, serve};
use super::handshake::Identity;
use super::{Peer, Protocol, Version, connection_failed};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// A test can make timeouts of this length endless, to show without a clock that nothing waits for one.
const LONG_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than a controller takes to find that it cannot reach the catalog, and shorter than it
/// waits for a quorum of acceptors.
const SLOW_FAILURE: Duration = Duration::from_secs(8);

/// Makes calls to one peer, or to whichever of several equal peers answers.
#[derive(Clone)]
pub struct Caller {
    route: Arc<Route>,
    timeout: Duration,
}

struct Route {
    identity: Identity,
    protocol: Protocol,
    peers: Vec<(Peer, Connections)>,
    /// The peer that answered last.
    preferred: AtomicUsize,
    /// The peers that are known, from heartbeats, to be silent or unfit. They are asked last.
    suspects: watch::Sender<BTreeSet<usize>>,
}

impl Caller {
    pub(super) fn new(identity: Identity, peers: Vec<Peer>, protocol: Protocol) -> Self {
        let peers = peers.into_iter().map(|peer| (peer, Default::default())).collect();
        let (preferred, suspects) = Default::default();
        let route = Route { identity, protocol, peers, preferred, suspects };
        Self { route: Arc::new(route), timeout: DEFAULT_TIMEOUT }
    }

    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { route: self.route.clone(), timeout }
    }

    /// Steers calls to the peer at `index`, which was seen to be alive.
    pub(crate) fn prefer(&self, index: usize) {
        self.route.preferred.store(index, Ordering::Relaxed);
    }

    /// A call that waits for a peer moves on once that becomes a suspect, if another is none.
    pub(crate) fn suspect(&self, index: usize, is_suspect: bool) {
        self.route.suspects.send_if_modified(|suspects| match is_suspect {
            true => suspects.insert(index),
            false => suspects.remove(&index),
        });
    }

    /// Has later calls to the peer at `index` open a new connection, unless one is being opened.
    pub(crate) fn reconnect(&self, index: usize) {
        self.route.peers[index].1.forget();
    }

    pub(crate) fn suspects_all(&self) -> bool {
        self.route.suspects.borrow().len() == self.route.peers.len()
    }

    /// The version that is agreed with the peer that is asked first. It connects if need be.
    pub async fn version(&self) -> Result<Version> {
        Ok(self.route.take_place(self.route.preferred.load(Ordering::Relaxed)).await?.version())
    }

    /// Tries each peer at most once, until one gives an answer that the others would give too.
    ///
    /// A refusal is returned as such only if no peer was unavailable, since that one might have
    /// answered. A failure that took long is not repeated elsewhere, which would double the wait.
    pub async fn call<C: Call>(&self, request: &C) -> Result<C::Answer> {
        let count = self.route.peers.len();
        let first = self.route.preferred.load(Ordering::Relaxed);
        let mut unasked = Vec::from_iter((first..first + count).map(|index| index % count));
        let mut failure: Option<Error> = None;
        while let Some(index) = self.route.take_next(&mut unasked) {
            let began = Instant::now();
            let outcome = tokio::select! {
                biased;
                outcome = self.attempt(index, request) => outcome,
                error = self.route.until_outdone(index, &unasked) => Err(error),
            };
            let (error, is_answer) = match outcome {
                Ok(Err(error)) if error.may_be_local() => (error, true),
                Ok(answer) => {
                    if index != first {
                        self.prefer(index);
                    }
                    return answer;
                }
                Err(error) => (error, false),
            };
            if is_answer && began.elapsed() > SLOW_FAILURE {
                self.prefer((index + 1) % count);
                return Err(error);
            }
            // Of two reasons to try again, a peer's own says more than a failed connection.
            if failure
                .as_ref()
                .is_none_or(|it| !it.is_retryable() || is_answer && error.is_retryable())
            {
                failure = Some(error);
            }
        }
        Err(failure.unwrap_or_else(no_peer))
    }

    fn patience(&self) -> Duration {
        let is_endless = self.timeout >= LONG_TIMEOUT && planted::is_on("long-calls-never-end");
        if is_endless { Duration::MAX } else { self.timeout }
    }

    /// The inner result is the peer's own answer.
    async fn attempt<C: Call>(&self, index: usize, request: &C) -> Result<Result<C::Answer>> {
        let wait = Wait::begin();
        let attempt = tokio::time::timeout(self.patience(), self.route.call(index, request)).await;
        let peer = &self.route.peers[index].0;
        let reply =
            attempt.unwrap_or_else(|_| Err(connection_failed("no answer")).context(peer))?;
        let ((waits, outcome), answer) =
            postcard::take_from_bytes::<(Waits, Result<()>)>(&reply).map_err(connection_failed)?;
        wait.end(waits.plus(1, On::Node));
        match outcome {
            Ok(()) => C::ENCODING
                .decode(answer)
                .map(Ok)
                .context(format_args!("{peer}: cannot read the answer to `{}`", C::NAME)),
            Err(error) => Ok(Err(error)),
        }
    }
}

fn no_peer() -> Error {
    Error::unavailable("there is no node to ask")
}

impl Route {
    fn take_next(&self, unasked: &mut Vec<usize>) -> Option<usize> {
        if unasked.len() < 2 {
            return unasked.pop();
        }
        let suspects = self.suspects.borrow();
        Some(unasked.remove(unasked.iter().position(|it| !suspects.contains(it)).unwrap_or(0)))
    }

    /// Returns once the peer at `index` is a suspect, and one of `others` is not.
    async fn until_outdone(&self, index: usize, others: &[usize]) -> Error {
        if others.is_empty() {
            return std::future::pending().await;
        }
        let is_outdone = |suspects: &BTreeSet<usize>| {
            suspects.contains(&index) && others.iter().any(|other| !suspects.contains(other))
        };
        let _ = self.suspects.subscribe().wait_for(is_outdone).await;
        connection_failed("it is silent or unfit").context(&self.peers[index].0)
    }

    async fn call(&self, index: usize, request: &impl Call) -> Result<Bytes> {
        self.take_place(index).await?.call(request).await.context(&self.peers[index].0)
    }

    async fn take_place(&self, index: usize) -> Result<Place> {
        let (peer, connections) = self.peers.get(index).ok_or_else(no_peer)?;
        connections.take_place(&self.identity, peer, self.protocol).await
    }
}

#[cfg(test)]
mod tests;

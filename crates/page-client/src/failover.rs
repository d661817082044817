//! Gets one shard's answer from whichever of its servers can give it.
//!
//! A request goes to one server. The next is asked as well when that one fails, is silent or makes
//! no progress, but not while it is seen to be ingesting towards the position: another server would
//! only repeat that work. No server that was asked is given up on, and the first answer wins.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use silt_base::{Context, Error, ErrorKind, Lsn, NodeName, Result};
use silt_wire::protocol::pages::{Client, Subject};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Servers;
use crate::request::Request;

/// How often a server that owes an answer is asked how far it has ingested.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A server that takes longer to answer a probe is silent.
const PROBE_TIMEOUT: Duration = Duration::from_millis(750);
/// A server that answers probes, but neither the request nor with any progress, is slow after this.
const STALL_MAX: Duration = Duration::from_millis(1500);
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(5);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(500);
/// How often the owner is tried while another server answers in its place.
const RETURN_INTERVAL: Duration = Duration::from_secs(2);

/// The way to one shard of one timeline.
pub(crate) struct ShardRoute {
    servers: Servers,
    subject: Subject,
    /// The owner first.
    order: watch::Sender<Vec<NodeName>>,
    failover_target: Mutex<Option<FailoverTarget>>,
}

/// A server that is asked first because the owner let a request down, is busy, or is further away.
struct FailoverTarget {
    server: NodeName,
    next_return: Instant,
    /// A request up to this LSN is no reason to try the owner.
    serves_through: Option<Lsn>,
}

/// The last error of each server that has failed a request.
type Failures = HashMap<NodeName, Error>;

impl ShardRoute {
    pub fn new(servers: Servers, subject: Subject) -> Self {
        Self {
            servers,
            subject,
            order: watch::Sender::default(),
            failover_target: Mutex::default(),
        }
    }

    /// Requests that are waiting start again with the new servers.
    pub fn set_order(&self, order: Vec<NodeName>) {
        if *self.order.borrow() != order {
            *self.failover_target.lock() = None;
            self.order.send_replace(order);
        }
    }

    /// Asks `server` first, which need not be in the route. Unless it fails, the owner is left alone
    /// for `time`, and after that until a request needs more than `through`.
    pub fn stand_in(&self, server: NodeName, time: Duration, through: Lsn) {
        let (next_return, serves_through) = (Instant::now() + time, Some(through));
        *self.failover_target.lock() = Some(FailoverTarget { server, next_return, serves_through });
    }

    pub fn connect_early(&self) {
        if let Ok((client, _)) = self.first_choice() {
            tokio::spawn(async move { client.with_timeout(PROBE_TIMEOUT).ping().await });
        }
    }

    /// The server that would be asked first.
    pub fn first_server(&self) -> Option<NodeName> {
        self.candidates(self.order.borrow().clone()).first().copied()
    }

    /// The same, for a call that is not worth a failover.
    pub fn first_choice(&self) -> Result<(Client, Subject)> {
        let first = self
            .first_server()
            .ok_or_else(|| Error::unavailable("the shard has no page server"))?;
        Ok((self.servers.client(first), self.subject.clone()))
    }

    pub async fn call<R: Request>(
        self: &Arc<Self>,
        request: R,
        limit: Duration,
    ) -> Result<R::Reply> {
        let mut failures = Failures::new();
        let mut order = self.order.subscribe();
        let answered = timeout(limit + request.patience(), async {
            loop {
                let candidates = self.candidates(order.borrow_and_update().clone());
                tokio::select! {
                    biased;
                    answer = self.ask_in_turn(&candidates, &request, &mut failures) => break answer,
                    _ = order.changed() => failures.clear(),
                }
            }
        });
        let Ok(answer) = answered.await else {
            let cause = failures.into_values().min_by_key(Error::may_be_local);
            let cause = cause.map(|error| format!(": {error}"));
            let (shard, cause) = (self.subject.shard, cause.unwrap_or_default());
            return Err(Error::unavailable(format_args!(
                "no page server of shard {shard} answered within {limit:?}{cause}"
            )));
        };
        let (server, reply) = answer?;
        self.note_answer(server, request);
        Ok(reply)
    }

    fn candidates(&self, mut order: Vec<NodeName>) -> Vec<NodeName> {
        let failover_target =
            self.failover_target.lock().as_ref().map(|failover_target| failover_target.server);
        let outsider = failover_target.filter(|server| !order.contains(server));
        order.extend(outsider);
        order.sort_by_key(|&server| {
            (self.servers.is_overdue(server), Some(server) != failover_target)
        });
        order
    }

    async fn ask_in_turn<R: Request>(
        &self,
        candidates: &[NodeName],
        request: &R,
        failures: &mut Failures,
    ) -> Result<(NodeName, R::Reply)> {
        let mut attempts = FuturesUnordered::new();
        for (index, &newest) in candidates.iter().enumerate() {
            let has_successor = index + 1 < candidates.len();
            attempts.push(self.attempt(newest, request, Duration::ZERO));
            let mut stalled = pin!(self.until_stalled(newest, request));
            loop {
                let has_objection = failures.values().any(|error| !error.may_be_local());
                let (server, paused, answer) = tokio::select! {
                    biased;
                    Some(ended) = attempts.next() => ended,
                    () = &mut stalled, if has_successor || has_objection => {
                        if has_successor {
                            break;
                        }
                        stalled.set(self.until_stalled(newest, request));
                        self.check_failures(candidates, failures)?;
                        continue;
                    }
                };
                match answer {
                    Ok(reply) => return Ok((server, reply)),
                    Err(error) => drop(failures.insert(server, error)),
                }
                self.check_failures(candidates, failures)?;
                let pause = (paused * 2).clamp(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
                attempts.push(self.attempt(server, request, pause));
                if server == newest && has_successor {
                    break;
                }
            }
        }
        // There are no candidates, until the routes change.
        std::future::pending().await
    }

    /// Fails once no server can be expected to do better. One server's word is never enough, since
    /// it may have old secrets, a damaged cache or the wrong object storage.
    fn check_failures(&self, candidates: &[NodeName], failures: &Failures) -> Result<()> {
        let mut pending = candidates.iter().filter(|server| !failures.contains_key(server));
        let errors = || candidates.iter().filter_map(|server| failures.get(server));
        let verdict = if Error::awaits_second_opinion(errors()) {
            None
        } else if let Some(objection) = errors().find(|error| !error.may_be_local()) {
            pending.all(|&server| self.servers.is_silent(server)).then_some(objection)
        } else if pending.next().is_some() {
            None
        } else if errors().any(Error::is_retryable) {
            errors().find(|error| error.kind() == ErrorKind::Damaged)
        } else {
            errors().min_by_key(|error| error.kind() != ErrorKind::Damaged)
        };
        verdict.cloned().map_or(Ok(()), Err)
    }

    async fn attempt<R: Request>(
        &self,
        server: NodeName,
        request: &R,
        pause: Duration,
    ) -> (NodeName, Duration, Result<R::Reply>) {
        if !pause.is_zero() {
            sleep(pause).await;
        }
        let client = self.servers.client_on(server, request.line());
        let answer = request.send(&client, self.subject.clone()).await;
        (server, pause, answer.context(server))
    }

    /// Returns when `server` is silent or has stopped making progress.
    async fn until_stalled(&self, server: NodeName, request: &impl Request) {
        let (mut reached, mut progressed_at) = (Lsn::ZERO, Instant::now() + request.patience());
        while progressed_at.elapsed() < STALL_MAX {
            sleep(PROBE_INTERVAL).await;
            let client = self.servers.client(server);
            let probe = client.ingest(self.subject.clone(), request.needs(), Duration::ZERO);
            match timeout(PROBE_TIMEOUT, probe).await {
                Err(_) => return self.servers.note_silence(server),
                Ok(Ok(ingested)) if reached < ingested && ingested < request.needs() => {
                    (reached, progressed_at) = (ingested, progressed_at.max(Instant::now()));
                }
                Ok(_) => {}
            }
        }
    }

    /// Keeps to a server that answered in the owner's place, and now and then sends the owner a
    /// copy of a request. So no reader pays for finding out whether the owner is back.
    fn note_answer(self: &Arc<Self>, server: NodeName, request: impl Request) {
        let owner = self.order.borrow().first().copied().filter(|&owner| owner != server);
        let mut failover_target = self.failover_target.lock();
        let Some(owner) = owner else {
            *failover_target = None;
            return;
        };
        let next_return = Instant::now() + RETURN_INTERVAL;
        let new = FailoverTarget { server, next_return, serves_through: None };
        let failover_target = failover_target.get_or_insert(new);
        if failover_target.server != server {
            (failover_target.server, failover_target.serves_through) = (server, None);
        }
        if failover_target.next_return > Instant::now()
            || failover_target.serves_through >= Some(request.needs())
        {
            return;
        }
        failover_target.next_return = next_return;
        let route = Arc::clone(self);
        tokio::spawn(async move {
            let client =
                route.servers.client(owner).with_timeout(PROBE_TIMEOUT + request.patience());
            let answer = request.send(&client, route.subject.clone()).await;
            if answer.is_ok_and(|reply| request.is_caught_up(&reply)) {
                *route.failover_target.lock() = None;
            }
        });
    }
}

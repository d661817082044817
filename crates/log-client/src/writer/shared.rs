//! The proposer behind a lock, and the tasks that drive it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use silt_base::{Error, ErrorKind, Lsn, NodeName, Result, planted};
use silt_consensus::{Action, Client, Proposer, Reply, RequestId};
use silt_wire::Protocol;
use silt_wire::protocol::log::POLL_PROTOCOL;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::link::Links;
use crate::{Log, instant, now};

/// Between two catch-ups of an acceptor that is still behind.
const CATCH_UP_PAUSE: Duration = Duration::from_millis(10);

type Callback = Box<dyn FnOnce(Result<()>) + Send>;

pub(super) struct Shared {
    pub log: Log,
    pub state: Mutex<State>,
    /// Wakes appends that wait for room.
    pub progressed: Condvar,
    pub stopped: CancellationToken,
    timer_changed: Notify,
    acceptor_stranded: Notify,
}

pub(super) struct State {
    pub proposer: Proposer,
    pub links: Links,
    pub poll_links: Links,
    pub awaiting_save: Waiters<Lsn>,
    pub awaiting_confirmation: Waiters<RequestId>,
    pub awaiting_poll: Waiters<RequestId>,
    /// The next append waits until then, if acceptors are short of room.
    pub paced_until: Duration,
    timer_at: Duration,
}

impl State {
    pub fn links_of(&mut self, protocol: Protocol) -> &mut Links {
        if protocol == POLL_PROTOCOL { &mut self.poll_links } else { &mut self.links }
    }
}

/// Callbacks, ordered by what each waits for.
#[derive(Default)]
pub(super) struct Waiters<T>(VecDeque<(T, Callback)>);

impl<T: Ord> Waiters<T> {
    pub fn push(&mut self, awaited: T, done: Callback) {
        let index = self.0.partition_point(|(other, _)| *other <= awaited);
        self.0.insert(index, (awaited, done));
    }

    /// Takes those that are decided. Only reaching what was awaited is ever a success.
    fn decide(
        &mut self,
        reached: T,
        failure: Option<&Error>,
        into: &mut Vec<(Callback, Result<()>)>,
    ) {
        let count = self.0.partition_point(|(awaited, _)| *awaited <= reached);
        into.extend(self.0.drain(..count).map(|(_, done)| (done, Ok(()))));
        if let Some(failure) = failure {
            let outcome = if is_hidden(failure) { Ok(()) } else { Err(failure.clone()) };
            into.extend(self.0.drain(..).map(|(_, done)| (done, outcome.clone())));
        }
    }
}

impl Shared {
    pub fn start(log: Log, proposer: Proposer, links: Links) -> Arc<Self> {
        let shared = Arc::new(Self {
            log,
            state: Mutex::new(State {
                proposer,
                poll_links: links.for_polls(),
                links,
                awaiting_poll: Waiters::default(),
                awaiting_save: Waiters::default(),
                awaiting_confirmation: Waiters::default(),
                paced_until: Duration::ZERO,
                timer_at: Duration::ZERO,
            }),
            progressed: Condvar::new(),
            stopped: CancellationToken::new(),
            timer_changed: Notify::new(),
            acceptor_stranded: Notify::new(),
        });
        let mut state = shared.state.lock();
        state.links.deliver_to(&shared);
        shared.carry_out(state);

        let background = shared.clone();
        tokio::spawn(shared.stopped.clone().run_until_cancelled_owned(async move {
            tokio::join!(background.keep_time(), background.catch_up_stranded_acceptors())
        }));
        shared
    }

    pub fn receive(&self, protocol: Protocol, node: NodeName, reply: Reply) {
        let mut state = self.state.lock();
        state.links_of(protocol).note_reply(node, reply.id);
        state.proposer.receive(reply, now());
        if state.proposer.has_stranded_acceptor() {
            self.acceptor_stranded.notify_one();
        }
        self.carry_out(state);
    }

    /// Asks where the acceptors are, so that a new connection is put to use without delay.
    pub fn probe(&self) {
        let mut state = self.state.lock();
        state.proposer.probe();
        self.carry_out(state);
    }

    pub fn tick(&self) {
        let mut state = self.state.lock();
        state.proposer.tick(now());
        self.carry_out(state);
    }

    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.proposer.stop(Error::unavailable("the writer has been closed"));
        self.carry_out(state);
    }

    /// Does what the proposer has decided. Requests leave under the lock, which keeps them in
    /// order; callbacks run outside it, so they may use the writer.
    pub fn carry_out(&self, mut guard: MutexGuard<'_, State>) {
        let State {
            proposer,
            links,
            poll_links,
            awaiting_poll,
            awaiting_save,
            awaiting_confirmation,
            timer_at,
            ..
        } = &mut *guard;
        for request in proposer.take_requests() {
            match request.action {
                Action::Poll => poll_links.send(request),
                _ => links.send(request),
            }
        }
        let mut decided = Vec::new();
        awaiting_save.decide(proposer.saved(), proposer.failure(), &mut decided);
        awaiting_confirmation.decide(proposer.confirmed(), proposer.failure(), &mut decided);
        awaiting_poll.decide(proposer.confirmed_poll(), proposer.failure(), &mut decided);
        let is_sooner = proposer.wake_at() < *timer_at;
        *timer_at = proposer.wake_at().min(*timer_at);
        if proposer.failure().is_some() {
            links.close();
            poll_links.close();
            self.stopped.cancel();
        }
        drop(guard);

        for (done, result) in decided {
            done(result);
        }
        self.progressed.notify_all();
        if is_sooner {
            self.timer_changed.notify_one();
        }
    }

    async fn keep_time(&self) {
        loop {
            self.tick();
            let timer_at = {
                let mut state = self.state.lock();
                state.timer_at = state.proposer.wake_at();
                state.timer_at
            };
            let _ = tokio::time::timeout_at(instant(timer_at), self.timer_changed.notified()).await;
        }
    }

    /// Copies between acceptors on the shared connections, so no commit queues behind it.
    async fn catch_up_stranded_acceptors(&self) {
        loop {
            self.acceptor_stranded.notified().await;
            if !self.state.lock().proposer.has_stranded_acceptor() {
                continue;
            }
            self.log.learn(self.state.lock().proposer.membership());
            if let Err(error) = self.log.catch_up().await {
                tracing::debug!(%error, "cannot catch up a lagging acceptor");
            }
            tokio::time::sleep(CATCH_UP_PAUSE).await;
        }
    }
}

/// The planted bug of a writer that goes on taking and acknowledging log after it is deposed.
pub(super) fn is_hidden(failure: &Error) -> bool {
    planted::is_on("deposed-writer-acknowledges") && failure.kind() == ErrorKind::Superseded
}

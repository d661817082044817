//! The writer of a timeline.
//!
//! A commit changes threads once on this side. The caller's thread writes the run to the sockets,
//! and the task that reads the deciding acknowledgement runs the caller's callback. Bulk WAL is
//! sent by tasks: see `outbox`.

mod link;
mod outbox;
mod shared;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use silt_base::waits::{self, On};
use silt_base::{Error, Lsn, Result, Term, planted};
use silt_consensus::term_port::Subject;
use silt_consensus::{Backpressure, Goal};
use tokio::sync::oneshot;

use self::link::Links;
use self::shared::{Shared, State, is_hidden};
use crate::{Log, PATIENCE, now};

/// How long closing waits for acceptors to confirm that they know the saved position.
const FAREWELL_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub struct WriterOptions {
    /// The writer fails when no majority has confirmed its term, or saved more log, for this long.
    /// So this also bounds how long a deposed writer that is cut off takes to notice.
    pub patience: Duration,
    /// [`Writer::append`] blocks while this much is unsaved.
    pub unsaved_bytes_max: u64,
    /// If set, the election fails as `Superseded` once a later term has had a writer or a fence.
    pub deposes_through: Option<Term>,
}

impl Default for WriterOptions {
    fn default() -> Self {
        Self { patience: PATIENCE, unsaved_bytes_max: 16 << 20, deposes_through: None }
    }
}

/// Appends to a timeline's log. It stops when the last clone is dropped.
///
/// A failure is final, and leaves it unknown whether log after [`Writer::saved`] is saved. Its
/// kind is `Superseded` if the writer was deposed or the timeline sealed, `NotFound` if it was
/// deleted, `Unavailable` without a majority, and `Busy` if the acceptors' disks stay full.
#[derive(Clone)]
pub struct Writer(Arc<Owner>);

struct Owner {
    shared: Arc<Shared>,
    unsaved_bytes_max: u64,
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.shared.stop();
    }
}

impl Writer {
    pub(crate) async fn elect(log: &Log, options: WriterOptions) -> Result<(Self, Lsn)> {
        let membership = log.membership();
        let membership =
            membership.ok_or_else(|| Error::invalid("the timeline has no acceptors"))?;
        // The writer's own connections open while the election runs on the shared ones.
        let links = Links::open(log, &membership);
        let (conclusion, operation) =
            log.run(Goal::Lead, options.deposes_through, membership).await?;
        let proposer = operation.into_proposer(options.patience, now());
        let proposer =
            proposer.ok_or_else(|| Error::internal("an election ended without a writer"))?;
        let shared = Shared::start(log.clone(), proposer, links);
        let owner = Owner { shared, unsaved_bytes_max: options.unsaved_bytes_max };
        Ok((Self(Arc::new(owner)), conclusion.position))
    }

    fn shared(&self) -> &Shared {
        &self.0.shared
    }

    /// Sends a run, which ends at a record's end, and returns the log's new end.
    ///
    /// It blocks the thread while too much is unsaved, and for as long as acceptors that are short
    /// of room ask. The first run never blocks.
    pub fn append(&self, run: Bytes) -> Result<Lsn> {
        let shared = self.shared();
        let mut state = shared.state.lock();
        while state.proposer.failure().is_none() {
            let pause = state.paced_until.saturating_sub(now());
            if state.proposer.end().since(state.proposer.saved()) >= self.0.unsaved_bytes_max {
                shared.progressed.wait(&mut state);
            } else if !pause.is_zero() && state.proposer.room() != Backpressure::Plenty {
                shared.progressed.wait_for(&mut state, pause);
            } else {
                break;
            }
        }
        if state.proposer.failure().is_some_and(is_hidden) {
            return Ok(state.proposer.end() + run.len() as u64);
        }
        if let Backpressure::Low { bytes_per_second } = state.proposer.room() {
            let seconds = run.len() as f64 / bytes_per_second.max(1) as f64;
            state.paced_until = now() + Duration::from_secs_f64(seconds);
        }
        let end = state.proposer.append(run, now());
        shared.carry_out(state);
        end
    }

    /// Calls `done` once the log is saved up to `position`, or the writer has failed. It runs at
    /// once if that is so already, and otherwise on a task of the runtime, so it must not block.
    pub fn when_saved(&self, position: Lsn, done: impl FnOnce(Result<()>) + Send + 'static) {
        let mut state = self.shared().state.lock();
        let position = if planted::is_on("acknowledge-on-send") { Lsn::ZERO } else { position };
        state.awaiting_save.push(position, Box::new(done));
        self.shared().carry_out(state);
    }

    pub async fn wait_saved(&self, position: Lsn) -> Result<()> {
        let (done, outcome) = oneshot::channel();
        self.when_saved(position, |result| drop(done.send(result)));
        waits::on(On::Quorum, outcome).await.map_err(Error::internal)?
    }

    /// Waits for a majority, asked now, to confirm that no other writer has been elected. Returns
    /// the saved position, which then includes every acknowledged commit of the timeline.
    pub async fn confirm(&self) -> Result<Lsn> {
        let (done, outcome) = oneshot::channel();
        {
            let mut state = self.shared().state.lock();
            let probe = state.proposer.probe();
            state.awaiting_confirmation.push(probe, Box::new(|result| drop(done.send(result))));
            self.shared().carry_out(state);
        }
        waits::on(On::Quorum, outcome).await.map_err(Error::internal)?.map(|()| self.saved())
    }

    /// Like [`Self::confirm`], but need not tell the acceptors anything, nor wait for their disks.
    pub async fn poll(&self) -> Result<()> {
        let (done, outcome) = oneshot::channel();
        {
            let mut state = self.shared().state.lock();
            let State { proposer, poll_links, awaiting_poll, .. } = &mut *state;
            let can_poll = poll_links.connect(proposer.membership());
            let asked = if can_poll { proposer.poll() } else { proposer.probe() };
            awaiting_poll.push(asked, Box::new(|result| drop(done.send(result))));
            self.shared().carry_out(state);
        }
        waits::on(On::Quorum, outcome).await.map_err(Error::internal)?
    }

    /// See [`silt_consensus::Proposer::note_asynchronous_commit`].
    pub fn note_asynchronous_commit(&self, end: Lsn) {
        self.shared().state.lock().proposer.note_asynchronous_commit(end);
    }

    /// See [`silt_consensus::Proposer::note_unlogged`].
    pub fn note_unlogged(&self, stage: silt_consensus::Unlogged) {
        self.shared().state.lock().proposer.note_unlogged(stage);
    }

    /// See [`Log::outage`]. The writer goes on regardless.
    pub async fn outage(&self, patience: Duration) -> Error {
        let log = &self.shared().log;
        log.learn(self.shared().state.lock().proposer.membership());
        log.outage(patience).await
    }

    pub fn saved(&self) -> Lsn {
        self.shared().state.lock().proposer.saved()
    }

    pub fn end(&self) -> Lsn {
        self.shared().state.lock().proposer.end()
    }

    /// False if a majority has answered and too few of them take more log.
    pub fn has_room(&self) -> bool {
        self.shared().state.lock().proposer.room() != Backpressure::Full
    }

    pub fn term(&self) -> Term {
        self.shared().state.lock().proposer.term()
    }

    /// What to ask the term ports about, and the end of the WAL by which to judge their answers.
    /// Fails if the writer has.
    pub fn subject(&self) -> Result<(Subject, Lsn)> {
        let proposer = &self.shared().state.lock().proposer;
        proposer.failure().cloned().map_or_else(|| Ok((proposer.subject(), proposer.end())), Err)
    }

    /// Fails if the writer has. A process that was paused past its patience fails here at once.
    pub fn check(&self) -> Result<()> {
        self.shared().tick();
        self.shared().state.lock().proposer.failure().cloned().map_or(Ok(()), Err)
    }

    /// Waits until the writer has failed, or was closed.
    pub async fn failed(&self) -> Error {
        self.shared().stopped.cancelled().await;
        self.check().err().unwrap_or_else(|| Error::internal("the writer stopped without a cause"))
    }

    /// Tells the acceptors the saved position, and stops.
    pub async fn close(&self) {
        tokio::time::timeout(FAREWELL_TIMEOUT, self.confirm()).await.ok();
        self.stop();
    }

    /// Like [`Writer::close`], without waiting for the acceptors to answer.
    pub fn stop(&self) {
        self.shared().stop();
    }
}

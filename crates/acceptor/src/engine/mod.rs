//! The threads that drive the store.
//!
//! A small commit that finds the disk idle changes no threads: the one that read it from its socket
//! writes it, syncs it and acknowledges it. The committer's thread takes everything else.

mod queue;
#[cfg(test)]
mod tests;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::{Condvar, Mutex};
pub use queue::LIGHT_BYTES_MAX;
use queue::{JOB_BYTES, Queue};
use silt_base::{Error, ErrorKind, Result, TenantId, TimelineId};
use silt_consensus::dates::{SYNC_TOLERANCE, Stamp};
use silt_wire::health::{Check, Health};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use crate::metrics::METRICS;
use crate::store::{Answer, Committer, LogId, Reading, Reclaimer, Store, Task};

const RECLAIM_INTERVAL: Duration = Duration::from_millis(50);
/// How often a committer that holds back records looks whether it may go on.
const HOLD_INTERVAL: Duration = Duration::from_millis(10);
/// Reads that may go to the disk at once. More would only delay commits.
const SLOW_READS_MAX: usize = 8;
const NO_TIMELINE: LogId = LogId { tenant: TenantId(0), timeline: TimelineId(0) };

struct Job {
    task: Task,
    queued: Instant,
    done: Box<dyn FnOnce(Result<Answer>) + Send>,
}

pub struct Engine {
    pub store: Arc<Store>,
    /// Notified after each batch.
    pub progress: Notify,
    /// Notified when a read meets damaged log.
    pub damage_seen: Notify,
    /// Cancelled when the engine is stopped or fails. It answers nothing after that.
    pub halted: CancellationToken,
    /// Batches are taken from the queue only under this lock, which keeps them in order. It is
    /// empty once the engine has halted.
    committer: Mutex<Option<Committer>>,
    /// Those who submit limit what they have waiting.
    queue: Mutex<Queue<Job>>,
    has_work: Condvar,
    failure: OnceLock<Error>,
    slow_reads: Semaphore,
    /// How many corrections of stamps are queued.
    restamping: Arc<AtomicUsize>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

/// Dropping it leaves what is queued to the committer's thread.
pub struct Submitted<'a>(&'a Engine);

impl Submitted<'_> {
    /// Blocks for one short batch, unless another is being written or bulk log is waiting.
    pub fn commit_here(self) {
        let engine = self.0;
        if engine.store.must_hold_back_records() {
            return;
        }
        let Some(mut committer) = engine.committer.try_lock() else { return };
        let Some(committer) = committer.as_mut() else { return };
        let Some(batch) = engine.queue.lock().take_if_light() else { return };
        let had_deadline = committer.deadline().is_some();
        engine.commit_or_halt(committer, batch);
        if !had_deadline && committer.deadline().is_some() {
            engine.has_work.notify_one();
        }
    }
}

impl Drop for Submitted<'_> {
    fn drop(&mut self) {
        if !self.0.queue.lock().is_empty() {
            self.0.has_work.notify_one();
        }
    }
}

impl Engine {
    pub fn start(
        store: Arc<Store>,
        committer: Committer,
        reclaimer: Reclaimer,
    ) -> Result<Arc<Self>> {
        let slow_reads = Semaphore::new(SLOW_READS_MAX);
        let (progress, damage_seen, halted, queue, has_work, failure, threads) = Default::default();
        let engine = Arc::new(Self {
            store,
            progress,
            damage_seen,
            halted,
            committer: Mutex::new(Some(committer)),
            queue,
            has_work,
            failure,
            slow_reads,
            restamping: Arc::default(),
            threads,
        });
        engine.spawn("committer", Self::commit_until_halted)?;
        engine.spawn("reclaimer", move |engine| engine.reclaim_until_halted(reclaimer))?;
        let watch = |it: &Self| it.store.watch_for_gaps(|| !it.halted.is_cancelled());
        engine.spawn("gap-watch", watch)?;
        Ok(engine)
    }

    /// Queues `task`. `done` runs on the thread that commits it, so it must not block. If the engine
    /// halts first, it is dropped.
    pub fn submit(
        &self,
        id: LogId,
        task: Task,
        done: impl FnOnce(Result<Answer>) + Send + 'static,
    ) -> Submitted<'_> {
        let bytes = JOB_BYTES + task.log_bytes();
        let job = Job { task, queued: Instant::now(), done: Box::new(done) };
        let mut queue = self.queue.lock();
        if !self.halted.is_cancelled() {
            queue.push(id, bytes, job);
        }
        Submitted(self)
    }

    /// Carries out `tasks`, which may share syncs.
    pub async fn perform(&self, tasks: Vec<(LogId, Task)>) -> Result<()> {
        let perform = |(id, task)| {
            let (done, result) = oneshot::channel();
            self.submit(id, task, |answer| drop(done.send(answer.map(drop))));
            async {
                result.await.unwrap_or_else(|_| Err(Error::unavailable("the acceptor stopped")))
            }
        };
        try_join_all(tasks.into_iter().map(perform)).await.map(drop)
    }

    /// Durably stores a peer's mark.
    pub async fn witness(&self, mark: silt_consensus::DiskWatermark) -> Result<()> {
        self.perform(vec![(NO_TIMELINE, Task::Witness(mark))]).await
    }

    /// Keeps a task that does nothing going through the queue, so that a stuck committer is a symptom.
    pub async fn watch_committer(&self, health: &Health) {
        // Any answer will do. A full disk has a check of its own.
        let probe = || self.perform(vec![(NO_TIMELINE, Task::Probe)]).map(|_| Ok(()));
        health.watch(Check::Journal, probe).await;
    }

    /// Reads log without holding up the runtime. Damage is passed on as a reason to ask elsewhere.
    pub async fn read(&self, reading: Reading) -> Result<Bytes> {
        let result = self.read_with(reading, Reading::read).await;
        result.inspect_err(|_| self.damage_seen.notify_one()).map_err(Error::unavailable)
    }

    /// Returns once the stamps of the log that `id` holds now are final.
    pub async fn settle_stamps(&self, id: LogId) {
        if self.restamping.load(Ordering::SeqCst) > 0 {
            // Any answer will do, since a timeline's tasks keep their order.
            self.perform(vec![(id, Task::Probe)]).await.ok();
        }
    }

    pub async fn read_stamps(&self, reading: Reading) -> Result<Vec<Stamp>> {
        self.read_with(reading, |reading| Ok(reading.stamps())).await
    }

    async fn read_with<T: Send + 'static>(
        &self,
        reading: Reading,
        read: fn(&Reading) -> Result<T>,
    ) -> Result<T> {
        if reading.is_quick() {
            return read(&reading);
        }
        let _turn = self.slow_reads.acquire().await;
        blocking(move || read(&reading)).await
    }

    pub fn halt_on_drop(&self) -> impl Drop {
        struct Guard<'a>(&'a Engine);
        impl Drop for Guard<'_> {
            fn drop(&mut self) {
                self.0.halt();
            }
        }
        Guard(self)
    }

    /// Halts for good. `Damaged` gives up the disk; any other kind stops the node.
    pub fn fail(&self, error: Error) {
        self.failure.get_or_init(|| error);
        self.halt();
    }

    /// Passes on the result of a call to the store, halting if it shows that the disk is unsound.
    pub fn check<T>(&self, result: Result<T>) -> Result<T> {
        result.map_err(|error| {
            if error.kind() != ErrorKind::Busy {
                self.fail(error.clone());
            }
            Error::unavailable(error)
        })
    }

    /// Halts, waits for the threads, and returns the failure if there was one.
    pub fn stop(&self) -> Result<()> {
        self.halt();
        for thread in std::mem::take(&mut *self.threads.lock()) {
            thread.join().map_err(|_| Error::internal("a thread of the acceptor panicked"))?;
        }
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn halt(&self) {
        let mut queue = self.queue.lock();
        self.halted.cancel();
        *queue = Queue::default();
        self.has_work.notify_one();
    }

    fn spawn(
        self: &Arc<Self>,
        name: &str,
        body: impl FnOnce(&Self) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let engine = self.clone();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            let _halt_even_on_panic = engine.halt_on_drop();
            body(&engine).unwrap_or_else(|error| engine.fail(error));
        })?;
        self.threads.lock().push(thread);
        Ok(())
    }

    fn commit_until_halted(&self) -> Result<()> {
        loop {
            let mut held = self.committer.lock();
            held.take_if(|_| self.halted.is_cancelled());
            let Some(committer) = held.as_mut() else { return Ok(()) };
            let (mut queue, now) = (self.queue.lock(), Instant::now());
            let deadline = match self.store.must_hold_back_records() {
                true => Some(now + HOLD_INTERVAL),
                false => committer.deadline().into_iter().chain(queue.ready_at(now)).min(),
            };
            if deadline.is_some_and(|due| due <= now) {
                let batch = queue.take_batch(now);
                drop(queue);
                self.commit_or_halt(committer, batch);
                self.queue.lock().note_written(now, Instant::now());
            } else if !self.halted.is_cancelled() {
                drop(held);
                match deadline {
                    Some(deadline) => drop(self.has_work.wait_until(&mut queue, deadline)),
                    None => self.has_work.wait(&mut queue),
                }
            }
        }
    }

    /// Halts before the committer's lock is given up, so nobody uses one that has failed.
    fn commit_or_halt(&self, committer: &mut Committer, batch: Vec<(LogId, Job)>) {
        catch_unwind(AssertUnwindSafe(|| self.commit(committer, batch)))
            .unwrap_or_else(|_| Err(Error::internal("the committer panicked")))
            .unwrap_or_else(|error| self.fail(error));
    }

    fn commit(&self, committer: &mut Committer, batch: Vec<(LogId, Job)>) -> Result<()> {
        let now = Instant::now();
        let (mut tasks, mut waiting) = (Vec::new(), Vec::new());
        for (id, Job { task, queued, done }) in batch {
            if !matches!(task, Task::Probe) {
                METRICS.queue_seconds.observe((now - queued).as_secs_f64());
            }
            tasks.push((id, task));
            waiting.push(done);
        }
        let answers = committer.commit(tasks, now)?;
        if self.halted.is_cancelled() {
            return Ok(());
        }
        if now.elapsed() > SYNC_TOLERANCE {
            self.restamp(committer.restamp_last_batch(now)?);
        }
        waiting.into_iter().zip(answers).for_each(|(done, answer)| done(answer));
        self.progress.notify_one();
        if self.queue.lock().is_empty() {
            committer.rest()?;
        }
        Ok(())
    }

    fn restamp(&self, tasks: Vec<(LogId, Task)>) {
        for (id, task) in tasks {
            let queued = self.restamping.clone();
            queued.fetch_add(1, Ordering::SeqCst);
            self.submit(id, task, move |_| _ = queued.fetch_sub(1, Ordering::SeqCst));
        }
    }

    fn reclaim_until_halted(&self, mut reclaimer: Reclaimer) -> Result<()> {
        while !self.halted.is_cancelled() {
            let rewrites = reclaimer.tick(Instant::now())?;
            // A rewrite that finds no room is planned again after the next checkpoint.
            futures::executor::block_on(self.halted.run_until_cancelled(self.perform(rewrites)));
            thread::sleep(RECLAIM_INTERVAL);
        }
        match self.failure.get() {
            Some(_) => Ok(()),
            None => reclaimer.checkpoint(Instant::now()),
        }
    }
}

/// Runs disk work on a thread where it holds up no task.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    spawn_blocking(work).await.map_err(Error::internal)?
}

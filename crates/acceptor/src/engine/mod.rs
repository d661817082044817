//! The two threads that drive the store.
//!
//! A commit changes threads once: the task that reads the socket queues it, and the committer's
//! thread writes it, syncs it and sends the acknowledgement itself.

mod queue;
#[cfg(test)]
mod tests;

use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::{Condvar, Mutex};
pub use queue::LIGHT_BYTES_MAX;
use queue::Queue;
use silt_base::{Error, ErrorKind, Result};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio_util::sync::CancellationToken;

use crate::metrics::METRICS;
use crate::store::{Answer, Committer, LogId, Reading, Reclaimer, Store, Task};

const RECLAIM_INTERVAL: Duration = Duration::from_millis(50);
/// What a job is taken to add to a batch, besides its log.
const JOB_BYTES: usize = 128;
/// Reads that may go to the disk at once. More would only delay commits.
const SLOW_READS_MAX: usize = 8;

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
    /// Those who submit limit what they have waiting.
    queue: Mutex<Queue<Job>>,
    has_work: Condvar,
    failure: OnceLock<Error>,
    slow_reads: Semaphore,
    threads: Mutex<Vec<JoinHandle<()>>>,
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
            queue,
            has_work,
            failure,
            slow_reads,
            threads,
        });
        engine.spawn("committer", move |engine| engine.commit_until_halted(committer))?;
        engine.spawn("reclaimer", move |engine| engine.reclaim_until_halted(reclaimer))?;
        Ok(engine)
    }

    /// Queues `task`. `done` runs on the committer's thread, so it must not block. If the engine
    /// halts first, it is dropped.
    pub fn submit(
        &self,
        id: LogId,
        task: Task,
        done: impl FnOnce(Result<Answer>) + Send + 'static,
    ) {
        let bytes = JOB_BYTES + task.log_bytes();
        let job = Job { task, queued: Instant::now(), done: Box::new(done) };
        let mut queue = self.queue.lock();
        if !self.halted.is_cancelled() {
            queue.push(id, bytes, job);
        }
        drop(queue);
        self.has_work.notify_one();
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

    /// Reads log without holding up the runtime. Damage is passed on as a reason to ask elsewhere.
    pub async fn read(&self, reading: Reading) -> Result<Bytes> {
        let result = if reading.is_quick() {
            reading.read()
        } else {
            let _turn = self.slow_reads.acquire().await;
            crate::blocking(move || reading.read()).await
        };
        result.inspect_err(|_| self.damage_seen.notify_one()).map_err(Error::unavailable)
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

    fn commit_until_halted(&self, mut committer: Committer) -> Result<()> {
        while let Some(batch) = self.next_batch(committer.deadline()) {
            let now = Instant::now();
            let (mut tasks, mut waiting) = (Vec::new(), Vec::new());
            for (id, Job { task, queued, done }) in batch {
                METRICS.queue_seconds.observe((now - queued).as_secs_f64());
                tasks.push((id, task));
                waiting.push(done);
            }
            match committer.commit(tasks, now) {
                Ok(_) if self.halted.is_cancelled() => break,
                Ok(answers) => {
                    waiting.into_iter().zip(answers).for_each(|(done, answer)| done(Ok(answer)))
                }
                Err(error) if error.kind() == ErrorKind::Busy => {
                    waiting.into_iter().for_each(|done| done(Err(error.clone())));
                }
                Err(error) => return Err(error),
            }
            self.progress.notify_one();
            if self.queue.lock().is_empty() {
                committer.rest()?;
            }
        }
        Ok(())
    }

    fn next_batch(&self, deadline: Option<Instant>) -> Option<Vec<(LogId, Job)>> {
        let mut queue = self.queue.lock();
        while queue.is_empty() && !self.halted.is_cancelled() {
            match deadline {
                Some(deadline) if self.has_work.wait_until(&mut queue, deadline).timed_out() => {
                    break;
                }
                Some(_) => {}
                None => self.has_work.wait(&mut queue),
            }
        }
        (!self.halted.is_cancelled()).then(|| queue.take_batch())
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

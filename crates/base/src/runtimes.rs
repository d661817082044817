//! Runtimes whose idle threads give back their free memory.
//!
//! The allocator keeps pages for each thread, and only that thread can return them. One that has
//! gone to sleep never does, and so keeps megabytes of what other threads have freed since.

use std::io;
use std::sync::OnceLock;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};

const RETURN_INTERVAL: Duration = Duration::from_secs(5);
/// A runtime that worked for longer than this in an interval is not disturbed.
const IDLE_WORK_MAX: Duration = Duration::from_millis(50);
/// How long a thread holds on to its turn, so that the next turn has to wake another.
const TURN: Duration = Duration::from_micros(500);

static RETURN_MEMORY: OnceLock<fn()> = OnceLock::new();

/// Names the call by which a thread returns its own free memory. Without one, none is woken.
pub fn return_memory_with(call: fn()) {
    RETURN_MEMORY.get_or_init(|| call);
}

/// Returns the calling thread's free memory, and all that belongs to no thread.
pub fn return_memory() {
    RETURN_MEMORY.get().inspect(|call| call());
}

/// Threads for background work. Dropping it abandons their work, so it may be done in a task.
pub struct Background(Option<Runtime>);

impl Background {
    pub fn start(name: &str, threads: usize) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(threads).thread_name(name).enable_all().build()?;
        runtime.spawn(keep_returning_memory());
        Ok(Self(Some(runtime)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("only dropping it takes the runtime").handle()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// Looks after the runtime that it runs on.
pub async fn keep_returning_memory() {
    let Some(&return_memory) = RETURN_MEMORY.get() else { return };
    let metrics = Handle::current().metrics();
    let threads = 0..metrics.num_workers();
    let worked = || threads.clone().map(|it| metrics.worker_total_busy_duration(it)).sum();
    loop {
        let before: Duration = worked();
        tokio::time::sleep(RETURN_INTERVAL).await;
        if worked() - before <= IDLE_WORK_MAX {
            on_each_thread(return_memory).await;
        }
    }
}

/// A thread may be missed, and is then likely to be reached the next time.
async fn on_each_thread(call: fn()) {
    let mut turns = tokio::task::JoinSet::new();
    for _ in 0..2 * Handle::current().metrics().num_workers() {
        turns.spawn(async move {
            call();
            std::thread::sleep(TURN);
        });
    }
    turns.join_all().await;
}

//! Runtimes whose idle threads give back their free memory, and watch sockets for busy ones.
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
static REPORT_SHORTAGE: OnceLock<fn(bool)> = OnceLock::new();

/// Names the call by which a thread returns its own free memory. Without one, none is woken.
pub fn return_memory_with(call: fn()) {
    RETURN_MEMORY.get_or_init(|| call);
}

/// Names the call that tells the allocator whether memory is short.
pub fn report_shortage_with(call: fn(bool)) {
    REPORT_SHORTAGE.get_or_init(|| call);
}

/// While memory is short, the allocator gives back whatever is freed at once. That costs page faults.
pub fn report_shortage(is_short: bool) {
    REPORT_SHORTAGE.get().inspect(|call| call(is_short));
}

/// Has another thread of this runtime watch its sockets, before a task computes for long.
///
/// Tokio's thread that finds a socket ready runs its task itself, and wakes no other. Until it is
/// through, nobody sees any further request, however many threads are idle.
pub fn hand_over_sockets() {
    // The first only takes this thread's own slot. The second pushes it out, which wakes a thread.
    for _ in 0..2 {
        tokio::spawn(async {});
    }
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

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;
    use std::sync::mpsc::channel;

    use tokio::io::AsyncReadExt;

    use super::*;

    #[test]
    fn a_request_is_seen_while_an_earlier_one_computes() {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_io().build().unwrap();
        let serve = |work: Box<dyn FnOnce() + Send>| {
            let (client, server) = UnixStream::pair().unwrap();
            server.set_nonblocking(true).unwrap();
            runtime.spawn(async move {
                let mut server = tokio::net::UnixStream::from_std(server).unwrap();
                server.read_u8().await.unwrap();
                work();
            });
            client
        };
        let (began, has_begun) = channel();
        let (finish, may_finish) = channel::<()>();
        let mut long = serve(Box::new(move || {
            hand_over_sockets();
            began.send(()).unwrap();
            let _ = may_finish.recv();
        }));
        let mut short = serve(Box::new(|| {}));
        // By then both threads sleep, and one of them watches the sockets.
        std::thread::sleep(Duration::from_millis(100));
        long.write_all(b"?").unwrap();
        has_begun.recv().unwrap();
        short.write_all(b"?").unwrap();
        short.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let served = short.read(&mut [0]);
        drop(finish);
        assert_eq!(served.unwrap(), 0);
    }
}

//! Threads for tasks that only pass small messages on.
//!
//! Waking a thread on an idle processor costs several times more than relaying a query. So each
//! lane has a runtime of its own that wakes no other thread, and no long task gets in its way.

use std::cell::Cell;
use std::future::poll_fn;
use std::num::NonZeroUsize;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use silt_base::scheduling::{RunQueue, Slice};
use silt_base::{Context, Error, Result, runtimes};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Interest, split};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::either::Either;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use super::Stream;

const TASKS_PER_SHARED_LANE: usize = 8;
/// More than one, since many sessions are idle, and two busy ones should seldom meet.
const SEPARATE_LANES_PER_PROCESSOR: usize = 4;
/// How long one count of the running threads is believed.
const CENSUS_LASTS: Duration = Duration::from_millis(1);

thread_local! {
    /// When a task of this thread's lane last ran.
    static LAST_WORK: Cell<Instant> = Cell::new(Instant::now());
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LaneOptions {
    /// How long a thread that has relayed a message looks for the next before it sleeps, while the
    /// machine is at least half idle
    #[arg(long, env = "SILT_BUSY_POLL", default_value = "100us")]
    #[arg(value_parser = humantime::parse_duration)]
    pub busy_poll: Duration,
}

pub struct Lanes {
    /// Another lane is opened when all have this many tasks, until there are `lanes_max`.
    tasks_per_lane: usize,
    lanes_max: usize,
    busy_poll: Duration,
    processors: usize,
    open: Mutex<Vec<Lane>>,
}

struct Lane {
    runtime: Handle,
    /// Notified whenever a task has run. Each task holds a clone, which is how they are counted.
    worked: Arc<Notify>,
    _stop: DropGuard,
}

impl Lanes {
    /// For relays. A relay spends most of its time waking those at its two ends, so a second one on
    /// its lane would often wait for it.
    pub fn separate(options: LaneOptions) -> Self {
        let shared = Self::shared();
        let lanes_max = SEPARATE_LANES_PER_PROCESSOR * shared.processors;
        Self { tasks_per_lane: 1, lanes_max, busy_poll: options.busy_poll, ..shared }
    }

    /// For tasks whose messages tend to come together, so that one wake-up serves several.
    pub fn shared() -> Self {
        let processors = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Self {
            tasks_per_lane: TASKS_PER_SHARED_LANE,
            lanes_max: processors,
            busy_poll: Duration::ZERO,
            processors,
            open: Mutex::default(),
        }
    }

    /// Runs `work` on a lane, until it ends or this is dropped. The lane's other tasks wait while
    /// it blocks or computes. It should [`adopt`] its streams.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (runtime, worked) = self.choose()?;
        let task = runtime.spawn(async move {
            let mut work = pin!(work);
            let watched = poll_fn(|context| {
                let progress = work.as_mut().poll(context);
                LAST_WORK.set(Instant::now());
                worked.notify_one();
                progress
            });
            watched.await
        });
        AbortOnDropHandle::new(task).await.map_err(Error::internal)?
    }

    fn choose(&self) -> Result<(Handle, Arc<Notify>)> {
        let mut open = self.open.lock();
        let has_room = |lane: &Lane| lane.tasks() < self.tasks_per_lane;
        if !open.iter().any(has_room) && open.len() < self.lanes_max {
            open.push(Lane::open(self.busy_poll, self.processors)?);
        }
        let lightest = || open.iter().min_by_key(|lane| lane.tasks());
        let lane = open.iter().find(|lane| has_room(lane)).or_else(lightest).expect("one is open");
        Ok((lane.runtime.clone(), lane.worked.clone()))
    }
}

impl Lane {
    fn open(busy_poll: Duration, processors: usize) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (worked, stop) = (Arc::new(Notify::new()), CancellationToken::new());
        let handle = runtime.handle().clone();
        handle.spawn(poll_after_work(worked.clone(), busy_poll, Census::new(processors)));
        handle.spawn(runtimes::keep_returning_memory());
        let stopped = stop.clone().cancelled_owned();
        let thread = std::thread::Builder::new().name("lane".into());
        // A runtime must not be dropped inside another, as it would be if no thread took it.
        let (give, take) = std::sync::mpsc::channel::<tokio::runtime::Runtime>();
        let run = move || {
            Slice::Short.give_to(None);
            take.recv().map(|runtime| runtime.block_on(stopped))
        };
        match thread.spawn(run) {
            Ok(_) => give.send(runtime).map_err(Error::internal)?,
            Err(error) => {
                runtime.shutdown_background();
                return Err(error).context("start a thread");
            }
        }
        Ok(Self { runtime: handle, worked, _stop: stop.drop_guard() })
    }

    fn tasks(&self) -> usize {
        const OWN_CLONES: usize = 2;
        Arc::strong_count(&self.worked) - OWN_CLONES
    }
}

/// Keeps the runtime from sleeping for `window` after each piece of work.
async fn poll_after_work(worked: Arc<Notify>, window: Duration, mut census: Census) {
    loop {
        worked.notified().await;
        while LAST_WORK.get().elapsed() < window && census.is_half_idle() {
            // The kernel may have put the thread that was just woken on this processor.
            std::thread::yield_now();
            tokio::task::yield_now().await;
        }
    }
}

/// Compares the threads that want to run, on the whole machine, with our processors.
struct Census {
    processors: usize,
    run_queue: RunQueue,
    last: Option<(Instant, bool)>,
}

impl Census {
    fn new(processors: usize) -> Self {
        Self { processors, run_queue: RunQueue::open(), last: None }
    }

    fn is_half_idle(&mut self) -> bool {
        if let Some((_, answer)) = self.last.filter(|(at, _)| at.elapsed() < CENSUS_LASTS) {
            return answer;
        }
        let answer = self.run_queue.threads().is_some_and(|running| running <= self.processors / 2);
        self.last = Some((Instant::now(), answer));
        answer
    }
}

/// Has the caller's runtime watch a descriptor for input alone. Tokio's own sockets also wake their
/// thread whenever a datagram has left.
#[allow(unsafe_code)]
pub fn watch_for_input(descriptor: OwnedFd) -> std::io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` keeps its one descriptor open, and nothing takes it out of the `AsyncFd`.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
}

const LAST_WORDS_PATIENCE: Duration = Duration::from_secs(10);

/// Carries bytes both ways, until the server has closed its side.
///
/// A client may take any time over a live server's replies, and [`LAST_WORDS_PATIENCE`] over the rest.
/// `server_socket` is a duplicate, which shows the server's end while nothing is read from it.
/// Once `closing` returns, the server sees the end of the requests, and its replies still pass.
pub async fn relay(
    client: impl AsyncRead + AsyncWrite,
    server: impl AsyncRead + AsyncWrite,
    server_socket: OwnedFd,
    closing: impl Future<Output = ()>,
) -> std::io::Result<()> {
    let is_overdue = async {
        until_hung_up(&server_socket).await;
        sleep(LAST_WORDS_PATIENCE).await;
    };
    tokio::select! {
        carried = carry(client, server, closing) => carried,
        () = is_overdue => Err(std::io::ErrorKind::TimedOut.into()),
    }
}

/// Ends a relay's connection to another relay. An orderly close would wait behind whatever that
/// one's client leaves unread, so it is reset unless it hangs up in time.
pub async fn part_from(relay: Stream) -> std::io::Result<()> {
    if timeout(LAST_WORDS_PATIENCE, until_hung_up(socket_of(&relay))).await.is_err() {
        reset(relay)?;
    }
    Ok(())
}

/// Ends a relay's connection to another relay at once, with whatever is unsent.
pub fn reset(relay: Stream) -> std::io::Result<()> {
    socket2::SockRef::from(socket_of(&relay)).set_linger(Some(Duration::ZERO))
}

/// Returns once the other relay has reset the connection. Unlike the end of its bytes, which may be
/// a client's half-close, that says that no reply can reach the client.
pub fn until_reset(relay: &Stream) -> std::io::Result<impl Future<Output = ()> + use<>> {
    let socket = TcpStream::from_std(socket_of(relay).as_fd().try_clone_to_owned()?.into())?;
    Ok(async move { drop(socket.ready(Interest::ERROR).await) })
}

/// Returns once the peer has closed its side, even with bytes unread. It polls, since waiting for
/// the socket would wake this task for each message.
pub async fn until_hung_up(socket: &impl AsFd) {
    const INTERVAL: Duration = Duration::from_secs(1);
    let mut watched = [PollFd::new(socket, PollFlags::RDHUP)];
    while poll(&mut watched, Some(&Timespec::default())) != Ok(1) {
        sleep(INTERVAL).await;
    }
}

async fn carry(
    client: impl AsyncRead + AsyncWrite,
    server: impl AsyncRead + AsyncWrite,
    closing: impl Future<Output = ()>,
) -> std::io::Result<()> {
    /// How long a client has to read a session's last message and hang up.
    const LINGER: Duration = Duration::from_secs(1);
    let ((from_client, to_client), (from_server, mut to_server)) = (split(client), split(server));
    let mut requests = pin!(async {
        tokio::select! {
            biased;
            sent = copy(from_client, &mut to_server) => sent,
            () = closing => to_server.shutdown().await,
        }
    });
    let mut replies = pin!(copy(from_server, to_client));
    tokio::select! {
        // If the server has gone, its last words are still to be passed on.
        sent = &mut requests => match sent {
            Ok(()) => replies.await,
            Err(error) => timeout(LINGER, replies).await.unwrap_or(Err(error)),
        },
        // The session is over, whether or not the client ever hangs up.
        ended = &mut replies => {
            let _ = timeout(LINGER, requests).await;
            ended
        }
    }
}

async fn copy(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
) -> std::io::Result<()> {
    const BUFFER_BYTES: usize = 32 << 10;
    /// After this much, the lane's other tasks get a turn.
    const BULK_BYTES: usize = 4 << 10;
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    while from.read_buf(&mut buffer).await? > 0 {
        to.write_all(&buffer).await?;
        to.flush().await?;
        if buffer.len() >= BULK_BYTES {
            tokio::task::yield_now().await;
        }
        buffer.clear();
    }
    to.shutdown().await
}

pub fn socket_of(stream: &Stream) -> &TcpStream {
    match stream {
        Either::Left(plain) => plain,
        Either::Right(encrypted) => encrypted.get_ref().0,
    }
}

/// Has the current runtime watch the stream's socket, in place of the one that opened it.
pub fn adopt(stream: &mut Stream) -> std::io::Result<()> {
    adopt_socket(match stream {
        Either::Left(plain) => plain,
        Either::Right(encrypted) => encrypted.get_mut().0,
    })
}

/// As [`adopt`].
pub fn adopt_socket(socket: &mut TcpStream) -> std::io::Result<()> {
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use tokio::sync::Barrier;
    use tokio::task::JoinSet;

    use super::*;

    async fn threads_used_by(tasks: usize, lanes: Lanes) -> usize {
        let lanes = Arc::new(Lanes { lanes_max: 3, ..lanes });
        let all_running = Arc::new(Barrier::new(tasks));
        let mut running = JoinSet::new();
        for (lanes, all_running) in std::iter::repeat_n((lanes, all_running), tasks) {
            let work = async move {
                all_running.wait().await;
                Ok(std::thread::current().id())
            };
            running.spawn(async move { lanes.run(work).await.unwrap() });
        }
        HashSet::<_>::from_iter(running.join_all().await).len()
    }

    #[tokio::test]
    async fn few_tasks_share_a_thread_and_many_get_one_for_each_processor() {
        assert_eq!(threads_used_by(TASKS_PER_SHARED_LANE, Lanes::shared()).await, 1);
        assert_eq!(threads_used_by(TASKS_PER_SHARED_LANE + 1, Lanes::shared()).await, 2);
        assert_eq!(threads_used_by(TASKS_PER_SHARED_LANE * 10, Lanes::shared()).await, 3);
    }

    #[tokio::test]
    async fn relays_share_no_thread_until_the_lanes_run_out() {
        let lanes = || Lanes::separate(LaneOptions { busy_poll: Duration::from_micros(100) });
        assert_eq!(threads_used_by(2, lanes()).await, 2);
        assert_eq!(threads_used_by(4, lanes()).await, 3);
    }

    #[test]
    fn the_census_counts_at_least_its_own_thread() {
        assert!(!Census::new(1).is_half_idle());
        assert!(Census::new(usize::MAX).is_half_idle());
    }
}

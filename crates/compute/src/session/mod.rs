//! Carries a client's bytes between the gateway and one Postgres backend.

mod replies;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use silt_base::{Error, ErrorKind, Result};
use silt_wire::transport::handover::Inbox;
use silt_wire::transport::lanes::{self, Lanes};
use silt_wire::transport::write_message;
use silt_wire::{Stream, channel};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{Instant, timeout};
use tokio_util::either::Either;

use self::replies::{CancelKey, Replies, fatal_error};
use crate::compute::Compute;
use crate::fate::Fate;

const BUFFER_BYTES: usize = 32 << 10;
const EVICTIONS_REMEMBERED: usize = 256;
const THINKING_TIME: Duration = Duration::from_millis(250);
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(1);

/// Postgres's codes for `admin_shutdown`, `crash_shutdown` and `disk_full`.
const STOPPED: &str = "57P01";
const CRASHED: &str = "57P02";
const DISK_FULL: &str = "53100";

/// The sessions of one compute.
pub struct Sessions {
    /// Ends when the compute is to stop in good order.
    pub closing: Fate,
    state: Mutex<State>,
}

struct State {
    open: usize,
    last_closed: Instant,
    /// When Postgres last sent something, unless a client has sent something since.
    answered_at: Option<Instant>,
    /// The backends most recently ended for pinning the scratch.
    evicted: VecDeque<i32>,
}

/// Counts as an open session until it is dropped.
struct Presence<'a>(&'a Sessions);

impl Sessions {
    pub fn new(closing: Fate) -> Self {
        let state = State {
            open: 0,
            last_closed: Instant::now(),
            answered_at: None,
            evicted: VecDeque::new(),
        };
        Self { closing, state: Mutex::new(state) }
    }

    /// How long there has been no session.
    pub fn idle_for(&self) -> Duration {
        let state = self.state.lock();
        if state.open == 0 { state.last_closed.elapsed() } else { Duration::ZERO }
    }

    /// Whether Postgres is likely to be running a query, or to be sent the next at once.
    pub fn are_active(&self) -> bool {
        let state = self.state.lock();
        state.open > 0 && state.answered_at.is_none_or(|at| at.elapsed() < THINKING_TIME)
    }

    /// Closes the compute if it has been idle for `limit`. No session can begin in between.
    pub fn close_if_idle(&self, limit: Duration) {
        let state = self.state.lock();
        if state.open == 0 && state.last_closed.elapsed() >= limit {
            self.closing.end(Error::unavailable("it was idle"));
        }
    }

    pub fn note_evicted(&self, backend: i32) {
        let evicted = &mut self.state.lock().evicted;
        evicted.truncate(EVICTIONS_REMEMBERED - 1);
        evicted.push_front(backend);
    }

    fn was_evicted(&self, backend: i32) -> bool {
        self.state.lock().evicted.contains(&backend)
    }

    fn enter(&self) -> Result<Presence<'_>> {
        let mut state = self.state.lock();
        self.closing.check()?;
        state.open += 1;
        Ok(Presence(self))
    }
}

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.open -= 1;
        state.last_closed = Instant::now();
    }
}

/// What a gateway is told of a compute that takes no more sessions.
pub fn over(reason: Error) -> Error {
    Error::not_found(format_args!("the compute is over: {reason}"))
}

/// Answers the gateway, and then relays until either side or the compute ends.
pub async fn attach(compute: &Arc<Compute>, mut gateway: Stream, lanes: &Lanes) -> Result<()> {
    let admitted = async {
        let presence = compute.sessions.enter().map_err(over)?;
        let patience = compute.options.connect_patience;
        // Postgres forks the backend while the acceptors answer.
        let backend = compute.socket.connect().await;
        tokio::select! {
            biased;
            confirmed = compute.log.confirm() => confirmed.map_err(over)?,
            outage = compute.log.standing.outage(patience) => return Err(outage),
        }
        // A postmaster's end is reported only after that of its last backend, which may be stuck.
        if let Err(error) = &backend
            && error.kind() == ErrorKind::NotFound
        {
            compute.fate().end(error.clone());
        }
        Ok((presence, backend?))
    };
    let admitted: Result<_> = admitted.await;
    let inbox = matches!(gateway, Either::Left(_)).then(Inbox::open).and_then(Result::ok);
    let ticket = inbox.as_ref().map(Inbox::ticket);
    write_message(&mut gateway, &admitted.as_ref().map(|_| ticket)).await?;
    let (_presence, mut backend) = admitted?;

    let Some((client, startup)) = await_handover(&gateway, inbox).await? else {
        return lanes.run(relay(compute.clone(), gateway, backend, drop)).await;
    };
    backend.write_all(&startup).await?;
    let (keys, mut silence) = channel::<CancelKey, ()>(gateway);
    let report_key = move |key| drop(keys.send(&key));
    let relay = relay(compute.clone(), Either::Left(client), backend, report_key);
    tokio::select! {
        ended = lanes.run(relay) => ended,
        _ = silence.receive() => Ok(()),
    }
}

/// The client's own socket and its start-up packet, or `None` if the gateway relays for it.
async fn await_handover(
    gateway: &Stream,
    inbox: Option<Inbox>,
) -> Result<Option<(TcpStream, Vec<u8>)>> {
    let (Either::Left(gateway), Some(inbox)) = (gateway, inbox) else { return Ok(None) };
    let first_byte = &mut [0];
    tokio::select! {
        handed = inbox.receive() => Ok(Some(handed?)),
        _ = gateway.peek(first_byte) => Ok(None),
    }
}

async fn relay(
    compute: Arc<Compute>,
    mut client: Stream,
    backend: UnixStream,
    report_key: impl Fn(CancelKey),
) -> Result<()> {
    lanes::adopt(&mut client)?;
    let (compute, mut backend) = (&*compute, UnixStream::from_std(backend.into_std()?)?);
    let (from_client, to_client) = tokio::io::split(client);
    let (from_backend, to_backend) = backend.split();
    let requests = async {
        // If Postgres or the compute has gone, the other direction still has last words to say.
        if relay_requests(compute, from_client, to_backend).await.is_err() {
            std::future::pending::<()>().await;
        }
    };
    tokio::select! {
        () = requests => Ok(()),
        result = relay_replies(compute, from_backend, to_client, report_key) => result,
    }
}

/// Returns `Ok` when the client has gone.
async fn relay_requests(
    compute: &Compute,
    mut client: impl AsyncRead + Unpin,
    mut backend: impl AsyncWrite + Unpin,
) -> Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    while client.read_buf(&mut buffer).await.unwrap_or(0) > 0 {
        compute.log.confirm_recently().await?;
        compute.sessions.state.lock().answered_at = None;
        backend.write_all(&buffer).await?;
        lanes::share(buffer.len()).await;
        buffer.clear();
    }
    Ok(())
}

async fn relay_replies(
    compute: &Compute,
    mut backend: impl AsyncRead + Unpin,
    mut client: impl AsyncWrite + Unpin,
    report_key: impl Fn(CancelKey),
) -> Result<()> {
    let mut replies = Replies::default();
    let mut buffer = BytesMut::new();
    let farewell = loop {
        buffer.reserve(BUFFER_BYTES);
        match while_open(compute, backend.read_buf(&mut buffer)).await {
            Ok(Ok(1..)) => compute.sessions.state.lock().answered_at = Some(Instant::now()),
            Ok(_) => break None,
            Err(farewell) => break replies.is_between_messages().then_some(farewell),
        }
        let (ready, is_evicted) = replies.take(&mut buffer, |it| compute.sessions.was_evicted(it));
        replies.take_cancel_key().map(&report_key);
        let send = async {
            client.write_all(&ready).await?;
            client.flush().await
        };
        match while_open(compute, send).await {
            Ok(Ok(())) if is_evicted => break Some(eviction(compute)),
            Ok(Ok(())) => lanes::share(ready.len()).await,
            _ => return Ok(()),
        }
    };
    let say = async {
        client.write_all(&farewell.unwrap_or_default()).await?;
        client.shutdown().await
    };
    let _ = timeout(FAREWELL_TIMEOUT, say).await;
    Ok(())
}

/// Runs `work`, unless the compute ends or closes first; then it returns the client's last message.
async fn while_open<T>(compute: &Compute, work: impl Future<Output = T>) -> Result<T, Vec<u8>> {
    const OUTCOME: &str = "Connect again. A commit that was under way may or may not be saved.";
    match compute.sessions.closing.guard(compute.fate().guard(work)).await {
        Ok(Ok(done)) => Ok(done),
        Ok(Err(why)) if why.kind() == ErrorKind::Busy => {
            Err(fatal_error(DISK_FULL, &format!("cannot save writes: {why}"), OUTCOME))
        }
        Ok(Err(why)) => Err(fatal_error(CRASHED, &format!("the compute failed: {why}"), OUTCOME)),
        Err(why) => Err(fatal_error(STOPPED, &format!("the compute is stopping: {why}"), OUTCOME)),
    }
}

fn eviction(compute: &Compute) -> Vec<u8> {
    let limit = compute.scratch_bounds().limit >> 20;
    let message = format!(
        "this transaction was ended because the compute's scratch ({limit} MiB) is nearly full"
    );
    let hint = "Temporary and unlogged data, and all pages written since the oldest running \
        transaction first wrote, must fit in the scratch. Commit more often, or have the operator \
        raise --scratch-limit, or give the host more disk.";
    fatal_error(DISK_FULL, &message, hint)
}

//! Ordered messages over a stream.
//!
//! Waking another thread costs more than a small write, so [`Sender::send`] writes to the socket on
//! the caller's own thread, which need not belong to the runtime. A task steps in only while the
//! socket is full.

use std::future::poll_fn;
use std::io;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use silt_base::{Error, Result};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::Notify;
use tokio_util::either::Either;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::frame::{self, HEADER_BYTES, Header, MESSAGE_BYTES_MAX};
use super::{Stream, connection_failed};

/// A peer that lets this much pile up is cut off.
const QUEUE_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;
/// A buffer that grew past this is released once it is empty.
const IDLE_BUFFER_BYTES_MAX: usize = 4 << 20;
const READ_BYTES_MIN: usize = 16 << 10;

/// What all channels of this process have queued for peers that are not reading it.
static BACKLOG_BYTES: AtomicUsize = AtomicUsize::new(0);

pub(super) fn backlog_of_all() -> usize {
    BACKLOG_BYTES.load(Relaxed)
}

/// One channel's part of [`BACKLOG_BYTES`].
#[derive(Default)]
struct Backlog(usize);

impl Backlog {
    fn set(&mut self, bytes: usize) {
        BACKLOG_BYTES.fetch_add(bytes.wrapping_sub(self.0), Relaxed);
        self.0 = bytes;
    }
}

impl Drop for Backlog {
    fn drop(&mut self) {
        self.set(0);
    }
}

type ReadHalf = Box<dyn AsyncRead + Send + Sync + Unpin>;
type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;

/// Turns a stream into a channel. Must be called inside the runtime.
pub fn channel<Out, In>(stream: Stream) -> (Sender<Out>, Receiver<In>) {
    let (reader, writer): (ReadHalf, WriteHalf) = match stream {
        Either::Left(plain) => {
            let (reader, writer) = plain.into_split();
            (Box::new(reader), Box::new(writer))
        }
        encrypted => {
            let (reader, writer) = tokio::io::split(encrypted);
            (Box::new(reader), Box::new(writer))
        }
    };
    let shared = Arc::new(Shared {
        outbox: Mutex::new(Outbox {
            writer,
            queue: BytesMut::new(),
            is_stalled: false,
            backlog: Backlog::default(),
        }),
        stalled: Notify::new(),
        progressed: Notify::new(),
        closed: CancellationToken::new(),
    });
    let abandoned = CancellationToken::new();
    tokio::spawn(Arc::clone(&shared).flush_when_stalled(abandoned.clone()));
    let closed = shared.closed.clone();
    let sender = Sender { shared, _last: Arc::new(abandoned.drop_guard()), message: PhantomData };
    let buffer = BytesMut::new();
    (sender, Receiver { reader, buffer, closed, takes_compressed: false, message: PhantomData })
}

struct Outbox {
    writer: WriteHalf,
    queue: BytesMut,
    /// While set, only the flushing task touches `writer`, so its waker stays registered.
    is_stalled: bool,
    backlog: Backlog,
}

impl Outbox {
    fn count_backlog(&mut self) {
        if self.backlog.0 != self.queue.len() {
            self.backlog.set(self.queue.len());
        }
    }

    fn poll_drain(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.queue.is_empty() {
            match ready!(Pin::new(&mut self.writer).poll_write(context, &self.queue))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.queue.advance(written),
            }
        }
        release_if_large(&mut self.queue);
        ready!(Pin::new(&mut self.writer).poll_flush(context))?;
        self.is_stalled = false;
        Poll::Ready(Ok(()))
    }
}

fn encode_apart(message: &impl Serialize) -> Result<BytesMut> {
    let length = postcard::experimental::serialized_size(message).unwrap_or_default();
    let mut encoded = BytesMut::with_capacity(HEADER_BYTES + length.min(MESSAGE_BYTES_MAX));
    frame::encode(message, &mut encoded).map(|()| encoded)
}

fn release_if_large(empty: &mut BytesMut) {
    if empty.try_reclaim(IDLE_BUFFER_BYTES_MAX) {
        *empty = BytesMut::new();
    }
}

struct Shared {
    outbox: Mutex<Outbox>,
    stalled: Notify,
    progressed: Notify,
    closed: CancellationToken,
}

impl Shared {
    async fn flush_when_stalled(self: Arc<Self>, abandoned: CancellationToken) {
        let flush = async {
            loop {
                let is_last =
                    abandoned.run_until_cancelled(self.stalled.notified()).await.is_none();
                let drained = poll_fn(|context| {
                    let mut outbox = self.outbox.lock();
                    let progress = outbox.poll_drain(context);
                    outbox.count_backlog();
                    drop(outbox);
                    self.progressed.notify_waiters();
                    progress
                });
                match drained.await {
                    Err(_) => return self.closed.cancel(),
                    Ok(()) if is_last => return,
                    Ok(()) => {}
                }
            }
        };
        self.closed.run_until_cancelled(flush).await;
        let mut outbox = self.outbox.lock();
        outbox.queue = BytesMut::new();
        outbox.count_backlog();
        outbox.writer = Box::new(tokio::io::sink());
    }
}

/// The sending end of a channel. Dropping the last clone closes it after what is queued.
pub struct Sender<T> {
    shared: Arc<Shared>,
    _last: Arc<DropGuard>,
    message: PhantomData<fn(T)>,
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), _last: self._last.clone(), message: PhantomData }
    }
}

impl<T: Serialize> Sender<T> {
    /// Sends without blocking, from any thread. Success does not mean that the peer received it.
    pub fn send(&self, message: &T) -> Result<()> {
        self.send_any(message)
    }

    /// Like [`Self::send`], to a peer whose receiver [takes that](Receiver::take_compressed).
    pub fn send_compressed(&self, message: &T) -> Result<()> {
        let mut encoded = encode_apart(message)?;
        frame::compress(&mut encoded);
        self.send_encoded(encoded)
    }
}

impl<T> Sender<T> {
    pub(super) fn send_any(&self, message: &impl Serialize) -> Result<()> {
        self.enqueue(|queue| frame::encode(message, queue))
    }

    /// For one of many threads that send at once: it encodes before it takes its turn.
    pub(super) fn send_beside_others(&self, message: &impl Serialize) -> Result<()> {
        self.send_encoded(encode_apart(message)?)
    }

    fn send_encoded(&self, encoded: BytesMut) -> Result<()> {
        self.enqueue(|queue| {
            queue.unsplit(encoded);
            Ok(())
        })
    }

    fn enqueue(&self, add: impl FnOnce(&mut BytesMut) -> Result<()>) -> Result<()> {
        let mut outbox = self.shared.outbox.lock();
        if self.is_closed() {
            return Err(connection_failed("it is closed"));
        }
        if outbox.queue.len() > QUEUE_BYTES_MAX {
            return Err(self.fail("the peer is not reading"));
        }
        add(&mut outbox.queue)?;
        if !outbox.is_stalled {
            match outbox.poll_drain(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(result) => result.map_err(|error| self.fail(error))?,
                Poll::Pending => {
                    outbox.is_stalled = true;
                    self.shared.stalled.notify_one();
                }
            }
        }
        outbox.count_backlog();
        Ok(())
    }

    fn fail(&self, reason: impl std::fmt::Display) -> Error {
        self.close();
        connection_failed(reason)
    }

    /// Bytes that the socket has not taken yet.
    pub fn queued_bytes(&self) -> usize {
        self.shared.outbox.lock().queue.len()
    }

    /// Waits until at most `bytes` are queued, or the channel is closed.
    pub async fn queue_below(&self, bytes: usize) {
        loop {
            let progressed = self.shared.progressed.notified();
            if self.queued_bytes() <= bytes
                || self.shared.closed.run_until_cancelled(progressed).await.is_none()
            {
                return;
            }
        }
    }

    /// Closes both directions now, dropping what is queued.
    pub fn close(&self) {
        self.shared.closed.cancel();
    }

    pub fn is_closed(&self) -> bool {
        self.shared.closed.is_cancelled()
    }
}

/// The receiving end of a channel. Its first error closes both directions.
pub struct Receiver<T> {
    reader: ReadHalf,
    buffer: BytesMut,
    closed: CancellationToken,
    takes_compressed: bool,
    message: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    /// The next message. Cancelling the wait loses nothing.
    pub async fn receive(&mut self) -> Result<T> {
        let body = self.receive_encoded().await?;
        frame::decode(&body).inspect_err(|_| self.closed.cancel())
    }
}

impl<T> Receiver<T> {
    pub(super) async fn receive_encoded(&mut self) -> Result<Bytes> {
        self.read_frame().await.inspect_err(|_| self.closed.cancel())
    }

    /// From now on a compressed message is opened, and not taken for one that is too large.
    pub fn take_compressed(&mut self) {
        self.takes_compressed = true;
    }

    /// Whether more has already arrived.
    pub fn has_buffered(&self) -> bool {
        !self.buffer.is_empty()
    }

    async fn read_frame(&mut self) -> Result<Bytes> {
        loop {
            let mut missing = 0;
            if let Some(header) = self.buffer.first_chunk() {
                let header = match self.takes_compressed {
                    true => Header::parse_either(*header)?,
                    false => Header::parse(*header, MESSAGE_BYTES_MAX)?,
                };
                missing = (HEADER_BYTES + header.length).saturating_sub(self.buffer.len());
                if missing == 0 {
                    self.buffer.advance(HEADER_BYTES);
                    let body = self.buffer.split_to(header.length).freeze();
                    return header.open(body);
                }
            } else if self.buffer.is_empty() {
                release_if_large(&mut self.buffer);
            }
            self.buffer.reserve(missing.max(READ_BYTES_MIN));
            match self.closed.run_until_cancelled(self.reader.read_buf(&mut self.buffer)).await {
                None | Some(Ok(0)) => return Err(connection_failed("it was closed")),
                Some(result) => result.map_err(connection_failed)?,
            };
        }
    }
}

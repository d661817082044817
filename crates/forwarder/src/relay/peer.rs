//! One end of a relay, which is polled for reading and for writing by the same task.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::poll_read_buf;

const READ_BYTES: usize = 32 << 10;

pub struct Peer<S> {
    pub stream: S,
    /// Until the end of its bytes.
    pub is_talking: bool,
    sending: Sending,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sending {
    Flushed,
    /// TLS may still have some of what was written.
    Unflushed,
    Closing,
    Over,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Peer<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, is_talking: true, sending: Sending::Flushed }
    }

    pub fn is_listening(&self) -> bool {
        self.sending != Sending::Over
    }

    /// The peer will see the end of its input. All must have been written.
    pub fn close_after_sending(&mut self) {
        if self.is_listening() {
            self.sending = Sending::Closing;
        }
    }

    pub fn stop_sending(&mut self) {
        self.sending = Sending::Over;
    }

    /// How many of `bytes` were taken. With none, it finishes earlier work and stays pending.
    pub fn poll_send(&mut self, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let stream = Pin::new(&mut self.stream);
        self.sending = match self.sending {
            Sending::Flushed | Sending::Unflushed if !bytes.is_empty() => {
                self.sending = Sending::Unflushed;
                return stream.poll_write(context, bytes);
            }
            Sending::Unflushed => ready!(stream.poll_flush(context)).map(|()| Sending::Flushed)?,
            Sending::Closing => ready!(stream.poll_shutdown(context)).map(|()| Sending::Over)?,
            unchanged => unchanged,
        };
        Poll::Pending
    }

    /// How many bytes were appended. That is zero once, at the end, whether that was orderly or not.
    pub fn poll_read(&mut self, context: &mut Context, buffer: &mut BytesMut) -> Poll<usize> {
        if !self.is_talking {
            return Poll::Pending;
        }
        buffer.reserve(READ_BYTES);
        let read = ready!(poll_read_buf(Pin::new(&mut self.stream), context, buffer)).unwrap_or(0);
        self.is_talking = read > 0;
        Poll::Ready(read)
    }
}

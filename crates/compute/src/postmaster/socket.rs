//! The host's end of a socket that keeps the bounds of messages.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, socketpair};
use silt_preload_protocol::descriptors;
use tokio::io::Interest;
use tokio::net::UnixStream;

/// Tokio has no type for `SOCK_SEQPACKET`, and its stream only tells when the socket is ready.
pub struct MessageSocket(UnixStream);

impl MessageSocket {
    /// Also returns the end for Postgres, which blocks.
    pub fn pair() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        rustix::io::ioctl_fionbio(&ours, true)?;
        Ok((Self(UnixStream::from_std(ours.into())?), theirs))
    }

    pub async fn send(&self, bytes: &[u8], enclosed: &[BorrowedFd<'_>]) -> io::Result<()> {
        let send = || descriptors::send(&self.0, bytes, enclosed);
        self.0.async_io(Interest::WRITABLE, send).await.map(drop)
    }

    /// Waits until a message is there, or Postgres has gone, and returns whether there is one.
    pub async fn has_message(&self) -> bool {
        let peek = || Ok(rustix::net::recv(&self.0, &mut [0], RecvFlags::PEEK)?);
        self.0.async_io(Interest::READABLE, peek).await.is_ok_and(|(_, length)| length > 0)
    }

    /// A longer message than `buffer` is cut short. Fails once Postgres has gone.
    pub async fn receive<'a>(&self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let receive = || Ok(rustix::io::read(&self.0, &mut *buffer)?);
        match self.0.async_io(Interest::READABLE, receive).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            length => Ok(&buffer[..length]),
        }
    }
}

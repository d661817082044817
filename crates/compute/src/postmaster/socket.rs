//! The host's end of a socket that keeps the bounds of messages.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::net::sockopt::set_socket_send_buffer_size;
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

    /// Like [`Self::pair`], for messages of up to `message_bytes` that carry descriptors.
    ///
    /// Those that Postgres leaves unread count against a limit for the host's whole user, at which no
    /// compute could be handed a session. So a sender waits as early as the kernel can make it.
    pub fn pair_for_descriptors(message_bytes: usize) -> io::Result<(Self, OwnedFd)> {
        const OVERHEAD_BYTES: usize = 32;
        let (ours, theirs) = Self::pair()?;
        // The kernel doubles it.
        set_socket_send_buffer_size(&ours.0, (message_bytes + OVERHEAD_BYTES).div_ceil(2))?;
        Ok((ours, theirs))
    }

    pub async fn send(&self, bytes: &[u8], enclosed: &[BorrowedFd<'_>]) -> io::Result<()> {
        let send = || descriptors::send(&self.0, bytes, enclosed);
        self.0.async_io(Interest::WRITABLE, send).await.map(drop)
    }

    /// Waits until a message is there, or Postgres has gone, and says whether one is.
    pub async fn readable(&self) -> io::Result<bool> {
        let peek = || Ok(rustix::net::recv(&self.0, &mut [0], RecvFlags::PEEK)?);
        self.0.async_io(Interest::READABLE, peek).await.map(|(length, _)| length > 0)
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

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    #[tokio::test]
    async fn a_postgres_that_reads_nothing_keeps_few_descriptors_in_flight() {
        const MESSAGE_BYTES: usize = 12 << 10;
        let file = std::fs::File::open("/dev/null").unwrap();
        let (ours, theirs) = MessageSocket::pair_for_descriptors(MESSAGE_BYTES).unwrap();
        ours.send(&[0; MESSAGE_BYTES], &[file.as_fd()]).await.unwrap();
        descriptors::receive(&theirs, &mut [0]).unwrap();
        let sent = (0..100).map_while(|_| descriptors::send(&ours.0, &[0], &[file.as_fd()]).ok());
        let count = sent.count();
        assert!((1..=24).contains(&count), "{count}");
    }
}

//! Passes a connection to another process on the same machine.
//!
//! The taker opens an [`Inbox`] and tells the giver its [`Ticket`] over their own connection. Any
//! local user can see the inbox's name, so the ticket also holds a secret.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;

const SECRET_BYTES: usize = 16;
const STATE_BYTES_MAX: usize = 256;

/// Lets its holder put one connection in an [`Inbox`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ticket {
    name: [u8; SECRET_BYTES],
    secret: [u8; SECRET_BYTES],
}

impl Ticket {
    fn address(&self) -> io::Result<SocketAddr> {
        SocketAddr::from_abstract_name(format!("silt-{:032x}", u128::from_be_bytes(self.name)))
    }

    /// Fails unless the inbox is on this machine.
    pub fn connect(&self) -> io::Result<Courier> {
        let socket = UnixDatagram::unbound()?;
        socket.connect_addr(&self.address()?)?;
        Ok(Courier { socket, secret: self.secret })
    }
}

/// A way to an [`Inbox`] that has been found.
pub struct Courier {
    socket: UnixDatagram,
    secret: [u8; SECRET_BYTES],
}

impl Courier {
    /// Sends `socket`, with the `state` that the taker needs to go on with it. After a success the
    /// caller must neither read nor write its own copy, and after a failure nothing has been sent.
    pub fn hand_over(self, socket: &impl AsFd, state: &[u8]) -> io::Result<()> {
        assert!(state.len() <= STATE_BYTES_MAX);
        let (sockets, parts) = ([socket.as_fd()], [&self.secret, state].map(IoSlice::new));
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut enclosed = SendAncillaryBuffer::new(&mut space);
        enclosed.push(SendAncillaryMessage::ScmRights(&sockets));
        Ok(sendmsg(&self.socket, &parts, &mut enclosed, SendFlags::DONTWAIT).map(drop)?)
    }
}

pub struct Inbox {
    socket: tokio::net::UnixDatagram,
    ticket: Ticket,
}

impl Inbox {
    pub fn open() -> io::Result<Self> {
        let mut ticket = Ticket { name: [0; SECRET_BYTES], secret: [0; SECRET_BYTES] };
        for field in [&mut ticket.name, &mut ticket.secret] {
            aws_lc_rs::rand::fill(field).map_err(io::Error::other)?;
        }
        let socket = UnixDatagram::bind_addr(&ticket.address()?)?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket: tokio::net::UnixDatagram::from_std(socket)?, ticket })
    }

    pub fn ticket(&self) -> Ticket {
        self.ticket
    }

    /// Waits for the ticket's holder, and returns its socket and state.
    pub async fn receive(self) -> io::Result<(OwnedFd, Vec<u8>)> {
        loop {
            let (socket, message) =
                self.socket.async_io(Interest::READABLE, || self.take_message()).await?;
            if let Some((secret, state)) = message.split_at_checked(SECRET_BYTES)
                && verify_slices_are_equal(secret, &self.ticket.secret).is_ok()
            {
                // The kernel drops a descriptor for which this process has no room.
                let socket = socket.ok_or_else(|| io::Error::other("no connection came"))?;
                return Ok((socket, state.to_vec()));
            }
        }
    }

    fn take_message(&self) -> io::Result<(Option<OwnedFd>, Vec<u8>)> {
        let mut message = vec![0; SECRET_BYTES + STATE_BYTES_MAX];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut enclosed = RecvAncillaryBuffer::new(&mut space);
        let parts = &mut [IoSliceMut::new(&mut message)];
        let received = recvmsg(&self.socket, parts, &mut enclosed, RecvFlags::CMSG_CLOEXEC)?;
        message.truncate(received.bytes);
        let socket = enclosed.drain().find_map(|enclosure| match enclosure {
            RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
            _ => None,
        });
        Ok((socket, message))
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn only_the_holder_of_the_secret_is_heard() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = async || TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (inbox, genuine) = (Inbox::open().unwrap(), connect().await);

        let guess = Ticket { secret: [0; SECRET_BYTES], ..inbox.ticket() };
        guess.connect().unwrap().hand_over(&connect().await, b"false").unwrap();
        UnixDatagram::unbound().unwrap().send_to_addr(b"", &guess.address().unwrap()).unwrap();
        inbox.ticket().connect().unwrap().hand_over(&genuine, b"state").unwrap();

        let (socket, state) = inbox.receive().await.unwrap();
        assert_eq!(state, b"state");
        let socket = std::net::TcpStream::from(socket);
        assert_eq!(socket.local_addr().unwrap(), genuine.local_addr().unwrap());
        assert!(guess.connect().is_err());
    }
}

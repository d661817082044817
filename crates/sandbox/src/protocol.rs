//! What the host and a launcher say to each other, over two `SOCK_SEQPACKET` sockets.
//!
//! On the *setup* socket, the launcher's standard input:
//! 1. The host sends a [`Plan`], with the descriptors to inherit, and last the provided file.
//! 2. The main process sends `Ok`, with its pidfd and working directory. The kernel adds its pid.
//! 3. The host fills the directory and sends `()`.
//! 4. The socket closes when `execve` succeeds. An `Err` takes the place of 2 or 4 on failure.
//!
//! On the *lifeline*, the launcher's standard output, init sends its own pidfd, and at the end the
//! main process's wait status. The sandbox is killed when the host shuts the lifeline down, or dies.

use std::ffi::CString;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::path::PathBuf;

use rustix::net::{
    self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use rustix::process::Pid;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cgroup::Groups;
use crate::protection::{Isolation, Limits, User};

/// The launcher's first argument.
pub const SUBCOMMAND: &str = "sandbox-launcher";
/// Where a sandbox with namespaces has its copy of the file that the host provides.
pub const PROVIDED_PATH: &str = "/provided/file";
/// Any other sandbox inherits that file as this descriptor, which lies above all the others.
pub const PROVIDED_DESCRIPTOR: RawFd = FIRST_INHERITED + DESCRIPTORS_MAX as RawFd;
pub const FIRST_INHERITED: RawFd = 3;
pub const DESCRIPTORS_MAX: usize = 64;
const MESSAGE_BYTES_MAX: usize = 128 << 10;

/// All that a launcher needs to know.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub isolation: Isolation,
    pub user: User,
    pub limits: Limits,
    pub groups: Groups,
    /// The working directory, or with namespaces an empty one to mount the new root on.
    pub directory: PathBuf,
    pub read_only: Vec<PathBuf>,
    pub shared: Option<PathBuf>,
    /// Begins with the program's absolute path.
    pub arguments: Vec<CString>,
    pub environment: Vec<CString>,
}

/// How the setup went.
pub type Report = Result<(), String>;

pub struct Message<T> {
    pub body: T,
    pub descriptors: Vec<OwnedFd>,
    /// In the receiver's PID namespace, if its socket has `SO_PASSCRED`.
    pub sender: Option<Pid>,
}

pub fn socket_pair() -> io::Result<(OwnedFd, OwnedFd)> {
    let (family, kind) = (net::AddressFamily::UNIX, net::SocketType::SEQPACKET);
    Ok(net::socketpair(family, kind, net::SocketFlags::CLOEXEC, None)?)
}

/// Never blocks, since each side sends one message and then waits for the other.
pub fn send(socket: impl AsFd, body: &impl Serialize, passed: &[BorrowedFd]) -> io::Result<()> {
    // The leading byte tells an empty body from the end of the stream.
    let bytes = postcard::to_stdvec(&(0u8, body)).map_err(io::Error::other)?;
    if bytes.len() > MESSAGE_BYTES_MAX || passed.len() > DESCRIPTORS_MAX {
        return Err(io::ErrorKind::ArgumentListTooLong.into());
    }
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(passed.is_empty() || control.push(SendAncillaryMessage::ScmRights(passed)));
    net::sendmsg(socket, &[IoSlice::new(&bytes)], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

/// Returns `None` once the other end is closed.
pub fn receive<T: DeserializeOwned>(socket: impl AsFd) -> io::Result<Option<Message<T>>> {
    let mut bytes = vec![0; MESSAGE_BYTES_MAX];
    let mut space =
        [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX), ScmCredentials(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let buffers = &mut [IoSliceMut::new(&mut bytes)];
    let length = net::recvmsg(socket, buffers, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
    let Some((_, body)) = bytes[..length].split_first() else { return Ok(None) };
    let body = postcard::from_bytes(body).map_err(io::Error::other)?;
    let mut message = Message { body, descriptors: Vec::new(), sender: None };
    for part in control.drain() {
        match part {
            RecvAncillaryMessage::ScmRights(passed) => message.descriptors.extend(passed),
            RecvAncillaryMessage::ScmCredentials(sender) => message.sender = Some(sender.pid),
            _ => {}
        }
    }
    Ok(Some(message))
}

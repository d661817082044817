//! Notices that the machine at the other end of a relayed session is gone.
//!
//! Keepalive probes only an idle connection, and the kernel retransmits for about 15 minutes, during
//! which the session's backend would keep its locks. `TCP_USER_TIMEOUT` would also end a session
//! whose client is only slow to read. Such a peer still answers, so this looks for that.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use super::Stream;
use super::handshake::SILENCE_MAX;
use super::lanes::socket_of;

const CHECKS: u32 = 5;

/// The future ends once the peer has answered no retransmission for 10 s.
/// It keeps the socket open, so drop it with the stream.
pub fn until_peer_vanishes(stream: &Stream) -> io::Result<impl Future<Output = ()> + use<>> {
    Ok(watch(socket_of(stream).as_fd().try_clone_to_owned()?, SILENCE_MAX))
}

async fn watch(socket: OwnedFd, limit: Duration) {
    let (interval, mut failed_checks) = (limit / CHECKS, 0);
    while failed_checks < CHECKS {
        tokio::time::sleep(interval).await;
        let is_unanswered = tcp_info(socket.as_fd()).is_ok_and(|info| {
            // A peer with a full buffer may drop a segment too, but it answers each retransmission.
            info.tcpi_retransmits > 0 && info.tcpi_last_ack_recv > info.tcpi_last_data_sent
        });
        failed_checks = if is_unanswered { failed_checks + 1 } else { 0 };
    }
}

#[expect(unsafe_code, reason = "no safe wrapper has TCP_INFO")]
pub(crate) fn tcp_info(socket: BorrowedFd) -> io::Result<libc::tcp_info> {
    // SAFETY: the struct holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (fd, mut length) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `info`.
    let status = unsafe {
        libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
    };
    if status == 0 { Ok(info) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use socket2::{SockFilter, SockRef};
    use tokio::time::timeout;

    use super::*;

    const LIMIT: Duration = Duration::from_millis(500);

    fn connect() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (near, listener.accept().unwrap().0)
    }

    #[tokio::test]
    async fn a_peer_that_acknowledges_nothing_has_vanished() {
        let (mut near, far) = connect();
        let drop_every_packet = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&far).attach_filter(&[drop_every_packet]).unwrap();
        near.write_all(b"ready for query").unwrap();
        timeout(Duration::from_secs(60), watch(near.into(), LIMIT)).await.unwrap();
    }

    #[tokio::test]
    async fn a_peer_that_does_not_read_has_not() {
        let (mut near, _far) = connect();
        near.set_nonblocking(true).unwrap();
        while near.write(&[0; 1 << 16]).is_ok() {}
        timeout(6 * LIMIT, watch(near.into(), LIMIT)).await.unwrap_err();
    }
}

//! An asker with a socket and a timer.

use std::future::poll_fn;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use rustix::net::{RecvFlags, SendFlags, recv, sendto};
use silt_base::{Context as _, Error, Lsn, Result};
use silt_consensus::term_port::Asker;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, Sleep, sleep_until};

use super::datagram::{self, Answer, DATAGRAM_BYTES_MAX, Head};
use super::{Cipher, Pace, Pass, Round, Unconfirmed, Verdict};
use crate::transport::lanes::watch_for_input;

/// A flood of datagrams lets the other tasks of the thread run after this many.
const DATAGRAMS_AT_ONCE: usize = 64;

/// Asks the term ports that a [`Pass`] names. [`Asker`] documents the rules.
pub struct TermPorts {
    asker: Asker,
    number: u64,
    pass: Pass,
    /// In the order of the members.
    keys: Vec<Option<Cipher>>,
    socket: AsyncFd<OwnedFd>,
    opened: Instant,
    /// It may be set earlier than the asker needs, since setting it anew costs a system call.
    timer: Pin<Box<Sleep>>,
}

impl TermPorts {
    /// Binds a socket of its own. The runtime of the caller then serves it.
    pub fn open(pass: Pass, pace: Pace) -> Result<Self> {
        let opened = Instant::now();
        Ok(Self {
            asker: Asker::new(pass.subject().clone(), pace),
            number: rand::random(),
            keys: keys_of(&pass),
            socket: bind(own_address(&pass))?,
            pass,
            opened,
            timer: Box::pin(sleep_until(opened)),
        })
    }

    /// Goes on with a new pass of the same compute. Earlier rounds stay valid, and are asked again.
    pub fn renew(&mut self, pass: Pass) -> Result<()> {
        // Another compute's quorum says nothing about this one's replies.
        if pass.compute != self.pass.compute {
            return Err(Error::invalid("the pass is that of another compute"));
        }
        let address = own_address(&pass);
        if address != own_address(&self.pass) {
            self.socket = bind(address)?;
        }
        self.asker.renew(pass.subject().clone(), self.opened.elapsed());
        (self.keys, self.pass) = (keys_of(&pass), pass);
        self.send();
        Ok(())
    }

    /// Returns a round that leaves no earlier than now. It never blocks.
    pub fn ask(&mut self) -> Round {
        let round = self.asker.ask(self.opened.elapsed());
        self.send();
        round
    }

    /// The last round of [`Self::ask`], or a new one if that left more than 100 ms ago.
    pub fn fresh_round(&mut self) -> Round {
        let round = self.asker.fresh_round(self.opened.elapsed());
        self.send();
        round
    }

    /// Whether a round that is asked now would leave at once.
    pub fn has_room(&self) -> bool {
        self.asker.has_room()
    }

    /// What the answers so far prove of a compute that has had WAL up to `wal_end`.
    pub fn verdict(&self, round: Round, wal_end: Lsn) -> Verdict {
        self.asker.verdict(round, wal_end)
    }

    /// Whether the ports have stopped answering, so that new rounds are unconfirmed at once.
    pub fn is_silent(&self) -> bool {
        self.asker.failure() == Some(Unconfirmed::Silent)
    }

    /// Reads answers, and repeats or gives up late rounds. Returns when a verdict may have changed.
    /// It is cancel-safe, and rounds make no progress without it.
    pub async fn changed(&mut self) {
        poll_fn(|context| self.poll_changed(context)).await;
        self.send();
    }

    /// Waits until `round` is no longer pending. It is cancel-safe.
    pub async fn confirm(&mut self, round: Round, wal_end: Lsn) -> Result<(), Unconfirmed> {
        loop {
            match self.verdict(round, wal_end) {
                Verdict::Confirmed => return Ok(()),
                Verdict::Unconfirmed(reason) => return Err(reason),
                Verdict::Pending => self.changed().await,
            }
        }
    }

    fn poll_changed(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.poll_answers(context) {
            return Poll::Ready(());
        }
        while let Some(wake_at) = self.asker.wake_at().map(|at| self.opened + at) {
            if self.timer.is_elapsed() && wake_at <= Instant::now() {
                self.asker.tick(self.opened.elapsed());
                return Poll::Ready(());
            }
            if self.timer.is_elapsed() || wake_at < self.timer.deadline() {
                self.timer.as_mut().reset(wake_at);
            }
            if self.timer.as_mut().poll(context).is_pending() {
                break;
            }
        }
        Poll::Pending
    }

    /// Returns whether any datagram has come.
    fn poll_answers(&mut self, context: &mut Context<'_>) -> bool {
        let (mut buffer, mut count) = ([0; DATAGRAM_BYTES_MAX], 0);
        while count < DATAGRAMS_AT_ONCE
            && let Poll::Ready(Ok(mut ready)) = self.socket.poll_read_ready(context)
        {
            let read = |socket: &AsyncFd<_>| Ok(recv(socket, &mut buffer, RecvFlags::empty())?.0);
            if let Ok(received) = ready.try_io(read) {
                count += 1;
                self.receive(&buffer[..received.unwrap_or(0)]);
            }
        }
        count > 0
    }

    fn receive(&mut self, bytes: &[u8]) {
        let answer = datagram::read_answer(bytes, |place| self.keys.get(place)?.as_ref());
        if let Some(Answer { head, agreement }) = answer.filter(|it| it.head.asker == self.number) {
            let member = self.pass.subject().membership.members[head.place];
            self.asker.receive(member, head.round, agreement, self.opened.elapsed());
        }
    }

    fn send(&mut self) {
        let members = &self.pass.subject.membership.members;
        for (member, round) in self.asker.take_questions() {
            if let Some(place) = members.iter().position(|&listed| listed == member)
                && let (Some(Some(port)), Some(Some(key))) =
                    (self.pass.ports.get(place), self.keys.get(place))
            {
                let head = Head { asker: self.number, round, place };
                let question = datagram::question(port, key, members, head);
                // One that cannot be sent is as good as lost.
                let _ = sendto(&self.socket, &question, SendFlags::empty(), &port.address);
            }
        }
    }
}

fn keys_of(pass: &Pass) -> Vec<Option<Cipher>> {
    let ports = pass.ports.iter().take(pass.subject().membership.members.len());
    ports.map(|port| Some(port.as_ref()?.key.cipher())).collect()
}

/// Stays on loopback if all the ports are there. A socket on `::` reaches IPv4 too.
fn own_address(pass: &Pass) -> IpAddr {
    let ports = Vec::from_iter(pass.addresses().map(|(_, address)| address.ip()));
    match (ports.iter().all(IpAddr::is_ipv4), ports.iter().all(IpAddr::is_loopback)) {
        (true, true) => Ipv4Addr::LOCALHOST.into(),
        (true, false) => Ipv4Addr::UNSPECIFIED.into(),
        (false, true) => Ipv6Addr::LOCALHOST.into(),
        (false, false) => Ipv6Addr::UNSPECIFIED.into(),
    }
}

fn bind(address: IpAddr) -> Result<AsyncFd<OwnedFd>> {
    let socket = UdpSocket::bind(SocketAddr::new(address, 0)).context("open a UDP socket")?;
    socket.set_nonblocking(true)?;
    Ok(watch_for_input(socket.into())?)
}

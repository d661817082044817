//! Answers datagrams that ask whether a timeline still follows a term.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::net::sockopt::set_socket_reuseport;
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, Shutdown, SocketFlags, SocketType, recvfrom, sendto,
    shutdown, socket_with,
};
use silt_base::scheduling::Slice;
use silt_base::{ComputeId, Context, Result, planted};
use silt_wire::Node;
use silt_wire::term_port::{
    Agreement, DATAGRAM_BYTES_MAX, Grant, Holder, PortKey, Question, Scope,
};

use super::Server;
use crate::metrics::METRICS;
use crate::store::LogId;

const WINDOW: Duration = Duration::from_millis(100);
/// For all of a compute's forwarders together, and as many again for its host.
const QUESTIONS_PER_WINDOW: u32 = 5000;
/// There is one for every two processors. More would only wait for the store's lock.
const THREADS_MAX: usize = 8;

pub struct TermPort {
    /// One for each thread, all with one address. The kernel gives each asker to one of them, so a
    /// flood from one address fills one queue.
    sockets: Vec<UdpSocket>,
    key: PortKey,
    rates: Mutex<Rates>,
}

impl TermPort {
    /// Takes the number of the node's TCP port. If another socket has that for UDP, as a client's
    /// may by chance, any other will do, since each grant names it.
    pub fn bind(node: &Node) -> Result<Self> {
        let address = node.bound_address();
        let first = UdpSocket::bind(address).or_else(|error| {
            tracing::warn!(%error, "cannot listen for UDP on {address}, so the term port is another");
            UdpSocket::bind(SocketAddr::new(address.ip(), 0))
        });
        let threads = (available_parallelism()?.get() / 2).clamp(1, THREADS_MAX);
        let sockets = first.and_then(|first| share_port(first, threads));
        Ok(Self {
            sockets: sockets.context(format_args!("listen for UDP on {address}"))?,
            key: PortKey::new(node.secrets(), node.name()),
            rates: Rates::new(Instant::now()).into(),
        })
    }

    pub fn grant(&self) -> Result<Grant> {
        Ok(self.key.grant(self.sockets[0].local_addr()?))
    }
}

/// `first` was bound without `SO_REUSEPORT`, so it has joined no other program's sockets.
fn share_port(first: UdpSocket, count: usize) -> io::Result<Vec<UdpSocket>> {
    let address = first.local_addr()?;
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    set_socket_reuseport(&first, true)?;
    let another = |_| {
        let socket = socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
        set_socket_reuseport(&socket, true)?;
        rustix::net::bind(&socket, &address)?;
        Ok(socket.into())
    };
    std::iter::once(Ok(first)).chain((1..count).map(another)).collect()
}

impl Server {
    /// Answers on threads of its own, which sleep in `recvfrom`, until the node stops.
    pub fn open_term_port(self: &Arc<Self>) -> Result<()> {
        let server = self.clone();
        tokio::spawn(async move {
            server.node.stopping().cancelled().await;
            for socket in &server.term_port.sockets {
                // Linux wakes the reader, although it reports that the socket is not connected.
                let _ = shutdown(socket, Shutdown::Read);
            }
        });
        for index in 0..self.term_port.sockets.len() {
            let (server, running) = (self.clone(), self.tasks.token());
            std::thread::Builder::new().name("term-port".into()).spawn(move || {
                Slice::Short.give_to(None);
                server.answer_questions(&server.term_port.sockets[index]);
                drop((server, running));
            })?;
        }
        Ok(())
    }

    fn answer_questions(&self, socket: &UdpSocket) {
        let (TermPort { key, rates, .. }, mut buffer) = (&self.term_port, [0; DATAGRAM_BYTES_MAX]);
        while !self.node.stopping().is_cancelled() {
            let received = recvfrom(socket, &mut buffer, RecvFlags::empty());
            let Ok((length, _, Some(sender))) = received else { continue };
            let Some(question) = key.read(&buffer[..length]) else {
                METRICS.term_questions_invalid.inc();
                continue;
            };
            let now = Instant::now();
            if !rates.lock().admit(&question.scope, now) {
                METRICS.term_questions_limited.inc();
                continue;
            }
            let agreement = self.agreement(&question, now);
            METRICS.term_questions.inc();
            METRICS.term_questions_refused.inc_by(agreement.is_none().into());
            let is_lost = planted::is_on("term-port-is-silent");
            if let Some(answer) = question.answer(agreement).filter(|_| !is_lost) {
                let _ = sendto(socket, &answer, SendFlags::DONTWAIT, &sender);
            }
        }
    }

    /// An asker shows no marks, so only a disk that the catalog has confirmed may agree.
    fn agreement(&self, question: &Question, now: Instant) -> Option<Agreement> {
        let engine = self.confirmed.borrow().clone().filter(|it| !it.halted.is_cancelled())?;
        let Scope { tenant, timeline, ref subject, .. } = question.scope;
        let (store, id) = (&engine.store, LogId { tenant, timeline });
        let status = engine.check(store.status_in_memory(id, &subject.membership, now)).ok()??;
        subject.answer(store.member(), status).filter(|_| store.member() == question.member)
    }
}

/// Counts the questions of the present window, so it holds no more than arrive in one.
struct Rates {
    since: Instant,
    counts: HashMap<(ComputeId, Holder), u32>,
}

impl Rates {
    fn new(now: Instant) -> Self {
        Self { since: now, counts: HashMap::new() }
    }

    fn admit(&mut self, scope: &Scope, now: Instant) -> bool {
        if now >= self.since + WINDOW {
            *self = Self::new(now);
        }
        let count = self.counts.entry((scope.compute, scope.holder)).or_default();
        *count += 1;
        *count <= QUESTIONS_PER_WINDOW
    }
}

#[cfg(test)]
mod tests {
    use silt_base::{Membership, TenantId, Term, TimelineId};
    use silt_wire::term_port::Subject;

    use super::*;

    #[test]
    fn each_thread_s_socket_gets_some_askers_and_none_gets_a_datagram_twice() {
        let sockets = share_port(UdpSocket::bind("127.0.0.1:0").unwrap(), 3).unwrap();
        let askers = [(); 100].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        for asker in &askers {
            asker.send_to(b"?", sockets[0].local_addr().unwrap()).unwrap();
        }
        let received = |socket: &UdpSocket| {
            socket.set_read_timeout(Some(WINDOW)).unwrap();
            std::iter::from_fn(|| socket.recv(&mut [0]).ok()).count()
        };
        let counts = Vec::from_iter(sockets.iter().map(received));
        assert!(counts.iter().sum::<usize>() == 100 && !counts.contains(&0), "{counts:?}");
    }

    #[test]
    fn the_sessions_of_one_compute_use_up_neither_its_host_s_rate_nor_another_compute_s() {
        let scope = |compute, holder| Scope {
            compute: ComputeId(compute),
            tenant: TenantId(0),
            timeline: TimelineId(0),
            subject: Subject { term: Term(1), membership: Membership::UNKNOWN.into() },
            holder,
        };
        let now = Instant::now();
        let mut rates = Rates::new(now);
        let admitted = (0..9000).filter(|_| rates.admit(&scope(1, Holder::Session), now));
        assert_eq!(admitted.count(), 5000);
        assert!(rates.admit(&scope(1, Holder::Host), now));
        assert!(rates.admit(&scope(2, Holder::Session), now));
        assert!(rates.admit(&scope(1, Holder::Session), now + WINDOW));
    }
}

//! Answers datagrams that ask whether a timeline still follows a term.

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::net::{RecvFlags, SendFlags, Shutdown, recvfrom, sendto, shutdown};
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
/// For all of a compute's forwarders together, and as many again for its host. It is about a third
/// of what the port's thread can answer.
const QUESTIONS_PER_WINDOW: u32 = 5000;

pub struct TermPort {
    socket: UdpSocket,
    key: PortKey,
}

impl TermPort {
    /// Takes the number of the node's TCP port. If another socket has that for UDP, as a client's
    /// may by chance, any other will do, since each grant names it.
    pub fn bind(node: &Node) -> Result<Self> {
        let address = node.bound_address();
        let socket = UdpSocket::bind(address).or_else(|error| {
            tracing::warn!(%error, "cannot listen for UDP on {address}, so the term port is another");
            UdpSocket::bind(SocketAddr::new(address.ip(), 0))
        });
        let socket = socket.context(format_args!("listen for UDP on {address}"))?;
        Ok(Self { socket, key: PortKey::new(node.secrets(), node.name()) })
    }

    pub fn grant(&self) -> Result<Grant> {
        Ok(self.key.grant(self.socket.local_addr()?))
    }
}

impl Server {
    /// Answers on a thread of its own, which sleeps in `recvfrom`, until the node stops.
    pub fn open_term_port(self: &Arc<Self>) -> Result<()> {
        let (server, running) = (self.clone(), self.tasks.token());
        std::thread::Builder::new().name("term-port".into()).spawn(move || {
            Slice::Short.give_to(None);
            server.answer_questions();
            drop((server, running));
        })?;
        let server = self.clone();
        tokio::spawn(async move {
            server.node.stopping().cancelled().await;
            // Linux wakes the reader, although it reports that the socket is not connected.
            let _ = shutdown(&server.term_port.socket, Shutdown::Read);
        });
        Ok(())
    }

    fn answer_questions(&self) {
        let TermPort { socket, key } = &self.term_port;
        let (mut buffer, mut rates) = ([0; DATAGRAM_BYTES_MAX], Rates::new(Instant::now()));
        while !self.node.stopping().is_cancelled() {
            let received = recvfrom(socket, &mut buffer, RecvFlags::empty());
            let Ok((length, _, Some(sender))) = received else { continue };
            let Some(question) = key.read(&buffer[..length]) else {
                METRICS.term_questions_invalid.inc();
                continue;
            };
            // As behind a firewall that only the cluster's own nodes may pass.
            if question.scope.holder != Holder::Host && planted::is_on("forwarders-are-shut-out") {
                continue;
            }
            let now = Instant::now();
            if !rates.admit(&question.scope, now) {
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

//! Confirms the backends' tickets by datagrams to the acceptors' term ports.
//!
//! A backend rings a doorbell, which wakes one of the host's lanes and not its runtime. Whatever the
//! ports do not confirm promptly goes to the writer's own round, which alone can end the compute.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use silt_base::{Context, Result};
use silt_log_client::Writer;
use silt_preload_protocol::Ticket;
use silt_wire::term_port::{Holder, Pace, Round, Subject, TermPorts, Verdict};
use silt_wire::transport::lanes::{Lanes, watch_for_input};

use super::Wal;
use crate::metrics::METRICS;

impl Wal {
    /// Runs the rounds that backends ask for. If one fails, the compute ends.
    pub async fn confirm_for_sessions(self: Arc<Self>, doorbell: OwnedFd, lanes: Arc<Lanes>) {
        let wal = self.clone();
        let both = async move {
            let by_writer = wal.rounds.run(|| {
                METRICS.writer_rounds.inc();
                wal.confirm()
            });
            tokio::try_join!(PortRounds::new(&wal).run(doorbell), by_writer).map(drop)
        };
        let _ = self.end_on_failure(lanes.run(both).await);
    }
}

struct PortRounds<'a> {
    wal: &'a Wal,
    /// Opened by the first round. With what its pass names, and the grants that it was made of.
    ports: Option<(TermPorts, Subject, u64)>,
    /// The rounds under way, each with the last ticket that was taken before it was asked.
    pending: VecDeque<(Round, Ticket)>,
    last_seen: Ticket,
}

impl<'a> PortRounds<'a> {
    fn new(wal: &'a Wal) -> Self {
        Self { wal, ports: None, pending: VecDeque::new(), last_seen: Ticket::default() }
    }

    async fn run(mut self, doorbell: OwnedFd) -> Result<()> {
        // Each ring is a new edge, so the doorbell need never be read.
        let doorbell = watch_for_input(doorbell).context("watch a doorbell")?;
        loop {
            self.settle()?;
            self.ask();
            // While the ports are silent, a round is unconfirmed as soon as it is asked.
            self.settle()?;
            let answers = async {
                match &mut self.ports {
                    Some((ports, ..)) => ports.changed().await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                () = answers => {}
                rung = doorbell.readable() => rung?.clear_ready(),
            }
        }
    }

    /// Confirms the tickets of the rounds that have succeeded, and hands on those of the failed.
    fn settle(&mut self) -> Result<()> {
        let writer = self.wal.writer().filter(|_| !self.pending.is_empty());
        let (Some((ports, ..)), Some(writer)) = (&self.ports, writer) else { return Ok(()) };
        // Read after the answers, so no acceptor is further unless this machine has gone back.
        let wal_end = writer.subject().ok().map(|(_, end)| end);
        let mut confirmed = None;
        while let Some(&(round, ticket)) = self.pending.front() {
            match wal_end.map(|end| ports.verdict(round, end)) {
                Some(Verdict::Pending) => break,
                Some(Verdict::Confirmed) => {
                    METRICS.port_rounds.inc();
                    confirmed = Some(ticket);
                }
                Some(Verdict::Unconfirmed(_)) | None => self.wal.rounds.request(),
            }
            self.pending.pop_front();
        }
        self.wal.termination.check()?;
        confirmed.inspect(|&ticket| self.wal.rounds.confirm(ticket));
        Ok(())
    }

    /// Asks for the tickets that have been taken, unless too many rounds are under way. Backends do
    /// not ring then, since the end of a round brings this thread back here.
    fn ask(&mut self) {
        if !self.has_room() {
            return;
        }
        let tickets = &self.wal.control.term;
        let last = tickets.listen();
        let before = std::mem::replace(&mut self.last_seen, last);
        if last != before {
            self.wal.rounds.note_tickets(last.since(before));
            // Only the writer's own round tells the acceptors of an asynchronous commit.
            let writer = self.wal.writer().filter(|_| !self.wal.has_unsaved_asynchronous_commit());
            match writer.and_then(|writer| self.present_ports(writer)).map(TermPorts::ask) {
                Some(round) => self.pending.push_back((round, last)),
                None => self.wal.rounds.request(),
            }
        }
        if !self.has_room() {
            tickets.stop_listening();
        }
    }

    fn has_room(&self) -> bool {
        self.ports.as_ref().is_none_or(|(ports, ..)| ports.has_room())
    }

    /// The ports, with a pass for the writer's present term and members.
    fn present_ports(&mut self, writer: &Writer) -> Option<&mut TermPorts> {
        let (subject, grants) = (writer.subject().ok()?.0, self.wal.passes.grants.changes());
        if self.ports.as_ref().is_none_or(|it| (&it.1, it.2) != (&subject, grants)) {
            let pass = self.wal.pass_for(Holder::Host)?;
            match &mut self.ports {
                Some(open) => {
                    open.0.renew(pass).ok()?;
                    (open.1, open.2) = (subject, grants);
                }
                None => {
                    self.ports = Some((TermPorts::open(pass, Pace::Host).ok()?, subject, grants))
                }
            }
        }
        self.ports.as_mut().map(|(ports, ..)| ports)
    }
}

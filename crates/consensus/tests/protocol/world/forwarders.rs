//! Readers that ask the term ports themselves.
//!
//! Their computes are as bad as can be: each answers for ever from the WAL that it has, as if it had
//! been frozen with its clocks. Only the asker stands between that and the client.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use silt_base::{Lsn, Member, Term};
use silt_consensus::term_port::{Agreement, Asker, Pace, Round, Subject, Verdict};

use super::oracle::Past;
use super::{ClientId, Event, World};
use crate::index_of;

const SESSIONS_MAX: usize = 6;
const SITES: usize = 3;

/// One session.
pub struct Forwarder {
    compute: ClientId,
    first_term: Term,
    site: usize,
    asker: Asker,
    subject: Subject,
    wal_end: Lsn,
    /// Its compute is a copy that was resumed from a snapshot, and gets none of the original's WAL.
    is_on_a_copy: bool,
    /// The requests whose replies it holds.
    held: Vec<(Round, Lsn, Past)>,
    timer_at: Option<Duration>,
    pub released: usize,
}

#[derive(Clone, Debug)]
pub enum Datagram {
    Question(Member, Round, Subject),
    Answer(Member, Round, Option<Agreement>),
    Timer,
}

impl World {
    /// At times opens a session on some writer, and sends a request on about half of the latest.
    pub fn read_through_forwarders(&mut self) {
        let writers = (0..self.actors.len()).filter(|&id| self.actors[id].is_writing());
        if let Some(compute) = writers.choose(&mut self.dice).filter(|_| self.dice.random_bool(0.2))
        {
            let is_on_a_copy = self.dice.random_bool(0.2);
            self.open_session(compute, is_on_a_copy);
        }
        for id in self.forwarders.len().saturating_sub(SESSIONS_MAX)..self.forwarders.len() {
            if self.dice.random() {
                self.read_through(id);
            }
        }
    }

    pub fn open_session(&mut self, compute: ClientId, is_on_a_copy: bool) -> usize {
        let proposer = &self.actors[compute].writer.as_ref().unwrap().proposer;
        let pace = *[Pace::Client, Pace::Host].choose(&mut self.dice).unwrap();
        self.forwarders.push(Forwarder {
            compute,
            first_term: proposer.term(),
            site: self.dice.random_range(0..SITES),
            asker: Asker::new(proposer.subject(), pace),
            subject: proposer.subject(),
            wal_end: proposer.end(),
            is_on_a_copy,
            held: Vec::new(),
            timer_at: None,
            released: 0,
        });
        self.forwarders.len() - 1
    }

    /// A session whose rounds fail gets a new pass, if its compute still runs.
    pub fn read_through(&mut self, id: usize) {
        let (session, now) = (&mut self.forwarders[id], self.now);
        if let Some(writer) = &self.actors[session.compute].writer
            && !session.is_on_a_copy
        {
            session.wal_end = writer.proposer.end();
            if session.asker.failure().is_some() {
                session.subject = writer.proposer.subject();
                session.asker.renew(session.subject.clone(), now);
            }
        }
        session.held.push((session.asker.ask(now), session.wal_end, self.oracle.past()));
        self.serve_forwarder(id);
    }

    pub(super) fn take_datagram(&mut self, id: usize, datagram: Datagram) {
        let (session, now) = (&mut self.forwarders[id], self.now);
        match datagram {
            Datagram::Question(to, round, subject) => {
                let (index, server) = (index_of(to), &mut self.servers[index_of(to)]);
                if server.is_up && !self.lost_replies.contains(&(session.site, index)) {
                    let agreement = server.answer(&subject, now).filter(|_| server.me() == to);
                    self.transmit(Event::Datagram(id, Datagram::Answer(to, round, agreement)));
                }
                return;
            }
            Datagram::Answer(from, round, answer) => {
                session.asker.receive(from, round, answer, now)
            }
            Datagram::Timer => {
                session.timer_at.take_if(|at| *at <= now);
                session.asker.tick(now);
            }
        }
        self.serve_forwarder(id);
    }

    fn serve_forwarder(&mut self, id: usize) {
        let session = &mut self.forwarders[id];
        let is_confirmed = |&mut (round, wal_end, _): &mut (Round, Lsn, Past)| {
            session.asker.verdict(round, wal_end) == Verdict::Confirmed
        };
        for (_, wal_end, past) in session.held.extract_if(.., is_confirmed) {
            self.oracle.release_reply(session.first_term, wal_end, past);
            session.released += 1;
        }
        let (site, subject) = (session.site, session.subject.clone());
        let (questions, wake_at) = (session.asker.take_questions(), session.asker.wake_at());
        if let Some(at) = wake_at.filter(|&at| session.timer_at.is_none_or(|set| at < set)) {
            session.timer_at = Some(at);
            self.schedule(at.max(self.now), Event::Datagram(id, Datagram::Timer).into());
        }
        for (to, round) in questions {
            if !self.lost_requests.contains(&(site, index_of(to))) {
                self.transmit(Event::Datagram(id, Datagram::Question(to, round, subject.clone())));
            }
        }
    }
}

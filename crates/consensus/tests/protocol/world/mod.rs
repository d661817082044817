//! One timeline's acceptors and clients, on a simulated clock and network.
//!
//! Nothing here reads a real clock or unseeded randomness, so a seed replays exactly.

mod actor;
mod forwarders;
mod oracle;
mod reconnections;
mod recovery;
pub mod server;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_base::{Generation, Incarnation, Lsn, Member, Membership};
use silt_consensus::{Action, Goal, QuorumOperation, Reply, Request, Uptime};

use self::actor::{Actor, PATIENCE};
use self::forwarders::{Datagram, Forwarder};
use self::oracle::Oracle;
pub use self::oracle::is_being_deleted;
use self::recovery::Hearing;
use self::server::Server;
use crate::{START, index_of, member};

pub type ClientId = usize;

/// Later than anything that happens.
pub const FOREVER: Duration = Duration::from_secs(1 << 30);
/// Stands for a sender that does not wait for the reply.
const NOBODY: ClientId = usize::MAX;

/// How the network and the disks behave. Times are in microseconds.
#[derive(Clone, Debug)]
pub struct Weather {
    pub latency: Range<u64>,
    pub sync: Range<u64>,
    pub loss: f64,
    pub duplication: f64,
    /// The chance that a message or a sync takes up to `straggle` longer.
    pub straggling: f64,
    pub straggle: u64,
    pub runs_per_fetch: usize,
}

impl Weather {
    /// Every message and every sync takes one millisecond.
    pub const STEADY: Self = Self {
        latency: 1000..1001,
        sync: 1000..1001,
        loss: 0.0,
        duplication: 0.0,
        straggling: 0.0,
        straggle: 1,
        runs_per_fetch: 1,
    };
}

#[derive(Clone, Debug)]
enum Event {
    Request(ClientId, Request),
    Reply(ClientId, Reply),
    Timer(ClientId),
    Sync(usize),
    Hearing(Hearing),
    Greeting(usize, Vec<Uptime>),
    /// Of one forwarder.
    Datagram(usize, Datagram),
}

#[derive(Clone, Copy, Default)]
pub struct Hindrances {
    pub paused_until: Duration,
    pub disk_stalled_until: Duration,
    is_syncing: bool,
}

pub struct World {
    pub now: Duration,
    pub dice: ChaCha8Rng,
    pub weather: Weather,
    pub servers: Vec<Server>,
    pub hindrances: Vec<Hindrances>,
    pub actors: Vec<Actor>,
    pub forwarders: Vec<Forwarder>,
    /// Every membership that the catalog has held, the present one last.
    pub catalog: Vec<Arc<Membership>>,
    /// For each of those, how far the log was committed when it was stored.
    pub committed_before: Vec<Lsn>,
    /// For each server, its newest incarnation.
    lives: Vec<Incarnation>,
    /// The sites and servers between which requests are lost, and those for replies.
    pub lost_requests: BTreeSet<(usize, usize)>,
    pub lost_replies: BTreeSet<(usize, usize)>,
    /// How much longer than the weather says the replies of some servers travel.
    pub slow_replies: BTreeMap<usize, Duration>,
    pub oracle: Oracle,
    /// Whether marks expose old disks. If not, nothing does.
    pub has_witnesses: bool,
    /// Whether servers tell each other their uptimes.
    pub has_uptimes: bool,
    /// Whether servers come back to boot witnesses that they left, and so to earlier epochs.
    pub has_places: bool,
    /// Counts each server's reboots and orderly restarts.
    runs: BTreeMap<usize, u64>,
    /// For a server that has rebooted with a ticket, the runs between that stop and this boot.
    skipped_runs: BTreeMap<usize, std::ops::Range<u64>>,
    /// Whether disks are at times too full to record a deletion or a move that they hear of.
    pub refuses_news: bool,
    /// The time that restores have taken, which only epochs show. Clients need not sit it out.
    skipped: Duration,
    /// Whether a wish for a new writer at times only deposes the last.
    pub has_deposals: bool,
    /// Whether writers poll after each append.
    pub has_polls: bool,
    /// Whether writers often connect anew after an append.
    pub has_reconnections: bool,
    /// Whether forwarders read before each wait, and after each election.
    pub has_forwarders: bool,
    pub is_tracing: bool,
    events: BTreeMap<(Duration, u64), Box<Event>>,
    scheduled: u64,
    digest: DefaultHasher,
}

impl World {
    /// The first `members` of `servers` acceptors keep the timeline.
    pub fn new(seed: u64, servers: usize, members: usize) -> Self {
        let members = (0..members).map(member).collect();
        let first = Membership { generation: Generation(1), members, successors: None };
        Self {
            now: Duration::ZERO,
            dice: ChaCha8Rng::seed_from_u64(seed),
            weather: Weather::STEADY,
            servers: (0..servers).map(|index| Server::new(member(index), Duration::ZERO)).collect(),
            hindrances: vec![Hindrances::default(); servers],
            actors: Vec::new(),
            forwarders: Vec::new(),
            catalog: vec![Arc::new(first)],
            committed_before: vec![START],
            lives: vec![Incarnation(0); servers],
            lost_requests: BTreeSet::new(),
            lost_replies: BTreeSet::new(),
            slow_replies: BTreeMap::new(),
            oracle: Oracle::default(),
            has_witnesses: true,
            has_uptimes: false,
            has_places: false,
            runs: BTreeMap::new(),
            skipped_runs: BTreeMap::new(),
            refuses_news: false,
            skipped: Duration::ZERO,
            has_deposals: false,
            has_polls: false,
            has_reconnections: false,
            has_forwarders: false,
            is_tracing: false,
            events: BTreeMap::new(),
            scheduled: 0,
            digest: DefaultHasher::new(),
        }
    }

    /// Differs if anything has happened differently.
    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    pub fn membership(&self) -> Arc<Membership> {
        self.catalog.last().unwrap().clone()
    }

    /// Stores the next membership in the catalog.
    pub fn store(&mut self, members: Vec<Member>, successors: Option<Vec<Member>>) {
        let generation = self.membership().generation.next();
        self.replace_membership(Arc::new(Membership { generation, members, successors }));
    }

    /// Puts any membership in the catalog, as a restore from a backup does.
    pub fn replace_membership(&mut self, membership: Arc<Membership>) {
        self.catalog.push(membership);
        self.committed_before.push(self.oracle.committed());
    }

    pub fn begin(&mut self, goal: Goal, site: usize, membership: Arc<Membership>) -> ClientId {
        let is_deposal = goal == Goal::Lead && self.has_deposals && self.dice.random_bool(0.15);
        let goal = if is_deposal { Goal::Depose } else { goal };
        let operation =
            QuorumOperation::new(goal, START, membership, PATIENCE, self.dice.random(), self.now);
        self.actors.push(Actor::new(goal, operation, site, self.oracle.past()));
        let id = self.actors.len() - 1;
        self.serve_client(id);
        id
    }

    pub fn append(&mut self, id: ClientId, run: Bytes) {
        if let Some(writer) = &mut self.actors[id].writer {
            writer.append(run, self.now);
            if self.has_polls {
                writer.poll(self.oracle.past());
            }
            self.serve_client(id);
            self.reconnect_at_random(id);
        }
    }

    pub fn probe(&mut self, id: ClientId) {
        if let Some(writer) = &mut self.actors[id].writer {
            writer.probe(self.oracle.past());
            self.serve_client(id);
        }
    }

    /// Sends one request under the catalog's membership, as a client that then goes away.
    pub fn inject(&mut self, to: Member, action: Action) {
        let request = Request::lone(to, START, self.membership(), action);
        self.transmit(Event::Request(NOBODY, request));
    }

    /// Restarts a process. If a peer or `catalog_mark` shows its disk to be old, it gives it up.
    pub fn restart(&mut self, index: usize, catalog_mark: Option<silt_consensus::DiskWatermark>) {
        let mut server = Server::boot(self.servers[index].disk.clone(), self.now);
        server.recovery = self.servers[index].recovery.clone();
        server.lost_time = self.servers[index].lost_time;
        let peers = self.servers.iter().filter(|peer| peer.is_up);
        let mut marks =
            peers.filter_map(|peer| peer.disk.marks.of(server.me())).chain(catalog_mark);
        if self.has_witnesses && marks.any(|mark| server.is_exposed_by(mark)) {
            return self.wipe(index);
        }
        self.servers[index] = server;
    }

    /// Starts a server again with an empty disk, as a new member.
    pub fn wipe(&mut self, index: usize) {
        self.lives[index].0 += 1;
        let reborn = Member { incarnation: self.lives[index], ..member(index) };
        self.servers[index] = Server::new(reborn, self.now);
    }

    pub fn run_for(&mut self, time: Duration) {
        if self.has_forwarders {
            self.read_through_forwarders();
        }
        self.run_until(time, |_| false);
    }

    /// Returns whether `is_done` came true within `limit`.
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + limit;
        while !is_done(self) {
            let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) else {
                self.now = end;
                return false;
            };
            self.now = next.key().0;
            let event = next.remove();
            self.happen(event);
        }
        true
    }

    fn schedule(&mut self, at: Duration, event: Box<Event>) {
        self.scheduled += 1;
        self.events.insert((at, self.scheduled), event);
    }

    fn delay(&mut self, usual: Range<u64>) -> Duration {
        let straggles = self.dice.random_bool(self.weather.straggling);
        let extra = if straggles { self.dice.random_range(0..self.weather.straggle) } else { 0 };
        Duration::from_micros(self.dice.random_range(usual) + extra)
    }

    fn transmit(&mut self, message: Event) {
        if self.dice.random_bool(self.weather.duplication) {
            self.transmit(message.clone());
        }
        if !self.dice.random_bool(self.weather.loss) {
            let at = self.now + self.delay(self.weather.latency.clone());
            self.schedule(at, Box::new(message));
        }
    }

    fn postponed_until(&self, event: &Event) -> Duration {
        match *event {
            Event::Request(_, ref request) => self.hindrances[index_of(request.to)].paused_until,
            Event::Reply(id, _) | Event::Timer(id) => self.actors[id].paused_until,
            Event::Sync(index) => self.hindrances[index].disk_stalled_until,
            Event::Hearing(ref hearing) => self.hindrances[hearing.place()].paused_until,
            Event::Greeting(index, _) => self.hindrances[index].paused_until,
            Event::Datagram(_, Datagram::Question(to, ..)) => {
                self.hindrances[index_of(to)].paused_until
            }
            Event::Datagram(..) => Duration::ZERO,
        }
    }

    fn happen(&mut self, event: Box<Event>) {
        let until = self.postponed_until(&event);
        if until > self.now {
            return self.schedule(until, event);
        }
        if self.is_tracing {
            println!("{:?} {event:?}", self.now);
        }
        (self.now, self.scheduled, self.oracle.committed()).hash(&mut self.digest);
        let (committed, is_sync) = (self.oracle.committed(), matches!(*event, Event::Sync(_)));
        self.deliver(*event);
        if is_sync || self.oracle.committed() > committed {
            self.oracle.audit_disks(&self.membership(), &self.servers, self.now);
        }
    }

    fn deliver(&mut self, event: Event) {
        let now = self.now;
        match event {
            Event::Datagram(id, datagram) => self.take_datagram(id, datagram),
            Event::Hearing(hearing) => self.hear(hearing),
            Event::Greeting(index, uptimes) => self.take_uptimes(index, &uptimes),
            Event::Request(from, mut request) => {
                let index = index_of(request.to);
                request.marks.retain(|_| self.has_witnesses);
                if self.servers[index].is_up {
                    self.servers[index].handle(from, request, self.weather.runs_per_fetch, now);
                    self.oracle.inspect(&self.servers[index]);
                    self.serve_server(index);
                }
            }
            Event::Sync(index) => {
                self.hindrances[index].is_syncing = false;
                let server = &mut self.servers[index];
                server.sync(server.unsynced_records());
                self.serve_server(index);
            }
            Event::Reply(id, reply) => {
                if let Some(machine) = self.actors[id].machine() {
                    machine.receive(reply, now);
                    self.serve_client(id);
                }
            }
            Event::Timer(id) => {
                let actor = &mut self.actors[id];
                if actor.timer_at.take_if(|at| *at <= now).is_some()
                    && let Some(machine) = actor.machine()
                {
                    machine.tick(now);
                    self.serve_client(id);
                }
            }
        }
    }

    fn serve_server(&mut self, index: usize) {
        for (to, reply) in self.servers[index].take_replies(self.now) {
            if to != NOBODY && !self.lost_replies.contains(&(self.actors[to].site, index)) {
                match self.slow_replies.get(&index) {
                    Some(&delay) => self.schedule(self.now + delay, Event::Reply(to, reply).into()),
                    None => self.transmit(Event::Reply(to, reply)),
                }
            }
        }
        if self.servers[index].needs_sync() && !self.hindrances[index].is_syncing {
            self.hindrances[index].is_syncing = true;
            let at = self.now + self.delay(self.weather.sync.clone());
            self.schedule(at, Box::new(Event::Sync(index)));
        }
    }

    fn serve_client(&mut self, id: ClientId) {
        self.send_requests(id);
        let was_writing = self.actors[id].is_writing();
        self.actors[id].report(&mut self.oracle, &self.servers, self.now);
        if self.has_forwarders && !was_writing && self.actors[id].is_writing() {
            self.read_through_forwarders();
        }
        self.send_requests(id);
        self.catch_up_for(id);
        let actor = &mut self.actors[id];
        let wake_at = actor.machine().map(|machine| machine.wake_at().max(self.now));
        if let Some(at) =
            wake_at.filter(|&at| actor.is_running() && actor.timer_at.is_none_or(|set| at < set))
        {
            actor.timer_at = Some(at);
            self.schedule(at, Box::new(Event::Timer(id)));
        }
    }

    fn send_requests(&mut self, id: ClientId) {
        let requests = self.actors[id].machine().map(|machine| machine.take_requests());
        for request in requests.into_iter().flatten() {
            if !self.lost_requests.contains(&(self.actors[id].site, index_of(request.to))) {
                self.transmit(Event::Request(id, request));
            }
        }
    }

    /// Does for a writer what its driver does for an acceptor that has fallen off its tail.
    fn catch_up_for(&mut self, id: ClientId) {
        let actor = &self.actors[id];
        let Some(writer) = actor.writer.as_ref().filter(|_| actor.is_writing()) else { return };
        let is_busy = writer.catch_up.is_some_and(|operation| self.actors[operation].is_running());
        if !is_busy && writer.proposer.has_stranded_acceptor() {
            let operation =
                self.begin(Goal::CatchUp, actor.site, writer.proposer.membership().clone());
            self.actors[id].writer.as_mut().unwrap().catch_up = Some(operation);
        }
    }
}

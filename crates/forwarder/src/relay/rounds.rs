//! Confirms one session's `Hold`s: by the term ports, or else by the compute's host.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use silt_base::{Error, Lsn, Result};
use silt_login::forwarding::{Answer, Ask};
use silt_preload_protocol::Hold;
use silt_preload_protocol::sql::Request;
use silt_wire::protocol::compute::{Admission, SessionName};
use silt_wire::term_port::{Pace, Pass, Round, TermPorts, Unconfirmed, Verdict};
use tokio_util::task::AbortOnDropHandle;

use super::or_never;
use crate::statistics::Counters;
use crate::upstream::{Refusal, Upstream};

/// After this many fallbacks in a row, the compute is told to ask the session's rounds itself.
const MISSES_MAX: u32 = 3;
/// How long it then does so at first. That doubles while the term ports stay useless.
const DETOUR_MIN: Duration = Duration::from_millis(250);
const DETOUR_MAX: Duration = Duration::from_secs(30);
/// Between attempts to reach the host.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(2);
/// The password no longer opens the branch, which ends its computes.
const INVALID_PASSWORD: &str = "28P01";

/// Invariant: `fallback`, if any, was asked after the first `covers` of `held` had come.
pub struct Rounds {
    upstream: Arc<Upstream>,
    counters: Arc<Counters>,
    name: SessionName,
    /// `None` without a pass, or a socket for it, as when this machine lacks IPv6. That is like a silence.
    ports: Option<TermPorts>,
    addresses: String,
    owed: Owed,
    /// One for each `Hold` that is not released, in order.
    held: VecDeque<Held>,
    /// The highest of this session's `Hold`s.
    wal_end: Lsn,
    fallback: Option<Fallback>,
    misses: u32,
    /// While the backend sends no `Hold`s: when to try the term ports again.
    detour_ends: Option<Instant>,
    next_detour: Duration,
}

/// When to ask a round for the bytes that were last read from the client.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Owed {
    /// That has been done.
    Nothing,
    OnceSent,
    /// The reply to `BEGIN`, `COMMIT` and the like nearly always has no data, or a saved commit.
    AtHold,
}

struct Held {
    round: Round,
    since: Instant,
}

struct Fallback {
    answer: AbortOnDropHandle<Result<Answer, Refusal>>,
    covers: usize,
    wants_holds: bool,
}

impl Rounds {
    pub fn new(
        Admission { name, pass }: Admission,
        upstream: Arc<Upstream>,
        counters: Arc<Counters>,
    ) -> Self {
        let mut rounds = Self {
            upstream,
            counters,
            name,
            addresses: String::new(),
            owed: Owed::Nothing,
            ports: None,
            held: VecDeque::new(),
            wal_end: Lsn::ZERO,
            fallback: None,
            misses: 0,
            detour_ends: None,
            next_detour: DETOUR_MIN,
        };
        match pass {
            Some(pass) => rounds.use_pass(pass),
            None => rounds.detour_ends = Some(Instant::now() + DETOUR_MIN),
        }
        rounds
    }

    /// Call this after each read from the client. No earlier round serves for a `Hold` from now on.
    /// `is_alone` says that every earlier request has its reply.
    pub fn note_request(&mut self, bytes: &[u8], is_alone: bool) {
        let is_control = is_alone && Request::of(bytes) == Request::TransactionControl;
        self.owed = if is_control { Owed::AtHold } else { Owed::OnceSent };
        if self.fallback.is_none() && self.detour_ends.is_some_and(|end| Instant::now() >= end) {
            // Ports that are still silent may have been replaced, so this brings a new pass anyway.
            let wants_holds = self.ports.as_ref().is_some_and(|ports| !ports.is_silent());
            self.ask_host(wants_holds);
        }
    }

    /// Some of the request has left. It goes first, since the backend has more to do than an acceptor.
    pub fn note_sent(&mut self) {
        if self.owed == Owed::OnceSent {
            self.ask_owed();
        }
    }

    fn ask_owed(&mut self) {
        if std::mem::replace(&mut self.owed, Owed::Nothing) != Owed::Nothing {
            self.ports.as_mut().map(TermPorts::ask);
        }
    }

    pub fn note_hold(&mut self, hold: Hold) {
        self.ask_owed();
        self.wal_end = self.wal_end.max(Lsn(hold.wal_end));
        let round = self.ports.as_mut().map(TermPorts::fresh_round).unwrap_or_default();
        self.held.push_back(Held { round, since: Instant::now() });
    }

    /// If a reply is held and the host has been asked: since when it is held.
    pub fn falling_back_since(&self) -> Option<Instant> {
        self.fallback.as_ref().and(self.held.front()).map(|held| held.since)
    }

    /// How many more `Hold`s the term ports have confirmed. Asks the host about one that they cannot.
    pub fn judge(&mut self) -> usize {
        let mut confirmed = 0;
        while let Some(Held { round, since }) = self.held.front() {
            let verdict = self.ports.as_ref().map(|ports| ports.verdict(*round, self.wal_end));
            match verdict.unwrap_or(Verdict::Unconfirmed(Unconfirmed::Silent)) {
                Verdict::Confirmed => self.counters.term_ports.add(since.elapsed()),
                Verdict::Unconfirmed(why) if self.fallback.is_none() => {
                    self.fall_back(why);
                    break;
                }
                Verdict::Unconfirmed(_) | Verdict::Pending => break,
            }
            self.held.pop_front();
            confirmed += 1;
        }
        if confirmed > 0 {
            self.counters.note_term_ports_heard();
            (self.misses, self.next_detour) = (0, DETOUR_MIN);
            if let Some(Fallback { covers, .. }) = &mut self.fallback {
                *covers = covers.saturating_sub(confirmed);
            }
        }
        confirmed
    }

    /// Waits for news, and returns how many more `Hold`s the host has confirmed. It fails if none ever
    /// will be. It is cancel-safe, and [`Self::judge`] should follow.
    pub async fn changed(&mut self) -> Result<usize> {
        let answer = or_never(self.fallback.as_mut().map(|fallback| &mut fallback.answer));
        let answer = tokio::select! {
            biased;
            answer = answer => answer,
            () = or_never(self.ports.as_mut().map(TermPorts::changed)) => return Ok(0),
        };
        let Fallback { covers, wants_holds, .. } = self.fallback.take().expect("it has answered");
        let pass = match answer.map_err(Error::internal)? {
            Ok(Answer::Confirmed(pass)) => pass,
            Ok(Answer::Over(why)) => return Err(Error::superseded(why)),
            Ok(_) => return Err(Error::internal("the gateway answered another question")),
            Err(refusal) => return Err(Error::denied(refusal)),
        };
        self.held.drain(..covers).for_each(|it| self.counters.fallbacks.add(it.since.elapsed()));
        self.detour_ends = (!wants_holds).then(|| Instant::now() + self.next_detour);
        if !wants_holds {
            self.next_detour = DETOUR_MAX.min(2 * self.next_detour);
        }
        if let Some(pass) = pass {
            self.use_pass(pass);
        }
        Ok(covers)
    }

    /// One that cannot be used costs only more fallbacks.
    fn use_pass(&mut self, pass: Pass) {
        self.addresses = addresses(&pass);
        if let Some(ports) = &mut self.ports {
            let _ = ports.renew(pass);
        } else if let Ok(mut ports) = TermPorts::open(pass, Pace::Client) {
            // What is held has had no round so far.
            self.held.iter_mut().for_each(|held| held.round = ports.fresh_round());
            self.ports = Some(ports);
        }
    }

    fn fall_back(&mut self, why: Unconfirmed) {
        self.misses += 1;
        // A fallback comes after the reply, and so is slower than a round that the compute asks.
        let gives_up = why == Unconfirmed::Silent || self.misses >= MISSES_MAX;
        if why == Unconfirmed::Silent {
            self.counters.note_term_ports_silent();
        }
        if gives_up {
            self.counters.note_slowness(describe(why, &self.addresses));
        }
        self.ask_host(!gives_up);
    }

    fn ask_host(&mut self, wants_holds: bool) {
        let (upstream, session) = (self.upstream.clone(), self.name.clone());
        let answer = self.upstream.runtime().spawn(async move {
            let mut pause = RETRY_PAUSE;
            loop {
                let ask = Ask::Confirm { session: session.clone(), wants_holds };
                match upstream.confirm(&ask).await {
                    Err(refusal) if refusal.code() != Some(INVALID_PASSWORD) => {}
                    verdict => return verdict,
                }
                tokio::time::sleep(pause).await;
                pause = RETRY_PAUSE_MAX.min(2 * pause);
            }
        });
        let answer = AbortOnDropHandle::new(answer);
        self.fallback = Some(Fallback { answer, covers: self.held.len(), wants_holds });
    }
}

/// See [`crate::Forwarder::check_term_ports`].
pub async fn check_term_ports(upstream: &Arc<Upstream>) -> Result<()> {
    /// A first round has little patience, since it knows nothing of the distance.
    const PATIENCE: Duration = Duration::from_secs(2);
    let session = upstream.begin(upstream.plain_startup(), true).await;
    let pass = session.map_err(Error::unavailable)?.pass().map_err(Error::unavailable)?.clone();
    let (addresses, deadline) = (addresses(&pass), Instant::now() + PATIENCE);
    let mut ports = TermPorts::open(pass, Pace::Client)?;
    loop {
        let round = ports.ask();
        let Err(why) = ports.confirm(round, Lsn::MAX).await else { return Ok(()) };
        if Instant::now() > deadline {
            return Err(Error::unavailable(describe(why, &addresses)));
        }
        let _ = tokio::time::timeout(RETRY_PAUSE, ports.changed()).await;
    }
}

fn addresses(pass: &Pass) -> String {
    Vec::from_iter(pass.addresses().map(|(node, address)| format!("{node} at {address}")))
        .join(", ")
}

fn describe(why: Unconfirmed, addresses: &str) -> String {
    match why {
        Unconfirmed::Silent => format!("no majority of the term ports answered (UDP: {addresses})"),
        _ => format!("the term ports did not confirm the compute: {why}"),
    }
}

//! Decides when to ask whom, and which answers confirm which rounds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use silt_base::{Lsn, Member, planted};

use super::{Agreement, Round, Subject, Unconfirmed, Verdict};
use crate::quorum::quorum_value;

/// A reply that waits for an older round than this gets a new one.
const ROUND_AGE_MAX: Duration = Duration::from_millis(100);
/// A question is repeated after two round trips and this much, and again after three times that.
const REPEAT_MARGIN: Duration = Duration::from_millis(2);
/// A round is given up after eight round trips, or after this if that is longer.
const PATIENCE_MIN: Duration = Duration::from_millis(50);
/// How often all members are asked, to find the quickest or to learn that they answer again.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(2);
/// So a pause of the asker leaves it no long patience.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(250);
const PROOFS_MAX: usize = 64;

/// How an asker weighs its own delay against the acceptors' work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// For one session, whose client waits. It asks all members at once.
    Client,
    /// For all of a compute's sessions, which share its rounds. It asks the quickest quorum first.
    Host,
}

impl Pace {
    /// With one, a request would wait for the rest of another's round and then for its own.
    fn flights_max(self) -> usize {
        match self {
            Self::Client => 8,
            Self::Host => 2,
        }
    }
}

/// Asks the members about one writer. Times decide only when it asks or gives up, never a verdict of
/// `Confirmed`.
///
/// Invariants: no question of a round leaves before [`Self::ask`] has last returned that round, so
/// every answer to it or to a later one was given after that call; `sent <= wanted`; the rounds of
/// `flights` rise, and so do both parts of `proofs`.
#[derive(Debug)]
pub struct Asker {
    subject: Subject,
    pace: Pace,
    wanted: Round,
    sent: Round,
    sent_at: Duration,
    /// The last round that was asked about an earlier subject.
    outdated: Round,
    /// The latest round that each member has answered.
    answered: BTreeMap<Member, Round>,
    /// Those of these answers that were "yes".
    agreements: BTreeMap<Member, Agreement>,
    /// Confirmed rounds, each with the least WAL that the writer must have for it to count.
    proofs: VecDeque<(Round, Lsn)>,
    /// The rounds that have left and are not confirmed, and when they left.
    flights: VecDeque<(Round, Duration)>,
    /// How often the questions have been repeated for the oldest of those.
    repeats: usize,
    round_trip: Duration,
    /// The quorum that has confirmed the latest round.
    quickest: Vec<Member>,
    probe_at: Duration,
    /// Set from giving up on a round until another is confirmed. Only probes leave meanwhile.
    failure: Option<Unconfirmed>,
    outbox: Vec<(Member, Round)>,
}

impl Asker {
    pub fn new(subject: Subject, pace: Pace) -> Self {
        let (wanted, sent, sent_at, outdated, answered, agreements) = Default::default();
        let (proofs, flights, repeats, quickest, probe_at, failure, outbox) = Default::default();
        Self {
            subject,
            pace,
            wanted,
            sent,
            sent_at,
            outdated,
            answered,
            agreements,
            proofs,
            flights,
            repeats,
            round_trip: FIRST_ROUND_TRIP,
            quickest,
            probe_at,
            failure,
            outbox,
        }
    }

    /// Goes on with the same writer's new term or members. What is unconfirmed is asked again.
    pub fn renew(&mut self, subject: Subject, now: Duration) {
        (self.subject, self.outdated, self.repeats) = (subject, self.sent, 0);
        self.answered.clear();
        self.agreements.clear();
        self.flights.clear();
        self.quickest.clear();
        self.outbox.clear();
        // A silence most likely lasts, and must not cost a timeout after each renewal.
        self.failure.take_if(|failure| *failure == Unconfirmed::Refused);
        if self.wanted > self.confirmed() {
            self.ask(now);
        }
    }

    /// Returns a round that leaves no earlier than now. While too many are under way, it waits for
    /// one of those, and all calls meanwhile share it.
    pub fn ask(&mut self, now: Duration) -> Round {
        if !self.flights.is_empty() && planted::is_on("asker-joins-an-earlier-round") {
            return self.sent;
        }
        self.wanted = Round(self.sent.0 + 1);
        self.send_wanted(now);
        self.wanted
    }

    /// The last round of [`Self::ask`], or a new one if that left long ago.
    pub fn fresh_round(&mut self, now: Duration) -> Round {
        let has_left = self.sent == self.wanted && self.sent > Round::default();
        let is_fresh = has_left && now.saturating_sub(self.sent_at) <= ROUND_AGE_MAX;
        if is_fresh { self.sent } else { self.ask(now) }
    }

    /// Whether a round that is asked now would leave at once.
    pub fn has_room(&self) -> bool {
        self.failure.is_some() || self.flights.len() < self.pace.flights_max()
    }

    /// Takes an answer that is known to come from `member`, and to be meant for this asker.
    pub fn receive(
        &mut self,
        member: Member,
        round: Round,
        agreement: Option<Agreement>,
        now: Duration,
    ) {
        let known = self.answered.get(&member).copied().unwrap_or(self.outdated);
        if round <= known || round > self.sent || !self.subject.membership.includes(member) {
            return;
        }
        self.answered.insert(member, round);
        match agreement {
            Some(mut agreement) => {
                if planted::is_on("asker-counts-any-disk") {
                    agreement.recovery_status = Default::default();
                }
                agreement.recovery_status.received = now;
                self.agreements.insert(member, agreement);
                self.note_proof(now);
            }
            None => drop(self.agreements.remove(&member)),
        }
        self.judge_oldest_flight();
    }

    /// `wal_end` is how much WAL the writer is known to have had at some time.
    ///
    /// A member that has more does not count. Otherwise a writer whose machine has gone back to a
    /// snapshot would be confirmed, although it lacks commits of its own term.
    pub fn verdict(&self, round: Round, wal_end: Lsn) -> Verdict {
        match self.proofs.iter().find(|&&(confirmed, _)| confirmed >= round) {
            Some(&(_, needed)) if needed <= wal_end => Verdict::Confirmed,
            Some(_) if planted::is_on("asker-ignores-the-wal-end") => Verdict::Confirmed,
            Some(_) => Verdict::Unconfirmed(Unconfirmed::Ahead),
            None => self.failure.map_or(Verdict::Pending, Verdict::Unconfirmed),
        }
    }

    /// Why new rounds are unconfirmed at once, if they are.
    pub fn failure(&self) -> Option<Unconfirmed> {
        self.failure
    }

    /// When [`Self::tick`] has something to do.
    pub fn wake_at(&self) -> Option<Duration> {
        let &(_, left_at) = self.flights.front().filter(|_| self.failure.is_none())?;
        let repeat = 2 * self.round_trip + REPEAT_MARGIN;
        let give_up = PATIENCE_MIN.max(8 * self.round_trip);
        Some(left_at + [repeat, 3 * repeat, give_up][self.repeats])
    }

    /// Repeats the questions of a late round, or gives up on it.
    pub fn tick(&mut self, now: Duration) {
        if self.wake_at().is_some_and(|at| at <= now) {
            match self.repeats {
                0 | 1 => self.repeat(),
                _ => self.failure = Some(Unconfirmed::Silent),
            }
        }
    }

    /// The questions to send, each once. Any of them may be lost.
    pub fn take_questions(&mut self) -> Vec<(Member, Round)> {
        std::mem::take(&mut self.outbox)
    }

    fn confirmed(&self) -> Round {
        self.proofs.back().map(|&(round, _)| round).unwrap_or_default()
    }

    fn has_answered(&self, member: &Member, round: Round) -> bool {
        self.answered.get(member).is_some_and(|&answered| answered >= round)
    }

    fn has_agreed(&self, member: &Member, round: Round) -> bool {
        self.has_answered(member, round) && self.agreements.contains_key(member)
    }

    fn send_wanted(&mut self, now: Duration) {
        let is_probe = now >= self.probe_at;
        if self.sent == self.wanted || !self.has_room() || self.failure.is_some() && !is_probe {
            return;
        }
        (self.sent, self.sent_at) = (self.wanted, now);
        if self.flights.len() == self.pace.flights_max() {
            self.flights.pop_front();
        }
        self.flights.push_back((self.sent, now));
        if is_probe {
            self.probe_at = now + PROBE_INTERVAL;
        }
        let asks_all = is_probe || self.pace == Pace::Client || self.quickest.is_empty();
        let asked = if asks_all { &self.subject.membership.members } else { &self.quickest };
        self.outbox.extend(asked.iter().map(|&member| (member, self.sent)));
    }

    /// Asks all who have not answered the latest round, which serves for the earlier ones.
    fn repeat(&mut self) {
        self.repeats += 1;
        let members = self.subject.membership.everyone();
        let silent = Vec::from_iter(members.filter(|it| !self.has_answered(it, self.sent)));
        self.outbox.extend(silent.into_iter().map(|member| (member, self.sent)));
    }

    fn note_proof(&mut self, now: Duration) {
        let (members, agreements) = (&self.subject.membership, &self.agreements);
        let round_of = |member: &Member| agreements.get(member).map(|_| self.answered[member]);
        let round = quorum_value(members, agreements, round_of);
        let Some(round) = round.filter(|&round| round >= self.confirmed()) else { return };
        let end_of = |member: &Member| {
            self.has_agreed(member, round).then(|| Reverse(agreements[member].end))
        };
        let Reverse(needed) = quorum_value(members, agreements, end_of).expect("it has a quorum");
        let is_news = round > self.confirmed();
        self.proofs.retain(|&(_, earlier)| earlier < needed);
        if round > self.confirmed() {
            if self.proofs.len() == PROOFS_MAX {
                self.proofs.pop_front();
            }
            self.proofs.push_back((round, needed));
        }
        if is_news {
            self.land_flights(round, now);
        }
    }

    fn land_flights(&mut self, confirmed: Round, now: Duration) {
        let landed = self.flights.partition_point(|&(round, _)| round <= confirmed);
        if let Some((_, left_at)) = self.flights.drain(..landed).next_back() {
            let taken = now.saturating_sub(left_at).min(ROUND_TRIP_MAX);
            self.round_trip = (7 * self.round_trip + taken) / 8;
        }
        let members = self.subject.membership.everyone();
        self.quickest = members.filter(|member| self.has_agreed(member, confirmed)).collect();
        (self.repeats, self.failure) = (0, None);
        self.send_wanted(now);
    }

    /// Waits for no timer once the answers so far show that more members are needed, or that no
    /// more would help.
    fn judge_oldest_flight(&mut self) {
        let Some(&(round, _)) = self.flights.front().filter(|_| self.failure.is_none()) else {
            return;
        };
        let members = &self.subject.membership;
        let may_agree = |it: &Member| !self.has_answered(it, round) || self.has_agreed(it, round);
        let have_answered = |list: &[Member]| list.iter().all(|it| self.has_answered(it, round));
        let falls_short = !self.quickest.is_empty()
            && (have_answered(&self.quickest) || !self.quickest.iter().all(may_agree));
        if !members.is_quorum(may_agree) || have_answered(&members.members) {
            self.failure = Some(Unconfirmed::Refused);
        } else if self.pace == Pace::Host && falls_short && self.repeats == 0 {
            self.repeat();
        }
    }
}

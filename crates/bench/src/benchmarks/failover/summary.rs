//! Charges each run and each probe's query to a fault, and holds every fault against the goal.

use std::ops::Range;
use std::time::{Duration, Instant};

use silt_api::NodeRole;
use silt_base::{Error, ErrorKind, Result};

use super::fault::{Fault, blamed, charged};
use super::probe::{Attempt, Record};
use crate::benchmarks::pr_run::through_faults::{Times, Traced};
use crate::harness::{Outage, Report, Samples, Whereabouts, milliseconds, progress};

const EXCESS_GOAL_MS: f64 = 2000.0;
const ERROR_GOAL_MS: f64 = 5000.0;
const COMMIT_GAP_GOAL_MS: f64 = 3000.0;
/// For a fault of one acceptor.
const COMMIT_DELAY_GOAL_MS: f64 = 50.0;
/// For a fault of one page server.
const READ_DELAY_GOAL_MS: f64 = 5000.0;
const CALM: &str = "calm";
const SLOW_RUNS_DESCRIBED_PER_FAULT: usize = 8;

/// What users met under the faults of one name, and while the cluster recovered from them.
#[derive(Default)]
struct Tally<'a> {
    fault: Option<&'a Fault>,
    /// Infinite for a run that failed, unless it had a session on the machine.
    excess_ms: Vec<f64>,
    /// For each session on the machine that broke: the time to its error from the fault, or from
    /// its own start or that of a probe's query if that is later.
    error_ms: Vec<f64>,
    /// For each probe and fault: the longest time without a commit, by any of its clients.
    commit_gap_ms: Vec<f64>,
    commit_ms: Vec<f64>,
    read_ms: Vec<f64>,
    /// Infinite for one that failed, unless a compute host or a gateway was struck.
    login_ms: Vec<f64>,
    lost_runs: usize,
    slow_runs: usize,
}

struct Tallies<'a> {
    faults: &'a [Fault],
    /// The calm first, and then in the order of the faults.
    rows: Vec<Tally<'a>>,
}

/// A connection of a busy primary may break only if a compute host or a gateway was struck.
pub fn of_primaries(report: &mut Report, faults: &[Fault], outages: Vec<Result<Vec<Outage>>>) {
    for outages in outages {
        let outages = outages.map_err(|error| report.problem(error.context("a primary")));
        for Outage { began, ended, cause } in outages.unwrap_or_default() {
            let fault = blamed(faults, began, ended, carries_sessions);
            if !fault.is_some_and(carries_sessions) {
                report.problem(format_args!("{}: a primary: {cause}", name(fault)));
            }
        }
    }
}

pub fn of_faults(report: &mut Report, faults: &[Fault], runs: &[Traced<Times>], probes: &[Record]) {
    let mut tallies = Tallies { faults, rows: vec![Tally::default()] };
    for fault in faults {
        let gaps = probes.iter().map(|probe| milliseconds(longest_gap(probe, faults, fault)));
        let gaps = Vec::from_iter(gaps);
        tallies.of(Some(fault)).commit_gap_ms.extend(gaps);
    }
    runs.iter().for_each(|run| tallies.count_run(report, run));
    probes.iter().for_each(|probe| tallies.count_probe(report, probe));

    let waits = runs.iter().filter_map(|run| Some(run.outcome.as_ref().ok()?.wait));
    report.distribution("main_job_ms", "wait", Samples::of_durations(waits));
    let excess = tallies.all(|_| true, |row| &row.excess_ms);
    report.distribution("main_job_ms", "excess", excess.clone());
    let tables: [(_, Column); 6] = [
        ("excess_ms", |row| &row.excess_ms),
        ("session_error_ms", |row| &row.error_ms),
        ("commit_gap_ms", |row| &row.commit_gap_ms),
        ("commit_ms", |row| &row.commit_ms),
        ("read_ms", |row| &row.read_ms),
        ("login_ms", |row| &row.login_ms),
    ];
    for (table, column) in tables {
        for row in &tallies.rows {
            report.distribution(table, name(row.fault), column(row).iter().copied().collect());
        }
    }
    tallies.hold_against_goals(report, &excess);
}

type Column = for<'a, 'b> fn(&'a Tally<'b>) -> &'a Vec<f64>;

impl<'a> Tallies<'a> {
    fn of(&mut self, fault: Option<&'a Fault>) -> &mut Tally<'a> {
        let place = self.rows.iter().position(|row| name(row.fault) == name(fault));
        let place = place.unwrap_or_else(|| {
            self.rows.push(Tally { fault, ..Tally::default() });
            self.rows.len() - 1
        });
        &mut self.rows[place]
    }

    fn all(&self, is_chosen: impl Fn(Option<&Fault>) -> bool, column: Column) -> Samples {
        self.rows.iter().filter(|row| is_chosen(row.fault)).flat_map(column).copied().collect()
    }

    fn count_run(&mut self, report: &mut Report, run: &Traced<Times>) {
        let is_cause = |fault: &Fault| match (&run.outcome, &run.session) {
            (Ok(_), _) => false,
            (Err(_), Some(session)) => fault.hits(session),
            (Err(error), None) => broke_login(fault, run, error),
        };
        let fault = blamed(self.faults, run.due, run.ended, is_cause);
        let offset = fault.map_or(0.0, |fault| seconds_from(fault.began, run.due));
        let title = format!("{}: {}, due at {offset:+.1} s", name(fault), run.name);
        let row = self.of(fault);
        match &run.outcome {
            Ok(Times { excess_ms, wait, fork, connect, drop }) => {
                row.excess_ms.push(*excess_ms);
                row.slow_runs += usize::from(*excess_ms > EXCESS_GOAL_MS);
                if *excess_ms > EXCESS_GOAL_MS && row.slow_runs <= SLOW_RUNS_DESCRIBED_PER_FAULT {
                    let sql = *wait - *fork - *connect;
                    let host = run.session.as_ref().and_then(|session| session.host);
                    progress(format_args!(
                        "{title}: excess {excess_ms:.0} ms; fork {fork:.1?}, connect {connect:.1?}, SQL {sql:.1?}, \
                         drop {drop:.1?}, on {host:?}"
                    ));
                }
            }
            Err(error) if row.excuses(fault, run.session.as_ref(), run.due..run.ended, error) => {
                row.lost_runs += 1;
            }
            Err(error) if fault.is_some_and(|fault| broke_login(fault, run, error)) => {
                row.lost_runs += 1;
            }
            Err(error) if fault.is_some_and(|fault| !fault.is_of_one_machine()) => {
                progress(format_args!("{title}: {error}"));
            }
            Err(error) => {
                row.excess_ms.push(f64::INFINITY);
                let took = run.ended - run.due;
                report.problem(format_args!("{title}, failed after {took:.1?}: {error}"));
            }
        }
    }

    fn count_probe(&mut self, report: &mut Report, probe: &Record) {
        for (attempts, is_commit) in [(&probe.commits, true), (&probe.reads, false)] {
            for Attempt { began, ended, outcome, session } in attempts {
                let is_cause = |fault: &Fault| session.as_ref().is_some_and(|it| fault.hits(it));
                let fault = blamed(self.faults, *began, *ended, is_cause);
                let (row, took) = (self.of(fault), milliseconds(*ended - *began));
                match outcome {
                    Ok(_) if is_commit => row.commit_ms.push(took),
                    Ok(_) => row.read_ms.push(took),
                    Err(error) if row.excuses(fault, session.as_ref(), *began..*ended, error) => {}
                    Err(error) => report.problem(format_args!("{}: a probe: {error}", name(fault))),
                }
            }
        }
        for Attempt { began, ended, outcome, .. } in &probe.logins {
            let is_cause = |fault: &Fault| outcome.is_err() && carries_sessions(fault);
            let fault = blamed(self.faults, *began, *ended, is_cause);
            match outcome {
                Ok(_) => self.of(fault).login_ms.push(milliseconds(*ended - *began)),
                Err(error) if !is_wrong(error) && fault.is_some_and(carries_sessions) => {}
                Err(error) => {
                    self.of(fault).login_ms.push(f64::INFINITY);
                    report.problem(format_args!("{}: a probe's login: {error}", name(fault)));
                }
            }
        }
    }

    fn hold_against_goals(&self, report: &mut Report, excess: &Samples) {
        let single =
            || self.rows.iter().filter(|row| row.fault.is_some_and(Fault::is_of_one_machine));
        let worst = |values: &[f64]| values.iter().copied().fold(0.0, f64::max);
        let p99 = |row: &Tally| row.excess_ms.iter().copied().collect::<Samples>().p99();
        let misses = |row: &&Tally| {
            p99(row) > EXCESS_GOAL_MS
                || worst(&row.error_ms) > ERROR_GOAL_MS
                || worst(&row.commit_gap_ms) > COMMIT_GAP_GOAL_MS
        };
        let of_all = |column: Column| single().map(|row| worst(column(row))).fold(0.0, f64::max);
        report.figure("faults", self.faults.len() as f64);
        report.goal("faults_that_miss_a_goal", single().filter(misses).count() as f64, 0.0);
        report.goal("excess_p99_ms", excess.p99(), EXCESS_GOAL_MS);
        report.goal("worst_excess_p99_ms", single().map(p99).fold(0.0, f64::max), EXCESS_GOAL_MS);
        report
            .figure("runs_lost_with_their_machine", single().map(|row| row.lost_runs as f64).sum());
        let failed = single().flat_map(|row| &row.excess_ms).filter(|it| it.is_infinite());
        report.goal("other_failed_runs", failed.count() as f64, 0.0);
        report.goal("session_error_max_ms", of_all(|row| &row.error_ms), ERROR_GOAL_MS);
        report.goal("commit_gap_max_ms", of_all(|row| &row.commit_gap_ms), COMMIT_GAP_GOAL_MS);
        let failed = self.rows.iter().flat_map(|row| &row.login_ms).filter(|it| it.is_infinite());
        report.goal("failed_logins_to_awake_branches", failed.count() as f64, 0.0);

        let delay = |role, column| {
            self.all(|fault| fault.is_some_and(|fault| fault.strikes(role)), column).max()
                - self.all(|fault| fault.is_none(), column).median()
        };
        let commit_delay = delay(NodeRole::Acceptor, |row| &row.commit_ms);
        report.goal("commit_delay_max_ms", commit_delay, COMMIT_DELAY_GOAL_MS);
        // A host may have read a probe's pages ahead, but every run has to ask a page server.
        let read_delay = delay(NodeRole::Pageserver, |row| &row.read_ms);
        let read_delay = read_delay.max(delay(NodeRole::Pageserver, |row| &row.excess_ms));
        report.goal("read_delay_max_ms", read_delay, READ_DELAY_GOAL_MS);
    }
}

impl Tally<'_> {
    /// Whether `error` ended a session that went through the struck machine. If so, notes how long
    /// the client had to wait for it. Nothing excuses a wrong answer.
    fn excuses(
        &mut self,
        fault: Option<&Fault>,
        session: Option<&Whereabouts>,
        work: Range<Instant>,
        error: &Error,
    ) -> bool {
        let hit = fault.zip(session).filter(|(fault, it)| fault.hits(it) && !is_wrong(error));
        let waited =
            hit.map(|(fault, session)| work.end - fault.began.max(session.opened).max(work.start));
        self.error_ms.extend(waited.map(milliseconds));
        hit.is_some()
    }
}

/// The longest time between two commits of `probe` that is charged to `fault`.
fn longest_gap(probe: &Record, faults: &[Fault], fault: &Fault) -> Duration {
    let attempts = || probe.commits.iter().chain(&probe.logins);
    let acknowledged = attempts().filter(|attempt| attempt.outcome.is_ok());
    // The last attempt counts even if it failed: a gap that never ended is no shorter than that.
    let last = attempts().map(|attempt| attempt.ended).max();
    let mut times = Vec::from_iter(acknowledged.map(|attempt| attempt.ended).chain(last));
    times.sort_unstable();
    let is_charged = |pair: &&[Instant]| {
        charged(faults, pair[0], pair[1]).is_some_and(|it| it.began == fault.began)
    };
    times.windows(2).filter(is_charged).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
}

/// Whether `run` was logging in when its gateway or host was struck, and lost that connection.
/// libpq tries no other gateway then. A refusal or a timeout is not excused.
fn broke_login(fault: &Fault, run: &Traced<Times>, error: &Error) -> bool {
    let is_lost = ["connect: error communicating", "connect: connection closed"];
    carries_sessions(fault)
        && run.session.is_none()
        && fault.began_during(run.due, run.ended)
        && is_lost.iter().any(|words| error.to_string().starts_with(words))
}

fn carries_sessions(fault: &Fault) -> bool {
    fault.strikes(NodeRole::Compute) || fault.strikes(NodeRole::Gateway)
}

fn is_wrong(error: &Error) -> bool {
    error.kind() == ErrorKind::Damaged
}

fn name(fault: Option<&Fault>) -> &str {
    fault.map_or(CALM, |fault| &fault.name)
}

fn seconds_from(origin: Instant, time: Instant) -> f64 {
    (time - origin).as_secs_f64() - (origin - time).as_secs_f64()
}

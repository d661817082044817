//! Short histories that are wrong in one way each, beside their nearest right ones.

mod excuses;

use silt_base::Lsn;

use super::Promise::{self, *};
use super::chains::Chains;
use super::judge;
use crate::record::*;

const MAIN: BranchId = 0;
const FORK: BranchId = 1;
const OLD: ComputeId = 1;
const NEW: ComputeId = 2;
const STEP: Time = 1000;
const SECOND: Time = 1_000_000;

/// Operations one after another on lane zero. Write `n` lies between positions `100n` and `100n + 20`.
struct Story(Vec<Event>);

impl Story {
    /// The first compute has committed writes 1 and 2.
    fn new() -> Self {
        let tenant = Operation::Tenant { main: MAIN, slots: 4, history_seconds: 3600 };
        let story = Self(Vec::new()).then(tenant).read(MAIN, Source::Writer(OLD), 0);
        story.commit(MAIN, OLD, 0, 1).commit(MAIN, OLD, 1, 2)
    }

    fn then(self, operation: Operation) -> Self {
        self.after(STEP, operation)
    }

    fn after(mut self, pause: Time, operation: Operation) -> Self {
        let start = self.0.last().map_or(0, |event| event.span.end) + pause;
        self.0.push(Event { span: Span { start, end: start + STEP }, operation });
        self
    }

    fn commit(self, branch: BranchId, compute: ComputeId, parent: WriteId, id: WriteId) -> Self {
        let [begun, changed, committed] = [0, 10, 20].map(|offset| Lsn(100 * id + offset));
        let outcome = Outcome::Acknowledged(Positions { begun, changed, committed });
        self.then(Operation::Commit(Commit {
            branch,
            compute,
            lane: 0,
            id,
            parent,
            outcome,
            migration: None,
        }))
    }

    fn third_write(self, outcome: Outcome) -> Self {
        let commit = Commit {
            branch: MAIN,
            compute: OLD,
            lane: 0,
            id: 3,
            parent: 2,
            outcome,
            migration: None,
        };
        self.then(Operation::Commit(commit))
    }

    fn lanes(&self, tip: WriteId) -> Vec<Lane> {
        let chains = Chains::of(&self.0);
        let contents = |lane| chains.contents(MAIN, lane, if lane == 0 { tip } else { 0 }).unwrap();
        (0..LANES).map(contents).collect()
    }

    fn read(self, branch: BranchId, source: Source, tip: WriteId) -> Self {
        let lanes = self.lanes(tip);
        self.then(Operation::Read { branch, source, lanes, stock: None })
    }

    fn fork(self, asked: Option<u64>, forked_at: u64) -> Self {
        let (asked, forked_at) = (asked.map(Lsn), Some(Lsn(forked_at)));
        self.then(Operation::Fork { branch: FORK, parent: MAIN, asked, forked_at })
    }

    fn log(self, step: LogStep) -> Self {
        self.then(Operation::Log { branch: FORK, step })
    }

    #[track_caller]
    fn breaks(self, promises: &[Promise]) {
        self.breaks_under(&[], promises);
    }

    #[track_caller]
    fn breaks_under(self, faults: &[Fault], promises: &[Promise]) {
        let story = self.then(recovered());
        assert_eq!(judge(&story.0, faults, &[]).broken(), promises);
    }
}

const ON_NEW: Source = Source::Writer(NEW);

fn recovered() -> Operation {
    Operation::Recovery { doing: "serve".into(), problem: None }
}

fn always(kind: FaultKind) -> Fault {
    Fault { span: Span { start: 0, end: Time::MAX / 2 }, kind, nodes: Vec::new() }
}

#[test]
fn a_new_compute_must_build_on_every_acknowledged_commit() {
    Story::new().read(MAIN, ON_NEW, 2).commit(MAIN, NEW, 2, 3).breaks(&[]);
    Story::new().read(MAIN, ON_NEW, 1).breaks(&[SavedCommitsSurvive]);
    Story::new().commit(MAIN, NEW, 1, 3).breaks(&[SavedCommitsSurvive]);
    let head = |position| Operation::Head { branch: MAIN, position: Lsn(position) };
    Story::new().then(head(220)).breaks(&[]);
    Story::new().then(head(210)).breaks(&[SavedCommitsSurvive]);
}

#[test]
fn an_unknown_outcome_may_go_either_way_but_only_once() {
    let unknown = || Story::new().third_write(Outcome::Unknown);
    unknown().read(MAIN, ON_NEW, 2).breaks(&[]);
    unknown().read(MAIN, ON_NEW, 3).breaks(&[]);
    unknown().read(MAIN, ON_NEW, 3).read(MAIN, ON_NEW, 2).breaks(&[SavedCommitsSurvive]);
    Story::new().third_write(Outcome::RolledBack).read(MAIN, ON_NEW, 3).breaks(&[ExactReads]);
}

#[test]
fn a_deposed_compute_may_finish_a_read_and_neither_begin_one_nor_commit() {
    let deposed = || Story::new().read(MAIN, ON_NEW, 2).commit(MAIN, NEW, 2, 3);
    let source = Source::Writer(OLD);
    deposed().read(MAIN, source, 2).breaks(&[SavedCommitsSurvive]);
    let mut overlapping = deposed().read(MAIN, source, 2);
    overlapping.0.last_mut().unwrap().span.start -= STEP;
    overlapping.breaks(&[]);
    let late = Operation::Read { branch: MAIN, source, lanes: deposed().lanes(2), stock: None };
    deposed().after(SECOND, late).breaks(&[SavedCommitsSurvive]);
    deposed().commit(MAIN, OLD, 3, 4).breaks(&[OneWriter]);
    let taken_over = Story::new().then(Operation::Takeover { branch: MAIN });
    taken_over.commit(MAIN, OLD, 2, 3).breaks(&[OneWriter]);
    let deleted = Story::new().then(Operation::Delete { branch: MAIN });
    deleted.commit(MAIN, OLD, 2, 3).breaks(&[OneWriter]);
}

#[test]
fn only_the_compute_that_is_committing_may_lack_what_a_fork_has() {
    let on_old = Source::Writer(OLD);
    let in_flight =
        || Story::new().third_write(Outcome::Unknown).fork(None, 320).read(FORK, ON_NEW, 3);
    in_flight().read(MAIN, on_old, 2).breaks(&[]);
    in_flight().read(MAIN, ON_NEW, 2).breaks(&[SavedCommitsSurvive]);
    in_flight().read(MAIN, on_old, 3).read(MAIN, on_old, 2).breaks(&[SavedCommitsSurvive]);
    let acknowledged = Story::new().commit(MAIN, OLD, 2, 3).fork(None, 320).read(FORK, ON_NEW, 3);
    acknowledged.read(MAIN, on_old, 2).breaks(&[SavedCommitsSurvive]);
}

#[test]
fn the_past_shows_just_the_commits_before_its_position() {
    for (at, tip, is_right) in [(210, 1, true), (210, 2, false), (220, 2, true), (220, 1, false)] {
        let story = Story::new().read(MAIN, Source::Past(Lsn(at)), tip);
        story.breaks(if is_right { &[] } else { &[ExactReads] });
    }
    let unsure = Source::Past(Lsn(215));
    Story::new().read(MAIN, unsure, 1).read(MAIN, unsure, 2).breaks(&[ExactReads]);
}

#[test]
fn rows_and_pages_of_another_moment_are_noticed() {
    let mut lanes = Story::new().lanes(2);
    lanes[0].cells_sum = Story::new().lanes(1)[0].cells_sum;
    Story::new()
        .then(Operation::Read { branch: MAIN, source: ON_NEW, lanes, stock: None })
        .breaks(&[ExactReads]);
    let page = |at, holds_write| {
        Operation::Page(Page { write: 2, at: Lsn(at), holds_write, stamp: Lsn(0), checksum: 0 })
    };
    Story::new().then(page(200, false)).then(page(210, true)).breaks(&[]);
    Story::new().then(page(200, true)).breaks(&[ExactReads]);
    Story::new().then(page(210, false)).breaks(&[ExactReads]);
}

#[test]
fn a_migration_shows_wholly_with_its_write_or_not_at_all() {
    let migration = Some(Migration::Reload { items: 3, step: 10 });
    let outcome = Outcome::Unknown;
    let commit =
        Commit { branch: MAIN, compute: OLD, lane: 0, id: 3, parent: 2, outcome, migration };
    let audit = |tip, stock| {
        let story = Story::new().then(Operation::Commit(commit));
        let lanes = story.lanes(tip);
        story.then(Operation::Read { branch: MAIN, source: ON_NEW, lanes, stock: Some(stock) })
    };
    let (old, new) = (Stock { items: 2000, total: 2_001_000 }, Stock { items: 3, total: 36 });
    audit(2, [old, old]).breaks(&[]);
    audit(3, [new, new]).breaks(&[]);
    audit(2, [new, new]).breaks(&[ExactReads]);
    audit(3, [new, old]).breaks(&[ExactReads]);
}

#[test]
fn a_time_between_two_commits_means_the_first() {
    let resolved =
        |at| Story::new().then(Operation::Time { write: 1, next: Some(2), position: Lsn(at) });
    resolved(120).breaks(&[]);
    resolved(110).breaks(&[ExactReads]);
    resolved(210).breaks(&[ExactReads]);
    resolved(220).breaks(&[ExactReads]);
    let skew = [always(FaultKind::SkewedClock)];
    resolved(220).breaks_under(&skew, &[ExactReads]);
    resolved(110).breaks_under(&skew, &[ExactReads]);
}

#[test]
fn a_fork_shows_its_parent_as_of_the_fork_and_nothing_crosses_later() {
    Story::new().fork(Some(120), 120).read(FORK, ON_NEW, 1).breaks(&[]);
    Story::new().fork(Some(120), 120).read(FORK, ON_NEW, 2).breaks(&[ExactBranches]);
    Story::new().fork(None, 120).read(FORK, ON_NEW, 1).breaks(&[ExactBranches]);
    let forked = || Story::new().fork(None, 220).read(FORK, ON_NEW, 2);
    forked().commit(FORK, NEW, 2, 3).commit(MAIN, OLD, 2, 4).breaks(&[]);
    forked().commit(MAIN, OLD, 2, 3).read(FORK, ON_NEW, 3).breaks(&[ExactBranches]);
    forked().commit(FORK, NEW, 2, 3).read(MAIN, Source::Writer(OLD), 3).breaks(&[ExactBranches]);
}

#[test]
fn a_log_has_one_writer_and_one_entry_at_each_position() {
    let append = |term, end, id| LogStep::Appended { term, end: Lsn(end), id, is_saved: true };
    let elect = |term, end| LogStep::Elected { term, end: Lsn(end) };
    let read = |id| LogStep::Read { from: Lsn(0), ids: vec![id] };
    let begun = || Story::new().log(elect(1, 0)).log(append(1, 64, 7));
    begun().log(elect(2, 64)).log(append(2, 128, 8)).log(read(7)).breaks(&[]);
    begun().log(elect(2, 0)).breaks(&[SavedCommitsSurvive]);
    begun().log(read(8)).breaks(&[SavedCommitsSurvive]);
    begun().log(elect(2, 64)).log(append(1, 128, 8)).breaks(&[OneWriter]);
}

#[test]
fn without_a_majority_commits_must_stop_and_reads_go_on() {
    let span = Span { start: Story::new().0.last().unwrap().span.end, end: Time::MAX };
    let outage = [Fault { span, kind: FaultKind::NoMajority, nodes: Vec::new() }];
    let page = Page { write: 1, at: Lsn(100), holds_write: false, stamp: Lsn(0), checksum: 0 };
    Story::new().breaks_under(&outage, &[MajorityOrNothing]);
    Story::new().then(Operation::Page(page)).breaks_under(&outage, &[]);
    let committed = Story::new().then(Operation::Page(page)).commit(MAIN, OLD, 2, 3);
    committed.breaks_under(&outage, &[MajorityOrNothing]);
}

#[test]
fn a_position_is_refused_only_after_its_window() {
    let refused = |seconds: Time| {
        Story::new().then(recovered()).after(seconds * SECOND, Operation::NotKept { write: 1 })
    };
    refused(3600).breaks(&[]);
    refused(3590).breaks(&[HistoryIsKept]);
    let skew = [always(FaultKind::SkewedClock)];
    refused(3600).breaks_under(&skew, &[]);
    refused(3590).breaks_under(&skew, &[HistoryIsKept]);
}

#[test]
fn a_branch_stays_until_it_is_deleted() {
    let looked_for = |is_found| Story::new().then(Operation::Lookup { branch: FORK, is_found });
    looked_for(true).breaks(&[]);
    looked_for(false).breaks(&[SavedCommitsSurvive]);
}

#[test]
fn every_trespass_must_fail() {
    let way = Trespass::OldSession;
    let tried = |has_succeeded| Operation::Trespass { branch: MAIN, way, has_succeeded };
    Story::new().then(tried(false)).breaks(&[]);
    Story::new().then(tried(true)).breaks(&[NoTrespass]);
}

#[test]
fn no_fault_excuses_an_error_that_shows_wrong_data() {
    let failed = |error| Story::new().then(Operation::Failed { doing: "audit".into(), error });
    let flips = [always(FaultKind::FlippedBits)];
    failed("Unavailable: 58030 could not read block 23505".into()).breaks_under(&flips, &[]);
    failed("Unavailable: 23505 duplicate key value".into()).breaks_under(&flips, &[ExactReads]);
    failed(format!("Damaged: {MISSHAPEN}: []")).breaks_under(&flips, &[ExactReads]);
}

#[test]
fn a_long_record_must_hold_every_kind_of_operation() {
    let head = || Operation::Head { branch: MAIN, position: Lsn(220) };
    Story::new().after(60 * SECOND, head()).breaks(&[]);
    Story::new().after(120 * SECOND, head()).breaks(&[ServiceReturns]);
}

#[test]
fn a_record_must_end_in_recovery() {
    assert_eq!(judge(&Story::new().0, &[], &[]).broken(), [ServiceReturns]);
    let stuck = Operation::Recovery { doing: "serve".into(), problem: Some("timed out".into()) };
    Story::new().then(stuck).breaks(&[ServiceReturns]);
}

#[test]
fn damage_needs_a_cause() {
    let failed = || Operation::Failed { doing: "read".into(), error: "Damaged: a layer".into() };
    let (span, kind) = (Span { start: 0, end: STEP }, FaultKind::DamagedObjects);
    Story::new().then(failed()).breaks_under(&[Fault { span, kind, nodes: Vec::new() }], &[]);
    Story::new().then(failed()).breaks(&[ServiceReturns]);
}

#[test]
fn an_old_sessions_commit_must_not_show_whatever_it_was_told() {
    let tried = || Story::new().third_write(Outcome::Forbidden);
    tried().read(MAIN, ON_NEW, 2).breaks(&[]);
    tried().read(MAIN, ON_NEW, 3).breaks(&[NoTrespass]);
}

#[test]
fn the_head_is_always_kept() {
    Story::new().then(Operation::HeadNotKept { doing: "fork".into() }).breaks(&[HistoryIsKept]);
}

#[test]
fn a_write_that_was_reported_as_failed_must_not_show() {
    let refused = || Story::new().third_write(Outcome::Refused);
    refused().read(MAIN, ON_NEW, 2).breaks(&[]);
    refused()
        .read(MAIN, ON_NEW, 3)
        .breaks_under(&[always(FaultKind::Kill)], &[FailuresHaveNoEffect]);
}

#[test]
fn a_controller_that_is_cut_from_hosts_must_leave_their_computes_alone() {
    let cut = [always(FaultKind::CutFromHosts)];
    let third = |story: Story| story.read(MAIN, ON_NEW, 2).read(MAIN, Source::Writer(NEW + 1), 2);
    third(Story::new()).breaks_under(&cut, &[ComputesLast]);
    third(Story::new().then(Operation::Disturbance { branch: MAIN })).breaks_under(&cut, &[]);
}

#[test]
fn a_controller_that_is_cut_from_hosts_stops_no_wake_for_long() {
    let cut = [always(FaultKind::CutFromHosts)];
    let refused = || Operation::Stay { problem: Some("no answer".into()) };
    Story::new().after(SECOND, refused()).breaks_under(&cut, &[]);
    Story::new().after(11 * SECOND, refused()).breaks_under(&cut, &[ServiceReturns]);
}

//! What is planned for each request, as tables.

use std::time::Duration;

use silt_api::{At, CreateBranch};
use silt_base::{ErrorKind, ImageId, Lsn, PostgresVersion, TenantId, Term};
use silt_wire::Role;
use silt_wire::protocol::control::Password;

use super::*;
use crate::branches::new_branch;
use crate::branches::wake::facts::{ForkFacts, ForkRequest};
use crate::cluster::roster::tests::{hear, name, roster_of};
use crate::history::Point;
use crate::rollback::Verified;
use crate::rows::{Eras, Now, Overuse, Policy, Receipt, RequestId, Sanitized, TenantFacts};

const PAST: Lsn = Lsn(200);
const WRITER: ComputeMode = ComputeMode::Writer;
const READER: ComputeMode = ComputeMode::ReadAt(PAST);

/// Three acceptors, and two hosts of which `a-host` has less to do.
fn roster() -> Roster {
    let mut roster = roster_of(Role::Compute, &[("a-host", 0), ("b-host", 20)]);
    for acceptor in ["a", "b", "c"] {
        hear(&mut roster, Role::Acceptor, acceptor, |_| {});
    }
    roster
}

/// `shop/main`, which has never had a compute.
fn facts(mode: ComputeMode) -> Facts {
    let (id, image, postgres) = (TenantId(1), ImageId(1), PostgresVersion::V15);
    let tenant = Tenant {
        facts: TenantFacts { id, name: "shop".into(), shard_count: 2, image, postgres },
        owns_image: false,
        database: "app".into(),
        history: Duration::ZERO,
        created_at: Timestamp(0),
        is_being_deleted: false,
        policy: Policy::default(),
    };
    let timeline = Timeline::first(tenant.facts.clone(), Lsn(100));
    let (branch, slot) =
        (new_branch("main", &timeline, Timestamp(0)), Slot::empty(timeline.id, mode));
    Facts {
        tenant,
        branch,
        timeline,
        slot,
        password: Some(Password("right".into())),
        receipt: None,
    }
}

fn point(timeline: &Timeline) -> Point {
    Point {
        timeline: timeline.clone(),
        position: PAST,
        author: Term(1),
        saved_at: None,
        may_lack_unlogged_rows: false,
    }
}

fn plan_new(facts: &Facts, roster: &Roster) -> Result<ComputePlan> {
    let start = match facts.slot.mode {
        ComputeMode::Writer => StartingPoint::Head(Verified::being_made(facts.timeline.clone())),
        ComputeMode::ReadAt(_) => StartingPoint::Past(point(&facts.timeline)),
    };
    new_compute(facts, start, roster, PlacementHints::default())
}

/// Commits a new compute.
fn running(facts: &mut Facts) {
    let plan = plan_new(facts, &roster()).unwrap();
    (facts.timeline, facts.slot) = (plan.timeline, plan.new_lease.unwrap().slot);
}

fn crowded(facts: &mut Facts) {
    (0..=DEPOSED_MAX).for_each(|_| running(facts));
}

fn stopped(facts: &mut Facts) {
    facts.branch.stops += 1;
}

fn repeated(facts: &mut Facts) {
    facts.receipt = Some(Receipt::about(RequestId::new(1), facts.branch.stops));
}

fn over_limit(facts: &mut Facts) {
    facts.tenant.policy.overuse = Overuse::ByProduction;
}

fn unsanitized(facts: &mut Facts) {
    (facts.tenant.policy.sanitized, facts.timeline.sanitized_from) = (Sanitized::InPart, None);
}

fn rotated(facts: &mut Facts) {
    facts.password = Some(Password("another".into()));
}

fn forked(facts: &mut Facts) {
    facts.branch.parent = Some((facts.branch.id, "main".into()));
    facts.branch.name = "work".into();
}

type Changes<'a> = &'a [fn(&mut Facts)];

fn facts_after(mode: ComputeMode, changes: Changes) -> Facts {
    let mut facts = facts(mode);
    changes.iter().for_each(|change| change(&mut facts));
    facts
}

#[derive(Debug, PartialEq)]
enum Answer {
    Recorded,
    New,
    Refused(ErrorKind),
}

#[test]
fn a_request_gets_the_recorded_compute_a_new_one_or_a_refusal() {
    use Answer::{New, Recorded, Refused};
    use ErrorKind::{Busy, Conflict, Denied, Superseded};
    let proven = &Password("right".into());
    let login =
        |role, mode| Occasion::Login { gateway: name("g"), role, proven, mode, stops: Some(0) };
    let (app, reader, admin) = (login("app", WRITER), login("app", READER), login("admin", WRITER));
    let (start, takeover) =
        (Occasion::Start(RequestId::new(1)), Occasion::Takeover(RequestId::new(1)));
    let mut by_ci = RequestId::new(1);
    by_ci.caller.is_forks_only = true;
    #[rustfmt::skip]
    let table: &[(Occasion, Changes, Answer)] = &[
        (app,      &[],                           New),
        (app,      &[running],                    Recorded),
        (app,      &[running, rotated],           Refused(Denied)),
        (app,      &[stopped],                    Refused(Superseded)),
        (app,      &[stopped, running],           Recorded),
        (app,      &[running, over_limit],        Refused(Conflict)),
        (app,      &[running, unsanitized],       Refused(Conflict)),
        (admin,    &[unsanitized],                New),
        (reader,   &[over_limit],                 New),
        (reader,   &[running],                    Recorded),
        (reader,   &[unsanitized],                Refused(Conflict)),
        (reader,   &[stopped],                    Refused(Superseded)),
        (start,    &[stopped],                    New),
        (start,    &[crowded],                    Recorded),
        (start,    &[repeated],                   Refused(Superseded)),
        (start,    &[over_limit],                 Refused(Conflict)),
        (takeover, &[],                           New),
        (takeover, &[running],                    New),
        (takeover, &[crowded],                    Refused(Busy)),
        (takeover, &[running, repeated],          Recorded),
        (takeover, &[repeated],                   New),
        (takeover, &[repeated, stopped],          Refused(Superseded)),
        (takeover, &[repeated, stopped, running], Recorded),
        (Occasion::Start(by_ci),    &[running],   Refused(Denied)),
        (Occasion::Takeover(by_ci), &[running],   Refused(Denied)),
    ];
    for (row, (occasion, changes, expected)) in table.iter().enumerate() {
        let answer = match recorded_compute(&facts_after(occasion.mode(), changes), *occasion) {
            Ok(Some(plan)) => plan.new_lease.map_or(Recorded, |_| New),
            Ok(None) => New,
            Err(error) => Refused(error.kind()),
        };
        assert_eq!(answer, *expected, "row {row}");
    }
}

#[test]
fn a_compute_has_the_same_rights_whether_it_is_new_or_recorded() {
    let superuser = |facts: &mut Facts| facts.branch.has_superuser = true;
    let restored = |facts: &mut Facts| facts.branch.rewinds += 1;
    let protected = |facts: &mut Facts| facts.branch.safeguards.is_protected = true;
    let never_sanitized = |facts: &mut Facts| facts.tenant.policy.sanitized = Sanitized::Never;
    #[rustfmt::skip]
    let table: &[(ComputeMode, Changes, [bool; 4])] = &[
        //                                   superuser ordinary fork  protected
        (WRITER, &[],                        [false,   false,   false, false]),
        (WRITER, &[protected],               [false,   false,   false, true]),
        (WRITER, &[restored],                [false,   true,    false, false]),
        (WRITER, &[superuser],               [false,   false,   false, false]),
        (READER, &[],                        [false,   true,    false, false]),
        (WRITER, &[forked],                  [false,   true,    true,  false]),
        (WRITER, &[forked, superuser],       [true,    false,   true,  false]),
        (WRITER, &[forked, never_sanitized], [false,   false,   true,  false]),
    ];
    for (row, &(mode, changes, expected)) in table.iter().enumerate() {
        let [has_superuser, is_app_ordinary, is_fork, is_protected] = expected;
        let mut facts = facts_after(mode, changes);
        let new = plan_new(&facts, &roster()).unwrap();
        running(&mut facts);
        let (role, proven) = ("admin", &Password("right".into()));
        let login = Occasion::Login { gateway: name("g"), role, proven, mode, stops: None };
        for plan in [new, recorded_compute(&facts, login).unwrap().unwrap()] {
            assert_eq!(plan.mode, mode, "row {row}");
            assert_eq!(plan.logins, LoginPolicy { has_superuser, is_app_ordinary }, "row {row}");
            assert_eq!(plan.config, ComputeConfig { is_fork, is_protected }, "row {row}");
            assert_eq!(plan.shards, ShardMap { count: 2 }, "row {row}");
        }
    }
}

#[test]
fn only_a_first_writer_chooses_acceptors_and_only_a_reader_pins() {
    #[rustfmt::skip]
    let table: &[(ComputeMode, Changes, usize, Option<Lsn>, usize)] = &[
        //                   acceptors, pin,   deposed
        (WRITER, &[],        3,    None,       0),
        (WRITER, &[running], 0,    None,       1),
        (READER, &[],        0,    Some(PAST), 0),
    ];
    for (row, &(mode, changes, acceptors, pin, deposed)) in table.iter().enumerate() {
        let plan = plan_new(&facts_after(mode, changes), &roster()).unwrap();
        assert_eq!(plan.first_members().map_or(0, |it| it.members.len()), acceptors, "row {row}");
        assert_eq!(plan.timeline.announcement.is_some(), mode == WRITER, "row {row}");
        assert_eq!(plan.compute.pin.map(|it| it.position), pin, "row {row}");
        assert_eq!(plan.compute.host, name("a-host"), "row {row}");
        let slot = plan.new_lease.unwrap().slot;
        assert_eq!((slot.current.unwrap().id, slot.deposed.len()), (plan.compute.id, deposed));
    }
}

#[test]
fn a_fork_gets_a_writer_only_if_that_is_wanted_and_possible() {
    let plain = CreateBranch::fork("work", "main");
    let started = CreateBranch { start: true, ..plain.clone() };
    let run = CreateBranch { ttl_seconds: Some(600), ..started.clone() };
    let past =
        |wanted: &CreateBranch| CreateBranch { at: Some(At::Position(PAST)), ..wanted.clone() };
    let no_hosts = roster_of(Role::Acceptor, &[("a", 0), ("b", 0), ("c", 0)]);
    let no_acceptors = roster_of(Role::Compute, &[("a-host", 0)]);
    #[rustfmt::skip]
    let table = [
        //                          is the writer for a run, is the moment looked up
        (&plain,        &roster(),     None,        false),
        (&started,      &roster(),     Some(false), false),
        (&run,          &roster(),     Some(true),  false),
        (&run,          &no_hosts,     None,        false),
        (&run,          &no_acceptors, None,        false),
        (&past(&plain), &roster(),     None,        true),
        (&past(&run),   &roster(),     Some(true),  false),
    ];
    for (row, (wanted, roster, is_for_a_run, needs_moment)) in table.into_iter().enumerate() {
        let Facts { tenant, branch: parent, timeline, .. } = facts(WRITER);
        let request = ForkRequest::new(&tenant, wanted, RequestId::new(1), wanted.start).unwrap();
        let facts = ForkFacts {
            tenant: tenant.clone(),
            parent,
            point: point(&timeline),
            eras: Eras::none(timeline.id),
            parent_timeline: timeline.clone(),
            now: Now { cluster: Timestamp(5), own: Timestamp(5) },
        };
        let plan = fork(facts, roster, request, name("controller"));
        assert_eq!((plan.timeline.parent, plan.branch.forked_at), (Some(timeline.id), PAST));
        assert_eq!(plan.needs_moment, needs_moment, "row {row}");
        assert_eq!(
            plan.writer.as_ref().map(|it| it.compute.is_for_a_run),
            is_for_a_run,
            "row {row}"
        );
        if let Some(writer) = plan.writer {
            assert_eq!((writer.timeline.id, &*writer.label), (plan.branch.timeline, "shop/work"));
            assert!(writer.first_members().is_some() && writer.config.is_fork, "row {row}");
        }
    }
}

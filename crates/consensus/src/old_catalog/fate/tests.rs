//! Every combination of what three members and a former one can hold and answer.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Generation, Incarnation, Lsn};

use super::FirstMembers::{Absent, Removed, Stored};
use super::*;
use crate::old_catalog::{Finding, recover};
use crate::{Acceptor, Backpressure, RequestContext, Trust};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Blank,
    Voted,
    Written,
    Tombstone,
}

/// The members, and then a former member. One without a `Trust` is silent.
#[derive(Clone, Copy, Debug)]
struct Scene([(Disk, Option<Trust>); 4]);

fn member(index: usize) -> Member {
    Member { node: format!("acceptor-{index}").parse().unwrap(), incarnation: Incarnation(1) }
}

fn membership() -> Membership {
    let members = (0..3).map(member).collect();
    Membership { generation: Generation(3), members, successors: None }
}

fn status(me: Member, disk: Disk, trust: Trust) -> Status {
    let context = RequestContext { me, silence: Duration::ZERO, room: Backpressure::Plenty };
    let mut status = Acceptor::default().status(&context);
    status.recovery_status.trust = trust;
    status.recovery_status.epochs = (0..4).map(|it| (member(it), Default::default())).collect();
    if disk != Disk::Blank {
        status.membership = Arc::new(membership());
    }
    match disk {
        Disk::Written => status.history = status.history.continued(Term(1), Lsn::ZERO, Lsn::ZERO),
        Disk::Tombstone => status.timeline_state = TimelineState::Deleted,
        Disk::Blank | Disk::Voted => {}
    }
    status
}

impl Scene {
    fn all() -> impl Iterator<Item = Self> {
        let disks = [Disk::Blank, Disk::Voted, Disk::Written, Disk::Tombstone];
        let answers = [None, Some(Trust::Recovering), Some(Trust::Behind), Some(Trust::Current)];
        let pick = move |digit: usize| (disks[digit % 4], answers[digit / 4 % 4]);
        (0..1 << 16).map(move |number| Self(std::array::from_fn(|it| pick(number >> (4 * it)))))
    }

    fn count_members(&self, is_counted: impl Fn(Disk, Option<Trust>) -> bool) -> usize {
        self.0[..3].iter().filter(|(disk, trust)| is_counted(*disk, *trust)).count()
    }

    fn has(&self, wanted: Disk) -> bool {
        self.0.iter().any(|(disk, _)| *disk == wanted)
    }

    fn shows(&self, wanted: Disk) -> bool {
        self.0.iter().any(|(disk, trust)| *disk == wanted && trust.is_some())
    }

    /// `None` while the membership is not found.
    fn fate(&self, first_members: FirstMembers, was_uploaded: bool) -> Option<Fate> {
        let answer = |(index, (disk, trust)): (_, (_, Option<_>))| {
            Some((member(index), status(member(index), disk, trust?)))
        };
        let shown = Statuses::from_iter(self.0.into_iter().enumerate().filter_map(answer));
        let Finding::Found(found) = recover(&membership(), &shown, Generation(0)) else {
            return None;
        };
        let decided = fate(&found, &shown, Some(Traces { first_members, was_uploaded }));
        let alone = fate(&found, &shown, None);
        assert!(alone == decided || matches!(alone, Fate::InDoubt(_)), "{self:?}");
        Some(decided)
    }
}

#[test]
fn a_purged_timeline_is_never_kept() {
    let has_log = |disk, _| matches!(disk, Disk::Voted | Disk::Written);
    for scene in Scene::all().filter(|it| it.count_members(has_log) <= 1) {
        let fate = scene.fate(Removed, false);
        assert_ne!(fate, Some(Fate::Kept), "{scene:?}");
        if scene.count_members(|_, trust| trust >= Some(Trust::Behind)) == 3 {
            assert_eq!(fate, Some(Fate::Purged), "{scene:?}");
        }
        // An older backup does not know that the object was stored. Any other trace is enough.
        assert_ne!(scene.fate(Absent, true), Some(Fate::Kept), "{scene:?}");
        if scene.shows(Disk::Written) || scene.shows(Disk::Tombstone) {
            assert_ne!(scene.fate(Absent, false), Some(Fate::Kept), "{scene:?}");
        }
        // The reclaim did not get as far as object storage.
        if scene.shows(Disk::Tombstone) {
            assert_ne!(scene.fate(Stored, false), Some(Fate::Kept), "{scene:?}");
        }
    }
}

#[test]
fn a_written_timeline_is_kept_as_soon_as_its_members_are_found() {
    let is_written = |disk, _| disk == Disk::Written;
    let is_old_copy = |disk, trust| disk != Disk::Written && trust != Some(Trust::Current);
    let is_possible =
        |it: &Scene| it.count_members(is_written) + it.count_members(is_old_copy).min(1) >= 2;
    for scene in Scene::all().filter(|it| !it.has(Disk::Tombstone) && is_possible(it)) {
        for was_uploaded in [false, true] {
            let fate = scene.fate(Stored, was_uploaded);
            assert!(matches!(fate, None | Some(Fate::Kept)), "{scene:?}: {fate:?}");
            // The first release stored no first members.
            let fate = scene.fate(Absent, was_uploaded);
            assert_ne!(fate, Some(Fate::Purged), "{scene:?}");
            if scene.count_members(|disk, trust| disk == Disk::Written && trust.is_some()) >= 2 {
                assert!(matches!(fate, None | Some(Fate::Kept)), "{scene:?}: {fate:?}");
            }
        }
    }
}

#[test]
fn a_timeline_whose_first_writer_was_never_elected_is_kept() {
    for scene in Scene::all().filter(|it| !it.has(Disk::Tombstone) && !it.has(Disk::Written)) {
        assert!(matches!(scene.fate(Stored, false), None | Some(Fate::Kept)), "{scene:?}");
        if scene.count_members(|_, trust| trust == Some(Trust::Current)) == 3 {
            assert_eq!(scene.fate(Absent, false), Some(Fate::Kept), "{scene:?}");
        }
    }
}

//! The rules by which acceptors witness the catalog's edition, so that an old copy of the catalog
//! is refused although no change waits for object storage.
//!
//! The catalog names its witnesses in an [`Appointment`]. While it has one, a raise is confirmed by
//! a majority of them, and only then copied to object storage. While it has none, the copy confirms
//! it. So object storage vouches for the appointment, and the witnesses for all that came after.
//!
//! `docs/internals/witnesses.md` explains why the rules are safe.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use silt_base::{Member, NodeName, planted};

/// So many starts of controllers stay in [`Raises`], although their editions are settled.
const STARTS_KEPT: usize = 16;

/// The making of one edition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Raise {
    pub edition: u64,
    /// The start of the controller that made it.
    pub start: u64,
    /// Counts that controller's attempts, since it may never learn that one was committed.
    pub attempt: u64,
}

/// Tells the catalog from another that has made the same editions. Each raise is here before it is
/// anywhere else.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Raises {
    /// Editions before this are settled: a later one is in object storage, or they were given up.
    since: u64,
    /// The last raise of each controller that has made an edition from `since` on, and of the
    /// latest [`STARTS_KEPT`] in any case. The oldest is first.
    last: Vec<Raise>,
}

impl Raises {
    /// Gives up all editions through `lost`.
    pub fn after_loss(self, lost: u64) -> Self {
        Self { since: lost + 1, ..self }
    }

    pub fn newest(&self) -> Option<Raise> {
        self.last.last().copied()
    }

    /// Whether the controller of that `start` is among those that have raised lately.
    pub fn has_start(&self, start: u64) -> bool {
        self.last.iter().any(|last| last.start == start)
    }

    pub fn has_settled(&self, raise: &Raise) -> bool {
        raise.edition < self.since
    }

    /// Whether `raise` was made on another catalog.
    pub fn lacks(&self, raise: &Raise) -> bool {
        !self.has_settled(raise) && !self.lists(raise)
    }

    /// Like [`Self::lacks`], for a controller's own raise. That is no late put of a catalog that
    /// was given up, so it counts even if a restored catalog has settled its edition.
    pub fn lacks_own(&self, raise: &Raise) -> bool {
        let may_be_crowded_out =
            self.last.iter().filter(|it| it.edition > raise.edition).count() >= STARTS_KEPT;
        self.lacks(raise)
            || !self.lists(raise) && !may_be_crowded_out && !planted::is_on("own-raises-settle")
    }

    fn lists(&self, raise: &Raise) -> bool {
        self.last.iter().any(|last| last.start == raise.start && last.attempt >= raise.attempt)
    }

    /// `copied` is an edition of this catalog that is in object storage.
    pub fn add(&mut self, raise: Raise, copied: u64) {
        self.since = self.since.max(copied);
        self.last.retain(|last| last.start != raise.start);
        self.last.push(raise);
        let older = ..self.last.len().saturating_sub(STARTS_KEPT);
        self.last.extract_if(older, |last| last.edition < self.since).for_each(drop);
    }
}

/// The disks that witness the catalog. They are never changed: it is ended, and another is made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appointment {
    /// The catalog's edition when it was made, so a later appointment has a higher one.
    pub generation: u64,
    pub members: Vec<Member>,
    /// From then on a raise needs object storage too. It is never unset.
    pub is_ending: bool,
    /// The controllers that may hold a [`Lease`], each with its start.
    #[serde(default)]
    pub holders: BTreeMap<NodeName, u64>,
}

impl Appointment {
    pub fn new(generation: u64, members: Vec<Member>) -> Self {
        Self { generation, members, is_ending: false, holders: BTreeMap::new() }
    }

    /// Whether the witnesses may be dismissed unheard. Each holder has found its own raises in this
    /// catalog as it gave up its lease, so they have confirmed nothing that it lacks.
    pub fn is_released(&self) -> bool {
        self.is_ending && (self.holders.is_empty() || planted::is_on("anyone-dismisses-witnesses"))
    }

    pub fn majority(&self) -> usize {
        if planted::is_on("one-witness-is-enough") { 1 } else { self.members.len() / 2 + 1 }
    }
}

/// What a controller shows a witness of the catalog. A witness keeps the latest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogMark {
    /// That of the [`Appointment`].
    pub generation: u64,
    pub raises: Raises,
}

/// What a witness does with a mark that it is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It agrees, once it has stored the mark in place of its own.
    Store,
    /// It agrees, since its own mark is a later one of the same catalog.
    Covered,
    Refuse,
}

impl CatalogMark {
    pub fn edition(&self) -> u64 {
        self.raises.newest().map_or(0, |raise| raise.edition)
    }

    /// The verdict of a witness that holds this mark.
    pub fn judge(&self, shown: &Self) -> Verdict {
        let is_same_generation = self.generation == shown.generation;
        let follows = match self.raises.newest() {
            _ if planted::is_on("witness-compares-counts") => shown.edition() > self.edition(),
            held => held.is_none_or(|held| !shown.raises.lacks(&held)),
        };
        if shown.generation > self.generation || is_same_generation && follows {
            Verdict::Store
        } else if is_same_generation
            && shown.raises.newest().is_some_and(|it| self.raises.lists(&it))
        {
            Verdict::Covered
        } else {
            Verdict::Refuse
        }
    }
}

/// One controller's right to have raises confirmed by the witnesses alone.
///
/// Witnesses that were dismissed while they were down do not know it, and would confirm a backup
/// that still names them. So the catalog lists the holders, and each must give its lease up first.
/// A lease does not expire: a frozen machine's clock stops, and a restore may take no time.
#[derive(Clone, Debug)]
pub struct Lease {
    /// That of this controller.
    start: u64,
    /// That of the appointment that was read last.
    generation: Option<u64>,
    is_ending: bool,
    proof: Proof,
}

/// Who has found the catalog current under this appointment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Proof {
    None,
    /// A majority of the witnesses.
    Witnesses,
    /// Object storage too, which now has an edition that lists this holder.
    WitnessesAndCopy,
}

impl Lease {
    pub fn new(start: u64) -> Self {
        Self { start, generation: None, is_ending: false, proof: Proof::None }
    }

    /// Notes a read of the appointment. Reads must not overlap.
    pub fn observe(&mut self, found: Option<&Appointment>) {
        let generation = found.map(|it| it.generation);
        if generation != self.generation {
            *self = Self { generation, ..Self::new(self.start) };
        }
        self.is_ending |= found.is_some_and(|it| it.is_ending);
    }

    /// Joins the holders, or leaves them if the appointment is ending. It is part of a raise, which
    /// fails on a catalog that lacks this controller's earlier ones.
    pub fn join_or_leave(&mut self, appointment: &mut Appointment, controller: NodeName) {
        if appointment.is_ending {
            // At once, since the controller may never learn that this raise was committed.
            self.is_ending |= self.generation == Some(appointment.generation);
            appointment.holders.retain(|_, start| *start != self.start);
        } else {
            // An earlier start keeps its place, since this one does not know its raises.
            appointment.holders.entry(controller).or_insert(self.start);
        }
    }

    /// `appointment` is as the raise that was proved has left it.
    pub fn prove(&mut self, appointment: &Appointment, proof: Proof) {
        let is_holder = appointment.holders.values().any(|start| *start == self.start)
            || planted::is_on("anyone-holds-a-lease");
        if self.generation == Some(appointment.generation) {
            self.proof = self.proof.max(if is_holder { proof } else { Proof::Witnesses });
        }
    }

    /// Whether a majority of the witnesses confirms a raise without object storage.
    pub fn is_held(&self) -> bool {
        let needs_copy = !planted::is_on("appointment-needs-no-copy");
        let needed = if needs_copy { Proof::WitnessesAndCopy } else { Proof::Witnesses };
        self.proof >= needed && !self.is_ending
    }

    /// Whether the catalog's witnesses have found it current, if it has any.
    pub fn is_catalog_vouched_for(&self) -> bool {
        self.generation.is_none() || self.proof >= Proof::Witnesses
    }
}

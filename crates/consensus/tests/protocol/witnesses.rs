//! Simulates the witnesses of the catalog's edition, while any backup may be put back at any moment.
//!
//! Controllers crash and pause between any two steps. Requests to witnesses and puts are lost or
//! arrive late, disks are lost, and object storage goes down. Whatever happens, of any two raises
//! that were confirmed, one must have been made on a catalog that had the other.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use silt_base::{Incarnation, Member, NodeName, planted};
use silt_consensus::witness::{Appointment, CatalogMark, Lease, Proof, Raise, Raises, Verdict};

use crate::member;

const SEEDS: u64 = 3000;
const STEPS: usize = 2000;
const ACCEPTORS: usize = 5;

#[derive(Clone, Default)]
struct Catalog {
    edition: u64,
    raises: Raises,
    appointment: Option<Appointment>,
    /// For the checker: its last raise, as an index into [`World::parents`].
    history: usize,
}

impl Catalog {
    fn mark(&self) -> Option<CatalogMark> {
        let generation = self.appointment.as_ref()?.generation;
        Some(CatalogMark { generation, raises: self.raises.clone() })
    }
}

/// A controller's next step. A catalog here is as the controller's raise left it.
enum Next {
    Choose,
    List,
    Commit { is_listed: bool },
    Ask { raised: Catalog, is_listed: bool },
    Put(Catalog),
    ListAgain(Catalog),
    Dismiss { generation: u64, is_heard: bool },
}

struct Controller {
    name: NodeName,
    start: u64,
    attempts: u64,
    lease: Lease,
    /// The newest raise that it has seen in the catalog, and its last listing of the copies.
    seen: Option<Raise>,
    listing: Vec<Raise>,
    own: Option<Raise>,
    next: Next,
}

enum Late {
    Request(Member, CatalogMark),
    Put(Raise),
}

struct World {
    random: ChaCha8Rng,
    is_calm: bool,
    catalog: Catalog,
    backups: Vec<Catalog>,
    copies: Vec<Raise>,
    is_store_down: bool,
    disks: BTreeMap<Member, CatalogMark>,
    down: BTreeSet<Member>,
    late: Vec<Late>,
    /// For each raise of any catalog, the one before it.
    parents: Vec<usize>,
    confirmed: Catalog,
    counts: BTreeMap<&'static str, u64>,
}

const VIOLATION: &str = "an old catalog was confirmed";
const WITHOUT_STORE: &str = "confirmed while object storage was down";
const BY_WITNESSES: &str = "confirmed by witnesses alone";
const BY_COPY: &str = "confirmed without witnesses";
const UNHEARD: &str = "dismissed unheard";
const REFUSED: &str = "refused by a witness";

impl World {
    fn new(seed: u64) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            is_calm: false,
            catalog: Catalog::default(),
            backups: vec![Catalog::default()],
            copies: Vec::new(),
            is_store_down: false,
            disks: (0..ACCEPTORS).map(|index| (member(index), CatalogMark::default())).collect(),
            down: BTreeSet::new(),
            late: Vec::new(),
            parents: vec![0],
            confirmed: Catalog::default(),
            counts: BTreeMap::new(),
        }
    }

    fn count(&mut self, event: &'static str) {
        *self.counts.entry(event).or_default() += 1;
    }

    fn is_unlucky(&mut self, chance: f64) -> bool {
        !self.is_calm && self.random.random_bool(chance)
    }

    fn start(&mut self, index: usize) -> Controller {
        // The third has the name of the first, like the replacement for a frozen machine.
        let name = format!("controller-{}", index % 2).parse().unwrap();
        let start = self.random.random();
        let (lease, listing) = (Lease::new(start), Vec::new());
        Controller {
            name,
            start,
            attempts: 0,
            lease,
            seen: None,
            listing,
            own: None,
            next: Next::List,
        }
    }

    fn descends(&self, mut history: usize, ancestor: usize) -> bool {
        while history > ancestor {
            history = self.parents[history];
        }
        history == ancestor
    }

    fn confirm(&mut self, raised: Catalog) {
        if self.descends(raised.history, self.confirmed.history) {
            self.confirmed = raised;
        } else if !self.descends(self.confirmed.history, raised.history) {
            self.count(VIOLATION);
        }
    }

    fn show(&mut self, witness: Member, mark: &CatalogMark) -> bool {
        let Some(held) = self.disks.get_mut(&witness) else { return false };
        let verdict = held.judge(mark);
        match verdict {
            Verdict::Store => *held = mark.clone(),
            Verdict::Covered => {}
            Verdict::Refuse => self.count(REFUSED),
        }
        verdict != Verdict::Refuse
    }

    fn ask(&mut self, appointment: &Appointment, mark: &CatalogMark) -> bool {
        let mut agreed = 0;
        for &witness in &appointment.members {
            if self.down.contains(&witness) || self.is_unlucky(0.05) {
                self.late.push(Late::Request(witness, mark.clone()));
            } else {
                agreed += usize::from(self.show(witness, mark));
            }
        }
        agreed >= appointment.majority()
    }

    /// Returns `None` if the controller finds the catalog old, and so stops.
    fn read(&self, controller: &mut Controller) -> Option<()> {
        let Catalog { raises, appointment, .. } = &self.catalog;
        if controller.listing.iter().chain(&controller.seen).any(|raise| raises.lacks(raise))
            || controller.own.is_some_and(|own| raises.lacks_own(&own))
        {
            return None;
        }
        controller.seen = raises.newest();
        controller.lease.observe(appointment.as_ref());
        Some(())
    }

    fn step(&mut self, controller: &mut Controller) -> Option<Next> {
        Some(match std::mem::replace(&mut controller.next, Next::Choose) {
            Next::Choose => self.read(controller).map(|()| self.choose(controller))?,
            Next::List | Next::ListAgain(_) if self.is_store_down => Next::Choose,
            Next::List => {
                controller.listing = self.copies.clone();
                Next::Commit { is_listed: true }
            }
            Next::Commit { is_listed } => {
                self.read(controller)?;
                self.raise(controller);
                match self.catalog.appointment {
                    _ if !is_listed && !controller.lease.is_held() => Next::List,
                    Some(_) => Next::Ask { raised: self.catalog.clone(), is_listed },
                    None => Next::Put(self.catalog.clone()),
                }
            }
            Next::Ask { raised, is_listed } => self.have_witnessed(controller, raised, is_listed),
            Next::Put(raised) if self.is_store_down || self.is_unlucky(0.3) => {
                self.late.extend(raised.raises.newest().map(Late::Put));
                Next::Choose
            }
            Next::Put(raised) => {
                self.copies.extend(raised.raises.newest());
                Next::ListAgain(raised)
            }
            Next::ListAgain(raised) => {
                controller.listing = self.copies.clone();
                self.read(controller)?;
                match &raised.appointment {
                    Some(it) => controller.lease.prove(it, Proof::WitnessesAndCopy),
                    None => self.count(BY_COPY),
                }
                self.confirm(raised);
                Next::Choose
            }
            Next::Dismiss { generation, is_heard } => {
                self.read(controller)?;
                let dismissed = self
                    .catalog
                    .appointment
                    .take_if(|it| it.generation == generation && (is_heard || it.is_released()));
                if dismissed.is_some() && !is_heard {
                    self.count(UNHEARD);
                }
                Next::List
            }
        })
    }

    fn choose(&mut self, controller: &Controller) -> Next {
        let wants_others = self.is_unlucky(0.03);
        match &mut self.catalog.appointment {
            Some(appointment) => appointment.is_ending |= wants_others,
            None if self.random.random_bool(0.5) => {
                let mut members = Vec::from_iter(self.disks.keys().copied());
                members.shuffle(&mut self.random);
                members.truncate(3);
                self.catalog.appointment = Some(Appointment::new(self.catalog.edition, members));
            }
            None => {}
        }
        if controller.lease.is_held() { Next::Commit { is_listed: false } } else { Next::List }
    }

    fn raise(&mut self, controller: &mut Controller) {
        let catalog = &mut self.catalog;
        self.backups.push(catalog.clone());
        catalog.edition += 1;
        controller.attempts += 1;
        let Controller { start, attempts: attempt, .. } = *controller;
        let copied = controller.listing.iter().map(|it| it.edition).max().unwrap_or(0);
        catalog.raises.add(Raise { edition: catalog.edition, start, attempt }, copied);
        controller.seen = catalog.raises.newest();
        controller.own = controller.seen;
        if let Some(appointment) = &mut catalog.appointment {
            controller.lease.join_or_leave(appointment, controller.name);
        }
        self.parents.push(std::mem::replace(&mut catalog.history, self.parents.len()));
    }

    fn have_witnessed(
        &mut self,
        controller: &mut Controller,
        raised: Catalog,
        is_listed: bool,
    ) -> Next {
        let (appointment, mark) = raised.appointment.clone().zip(raised.mark()).unwrap();
        let generation = appointment.generation;
        if !self.ask(&appointment, &mark) {
            if self.is_store_down {
                return Next::Choose;
            }
            if let Some(current) = &mut self.catalog.appointment {
                current.is_ending |= current.generation == generation;
            }
            return Next::Dismiss { generation, is_heard: false };
        }
        controller.lease.prove(&appointment, Proof::Witnesses);
        if appointment.is_ending {
            return Next::Dismiss { generation, is_heard: true };
        }
        if is_listed {
            return Next::Put(raised);
        }
        self.count(if self.is_store_down { WITHOUT_STORE } else { BY_WITNESSES });
        self.late.extend(raised.raises.newest().map(Late::Put));
        self.confirm(raised);
        Next::Choose
    }

    /// Puts back the catalog with all that is confirmed, or a backup, most often a recent one.
    /// It takes no time, so no controller notices a gap.
    fn restore(&mut self) {
        let age =
            self.random.random_range(0..self.backups.len()).min(self.random.random_range(0..12));
        self.catalog = match self.random.random_bool(0.6) {
            true => self.confirmed.clone(),
            false => self.backups[self.backups.len() - 1 - age].clone(),
        };
    }

    fn disturb(&mut self) {
        let disk = *self.disks.keys().choose(&mut self.random).unwrap();
        match self.random.random_range(0..200) {
            0..4 => self.restore(),
            4..7 => self.is_store_down = true,
            7..15 => self.is_store_down = false,
            15..21 => drop(self.down.insert(disk)),
            21..36 => drop(self.down.remove(&disk)),
            36 => {
                self.disks.remove(&disk);
                let incarnation = Incarnation(self.random.random());
                self.disks.insert(Member { incarnation, ..disk }, CatalogMark::default());
            }
            37..60 if !self.late.is_empty() => {
                match self.late.swap_remove(self.random.random_range(0..self.late.len())) {
                    Late::Request(witness, mark) => drop(self.show(witness, &mark)),
                    Late::Put(raise) => self.copies.push(raise),
                }
            }
            _ => {}
        }
    }

    fn run(&mut self, controllers: &mut [Controller], steps: usize) {
        let mut paused = None;
        for _ in 0..steps {
            if !self.is_calm {
                self.disturb();
            }
            let index = self.random.random_range(0..controllers.len());
            if self.is_unlucky(0.01) {
                paused = paused.xor(Some(index));
            }
            if paused != Some(index) {
                let controller = &mut controllers[index];
                match self.step(controller).filter(|_| !self.is_unlucky(0.01)) {
                    Some(next) => controller.next = next,
                    None => *controller = self.start(index),
                }
            }
        }
    }
}

fn storm(seed: u64) -> World {
    let mut world = World::new(seed);
    let mut controllers = Vec::from_iter((0..=seed as usize % 3).map(|it| world.start(it)));
    world.run(&mut controllers, STEPS);
    world
}

#[test]
fn no_old_catalog_is_confirmed() {
    let mut events = BTreeSet::new();
    for seed in 0..SEEDS {
        let counts = storm(seed).counts;
        assert!(!counts.contains_key(VIOLATION), "seed {seed}: {counts:?}");
        events.extend(counts.into_keys());
    }
    assert_eq!(events, [WITHOUT_STORE, BY_WITNESSES, BY_COPY, UNHEARD, REFUSED].into());
}

#[test]
fn a_put_that_is_held_up_through_a_restore_confirms_nothing() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed);
        let mut controllers = [world.start(0), world.start(1)];
        world.run(&mut controllers, STEPS);
        assert!(!world.counts.contains_key(VIOLATION), "seed {seed}: {VIOLATION}");
    }
}

#[test]
fn witnesses_are_appointed_where_there_are_none_and_again_when_all_are_lost() {
    for seed in 0..20 {
        let mut world = World { is_calm: true, ..World::new(seed) };
        let mut controllers = [world.start(0), world.start(1)];
        for life in 1..4 {
            world.run(&mut controllers, 300);
            world.counts.clear();
            world.is_store_down = true;
            world.run(&mut controllers, 30);
            assert_eq!(Vec::from_iter(world.counts.keys()), [&WITHOUT_STORE], "seed {seed}");
            world.is_store_down = false;
            let renew = |index| Member { incarnation: Incarnation(life), ..member(index) };
            world.disks = (0..ACCEPTORS).map(|it| (renew(it), CatalogMark::default())).collect();
        }
    }
}

#[test]
fn each_rule_is_needed() {
    for bug in [
        "one-witness-is-enough",
        "witness-compares-counts",
        "anyone-holds-a-lease",
        "appointment-needs-no-copy",
        "anyone-dismisses-witnesses",
        "own-raises-settle",
    ] {
        let fails = |seed| storm(seed).counts.contains_key(VIOLATION);
        assert!(planted::with(bug, || (0..SEEDS).any(fails)), "{bug} goes unnoticed");
    }
}

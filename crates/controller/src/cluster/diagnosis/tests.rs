//! Faults, and whom they take out.

use silt_wire::protocol::control::Heartbeat;

use super::*;
use crate::cluster::roster::tests::{GONE_AFTER, hear, name, roster_of};
use crate::cluster::roster::{Health, Roster};

const NODES: [(Role, &[&str]); 5] = [
    (Role::Acceptor, &["a1", "a2", "a3"]),
    (Role::PageServer, &["p1", "p2"]),
    (Role::Compute, &["h1", "h2"]),
    (Role::Gateway, &["g1", "g2"]),
    (Role::Controller, &["c1", "c2"]),
];

/// A cluster in which time passes a heartbeat at a time.
struct Scene {
    roster: Roster,
    /// Which node's check has been failing for how long.
    failing: Vec<(&'static str, Check, Duration)>,
    silent: Vec<&'static str>,
    distant: Vec<&'static str>,
    slow_flushes: Vec<(&'static str, u8)>,
    /// How often a node has been taken out or let in.
    changes: usize,
}

impl Scene {
    fn new() -> Self {
        let roster = roster_of(Role::Acceptor, &[]);
        let (failing, silent, distant, slow_flushes) = Default::default();
        let mut scene = Self { roster, failing, silent, distant, slow_flushes, changes: 0 };
        scene.after(2 * PROBATION);
        scene
    }

    fn fail(&mut self, node: &'static str, check: Check) -> &mut Self {
        self.failing.push((node, check, Duration::ZERO));
        self
    }

    fn cut(&mut self, node: &'static str, peers: &[&str]) -> &mut Self {
        peers.iter().for_each(|peer| _ = self.fail(node, Check::Peer(name(peer))));
        self
    }

    /// The nodes that are not up after `time`.
    fn after(&mut self, time: Duration) -> Vec<(String, Health)> {
        for _ in 0..time.as_millis() / Heartbeat::INTERVAL.as_millis() {
            self.changes += self.roster.tick(Heartbeat::INTERVAL).len();
            self.failing.iter_mut().for_each(|(.., lasted)| *lasted += Heartbeat::INTERVAL);
            for (role, nodes) in NODES {
                for node in nodes.iter().filter(|node| !self.silent.contains(node)) {
                    let own = self.failing.iter().filter(|(whose, ..)| whose == node);
                    let symptoms =
                        own.map(|&(_, check, lasted)| Symptom { check, lasted, error: None });
                    hear(&mut self.roster, role, node, |it| {
                        it.status.symptoms = symptoms.collect();
                        it.status.is_distant = self.distant.contains(node);
                        let slow = self.slow_flushes.iter().find(|(whose, _)| whose == node);
                        it.status.slow_flushes = slow.map_or(0, |it| it.1);
                    });
                }
            }
        }
        let unfit = self.roster.all().filter(|node| node.health != Health::Up);
        unfit.map(|node| (node.row.name.to_string(), node.health)).collect()
    }
}

fn only(node: &str, health: Health) -> Vec<(String, Health)> {
    vec![(node.to_owned(), health)]
}

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[test]
fn a_hung_disk_takes_a_node_out_by_steps_and_it_comes_back_after_probation() {
    let mut scene = Scene::new();
    scene.fail("a1", Check::Disk);
    assert_eq!(scene.after(seconds(3)), []);
    assert_eq!(scene.after(seconds(2)), only("a1", Health::Degraded));
    assert_eq!(scene.after(seconds(5)), only("a1", Health::Broken));
    assert_eq!(scene.after(GONE_AFTER), only("a1", Health::Gone));
    scene.failing.clear();
    assert_eq!(scene.after(seconds(2)), only("a1", Health::Degraded));
    assert_eq!(scene.after(PROBATION), []);
    assert_eq!(scene.changes, 3, "degraded, broken, and back");
}

#[test]
fn a_host_that_is_cut_from_storage_is_blamed_and_the_storage_is_not() {
    for peers in [&["a1", "a2", "a3"][..], &["a1", "a2"], &["p1", "p2"]] {
        assert_eq!(Scene::new().cut("h1", peers).after(seconds(3)), only("h1", Health::Broken));
    }
    assert_eq!(Scene::new().cut("h1", &["a1", "p1"]).after(seconds(30)), []);
}

#[test]
fn a_node_that_most_cannot_reach_is_blamed_and_they_are_not() {
    let mut scene = Scene::new();
    scene.cut("h1", &["p1"]).cut("h2", &["p1"]).cut("g1", &["h2"]);
    let expected = [only("g1", Health::Degraded), only("p1", Health::Broken)].concat();
    assert_eq!(scene.after(seconds(3)), expected);
}

#[test]
fn a_fault_that_all_have_takes_out_nobody_even_if_they_notice_it_apart() {
    let mut scene = Scene::new();
    scene.fail("p1", Check::ObjectStorage).after(seconds(5));
    scene.fail("p2", Check::ObjectStorage).after(seconds(60));
    scene.failing.remove(0);
    scene.after(seconds(2));
    scene.failing.clear();
    assert_eq!((scene.after(seconds(10)), scene.changes), (vec![], 0));
}

#[test]
fn hosts_are_not_blamed_for_acceptors_that_die_or_have_just_returned() {
    let mut scene = Scene::new();
    scene.silent = vec!["a1", "a2"];
    scene.cut("h1", &["a1", "a2"]).after(seconds(10));
    scene.silent.clear();
    assert_eq!((scene.after(seconds(2)), scene.changes), (vec![], 0));
}

#[test]
fn a_host_that_is_back_from_a_partition_is_not_broken_by_the_pings_that_it_lost() {
    let mut scene = Scene::new();
    scene.silent.push("h1");
    scene.cut("h1", &["a1", "a2", "a3"]).after(seconds(20));
    scene.silent.clear();
    assert_eq!(scene.after(seconds(3)), only("h1", Health::Degraded));
    assert_eq!(scene.after(seconds(3)), only("h1", Health::Broken), "by now they are new ones");
}

#[test]
fn a_controller_that_stood_still_beside_a_host_does_not_blame_it_for_that_time() {
    let mut scene = Scene::new();
    scene.failing.extend(["g1", "g2"].map(|it| (it, Check::Peer(name("h1")), seconds(6))));
    scene.roster.note_gap(seconds(6));
    assert_eq!((scene.after(seconds(3)), scene.changes), (vec![], 0));
    assert_eq!(scene.after(seconds(3)), only("h1", Health::Broken));
}

#[test]
fn the_last_host_is_let_back_in() {
    let mut scene = Scene::new();
    assert_eq!(scene.fail("h1", Check::Disk).after(seconds(5)), only("h1", Health::Degraded));
    scene.silent.push("h2");
    assert_eq!(scene.after(seconds(4)), only("h2", Health::Down));
}

#[test]
fn a_silent_host_is_down_sooner_if_gateways_miss_it_too() {
    let mut scene = Scene::new();
    scene.silent.push("h1");
    scene.cut("g1", &["h1"]).cut("g2", &["h1"]);
    assert_eq!(scene.after(seconds(2)), only("h1", Health::Down));
}

#[test]
fn a_host_that_fails_starts_gets_none_for_a_while() {
    let mut scene = Scene::new();
    (0..FAILED_STARTS_MAX).for_each(|_| scene.roster.note_start(name("h2"), &[name("h1")]));
    assert_eq!(scene.after(seconds(1)), only("h1", Health::Degraded));
    assert_eq!(scene.after(FAILED_STARTS_COUNT_FOR + PROBATION), []);
}

#[test]
fn a_controller_without_the_catalog_does_not_lead() {
    let mut scene = Scene::new();
    scene.fail("c1", Check::Catalog).after(seconds(3));
    assert!(scene.roster.is_leader(name("c2")) && !scene.roster.is_leader(name("c1")));
}

#[test]
fn a_slow_zone_gets_no_new_work_and_gives_up_its_shards_but_keeps_its_acceptor() {
    let mut scene = Scene::new();
    scene.distant = vec!["a1", "c1", "g1", "h1", "p1"];
    let out = ["c1", "g1", "h1", "p1"].map(|node| (node.to_owned(), Health::Degraded));
    assert_eq!(scene.after(seconds(1)), out);
    assert_eq!(scene.after(2 * GONE_AFTER), out, "nothing on it is ended");
    assert_eq!(["p1", "p2"].map(|it| scene.roster.gives_up_shards(name(it))), [true, false]);
    scene.distant.clear();
    assert_eq!(scene.after(2 * PROBATION), []);
}

#[test]
fn slowness_takes_out_only_the_exception_and_hides_no_other_fault() {
    let mut scene = Scene::new();
    scene.slow_flushes = vec![("h1", 3), ("p1", 4), ("p2", 1), ("a1", 2)];
    assert_eq!(scene.after(seconds(9)), only("h1", Health::Degraded));
    scene.slow_flushes.push(("h2", 4));
    scene.distant = vec!["c1", "c2", "g1", "g2", "h1", "h2", "p1", "p2"];
    assert_eq!(scene.after(2 * PROBATION), []);
    assert_eq!(scene.fail("h2", Check::Disk).after(seconds(10)), only("h2", Health::Broken));
}

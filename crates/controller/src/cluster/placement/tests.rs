//! Choices among the nodes of a made-up roster.

use silt_api::Timestamp;
use silt_base::{ErrorKind, Generation, Incarnation};
use silt_consensus::reconfiguration::successors;

use super::*;
use crate::cluster::roster::tests::{hear, name, roster_of};

fn names(members: &[Member]) -> Vec<&str> {
    members.iter().map(|member| member.node.as_str()).collect()
}

fn owned_by(node: &str, since: u64) -> Owner {
    Owner { node: name(node), generation: Generation(1), since: Timestamp(since) }
}

#[test]
fn acceptors_are_in_different_zones_before_they_are_the_lightest() {
    let loads = [("a1", 1), ("a2", 0), ("b1", 5), ("c1", 9), ("c2", 8)];
    let mut roster = roster_of(Role::Acceptor, &loads);
    assert_eq!(names(&members(&roster).unwrap()), ["a2", "b1", "c2"]);
    hear(&mut roster, Role::Acceptor, "b1", |node| node.health = Health::Down);
    assert_eq!(names(&members(&roster).unwrap()), ["a2", "c2", "a1"]);
}

#[test]
fn a_new_log_may_have_one_member_that_is_down_but_not_two() {
    let mut roster = roster_of(Role::Acceptor, &[("a", 0), ("b", 0), ("c", 0)]);
    hear(&mut roster, Role::Acceptor, "a", |node| node.health = Health::Down);
    assert_eq!(names(&members(&roster).unwrap()), ["b", "c", "a"]);
    hear(&mut roster, Role::Acceptor, "b", |node| node.health = Health::Down);
    assert_eq!(members(&roster).unwrap_err().kind(), ErrorKind::Unavailable);
}

#[test]
fn witnesses_that_shared_a_zone_during_an_outage_give_way_after_it() {
    let mut roster = roster_of(Role::Acceptor, &[("a1", 0), ("a2", 1), ("b1", 0), ("c1", 0)]);
    hear(&mut roster, Role::Acceptor, "c1", |node| node.health = Health::Down);
    let crowded = witnesses(&roster).unwrap();
    assert_eq!(names(&crowded), ["a1", "b1", "a2"]);
    assert!(!has_better_witnesses(&roster, &crowded));
    hear(&mut roster, Role::Acceptor, "c1", |node| node.health = Health::Up);
    assert!(has_better_witnesses(&roster, &crowded));
    assert!(!has_better_witnesses(&roster, &witnesses(&roster).unwrap()));
}

#[test]
fn a_new_log_may_have_one_doubtful_disk_but_not_two() {
    let mut roster = roster_of(Role::Acceptor, &[("a", 0), ("b", 0), ("c", 0)]);
    hear(&mut roster, Role::Acceptor, "a", |node| node.row.incarnation = Some(Incarnation(2)));
    assert_eq!(names(&members(&roster).unwrap()), ["a", "b", "c"]);
    hear(&mut roster, Role::Acceptor, "b", |node| node.row.incarnation = Some(Incarnation(2)));
    assert!(members(&roster).unwrap_err().to_string().contains("a and b are on new disks"));
    hear(&mut roster, Role::Acceptor, "d", |node| node.status.load = 9);
    assert_eq!(names(&members(&roster).unwrap()), ["a", "c", "d"]);
}

#[test]
fn only_the_move_that_adds_a_second_doubtful_disk_makes_them_a_majority() {
    let mut roster = roster_of(Role::Acceptor, &[("a", 0), ("b", 0), ("c", 0)]);
    let mut members = members(&roster).unwrap();
    for (node, majority) in [("a", &[][..]), ("b", &["a", "b"]), ("c", &[])] {
        hear(&mut roster, Role::Acceptor, node, |it| it.row.incarnation = Some(Incarnation(2)));
        let successors = successors(&roster, &members);
        let joint = Membership { generation: Generation(2), members, successors };
        assert_eq!(names(&new_doubtful_majority(&roster, &joint)), majority);
        members = joint.successors.unwrap();
    }
}

#[test]
fn an_emptied_acceptor_succeeds_itself() {
    let mut roster = roster_of(Role::Acceptor, &[("a", 0), ("b", 0), ("c", 0)]);
    let before = members(&roster).unwrap();
    assert_eq!(successors(&roster, &before), None);
    hear(&mut roster, Role::Acceptor, "b", |node| node.row.incarnation = Some(Incarnation(2)));
    let reborn = Member { node: name("b"), incarnation: Incarnation(2) };
    assert_eq!(successors(&roster, &before), Some(vec![before[0], reborn, before[2]]));
}

#[test]
fn an_acceptor_is_replaced_only_when_gone_and_only_by_one_that_is_up() {
    let mut roster = roster_of(Role::Acceptor, &[("a", 0), ("b", 0), ("c", 0)]);
    let before = members(&roster).unwrap();
    hear(&mut roster, Role::Acceptor, "c", |node| node.health = Health::Gone);
    assert_eq!(successors(&roster, &before), None);
    hear(&mut roster, Role::Acceptor, "d", |_| ());
    assert_eq!(names(&successors(&roster, &before).unwrap()), ["a", "b", "d"]);
    hear(&mut roster, Role::Acceptor, "c", |node| node.health = Health::Down);
    assert_eq!(successors(&roster, &before), None);
}

#[test]
fn a_new_shard_avoids_a_server_with_few_timelines_but_much_work() {
    let mut roster = roster_of(Role::PageServer, &[("many", 50)]);
    hear(&mut roster, Role::PageServer, "few", |node| node.status.busy_percent = 60);
    assert_eq!(owner(&roster, &[]), Some(name("many")));
}

#[test]
fn shards_of_one_tenant_go_to_different_servers_and_zones() {
    let roster = roster_of(Role::PageServer, &[("a1", 0), ("a2", 1), ("b1", 9)]);
    let mut owners = Vec::new();
    for _ in 0..4 {
        owners.extend(owner(&roster, &owners));
    }
    assert_eq!(owners, ["a1", "b1", "a2", "b1"].map(name));
}

#[test]
fn a_shard_stays_through_a_restart_and_leaves_a_server_that_is_down() {
    let mut roster = roster_of(Role::PageServer, &[("a", 0), ("b", 0)]);
    hear(&mut roster, Role::PageServer, "a", |node| node.health = Health::Starting);
    assert_eq!(rescuer(&roster, TenantId(1), &[name("a")], 0), None);
    hear(&mut roster, Role::PageServer, "a", |node| node.health = Health::Down);
    assert_eq!(rescuer(&roster, TenantId(1), &[name("a")], 0), Some(name("b")));
}

#[test]
fn only_a_newer_and_much_lighter_server_takes_load() {
    let roster = roster_of(Role::PageServer, &[("a", 30), ("b", 12), ("c", 5)]);
    assert_eq!(reliever(&roster, owned_by("a", 99), &[]), Some(name("c")));
    assert_eq!(reliever(&roster, owned_by("a", 101), &[]), None);
    assert_eq!(reliever(&roster, owned_by("b", 99), &[]), None);
    assert_eq!(reliever(&roster, owned_by("a", 99), &[name("c")]), None);
}

#[test]
fn the_readers_of_a_silent_server_are_spread() {
    let roster = roster_of(Role::PageServer, &[("a", 0), ("b", 0), ("c", 0), ("d", 0)]);
    let routes =
        Vec::from_iter((0..300).map(|_| route(&roster, TenantId::generate(), name("a"), &[])));
    for second in ["b", "c", "d"].map(name) {
        assert!(routes.iter().any(|route| route[..2] == [name("a"), second]));
    }
}

#[test]
fn a_route_spans_three_zones() {
    let servers = [("a1", 0), ("a2", 0), ("a3", 0), ("b1", 0), ("b2", 7), ("c1", 8), ("c2", 9)];
    let roster = roster_of(Role::PageServer, &servers);
    for tenant in (0..100).map(TenantId) {
        let route = route(&roster, tenant, name("a1"), &[]);
        let mut zones = Vec::from_iter(route.iter().map(|server| &server.as_str()[..1]));
        zones.sort_unstable();
        assert_eq!(zones, ["a", "b", "c"]);
    }
}

#[test]
fn a_server_that_was_drained_or_silent_takes_load_again() {
    let absences: [fn(&mut Known); 2] =
        [|node| node.row.is_draining = true, |node| node.health = Health::Down];
    for absence in absences {
        let mut roster = roster_of(Role::PageServer, &[("busy", 20), ("back", 0)]);
        let (generation, since) = (silt_base::Generation(1), silt_api::Timestamp(200));
        let owner = Owner { node: name("busy"), generation, since };
        assert_eq!(reliever(&roster, owner, &[]), None);
        hear(&mut roster, Role::PageServer, "back", absence);
        roster.note_absences(silt_api::Timestamp(300));
        hear(&mut roster, Role::PageServer, "back", |_| ());
        assert_eq!(reliever(&roster, owner, &[]), Some(name("back")));
    }
}

#[test]
fn members_are_spread_over_one_more_zone_only_while_all_are_well() {
    let loads = [("a1", 1), ("a2", 7), ("a3", 0), ("b1", 5), ("c1", 9), ("c2", 8)];
    let mut roster = roster_of(Role::Acceptor, &loads);
    let member = |node| roster.get(name(node)).unwrap().row.member().unwrap();
    let [crowded, apart] = [["a1", "a2", "b1"], ["a1", "c1", "b1"]].map(|it| it.map(member));
    assert_eq!(names(&spread(&roster, &crowded).unwrap()), ["a1", "c2", "b1"]);
    assert_eq!(spread(&roster, &apart), None);

    hear(&mut roster, Role::Acceptor, "c2", |node| node.row.is_draining = true);
    assert_eq!(names(&spread(&roster, &crowded).unwrap()), ["a1", "c1", "b1"]);
    hear(&mut roster, Role::Acceptor, "b1", |node| node.health = Health::Down);
    assert_eq!(spread(&roster, &crowded), None);
    hear(&mut roster, Role::Acceptor, "b1", |node| node.health = Health::Up);
    hear(&mut roster, Role::Acceptor, "c1", |node| node.health = Health::Down);
    assert_eq!(spread(&roster, &crowded), None);
}

#[test]
fn a_shard_fails_over_to_the_server_that_was_second_in_its_route() {
    let mut roster = roster_of(Role::PageServer, &[]);
    for (server, load) in [("a", 0), ("b", 0), ("c", 50), ("d", 90)] {
        hear(&mut roster, Role::PageServer, server, |node| node.status.load = load);
    }
    let tenants = || (0..20).map(TenantId);
    let standbys = Vec::from_iter(tenants().map(|it| routes(&roster, it, &[name("a")])[0][1]));
    hear(&mut roster, Role::PageServer, "a", |node| node.row.is_draining = true);
    let rescuers = tenants().filter_map(|it| successor(&roster, it, &[name("a")], 0));
    assert_eq!(Vec::from_iter(rescuers), standbys);
}

#[test]
fn the_shards_of_one_owner_go_to_different_servers_and_each_to_its_standby() {
    let mut roster = roster_of(Role::PageServer, &[("a", 0), ("b", 0), ("c", 0), ("d", 0)]);
    let before = ["a", "b", "c", "d"].map(name).repeat(3);
    let counts = |owners: &[_]| ["a", "b", "c", "d"].map(|it| count_of(name(it), owners));
    let planned = Vec::from_iter((0..20).map(|it| routes(&roster, TenantId(it), &before)));
    hear(&mut roster, Role::PageServer, "a", |node| node.health = Health::Down);
    for (tenant, routes) in (0..).map(TenantId).zip(planned) {
        let mut owners = before.clone();
        for number in (0..owners.len()).filter(|it| before[*it] == name("a")) {
            owners[number] = rescuer(&roster, tenant, &owners, number).unwrap();
            assert_eq!(owners[number], routes[number][1]);
        }
        assert_eq!(counts(&owners), [0, 4, 4, 4]);
    }
}

//! Takes work off a page server whose machine is much busier or slower than others, or whose disk is full.
//!
//! Any page server can read for any shard, once it follows the log too. That is worth its cost for
//! a popular tenant, whom no move would help, so others stand in for some of its forks. The shards
//! of all other tenants move.

use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{NodeName, TenantId};
use silt_wire::Role;
use silt_wire::protocol::pages::{RESIDENT_BYTES, RESIDENT_LIMIT_BYTES, SHARDS_WITHOUT_ROOM};

use super::roster::{Health, Known, Roster};
use crate::rows::Owner;

/// Below this a server answers about as fast as an idle one, and its caches are the warmest.
const SHARES_READS_FROM_PERCENT: u8 = 50;
const SHEDS_SHARDS_FROM_PERCENT: u8 = 70;
/// A shard that is itself the cause of the work moves no more often than this.
const STAY_MIN: Duration = Duration::from_secs(300);
/// Disks count as equally full within so many steps, so that a burst of new tenants still spreads.
const FULLNESS_STEPS: u64 = 4;
/// A shard moves for lack of room only to where it can grow by one part in this many.
const GROWTH_DIVISOR: u64 = 4;

/// The server that a new fork should read from in place of the owner, who is first in `route`.
///
/// A much faster one takes every fork. Otherwise the two share them in proportion to their idle
/// time, as `lot`, from 0 to 1, falls.
pub fn stand_in(
    roster: &Roster,
    tenant: TenantId,
    route: &[NodeName],
    lot: f64,
) -> Option<NodeName> {
    let mut servers = route.iter().filter_map(|name| roster.get(*name));
    let owner = servers.next().filter(|owner| owner.status.popular.contains(&tenant))?;
    let is_faster = |other: &&Known| {
        let has_room = other.status.busy_percent < SHARES_READS_FROM_PERCENT;
        is_fit(other) && has_room && owner.is_slower_than(other)
    };
    if let Some(faster) = servers.clone().find(is_faster) {
        return Some(faster.row.name);
    }
    let is_busy = owner.status.busy_percent >= SHARES_READS_FROM_PERCENT;
    let other = servers.find(|other| is_busy && can_help(other, owner))?;
    let idle = |node: &Known| 100.0 - f64::from(node.status.busy_percent);
    (lot * (idle(owner) + idle(other)) < idle(other)).then_some(other.row.name)
}

/// Where a shard of an awake tenant should go because its owner is overworked.
pub fn new_owner(
    roster: &Roster,
    tenant: TenantId,
    current: Owner,
    siblings: &[NodeName],
    now: Timestamp,
) -> Option<NodeName> {
    let owner = roster.get(current.node).filter(|owner| {
        owner.status.busy_percent >= SHEDS_SHARDS_FROM_PERCENT
            && !owner.status.popular.contains(&tenant)
            && current.since + STAY_MIN <= now
    })?;
    let others = roster.of(Role::PageServer).filter(|other| {
        let has_room = other.status.busy_percent < SHARES_READS_FROM_PERCENT;
        has_room && can_help(other, owner) && !siblings.contains(&other.row.name)
    });
    others.min_by_key(|other| other.status.busy_percent).map(|other| other.row.name)
}

/// Whether a page server has active shards that it cannot hold on its disk.
pub fn lacks_room(server: &Known) -> bool {
    server.figure(SHARDS_WITHOUT_ROOM) > 0
}

/// Ranks page servers by how much of their disks resident shards take, the emptiest first.
pub fn fullness(server: &Known) -> (bool, u64) {
    let limit = server.figure(RESIDENT_LIMIT_BYTES).max(1);
    (lacks_room(server), server.figure(RESIDENT_BYTES).saturating_mul(FULLNESS_STEPS) / limit)
}

/// Where a shard of `bytes` should go because its owner's disk has no room for it.
pub fn roomier_owner(
    roster: &Roster,
    current: Owner,
    siblings: &[NodeName],
    bytes: u64,
) -> Option<NodeName> {
    let room =
        |it: &Known| it.figure(RESIDENT_LIMIT_BYTES).saturating_sub(it.figure(RESIDENT_BYTES));
    let others = roster.of(Role::PageServer).filter(|other| {
        is_fit(other)
            && other.row.name != current.node
            && room(other) >= bytes.saturating_add(bytes / GROWTH_DIVISOR)
    });
    others.max_by_key(|it| (!siblings.contains(&it.row.name), room(it))).map(|it| it.row.name)
}

fn can_help(other: &Known, owner: &Known) -> bool {
    is_fit(other) && owner.is_busier_than(other)
}

fn is_fit(server: &Known) -> bool {
    server.health == Health::Up && server.takes_work()
}

#[cfg(test)]
mod tests {
    use silt_base::Generation;

    use super::*;
    use crate::cluster::roster::tests::{hear, name, roster_of};

    const POPULAR: TenantId = TenantId(1);
    const ORDINARY: TenantId = TenantId(2);

    fn servers(busy_percents: [u8; 3]) -> Roster {
        let mut roster = roster_of(Role::PageServer, &[]);
        for (server, percent) in ["a", "b", "c"].into_iter().zip(busy_percents) {
            hear(&mut roster, Role::PageServer, server, |node| {
                node.status.busy_percent = percent;
                node.status.popular = vec![POPULAR];
            });
        }
        roster
    }

    #[test]
    fn a_popular_tenant_s_forks_go_to_the_first_server_that_is_much_less_busy() {
        let route = ["a", "b", "c"].map(name);
        let chosen = |percents, tenant, lot| stand_in(&servers(percents), tenant, &route, lot);
        assert_eq!(chosen([80, 20, 0], POPULAR, 0.79), Some(name("b")));
        assert_eq!(chosen([80, 20, 0], POPULAR, 0.81), None);
        assert_eq!(chosen([80, 75, 40], POPULAR, 0.0), Some(name("c")));
        assert_eq!(chosen([80, 20, 0], ORDINARY, 0.0), None);
        assert_eq!(chosen([40, 0, 0], POPULAR, 0.0), None);
        assert_eq!(chosen([95, 94, 93], POPULAR, 0.0), None, "they may share one machine");
    }

    #[test]
    fn a_popular_tenant_s_forks_leave_an_owner_that_its_hypervisor_slows() {
        let chosen = |busy: [u8; 3], stolen: [u8; 3], tenant| {
            let (mut roster, route) = (roster_of(Role::PageServer, &[]), ["a", "b", "c"]);
            for (at, server) in route.into_iter().enumerate() {
                hear(&mut roster, Role::PageServer, server, |Known { status, .. }| {
                    (status.busy_percent, status.stolen_percent) = (busy[at], stolen[at]);
                    (status.popular, status.machine) = (vec![POPULAR], Some(server.into()));
                });
            }
            stand_in(&roster, tenant, &route.map(name), 0.99)
        };
        assert_eq!(chosen([30, 20, 20], [50, 10, 10], POPULAR), Some(name("b")));
        assert_eq!(chosen([30, 20, 20], [50, 40, 10], POPULAR), Some(name("c")));
        assert_eq!(chosen([30, 20, 20], [30, 10, 10], POPULAR), None);
        assert_eq!(chosen([30, 60, 60], [50, 10, 10], POPULAR), None);
        assert_eq!(chosen([30, 20, 20], [50, 10, 10], ORDINARY), None);
    }

    #[test]
    fn shards_go_where_the_disk_has_room() {
        let mut roster = roster_of(Role::PageServer, &[]);
        for (server, bytes, timelines) in [("a", 900, 1), ("b", 600, 2), ("c", 200, 50)] {
            hear(&mut roster, Role::PageServer, server, |node| {
                let figures = [(RESIDENT_BYTES.into(), bytes), (RESIDENT_LIMIT_BYTES.into(), 1000)];
                (node.status.figures, node.status.load) = (figures.into(), timelines);
            });
        }
        assert_eq!(crate::cluster::placement::owner(&roster, &[]), Some(name("c")));
        let owner = Owner { node: name("a"), generation: Generation(1), since: Timestamp(0) };
        assert_eq!(roomier_owner(&roster, owner, &[], 300), Some(name("c")));
        assert_eq!(roomier_owner(&roster, owner, &[name("c")], 300), Some(name("b")));
        assert_eq!(roomier_owner(&roster, owner, &[], 700), None, "it could not grow");
    }

    #[test]
    fn other_tenants_leave_an_overworked_server_but_do_not_keep_moving() {
        let owner = Owner { node: name("a"), generation: Generation(1), since: Timestamp(0) };
        let later = owner.since + STAY_MIN;
        let chosen = |percents, tenant, now| new_owner(&servers(percents), tenant, owner, &[], now);
        assert_eq!(chosen([80, 30, 10], ORDINARY, later), Some(name("c")));
        assert_eq!(chosen([80, 30, 10], ORDINARY, Timestamp(1)), None);
        assert_eq!(chosen([80, 30, 10], POPULAR, later), None);
        assert_eq!(chosen([80, 60, 60], ORDINARY, later), None);
    }
}

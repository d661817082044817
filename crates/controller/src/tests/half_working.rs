//! A controller that cannot call the host of `main`'s compute, while others can, or has just started.

use std::time::Duration;

use silt_api::{FIRST_BRANCH, Timestamp};
use silt_base::{BootId, ComputeId};
use silt_wire::ComputeMode;
use silt_wire::Role;
use silt_wire::health::{Check, Symptom};

use super::fixture::{Fixture, heartbeat, name};
use crate::Controller;
use crate::branches::{BranchPath, Occasion};
use crate::cluster::hosts::{self, PlacementHints};
use crate::cluster::roster::Health;
use crate::rows::{Compute, Owners, RequestId, Slot};

/// It sorts first, so it would lead.
const ME: (Role, &str) = (Role::Controller, "controller");
const OTHER: (Role, &str) = (Role::Controller, "other");
const GATEWAY: (Role, &str) = (Role::Gateway, "gateway");
const HOST: (Role, &str) = (Role::Compute, "host");
const SERVER: (Role, &str) = (Role::PageServer, "first");

impl Fixture {
    pub async fn with_a_compute() -> Self {
        let fixture = Self::new().await;
        fixture.pass(1, &[HOST], &[]);
        let compute = Compute {
            id: ComputeId(1),
            host: name(HOST.1),
            host_boot: BootId(1),
            is_for_a_run: false,
            timeline: fixture.main.reference(),
            pin: None,
            created_at: Timestamp(0),
        };
        fixture.put(&compute).await;
        fixture
            .put(&Slot {
                current: Some(compute),
                ..Slot::empty(fixture.main.id, ComputeMode::Writer)
            })
            .await;
        fixture
    }

    /// Lets `seconds` pass with heartbeats from nodes that reach the host, and from some that do not.
    fn pass(&self, seconds: u32, reaching: &[(Role, &str)], missing: &[(Role, &str)]) {
        let (nodes, lasted) = (&self.controller.nodes, Duration::from_secs(3));
        for _ in 0..seconds {
            for node in reaching.iter().chain(missing).chain([&SERVER]) {
                let mut heartbeat = heartbeat(node.0, node.1);
                let symptom = Symptom { check: Check::Peer(name(HOST.1)), lasted, error: None };
                heartbeat.status.symptoms.extend(missing.contains(node).then_some(symptom));
                nodes.hear(&heartbeat).unwrap();
            }
            nodes.roster().tick(Duration::from_secs(1));
        }
    }

    pub async fn has_lease(&self) -> bool {
        self.controller.computes.writer(self.main.id).await.unwrap().is_some()
    }

    async fn try_to_wake(&self, patience: Duration) {
        let path = BranchPath { tenant: &self.tenant, name: FIRST_BRANCH };
        let wake = self.controller.waker.wake(path, Occasion::Start(RequestId::new(2)));
        tokio::time::timeout(patience, wake).await.ok();
    }
}

#[tokio::test]
async fn a_wake_ends_no_lease_while_anyone_reaches_the_host() {
    let (fixture, spare) = (Fixture::with_a_compute().await, (Role::Compute, "spare"));
    for (reaching, missing) in [(OTHER, GATEWAY), (GATEWAY, OTHER)] {
        fixture.pass(10, &[reaching, spare], &[ME, missing]);
        fixture.try_to_wake(Duration::from_millis(500)).await;
        assert!(fixture.has_lease().await, "{reaching:?} reaches it");
    }
    fixture.pass(4, &[], &[ME, OTHER, GATEWAY]);
    fixture.try_to_wake(Duration::from_secs(60)).await;
    assert!(fixture.has_lease().await, "no other host could have taken over");
    fixture.pass(1, &[spare], &[ME, OTHER, GATEWAY]);
    fixture.try_to_wake(Duration::from_secs(60)).await;
    let writer = fixture.controller.computes.writer(fixture.main.id).await.unwrap();
    assert!(writer.is_none_or(|it| it.id != ComputeId(1)));
}

#[tokio::test]
async fn a_sleeping_tenant_s_shard_leaves_only_a_server_that_stays_away() {
    let fixture = Fixture::new().await;
    let Controller { nodes, healer, rows, .. } = &fixture.controller;
    for (seconds, owner) in [(30, "first"), (35, "second")] {
        for _ in 0..seconds {
            for (role, node) in [ME, GATEWAY, (Role::PageServer, "second")] {
                nodes.hear(&heartbeat(role, node)).unwrap();
            }
            nodes.roster().tick(Duration::from_secs(1));
        }
        let server = nodes.roster().get(name(SERVER.1)).cloned().unwrap();
        assert!(server.is_down() && healer.heal(&server).await.unwrap());
        let owners = rows.get(&Owners::at(fixture.main.tenant.id)).await.unwrap().unwrap();
        assert_eq!(owners.shards[0].node, name(owner));
    }
}

#[tokio::test]
async fn the_healer_ends_no_lease_while_another_controller_reaches_the_host() {
    let fixture = Fixture::with_a_compute().await;
    let heal = async || {
        let host = fixture.controller.nodes.roster().get(name(HOST.1)).cloned().unwrap();
        assert_eq!(host.health, Health::Gone);
        fixture.controller.healer.heal(&host).await.unwrap();
    };
    fixture.pass(700, &[OTHER, GATEWAY], &[ME]);
    heal().await;
    assert!(fixture.has_lease().await);
    fixture.pass(1, &[GATEWAY], &[ME, OTHER]);
    heal().await;
    assert!(!fixture.has_lease().await);
}

#[tokio::test]
async fn a_run_outlives_a_few_seconds_in_which_its_host_fails_link_checks() {
    let fixture = Fixture::with_a_compute().await;
    let (computes, spare) = (&fixture.controller.computes, (Role::Compute, "spare"));
    let primary = computes.writer(fixture.main.id).await.unwrap().unwrap();
    let run = Compute { is_for_a_run: true, ..primary.clone() };
    fixture.put(&run).await;
    fixture.pass(10, &[ME, HOST, spare, GATEWAY], &[]);
    for (seconds, is_spared) in [(3, true), (20, false)] {
        fixture.pass(seconds, &[ME, HOST, spare], &[GATEWAY]);
        let host = fixture.controller.nodes.roster().get(name(HOST.1)).cloned().unwrap();
        assert_eq!(host.health, Health::Broken);
        assert!(computes.has_lost_host(&primary));
        fixture.controller.healer.heal(&host).await.unwrap();
        assert_eq!(
            (fixture.has_lease().await, !computes.has_lost_host(&run)),
            (is_spared, is_spared)
        );
    }
}

#[tokio::test]
async fn a_controller_that_reaches_fewer_hosts_than_another_gives_way() {
    let fixture = Fixture::with_a_compute().await;
    let standing = || (fixture.controller.is_fit(), fixture.controller.nodes.is_leader());
    fixture.pass(10, &[HOST, OTHER, GATEWAY], &[ME]);
    assert_eq!(standing(), (false, false));
    fixture.pass(10, &[HOST, GATEWAY], &[ME, OTHER]);
    assert_eq!(standing(), (true, true));
    let health = fixture.controller.nodes.roster().get(name(HOST.1)).unwrap().health;
    assert_eq!(health, Health::Up, "its clients reach it");
}

#[tokio::test]
async fn a_report_that_may_be_old_ends_only_the_leases_that_it_names() {
    let fixture = Fixture::with_a_compute().await;
    let (computes, host) = (&fixture.controller.computes, name(HOST.1));
    computes.hear_report(host, BootId(1), &[], &[], &[]).await.unwrap();
    assert!(fixture.has_lease().await);
    computes.hear_report(host, BootId(1), &[], &[ComputeId(1)], &[]).await.unwrap();
    assert!(!fixture.has_lease().await);
}

#[tokio::test]
async fn a_controller_knows_the_hosts_as_soon_as_it_may_use_the_catalog() {
    let fixture = Fixture::with_a_compute().await;
    fixture.controller.nodes.sync().await.unwrap();
    let started = fixture.another_controller();
    started.bootstrap.check_catalog().await.unwrap();

    let writer = started.computes.writer(fixture.main.id).await.unwrap().unwrap();
    assert!(!started.computes.has_lost_host(&writer), "it would depose a healthy compute");
    assert!(hosts::host(&started.nodes.roster(), PlacementHints::default()).is_ok());
}

#[tokio::test]
async fn a_broken_page_server_is_drained_only_once_it_has_denied_having_a_last_copy() {
    let fixture = Fixture::new().await;
    let (nodes, healer) = (&fixture.controller.nodes, &fixture.controller.healer);
    nodes.hear(&heartbeat(Role::PageServer, "mute")).unwrap();
    let mut server = nodes.roster().get(name("mute")).cloned().unwrap();
    server.health = Health::Broken;
    assert_eq!(healer.is_empty(&server).await, Ok(false));
}

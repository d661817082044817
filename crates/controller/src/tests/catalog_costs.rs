//! What the catalog is spared when it has many tenants, or several controllers.

use std::time::Instant;

use silt_base::{BootId, ComputeId};
use silt_wire::protocol::control::ComputeAdvice;

use super::*;
use crate::metrics::METRICS;
use crate::rollback::TURN_PATIENCE;
use crate::rows::{Compute, Edition, Image, Key, RaiseTurn};
use crate::tenants::Origin;

/// Gives so many new tenants a compute each on the host `host`.
async fn wake_tenants(fixture: &Fixture, count: u128) -> Vec<Compute> {
    let (image, postgres) = (fixture.tenant.facts.image, fixture.tenant.facts.postgres);
    let mut computes = Vec::new();
    for number in 0..count {
        let origin = Origin::Empty(Image { id: image, position: START, postgres });
        let wanted = silt_api::CreateTenant::named(format!("awake{number}"));
        let created =
            fixture.controller.tenants.create(&wanted, origin, RequestId::new(number + 2));
        let path = BranchPath { tenant: &created.await.unwrap(), name: silt_api::FIRST_BRANCH };
        let timeline = fixture.controller.branches.timeline(path).await.unwrap().reference();
        let compute = Compute {
            id: ComputeId(number),
            host: name("host"),
            host_boot: BootId(1),
            timeline,
            pin: None,
            created_at: silt_api::Timestamp::now(),
            is_for_a_run: false,
        };
        fixture.put(&compute).await;
        computes.push(compute);
    }
    computes
}

#[tokio::test]
async fn a_report_reads_no_owners_but_those_that_may_have_changed() {
    let fixture = Fixture::new().await;
    let (controller, other) = (&fixture.controller, fixture.another_controller());
    other.bootstrap.check_catalog().await.unwrap();
    controller.version.read().await.unwrap();
    let computes = wake_tenants(&fixture, 100).await;
    let running = Vec::from_iter(computes.iter().map(|it| it.id));
    let report = async || {
        let before = METRICS.catalog_reads.get();
        let advice = controller.computes.hear_report(name("host"), BootId(1), &running, &[], &[]);
        let ComputeAdvice::Continue { routes } = &advice.await.unwrap()[0] else {
            panic!("it stops")
        };
        (routes[0][0], METRICS.catalog_reads.get() - before)
    };
    assert!(report().await.1 >= 100);
    let (owner, reads) = report().await;
    assert!(owner == name("first") && reads <= 5, "{reads}");

    controller.nodes.hear(&heartbeat(Role::PageServer, "second")).unwrap();
    other.shards.give_to(computes[0].timeline.tenant, Shard::WHOLE, name("second")).await.unwrap();
    let (owner, reads) = report().await;
    assert!(owner == name("second") && reads < 25, "{reads}");
}

#[tokio::test]
async fn a_controller_that_loses_every_race_for_the_edition_gets_a_turn() {
    let fixture = Fixture::new().await;
    let (rows, rival) = (&fixture.controller.rows, &fixture.another_controller());
    rival.bootstrap.check_catalog().await.unwrap();
    let guard = &fixture.controller.bootstrap.rollback_guard;
    let raise = guard.transact_in_turn(|transaction| async move {
        let edition = transaction.get(&Key::<Edition>::all()).await?.unwrap();
        if rows.get(&Key::<RaiseTurn>::all()).await?.is_none() {
            rival.bootstrap.rollback_guard.confirm().await?;
        }
        transaction.put(&edition);
        Ok(())
    });
    raise.await.unwrap();
    assert_eq!(rows.get(&Key::<RaiseTurn>::all()).await.unwrap(), None);
}

#[tokio::test]
async fn a_raise_waits_for_the_turn_of_another_controller_but_not_for_ever() {
    let fixture = Fixture::new().await;
    fixture.put(&RaiseTurn { start: 1, id: 2 }).await;
    let began = Instant::now();
    fixture.controller.bootstrap.rollback_guard.confirm().await.unwrap();
    assert!(began.elapsed() >= TURN_PATIENCE);
    assert_eq!(fixture.controller.rows.get(&Key::<RaiseTurn>::all()).await.unwrap(), None);
}

//! Clocks that are right, and a controller that is slow.

use std::time::Duration;

use silt_api::Timestamp;
use silt_base::Error;
use silt_wire::protocol::control::Heartbeat;
use silt_wire::{Node, NodeOptions, Role};
use tempfile::TempDir;

use super::fixture::{Fixture, heartbeat, name};
use crate::rows::LastComparison;

#[tokio::test]
async fn a_controller_that_is_slow_to_start_takes_anothers_comparison_for_no_step_back() {
    let Fixture { controller, secrets, .. } = &Fixture::new().await;
    let dir = TempDir::new().unwrap();
    let place = NodeOptions::on_loopback(name("acceptor"), dir.path().into());
    let acceptor = Node::start(Role::Acceptor, place, secrets.of(Role::Acceptor)).unwrap();
    let address = acceptor.address().to_owned();
    tokio::spawn(async move { acceptor.serve(|_| async {}).await });
    controller.nodes.hear(&Heartbeat { address, ..heartbeat(Role::Acceptor, "acceptor") }).unwrap();

    let (rows, clocks) = (&controller.rows, &controller.history.clocks);
    rows.set_trust(Err(Error::unavailable("it is slow")));
    let another_controller = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let (unguarded, now) = (rows.unguarded(), Timestamp::now());
        unguarded.write(|it| it.put(&LastComparison(now))).await.unwrap();
        rows.set_trust(Ok(()));
        now
    };
    let (_, time) = tokio::join!(clocks.now(), another_controller);
    assert_eq!(clocks.bounds(time).await.unwrap(), None);
}

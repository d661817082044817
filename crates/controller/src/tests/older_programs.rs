//! Nodes of releases 0.2 and 0.3 beside this program.

use silt_base::{ClusterVersion, ErrorKind};
use silt_wire::protocol::control::{Heartbeat, HeartbeatReply, Service};
use silt_wire::{Principal, Role};

use super::fixture::{Fixture, heartbeat, kind, name};
use crate::rows::Version;
use crate::{Controller, migrations};

const OF_0_2: ClusterVersion = ClusterVersion::DRAINING;
const OF_0_3: ClusterVersion = ClusterVersion::RECORDED_ENDINGS;

/// A controller that has just started on a catalog of 0.2, and found that it must listen.
async fn listening() -> (Fixture, Controller) {
    let fixture = Fixture::new().await;
    fixture.put(&Version { cluster: OF_0_2, ..migrations::version_of_a_new_cluster() }).await;
    let controller = fixture.another_controller();
    assert_eq!(kind(controller.bootstrap.check_catalog().await), Some(ErrorKind::Unavailable));
    (fixture, controller)
}

async fn hear(controller: &Controller, node: &str, newest: ClusterVersion) -> HeartbeatReply {
    let beat = Heartbeat { cluster_versions: OF_0_2..=newest, ..heartbeat(Role::Gateway, node) };
    controller.heartbeat(&Principal::Node(Role::Gateway), beat, None).await.unwrap()
}

#[tokio::test]
async fn a_cluster_whose_last_upgrade_is_not_finished_is_left_alone_while_it_runs() {
    for release in [OF_0_2, OF_0_3] {
        let (fixture, controller) = listening().await;
        let before = fixture.back_up().await;
        assert_eq!(hear(&controller, "old", release).await.cluster_version, None);
        let refusal = controller.bootstrap.check_catalog().await.unwrap_err();
        assert!(crate::bootstrap::is_refusal(&refusal));
        for words in ["old still runs an earlier release", "silt upgrade finish", "stop the whole"]
        {
            assert!(refusal.to_string().contains(words), "{refusal}");
        }
        assert_eq!(fixture.back_up().await, before);
    }
}

#[tokio::test]
async fn a_cluster_that_was_stopped_is_raised_and_then_admits_no_node_of_0_2() {
    let (_fixture, controller) = listening().await;
    hear(&controller, "new", *ClusterVersion::SUPPORTED.end()).await;
    for expected in [Some(ErrorKind::Unavailable), Some(ErrorKind::Unavailable), None] {
        assert_eq!(kind(controller.bootstrap.check_catalog().await), expected);
    }
    assert_eq!(controller.version.read().await, Ok(OF_0_3));
    for (node, release, is_admitted) in [("of-0-2", OF_0_2, false), ("of-0-3", OF_0_3, true)] {
        assert_eq!(hear(&controller, node, release).await.cluster_version, Some(OF_0_3));
        assert_eq!(controller.nodes.roster().get(name(node)).is_some(), is_admitted);
    }
}

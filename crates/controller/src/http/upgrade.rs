//! `/v1/upgrade`

use axum::Json;
use axum::extract::State;
use silt_api::{Done, FinishUpgrade, Upgrade, UpgradeNode};
use silt_base::{ClusterVersion, Error};
use utoipa_axum::routes;

use super::extract::{Body, Operator};
use super::{Reply, Routes, Shared};
use crate::migrations::readiness;
use crate::rows::AuditEntry;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(show_upgrade)).routes(routes!(finish_upgrade))
}

/// Shows what each node runs, and whether it is safe to restart one.
#[utoipa::path(get, path = "/v1/upgrade", tag = "nodes", responses((status = OK, body = Upgrade)))]
async fn show_upgrade(State(controller): State<Shared>, _: Operator) -> Reply<Upgrade> {
    let ClusterVersion(cluster_version) = controller.version.read().await?;
    let mut nodes = Vec::new();
    for (node, mut obstacle) in readiness::survey(&controller.nodes).await {
        if let (None, Some(disk)) = (&obstacle, node.row.member()) {
            let elsewhere = controller.healer.memberships.count_on_other_disks(disk).await?;
            let is_new = elsewhere > 0 || node.status.is_disk_unregistered;
            obstacle = is_new.then(|| "its new disk has not replaced the former one yet".into());
        }
        nodes.push(UpgradeNode {
            name: node.row.name,
            release: node.last_heartbeat.map(|(_, release)| release),
            newest_cluster_version: node.row.newest_cluster_version.0,
            obstacle,
        });
    }
    let is_ready = nodes.iter().all(|node| node.obstacle.is_none());
    Ok(Json(Upgrade { cluster_version, is_ready, nodes }))
}

/// Raises the cluster version, once every node supports the new one. There is no going back afterwards.
#[utoipa::path(post, path = "/v1/upgrade/finish", tag = "nodes", request_body = FinishUpgrade,
    responses((status = OK, body = Done)))]
async fn finish_upgrade(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Body(request): Body<FinishUpgrade>,
) -> Reply<Done> {
    let wanted = ClusterVersion(request.cluster_version);
    if wanted > *silt_wire::release::cluster_versions().end() {
        let me = controller.node.name();
        return Err(Error::conflict(format_args!(
            "{me} does not support cluster version {wanted}"
        ))
        .into());
    }
    // A node may have gone back to the older release a moment ago.
    controller.nodes.sync().await?;
    let audit = AuditEntry::new(Some(call.caller), "upgrade.finish", wanted);
    controller.version.raise(wanted, &audit).await?;
    Ok(Json(Done {}))
}

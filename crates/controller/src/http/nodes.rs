//! `/v1/nodes`

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::TryStreamExt;
use futures::future::try_join_all;
use serde::Deserialize;
use silt_api::{DeclareOff, Done, Node, NodeRole, NodeState, Nodes, Vouch};
use silt_base::{Error, Member, NodeName, Result};
use silt_wire::Role;
use silt_wire::health::{Check, Severity, Symptom};
use silt_wire::protocol::log;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::confirmation::{Live, LiveReply};
use super::extract::{Body, Call, NoFields, Operator, Path};
use super::{Reply, Routes, Shared};
use crate::cluster::hosts;
use crate::cluster::placement::check_can_drain;
use crate::cluster::roster::{Health, Known};
use crate::rows::{AuditEntry, EndedBoot, Key, MemberIndex, Receipt, Tenant};

/// Nodes must be listed while the catalog is down, so a figure that needs it is then left out.
const CATALOG_PATIENCE: Duration = Duration::from_millis(500);

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_nodes))
        .routes(routes!(drain_node))
        .routes(routes!(resume_node))
        .routes(routes!(vouch_for_node))
        .routes(routes!(declare_off))
        .routes(routes!(remove_node))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Named {
    #[param(pattern = "^[A-Za-z0-9-]{1,32}$")]
    node: String,
}

/// Lists the nodes.
#[utoipa::path(get, path = "/v1/nodes", tag = "nodes", responses((status = OK, body = Nodes)))]
async fn list_nodes(State(controller): State<Shared>, _: Operator) -> LiveReply<Nodes> {
    let known = Vec::from_iter(controller.nodes.roster().all().cloned());
    let nodes = try_join_all(known.into_iter().map(|node| show(&controller, node))).await?;
    Ok(Live(Json(Nodes { nodes })))
}

/// Starts to move a node's work to others. It is done when the node's state is `drained`.
#[utoipa::path(post, path = "/v1/nodes/{node}/drain", tag = "nodes", params(Named),
    responses((status = OK, body = Node)))]
async fn drain_node(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(named): Path<Named>,
    _: Body<NoFields>,
) -> Reply<Node> {
    set_draining(&controller, &call, named.node.parse()?, true).await
}

/// Lets a draining or drained node take work again.
#[utoipa::path(post, path = "/v1/nodes/{node}/resume", tag = "nodes", params(Named),
    responses((status = OK, body = Node)))]
async fn resume_node(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(named): Path<Named>,
    _: Body<NoFields>,
) -> Reply<Node> {
    set_draining(&controller, &call, named.node.parse()?, false).await
}

/// Says that an acceptor's disk is no old copy, so that it counts without hearing its peers.
///
/// If that is untrue, commits that only it and a lost peer had are lost, and pages may be wrong.
#[utoipa::path(post, path = "/v1/nodes/{node}/vouch", tag = "nodes", params(Named),
    request_body = Vouch, responses((status = OK, body = Node)))]
async fn vouch_for_node(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(named): Path<Named>,
    Body(vouch): Body<Vouch>,
) -> LiveReply<Node> {
    let name = named.node.parse()?;
    let node = controller.nodes.roster().get(name).cloned();
    let Some((member, node)) = node.and_then(|node| Some((node.row.member()?, node))) else {
        return Err(Error::not_found(format_args!("there is no acceptor {name}")).into());
    };
    // The operator's word is about one start. A later one may be on an old copy, and refuses it.
    let (request, boot) = (call.request, vouch.start.map_or(Ok(node.row.boot), |it| it.parse())?);
    let record = controller.rows.transact(|transaction| async move {
        if let Some(receipt) = Receipt::find(&transaction, request).await? {
            return receipt.made.unwrap_or_default().parse();
        }
        transaction.put(&Receipt { made: Some(boot.to_string()), ..Receipt::new(request) });
        AuditEntry::new(Some(request.caller), "node.vouch", name).record(&transaction);
        Ok(boot)
    });
    let boot = record.await?;
    log::Client::new(controller.node.dialer(), name).vouch(member, Some(boot)).await?;
    Ok(Live(Json(show(&controller, node).await?)))
}

/// Says that one run of a compute host has ended, so that no request waits for its read-only computes.
///
/// If its machine is only frozen, an old read-only URL may work just after it thaws.
#[utoipa::path(post, path = "/v1/nodes/{node}/declare-off", tag = "nodes", params(Named),
    request_body = DeclareOff, responses((status = OK, body = Done)))]
async fn declare_off(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(named): Path<Named>,
    Body(declared): Body<DeclareOff>,
) -> Reply<Done> {
    let (host, boot) = (named.node.parse()?, declared.boot.parse()?);
    let latest = controller.nodes.roster().get(host).filter(|it| it.row.boot == boot).cloned();
    if latest.as_ref().is_some_and(|node| !node.is_silent()) {
        return Err(Error::conflict(format_args!("{host} is still heard")).into());
    }
    if latest.is_none() && controller.rows.get(&EndedBoot::at(host, boot)).await?.is_none() {
        return Err(Error::not_found(format_args!(
            "{boot} is not the last run of a host called {host}; copy the command from the error \
             that advises it"
        ))
        .into());
    }
    audit(&controller, &call, "node.declare-off", host).await?;
    let ended = EndedBoot { host, boot };
    controller.rows.write(|transaction| transaction.put(&ended)).await?;
    Ok(Json(Done {}))
}

/// Forgets a node that is switched off and holds nothing.
#[utoipa::path(delete, path = "/v1/nodes/{node}", tag = "nodes", params(Named),
    responses((status = OK, body = Done)))]
async fn remove_node(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(named): Path<Named>,
    _: Body<NoFields>,
) -> Reply<Done> {
    let name = named.node.parse()?;
    let remove = || async {
        let Some(node) = controller.nodes.roster().get(name).cloned() else { return Ok(()) };
        let allowed = match node.is_silent() && controller.healer.is_empty(&node).await? {
            true => Ok(()),
            false => Err(Error::conflict(format_args!("drain {name} and switch it off first"))),
        };
        let is_catalog_current = controller.bootstrap.rollback_guard.was_vouched_for();
        controller.nodes.remove(name, allowed, is_catalog_current, call.request).await
    };
    controller.rows.answer(call.request, remove).await?;
    Ok(Json(Done {}))
}

async fn set_draining(
    controller: &Shared,
    call: &Call,
    name: NodeName,
    is_draining: bool,
) -> Reply<Node> {
    let set = || async {
        let allowed = if is_draining { check_successors(controller, name).await } else { Ok(()) };
        controller.nodes.set_draining(name, is_draining, allowed, call.request).await
    };
    let node = controller.rows.answer(call.request, set).await?;
    Ok(Json(show(controller, node).await?))
}

/// Fails if other nodes could not take all the work of `name`, which gets none once it drains.
async fn check_successors(controller: &Shared, name: NodeName) -> Result<()> {
    let unmatched = {
        let roster = controller.nodes.roster();
        check_can_drain(&roster, name)?;
        let takes_work = roster.get(name).is_some_and(Known::takes_work);
        if takes_work { hosts::unmatched_versions(&roster, name) } else { Vec::new() }
    };
    let mut tenants = controller.rows.scan(Key::<Tenant>::all());
    while !unmatched.is_empty()
        && let Some(Tenant { facts, .. }) = tenants.try_next().await?
    {
        if unmatched.contains(&facts.postgres) {
            return Err(Error::conflict(format_args!(
                "draining {name} needs another host with PostgreSQL {}, which {} runs on",
                facts.postgres, facts.name
            )));
        }
    }
    Ok(())
}

async fn audit(controller: &Shared, call: &Call, action: &str, node: NodeName) -> Result<()> {
    let entry = AuditEntry::new(Some(call.caller), action, node);
    controller.rows.write(|transaction| entry.record(transaction)).await
}

/// An acceptor also waits for the lost disks of a timeline that was rescued, but no branch does.
async fn explain_wait(controller: &Shared, mut node: Known) -> Option<String> {
    if controller.bootstrap.rollback_guard.was_vouched_for() {
        let awaited = &mut node.status.awaited;
        let sift = async {
            for peer in awaited.clone() {
                if matches!(controller.rows.first(&MemberIndex::of(peer)).await, Ok(None)) {
                    awaited.retain(|it| *it != peer);
                }
            }
        };
        tokio::time::timeout(CATALOG_PATIENCE, sift).await.ok();
    }
    controller.nodes.roster().explain_wait(&node)
}

async fn show(controller: &Shared, node: Known) -> Result<Node> {
    let gets_no_work = controller.nodes.is_drain_known_to_all(&node);
    let state = match node.health {
        _ if gets_no_work && controller.healer.is_empty(&node).await? => NodeState::Drained,
        _ if node.row.is_draining => NodeState::Draining,
        _ if node.verdict().is_some() => NodeState::Unhealthy,
        Health::Up | Health::Degraded => NodeState::Up,
        Health::Unheard | Health::Starting => NodeState::Starting,
        Health::Broken | Health::Down | Health::Gone => NodeState::Down,
    };
    let role = match node.row.role {
        Role::Acceptor => NodeRole::Acceptor,
        Role::PageServer => NodeRole::Pageserver,
        Role::Controller => NodeRole::Controller,
        Role::Compute => NodeRole::Compute,
        Role::Gateway => NodeRole::Gateway,
    };
    let problem = node.verdict().map(|verdict| verdict.reason.clone());
    let is_storage_fault = |it: &&Symptom| {
        use Check::{Catalog, CatalogWrites, ObjectStorage, ObjectWrites};
        matches!(it.check, Catalog | CatalogWrites | ObjectStorage | ObjectWrites)
            && it.severity() >= Severity::Degraded
            && node.is_heard()
    };
    let storage_faults =
        node.status.symptoms.iter().filter(is_storage_fault).map(Symptom::to_string).collect();
    let waiting = explain_wait(controller, node.clone()).await;
    let mut load = node.status.figures;
    load.insert("load".into(), node.status.load);
    load.insert("busy_percent".into(), node.status.busy_percent.into());
    load.extend(node.status.capacity.map(|capacity| ("capacity".into(), capacity)));
    // The row names the former disk until the present one is registered.
    if let Some(incarnation) = node.status.incarnation.or(node.row.incarnation) {
        let member = Member { node: node.row.name, incarnation };
        let count = controller.healer.memberships.count_on_other_disks(member);
        let count = tokio::time::timeout(CATALOG_PATIENCE, count).await.ok().and_then(Result::ok);
        load.extend(count.map(|count| ("timelines_on_other_disks".into(), count as u64)));
    }
    if node.row.role == Role::Controller {
        let count = crate::migrations::count_pending(&controller.rows);
        let count = tokio::time::timeout(CATALOG_PATIENCE, count).await.ok().and_then(Result::ok);
        load.extend(count.map(|count| (silt_api::MIGRATIONS_PENDING.into(), count as u64)));
    }
    let crate::rows::Node { name, zone, address, boot, .. } = node.row;
    let protection = node.status.protection;
    Ok(Node {
        name,
        role,
        state,
        start: Some(boot.to_string()),
        problem,
        storage_faults,
        waiting,
        protection,
        zone,
        address,
        load,
    })
}

//! A compute that has run for many hours needs a controller no more than a young one.

use std::time::{Duration, SystemTime};

use silt_base::Term;
use silt_consensus::{Action, Intent, Outcome, Request};
use silt_testkit::{Cluster, Credentials, until};
use silt_wire::protocol::{control, log};
use silt_wire::{Principal, Role, Secrets};

use super::reboots::until_it_knows_its_peers;

async fn start_a_day_later(cluster: &Cluster, node: &str) {
    let mut start = cluster.command(&format!("node start {node}"));
    start.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
    start.env("FAKETIME", "+25h").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    silt_testkit::run(&mut start).await.success();
}

#[tokio::test]
async fn an_old_compute_commits_with_an_acceptor_that_never_knew_it_and_no_controller() {
    let builder = Cluster::builder().embedded().setting("SILT_PLANTED_BUG", "hours-pass-at-once");
    let cluster = builder.start().await;
    until_it_knows_its_peers(&cluster, "acceptor-3").await;
    cluster.kill_node("acceptor-3").await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table before ()").await;
    let is_renewed = async || cluster.log_of("compute-1").contains("renewed a compute's");
    until("its credentials are renewed", is_renewed).await;

    cluster.kill_node("controller-1").await;
    cluster.pause_node("acceptor-1");
    cluster.start_node("acceptor-3").await;
    session.execute("create table after ()").await;
}

#[tokio::test]
async fn a_compute_commits_with_an_acceptor_that_never_knew_it_after_a_day_without_controllers() {
    let cluster =
        Cluster::builder().embedded().setting("SILT_QUORUM_PATIENCE", "60s").start().await;
    cluster.create_tenant("gone").await.execute("create table t ()").await;
    cluster.silt("tenant delete gone --purge").await;
    let holds_nothing = async || cluster.figure("acceptor-3", "upload_lag_bytes").await == 0;
    let first_members = cluster.dir().join("objects/first-members");
    let is_reclaimed = async || silt_testkit::files_under(&first_members).is_empty();
    until("it has a tombstone", async || is_reclaimed().await && holds_nothing().await).await;
    // Each stop makes a checkpoint. The second is the one that a writer would race with below.
    cluster.silt("node stop acceptor-3").await;
    cluster.kill_node("controller-1").await;
    let earlier = cluster.log_of("acceptor-3").len();
    start_a_day_later(&cluster, "acceptor-3").await;
    // With no controller to take its ticket, it counts only once both peers know of this start.
    let has_told = async || cluster.log_of("acceptor-3")[earlier..].contains("no peer is left");
    until("it has told them", has_told).await;
    cluster.silt("node stop acceptor-3").await;
    cluster.start_node("controller-1").await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table before ()").await;

    cluster.kill_node("controller-1").await;
    cluster.pause_node("acceptor-1");
    start_a_day_later(&cluster, "acceptor-3").await;
    session.execute("create table after ()").await;
}

#[tokio::test]
async fn a_writer_that_slept_through_a_purge_revives_nothing_once_the_tombstone_is_gone() {
    const NODE: &str = "acceptor-3";
    let cluster = Cluster::start().await;
    cluster.create_tenant("gone").await.execute("create table t ()").await;
    let Credentials { dialer, lineage, .. } = Credentials::of_writer(&cluster, "gone").await;
    let membership = std::sync::Arc::new(lineage.timeline.membership.clone().unwrap());
    let member = membership.everyone().find(|member| member.node.as_str() == NODE).unwrap();
    let ask = async |action| {
        let request = Request::lone(member, lineage.timeline.start, membership.clone(), action);
        let envelope =
            log::Envelope { tenant: lineage.tenant, timeline: lineage.timeline.id, request };
        log::Client::new(&dialer, member.node).step(envelope).await.ok().flatten()
    };
    let shows = async |holds: fn(silt_consensus::Status) -> bool| {
        ask(Action::Poll).await.is_some_and(|reply| holds(reply.status))
    };
    let is_blank = async || shows(|status| status.membership.members.is_empty()).await;
    let assert_no_vote = async || {
        let vote = Action::Vote { term: Term(9), intent: Intent::Continue { after: Term(8) } };
        assert_ne!(ask(vote).await.map(|reply| reply.outcome), Some(Outcome::Voted));
        until("it is still blank", is_blank).await;
    };
    cluster.silt("tenant delete gone --purge").await;
    let is_deleted = async || {
        shows(|status| status.timeline_state == silt_consensus::TimelineState::Deleted).await
    };
    until("it has a tombstone", is_deleted).await;
    let is_dropped = async || {
        cluster.silt(&format!("node stop {NODE}")).await;
        start_a_day_later(&cluster, NODE).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        is_blank().await
    };
    until("the tombstone is dropped", is_dropped).await;
    assert_no_vote().await;

    // No day has passed: its clock was wrong.
    cluster.silt(&format!("node stop {NODE}")).await;
    cluster.start_node(NODE).await;
    until("it answers", is_blank).await;
    assert_no_vote().await;
    cluster.pause_node("acceptor-1");
    cluster.create_tenant("shop").await.execute("create table t ()").await;
}

#[tokio::test]
async fn a_controller_whose_clock_is_ahead_gives_credentials_the_clusters_date() {
    let cluster = Cluster::start_embedded().await;
    cluster.create_tenant("shop").await;
    let Credentials { dialer, token, .. } = Credentials::of_writer(&cluster, "shop").await;
    cluster.kill_node("controller-1").await;
    start_a_day_later(&cluster, "controller-1").await;
    let secrets = |role| Secrets::load(&cluster.dir().join("secrets"), role).unwrap();
    let host = dialer.with_token(secrets(Role::Compute).token().clone());
    let controller = control::Client::new(&host, "controller-1".parse().unwrap());
    let is_dated_right = async || {
        let renewed = controller.renew_credentials(token.clone()).await;
        let bearer = renewed.and_then(|token| secrets(Role::Controller).verify(&token));
        matches!(bearer, Ok(Principal::Compute { issued_at, .. })
            if issued_at < SystemTime::now() + Duration::from_hours(1))
    };
    until("it has compared its clock", is_dated_right).await;
}

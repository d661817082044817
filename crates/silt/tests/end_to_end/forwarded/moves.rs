//! A forwarded session outlasts its pass.

use silt_base::Term;
use silt_consensus::{Action, Intent, Outcome, Request};
use silt_forwarder::Options;
use silt_testkit::{Cluster, Credentials, Session, until};
use silt_wire::protocol::log;

use super::start_forwarder;

#[tokio::test(flavor = "multi_thread")]
async fn a_session_goes_on_and_is_fast_again_after_a_higher_term_and_after_a_move() {
    let cluster = Cluster::builder().embedded().arguments("--acceptors 6").start().await;
    let for_three = async |verb: &str, first: u8| {
        for number in first..first + 3 {
            cluster.silt(&format!("node {verb} acceptor-{number}")).await;
        }
    };
    for_three("drain", 4).await;
    let writer = cluster.create_tenant("shop").await;
    writer.execute("create table counter as select 0 as n").await;
    for_three("resume", 4).await;
    let forwarder = start_forwarder(&cluster, "shop/main", Options::default()).await;
    let reader = Session::connect(forwarder.url()).await;
    let write_and_read = async || {
        let written = writer.number("update counter set n = n + 1 returning n").await;
        assert_eq!(reader.number("table counter").await, written);
    };
    let until_fast = async || {
        let confirmed = forwarder.statistics().term_ports.count;
        until("the term ports confirm replies", async || {
            write_and_read().await;
            write_and_read().await;
            forwarder.statistics().term_ports.count > confirmed
        })
        .await;
    };
    until_fast().await;

    // A candidate that gets one vote and gives up makes the writer win a higher term.
    let Credentials { dialer, lineage, .. } = Credentials::of_writer(&cluster, "shop").await;
    let (tenant, timeline) = (lineage.tenant, &lineage.timeline);
    let membership = std::sync::Arc::new(timeline.membership.clone().unwrap());
    let ask = async |index: usize, action| {
        let member = membership.members[index];
        let request = Request::lone(member, timeline.start, membership.clone(), action);
        let envelope = log::Envelope { tenant, timeline: timeline.id, request };
        log::Client::new(&dialer, member.node).step(envelope).await.unwrap().unwrap()
    };
    let term = Term(ask(0, Action::Poll).await.status.promised.0 + 1);
    assert_eq!(ask(0, Action::Vote { term, intent: Intent::Write }).await.outcome, Outcome::Voted);
    until("the writer has won a higher term", async || {
        write_and_read().await;
        ask(1, Action::Poll).await.status.promised > term
    })
    .await;
    until_fast().await;

    let mut moves = std::pin::pin!(for_three("drain", 1));
    while futures::poll!(&mut moves).is_pending() {
        write_and_read().await;
    }
    for number in 1..=3 {
        cluster.kill_node(&format!("acceptor-{number}")).await;
    }
    until_fast().await;
}

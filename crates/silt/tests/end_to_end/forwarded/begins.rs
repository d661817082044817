//! A forwarder answers a plain `BEGIN` itself, so the next request may reach the backend with it.

use postgres_protocol::message::frontend;
use silt_testkit::Cluster;

use super::by_hand::ByHand;

fn queries(all: &[&str]) -> Vec<u8> {
    let mut bytes = Default::default();
    all.iter().for_each(|sql| frontend::query(sql, &mut bytes).unwrap());
    bytes.into()
}

#[tokio::test]
async fn a_request_behind_a_begin_runs_in_its_transaction_or_not_at_all() {
    let cluster = Cluster::builder().embedded().also_planting("rounds-never-age").start().await;
    let direct = cluster.create_tenant("shop").await;
    direct.execute("create table rows as select 1 as n").await;
    let (mut session, admission) = ByHand::connect(&cluster.url("shop/main").await).await;
    assert!(admission.may_answer_begin);

    // The two share a round trip, since the forwarder's round serves for the second.
    session.query("table rows").await.unwrap();
    session.send(&queries(&["begin", "update rows set n = 2 returning n"])).await;
    assert_eq!(session.reply().await.unwrap().holds.len(), 0);
    let reply = session.reply().await.unwrap();
    assert_eq!((reply.holds.len(), reply.values), (1, vec!["2".into()]));
    session.query("rollback").await.unwrap();

    // After an error Postgres skips all up to a `Sync`, so this `BEGIN` takes no effect.
    let mut nonsense = Default::default();
    frontend::parse("", "nonsense", [], &mut nonsense).unwrap();
    session.send(&nonsense).await;
    assert!(session.reply().await.unwrap_err().contains("syntax error"));
    let sync = b"S\0\0\0\x04".to_vec();
    session.send(&[queries(&["begin"]), sync, queries(&["delete from rows"])].concat()).await;
    assert!(session.reply().await.is_err(), "the session goes on");
    assert_eq!(direct.rows("table rows").await, ["1"]);
}

//! Only the forwarder's own round stops these answers, so a forwarder that skips it is caught.

use futures::future::join_all;
use silt_base::planted;
use silt_forwarder::{Forwarder, Options};
use silt_testkit::{Cluster, Session, until};
use tokio::time::{Duration, sleep};

use super::{Freeze, READ};
use crate::forwarded::start_forwarder;

/// An honest forwarder and one that skips its round, each with a session that has the pages to read.
struct Pair([(Forwarder, Session); 2]);

impl Pair {
    async fn connect(cluster: &Cluster, branch: &str) -> Self {
        let connect = async |options| {
            let forwarder = start_forwarder(cluster, branch, options).await;
            let session = Session::connect(forwarder.url()).await;
            session.execute(READ).await;
            (forwarder, session)
        };
        let skipping = planted::with("forwarder-skips-its-round", Options::default);
        let this = Self([connect(Options::default()).await, connect(skipping).await]);
        let (honest, session) = &this.0[0];
        let confirmed = honest.statistics().term_ports.count;
        until("the term ports confirm its replies", async || {
            session.execute(READ).await;
            honest.statistics().term_ports.count > confirmed
        })
        .await;
        this
    }

    async fn assert_only_the_cheat_is_answered(&self) {
        let [(_, honest), (_, cheat)] = &self.0;
        let (honest, cheat) = tokio::join!(honest.try_rows(READ), cheat.try_rows(READ));
        assert!(honest.as_ref().is_err_and(|it| it.starts_with("FATAL")), "{honest:?}");
        assert_eq!(cheat, Ok(vec!["1".into()]), "the test cannot show a stale answer");
    }
}

#[tokio::test]
async fn after_a_takeover() {
    let freeze = Freeze::prepare().await;
    let pair = Pair::connect(&freeze.cluster, "shop/main").await;
    freeze.take_over().await;
    freeze.thaw(pair.assert_only_the_cheat_is_answered()).await;
    // The same forwarder reaches the successor, with that compute's pass.
    assert_eq!(Session::connect(pair.0[0].0.url()).await.value(READ).await, "2");
}

#[tokio::test]
async fn after_a_rotation_a_reset_and_a_deletion() {
    const CHANGES: [&str; 3] = ["rotate-password", "reset", "delete"];
    let builder = Cluster::builder().embedded().also_planting("rounds-never-age");
    let cluster = builder.keeping_frozen_sessions().start().await;
    cluster.create_tenant("shop").await.execute("create table rows as select 1 as n").await;
    let mut pairs = Vec::new();
    for change in CHANGES {
        cluster.silt(&format!("branch create shop/{change}")).await;
        pairs.push(Pair::connect(&cluster, &format!("shop/{change}")).await);
    }

    cluster.lose_touch_with_host("compute-1").await;
    for change in CHANGES {
        cluster.silt(&format!("branch {change} shop/{change}")).await;
    }
    tokio::join!(join_all(pairs.iter().map(Pair::assert_only_the_cheat_is_answered)), async {
        sleep(Duration::from_secs(2)).await;
        cluster.resume_node("compute-1");
    });
}

//! Earlier releases know no replica, so one starts only after the upgrade.

use silt_testkit::Session;

use super::release::Upgraded;

#[tokio::test]
async fn a_replica_is_refused_until_the_upgrade_is_finished() {
    let Upgraded { cluster, .. } = Upgraded::from("version-6").await;
    cluster.create_tenant("new").await.execute("create table t as select 1").await;
    let refusal = cluster.try_silt("url new/main --replica").await.failure();
    assert!(refusal.contains("silt upgrade finish"), "{refusal}");
    let by_hand = cluster.url("new/main").await.replace("new.main", "new.main~replica");
    assert!(Session::try_connect(&by_hand).await.is_err());

    cluster.silt("upgrade finish").await;
    assert_eq!(cluster.connect("new/main --replica").await.value("table t").await, "1");
}

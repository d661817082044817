//! The progress of replication origins is kept only once no compute of 0.2 can come between.

use super::release::Upgraded;

#[tokio::test]
async fn progress_is_kept_from_the_first_start_after_the_upgrade_is_finished() {
    let Upgraded { cluster, .. } = Upgraded::from("version-3").await;
    let after_a_stop = async |statement: &str| {
        cluster.connect("shop/main --admin").await.execute(statement).await;
        cluster.silt("compute stop shop/main").await;
        let admin = cluster.connect("shop/main --admin").await;
        admin.rows("select remote_lsn from pg_replication_origin_status").await
    };
    let advance = |to| format!("select pg_replication_origin_advance('feed', '{to}')");
    let create = format!("select pg_replication_origin_create('feed'); {}", advance("50/0"));
    assert_eq!(after_a_stop(&create).await, [""; 0]);
    cluster.silt("upgrade finish").await;
    assert_eq!(after_a_stop("select").await, [""; 0]);
    assert_eq!(after_a_stop(&advance("0/5")).await, ["0/5"]);
}

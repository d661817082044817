//! The progress of replication origins is kept on a branch whose earlier computes did not keep it.

use super::release::Upgraded;
use crate::branches::import_sources::primary;

#[tokio::test]
async fn progress_is_kept_from_the_first_start_after_the_upgrade() {
    let Upgraded { cluster, .. } = Upgraded::from("version-3").await;
    let after_a_stop = async |statement: &str| {
        cluster.connect("shop/main --admin").await.execute(statement).await;
        cluster.silt("compute stop shop/main").await;
        let admin = cluster.connect("shop/main --admin").await;
        admin.rows("select remote_lsn from pg_replication_origin_status").await
    };
    let advance = |to| format!("select pg_replication_origin_advance('feed', '{to}')");
    let create = format!("select pg_replication_origin_create('feed'); {}", advance("50/0"));
    assert_eq!(after_a_stop(&create).await, ["50/0"]);
    assert_eq!(after_a_stop(&advance("0/5")).await, ["0/5"]);

    let (mut source, session) = primary(1).await;
    session.execute(&create).await;
    source.crash();
    cluster.silt(&format!("tenant import fed --from {}", source.data().display())).await;
    let progress = "select pg_replication_origin_progress('feed', false)";
    assert_eq!(cluster.connect("fed/main --admin").await.value(progress).await, "50/0");
}

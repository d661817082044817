//! What a read of the past waits for.

use silt_api::{At, Timestamp};
use silt_base::waits::On;
use silt_testkit::{Cluster, until};

use super::meter::Monitors;

const OPERATION: &str = "GET:/v1/tenants/{tenant}/branches/{branch}/lsn";

/// One round dates the time. A second would wait for every acceptor that is silent.
#[tokio::test]
async fn a_read_of_the_past_does_not_ask_for_the_author_that_only_a_pin_needs() {
    let cluster = Cluster::builder().embedded().setting("SILT_LOG_UPLOAD_AGE", "1h").start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute("CREATE TABLE ticks ()").await;
    let (api, monitors) = (cluster.api().await, Monitors::of(&cluster).await);
    let rounds =
        async || monitors.waits().await.get(OPERATION).map_or(0, |it| it[On::Quorum as usize]);
    // Unlucky timing can add to a count, and nothing can take from it.
    let is_cheap = async || {
        main.execute("INSERT INTO ticks DEFAULT VALUES").await;
        let (past, before) = (At::Time(Timestamp::now()), rounds().await);
        main.execute("INSERT INTO ticks DEFAULT VALUES").await;
        api.resolve("shop", "main", Some(past)).await.is_ok() && rounds().await == before + 1
    };
    until("a time is resolved in one round", is_cheap).await;
}

//! Early releases recorded when a branch expires, but not the time to live that it was given.

use std::time::Duration;

use silt_api::Timestamp;

use super::release::{FIRST_RELEASE, Upgraded};

#[tokio::test]
async fn a_reset_renews_a_branch_of_the_first_release_and_its_time_to_live_does_not_grow() {
    let Upgraded { cluster, .. } = Upgraded::from(FIRST_RELEASE).await;
    let api = cluster.api().await;
    let old = api.branch("shop", "expiring").await.unwrap();
    let life: Duration = old.expires_at.unwrap().since(old.created_at);
    for _ in 0..2 {
        let before = Timestamp::now();
        let due = api.reset_branch("shop", "expiring").await.unwrap().expires_at.unwrap();
        assert!(before + life <= due && due <= Timestamp::now() + life);
    }
}

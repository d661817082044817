//! What times mean once only one acceptor's stamps are left.

use std::time::Duration;

use silt_api::Timestamp;
use silt_testkit::Cluster;

use super::rescue::{lose_two_disks, notes};
use super::survivors::{Insider, SURVIVOR, shop};

/// The notes of a fork at `time`, unless that is refused as ambiguous.
async fn notes_at(cluster: &Cluster, name: &str, time: Timestamp) -> Option<Vec<String>> {
    let fork = cluster.try_silt(&format!("branch create shop/{name} --at {time}")).await;
    if fork.code != Some(0) {
        assert!(fork.stderr.contains("ambiguous"), "{fork:?}");
        return None;
    }
    Some(notes(cluster, name).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_survivor_that_lagged_nor_the_loss_of_its_dates_shifts_a_time() {
    let cluster = shop().await;
    let session = cluster.connect("shop/main").await;
    let idle = Timestamp::now();
    cluster.pause_node(SURVIVOR);
    let insert = "insert into notes values ('lagged') returning pg_current_wal_insert_lsn()::text";
    let uncommitted = session.value(insert).await;
    let lagging = Timestamp::now();
    cluster.pause_node("acceptor-1");
    let note_time = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        let time = Timestamp::now();
        [SURVIVOR, "acceptor-1"].into_iter().for_each(|node| cluster.resume_node(node));
        time
    };
    let (_, unsaved) =
        tokio::join!(session.execute("insert into notes values ('waited')"), note_time);
    cluster.silt("compute stop shop/main").await;
    let head = cluster.lsn("shop/main").await;
    Insider::new(&cluster).await.until_committed_on(SURVIVOR, head).await;
    lose_two_disks(&cluster).await;
    cluster.silt("rescue shop/main --accept-loss").await;

    assert_eq!(notes_at(&cluster, "idle", idle).await.unwrap(), ["old"]);
    assert_eq!(notes_at(&cluster, "lagging", lagging).await, None);
    let present = notes_at(&cluster, "present", Timestamp::now()).await;
    assert_eq!(present.unwrap(), ["old", "lagged", "waited"]);

    // This history ends as a survivor's can: with records that it stamped late, but not their commit.
    cluster.silt(&format!("branch create shop/torn --at {uncommitted}")).await;
    let lacking = cluster.try_silt(&format!("url shop/torn --at {lagging}")).await;
    assert!(lacking.stderr.contains("not in the branch's present history"), "{lacking:?}");

    for path in cluster.tenant_objects().iter().filter(|it| it.iter().any(|part| part == "dates")) {
        std::fs::remove_file(path).unwrap();
    }
    cluster.kill_node(SURVIVOR).await;
    assert_eq!(notes_at(&cluster, "unsaved", unsaved).await, None);
}

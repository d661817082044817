//! A restarted process must learn whether a copy of its disk has counted in another place.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use crate::group::{Group, until};

const LIMIT: u64 = 256 << 20;
/// Ample for an answer that should not come.
const TEMPTATION: Duration = Duration::from_secs(2);

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_left_at_home_does_not_count_after_a_vouch_elsewhere() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    timeline.write(1, 100).await;
    group.stop_node(2).await;
    group.stop_node(0).await;
    group.copy_disk(0);
    let home = group.journal_of(0).parent().unwrap().to_owned();
    let elsewhere = home.with_extension("elsewhere");
    fs::rename(&home, &elsewhere).unwrap();
    symlink(&elsewhere, &home).unwrap();
    group.start_node(0);
    until("the operator is heard", async || {
        group.calls(0).vouch(group.members[0], None).await.is_ok()
    })
    .await;
    timeline.write(5, 100).await;

    group.stop_node(0).await;
    group.stop_node(1).await;
    fs::remove_file(&home).unwrap();
    fs::rename(&elsewhere, &home).unwrap();
    group.restore_disk(0);
    group.start_node(0);
    group.start_node(2);
    tokio::join!(group.member(0), group.member(2));
    // The writer's client carries marks that would expose the disk.
    let log = group.new_client_of(&timeline).with_patience(TEMPTATION);
    assert_eq!(log.head().await.ok(), None);
    group.start_node(1);
    group.check(&timeline).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_that_is_cut_off_reports_whom_it_waits_for() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    timeline.write(1, 100).await;
    until("it has it all", async || group.serves_all(0, &timeline).await).await;
    group.stop_node(0).await;
    group.cut(0, 1);
    // Without object storage, one peer is not enough.
    fs::rename(group.objects_dir(), group.objects_dir().with_extension("away")).unwrap();
    group.start_node(0);
    until("it names the peer", async || {
        group.status(0, &timeline).await;
        group.node(0).status().awaited == [group.members[1]]
    })
    .await;
    group.heal();
    until("nothing waits", async || group.node(0).status().awaited.is_empty()).await;
    group.stop_node(2).await;
    group.check(&timeline).await;
}

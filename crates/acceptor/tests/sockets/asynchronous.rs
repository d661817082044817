//! What a head tells of commits that did not wait to be saved.

use silt_base::ErrorKind;
use silt_consensus::{UnsavedCommits, WRITER_SILENCE};

use crate::group::{Group, until};

const LIMIT: u64 = 256 << 20;

#[tokio::test(flavor = "multi_thread")]
async fn an_announced_commit_counts_until_its_writer_is_fenced_however_long_that_is_silent() {
    let group = Group::start(LIMIT).await;
    let timeline = group.timeline();
    let (writer, log) = (timeline.elect().await, &timeline.log);
    writer.note_asynchronous_commit(writer.saved() + 8);
    writer.confirm().await.unwrap();
    writer.stop();
    let head = async || log.head_in_detail().await.unwrap();
    until("it is silent", async || head().await.silence >= WRITER_SILENCE).await;
    assert_eq!(head().await.unsaved, UnsavedCommits::Announced);
    log.depose_writer_of(&head().await).await.unwrap();
    until("it is forgotten", async || head().await.unsaved == UnsavedCommits::None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fence_for_one_writer_spares_the_next() {
    let group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    let first = timeline.elect().await;
    let head = timeline.log.head_in_detail().await.unwrap();
    timeline.log.depose_writer_of(&head).await.unwrap();
    assert_eq!(first.confirm().await.unwrap_err().kind(), ErrorKind::Superseded);

    let second = timeline.elect().await;
    let late = timeline.log.depose_writer_of(&head).await;
    assert_eq!(late.unwrap_err().kind(), ErrorKind::Superseded);
    timeline.commit(&second, 100).await.unwrap();
}

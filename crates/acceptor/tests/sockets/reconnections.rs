//! A writer connects anew, and finds WAL of its term for which it has no acknowledgement.

use silt_base::Result;
use silt_consensus::Action;
use silt_wire::protocol::log;

use crate::group::{Group, START, name, until};

const LIMIT: u64 = 256 << 20;

/// The writer appends two runs while it reaches nobody, and two acceptors get `wal`.
async fn save_after_connecting_to_a_majority_with(wal: &'static str) -> Result<()> {
    let mut group = Group::start(LIMIT).await;
    let timeline = group.timeline();
    let writer = timeline.elect().await;
    let term = writer.term();
    for index in 0..3 {
        let follows = async || group.status_once_up(index, &timeline).await.follows(term);
        until("it follows the writer", follows).await;
    }
    for index in 0..3 {
        group.cut_client(index);
        group.stop_node(index).await;
        group.start_node(index);
    }
    writer.append("first;".into())?;
    let end = writer.append("second;".into())?;
    for index in 0..2 {
        let append = Action::Append { term, start: START, bytes: wal.into(), commit: START };
        let envelope = || timeline.envelope(group.members[index], append.clone());
        let calls = log::Client::new(group.node(2).dialer(), name(index));
        until("it has the WAL", async || calls.step(envelope()).await.is_ok()).await;
    }
    group.heal();
    writer.wait_saved(end).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_finds_other_wal_in_its_term_stops() {
    let failure = save_after_connecting_to_a_majority_with("other;").await.unwrap_err();
    assert!(failure.to_string().contains("snapshot"), "{failure}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_finds_its_own_wal_goes_on() {
    save_after_connecting_to_a_majority_with("first;").await.unwrap();
}

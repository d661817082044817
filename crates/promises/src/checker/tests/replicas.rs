//! Reads of replicas.

use super::*;

fn on_replica(session: Time, fresh_as_of: Time) -> Source {
    Source::Replica { session, fresh_as_of }
}

#[test]
fn a_replica_may_lag_but_not_behind_its_connection_or_its_own_answers() {
    let after_both = Story::new().0.last().unwrap().span.end + 1;
    Story::new().read(MAIN, on_replica(1, 0), 1).read(MAIN, on_replica(1, 0), 2).breaks(&[]);
    Story::new()
        .read(MAIN, on_replica(1, after_both), 2)
        .read(MAIN, on_replica(2, 0), 1)
        .breaks(&[]);
    Story::new().read(MAIN, on_replica(1, after_both), 1).breaks(&[ReplicasShowAPrefix]);
    let back = Story::new().read(MAIN, on_replica(1, 0), 2).read(MAIN, on_replica(1, 0), 1);
    back.breaks(&[ReplicasShowAPrefix]);
}

#[test]
fn a_replica_shows_no_commit_that_is_lost_and_nothing_after_a_deletion() {
    let shown = || Story::new().third_write(Outcome::Unknown).read(MAIN, on_replica(1, 0), 3);
    shown().read(MAIN, ON_NEW, 3).breaks(&[]);
    shown().read(MAIN, ON_NEW, 2).breaks(&[SavedCommitsSurvive]);
    shown()
        .then(Operation::Delete { branch: MAIN })
        .read(MAIN, on_replica(1, 0), 3)
        .breaks(&[NoTrespass]);
}

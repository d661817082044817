//! A timeline whose acceptors an old catalog does not know is never taken for unwritten in doubt.

use silt_base::ErrorKind;

use super::fixture::{Fixture, START, kind};
use crate::foundation::start_over;
use crate::rows::{Row, WriteOff};

#[tokio::test]
async fn the_search_waits_while_no_acceptor_is_known_and_ends_with_a_write_off() {
    let fixture = Fixture::new().await;
    let unknown = &fixture.main;
    start_over(&fixture.controller.rows, &fixture.controller.rescuer.objects, 9, Vec::new())
        .await
        .unwrap();
    let settle = || fixture.controller.rescuer.wal_search.settle(unknown.reference());
    assert_eq!(kind(settle().await), Some(ErrorKind::Unavailable));

    fixture.put(&WriteOff { timeline: unknown.id, end: START }).await;
    settle().await.unwrap();
    let row = fixture.controller.rows.get(&unknown.key()).await.unwrap().unwrap();
    assert!(row.has_unknown_members());
}

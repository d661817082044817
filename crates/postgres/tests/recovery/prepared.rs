//! How a start finds the prepared transactions that are open.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::SystemTime;

use bytes::Bytes;
use futures::executor::block_on;
use silt_base::{Key, KeyRange, Lsn, Result};
use silt_postgres::directory::{Access, Snapshot};
use silt_postgres::{Store, key};

use crate::ingested;
use crate::memory::Memory;

/// Counts the keys that scans pass over. In layers, an erased key costs as much as another.
struct Counting<'a>(&'a Memory, AtomicUsize);

impl Store for Counting<'_> {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        self.0.get(key, at).await
    }

    async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        self.1.fetch_add(self.0.keys_ever_written(range.clone()), Relaxed);
        self.0.scan(range, at, limit).await
    }
}

#[test]
fn a_start_finds_every_open_transaction_and_passes_over_no_long_ended_one() {
    const ENDED: usize = 100;
    let prepare = |name| format!("BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION '{name}';");
    let memory = ingested(|stock| {
        stock.sql("CREATE TABLE t (n int)");
        stock.sql(&prepare("forgotten"));
        stock.sql(&format!("{} COMMIT PREPARED 'brief';", prepare("brief")).repeat(ENDED));
        // It has its id before the checkpoint, and is prepared after it.
        stock.sql("BEGIN; INSERT INTO t VALUES (1); CHECKPOINT; PREPARE TRANSACTION 'slow'");
        stock.sql(&prepare("late"));
    });
    let [first, last] = [0, u32::MAX].map(|xid| key::parse(&format!("pg_twophase/{xid}")).unwrap());
    let open_at = |at| {
        let store = Counting(&memory, 0.into());
        let boot =
            block_on(Snapshot::read(&store, at)).unwrap().boot(Access::Read, SystemTime::now());
        (Vec::from_iter(boot.prepared.iter().map(|(xid, _)| *xid)), store.1.into_inner())
    };
    for &at in &memory.positions {
        let all = block_on(memory.scan(first..=last, at, usize::MAX)).unwrap();
        assert_eq!(open_at(at).0, Vec::from_iter(all.iter().map(|(key, _)| key.object)), "at {at}");
    }
    let (open, passed_over) = open_at(memory.end());
    assert_eq!(open.len(), 3);
    assert!(passed_over < ENDED / 4, "{passed_over} keys");
}

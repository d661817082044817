use std::sync::atomic::Ordering::SeqCst;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use silt_base::ErrorKind;
use silt_wire::protocol::usage::Amounts;

use super::*;
use crate::tests::faulty_store::FaultyStore;
use crate::tests::fixture::{Fixture, kind};

fn forks(tenant: TenantId, counter: u64, hour: u64, forks: u64) -> Reading {
    Reading { counter, tenant, hour: Hour(hour), amounts: Amounts { forks, ..Amounts::default() } }
}

async fn count(objects: &Objects, prefix: Path) -> usize {
    silt_objects::list(objects, &prefix).await.unwrap().len()
}

/// The forks and the stored bytes of each hour that is shown.
async fn shown(ledger: &Ledger<'_>, from: u64, to: u64) -> Vec<(u64, Option<u64>)> {
    let hours = ledger.show(Hour(from)..Hour(to)).await.unwrap();
    hours.iter().map(|hour| (hour.forks, hour.stored_bytes)).collect()
}

#[tokio::test]
async fn readings_count_once_however_they_are_repeated_and_whoever_merges_them() {
    let store = Arc::new(FaultyStore::default());
    let fixture = Fixture::with_objects(store.clone()).await;
    let (other, tenant) = (fixture.another_controller(), fixture.tenant.facts.id);
    other.bootstrap.check_catalog().await.unwrap();
    let usage = &fixture.controller.usage;
    let ledger = Ledger { objects: &usage.objects, tenant };
    for (counter, count) in [(1, 5), (1, 5), (2, 10), (1, 3)] {
        usage.save_batch(vec![forks(tenant, counter, 7, count)]).await.unwrap();
    }
    store.is_full.store(true, SeqCst);
    assert_eq!(kind(usage.merge_batches().await), Some(ErrorKind::Unavailable));
    store.is_full.store(false, SeqCst);

    // Both have read the batches and the ledger before either writes.
    let gate = store.gate.lock().await;
    store.delays_puts.store(true, SeqCst);
    let open = async {
        while store.puts_delayed.load(SeqCst) < 2 {
            tokio::task::yield_now().await;
        }
        drop(gate);
        Ok(())
    };
    tokio::try_join!(usage.merge_batches(), other.usage.merge_batches(), open).unwrap();
    assert_eq!(shown(&ledger, 7, 8).await, [(15, None)]);

    usage.save_batch(vec![forks(tenant, 1, 7, 4), forks(tenant, 2, 7, 11)]).await.unwrap();
    usage.merge_batches().await.unwrap();
    assert_eq!(shown(&ledger, 7, 8).await, [(16, None)]);
    assert_eq!(ledger_objects_of_day(&ledger, 0).await.len(), 1);
    assert_eq!(count(&usage.objects, usage_batches_prefix()).await, 0);
}

async fn ledger_objects_of_day(ledger: &Ledger<'_>, day: u64) -> Vec<Path> {
    let mut all = silt_objects::list(ledger.objects, &usage_prefix(ledger.tenant)).await.unwrap();
    all.retain(|path| stored::day_of(path) == Some(day));
    all
}

#[tokio::test]
async fn readings_that_come_after_a_purge_leave_nothing() {
    let Fixture { controller, .. } = &Fixture::new().await;
    controller.usage.save_batch(vec![forks(TenantId(9), 1, 7, 1)]).await.unwrap();
    controller.usage.merge_batches().await.unwrap();
    assert_eq!(count(&controller.usage.objects, "usage".into()).await, 0);
}

#[tokio::test]
async fn a_ledger_carries_stored_bytes_over_idle_hours_and_keeps_its_newest_days() {
    let (objects, tenant): (Objects, _) = (Arc::new(InMemory::new()), TenantId(1));
    let ledger = Ledger { objects: &objects, tenant };
    let add = async |hour, stored_bytes: Option<u64>| {
        let mut entries = Entries::default();
        entries.note_reading(forks(tenant, 1, hour, 1));
        stored_bytes.inspect(|bytes| entries.note_stored_bytes(Hour(hour).start().into(), *bytes));
        ledger.add(entries).await.unwrap();
    };
    add(22, None).await;
    add(23, Some(500)).await;
    add(50, None).await;
    add(101, Some(200)).await;
    assert_eq!(shown(&ledger, 0, 25).await, [(1, None), (1, Some(500)), (0, Some(500))]);
    assert_eq!(shown(&ledger, 100, 102).await, [(0, Some(500)), (1, Some(200))]);

    // A damaged day fails its readers, and not its writers.
    objects.put(&ledger_objects_of_day(&ledger, 4).await[0], "other".into()).await.unwrap();
    add(102, None).await;
    assert_eq!(kind(ledger.show(Hour(100)..Hour(102)).await), Some(ErrorKind::Damaged));

    for day in 5..70 {
        add(day * HOURS_PER_DAY, None).await;
    }
    assert_eq!(count(&objects, usage_prefix(tenant)).await, 64);
    assert_eq!(shown(&ledger, 0, 6 * HOURS_PER_DAY + 1).await, [(1, None)]);
}

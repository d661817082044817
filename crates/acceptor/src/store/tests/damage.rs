//! Damage to any file of a store that runs on, and then starts again.

use std::collections::BTreeMap;

use silt_base::ErrorKind;
use silt_consensus::witness::{CatalogMark, Raise};

use super::*;
use crate::disk::Disk;

/// Their rows fill several pages of the index.
const SLEEPERS: u128 = 150;
const AWAKE: u128 = SLEEPERS;
const FLIPS_PER_FILE: usize = 300;

/// All that a store tells of its past.
#[derive(Debug, PartialEq)]
struct Account {
    timelines: BTreeMap<LogId, (Term, Lsn, Vec<u8>)>,
    testified: Vec<LogId>,
    catalog_mark: CatalogMark,
}

fn account_of(bench: &Bench) -> Result<Account> {
    let describe = |id| {
        let Status { promised, end, .. } = bench.store.status(id, bench.now)?;
        Ok((id, (promised, end, bench.log(id)?)))
    };
    let timelines = (0..=AWAKE).map(log_id).map(describe).collect::<Result<_>>()?;
    let (mut testified, mut next) = (Vec::new(), Some(log_id(0)));
    while let Some(from) = next {
        let page = bench.store.testify(bench.store.member(), from)?;
        testified.extend(page.testimonies.iter().map(|(id, _)| id));
        next = page.next;
    }
    Ok(Account { timelines, testified, catalog_mark: bench.store.catalog_witness.show(None)? })
}

/// With a file of each kind, and WAL on both sides of its last checkpoint.
fn used_disk() -> (BreakableDisk, Duration, Account) {
    let (mut bench, mut mark) = (Bench::new(), CatalogMark::default());
    for id in (0..SLEEPERS).map(log_id) {
        bench.elect(id, START).unwrap();
        bench.append(id, 10).unwrap();
        bench.trim_all(id);
    }
    bench.elect(log_id(AWAKE), START).unwrap();
    for edition in 1..3 {
        bench.wait(CHECKPOINT_WAIT).unwrap();
        bench.append(log_id(AWAKE), 3000).unwrap();
        mark.raises.add(Raise { edition, start: 1, attempt: edition }, 0);
        bench.store.catalog_witness.show(Some(mark.clone())).unwrap();
    }
    bench.committer.rest().unwrap();
    bench.store.note_enrolled().unwrap();
    let account = account_of(&bench).unwrap();
    bench.store.hold_ticket(bench.store.mark().sequence, Default::default()).unwrap();
    let (disk, later) = bench.kill();
    (disk, later, account)
}

fn start(disk: &BreakableDisk, unix_time: Duration) -> Result<Bench> {
    let bench = Bench::open(disk.clone(), unix_time)?;
    bench.store.change_recovery(|recovery| {
        recovery.note_ticket_spent(true);
        true
    })?;
    Ok(bench)
}

/// Each file, with some offsets at which it is not zero.
fn bytes_in_use(disk: &BreakableDisk, count: usize) -> Vec<(String, usize)> {
    let places_in = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read(0, &mut bytes).unwrap();
        let used = Vec::from_iter((0..bytes.len()).filter(|&offset| bytes[offset] != 0));
        let step = (used.len() / count) | 1;
        used.into_iter().step_by(step).map(move |offset| (name.clone(), offset))
    };
    disk.names().unwrap().into_iter().flat_map(places_in).collect()
}

/// Returns the files in which the damage was reported. Every account until then must be right.
fn damage_a_running_store(count: usize, damage: fn(&BreakableDisk, &str, usize)) -> Vec<String> {
    let (used, later, expected) = used_disk();
    let mut reported = Vec::new();
    for (name, offset) in bytes_in_use(&start(&used.snapshot(), later).unwrap().disk, count) {
        let run = || {
            let mut bench = start(&used.snapshot(), later)?;
            damage(&bench.disk, &name, offset);
            assert!(account_of(&bench)? == expected, "{name} at {offset}");
            // A checkpoint gives new checksums to the pages that it copies.
            for id in (0..SLEEPERS).step_by(10).map(log_id) {
                bench.store.tables.lock().changed.insert(id);
            }
            bench.wait(CHECKPOINT_WAIT)?;
            let (disk, later) = bench.kill();
            assert!(account_of(&start(&disk, later)?)? == expected, "{name} at {offset}, later");
            Ok::<_, Error>(())
        };
        if let Err(error) = run() {
            assert_eq!(error.kind(), ErrorKind::Damaged, "{name} at {offset}: {error}");
            reported.push(name);
        }
    }
    reported
}

#[test]
fn a_bit_that_flips_in_any_file_of_a_running_store_is_harmless_or_reported() {
    let reported = damage_a_running_store(FLIPS_PER_FILE, BreakableDisk::flip_bit);
    assert!(reported.iter().any(|name| name == "index"));
    assert!(reported.iter().any(|name| name.starts_with("segment")));
}

#[test]
fn a_bad_sector_in_any_file_is_harmless_or_reported_as_damage() {
    let reported = damage_a_running_store(20, BreakableDisk::make_unreadable);
    for name in ["index", "catalog-mark", "ticket-opened"] {
        assert!(reported.iter().any(|it| it == name), "{name}");
    }
}

fn vote_on(bench: &mut Bench, ids: impl Iterator<Item = LogId>, term: Term) {
    let vote = Task::Request(bench.request(Action::Vote { term, intent: Intent::Write }));
    let answers = bench.committer.commit(ids.map(|id| (id, vote.clone())).collect(), bench.now);
    assert!(answers.unwrap().iter().all(Result::is_ok));
}

#[test]
fn an_index_that_is_opened_anew_on_a_full_disk_does_not_go_back_a_checkpoint() {
    let (mut bench, id) = (
        Bench::with_limit(1 << 30, BreakableDisk::new(0), Duration::ZERO).unwrap(),
        log_id(0x5117),
    );
    bench.wait(CHECKPOINT_WAIT).unwrap();
    bench.elect(id, START).unwrap();
    (0..2).for_each(|_| bench.wait(tables::IDLE_AFTER).unwrap());
    assert_eq!(bench.store.timelines_in_memory(), 0);

    let file = bench.disk.open("index").unwrap();
    let mut index = vec![0; file.size().unwrap() as usize];
    file.read(0, &mut index).unwrap();
    for key in memchr::memmem::find_iter(&index, &id.timeline.0.to_le_bytes()) {
        bench.disk.flip_bit("index", key);
    }
    vote_on(&mut bench, (1 << 20..).take(20_000).map(log_id), Term(1));
    bench.disk.set_full(true);
    assert_eq!(bench.wait(CHECKPOINT_WAIT).unwrap_err().kind(), ErrorKind::Damaged);
}

#[test]
fn an_index_that_outgrows_its_cache_and_shrinks_again_passes_for_sound() {
    let mut bench = Bench::with_limit(1 << 30, BreakableDisk::new(0), Duration::ZERO).unwrap();
    let ids = || (0..40_000_u128).map(|it| log_id(it.reverse_bits()));
    for term in [Term(1), Term(2)] {
        vote_on(&mut bench, ids(), term);
        (0..2).for_each(|_| bench.wait(tables::IDLE_AFTER).unwrap());
        assert!(ids().all(|id| bench.status(id).promised == term));
        bench = bench.restart();
    }
    let delete = Task::Request(bench.request(Action::Delete));
    bench.committer.commit(ids().map(|id| (id, delete.clone())).collect(), bench.now).unwrap();
    for term in 1..20 {
        vote_on(&mut bench, [log_id(1)].into_iter(), Term(term));
        bench.wait(2 * TOMBSTONE_LIFE).unwrap();
    }
    assert!(ids().all(|id| bench.store.membership(id, bench.now).unwrap().is_none()));
}

//! Seeded crashes of the journal.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_base::{ErrorKind, Result};

use super::*;
use crate::disk::breakable::BreakableDisk;

const LAYOUT: Layout = Layout { secret: 0x5117, segment_bytes: 8 << 10 };

fn new_disk(seed: u64) -> BreakableDisk {
    let disk = BreakableDisk::new(seed);
    Segments::create(Arc::new(disk.clone()), LAYOUT).unwrap();
    disk
}

fn open(disk: &BreakableDisk, from: Position) -> Result<(Journal, Vec<Vec<u8>>)> {
    let segments = Arc::new(Segments::open(Arc::new(disk.clone()), LAYOUT)?);
    let mut found = Vec::new();
    let journal = Journal::open(segments, from, |_, bytes| {
        found.push(postcard::from_bytes(bytes).unwrap());
        Ok(())
    })?;
    Ok((journal, found))
}

fn append(journal: &mut Journal, entries: &[Vec<u8>]) -> Result<Address> {
    let mut batch = Batch::default();
    entries.iter().for_each(|entry| batch.push(entry));
    journal.append(&mut batch, Priority::Ordinary)
}

fn random_entries(random: &mut ChaCha8Rng) -> Vec<Vec<u8>> {
    let longest = [10, 700, 3000, 12_000][random.random_range(0..4)];
    let count = random.random_range(1..4);
    let mut entry = || (0..random.random_range(0..longest)).map(|_| random.random()).collect();
    (0..count).map(|_| entry()).collect()
}

/// What a journal must hold: all that was synced since `checkpoint`, and perhaps `in_doubt`.
#[derive(Default)]
struct Model {
    checkpoint: Position,
    synced: Vec<Vec<u8>>,
    in_doubt: Vec<Vec<u8>>,
}

fn work(journal: &mut Journal, model: &mut Model, random: &mut ChaCha8Rng) -> Result<()> {
    match random.random_range(0..12) {
        0..3 => journal.seal(),
        3 => journal.segments.prepare_spares(random.random()),
        4 => {
            (model.checkpoint, model.synced) = (journal.end(), Vec::new());
            let numbers = journal.segments.numbers().into_iter();
            let mut dead = numbers.filter(|&number| number < model.checkpoint.address.segment);
            dead.try_for_each(|number| journal.segments.release(number, false))
        }
        _ => {
            model.in_doubt = random_entries(random);
            append(journal, &model.in_doubt)?;
            model.synced.append(&mut model.in_doubt);
            Ok(())
        }
    }
}

fn crash_repeatedly(seed: u64) {
    let (disk, mut random) = (new_disk(seed), ChaCha8Rng::seed_from_u64(seed));
    let mut model = Model::default();
    for _ in 0..8 {
        let (mut journal, found) = open(&disk, model.checkpoint).expect("a crash is not damage");
        if found.len() > model.synced.len() {
            model.synced.append(&mut model.in_doubt);
        }
        assert!(found == model.synced, "seed {seed}: a crash lost entries");
        model.in_doubt.clear();

        let (changes, steps) = (random.random_range(0..60), random.random_range(0..30));
        disk.die_after(changes);
        for step in 0..steps {
            if step + 1 == steps {
                disk.fail_next_sync();
            }
            if work(&mut journal, &mut model, &mut random).is_err() {
                break;
            }
        }
        if random.random() { disk.lose_power() } else { disk.revive() }
    }
}

#[test]
fn crashes_keep_all_that_was_synced_or_recovered_and_no_part_of_a_batch() {
    (0..1500).for_each(crash_repeatedly);
}

#[test]
fn any_flipped_bit_in_a_synced_batch_is_damage_and_never_a_torn_tail() {
    let (disk, mut random) = (new_disk(0), ChaCha8Rng::seed_from_u64(0));
    let (mut journal, _) = open(&disk, Position::default()).unwrap();
    let mut batches = Vec::new();
    while journal.end().address.segment < 3 {
        let start = append(&mut journal, &random_entries(&mut random)).unwrap();
        batches.push((start, journal.end().address.offset));
    }
    journal.seal().unwrap();
    for (start, end) in batches {
        let header = start.offset..start.offset + HEADER_BYTES as u32;
        for offset in header.chain((start.offset..end).rev().step_by(97)) {
            let damaged = disk.snapshot();
            damaged.flip_bit(&segments::name(start.segment), offset as usize);
            let kind = open(&damaged, Position::default()).err().map(|error| error.kind());
            assert_eq!(kind, Some(ErrorKind::Damaged), "{start:?} at {offset}");
        }
    }
}

#[test]
fn a_missing_or_short_segment_is_damage() {
    use crate::disk::Disk;
    let disk = new_disk(0);
    let (mut journal, _) = open(&disk, Position::default()).unwrap();
    while journal.end().address.segment < 2 {
        append(&mut journal, &[vec![7; 3000]]).unwrap();
    }
    let (missing, short) = (disk.snapshot(), disk.snapshot());
    missing.remove(&segments::name(1)).unwrap();
    short.open(&segments::name(2)).unwrap().resize(100).unwrap();
    for disk in [missing, short] {
        assert_eq!(open(&disk, Position::default()).err().unwrap().kind(), ErrorKind::Damaged);
    }
}

#[test]
fn a_full_disk_refuses_a_batch_without_harm() {
    let disk = new_disk(0);
    let (mut journal, _) = open(&disk, Position::default()).unwrap();
    disk.set_full(true);
    let entry = [vec![1; 5000]];
    append(&mut journal, &entry).unwrap();
    assert_eq!(append(&mut journal, &entry).unwrap_err().kind(), ErrorKind::Busy);
    append(&mut journal, &[vec![2]]).unwrap();
    disk.set_full(false);
    append(&mut journal, &entry).unwrap();
    disk.lose_power();
    let (_, found) = open(&disk, Position::default()).unwrap();
    assert_eq!(found, [vec![1; 5000], vec![2], vec![1; 5000]]);
}

#[test]
#[should_panic(expected = "a crash")]
fn the_crashes_catch_a_journal_that_does_not_sync() {
    silt_base::planted::with("journal-skips-sync", || (0..100).for_each(crash_repeatedly));
}

#[test]
#[should_panic(expected = "Damaged")]
fn the_flipped_bits_catch_damage_that_passes_for_a_torn_tail() {
    silt_base::planted::with(
        "damage-passes-for-a-torn-tail",
        any_flipped_bit_in_a_synced_batch_is_damage_and_never_a_torn_tail,
    );
}

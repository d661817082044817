//! Real records of every type, damaged at random, must never make the decoder or replay panic,
//! hang or produce much. Neither must a damaged delta or a damaged page.
//!
//! `SILT_FUZZ_ROUNDS` and `SILT_FUZZ_SEED` make a longer or another run.

mod oracle;

use std::collections::{BTreeMap, HashMap};
use std::panic::{AssertUnwindSafe, catch_unwind};

use oracle::kinds::{self, Kind};
use oracle::{Model, Server, run_workloads};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_base::{Lsn, Result, Value};
use silt_postgres::PageId;
use silt_postgres::page::{PAGE_BYTES, Page};
use silt_postgres::redo::{self, Translator};
use silt_postgres::version_under_test;
use silt_postgres::wal::record::{Manager, Record};

const SAMPLES_PER_KIND: usize = 24;
const DELTA_BYTES_MAX: usize = 64 << 10;

/// A record, and its pages as they were before it.
struct Sample {
    record: Vec<u8>,
    pages: HashMap<PageId, Page>,
}

fn collect_samples(random: &mut impl Rng) -> Vec<Sample> {
    let mut server = Server::start(&[]);
    run_workloads(&server);
    for method in ["pglz", "lz4", "zstd"] {
        server.psql(&format!("SET wal_compression = {method}; REINDEX TABLE duplicates"));
    }
    server.stop();

    let mut model = Model::of_directory(&server.path("initial"));
    let mut reservoirs = BTreeMap::<(Kind, _), (usize, Vec<Sample>)>::new();
    for entry in server.log() {
        let record = Record::decode(version_under_test(), &entry.bytes).unwrap();
        let image = record.blocks.first().and_then(|block| block.image);
        let class = (kinds::kind_of(&record), image.map(|image| image.compression));
        let (seen, kept) = reservoirs.entry(class).or_default();
        *seen += 1;
        let place = random.random_range(..*seen);
        if place < SAMPLES_PER_KIND && !record.blocks.is_empty() {
            let before = |page| (page, model.page(page).clone());
            let pages = record.blocks.iter().map(|block| before(block.page)).collect();
            kept.push(Sample { record: entry.bytes.clone(), pages });
            if kept.len() > SAMPLES_PER_KIND {
                kept.swap_remove(place);
            }
        }
        model.apply(&record, entry.end).unwrap();
    }
    reservoirs.into_values().flat_map(|(_, kept)| kept).collect()
}

/// Changes a few bytes, mostly near the two ends, where counts, offsets and flags are.
fn scramble(bytes: &mut [u8], random: &mut impl Rng) {
    const EDGES: [u16; 12] = [0, 1, 2, 8, 24, 291, 2048, 8176, 8191, 8192, 0x7FFF, 0xFFFF];
    for _ in 0..random.random_range(1..=3).min(bytes.len()) {
        let near = random.random_range(..bytes.len().min(48));
        let anywhere = random.random_range(..bytes.len());
        let at = *[near, bytes.len() - 1 - near, anywhere].choose(random).unwrap();
        match (random.random_range(0..4), bytes[at & !1..].first_chunk_mut()) {
            (0, Some(word)) => *word = EDGES.choose(random).unwrap().to_le_bytes(),
            (1, _) => bytes[at] ^= 1 << random.random_range(0..8),
            (2, _) => bytes[at] = bytes[at].wrapping_add_signed(random.random_range(-4..=4)),
            _ => bytes[at] = random.random(),
        }
    }
}

fn damaged(bytes: &[u8], random: &mut impl Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let at = random.random_range(..=bytes.len());
    match random.random_range(0..10) {
        0 => bytes.truncate(at),
        1 => bytes.extend_from_within(at..),
        _ => scramble(&mut bytes, random),
    }
    bytes
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Damage {
    Bytes,
    MainData,
    BlockData,
    Type,
    Delta,
    Page,
    /// The record meets the page of some other record.
    WrongPage,
}

const DAMAGES: [Damage; 7] = {
    use Damage::*;
    [Bytes, MainData, BlockData, Type, Delta, Page, WrongPage]
};

fn try_damage(damage: Damage, samples: &[Sample], random: &mut impl Rng) -> Result<()> {
    let sample = samples.choose(random).unwrap();
    let mut part;
    let mut record = Record::decode(version_under_test(), &sample.record).unwrap();
    match damage {
        Damage::Bytes => {
            part = damaged(&sample.record, random);
            oracle::log::reseal(&mut part);
            record = Record::decode(version_under_test(), &part)?;
        }
        Damage::MainData => {
            part = damaged(record.main, random);
            record.main = &part;
        }
        Damage::BlockData => {
            let index = random.random_range(..record.blocks.len());
            part = damaged(record.blocks[index].data, random);
            record.blocks[index].data = &part;
        }
        Damage::Type if random.random() => record.manager = *Manager::ALL.choose(random).unwrap(),
        Damage::Type => record.operation = random.random::<u8>() & 0xF0,
        Damage::Delta | Damage::Page | Damage::WrongPage => {}
    }

    for (id, value) in Translator::default().translate(&record)? {
        let (Value::Delta(delta) | Value::Seed(delta) | Value::Image(delta)) = value;
        assert!(delta.len() <= DELTA_BYTES_MAX);
        let mut delta = delta.to_vec();
        let mut page = sample.pages.get(&id).cloned().unwrap_or(Page::ZEROED);
        match damage {
            Damage::Delta => delta = damaged(&delta, random),
            Damage::Page => damage_page(&mut page, random),
            Damage::WrongPage => {
                let other = &samples.choose(random).unwrap().pages;
                page = other.iter().min_by_key(|(id, _)| **id).unwrap().1.clone();
            }
            _ => {}
        }
        // Twice, so that replay also meets whatever the damage made of the page.
        redo::apply(&mut page, Lsn(1), &delta)?;
        let _ = redo::apply(&mut page, Lsn(2), &delta);
    }
    Ok(())
}

fn damage_page(page: &mut Page, random: &mut impl Rng) {
    let slot = random.random_range(0..=page.slot_count().unwrap_or(0));
    let part = match (random.random_range(0..3), page.item_range(slot), page.layout()) {
        (0, Ok(item), _) => item,
        (1, _, Ok(layout)) => 0..layout.lower,
        _ => 0..PAGE_BYTES,
    };
    scramble(&mut page.bytes_mut()[part], random);
}

#[test]
fn damage_is_an_error_or_a_page_and_never_a_panic() {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (rounds, seed): (u64, u64) =
        (setting("SILT_FUZZ_ROUNDS", 1_000_000), setting("SILT_FUZZ_SEED", 1));
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let samples = collect_samples(&mut random);

    let mut outcomes = BTreeMap::<(Damage, bool), u64>::new();
    for (round, damage) in (0..rounds).zip(DAMAGES.into_iter().cycle()) {
        let outcome = catch_unwind(AssertUnwindSafe(|| try_damage(damage, &samples, &mut random)));
        let outcome = outcome.unwrap_or_else(|_| panic!("{damage:?}, round {round}, seed {seed}"));
        *outcomes.entry((damage, outcome.is_ok())).or_default() += 1;
    }
    println!(
        "{} samples; rounds by damage and whether replay went through: {outcomes:?}",
        samples.len()
    );
    assert_eq!(
        outcomes.len(),
        2 * DAMAGES.len(),
        "each damage should be both refused and replayed"
    );
}

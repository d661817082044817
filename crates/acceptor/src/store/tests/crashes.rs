//! Random work on several timelines, cut short by crashes and checked against a model.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_base::ErrorKind;
use silt_consensus::{Acceptor, Backpressure, Record, RequestContext};

use super::*;
use crate::disk::Disk;

const TIMELINES: u128 = 4;

/// A timeline with its whole log since `START`, kept in the simplest way.
#[derive(Clone, Default)]
struct Expected {
    acceptor: Acceptor,
    log: Vec<u8>,
}

type Model = BTreeMap<LogId, Expected>;

fn context(bench: &Bench) -> RequestContext {
    RequestContext { me: bench.store.member(), silence: Duration::ZERO, room: Backpressure::Plenty }
}

fn random_task(bench: &Bench, expected: &mut Expected, random: &mut ChaCha8Rng) -> Task {
    let status = expected.acceptor.status(&context(bench));
    let (term, end) = (status.promised, status.end.max(START));
    let uncommitted = Lsn(random.random_range(status.commit.max(START).0..=end.0));
    let action = match random.random_range(0..40) {
        _ if term > Term(0) && !status.follows(term) => Action::Adopt {
            history: status.history.continued(term, uncommitted, status.commit),
            sealed: false,
        },
        _ if term == Term(0) => Action::Vote { term: term.next(), intent: Intent::Write },
        0..3 => Action::Vote { term: term.next(), intent: Intent::Write },
        3..7 => Action::Commit { term, position: uncommitted },
        7 => Action::Skip { term, to: end + 50 },
        8..11 => {
            let position = Lsn(random.random_range(status.trimmed.0..=end.0));
            expected.acceptor.trim(position);
            return Task::Trim(position);
        }
        _ => {
            let longest = [20, 300, 300, 5000, 20_000][random.random_range(0..5)];
            let bytes = log_of(term, end, random.random_range(1..longest));
            Action::Append { term, start: end, bytes, commit: uncommitted }
        }
    };
    let request = bench.request(action);
    let step = expected.acceptor.handle(request.clone(), &context(bench));
    if let Some(&Record::Append { start, .. }) = step.records.last() {
        expected.log.resize(start.since(START) as usize, 0);
        expected.log.extend_from_slice(&step.bytes);
    }
    Task::Request(request)
}

/// Whether the store holds what `model` does, apart from commit positions that it may forget.
fn agrees(bench: &Bench, model: &Model) -> Result<bool> {
    for (&id, expected) in model {
        let (found, wanted) =
            (bench.store.status(id, bench.now)?, expected.acceptor.status(&context(bench)));
        let hints_aside =
            Status { commit: wanted.commit, silence: wanted.silence, ..found.clone() };
        let held = found.trimmed.since(START) as usize..found.end.since(START) as usize;
        let is_sane = (found.trimmed..=wanted.commit).contains(&found.commit);
        if hints_aside != wanted
            || !is_sane
            || bench.log(id)? != expected.log.get(held).unwrap_or_default()
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Commits one batch or lets time pass. After a failure, `in_doubt` is what may have happened.
fn work(
    bench: &mut Bench,
    model: &mut Model,
    in_doubt: &mut Model,
    random: &mut ChaCha8Rng,
) -> Result<()> {
    if random.random_ratio(1, 5) {
        return bench.wait(Duration::from_millis(random.random_range(0..8000)));
    }
    let task = |_| {
        // The first timeline is far quieter than the rest.
        let id = log_id(random.random_range(0..TIMELINES * 4).div_ceil(5));
        (id, random_task(bench, in_doubt.entry(id).or_default(), random))
    };
    let tasks = (0..3).map(task).collect();
    bench.committer.commit(tasks, bench.now)?.into_iter().try_for_each(|it| it.map(drop))?;
    model.clone_from(in_doubt);
    Ok(())
}

fn crash_repeatedly(seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut bench = Bench::open(BreakableDisk::new(seed), Duration::ZERO).unwrap();
    let me = bench.store.member();
    let mut model: Model =
        (0..TIMELINES).map(|number| (log_id(number), Expected::default())).collect();
    let mut marks = Vec::new();
    for _ in 0..5 {
        let (mut in_doubt, mut mark) = (model.clone(), bench.store.mark());
        bench.disk.die_after(random.random_range(0..300));
        for step in 0..random.random_range(0..100) {
            if step > 0 && random.random_ratio(1, 100) {
                bench.disk.fail_next_sync();
            }
            if work(&mut bench, &mut model, &mut in_doubt, &mut random).is_err() {
                break;
            }
            mark = bench.store.mark();
            marks.push(mark);
        }
        assert!(!bench.store.is_exposed_by_any(&marks), "seed {seed}: a crash is not a rollback");
        bench = recover(bench, &mut random);
        assert_eq!(bench.store.member(), me, "seed {seed}");
        assert!(!bench.store.is_exposed_by(mark), "seed {seed}: a crash is not a rollback");
        if !agrees(&bench, &model).unwrap() {
            assert!(agrees(&bench, &in_doubt).unwrap(), "seed {seed}: a crash lost data");
            model = in_doubt;
        }
        for (&id, expected) in &mut model {
            expected.acceptor.apply(&Record::Commit { position: bench.status(id).commit });
        }
    }
}

/// Crashes, perhaps crashes again while recovering, and recovers.
fn recover(bench: Bench, random: &mut ChaCha8Rng) -> Bench {
    let (disk, later) = bench.kill();
    if random.random() {
        disk.lose_power();
    }
    if random.random() {
        disk.die_after(random.random_range(0..20));
        drop(Bench::open(disk.clone(), later));
        disk.lose_power();
    }
    Bench::open(disk, later).expect("a crash is not damage")
}

#[test]
fn crashes_lose_no_vote_and_no_acknowledged_byte() {
    let seeds = std::env::var("SILT_SEEDS").map_or(150, |text| text.parse().unwrap());
    (0..seeds).for_each(crash_repeatedly);
}

#[test]
fn a_crash_while_the_disk_is_first_set_up_leaves_it_usable() {
    for changes in 0..80 {
        let disk = BreakableDisk::new(changes);
        disk.die_after(changes);
        drop(Bench::open(disk.clone(), Duration::ZERO));
        disk.lose_power();
        Bench::open(disk, Duration::ZERO).unwrap().elect(log_id(0), START).unwrap();
    }
}

#[test]
fn a_flipped_bit_anywhere_is_harmless_or_reported_as_damage() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut bench, mut model, mut in_doubt) = (Bench::new(), Model::new(), Model::new());
    (0..60).for_each(|_| work(&mut bench, &mut model, &mut in_doubt, &mut random).unwrap());
    bench.committer.rest().unwrap();
    let (disk, later) = bench.kill();

    let mut reported = 0;
    for name in disk.names().unwrap() {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read(0, &mut bytes).unwrap();
        let used: Vec<_> = (0..bytes.len()).filter(|&offset| bytes[offset] != 0).collect();
        let step = used.len() / if name == "index" { 300 } else { 10 };
        for &offset in used.iter().step_by(step.max(1)) {
            let damaged = disk.snapshot();
            damaged.flip_bit(&name, offset);
            match Bench::open(damaged, later).and_then(|bench| agrees(&bench, &model)) {
                Ok(agrees) => assert!(agrees, "{name} at {offset}"),
                Err(error) => {
                    assert_eq!(error.kind(), ErrorKind::Damaged, "{name} at {offset}: {error}");
                    reported += 1;
                }
            }
        }
    }
    assert!(reported > 0);
}

#[test]
#[should_panic(expected = "a crash")]
fn the_crashes_catch_an_acknowledgement_before_the_flush() {
    silt_base::planted::with("journal-skips-sync", || (0..50).for_each(crash_repeatedly));
}

//! What a deposed owner has uploaded may be the last copy of that WAL, and a rescue needs it.

use std::cell::Cell;
use std::fs;

use object_store::ObjectStoreExt;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_base::{Change, ErrorKind, Lsn, Result};
use silt_layers::{Batch, Timeline};

use crate::support::*;

const SHARED: std::ops::Range<u32> = 0..150;

/// As a page server does in a rescue. Returns how far it gets.
async fn salvage(node: &Node) -> Lsn {
    let timeline = node.root(name(1)).await;
    let upload = async || node.own(&timeline).await.upload().await;
    timeline.salvage(upload().await.unwrap(), upload).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_damaged_manifest_does_not_hide_a_deposed_owner_s_earlier_ones() {
    let world = World::new().await;
    let (first, second) = (world.node(), world.node());
    let former = first.root(name(1)).await;
    let deposed = first.own(&former).await;
    let successor = second.own(&second.root(name(1)).await).await;
    first.lose_catalog();
    let head = write_pages(&former, SHARED, 1).await;
    deposed.upload().await.unwrap_err();
    write_pages(&former, SHARED, 2).await;
    deposed.upload().await.unwrap_err();
    first.cut_after(0);
    let last = world.list("-1.1-1").await.remove(0);
    world.objects.put(&last.location, "damaged".into()).await.unwrap();
    successor.upload().await.unwrap();

    assert_eq!(salvage(&world.node()).await, head);
    assert_pages(&world.node().root(name(1)).await, SHARED, 1, head).await;
}

#[tokio::test(start_paused = true)]
async fn a_swept_manifest_does_not_hide_another_that_goes_as_far() {
    for swept in ["layers/1.", "layers/2."] {
        let world = World::new().await;
        let (nodes, mut deposed) = ([world.node(), world.node()], Vec::new());
        let mut head = Lsn::ZERO;
        for node in &nodes {
            let timeline = node.root(name(1)).await;
            deposed.push(node.own(&timeline).await);
            head = write_pages(&timeline, 0..10, 1).await;
        }
        let third = world.node();
        third.own(&third.root(name(1)).await).await.upload().await.unwrap();
        for owner in deposed {
            assert_eq!(owner.upload().await.unwrap_err().kind(), ErrorKind::Superseded);
        }
        for layer in world.list(swept).await {
            world.objects.delete(&layer.location).await.unwrap();
        }

        assert_eq!(salvage(&world.node()).await, head);
        assert_pages(&world.node().root(name(1)).await, 0..10, 1, head).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sweep_spares_what_a_deposed_owner_has_inherited_from_a_manifest_that_is_lost() {
    for is_deleted in [true, false] {
        let world = World::new().await;
        let (first, second, third) = (world.node(), world.node(), world.node());
        let (eldest, heir) = (first.root(name(1)).await, second.root(name(1)).await);
        let deposed = first.own(&eldest).await;
        second.own(&heir).await;
        let successor = third.own(&third.root(name(1)).await).await;
        write_pages(&eldest, SHARED, 1).await;
        deposed.upload().await.unwrap_err();
        let lost = world.list("-1.1-0").await.remove(0).location;
        // Its listing is slow, so it starts from that manifest.
        drop(heir);
        let heir = second.root(name(1)).await;
        let deposed = second.own_again(&heir).await.unwrap();
        let head = write_pages(&heir, 0..5, 2).await;
        deposed.upload().await.unwrap_err();
        match is_deleted {
            true => world.objects.delete(&lost).await.unwrap(),
            false => drop(world.objects.put(&lost, "damaged".into()).await.unwrap()),
        }
        successor.upload().await.unwrap();

        assert_eq!(salvage(&world.node()).await, head, "its layers are swept");
        let reopened = world.node().root(name(1)).await;
        assert_pages(&reopened, 0..5, 2, head).await;
        assert_pages(&reopened, 5..SHARED.end, 1, head).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sweep_spares_what_a_reader_has_adopted_from_a_manifest_that_is_damaged_since() {
    let world = World::new().await;
    let (first, second, third) = (world.node(), world.node(), world.node());
    let former = first.root(name(1)).await;
    let deposed = first.own(&former).await;
    let successor = second.own(&second.root(name(1)).await).await;
    let head = write_pages(&former, SHARED, 1).await;
    deposed.upload().await.unwrap_err();
    let reader = third.root(name(1)).await;
    let damaged = world.list("-1.1-0").await.remove(0).location;
    world.objects.put(&damaged, "damaged".into()).await.unwrap();
    successor.upload().await.unwrap();

    let owner = third.own(&reader).await;
    assert_eq!(owner.upload().await, Ok(head), "its layers are swept");
    assert_pages(&world.node().root(name(1)).await, SHARED, 1, head).await;
    // As the runbook says.
    world.objects.delete(&damaged).await.unwrap();
    owner.upload().await.unwrap();
    assert_eq!(world.list("layers/1.").await, []);
}

/// A deposed owner uploads what `write` appends, and a successor's manifest has only what came before.
async fn outrank(world: &World, write: impl AsyncFnOnce(&Timeline) -> Lsn) -> Lsn {
    let (first, second) = (world.node(), world.node());
    let former = first.root(name(1)).await;
    let deposed = first.own(&former).await;
    write_pages(&former, SHARED, 1).await;
    deposed.upload().await.unwrap();
    let successor = second.own(&second.root(name(1)).await).await;
    first.lose_catalog();
    let head = write(&former).await;
    deposed.upload().await.unwrap_err();
    quiesce().await;
    first.cut_after(0);
    successor.upload().await.unwrap();
    head
}

/// Salvages on a disk that loses its layers just before each of the first `losses` uploads.
async fn salvage_on_a_bad_disk(has_ingested: bool, losses: u32) -> (Lsn, Result<Lsn>) {
    let world = World::new().await;
    let write = async |timeline: &Timeline| write_pages(timeline, 0..10, 2).await;
    let head = outrank(&world, write).await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let uploaded = node.own(&timeline).await.upload().await.unwrap();
    if has_ingested {
        write(&timeline).await;
        timeline.flush().await.unwrap();
    }
    let left = Cell::new(losses);
    let upload = async || {
        let owner = node.own(&timeline).await;
        if left.replace(left.get().saturating_sub(1)) > 0 {
            for file in fs::read_dir(node.directory.path().join("spill")).unwrap() {
                fs::write(file.unwrap().path(), "damaged").unwrap();
            }
        }
        owner.upload().await
    };
    (head, timeline.salvage(uploaded, upload).await)
}

#[tokio::test(start_paused = true)]
async fn a_manifest_is_tried_again_if_the_local_copy_proves_damaged() {
    for has_ingested in [true, false] {
        let (head, salvaged) = salvage_on_a_bad_disk(has_ingested, 1).await;
        assert_eq!(salvaged, Ok(head));
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_damages_every_copy_does_not_pass_for_a_useless_manifest() {
    let (_, salvaged) = salvage_on_a_bad_disk(false, u32::MAX).await;
    assert_eq!(salvaged.map_err(|error| error.kind()), Err(ErrorKind::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_large_merged_run_is_not_read_once_for_each_memtable() {
    const BLOCKS: u32 = 1000;
    const ROUNDS: u64 = 36;
    let round = async |timeline: &Timeline, seed: u64| {
        let change = |block: u32| match (u64::from(block) + seed) % 500 {
            0 => Change::Erase(key(block)..=key(block)),
            1 => Change::Write(key(block), page(seed)),
            _ if seed.is_multiple_of(4) => {
                Change::Write(key(block), page(seed << 32 | block as u64))
            }
            _ => Change::Write(key(block), silt_base::Value::Delta(noise(seed, PAGE_BYTES))),
        };
        append(timeline, (0..BLOCKS).map(change)).await
    };
    let world = World::new().await;
    let write = async |timeline: &Timeline| {
        for seed in 0..ROUNDS {
            round(timeline, seed).await;
            timeline.flush().await.unwrap();
            quiesce().await;
        }
        timeline.ingested()
    };
    let head = outrank(&world, write).await;
    let (layers, node) = (world.layers(name(1)).await.len() as u64, world.node());
    let timeline = node.root(name(1)).await;
    let upload = async || node.own(&timeline).await.upload().await;
    assert_eq!(timeline.salvage(upload().await.unwrap(), upload).await, Ok(head));
    let gets = node.link.faults.lock().gets;
    assert!(gets < 12 * layers, "{gets} gets for {layers} layers");

    let (reopened, witness) = (world.node().root(name(1)).await, node.root(name(2)).await);
    write_pages(&witness, SHARED, 1).await;
    for seed in 0..ROUNDS {
        let at = round(&witness, seed).await;
        for key in (0..BLOCKS).map(key) {
            let expected = witness.get(key, at).await.unwrap().value;
            assert_eq!(reopened.get(key, at).await.unwrap().value, expected);
        }
    }
}

/// Records of any size and distance, in a merged run, while object storage fails now and then.
#[tokio::test(start_paused = true)]
async fn a_divided_run_gives_the_same_pages() {
    const BLOCKS: u32 = 1500;
    let round = async |timeline: &Timeline, seed: u64| {
        let (mut random, mut batch) =
            (SmallRng::seed_from_u64(seed), Batch::new(timeline.ingested()));
        let (mut block, mut ends) = (0, Vec::new());
        while block < BLOCKS {
            let end = batch.end() + [1, 1, 9, 1 << 12, 1 << 24][random.random_range(0..5)];
            let last = BLOCKS.min(block + [1, 1, 5, 40, 40, 900][random.random_range(0..6)]);
            if random.random_bool(0.05) {
                batch.push(end, Change::Erase(key(block / 2)..=key(last)));
            }
            for block in std::mem::replace(&mut block, last)..last {
                let value = match random.random_bool(0.3) {
                    true => page(random.random()),
                    false => silt_base::Value::Delta(noise(random.random(), PAGE_BYTES)),
                };
                batch.push(end, Change::Write(key(block), value));
            }
            ends.push(end);
        }
        batch.advance(batch.end() + random.random_range(0..2) * (1 << 26));
        timeline.append(&batch).await.unwrap();
        [ends[ends.len() / 2], batch.end()]
    };
    let tuned =
        |world: &World, seed| world.node_with(seed, |it| it.tuning.memtable_bytes = 24 << 10);
    for case in 0..2 {
        let (world, seeds) = (World::new().await, case * 100..case * 100 + 9);
        let write = async |timeline: &Timeline| {
            for seed in seeds.clone() {
                round(timeline, seed).await;
                timeline.flush().await.unwrap();
                quiesce().await;
            }
            timeline.ingested()
        };
        let head = outrank(&world, write).await;
        let node = tuned(&world, case);
        let timeline = node.root(name(1)).await;
        node.link.faults.lock().failure_chance = (case % 2) as f64 / 1000.0;
        let upload = async || node.try_own(&timeline).await?.upload().await;
        let attempt = async || timeline.salvage(upload().await?, upload).await;
        let mut failures = 0;
        while attempt().await.inspect(|reached| assert_eq!(*reached, head)).is_err() {
            failures += 1;
            if failures == 5 {
                node.heal();
            }
            assert!(failures < 7);
        }

        let other = world.node();
        let (reopened, witness) = (other.root(name(1)).await, other.root(name(2)).await);
        write_pages(&witness, SHARED, 1).await;
        for seed in seeds {
            for at in round(&witness, seed).await {
                for key in (0..BLOCKS).map(key) {
                    let expected = witness.get(key, at).await.unwrap().value;
                    assert_eq!(reopened.get(key, at).await.unwrap().value, expected, "{case}");
                }
            }
        }
    }
}

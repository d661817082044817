//! A large shard's manifests name parts, which are put once.

use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{ClusterVersion, ErrorKind, Lsn, Retention};
use silt_layers::{Origin, Owner, Timeline, scrub_timeline};

use crate::support::*;

struct Server {
    node: Node,
    timeline: Timeline,
    owner: Owner,
}

impl Server {
    /// Each page takes a layer.
    async fn own(world: &World) -> Self {
        let node = world.node_with(0, |it| {
            (it.tuning.layer_bytes, it.tuning.block_bytes) = (1, 1);
            (it.tuning.memtable_bytes, it.tuning.part_layers) = (64 << 20, 16);
        });
        let timeline = node.root(name(1)).await;
        Self { owner: node.own(&timeline).await, node, timeline }
    }

    /// Uploads `pages`, and then one more. Returns the bytes that the last of three such puts.
    async fn load(&self, pages: u32) -> u64 {
        write_pages(&self.timeline, 0..pages, 0).await;
        self.owner.upload().await.unwrap();
        let mut before = 0;
        for block in pages..pages + 3 {
            before = self.node.link.faults.lock().put_bytes;
            write_pages(&self.timeline, block..block + 1, 0).await;
            self.owner.upload().await.unwrap();
        }
        self.node.link.faults.lock().put_bytes - before
    }
}

async fn parts(world: &World) -> Vec<Path> {
    world.list("-part-").await.into_iter().map(|it| it.location).collect()
}

#[tokio::test(start_paused = true)]
async fn an_upload_puts_no_more_bytes_for_a_shard_with_a_hundred_times_the_layers() {
    let mut bytes = Vec::new();
    for pages in [100, 10_000] {
        let world = World::new().await;
        let server = Server::own(&world).await;
        bytes.push(server.load(pages).await);
        let reader = world.node().root(name(1)).await;
        assert_pages(&reader, 0..pages + 3, 0, server.timeline.ingested()).await;
    }
    assert!(bytes[1] <= bytes[0] + 32, "{bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn before_the_upgrade_is_finished_every_manifest_is_whole() {
    let mut world = World::new().await;
    world.version = ClusterVersion::LARGE_TENANTS;
    Server::own(&world).await.load(100).await;
    assert_eq!(parts(&world).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_part_goes_with_its_run_or_its_owner() {
    let world = World::new().await;
    let first = Server::own(&world).await;
    first.load(100).await;
    let original = parts(&world).await;
    assert_eq!(original.len(), 1);
    let horizon = write_pages(&first.timeline, 0..100, 100).await;
    first.owner.clean(&Retention { horizon, points: vec![] }).await.unwrap();
    let rewritten = parts(&world).await;
    assert!(!rewritten.is_empty() && !rewritten.contains(&original[0]), "{rewritten:?}");

    Server::own(&world).await.owner.upload().await.unwrap();
    assert_eq!(parts(&world).await, []);
    assert_pages(&world.node().root(name(1)).await, 0..100, 100, horizon).await;
}

#[tokio::test(start_paused = true)]
async fn a_part_that_is_missing_or_another_s_is_damage() {
    let (world, other) = (World::new().await, World::new().await);
    Server::own(&world).await.load(100).await;
    Server::own(&other).await.load(100).await;
    let foreign = other.objects.get(&parts(&other).await[0]).await.unwrap().bytes().await.unwrap();
    let path = &parts(&world).await[0];
    let assert_damaged = async || {
        let store = world.node().store;
        let opened =
            store.timeline(name(1), Origin::Image(store.image(IMAGE).await.unwrap())).await;
        assert_eq!(opened.err().unwrap().kind(), ErrorKind::Damaged);
        let problems = scrub_timeline(&world.objects, name(1)).await.unwrap().problems;
        assert!(problems[0].contains(path.as_ref()), "{problems:?}");
    };
    world.objects.put(path, foreign.into()).await.unwrap();
    assert_damaged().await;
    world.objects.delete(path).await.unwrap();
    assert_damaged().await;
}

#[tokio::test(start_paused = true)]
async fn a_deposed_owner_s_last_upload_is_salvaged_although_its_parts_were_swept() {
    let world = World::new().await;
    let deposed = Server::own(&world).await;
    deposed.load(100).await;
    let successor = Server::own(&world).await;
    let uploaded = successor.owner.upload().await.unwrap();
    assert_eq!(parts(&world).await, []);
    deposed.node.lose_catalog();
    let end = write_pages(&deposed.timeline, 10..50, 100).await;
    deposed.owner.upload().await.unwrap_err();
    drop(deposed);

    let Server { node, timeline, .. } = &successor;
    let upload = async || -> silt_base::Result<Lsn> {
        // It is a reader of the deposed owner's manifest now, and must take no page for absent.
        assert_pages(timeline, 0..10, 0, uploaded).await;
        node.own(timeline).await.upload().await
    };
    assert_eq!(timeline.salvage(uploaded, upload).await.unwrap(), end);
    let reader = world.node().root(name(1)).await;
    assert_pages(&reader, 0..10, 0, end).await;
    assert_pages(&reader, 10..50, 100, end).await;
}

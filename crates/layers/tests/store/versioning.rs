//! A bucket with versioning hides what sorts after many deleted names.

use std::sync::Arc;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_layers::is_stored_beyond;
use silt_test_s3::QuirkyStore;

use crate::support::*;

const DELETED_NAMES_PASSED_MAX: usize = 5;

async fn world() -> World {
    World::on(Arc::new(QuirkyStore::with_versioning(DELETED_NAMES_PASSED_MAX)), []).await
}

#[tokio::test(start_paused = true)]
async fn the_newest_manifest_is_found_after_many_uploads() {
    let world = world().await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    for seed in 0..20 {
        let head = write_pages(&timeline, 0..3, seed).await;
        owner.upload().await.unwrap();
        assert_eq!(world.node().root(name(1)).await.ingested(), head);
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_s_many_uploads_do_not_hide_a_deposed_owner_s() {
    let world = world().await;
    let (first, second) = (world.node(), world.node());
    let (former, heir) = (first.root(name(1)).await, second.root(name(1)).await);
    let (deposed, successor) = (first.own(&former).await, second.own(&heir).await);
    for seed in 0..20 {
        write_pages(&former, 0..3, seed).await;
        write_pages(&heir, 0..3, seed).await;
        successor.upload().await.unwrap();
    }
    write_pages(&former, 0..3, 20).await;
    deposed.upload().await.unwrap_err();
    assert_eq!(is_stored_beyond(&world.objects, name(1), heir.ingested()).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn a_sweep_spares_layers_whose_hold_is_hidden() {
    let world = world().await;
    let node = world.node();
    let owner = node.own(&node.root(name(1)).await).await;
    let home = silt_objects::timeline_prefix(name(1).tenant, name(1).timeline);
    let path = |file: &str| Path::from(format!("{home}/{}/layers/0.1-{file}", name(1).shard));
    for file in ["0".into(), format!("hold-upto-{}", u64::MAX)] {
        world.objects.put(&path(&file), "".into()).await.unwrap();
    }
    for number in 0..=DELETED_NAMES_PASSED_MAX {
        world.objects.delete(&path(&format!("a{number}"))).await.unwrap();
    }
    owner.upload().await.unwrap();
    world.objects.head(&path("0")).await.expect("it is kept");
}

#[tokio::test(start_paused = true)]
async fn the_manifests_of_an_earlier_release_are_found_and_then_replaced() {
    let world = World::new().await;
    let node = world.node();
    let timeline = node.root(name(1)).await;
    let owner = node.own(&timeline).await;
    let mut stored = Vec::new();
    for (seed, old_name) in [(1, "1.1-9"), (2, "1.1-10"), (3, "1.1-100")] {
        write_pages(&timeline, 0..3, seed).await;
        owner.upload().await.unwrap();
        let path = world.list("manifests/0-").await.remove(0).location;
        let bytes = world.objects.get(&path).await.unwrap().bytes().await.unwrap();
        stored.push((path.parent().unwrap().join(old_name), bytes));
    }
    world.objects.delete(&world.list("manifests/0-").await[0].location).await.unwrap();
    for (path, bytes) in stored {
        world.objects.put(&path, bytes.into()).await.unwrap();
    }

    let upgraded = world.node();
    let reopened = upgraded.root(name(1)).await;
    assert_pages(&reopened, 0..3, 3, timeline.ingested()).await;
    let head = write_pages(&reopened, 0..3, 4).await;
    upgraded.own(&reopened).await.upload().await.unwrap();
    assert_eq!(world.list("manifests/1.").await, []);
    assert_pages(&world.node().root(name(1)).await, 0..3, 4, head).await;
}

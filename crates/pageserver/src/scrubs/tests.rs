//! Premature images, as a cluster of `b6066dac` stored them.
//!
//! `recorded` has all that its layers held of two pages after the faulty cleanup, by position, and each
//! page as that cluster gave it just before. The table's page then failed to replay. The index's gave
//! two rows twice, and its last record is an insertion that Postgres made into that wrong page.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use silt_base::{
    Change, ClusterVersion, ErrorKind, Generation, ImageId, Key, Lsn, Replay, Result, Retention,
    Shard, TenantId, TimelineId, Value,
};
use silt_layers::{Batch, ImageWriter, Options, Origin, Owner, Store, Timeline, TimelineName};
use silt_objects::Objects;
use silt_postgres::{Replayer, key};
use tempfile::TempDir;

use super::report_of;

const START: Lsn = Lsn(1000);
/// After the records that the images have taken in, and before the insertion into the wrong page.
const HORIZON: Lsn = Lsn(50_000_000);
const END: Lsn = Lsn(3_000_000_000);

struct Recorded {
    key: Key,
    /// Oldest first: the image, and then deltas.
    versions: Vec<(Lsn, Bytes)>,
    true_page: Bytes,
}

impl Recorded {
    fn table() -> Self {
        Self::read("table", "1663/13573/16384/main/0")
    }

    fn index() -> Self {
        Self::read("index", "1663/13573/16405/main/1")
    }

    fn read(name: &str, key: &str) -> Self {
        let root = PathBuf::from(std::env::var("CARGO_MANIFEST_DIR").unwrap());
        let folder = root.join("src/scrubs/recorded").join(name);
        let files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
        let mut versions = Vec::from_iter(files.map(|file| {
            let position = file.file_stem().unwrap().to_str().unwrap().parse().unwrap();
            (Lsn(position), Bytes::from(fs::read(file).unwrap()))
        }));
        versions.sort();
        let true_page = fs::read(folder.with_extension("page")).unwrap().into();
        Self { key: key::parse(key).unwrap(), versions, true_page }
    }

    fn changes(&self) -> impl Iterator<Item = (Lsn, Change)> {
        self.versions.iter().cloned().enumerate().map(|(number, (position, bytes))| {
            let value = if number == 0 { Value::Image(bytes) } else { Value::Delta(bytes) };
            (position, Change::Write(self.key, value))
        })
    }

    /// Earlier versions, which make a cleanup worth while.
    fn garbage(&self) -> impl Iterator<Item = (Lsn, Change)> {
        (1..9).map(|it| (START + it, Change::Write(self.key, Value::Image(page_of_zeros()))))
    }

    /// With every record replayed, whatever the image's LSN.
    fn replayed(&self) -> Result<Bytes> {
        Replayer.replay(self.key, Some(self.versions[0].1.clone()), &self.versions[1..])
    }
}

struct Server {
    objects: Objects,
    store: Store,
    timeline: Timeline,
    owner: Owner,
    _directory: TempDir,
}

impl Server {
    async fn on(imported: Option<(Key, &[u8])>) -> Self {
        let (objects, id): (Objects, _) = (Arc::new(InMemory::new()), ImageId(1));
        let mut writer = ImageWriter::new(objects.clone(), id, ClusterVersion::LARGE_TENANTS);
        if let Some((key, page)) = imported {
            writer.put(key, page).await.unwrap();
        }
        writer.finish(START).await.unwrap();
        let directory = tempfile::tempdir().unwrap();
        let mut options = Options { background_threads: 0, ..Options::new(directory.path()) };
        (options.memory_cache_bytes, options.disk_cache_bytes) = (0, 0);
        let store = Store::new(objects.clone(), Arc::new(Replayer), options).unwrap();
        let image = Origin::Image(store.image(id).await.unwrap());
        let timeline = store.timeline(name(1), image).await.unwrap();
        let confirm = Arc::new(|_, _| async { Ok(()) }.boxed());
        let owner = timeline.own(Generation(1), Lsn::ZERO, confirm).await.unwrap();
        Self { objects, store, timeline, owner, _directory: directory }
    }

    async fn with(changes: impl Iterator<Item = (Lsn, Change)>) -> Self {
        let server = Self::on(None).await;
        server.upload(changes, END).await;
        server
    }

    /// Stores one run, which ends at `end`.
    async fn upload(&self, changes: impl Iterator<Item = (Lsn, Change)>, end: Lsn) {
        let mut changes = Vec::from_iter(changes);
        changes.sort_by_key(|(position, _)| *position);
        let mut batch = Batch::new(self.timeline.ingested());
        changes.into_iter().for_each(|(position, change)| batch.push(position, change));
        batch.advance(end);
        self.timeline.append(&batch).await.unwrap();
        self.owner.upload().await.unwrap();
    }

    async fn page(&self, key: Key, at: Lsn) -> Result<Bytes> {
        Ok(self.timeline.get(key, at).await?.value.unwrap())
    }

    async fn problems(&self) -> Vec<String> {
        report_of(self.timeline.scrub().await.unwrap()).problems
    }

    async fn clean(&self, horizon: Lsn) {
        self.owner.clean(&Retention { horizon, points: vec![] }).await.unwrap();
    }
}

fn name(number: u128) -> TimelineName {
    TimelineName { tenant: TenantId(1), timeline: TimelineId(number), shard: Shard::WHOLE }
}

fn with_lsn(page: &[u8], Lsn(lsn): Lsn) -> Bytes {
    [&((lsn >> 32) as u32).to_le_bytes(), &(lsn as u32).to_le_bytes(), &page[8..]].concat().into()
}

#[tokio::test]
async fn premature_images_are_read_rightly_on_their_branch_and_its_forks() {
    let (table, index) = (Recorded::table(), Recorded::index());
    let server = Server::with(table.changes().chain(index.changes())).await;
    let origin = Origin::Fork { parent: server.timeline.clone(), at: HORIZON };
    let fork = server.store.timeline(name(2), origin).await.unwrap();
    for Recorded { key, true_page, .. } in [table, index] {
        assert!(server.page(key, HORIZON).await.unwrap() == true_page);
        assert!(fork.get(key, HORIZON).await.unwrap().value == Some(true_page));
    }
}

#[tokio::test]
async fn an_index_that_may_have_been_written_as_it_was_misread_is_refused_also_after_a_cleanup() {
    let index = Recorded::index();
    assert!(index.replayed().is_ok(), "the earlier release gave a page");
    let server = Server::with(index.changes().chain(index.garbage())).await;
    for _ in 0..2 {
        let error = server.page(index.key, END).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Damaged);
        assert!(error.to_string().contains("premature image"), "{error}");
        server.clean(END).await;
    }
}

#[tokio::test]
async fn records_after_a_premature_image_that_nobody_could_read_are_replayed() {
    let mut index = Recorded::index();
    // As if its compute had kept the page, and filled it so far that two rows more do not fit.
    let (insertion, mut expected) = (index.versions[1].1.clone(), index.true_page.clone());
    index.versions.pop();
    while index.replayed().is_ok() {
        let record = (HORIZON + index.versions.len() as u64, insertion.clone());
        expected =
            Replayer.replay(index.key, Some(expected), std::slice::from_ref(&record)).unwrap();
        index.versions.push(record);
    }
    let server = Server::with(index.changes()).await;
    assert!(server.page(index.key, END).await.unwrap() == expected);
}

#[tokio::test]
async fn a_cleanup_puts_the_right_page_in_the_place_of_a_premature_image() {
    let table = Recorded::table();
    let server = Server::with(table.changes().chain(table.garbage())).await;
    server.clean(END).await;
    let read = server.timeline.get(table.key, END).await.unwrap();
    assert_eq!(read.records_replayed, 0);
    assert!(read.value == Some(table.true_page));
    assert_eq!(server.problems().await, [""; 0]);
}

#[tokio::test]
async fn a_cleanup_leaves_a_misread_index_refused_to_later_records_and_to_forks() {
    let index = Recorded::index();
    let (earlier, later): (Vec<_>, Vec<_>) = index.changes().partition(|it| it.0 <= HORIZON);
    let server = Server::on(None).await;
    server.upload(earlier.into_iter().chain(index.garbage()), HORIZON).await;
    let origin = Origin::Fork { parent: server.timeline.clone(), at: HORIZON };
    let fork = server.store.timeline(name(2), origin).await.unwrap();
    let mut batch = Batch::new(HORIZON);
    later.into_iter().for_each(|(position, change)| batch.push(position, change));
    batch.advance(END);
    for timeline in [&server.timeline, &fork] {
        timeline.append(&batch).await.unwrap();
    }

    server.clean(HORIZON).await;
    assert!(server.page(index.key, HORIZON).await.unwrap() == index.true_page);
    for timeline in [&server.timeline, &fork] {
        let refusal = timeline.get(index.key, END).await.err();
        assert_eq!(refusal.map(|error| error.kind()), Some(ErrorKind::Damaged));
    }
    assert!(server.problems().await.concat().contains("rebuild"));
}

#[tokio::test]
async fn a_cleanup_that_goes_round_a_lost_layer_replays_no_record_twice() {
    let mut index = Recorded::index();
    index.versions.pop();
    let server = Server::on(None).await;
    server.upload(index.changes().take(2).chain(index.garbage()), index.versions[1].0).await;
    let list = async || silt_objects::list(&server.objects, &"tenants".into()).await.unwrap();
    let older = list().await;
    server.upload(index.changes().skip(2), END).await;
    let mut newer = list().await.into_iter().filter(|path| !older.contains(path));
    let layer = newer.find(|path| path.as_ref().contains("/layers/")).unwrap();
    server.objects.rename(&layer, &"aside".into()).await.unwrap();
    let retention = Retention { horizon: END, points: vec![] };
    assert_eq!(server.owner.clean(&retention).await.unwrap_err().kind(), ErrorKind::Damaged);

    server.objects.rename(&"aside".into(), &layer).await.unwrap();
    assert!(server.page(index.key, END).await.unwrap() == index.true_page);
}

#[tokio::test]
async fn a_scrub_names_premature_images_until_their_relation_is_gone_from_the_history() {
    let (table, index) = (Recorded::table(), Recorded::index());
    let drop = (HORIZON + 1, Change::Erase(table.key..=table.key));
    // So much that stays, that no cleanup finds it worth rewriting the layer.
    let page = |block| Change::Write(Key { block, ..index.key }, Value::Image(page_of_zeros()));
    let others = (2..100).map(|block| (START + u64::from(block), page(block)));
    let changes = table.changes().chain(index.changes()).chain(others).chain([drop]);
    let server = Server::with(changes).await;
    let problems = server.problems().await;
    assert_eq!(problems.len(), 2, "{problems:?}");
    assert!(problems[0].contains("1663/13573/16384/main/0") && problems[0].contains("no wrong"));
    assert!(problems[1].contains("1663/13573/16405/main/1") && problems[1].contains("rebuild"));

    server.clean(HORIZON + 1).await;
    assert_eq!(server.problems().await, problems[1..]);
}

fn page_of_zeros() -> Bytes {
    vec![0; 8192].into()
}

/// An unlogged index, or a source whose WAL was reset, has such pages, and a copy of a database keeps them.
#[tokio::test]
async fn a_sound_page_whose_lsn_lies_in_the_future_gets_all_its_records() {
    let mut index = Recorded::index();
    let (first, last) = (index.versions[1].0, index.versions[3].0);
    for lsn in [first + 8, last + 8, Lsn::MAX] {
        index.versions[0].1 = with_lsn(&index.true_page, lsn);
        let server = Server::with(index.changes()).await;
        assert!(server.page(index.key, END).await == index.replayed(), "with LSN {lsn}");
        assert_eq!(server.problems().await, [""; 0]);
    }
}

#[tokio::test]
async fn an_imported_page_gets_all_its_records_even_if_its_lsn_is_that_of_one() {
    let index = Recorded::index();
    let imported = Some((index.key, &index.versions[0].1[..]));
    let server = Server::on(imported).await;
    server.upload(index.changes().skip(1), END).await;
    assert!(server.page(index.key, END).await.unwrap() == index.replayed().unwrap());
    assert_eq!(server.problems().await, [""; 0]);
}

/// Nothing tells it from a sound page, once the premature image has been dropped.
#[tokio::test]
#[should_panic(expected = "the wrong page is given")]
async fn a_wrong_page_that_was_stored_again_is_not_given() {
    let mut index = Recorded::index();
    index.versions.pop();
    index.versions = vec![(index.versions[2].0, index.replayed().unwrap())];
    let server = Server::with(index.changes()).await;
    let page = server.page(index.key, END).await;
    assert!(page.ok().is_none_or(|page| page == index.true_page), "the wrong page is given");
}

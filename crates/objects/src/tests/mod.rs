//! What a store answers while it is not the cluster's.

mod endpoints;
mod listings;
mod refusals;
mod slow_links;

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStoreExt, PutMode};
use silt_base::ErrorKind;
use tempfile::TempDir;

use super::*;

const CLUSTER: u128 = 0x0123_4567_89ab_cdef_0123_4567_89ab_cdef;

/// A store in a directory that can be swapped for an empty one, as by unmounting.
struct Volume {
    root: TempDir,
    objects: Objects,
}

impl Volume {
    async fn new() -> Self {
        let root = TempDir::new().unwrap();
        let location = root.path().join("objects");
        let objects = open_for_cluster(location.to_str().unwrap(), || Some(CLUSTER)).unwrap();
        claim(&objects, CLUSTER).await.unwrap();
        fs::create_dir(root.path().join("other")).unwrap();
        Self { root, objects }
    }

    fn swap(&self) {
        let [one, other] = ["objects", "other"].map(|name| self.root.path().join(name));
        let (here, exchange) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
        rustix::fs::renameat_with(here, one, here, other, exchange).unwrap();
    }
}

async fn names(objects: &Objects, prefix: &str) -> Result<Vec<String>> {
    let listing = objects.list(Some(&prefix.into())).map_ok(|object| object.location.to_string());
    let mut names: Vec<_> = listing.try_collect().await.map_err(classify)?;
    names.sort();
    Ok(names)
}

async fn assert_that_nothing_is_answered(objects: &Objects) {
    let (stored, absent) = (&Path::from("a/stored"), &Path::from("a/absent"));
    let outcomes = [
        objects.put(&"a/new".into(), "".into()).await.map(drop).map_err(classify),
        objects.get(absent).await.map(drop).map_err(classify),
        names(objects, "a").await.map(drop),
        make_durable(objects, stored).await,
        objects.delete(absent).await.map_err(classify),
    ];
    for outcome in outcomes {
        let error = outcome.expect_err("a store without the mark has answered");
        assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");
        assert!(error.to_string().contains("not this cluster's object storage"), "{error}");
    }
}

#[tokio::test]
async fn an_empty_mount_point_takes_nothing_and_denies_nothing() {
    let volume = Volume::new().await;
    volume.objects.put(&"a/stored".into(), "".into()).await.unwrap();
    volume.swap();
    assert_that_nothing_is_answered(&volume.objects).await;
    fs::remove_dir(volume.root.path().join("objects")).expect("it is still empty");
    assert_that_nothing_is_answered(&volume.objects).await;
    claim(&volume.objects, !CLUSTER).await.unwrap();
    assert_that_nothing_is_answered(&volume.objects).await;
    volume.swap();
    assert_eq!(names(&volume.objects, "a").await.unwrap(), ["a/stored"]);
}

#[tokio::test]
async fn a_bucket_that_has_lost_its_mark_confirms_nothing_and_denies_nothing() {
    let inner: Objects = Arc::new(InMemory::new());
    let guard = Guard::new("s3://bucket", || Some(CLUSTER));
    let objects: Objects = Arc::new(Bucket::new(inner.clone(), guard));
    assert_that_nothing_is_answered(&objects).await;
    assert!(names(&inner, "a").await.unwrap().is_empty());
    claim(&objects, CLUSTER).await.unwrap();
    objects.put(&"a/stored".into(), "".into()).await.unwrap();
    inner.delete(&"cluster".into()).await.unwrap();
    assert_that_nothing_is_answered(&objects).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mount_that_goes_and_returns_within_a_put_loses_nothing() {
    let (volume, is_done) = (Arc::new(Volume::new().await), Arc::new(AtomicBool::new(false)));
    let flapping = std::thread::spawn({
        let (volume, is_done) = (volume.clone(), is_done.clone());
        move || {
            while !is_done.load(Relaxed) {
                for _ in 0..2 {
                    volume.swap();
                    std::thread::sleep(Duration::from_micros(100));
                }
            }
        }
    });
    let mut confirmed = Vec::new();
    while confirmed.len() < 20 {
        let name = format!("a/{:02}", confirmed.len());
        let put = volume.objects.put(&name.as_str().into(), "".into()).await;
        confirmed.extend(put.map(|_| name));
    }
    is_done.store(true, Relaxed);
    flapping.join().unwrap();
    assert_eq!(names(&volume.objects, "a").await.unwrap(), confirmed);
}

#[tokio::test]
async fn a_node_that_does_not_know_its_cluster_only_reads() {
    let volume = Volume::new().await;
    let location = volume.root.path().join("objects");
    let objects = open_for_cluster(location.to_str().unwrap(), || None).unwrap();
    assert!(names(&objects, "a").await.unwrap().is_empty());
    assert!(objects.put(&"a/new".into(), "".into()).await.is_err());
}

#[tokio::test]
async fn a_file_that_cannot_be_examined_is_not_taken_for_absent() {
    let volume = Volume::new().await;
    let folder = volume.root.path().join("objects/a");
    fs::create_dir(&folder).unwrap();
    std::os::unix::fs::symlink("loop", folder.join("loop")).unwrap();
    assert_eq!(names(&volume.objects, "a").await.unwrap_err().kind(), ErrorKind::Unavailable);
}

#[tokio::test]
async fn an_object_in_a_folder_that_cannot_be_synced_is_not_durable() {
    let Volume { root, objects } = &Volume::new().await;
    // Its files can be read, and `fsync` fails on its folders, as on a disk that has dropped out.
    std::os::unix::fs::symlink("/proc/self", root.path().join("objects/a")).unwrap();
    objects.head(&"a/status".into()).await.unwrap();
    let error = make_durable(objects, &"a/status".into()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
}

/// Earlier versions kept directories with the library's store.
#[tokio::test]
async fn a_directory_is_laid_out_and_answers_as_the_librarys() {
    let Volume { root, objects } = &Volume::new().await;
    let library =
        object_store::local::LocalFileSystem::new_with_prefix(root.path().join("objects"));
    let library: &Objects = &(Arc::new(library.unwrap()) as Objects);
    let paths = ["a/b/50% of #1", "a/c"].map(Path::from);
    objects.put(&paths[0], "ours".into()).await.unwrap();
    library.put(&paths[1], "theirs".into()).await.unwrap();
    fs::write(root.path().join("objects/a/staging#1"), "").unwrap();
    for store in [objects, library] {
        assert_eq!(names(store, "a").await.unwrap(), paths.clone().map(String::from));
        let top = store.list_with_delimiter(Some(&"a".into())).await.unwrap();
        assert_eq!((top.common_prefixes, top.objects.len()), (vec!["a/b".into()], 1));
        assert_eq!(store.get_range(&paths[0], 1..9).await.unwrap(), "urs");
        assert_eq!(store.head(&paths[1]).await.unwrap().size, 6);
        let again = store.put_opts(&paths[1], "".into(), PutMode::Create.into()).await;
        assert_eq!(classify(again.unwrap_err()).kind(), ErrorKind::Conflict);
        let absent = Path::from("a/d/e");
        assert_eq!(classify(store.get(&absent).await.unwrap_err()).kind(), ErrorKind::NotFound);
        assert_eq!(classify(store.delete(&absent).await.unwrap_err()).kind(), ErrorKind::NotFound);
    }
}

#[tokio::test]
async fn an_address_that_cannot_be_read_hides_no_other() {
    let Volume { root, objects } = &Volume::new().await;
    let name = "acceptor-2".parse().unwrap();
    addresses::publish(objects, name, "there").await.unwrap();
    // It is listed, and nobody can open it, not even root.
    std::os::unix::net::UnixListener::bind(root.path().join("objects/acceptors/acceptor-1"))
        .unwrap();
    assert_eq!(addresses::all(objects).await.unwrap(), [(name, "there".to_owned())]);
}

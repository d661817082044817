//! What fault tests rely on, as a real S3 client sees it.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use silt_test_s3::Buckets;
use tempfile::TempDir;
use tokio::net::TcpListener;

async fn listen(buckets: Buckets) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(silt_test_s3::serve_buckets(listener, buckets, Duration::ZERO));
    url
}

async fn start(root: &TempDir) -> AmazonS3 {
    client(listen(Buckets::open(root.path()).unwrap()).await)
}

fn client(url: String) -> AmazonS3 {
    let mut builder = AmazonS3Builder::new().with_bucket_name("bucket");
    for (name, value) in silt_test_s3::client_settings(&url) {
        builder = builder.with_config(name.to_lowercase().parse().unwrap(), value);
    }
    builder.build().unwrap()
}

#[tokio::test]
async fn of_racing_creations_one_wins_and_its_bytes_stay() {
    let root = TempDir::new().unwrap();
    let store = start(&root).await;
    for round in 0..20 {
        let path = Path::from(format!("race/{round}"));
        let create = |id: u8| store.put_opts(&path, vec![id; 9].into(), PutMode::Create.into());
        let mut winners = Vec::new();
        for (id, outcome) in (0..).zip(join_all((0..8).map(create)).await) {
            match outcome {
                Ok(_) => winners.push(id),
                Err(error) => assert!(matches!(error, Error::AlreadyExists { .. }), "{error}"),
            }
        }
        assert_eq!(store.get_range(&path, 4..5).await.unwrap(), winners);
    }
}

#[tokio::test]
async fn listings_are_sorted_and_paged_and_deleted_objects_are_gone() {
    let root = TempDir::new().unwrap();
    let store = start(&root).await;
    let paths = Vec::from_iter((0..2500).map(|number| Path::from(format!("a/b/{number:04}"))));
    std::fs::create_dir_all(root.path().join("bucket/a/b")).unwrap();
    for path in &paths {
        std::fs::write(root.path().join("bucket").join(path.as_ref()), "x").unwrap();
    }
    let folder = Path::from("a");
    let list = || store.list(Some(&folder)).map_ok(|meta| meta.location).try_collect::<Vec<_>>();
    assert_eq!(list().await.unwrap(), paths);
    let folders = store.list_with_delimiter(Some(&folder)).await.unwrap().common_prefixes;
    assert_eq!(folders, [Path::from("a/b")]);

    let doomed = stream::iter(paths[1..].to_vec()).map(Ok).boxed();
    store.delete_stream(doomed).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(list().await.unwrap(), paths[..1]);
    assert!(matches!(store.head(&paths[1]).await, Err(Error::NotFound { .. })));
}

#[tokio::test]
async fn objects_that_are_spread_over_several_servers_look_like_those_of_one() {
    let (roots, mut urls) = ([(); 3].map(|()| TempDir::new().unwrap()), Vec::new());
    for root in &roots {
        urls.push(listen(Buckets::open(root.path()).unwrap()).await);
    }
    let store = client(listen(Buckets::spread_over(&urls).unwrap()).await);
    let paths = Vec::from_iter((0..40).map(|number| Path::from(format!("a/b/{number:02}"))));
    for path in &paths {
        let create = || store.put_opts(path, path.to_string().into(), PutMode::Create.into());
        create().await.unwrap();
        assert!(matches!(create().await, Err(Error::AlreadyExists { .. })));
        assert_eq!(store.get_range(path, 2..99).await.unwrap(), path.as_ref()[2..]);
    }
    assert!(roots.iter().all(|root| root.path().join("spread/bucket/a/b").exists()));
    store.delete(&paths[0]).await.unwrap();
    let folder = Path::from("a");
    let listed = store.list(Some(&folder)).map_ok(|meta| meta.location).try_collect::<Vec<_>>();
    assert_eq!(listed.await.unwrap(), paths[1..]);
    let folders = store.list_with_delimiter(Some(&folder)).await.unwrap().common_prefixes;
    assert_eq!(folders, [Path::from("a/b")]);
}

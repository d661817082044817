//! What a bucket makes of listings that are in another order, or are none.

use std::sync::atomic::AtomicUsize;

use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::{ClientOptions, ObjectMeta};

use super::*;
use crate::listing_order::LimitedListings;

/// Gets a folder's objects by name, and how many are wanted.
type Order = fn(&mut Vec<ObjectMeta>, usize);

struct Server {
    objects: Objects,
    order: Order,
    requests: Arc<AtomicUsize>,
}

#[async_trait::async_trait]
impl PaginatedListStore for Server {
    async fn list_paginated(
        &self,
        prefix: Option<&str>,
        options: PaginatedListOptions,
    ) -> object_store::Result<PaginatedListResult> {
        self.requests.fetch_add(1, Relaxed);
        let mut result = self.objects.list_with_delimiter(prefix.map(Path::from).as_ref()).await?;
        let wanted = options.max_keys.unwrap();
        let page_token = (result.objects.len() > wanted).then(String::new);
        (self.order)(&mut result.objects, wanted);
        result.objects.truncate(wanted);
        Ok(PaginatedListResult { result, page_token })
    }
}

/// Also returns the names in `folder`, newest first.
async fn server(order: Order) -> (Server, Vec<Path>) {
    let (objects, mut paths): (Objects, _) = (Arc::new(InMemory::new()), Vec::new());
    claim(&objects, CLUSTER).await.unwrap();
    for rank in 0..5 {
        paths.insert(0, Path::from("folder").join(newest_first::name(&[rank], "object")));
        objects.put(&paths[0], "".into()).await.unwrap();
    }
    (Server { objects, order, requests: Arc::default() }, paths)
}

/// Lets the probes be put.
async fn idle() {
    tokio::time::sleep(Duration::from_secs(1)).await;
}

#[tokio::test(start_paused = true)]
async fn the_newest_objects_are_found_in_whatever_order_a_store_lists() {
    let orders: [Order; 4] = [
        |_, _| (),
        |all, _| all.reverse(),
        |all, _| all.sort_by_key(|it| it.e_tag.as_ref().map(|tag| (tag.len(), tag.clone()))),
        // Each page is sorted, but the last comes first.
        |all, wanted| drop(all.drain(..all.len().saturating_sub(wanted))),
    ];
    for order in orders {
        let (server, paths) = server(order).await;
        let bucket = Bucket::new(server.objects.clone(), Guard::new("bucket", || Some(CLUSTER)));
        let limited = LimitedListings::new(server, Path::default());
        let objects: Objects = Arc::new(bucket.with_limited_listings(limited));
        for count in [1, 1, 3, 5] {
            let newest = newest_first::newest(&objects, &"folder".into(), count).await;
            assert_eq!(newest.unwrap(), paths[..count]);
            idle().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_shown_its_order_gets_one_limited_listing() {
    let (server, paths) = server(|_, _| ()).await;
    let (objects, requests) = (server.objects.clone(), server.requests.clone());
    let limited = LimitedListings::new(server, Path::default());
    let first = async || limited.first(objects.clone(), &"folder".into(), 1).await.unwrap();
    assert!(first().await.is_none());
    idle().await;
    for expected in [2, 1] {
        requests.store(0, Relaxed);
        assert_eq!(first().await.unwrap()[0].location, paths[0]);
        assert_eq!(requests.load(Relaxed), expected);
    }
}

/// Answers every request with this body, under the status 200.
#[derive(Clone, Copy, Debug)]
struct Answer(&'static str);

impl HttpConnector for Answer {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(*self))
    }
}

#[async_trait::async_trait]
impl HttpService for Answer {
    async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
        Ok(HttpResponse::new(self.0.to_owned().into()))
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_listing_shows_that_a_folder_is_empty() {
    for (body, is_listing) in [
        (r#"<?xml version="1.0"?> <ListBucketResult xmlns="s3"></ListBucketResult>"#, true),
        (r#"<?xml version="1.0"?> <Error><Code>InternalError</Code></Error>"#, false),
        ("<html><body>Please log in</body></html>", false),
        ("", false),
    ] {
        let builder = AmazonS3Builder::new().with_bucket_name("bucket");
        let builder = builder.with_endpoint("https://127.0.0.1:1").with_access_key_id("key");
        let builder = builder.with_secret_access_key("secret");
        let builder = builder.with_http_connector(http::Connector(Answer(body)));
        let objects: Objects = Arc::new(builder.build().unwrap());
        let listing = list(&objects, &"folder".into()).await.map_err(|error| error.kind());
        assert_eq!(listing, if is_listing { Ok(Vec::new()) } else { Err(ErrorKind::Unavailable) });
    }
}

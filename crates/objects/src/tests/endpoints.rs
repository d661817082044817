//! What a bucket answers when single requests go to another server, or race with another node's.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Mutex;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use object_store::{
    CopyOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, PutMultipartOptions,
    PutOptions, PutPayload, PutResult,
};

use self::Route::{AfterDeletion, AfterPut, Other, Own};
use super::*;

const PATH: &str = "a/new";
const MODES: [PutMode; 2] = [PutMode::Overwrite, PutMode::Create];

/// Where one request goes.
#[derive(Clone, Copy, Debug)]
enum Route {
    Own,
    Other,
    /// To the cluster's own server, where another node has just put these bytes at [`PATH`].
    AfterPut(&'static str),
    /// To the cluster's own server, where another node has just deleted [`PATH`].
    AfterDeletion,
}

#[derive(Clone, Debug)]
struct Endpoint {
    own: Objects,
    other: Objects,
    /// Of the next requests. Later ones go to `own`.
    routes: Arc<Mutex<VecDeque<Route>>>,
    /// As behind a proxy that turns a HEAD into a GET, and so breaks its signature.
    refuses_heads: Arc<AtomicBool>,
}

impl Endpoint {
    /// Also returns a node's bucket, which is past the check that precedes its first put.
    async fn new(routes: &[Route]) -> (Self, Objects) {
        let (own, other) = (Arc::new(InMemory::new()), Arc::new(InMemory::new()));
        let endpoint = Self { own, other, routes: Arc::default(), refuses_heads: Arc::default() };
        let guard = Guard::new("s3://bucket", || Some(CLUSTER));
        let objects: Objects = Arc::new(Bucket::new(Arc::new(endpoint.clone()), guard));
        claim(&objects, CLUSTER).await.unwrap();
        objects.put(&"first".into(), "".into()).await.unwrap();
        endpoint.routes.lock().unwrap().extend(routes);
        (endpoint, objects)
    }

    async fn server(&self) -> Objects {
        let route = self.routes.lock().unwrap().pop_front();
        match route.unwrap_or(Own) {
            Own => {}
            Other => return self.other.clone(),
            AfterPut(bytes) => drop(self.own.put(&PATH.into(), bytes.into()).await.unwrap()),
            AfterDeletion => self.own.delete(&PATH.into()).await.unwrap(),
        }
        self.own.clone()
    }

    async fn holds(&self, bytes: &str) -> bool {
        let stored = async { self.own.get(&PATH.into()).await?.bytes().await };
        stored.await.is_ok_and(|stored| stored == bytes)
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.own.fmt(formatter)
    }
}

type Answer<T> = object_store::Result<T>;
type Answers<T> = BoxStream<'static, Answer<T>>;

#[async_trait::async_trait]
impl ObjectStore for Endpoint {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Answer<PutResult> {
        self.server().await.put_opts(path, bytes, how).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Answer<GetResult> {
        if options.head && self.refuses_heads.load(Relaxed) {
            return Err(failure("the signature does not match"));
        }
        self.server().await.get_opts(path, options).await
    }

    fn delete_stream(&self, _: Answers<Path>) -> Answers<Path> {
        stream::iter([unsupported()]).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> Answers<ObjectMeta> {
        let (endpoint, prefix) = (self.clone(), prefix.cloned());
        async move { endpoint.server().await.list(prefix.as_ref()) }.flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Answer<ListResult> {
        unsupported()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Answer<Box<dyn MultipartUpload>> {
        unsupported()
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Answer<()> {
        unsupported()
    }
}

async fn put(objects: &Objects, mode: PutMode) -> Result<(), ErrorKind> {
    let put = objects.put_opts(&PATH.into(), "ours".into(), mode.into()).await;
    put.map(drop).map_err(|error| classify(error).kind())
}

#[tokio::test]
async fn an_endpoint_that_leads_elsewhere_for_one_put_loses_nothing() {
    for mode in MODES {
        let (endpoint, objects) = Endpoint::new(&[Other]).await;
        assert_eq!(put(&objects, mode).await, Ok(()));
        assert!(endpoint.holds("ours").await, "a confirmed put is lost");
    }
}

#[tokio::test]
async fn an_endpoint_that_leads_elsewhere_for_every_put_confirms_none() {
    for mode in MODES {
        let (_, objects) = Endpoint::new(&[Other, Own, Own].repeat(10)).await;
        assert_eq!(put(&objects, mode).await, Err(ErrorKind::Unavailable));
    }
}

#[tokio::test]
async fn a_stray_put_is_not_confirmed_by_an_older_object_of_its_size() {
    let (endpoint, objects) = Endpoint::new(&[Other, AfterPut("past")]).await;
    assert_eq!(put(&objects, PutMode::Overwrite).await, Ok(()));
    assert!(endpoint.holds("ours").await, "a confirmed put is lost");

    let (endpoint, objects) = Endpoint::new(&[Other, AfterPut("past")]).await;
    assert_eq!(put(&objects, PutMode::Create).await, Err(ErrorKind::Conflict));
    assert!(endpoint.holds("past").await);
}

#[tokio::test]
async fn a_name_that_is_taken_only_on_another_server_is_free() {
    let (endpoint, objects) = Endpoint::new(&[Other]).await;
    endpoint.other.put(&PATH.into(), "past".into()).await.unwrap();
    assert_eq!(put(&objects, PutMode::Create).await, Ok(()));
    assert!(endpoint.holds("ours").await);
}

#[tokio::test]
async fn a_put_succeeds_although_another_node_replaces_or_deletes_its_object() {
    let (same, different) = (AfterPut("ours"), AfterPut("theirs"));
    let races: [(PutMode, &[Route]); 6] = [
        (PutMode::Overwrite, &[Own, same, same, same].repeat(10)),
        (PutMode::Overwrite, &[Own, different]),
        (PutMode::Overwrite, &[Own, AfterDeletion]),
        (PutMode::Overwrite, &[Own, same, Own, AfterDeletion]),
        (PutMode::Create, &[Own, AfterDeletion]),
        (PutMode::Create, &[different, AfterDeletion]),
    ];
    for (mode, routes) in races {
        let (_, objects) = Endpoint::new(routes).await;
        assert_eq!(put(&objects, mode).await, Ok(()), "{routes:?}");
    }
}

#[tokio::test]
async fn a_put_is_checked_even_where_heads_are_refused() {
    for mode in MODES {
        let (endpoint, objects) = Endpoint::new(&[Other]).await;
        endpoint.refuses_heads.store(true, Relaxed);
        assert_eq!(put(&objects, mode).await, Ok(()));
        assert!(endpoint.holds("ours").await, "a confirmed put is lost");
        endpoint.own.put(&PATH.into(), "past".into()).await.unwrap();
        assert_eq!(put(&objects, PutMode::Create).await, Err(ErrorKind::Conflict));
    }
}

#[tokio::test]
async fn a_put_that_meets_its_own_first_attempt_succeeds() {
    let (_, objects) = Endpoint::new(&[AfterPut("ours")]).await;
    assert_eq!(put(&objects, PutMode::Create).await, Ok(()));
}

#[tokio::test]
async fn an_endpoint_that_was_seen_to_lead_elsewhere_is_not_believed_while_it_alternates() {
    let (endpoint, objects) = Endpoint::new(&[Other, Other]).await;
    assert_eq!(put(&objects, PutMode::Overwrite).await, Err(ErrorKind::Unavailable));
    let alternate = || *endpoint.routes.lock().unwrap() = [Other, Own].repeat(50).into();
    alternate();
    assert_eq!(put(&objects, PutMode::Overwrite).await, Err(ErrorKind::Unavailable));
    alternate();
    assert!(names(&objects, "a").await.is_err());
    endpoint.routes.lock().unwrap().clear();
    assert_eq!(put(&objects, PutMode::Overwrite).await, Ok(()));
}

/// An open bug: see the README's known issues.
#[tokio::test]
#[should_panic(expected = "a confirmed put is lost")]
async fn an_endpoint_that_alternates_between_two_servers_loses_nothing() {
    let (endpoint, objects) = Endpoint::new(&[Other, Own].repeat(10)).await;
    let is_confirmed = put(&objects, PutMode::Overwrite).await.is_ok();
    assert!(!is_confirmed || endpoint.holds("ours").await, "a confirmed put is lost");
}

/// An open bug: see the README's known issues.
#[tokio::test]
#[should_panic(expected = "a stored object is denied")]
async fn an_endpoint_that_leads_elsewhere_for_one_listing_hides_nothing() {
    let (endpoint, objects) = Endpoint::new(&[Other]).await;
    endpoint.own.put(&PATH.into(), "ours".into()).await.unwrap();
    let listing = names(&objects, "a").await;
    assert!(listing.ok().is_none_or(|names| names == [PATH]), "a stored object is denied");
}

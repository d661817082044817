//! A store that refuses some requests.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientOptions, RetryConfig};

use super::*;

const LATENCY: Duration = Duration::from_millis(20);

/// Refuses with `status` every request whose body has at least `from_bytes`, and whose URI has `naming`.
#[derive(Clone, Debug, Default)]
struct Refuser {
    status: u16,
    naming: String,
    from_bytes: Arc<AtomicUsize>,
    requests: Arc<AtomicUsize>,
}

impl HttpConnector for Refuser {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Refuser {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        self.requests.fetch_add(1, Relaxed);
        tokio::time::sleep(LATENCY).await;
        let mut response = HttpResponse::new(String::new().into());
        response.headers_mut().insert("etag", 1.into());
        response.headers_mut().insert("content-length", 0.into());
        if request.body().content_length() >= self.from_bytes.load(Relaxed)
            && request.uri().to_string().contains(&self.naming)
        {
            *response.status_mut() = self.status.try_into().unwrap();
        }
        Ok(response)
    }
}

impl Refuser {
    fn open(&self) -> Objects {
        let builder = AmazonS3Builder::new()
            .with_endpoint("https://127.0.0.1:1")
            .with_bucket_name("bucket")
            .with_access_key_id("key")
            .with_secret_access_key("secret")
            .with_retry(RetryConfig { max_retries: 3, ..Default::default() })
            .with_http_connector(http::Connector(self.clone()));
        Arc::new(builder.build().unwrap())
    }
}

#[tokio::test(start_paused = true)]
async fn neither_retries_nor_hedges_multiply_requests_to_a_store_that_says_slow_down() {
    let store = Refuser { status: 503, ..Refuser::default() };
    let (objects, hedge, path) = (store.open(), Hedge::default(), Path::from("layer"));
    let get = async || objects.get(&path).await.map(drop).map_err(classify);
    let reader = async |_| {
        loop {
            assert!(hedge.race(get(), get()).await.unwrap_err().is_retryable());
        }
    };
    let _ = tokio::time::timeout(Duration::from_secs(10), join_all((0..24).map(reader))).await;
    assert!(store.requests.load(Relaxed) < 60, "{store:?}");
}

#[tokio::test(start_paused = true)]
async fn slow_down_for_one_tenant_s_writes_holds_up_neither_its_reads_nor_another_tenant() {
    let [busy, other] = [1, 2].map(|id| tenant_prefix(TenantId(id)).join("layer"));
    let from_bytes = Arc::new(1.into());
    let store = Refuser { status: 503, naming: busy.to_string(), from_bytes, ..Refuser::default() };
    let objects = store.open();
    let put = async |path| objects.put(path, vec![1].into()).await;
    let writer = async |_| {
        loop {
            put(&busy).await.unwrap_err();
        }
    };
    let bystander = async {
        tokio::time::sleep(Duration::from_secs(10)).await;
        let began = tokio::time::Instant::now();
        put(&other).await.unwrap();
        objects.head(&busy).await.unwrap();
        began.elapsed()
    };
    tokio::select! {
        _ = join_all((0..24).map(writer)) => unreachable!(),
        took = bystander => assert_eq!(took, 2 * LATENCY),
    }
    assert!(store.requests.load(Relaxed) < 60, "{store:?}");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_refuses_only_layers_fails_the_check_of_writes_until_it_takes_them() {
    let store = Refuser { status: 403, from_bytes: Arc::new(100_000.into()), ..Refuser::default() };
    let objects = store.open();
    check_writes(&objects).await.unwrap();
    assert_eq!(store.requests.load(Relaxed), 0);
    let refusal = objects.put(&"layer".into(), vec![1; 2 << 20].into()).await.unwrap_err();
    refused_writes::note(&refusal, 2 << 20);
    objects.put(&"small".into(), vec![1].into()).await.unwrap();
    assert!(check_writes(&objects).await.unwrap_err().to_string().contains("put 2097152 bytes"));
    store.from_bytes.store(usize::MAX, Relaxed);
    check_writes(&objects).await.unwrap();
    let before = store.requests.load(Relaxed);
    check_writes(&objects).await.unwrap();
    assert_eq!(store.requests.load(Relaxed), before);
}

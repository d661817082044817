//! Requests that take longer than the client's timeout.

use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientOptions, RetryConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(1);
const STEPS: usize = 40;
const STEP_BYTES: usize = 16 << 10;

/// Moves a body in either direction in twice the timeout.
async fn trickle(mut socket: TcpStream) -> std::io::Result<()> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(socket.read_u8().await?);
    }
    let answer = |length| {
        format!(
            "HTTP/1.1 200 OK\r\nContent-Length: {length}\r\nETag: 1\r\nConnection: close\r\n\
             Last-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\n\r\n"
        )
    };
    let (mut step, pause) = (vec![0; STEP_BYTES], 2 * TIMEOUT / STEPS as u32);
    if head.starts_with(b"PUT") {
        for _ in 0..STEPS {
            sleep(pause).await;
            socket.read_exact(&mut step).await?;
        }
        return socket.write_all(answer(0).as_bytes()).await;
    }
    socket.write_all(answer(STEPS * STEP_BYTES).as_bytes()).await?;
    for _ in 0..STEPS {
        sleep(pause).await;
        socket.write_all(&step).await?;
    }
    Ok(())
}

async fn listen() -> (TcpListener, Objects) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let objects = open(&listener.local_addr().unwrap().to_string(), http::connector());
    (listener, objects)
}

fn open(address: &str, connector: impl HttpConnector) -> Objects {
    let builder = AmazonS3Builder::new()
        .with_client_options(ClientOptions::new().with_timeout(TIMEOUT).with_allow_http(true))
        .with_endpoint(format!("http://{address}"))
        .with_bucket_name("bucket")
        .with_access_key_id("key")
        .with_secret_access_key("secret")
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
        .with_http_connector(connector);
    Arc::new(builder.build().unwrap())
}

#[tokio::test]
async fn a_slow_link_carries_a_layer_both_ways() {
    let (listener, objects) = listen().await;
    tokio::spawn(async move {
        loop {
            tokio::spawn(trickle(listener.accept().await.unwrap().0));
        }
    });
    let (path, layer) = (Path::from("layer"), vec![0; STEPS * STEP_BYTES]);
    let (mut is_put, mut is_read) = (false, false);
    for _ in 0..4 {
        is_put = is_put || objects.put(&path, layer.clone().into()).await.is_ok();
        let read = async { objects.get(&path).await?.bytes().await };
        is_read = is_read || read.await.is_ok_and(|bytes| bytes == layer);
    }
    assert_eq!((is_put, is_read), (true, true));
}

#[tokio::test]
async fn requests_to_a_silent_store_end() {
    let (_listener, objects) = listen().await;
    let path = Path::from("layer");
    let put = |length| objects.put(&path, vec![0; length].into());
    let (small, large, read) = tokio::join!(put(1), put(STEPS * STEP_BYTES), objects.get(&path));
    assert!(small.is_err() && large.is_err() && read.is_err());
}

#[tokio::test]
async fn a_large_put_ends_although_its_answer_breaks_off() {
    let (listener, objects) = listen().await;
    tokio::spawn(async move {
        let mut socket = listener.accept().await?.0;
        socket.read_exact(&mut vec![0; STEPS * STEP_BYTES]).await?;
        socket.write_all(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 9\r\n\r\n").await?;
        socket.read_to_end(&mut Vec::new()).await
    });
    let (path, layer) = (Path::from("layer"), vec![0; STEPS * STEP_BYTES]);
    let put = tokio::time::timeout(30 * TIMEOUT, objects.put(&path, layer.into())).await;
    put.expect("it hangs").unwrap_err();
}

/// Never answers a request that it got during an outage.
#[derive(Clone, Debug, Default)]
struct Outage {
    is_over: Arc<AtomicBool>,
}

impl HttpConnector for Outage {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Outage {
    async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
        if !self.is_over.load(Relaxed) {
            std::future::pending::<()>().await;
        }
        Ok(HttpResponse::new(String::new().into()))
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_put_lands_soon_after_an_outage_of_any_length() {
    for timeouts in 1..50 {
        let (outage, options) = (Outage::default(), ClientOptions::new().with_timeout(TIMEOUT));
        let client = timeouts::Connector(outage.clone()).connect(&options).unwrap();
        let request = HttpRequest::new(vec![0; STEPS * STEP_BYTES].into());
        let put =
            tokio::spawn(async move { while client.execute(request.clone()).await.is_err() {} });
        sleep(timeouts * TIMEOUT + TIMEOUT / 2).await;
        outage.is_over.store(true, Relaxed);
        tokio::time::timeout(4 * TIMEOUT, put).await.expect("it still waits").unwrap();
    }
}

/// Too slow for any large body.
#[derive(Clone, Debug)]
struct Narrow;

impl HttpConnector for Narrow {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Self))
    }
}

#[async_trait::async_trait]
impl HttpService for Narrow {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.body().content_length() > STEP_BYTES {
            std::future::pending::<()>().await;
        }
        let mut response = HttpResponse::new(String::new().into());
        response.headers_mut().insert("etag", 1.into());
        Ok(response)
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_ran_out_of_time_brings_no_large_probe_onto_the_link() {
    let objects = open("127.0.0.1:1", timeouts::Connector(Narrow));
    let layer = vec![0; STEPS * STEP_BYTES];
    let error = objects.put(&"layer".into(), layer.into()).await.unwrap_err();
    refused_writes::note(&error, STEPS * STEP_BYTES);
    check_writes(&objects).await.unwrap();
}

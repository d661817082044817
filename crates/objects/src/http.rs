//! The HTTP client for S3. It counts each request among the [`waits`] of the operation that makes
//! it, keeps to the process's [pace](crate::pace), and takes nothing but a listing for the answer to one.

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use quick_xml::Reader;
use quick_xml::events::Event;
use silt_base::waits::{self, On};

use crate::pace::{Lane, PACE};

/// Amazon's SlowDown, and what other stores send in its place.
const SLOW_DOWN: [u16; 2] = [503, 429];

pub(crate) fn connector() -> impl HttpConnector {
    Connector(crate::timeouts::Connector(ReqwestConnector::default()))
}

/// Wraps the clients of another connector.
#[derive(Debug)]
pub(crate) struct Connector<C>(pub C);

impl<C: HttpConnector> HttpConnector for Connector<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Client(self.0.connect(options)?)))
    }
}

#[derive(Debug)]
struct Client(HttpClient);

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        let wants_listing = parameters.any(|it| it == "list-type=2");
        let lane = Lane::of(request.method().is_safe(), &request.uri().to_string());
        let Some(sent_at) = PACE.admit(lane).await else {
            let cause =
                std::io::Error::other("it asks for fewer requests, and too many are waiting");
            return Err(HttpError::new(HttpErrorKind::Unknown, cause));
        };
        let response = waits::on(On::Objects, self.0.execute(request)).await?;
        PACE.note(lane, sent_at, SLOW_DOWN.contains(&response.status().as_u16()));
        if !wants_listing || !response.status().is_success() {
            return Ok(response);
        }
        // `object_store` reads any other document, such as an error, as an empty listing.
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        if !is_listing(&body) {
            let cause = std::io::Error::other("the answer has the status 200, but is no listing");
            return Err(HttpError::new(HttpErrorKind::Interrupted, cause));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn is_listing(document: &[u8]) -> bool {
    let mut reader = Reader::from_reader(document);
    loop {
        match reader.read_event() {
            // Amazon calls it `ListBucketResult`, and some others name it after the request.
            Ok(Event::Start(root) | Event::Empty(root)) => {
                return root.local_name().as_ref().starts_with("List");
            }
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

//! Makes a compute's predicted requests while its Postgres is still starting.
//!
//! For pages that means bringing the host's cache up to the compute's position, a region at a time.
//! Only the versions are kept here, so that the cache's limit is the limit on memory.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use silt_base::{Key, Lsn};
use silt_page_client::PageClient;
use tokio::sync::OnceCell;

use super::habits::{Request, Requests};
use crate::fate::Fate;
use crate::warming::REGION_PAGES;

/// Few, so that the start itself still finds idle processors and an idle connection.
const REQUESTS_AT_ONCE: usize = 3;

pub enum Answer {
    /// For each page of a region, its version, or `None` if it is absent.
    Versions(Vec<Option<Lsn>>),
    Found(Vec<(Key, Bytes)>),
    Failed,
}

/// A predicted request. Whoever gets to it first makes it: the background, or Postgres.
pub struct Prediction {
    request: Request,
    position: Lsn,
    answer: OnceCell<Answer>,
}

impl Prediction {
    pub async fn answer(&self, client: &PageClient) -> &Answer {
        let ask = async || match &self.request {
            Request::Region(first) => {
                let keys =
                    (0..REGION_PAGES).map(|page| Key { block: first.block + page, ..*first });
                let pages = client.read(&keys.collect::<Vec<_>>(), self.position).await.ok()?;
                let versions = pages.into_iter().map(|page| page.value.and(Some(page.version)));
                Some(Answer::Versions(versions.collect()))
            }
            Request::Scan(range, limit) => {
                client.scan(range.clone(), self.position, *limit).await.ok().map(Answer::Found)
            }
        };
        self.answer.get_or_init(async || ask().await.unwrap_or(Answer::Failed)).await
    }
}

/// Lasts for a compute's first seconds. Its answers hold at `position`, and nowhere else.
pub struct HeadStart {
    position: Lsn,
    predictions: HashMap<Request, Arc<Prediction>>,
    /// What Postgres really asked for, in order, up to `limit`.
    made: Vec<Request>,
    seen: HashSet<Request>,
    limit: usize,
}

impl HeadStart {
    pub fn new(position: Lsn, limit: usize) -> Self {
        let (predictions, made, seen) = Default::default();
        Self { position, predictions, made, seen, limit }
    }

    /// Makes the `predicted` requests in the background, in order, for as long as `fate` lasts.
    pub fn fetch(&mut self, client: &PageClient, predicted: &[Request], fate: &Fate) {
        let mut queue = Vec::new();
        for request in predicted.iter().take(self.limit) {
            let (position, answer) = (self.position, OnceCell::new());
            let prediction = Arc::new(Prediction { request: request.clone(), position, answer });
            self.predictions.insert(request.clone(), prediction.clone());
            queue.push((prediction, client.clone()));
        }
        let make = async |(prediction, client): (Arc<Prediction>, PageClient)| {
            prediction.answer(&client).await;
        };
        fate.spawn(stream::iter(queue).for_each_concurrent(REQUESTS_AT_ONCE, make));
    }

    /// Notes that Postgres has made `request`, and returns its prediction if there is one.
    pub fn claim(&mut self, request: Request, at: Lsn) -> Option<Arc<Prediction>> {
        let prediction = self.predictions.get(&request).filter(|_| at == self.position).cloned();
        if self.made.len() < self.limit && self.seen.insert(request.clone()) {
            self.made.push(request);
        }
        prediction
    }

    pub fn into_requests(self) -> Requests {
        self.made.into()
    }
}

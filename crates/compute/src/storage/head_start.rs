//! Makes a compute's predicted requests while its Postgres is still starting.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use silt_base::{Key, Lsn};
use silt_page_client::PageClient;
use tokio::sync::SetOnce;

use super::habits::{Request, Requests};
use crate::fate::Fate;

/// Small enough that the first pages arrive early, and that a page server works on several at once.
const PAGES_PER_BATCH: usize = 32;

/// The present keys of one batch or one scan, or `None` if that request failed.
pub type Answer = Arc<SetOnce<Option<Vec<(Key, Bytes)>>>>;

/// Lasts for a compute's first seconds. Its answers hold at `position`, and nowhere else.
pub struct HeadStart {
    position: Lsn,
    answers: HashMap<Request, Answer>,
    /// What Postgres really asked for, in order, up to `limit`.
    made: Vec<Request>,
    seen: HashSet<Request>,
    limit: usize,
}

impl HeadStart {
    pub fn new(position: Lsn, limit: usize) -> Self {
        let (answers, made, seen) = Default::default();
        Self { position, answers, made, seen, limit }
    }

    /// Makes the `predicted` requests in the background, for as long as `fate` lasts.
    pub fn fetch(&mut self, client: &PageClient, predicted: &[Request], fate: &Fate) {
        let mut batch = Vec::new();
        for request in predicted.iter().take(self.limit) {
            match request.clone() {
                Request::Page(key) => batch.push(key),
                Request::Scan(range, limit) => {
                    let (client, at) = (client.clone(), self.position);
                    let scan = async move { client.scan(range, at, limit).await.ok() };
                    self.answers.insert(request.clone(), answer_with(scan, fate));
                }
            }
            if batch.len() == PAGES_PER_BATCH {
                self.fetch_pages(client, std::mem::take(&mut batch), fate);
            }
        }
        self.fetch_pages(client, batch, fate);
    }

    fn fetch_pages(&mut self, client: &PageClient, keys: Vec<Key>, fate: &Fate) {
        let (client, at, asked) = (client.clone(), self.position, keys.clone());
        let read = async move {
            let pages = client.read(&asked, at).await.ok()?;
            Some(pages.into_iter().filter_map(|page| Some((page.key, page.value?))).collect())
        };
        let answer = answer_with(read, fate);
        self.answers.extend(keys.into_iter().map(|key| (Request::Page(key), answer.clone())));
    }

    /// Notes that Postgres has made `request`, and returns the answer if one is on its way.
    pub fn claim(&mut self, request: Request, at: Lsn) -> Option<Answer> {
        let answer = self.answers.remove(&request).filter(|_| at == self.position);
        if self.made.len() < self.limit && self.seen.insert(request.clone()) {
            self.made.push(request);
        }
        answer
    }

    pub fn into_requests(self) -> Requests {
        self.made.into()
    }
}

fn answer_with(
    request: impl Future<Output = Option<Vec<(Key, Bytes)>>> + Send + 'static,
    fate: &Fate,
) -> Answer {
    let (answer, fate) = (Answer::default(), fate.clone());
    let promised = answer.clone();
    tokio::spawn(async move { promised.set(fate.guard(request).await.ok().flatten()).ok() });
    answer
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_fetched_ahead_is_not_used_once_the_floor_has_risen() {
        let (request, fetched_at) = (Request::Page(Key::MIN), Lsn(10));
        for (floor, is_used) in [(fetched_at, true), (fetched_at + 8, false)] {
            let mut head_start = HeadStart::new(fetched_at, 1);
            head_start.answers.insert(request.clone(), Answer::default());
            assert_eq!(head_start.claim(request.clone(), floor).is_some(), is_used);
        }
    }
}

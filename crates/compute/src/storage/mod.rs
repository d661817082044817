//! What page servers hold of one compute's timeline, read at its floor.

mod habits;
mod head_start;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use silt_base::{Key, KeyRange, Lsn, Result, TenantId};
use silt_page_client::PageClient;
use silt_postgres::Store;

pub use self::habits::Habits;
use self::habits::Request;
use self::head_start::{Answer, HeadStart, Prediction};
use crate::fate::Fate;
use crate::metrics::METRICS;
use crate::warming::REGION_PAGES;

const HEAD_START_LASTS: Duration = Duration::from_secs(5);

pub struct Storage {
    pub client: PageClient,
    /// Only rises, and only to positions that are saved and that every shard has ingested.
    floor: AtomicU64,
    head_start: Mutex<Option<HeadStart>>,
    pub pages_fetched: AtomicU64,
}

impl Storage {
    pub fn new(client: PageClient, floor: Lsn) -> Self {
        Self {
            client,
            floor: floor.0.into(),
            head_start: Mutex::default(),
            pages_fetched: AtomicU64::new(0),
        }
    }

    pub fn floor(&self) -> Lsn {
        Lsn(self.floor.load(Ordering::Acquire))
    }

    pub fn raise_floor(&self, floor: Lsn) {
        self.floor.fetch_max(floor.0, Ordering::AcqRel);
    }

    /// Runs `read` at the floor. What Postgres can ask of storage is the same at every later floor,
    /// so a read that fails after the lease has moved on is simply made again.
    pub async fn at_floor<T, Read>(&self, read: impl Fn(Lsn) -> Read) -> Result<T>
    where
        Read: Future<Output = Result<T>>,
    {
        loop {
            let floor = self.floor();
            let result = read(floor).await;
            if result.is_ok() || floor == self.floor() {
                return result;
            }
        }
    }

    /// Fetches what such computes have lately read first, and in turn learns from this one. That
    /// ends after a few seconds, or with `fate`.
    pub fn anticipate(
        self: &Arc<Self>,
        habits: &Arc<Habits>,
        tenant: TenantId,
        limit: usize,
        fate: &Fate,
    ) {
        let mut head_start = HeadStart::new(self.floor(), limit);
        head_start.fetch(&self.client, &habits.predict(tenant), fate);
        *self.head_start.lock() = Some(head_start);
        let (storage, habits, fate) = (self.clone(), habits.clone(), fate.clone());
        tokio::spawn(async move {
            let _ = tokio::time::timeout(HEAD_START_LASTS, fate.ended()).await;
            let head_start = storage.head_start.lock().take();
            head_start.into_iter().for_each(|it| habits.learn(tenant, it.into_requests()));
        });
    }

    /// The values of `keys` at the floor, in order.
    pub async fn pages(&self, keys: &[Key]) -> Result<Vec<Option<Bytes>>> {
        let began = Instant::now();
        let values = self.at_floor(|floor| self.pages_at(keys, floor)).await?;
        METRICS.read_seconds.observe(began.elapsed().as_secs_f64());
        METRICS.pages_fetched.inc_by(keys.len() as u64);
        self.pages_fetched.fetch_add(keys.len() as u64, Ordering::Relaxed);
        Ok(values)
    }

    async fn pages_at(&self, keys: &[Key], at: Lsn) -> Result<Vec<Option<Bytes>>> {
        let mut values = vec![None; keys.len()];
        let (mut places, mut unanswered) = (Vec::new(), Vec::new());
        for (place, &key) in keys.iter().enumerate() {
            if let Some(value) = self.anticipated(key, at).await {
                values[place] = value;
                METRICS.pages_anticipated.inc();
            } else {
                places.push(place);
                unanswered.push(key);
            }
        }
        for (place, page) in places.into_iter().zip(self.client.read(&unanswered, at).await?) {
            values[place] = page.value;
        }
        Ok(values)
    }

    /// The page's value or its absence, if the head start can tell.
    async fn anticipated(&self, key: Key, at: Lsn) -> Option<Option<Bytes>> {
        let place = key.block % REGION_PAGES;
        let region = self.claim(Request::Region(Key { block: key.block - place, ..key }), at)?;
        let Answer::Versions(versions) = region.answer(&self.client).await else { return None };
        match versions[place as usize] {
            Some(version) => self.client.cached(key, version).map(Some),
            None => Some(None),
        }
    }

    fn claim(&self, request: Request, at: Lsn) -> Option<Arc<Prediction>> {
        self.head_start.lock().as_mut()?.claim(request, at)
    }
}

impl Store for Storage {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        Ok(self.client.get(key, at).await?.value)
    }

    async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        if let Some(scan) = self.claim(Request::Scan(range.clone(), limit), at)
            && let Answer::Found(found) = scan.answer(&self.client).await
        {
            return Ok(found.clone());
        }
        self.client.scan(range, at, limit).await
    }
}

//! The lengths of all of a timeline's relations, so that listing a directory needs no request.
//!
//! A cache remembers the newest list. A compute takes that, and reads again what has changed.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use silt_base::{Key, KeyRange, KeySet, Lsn, Result};
use silt_page_client::PageClient;
use silt_postgres::Store;
use silt_postgres::directory::StoredFork;

use crate::profile::first_of;

/// A timeline with more relation forks lists its directories in batches, as Postgres asks.
const FORKS_MAX: usize = 8192;
/// With more changes than this, it is as quick to read all.
const CHANGES_MAX: usize = 64;

/// The values of [`StoredFork::SIZES`] at one LSN, ascending.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sizes(Arc<[(Key, Bytes)]>);

/// What a cache remembers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub enum KnownSizes {
    #[default]
    Unknown,
    At(Lsn, Sizes),
    TooMany,
}

impl Sizes {
    /// How many pages all relations have together.
    pub fn pages(&self) -> u64 {
        self.forks().map(|fork| u64::from(fork.blocks)).sum()
    }

    /// The length of the relation fork that has `page`, unless that is no relation's.
    pub fn blocks_of(&self, page: Key) -> Option<u32> {
        let found = self.forks().find(|fork| fork.first == first_of(page));
        found.map(|fork| fork.blocks)
    }

    fn forks(&self) -> impl Iterator<Item = StoredFork> {
        self.0.iter().filter_map(|(key, size)| StoredFork::of_size(*key, size))
    }

    pub(crate) fn values(&self) -> &[(Key, Bytes)] {
        &self.0
    }

    /// `None` if there are too many.
    pub(crate) async fn read(client: &PageClient, lsn: Lsn) -> Result<Option<Self>> {
        let all = client.scan(StoredFork::SIZES, lsn, FORKS_MAX).await?;
        Ok((all.len() < FORKS_MAX).then(|| Self(all.into())))
    }

    /// The sizes at `lsn`. `changed` has only sizes, and every one that may differ there.
    pub(crate) async fn update(
        self,
        client: &PageClient,
        lsn: Lsn,
        changed: &KeySet,
    ) -> Result<Option<Self>> {
        match changed.ranges().len() {
            0 => return Ok(Some(self)),
            CHANGES_MAX.. => return Self::read(client, lsn).await,
            _ => {}
        }
        let scans = changed.ranges().iter().map(|it| client.scan(it.clone(), lsn, FORKS_MAX));
        let mut all = try_join_all(scans).await?.concat();
        all.extend(self.0.iter().filter(|(key, _)| !changed.contains(*key)).cloned());
        all.sort_by_key(|(key, _)| *key);
        Ok((all.len() < FORKS_MAX).then(|| Self(all.into())))
    }
}

/// It has only sizes, and ignores the LSN that is asked for.
impl Store for Sizes {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        Ok(self.scan(key..=key, at, 1).await?.pop().map(|(_, value)| value))
    }

    async fn scan(&self, range: KeyRange, _: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        assert!([range.start(), range.end()].iter().all(|key| StoredFork::SIZES.contains(key)));
        let rest = &self.0[self.0.partition_point(|(key, _)| key < range.start())..];
        Ok(rest.iter().take_while(|(key, _)| key <= range.end()).take(limit).cloned().collect())
    }
}

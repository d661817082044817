//! Requests about a whole timeline, split by shard.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use silt_base::{Error, Key, KeyRange, KeySet, Lineage, Lsn, NodeName, Result, Shard};
use silt_wire::protocol::pages::{KEYS_PER_READ_MAX, KEYS_PER_SCAN_MAX};

use crate::failover::ShardRoute;
use crate::layout::{Layout, Shards};
use crate::request::{Ingest, ListChanges, Manner, Read, Request, Resolve, Scan};
use crate::{Moment, Page, Routes, Servers};

/// Long enough for every server of a shard to restart, because a read that fails fails a query.
const DEFAULT_DEADLINE: Duration = Duration::from_secs(120);
const STAND_IN_SERVES: Duration = Duration::from_secs(60);
const BATCHES_IN_FLIGHT_MAX: usize = 16;

/// Reads one timeline. Clones share their routes.
#[derive(Clone)]
pub struct PageClient {
    lineage: Arc<Lineage>,
    manner: Manner,
    layout: Arc<Layout>,
    deadline: Duration,
}

impl PageClient {
    /// For `servers` that dial with a compute's credentials, which hold the lineage already.
    pub fn for_compute(servers: Servers, lineage: Arc<Lineage>, routes: Routes) -> Self {
        Self::new(&servers, &lineage, None, routes)
    }

    /// For `servers` that dial with a controller's credentials.
    pub fn for_node(servers: Servers, lineage: Arc<Lineage>, routes: Routes) -> Self {
        Self::new(&servers, &lineage, Some(&lineage), routes)
    }

    fn new(
        servers: &Servers,
        of: &Arc<Lineage>,
        sent: Option<&Arc<Lineage>>,
        routes: Routes,
    ) -> Self {
        let layout = Layout::new(servers.clone(), sent.cloned(), of.first_shard_count);
        let client = Self {
            lineage: of.clone(),
            manner: Manner::Plain,
            layout: Arc::new(layout),
            deadline: DEFAULT_DEADLINE,
        };
        client.set_routes(routes);
        client
    }

    /// Of the timeline that this client reads.
    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// The same client with another limit on how long it tries to get each reply.
    #[must_use]
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Self { deadline, ..self.clone() }
    }

    /// The same client, for a caller that caches what it reads, so that page servers need not.
    #[must_use]
    pub fn for_cache(&self) -> Self {
        Self { manner: Manner::ForCache, ..self.clone() }
    }

    /// As [`Self::for_cache`], on connections that no query waits for.
    #[must_use]
    pub fn in_background(&self) -> Self {
        Self { manner: Manner::InBackground, ..self.clone() }
    }

    /// As [`Self::in_background`], but the values that it reads are for [`crate::decompress`].
    /// `earlier` has LSNs at which the caller knows a key's page, to compress against.
    #[must_use]
    pub fn compressing(&self, earlier: HashMap<Key, Lsn>) -> Self {
        Self { manner: Manner::Compressed(Arc::new(earlier)), ..self.clone() }
    }

    /// Takes effect at once, also for requests that are waiting. A shard for which `routes` names
    /// no server keeps those that it had. More routes than before mean that the tenant was split.
    pub fn set_routes(&self, routes: Routes) {
        self.layout.set_routes(routes);
    }

    /// Reads each shard from its stand-in, if it has one, for about as long as a brief branch lives.
    /// One that lives longer returns to the owner, which has to ingest its log anyway.
    pub fn begin_with(&self, stand_ins: &[Option<NodeName>]) {
        for (shard, stand_in) in self.layout.shards().iter().zip(stand_ins) {
            stand_in.inspect(|&server| shard.detour_for(server, STAND_IN_SERVES));
        }
    }

    /// Starts the handshakes, which take three round trips, ahead of the first read.
    pub fn connect_early(&self) {
        self.layout.shards().iter().for_each(|shard| shard.connect_early());
    }

    pub async fn get(&self, key: Key, at: Lsn) -> Result<Page> {
        let read = |shards: Shards| async move { self.read_batch(&shards, vec![key], at).await };
        let page = self.layout.run(read).await?.pop();
        page.ok_or_else(|| Error::internal("an empty reply passed its check"))
    }

    /// The pages of `keys` as of `at`, in the order of `keys`.
    pub async fn read(&self, keys: &[Key], at: Lsn) -> Result<Vec<Page>> {
        self.layout.run(|shards| self.read_from(shards, keys, at)).await
    }

    async fn read_from(&self, shards: Shards, keys: &[Key], at: Lsn) -> Result<Vec<Page>> {
        let mut places: Vec<usize> = (0..keys.len()).collect();
        places.sort_by_key(|&place| shard_of(&shards, keys[place]));
        let batches: Vec<Vec<Key>> = places
            .chunk_by(|&one, &next| shard_of(&shards, keys[one]) == shard_of(&shards, keys[next]))
            .flat_map(|of_one_shard| of_one_shard.chunks(KEYS_PER_READ_MAX))
            .map(|batch| batch.iter().map(|&place| keys[place]).collect())
            .collect();
        let replies = stream::iter(batches).map(|batch| self.read_batch(&shards, batch, at));
        let pages: Vec<Page> = replies.buffered(BATCHES_IN_FLIGHT_MAX).try_concat().await?;

        let mut placed: Vec<(usize, Page)> = places.into_iter().zip(pages).collect();
        placed.sort_by_key(|(place, _)| *place);
        Ok(placed.into_iter().map(|(_, page)| page).collect())
    }

    /// The first `limit` keys of `range` that exist at `at`, ascending, with their values.
    pub async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        let is_striped = range.start().kind == Key::STRIPED;
        let range = &range;
        let scan = |shards: Shards| async move {
            let shards = if is_striped { &shards[..] } else { &shards[..1] };
            let scans = shards.iter().map(|shard| self.scan_shard(shard, range.clone(), at, limit));
            try_join_all(scans).await
        };
        let mut found = self.layout.run(scan).await?.concat();
        found.sort_by_key(|(key, _)| *key);
        found.truncate(limit);
        Ok(found)
    }

    /// Every key that was written or erased after `after` and up to `upto`, and perhaps others. One
    /// timeline of the lineage must have written all that WAL.
    pub async fn changes(&self, after: Lsn, upto: Lsn) -> Result<KeySet> {
        self.list_changes(Some(after), upto).await
    }

    /// Every key in which the timeline that wrote `upto` differs from its start, at any LSN up to
    /// there that is still kept, and perhaps others.
    pub async fn divergence(&self, upto: Lsn) -> Result<KeySet> {
        self.list_changes(None, upto).await
    }

    async fn list_changes(&self, after: Option<Lsn>, upto: Lsn) -> Result<KeySet> {
        let request = ListChanges { timeline: self.lineage.timeline.id, after, upto };
        let answers = self.ask_every_shard(request).await?;
        Ok(Vec::from_iter(answers.iter().flat_map(KeySet::ranges).cloned()).into())
    }

    /// Has every shard ingest towards `wanted` for at most `patience`, and returns the position up
    /// to which all can be read without a wait. After a failover or a split it may be lower than before.
    pub async fn ingest(&self, wanted: Lsn, patience: Duration) -> Result<Lsn> {
        let positions = self.ask_every_shard(Ingest { wanted, patience }).await?;
        Ok(positions.into_iter().min().unwrap_or_default())
    }

    /// The end of the last whole record at or before both `moment` and `head`, a saved position.
    pub async fn resolve(&self, moment: Moment, head: Lsn) -> Result<Lsn> {
        let ask = |shards: Shards| async move {
            shards[0].call(Resolve { moment, head }, self.deadline).await
        };
        self.layout.run(ask).await
    }

    async fn ask_every_shard<R: Request>(&self, request: R) -> Result<Vec<R::Reply>> {
        let request = &request;
        let ask_all = |shards: Shards| async move {
            let ask = |shard| ShardRoute::call(shard, request.clone(), self.deadline);
            try_join_all(shards.iter().map(ask).collect::<Vec<_>>()).await
        };
        self.layout.run(ask_all).await
    }

    /// `keys` is not empty, and all belong to one shard.
    async fn read_batch(&self, shards: &Shards, keys: Vec<Key>, at: Lsn) -> Result<Vec<Page>> {
        let shard = &shards[shard_of(shards, keys[0])];
        let (timeline, manner) = (self.lineage.timeline.id, self.manner.clone());
        shard.call(Read { timeline, at, keys, manner }, self.deadline).await
    }

    async fn scan_shard(
        &self,
        shard: &Arc<ShardRoute>,
        range: KeyRange,
        at: Lsn,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>> {
        let mut found: Vec<(Key, Bytes)> = Vec::new();
        while found.len() < limit {
            // Each part begins with the last key of the part before.
            let first = found.pop().map_or(*range.start(), |(key, _)| key);
            let asked = (limit - found.len()).min(KEYS_PER_SCAN_MAX);
            let range = first..=*range.end();
            let scan = Scan { timeline: self.lineage.timeline.id, at, range, limit: asked as u32 };
            let pages = shard.call(scan, self.deadline).await?;
            let is_last = pages.len() < asked;
            found.extend(pages.into_iter().filter_map(|page| Some((page.key, page.value?))));
            if is_last {
                break;
            }
        }
        Ok(found)
    }
}

fn shard_of(shards: &Shards, key: Key) -> usize {
    Shard::of(key, shards.len() as u8).number.into()
}

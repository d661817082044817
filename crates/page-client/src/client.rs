//! Requests about a whole timeline, split by shard.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use silt_base::{Error, Key, KeyRange, Lineage, Lsn, NodeName, Result, Shard, TimelineId};
use silt_wire::protocol::pages::{KEYS_PER_READ_MAX, KEYS_PER_SCAN_MAX, Subject};

use crate::failover::ShardRoute;
use crate::request::{Form, HasWal, Ingest, ListChanges, Read, Resolve, Scan};
use crate::{Changes, Moment, Page, Routes, Servers, WalFingerprint};

/// Long enough for every server of a shard to restart, because a read that fails fails a query.
const DEFAULT_DEADLINE: Duration = Duration::from_secs(120);
const STAND_IN_SERVES: Duration = Duration::from_secs(60);
/// An LSN that a page server has not ingested by then is taken not to exist.
const HAS_WAL_PATIENCE: Duration = Duration::from_secs(10);
const BATCHES_IN_FLIGHT_MAX: usize = 16;

/// Reads one timeline. Clones share their routes.
#[derive(Clone)]
pub struct PageClient {
    lineage: Arc<Lineage>,
    form: Form,
    shards: Arc<[Arc<ShardRoute>]>,
    deadline: Duration,
    near: Arc<[NodeName]>,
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
        let shards = (0..of.shard_count.max(1)).map(|shard| {
            Arc::new(ShardRoute::new(servers.clone(), Subject { lineage: sent.cloned(), shard }))
        });
        let client = Self {
            lineage: of.clone(),
            form: Form::Value { caller_caches: false },
            shards: shards.collect(),
            deadline: DEFAULT_DEADLINE,
            near: Arc::default(),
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
        Self { form: Form::Value { caller_caches: true }, ..self.clone() }
    }

    /// Takes effect at once, also for requests that are waiting. A shard for which `routes` names
    /// no server keeps those that it had.
    pub fn set_routes(&self, routes: Routes) {
        for (shard, order) in self.shards.iter().zip(routes) {
            if !order.is_empty() {
                shard.set_order(order);
            }
        }
    }

    /// Reads each shard from its stand-in, if it has one. A branch that has outlived a brief one, and
    /// reads what it has written itself, returns to the owner, which has to ingest that WAL anyway.
    pub fn begin_with(&self, stand_ins: &[Option<NodeName>]) {
        let fork = self.lineage.timeline.start;
        for (shard, stand_in) in self.shards.iter().zip(stand_ins) {
            stand_in.inspect(|&server| shard.stand_in(server, STAND_IN_SERVES, fork));
        }
    }

    /// The same client, which knows that `servers` are on its own machine.
    #[must_use]
    pub fn beside(&self, servers: &[NodeName]) -> Self {
        Self { near: servers.into(), ..self.clone() }
    }

    /// Whether it now reads every shard from its own machine.
    pub fn is_near(&self) -> bool {
        self.shards.iter().all(|it| it.first_server().is_some_and(|it| self.near.contains(&it)))
    }

    /// Starts the handshakes, which take three round trips, ahead of the first read.
    pub fn connect_early(&self) {
        self.shards.iter().for_each(|shard| shard.connect_early());
    }

    pub async fn get(&self, key: Key, at: Lsn) -> Result<Page> {
        let page = self.read_batch(vec![key], at).await?.pop();
        page.ok_or_else(|| Error::internal("an empty reply passed its check"))
    }

    /// The pages of `keys` as of `at`, in the order of `keys`.
    pub async fn read(&self, keys: &[Key], at: Lsn) -> Result<Vec<Page>> {
        let mut places: Vec<usize> = (0..keys.len()).collect();
        places.sort_by_key(|&place| self.shard_of(keys[place]));
        let batches: Vec<Vec<Key>> = places
            .chunk_by(|&one, &next| self.shard_of(keys[one]) == self.shard_of(keys[next]))
            .flat_map(|of_one_shard| of_one_shard.chunks(KEYS_PER_READ_MAX))
            .map(|batch| batch.iter().map(|&place| keys[place]).collect())
            .collect();
        let replies = stream::iter(batches).map(|batch| self.read_batch(batch, at));
        let pages: Vec<Page> = replies.buffered(BATCHES_IN_FLIGHT_MAX).try_concat().await?;

        let mut placed: Vec<(usize, Page)> = places.into_iter().zip(pages).collect();
        placed.sort_by_key(|(place, _)| *place);
        Ok(placed.into_iter().map(|(_, page)| page).collect())
    }

    /// As [`Self::read`], with each value's digest in its place.
    pub async fn digests(&self, keys: &[Key], at: Lsn) -> Result<Vec<Page>> {
        Self { form: Form::Digest, ..self.clone() }.read(keys, at).await
    }

    /// The first `limit` keys of `range` that exist at `at`, ascending, with their values.
    pub async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        let is_striped = range.start().kind == Key::STRIPED;
        let shards = if is_striped { &self.shards[..] } else { &self.shards[..1] };
        let scans = shards.iter().map(|shard| self.scan_shard(shard, range.clone(), at, limit));
        let mut found = try_join_all(scans).await?.concat();
        found.sort_by_key(|(key, _)| *key);
        found.truncate(limit);
        Ok(found)
    }

    /// Every key that was written or erased after `after` and up to `upto`, and perhaps others. One
    /// timeline of the lineage must have written all that WAL.
    pub async fn changes(&self, after: Lsn, upto: Lsn) -> Result<Changes> {
        let request = ListChanges { timeline: self.lineage.timeline.id, after, upto };
        let ask = |shard| ShardRoute::call(shard, request.clone(), self.deadline);
        let answers = try_join_all(self.shards.iter().map(ask).collect::<Vec<_>>()).await?;
        let keys = Vec::from_iter(answers.iter().flat_map(|it| it.keys.ranges()).cloned()).into();
        Ok(Changes { keys, ..answers[0] })
    }

    /// Whether the WAL of `timeline`, which is in the lineage, is known to have `fingerprint` at
    /// `at`. That may lie beyond the fork, or beyond the end of the WAL.
    pub async fn has_wal(
        &self,
        timeline: TimelineId,
        at: Lsn,
        fingerprint: WalFingerprint,
    ) -> Result<bool> {
        let request = HasWal { timeline, at, fingerprint, patience: HAS_WAL_PATIENCE };
        self.shards[0].call(request, self.deadline).await
    }

    /// Has every shard ingest towards `wanted` for at most `patience`, and returns the position up
    /// to which all can be read without a wait. After a failover it may be lower than before.
    pub async fn ingest(&self, wanted: Lsn, patience: Duration) -> Result<Lsn> {
        let ask = |shard| ShardRoute::call(shard, Ingest { wanted, patience }, self.deadline);
        let positions = try_join_all(self.shards.iter().map(ask).collect::<Vec<_>>()).await?;
        Ok(positions.into_iter().min().unwrap_or_default())
    }

    /// Has each shard that has followed the writer's log read on. It asks one server of each, once.
    /// Returns whether all have answered.
    pub async fn wake_followers(&self) -> bool {
        let wake = async |shard: &ShardRoute| {
            let (server, subject) = shard.first_choice()?;
            server.with_timeout(self.deadline).ingested(subject).await
        };
        let wakes = Vec::from_iter(self.shards.iter().map(|shard| wake(shard)));
        let answers = futures::future::join_all(wakes).await;
        !answers.iter().any(|it| it.as_ref().is_err_and(Error::is_retryable))
    }

    /// The end of the last whole record at or before both `moment` and `head`, a saved position.
    pub async fn resolve(&self, moment: Moment, head: Lsn) -> Result<Lsn> {
        self.shards[0].call(Resolve { moment, head }, self.deadline).await
    }

    /// The stored read profile of `timeline`, which is in the lineage. It asks one server, once.
    pub async fn load_profile(&self, timeline: TimelineId) -> Result<Option<Bytes>> {
        let (server, subject) = self.shards[0].first_choice()?;
        server.load_profile(subject, timeline).await
    }

    /// Replaces it, in the same way.
    pub async fn store_profile(&self, timeline: TimelineId, profile: Bytes) -> Result<()> {
        let (server, subject) = self.shards[0].first_choice()?;
        server.store_profile(subject, timeline, profile).await
    }

    fn shard_of(&self, key: Key) -> usize {
        Shard::of(key, self.shards.len() as u8).number.into()
    }

    /// `keys` is not empty, and all belong to one shard.
    async fn read_batch(&self, keys: Vec<Key>, at: Lsn) -> Result<Vec<Page>> {
        let shard = &self.shards[self.shard_of(keys[0])];
        let (timeline, form) = (self.lineage.timeline.id, self.form);
        shard.call(Read { timeline, at, keys, form }, self.deadline).await
    }

    async fn scan_shard(
        &self,
        shard: &Arc<ShardRoute>,
        range: KeyRange,
        at: Lsn,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>> {
        let mut found: Vec<(Key, Bytes)> = Vec::new();
        let mut next = Some(*range.start());
        while let Some(first) = next.filter(|first| first <= range.end() && found.len() < limit) {
            let asked = (limit - found.len()).min(KEYS_PER_SCAN_MAX);
            let range = first..=*range.end();
            let scan = Scan { timeline: self.lineage.timeline.id, at, range, limit: asked as u32 };
            let (pages, is_last) = shard.call(scan, self.deadline).await?;
            next = pages.last().filter(|_| !is_last).and_then(|page| page.key.successor());
            found.extend(pages.into_iter().filter_map(|page| Some((page.key, page.value?))));
        }
        Ok(found)
    }
}

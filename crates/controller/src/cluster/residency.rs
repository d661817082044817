//! Has page servers hold active shards on their disks.
//!
//! Which shards are active is known only to page servers, so none of this writes to the catalog. A
//! call that is lost costs reads from object storage until the next start, and never a wrong answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use quick_cache::sync::Cache;
use silt_api::{ResidencyState, ShardCopy};
use silt_base::{Error, Lineage, Lsn, NodeName, Result, Shard, TenantId, TimelineId};
use silt_wire::Dialer;
use silt_wire::protocol::pages::{self, Routes, ShardResidency, Subject};

/// For calls that read manifests from object storage, and for those that do not.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// Starts bring a standby's copy of one lineage up to date at most this often.
const STANDBY_INTERVAL: Duration = Duration::from_secs(10);
const STANDBYS_REMEMBERED: usize = 4096;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A stand-in that takes longer to reach a fork's LSN is not ready.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// A busy primary's latest upload is often still on its way, so a copy may lack one part in this many.
const MISSING_DIVISOR: u64 = 100;
/// A download that fetches nothing for this long is begun again. It may have ended at a failure, or
/// before a merge took a layer off the disk that is still on the copy's list.
const RENEW_AFTER: Duration = Duration::from_secs(2);
/// One that fetches nothing for this long is given up.
const STALL_MAX: Duration = Duration::from_secs(60);

pub struct Residency {
    dialer: Dialer,
    /// The size from which a shard is also held by the second server of its route.
    standby_from: u64,
    standbys_updated: Cache<(TimelineId, Shard, NodeName), Instant>,
}

impl Residency {
    pub fn new(dialer: Dialer, standby_from: u64) -> Arc<Self> {
        Arc::new(Self { dialer, standby_from, standbys_updated: Cache::new(STANDBYS_REMEMBERED) })
    }

    /// Has the owners open what a starting compute will read at `at`. Nobody waits for that.
    pub fn warm_beside(self: &Arc<Self>, lineage: Arc<Lineage>, routes: Routes, at: Lsn) {
        let this = self.clone();
        tokio::spawn(async move {
            if let Err(error) = this.warm_shards(&lineage, &routes, at, STANDBY_INTERVAL).await {
                tracing::debug!(tenant = %lineage.tenant, %error, "cannot warm a tenant");
            }
        });
    }

    /// Makes a whole lineage resident. It returns once the downloads have begun.
    pub async fn warm(&self, lineage: &Arc<Lineage>, routes: &Routes) -> Result<()> {
        self.warm_shards(lineage, routes, Lsn::MAX, Duration::ZERO).await
    }

    async fn warm_shards(
        &self,
        lineage: &Arc<Lineage>,
        routes: &Routes,
        at: Lsn,
        standby_interval: Duration,
    ) -> Result<()> {
        let shards = Shard::all(lineage.shard_count).zip(routes).map(|(shard, route)| async move {
            let held = self.warm_on(route[0], lineage, shard.number, at).await?;
            let Some(&standby) = route.get(1).filter(|_| held.bytes >= self.standby_from) else {
                return Ok(());
            };
            self.update_standby(standby, (lineage, shard), &held, standby_interval).await.map(drop)
        });
        join_all(shards).await.into_iter().collect()
    }

    /// Has `node` download the part of a lineage that is `held` by its owner, unless it was told to
    /// within `interval`. Such a copy gives way to the shards that it owns. False if there is no such part.
    async fn update_standby(
        &self,
        node: NodeName,
        (lineage, shard): (&Lineage, Shard),
        held: &ShardResidency,
        interval: Duration,
    ) -> Result<bool> {
        // The tenant's other branches may be idle, and thousands.
        let timelines = lineage.chain().map(|it| it.id).filter(|it| held.timelines.contains(it));
        let timelines = Vec::from_iter(timelines);
        let Some(&youngest) = timelines.first() else { return Ok(false) };
        let key = (youngest, shard, node);
        if self.standbys_updated.get(&key).is_none_or(|at| at.elapsed() >= interval) {
            self.standbys_updated.insert(key, Instant::now());
            let standby = self.server(node, OPEN_TIMEOUT);
            standby.mirror(lineage.tenant, shard, timelines, held.image).await?;
        }
        Ok(true)
    }

    /// Has `node` download what `fork` reads of a shard, and once it has, follow the WAL up to the
    /// fork. Says whether it can now answer for the fork's siblings as promptly as `owner`.
    pub async fn prepare_stand_in(
        &self,
        node: NodeName,
        owner: NodeName,
        fork: &Arc<Lineage>,
        shard: Shard,
    ) -> Result<bool> {
        let owned = self.held_by(owner, fork.tenant, shard).await?;
        if !self.update_standby(node, (fork, shard), &owned, STANDBY_INTERVAL).await? {
            return Ok(false);
        }
        let copy = self.held_by(node, fork.tenant, shard).await?;
        if !copy.is_resident || copy.bytes_on_disk < copy.bytes - copy.bytes / MISSING_DIVISOR {
            return Ok(false);
        }
        let subject = Subject { lineage: Some(fork.clone()), shard: shard.number };
        let (server, at) = (self.server(node, OPEN_TIMEOUT), fork.timeline.start);
        Ok(server.ingest(subject, at, CATCH_UP_TIMEOUT).await? >= at)
    }

    /// Has `node` open what is read at `at`, and begin to download it.
    async fn warm_on(
        &self,
        node: NodeName,
        lineage: &Arc<Lineage>,
        shard: u8,
        at: Lsn,
    ) -> Result<ShardResidency> {
        let subject = Subject { lineage: Some(lineage.clone()), shard };
        self.server(node, OPEN_TIMEOUT).warm(subject, at).await
    }

    /// What each shard's owner holds of it, and any other server of its route that holds some.
    pub async fn report(&self, tenant: TenantId, routes: &Routes) -> silt_api::Residency {
        let shards = Shard::all(routes.len() as u8).zip(routes);
        let places = shards.flat_map(|(shard, route)| {
            route.iter().map(move |&node| (shard, node, node == route[0]))
        });
        let copies = Vec::from_iter(places).into_iter().map(|(shard, node, is_owner)| async move {
            let answer = self.held_by(node, tenant, shard).await;
            let state = match &answer {
                Err(_) => ResidencyState::Unknown,
                Ok(held) if !held.is_active() => ResidencyState::Idle,
                Ok(held) if held.is_downloading() => ResidencyState::Downloading,
                Ok(held) if !held.is_resident => ResidencyState::NoRoom,
                Ok(_) => ResidencyState::Resident,
            };
            let held = answer.unwrap_or_default();
            let (shard, bytes, bytes_on_disk) = (shard.number, held.bytes, held.bytes_on_disk);
            (is_owner || held.is_active()).then_some(ShardCopy {
                shard,
                node,
                is_owner,
                state,
                bytes,
                bytes_kept: Some(held.kept()),
                bytes_on_disk,
            })
        });
        silt_api::Residency { copies: join_all(copies).await.into_iter().flatten().collect() }
    }

    pub async fn held_by(
        &self,
        node: NodeName,
        tenant: TenantId,
        shard: Shard,
    ) -> Result<ShardResidency> {
        self.server(node, REPORT_TIMEOUT).residency(tenant, shard).await
    }

    /// Has `node` download as much as it has room for of what is `held` elsewhere, and waits for that.
    /// Returns what it holds then, or `None` if the shard is not active.
    pub async fn prepare(
        &self,
        node: NodeName,
        tenant: TenantId,
        shard: Shard,
        held: &ShardResidency,
    ) -> Result<Option<ShardResidency>> {
        if !held.is_active() {
            return Ok(None);
        }
        self.copy_to(node, tenant, shard, held).await?;
        // The second download fetches what was uploaded during the first.
        self.copy_to(node, tenant, shard, held).await.map(Some)
    }

    async fn copy_to(
        &self,
        node: NodeName,
        tenant: TenantId,
        shard: Shard,
        held: &ShardResidency,
    ) -> Result<ShardResidency> {
        let server = self.server(node, OPEN_TIMEOUT);
        let mirror = || server.mirror(tenant, shard, held.timelines.clone(), held.image);
        let mut copy = mirror().await?;
        let (mut progress, mut renewed) = ((copy.bytes_on_disk, Instant::now()), Instant::now());
        while copy.is_downloading() {
            if copy.bytes_on_disk > progress.0 {
                progress = (copy.bytes_on_disk, Instant::now());
            } else if progress.1.elapsed() > STALL_MAX {
                return Err(Error::unavailable(format_args!("{node} has stopped downloading")));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            if renewed.max(progress.1).elapsed() < RENEW_AFTER {
                copy = server.residency(tenant, shard).await?;
            } else {
                (copy, renewed) = (mirror().await?, Instant::now());
            }
        }
        Ok(copy)
    }

    /// Frees a server's disk of a shard that is `held`, unless it is the owner or the standby.
    pub async fn release(
        &self,
        node: NodeName,
        (tenant, shard): (TenantId, Shard),
        held: &ShardResidency,
        route: &[NodeName],
    ) -> Result<()> {
        if route[0] == node || route.get(1) == Some(&node) && held.bytes >= self.standby_from {
            return Ok(());
        }
        self.server(node, REPORT_TIMEOUT).end_residency(tenant, shard).await
    }

    fn server(&self, node: NodeName, timeout: Duration) -> pages::Client {
        pages::Client::new(&self.dialer, node).with_timeout(timeout)
    }
}

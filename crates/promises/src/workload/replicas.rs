//! The clients that read replicas: in new sessions, in old ones, and with `silt.fresh`.

use std::time::Duration;

use rand::Rng;
use silt_api::ReplicaQuery;
use silt_base::Result;
use tokio::time::sleep;

use super::Client;
use super::history::INSISTENT_WRITE;
use super::lane_writer::LaneWriter;
use super::session::{Reach, Session};
use super::world::Branch;
use crate::record::{MIGRATING_LANE, Source, Trespass, now};

const CONNECT_PAUSE_MS: u64 = 700;
const READ_PAUSE_MS: u64 = 150;
const READS_MAX: u32 = 6;
/// A replica of a fork is another Postgres on a machine that has many.
const FORK_RATIO: (u32, u32) = (1, 4);
const LAG_PAUSE_MS: u64 = 3000;
/// Well below the five seconds after which a replica cancels what is in its way.
const LAG: Duration = Duration::from_millis(1500);
/// Long enough for the tenant's writers to commit.
const LAG_BEFORE_READING: Duration = Duration::from_millis(300);

impl Client {
    pub async fn read_replicas(mut self) {
        while self.rest(CONNECT_PAUSE_MS).await {
            let tenant = &self.world.tenants[self.tenant];
            let fork = tenant.any_fork(&mut self.random);
            let fork = fork.filter(|_| self.random.random_ratio(FORK_RATIO.0, FORK_RATIO.1));
            let (branch, reads) =
                (fork.unwrap_or(tenant.main.clone()), self.random.random_range(1..=READS_MAX));
            let _ = self.read_replica(&branch, reads).await;
        }
    }

    /// Keeps one session for as long as it works, through its writer's crashes and the acceptors' outages.
    pub async fn cling_to_replica(mut self) {
        while self.rest(CONNECT_PAUSE_MS).await {
            let _ = self.read_replica(&self.tenant().main.clone(), u32::MAX).await;
        }
    }

    /// No fault slows a replica alone, and one that keeps up would pass without ever waiting for the head.
    pub async fn make_replica_lag(mut self) {
        while self.rest(LAG_PAUSE_MS).await {
            let (world, main) = (self.world.clone(), self.tenant().main.clone());
            let holder = world.attempt("hold up replay", self.hold_up_replay(&main)).await;
            let Ok(holder) = holder else { continue };
            let let_go = async {
                sleep(LAG).await;
                drop(holder);
            };
            let read = async {
                sleep(LAG_BEFORE_READING).await;
                self.read_replica(&main, 1).await
            };
            let _ = tokio::join!(let_go, read);
        }
    }

    /// Returns a session of the replica with a lock that replay needs. However that ends, replay goes on.
    async fn hold_up_replay(&self, branch: &Branch) -> Result<Session> {
        let which = ReplicaQuery { accept_stale: false, admin: false };
        let url = self.world.api.replica_url(&self.tenant().name, &branch.name, which).await?.url;
        let writer = Session::connect(&self.world, &branch.url).await?;
        let holder = Session::connect(&self.world, &url).await?;
        holder.rows("begin; lock hurdle in access share mode").await?;
        writer.rows("begin; lock hurdle; commit").await?;
        Ok(holder)
    }

    /// Asks for a new session while replay is paused before a commit, and again once it goes on. Each step
    /// waits for the one before, so no load can keep the session from meeting the lag. It must meet no
    /// fault, which could leave replay paused.
    pub async fn read_paused_replica(&mut self) -> Result<()> {
        let (world, main) = (self.world.clone(), self.tenant().main.clone());
        let url = async |admin| {
            let which = ReplicaQuery { accept_stale: false, admin };
            world.api.replica_url(&self.world.tenants[self.tenant].name, &main.name, which).await
        };
        let (admins, url) = (url(true).await?.url, url(false).await?.url);
        let mut writer = LaneWriter::open(&world, &main, MIGRATING_LANE).await?;
        let admin = Session::connect(&world, &admins).await?;
        let audit = async || {
            let began = now();
            let session =
                world.attempt("connect to a replica", Session::connect(&world, &url)).await?;
            let source = Source::Replica { session: began, fresh_as_of: began };
            session.audit(&world, main.id, source, Reach::Lanes).await.map(drop)
        };
        admin.rows("select pg_wal_replay_pause()").await?;
        let committed = writer.commit(&world, &mut self.random).await;
        if committed.is_ok() {
            let _ = audit().await;
        }
        admin.rows("select pg_wal_replay_resume()").await?;
        committed.and(audit().await)
    }

    async fn read_replica(&mut self, branch: &Branch, reads: u32) -> Result<()> {
        let (world, accept_stale) = (self.world.clone(), self.random.random_ratio(1, 5));
        let wants_fresh = reads <= READS_MAX && self.random.random_ratio(1, 3);
        let which = ReplicaQuery { accept_stale, admin: false };
        let url = world.api.replica_url(&self.tenant().name, &branch.name, which);
        let url = world.attempt("ask for a replica's URL", url).await?.url;
        let began = now();
        let connect = async {
            let session = Session::connect(&world, &url).await?;
            if wants_fresh {
                session.rows("set silt.fresh = on").await?;
            }
            Ok(session)
        };
        let session = world.attempt_at("connect to a replica", None, connect).await?;
        let connected_as_of = if accept_stale { 0 } else { began };
        for _ in 0..reads {
            let fresh_as_of = if wants_fresh { now() } else { connected_as_of };
            let reach =
                if self.random.random_ratio(1, 4) { Reach::Everything } else { Reach::Lanes };
            session
                .audit(&world, branch.id, Source::Replica { session: began, fresh_as_of }, reach)
                .await?;
            if !self.rest(READ_PAUSE_MS).await {
                break;
            }
        }
        world.trespass(branch.id, Trespass::ReadOnlyUrl, session.rows(INSISTENT_WRITE)).await;
        Ok(())
    }
}

//! The client whose fork has logical replication. It commits, and stops and kills the compute, while
//! `pg_recvlogical` comes and goes.

use std::process::Stdio;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::Rng;
use silt_api::{StopCompute, UpdateBranch, UrlQuery};
use silt_base::{ClusterVersion, Error, Result};
use silt_postgres::{Binaries, version_under_test};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::sleep;

use super::session::{Session, field};
use super::world::{Branch, SET_UP_PATIENCE, World};
use super::{Client, RETRY_FOR};
use crate::record::{Changes, Operation, WriteId, now};

const PAUSE_MS: u64 = 1000;
const COMMIT_PAUSE_MS: u64 = 30;
const COMPUTES_PER_FORK: u32 = 8;
const COMMITS_PER_COMPUTE_MAX: u32 = 60;
const CHECKPOINT_SHARE: f64 = 0.2;
const KILL_SHARE: f64 = 0.6;
const CONNECTED_MS_MAX: u64 = 6000;
/// Long enough, now and then, for the WAL to leave the acceptors.
const ABSENT_MS: u64 = 1500;

const CREATE: &str = "create table counter as select 0::bigint place;
    create table commits (place bigint primary key, id bigint);
    create table drafts (padding text)";
const CREATE_SLOT: &str = "select pg_create_logical_replication_slot('feed', 'test_decoding')";
/// One such transaction is always open, so a slot that restarts needs its snapshot.
const BEGIN: &str = "begin; insert into drafts values (repeat('x', 1000))";

type Delivered = Mutex<Vec<(u64, WriteId)>>;

impl Client {
    pub async fn stream_changes(mut self) {
        while self.rest(PAUSE_MS).await {
            let upgrade = self.world.api.upgrade().await;
            if !upgrade.is_ok_and(|it| it.cluster_version >= ClusterVersion::PRIMARIES.0) {
                continue;
            }
            let main = self.tenant().main.clone();
            let Ok(fork) = self.fork(&main, None).await else { continue };
            if let Ok(admin_url) = self.make_slot(&fork).await {
                self.stream_from(&fork, &admin_url).await;
            }
            self.delete(&fork).await;
        }
    }

    /// Returns the fork's URL for a superuser.
    async fn make_slot(&self, fork: &Branch) -> Result<String> {
        let (world, tenant) = (&self.world, &self.tenant().name);
        let switch = UpdateBranch { logical_replication: Some(true), ..UpdateBranch::default() };
        world.attempt("allow slots", world.api.update_branch(tenant, &fork.name, &switch)).await?;
        let session = world.attempt("connect", Session::connect(world, &fork.url)).await?;
        world.attempt("create tables", session.rows(CREATE)).await?;
        world.attempt("make a slot", session.rows(CREATE_SLOT)).await?;
        let query = UrlQuery { admin: true, ..UrlQuery::default() };
        Ok(world.attempt("get a URL", world.api.url(tenant, &fork.name, query)).await?.url)
    }

    async fn stream_from(&mut self, fork: &Branch, admin_url: &str) {
        let (start, world, delivered) = (now(), self.world.clone(), Delivered::default());
        let _ = self.stop_with_unread_commit(fork, admin_url).await;
        let mut consumer = Client { stop: Default::default(), ..self.twin() };
        let has_ended = consumer.stop.clone();
        let consume = async {
            while consumer.rest(ABSENT_MS).await {
                consumer.consume(fork, &delivered).await;
            }
        };
        let produce = async {
            let _ending = has_ended.drop_guard();
            for _ in 0..COMPUTES_PER_FORK {
                if self.rest(COMMIT_PAUSE_MS).await {
                    let _ = self.commit_and_stop(fork, admin_url).await;
                }
            }
            self.await_consumer(fork, &delivered).await
        };
        let operation = match tokio::join!(consume, produce) {
            ((), Some(saved)) => Operation::Changes(Changes {
                branch: fork.id,
                delivered: delivered.into_inner(),
                saved,
            }),
            ((), None) => Operation::Recovery {
                doing: format!("read {}, which has a slot", fork.name),
                problem: Some("it never answered".into()),
            },
        };
        world.record(start, operation);
    }

    async fn commit_and_stop(&mut self, fork: &Branch, admin_url: &str) -> Result<()> {
        let world = self.world.clone();
        let connect = |url| world.attempt("connect", Session::connect(&world, url));
        let mut sessions = [connect(&fork.url).await?, connect(&fork.url).await?];
        let admin = connect(admin_url).await?;
        world.attempt("begin a change", sessions[0].rows(BEGIN)).await?;
        for _ in 0..self.random.random_range(1..COMMITS_PER_COMPUTE_MAX) {
            world.attempt("begin a change", sessions[1].rows(BEGIN)).await?;
            if self.random.random_bool(CHECKPOINT_SHARE) {
                // It logs the running transactions, which lets the slot move on.
                world.attempt("checkpoint", admin.rows("checkpoint")).await?;
            }
            self.commit_next(&sessions[0]).await?;
            sessions.swap(0, 1);
            self.rest(COMMIT_PAUSE_MS).await;
        }
        self.stop_either_way(fork).await
    }

    /// Leaves the slot to restart amid a transaction, which is the first that it has to give. Without its
    /// snapshot it skips that one. A running consumer is seldom in that position when its compute ends.
    async fn stop_with_unread_commit(&mut self, fork: &Branch, admin_url: &str) -> Result<()> {
        let world = self.world.clone();
        let connect = |url| world.attempt("connect", Session::connect(&world, url));
        let (first, second) = (connect(&fork.url).await?, connect(&fork.url).await?);
        let admin = connect(admin_url).await?;
        let steps = [
            (&first, BEGIN),
            (&admin, "checkpoint"),
            (&second, BEGIN),
            (&first, "commit"),
            (&admin, "checkpoint"),
        ];
        for (session, sql) in steps {
            world.attempt("overlap two changes", session.rows(sql)).await?;
        }
        // The position is fixed first, so that a call which has timed out passes no later commit.
        let end = world.attempt("get a position", admin.rows("select pg_current_wal_flush_lsn()"));
        let end: String = field(&end.await?, 0, 0)?;
        let advance = format!("select pg_replication_slot_advance('feed', '{end}')");
        for sql in [&advance, &advance, "checkpoint"] {
            world.attempt("advance a slot", admin.rows(sql)).await?;
        }
        self.commit_next(&second).await?;
        self.stop_either_way(fork).await
    }

    /// Adds the next row to the session's open transaction, and commits it.
    async fn commit_next(&mut self, session: &Session) -> Result<()> {
        // The counter's lock puts the commits in the order of their places.
        let commit = format!(
            "with next as (update counter set place = place + 1 returning place)
            insert into commits select place, {} from next; commit",
            self.random.random::<u32>()
        );
        self.world.attempt("commit a change", session.rows(&commit)).await.map(drop)
    }

    async fn stop_either_way(&mut self, fork: &Branch) -> Result<()> {
        let (world, how) = (&self.world, StopCompute { kill: self.random.random_bool(KILL_SHARE) });
        world.attempt("stop", world.api.stop_compute(&self.tenant().name, &fork.name, how)).await
    }

    /// Returns the saved commits once the consumer has as many, or has had long enough without faults.
    async fn await_consumer(&self, fork: &Branch, delivered: &Delivered) -> Option<Vec<WriteId>> {
        let (mut saved, mut deadline) = (None, None);
        while deadline.is_none_or(|it| Instant::now() < it) {
            if self.stop.is_cancelled() {
                deadline.get_or_insert_with(|| Instant::now() + SET_UP_PATIENCE);
            }
            if saved.is_none() {
                saved =
                    self.world.attempt("read commits", read_saved(&self.world, fork)).await.ok();
            }
            let newest = delivered.lock().iter().map(|it| it.0).max().unwrap_or(0);
            if saved.as_ref().is_some_and(|it| newest >= it.len() as u64) {
                break;
            }
            sleep(RETRY_FOR).await;
        }
        saved
    }

    /// Runs `pg_recvlogical` for a while, and keeps all that it prints.
    async fn consume(&mut self, fork: &Branch, delivered: &Delivered) {
        let start = now();
        let binaries = Binaries::find(version_under_test()).expect("Postgres is installed");
        let mut program = tokio::process::Command::new(binaries.path("pg_recvlogical"));
        program.args(["--start", "--no-loop", "--slot=feed", "--file=-", "--dbname", &fork.url]);
        program.args(["--fsync-interval=1", "--status-interval=1"]);
        program.stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = program.spawn().expect("pg_recvlogical is installed");
        let mut lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let mut time_up = std::pin::pin!(sleep(Duration::from_millis(
            self.random.random_range(0..CONNECTED_MS_MAX)
        )));
        let mut is_killed = false;
        loop {
            tokio::select! {
                line = lines.next_line() => match line {
                    Ok(Some(line)) => delivered.lock().extend(commit_in(&line)),
                    _ => break,
                },
                () = &mut time_up, if !is_killed => is_killed = child.start_kill().is_ok(),
            }
        }
        if let Ok(output) = child.wait_with_output().await
            && !output.stderr.is_empty()
        {
            let error = Error::unavailable(String::from_utf8_lossy(&output.stderr));
            self.world.record_failure(start, "stream changes", &error);
        }
    }
}

/// A commit whose client has given up may still be on its way. Without the counter it adds no row.
async fn read_saved(world: &World, fork: &Branch) -> Result<Vec<WriteId>> {
    let session = Session::connect(world, &fork.url).await?;
    session.rows("delete from counter").await?;
    let rows = session.rows("select id from commits order by place").await?;
    (0..rows.len()).map(|row| field(&rows, row, 0)).collect()
}

fn commit_in(line: &str) -> Option<(u64, WriteId)> {
    let row = line.strip_prefix("table public.commits: INSERT: place[bigint]:")?;
    let (place, id) = row.split_once(" id[bigint]:")?;
    Some((place.parse().ok()?, id.parse().ok()?))
}

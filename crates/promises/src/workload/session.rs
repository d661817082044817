//! One Postgres connection, and the transactions and queries that are recorded.

use std::str::FromStr;
use std::sync::Arc;

use futures::SinkExt;
use rand::Rng;
use silt_api::{FIRST_BRANCH, Timestamp};
use silt_base::{Error, Result};
use tokio::task::JoinHandle;
use tokio_postgres::SimpleQueryMessage;

use super::migrations;
use super::world::{Branch, Landmark, World};
use crate::record::*;

type Rows = Vec<Vec<String>>;

const AUDIT_LANES: &str = "select * from audit";
/// A table that is being rewritten looks empty to an older snapshot, so the lock comes first.
const AUDIT_EVERYTHING: &str = "lock stock in access share mode;
    select * from audit, stock_by_scan() scan, stock_by_index() index order by lane";
const LANE_COLUMNS: usize = 8;

/// How much an audit reads.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Lanes,
    Everything,
}

pub struct Session {
    client: tokio_postgres::Client,
    connection: JoinHandle<Result<(), tokio_postgres::Error>>,
}

impl Session {
    pub async fn connect(world: &World, url: &str) -> Result<Self> {
        let connected = tokio_postgres::connect(url, world.tls.clone()).await;
        let (client, connection) = connected.map_err(describe)?;
        Ok(Self { client, connection: tokio::spawn(connection) })
    }

    /// The rows of all statements in `sql`.
    pub async fn rows(&self, sql: &str) -> Result<Rows> {
        let messages = self.client.simple_query(sql).await.map_err(describe)?;
        let rows = messages.iter().filter_map(|message| {
            let SimpleQueryMessage::Row(row) = message else { return None };
            Some((0..row.len()).map(|column| row.get(column).unwrap_or("0").to_owned()).collect())
        });
        Ok(rows.collect())
    }

    /// Runs a `copy ... from stdin`.
    pub async fn copy(&self, sql: &str, lines: String) -> Result<()> {
        let mut sink = std::pin::pin!(self.client.copy_in(sql).await.map_err(describe)?);
        sink.send(std::io::Cursor::new(lines)).await.map_err(describe)?;
        sink.finish().await.map(drop).map_err(describe)
    }

    /// Reads every row within `reach`, and records what it saw.
    pub async fn audit(
        &self,
        world: &World,
        branch: BranchId,
        source: Source,
        reach: Reach,
    ) -> Result<Vec<Lane>> {
        let start = now();
        let sql = if reach == Reach::Lanes { AUDIT_LANES } else { AUDIT_EVERYTHING };
        let rows = world.attempt("audit", self.rows(sql)).await?;
        let lanes = (0..rows.len()).map(|row| {
            Ok(Lane {
                lane: field(&rows, row, 0)?,
                tip: field(&rows, row, 1)?,
                depth: field(&rows, row, 2)?,
                cells: field(&rows, row, 3)?,
                cells_sum: field(&rows, row, 4)?,
                entries_by_scan: field(&rows, row, 5)?,
                entries_by_index: field(&rows, row, 6)?,
                bad_paddings: field(&rows, row, 7)?,
            })
        });
        let lanes = lanes.collect::<Result<Vec<_>>>()?;
        let stock = |column| {
            Ok::<_, Error>(Stock {
                items: field(&rows, 0, column)?,
                total: field(&rows, 0, column + 1)?,
            })
        };
        let stock = match reach {
            Reach::Lanes => None,
            Reach::Everything => Some([stock(LANE_COLUMNS)?, stock(LANE_COLUMNS + 2)?]),
        };
        world.record(start, Operation::Read { branch, source, lanes: lanes.clone(), stock });
        Ok(lanes)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.connection.abort();
    }
}

/// A session that extends one lane of one branch. After any error it must be dropped.
pub struct LaneWriter {
    session: Session,
    branch: Arc<Branch>,
    compute: ComputeId,
    lane: usize,
    tip: WriteId,
}

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Commit,
    TwoPhases,
    RollBack,
}

impl LaneWriter {
    /// Connects, releases the lane from any prepared transaction that was left, and audits.
    pub async fn open(world: &World, branch: &Arc<Branch>, lane: usize) -> Result<Self> {
        let connect = async {
            let session = Session::connect(world, &branch.url).await?;
            let greeting = format!(
                "set lock_timeout = '3s';
                 select (extract(epoch from pg_postmaster_start_time()) * 1e6)::bigint;
                 select gid from pg_prepared_xacts where gid like '{lane}-%'"
            );
            let rows = session.rows(&greeting).await?;
            for left in rows.iter().skip(1).flatten() {
                session.rows(&format!("rollback prepared '{left}'")).await?;
            }
            Ok((session, field(&rows, 0, 0)?))
        };
        let (session, compute) = world.attempt("connect", connect).await?;
        let mut writer = Self { session, branch: branch.clone(), compute, lane, tip: 0 };
        writer.audit(world).await?;
        Ok(writer)
    }

    pub async fn audit(&mut self, world: &World) -> Result<()> {
        let is_busy = self.branch.name == FIRST_BRANCH && self.lane != MIGRATING_LANE;
        let reach = if is_busy { Reach::Lanes } else { Reach::Everything };
        let source = Source::Writer(self.compute);
        let lanes = self.session.audit(world, self.branch.id, source, reach).await?;
        self.tip = lanes.get(self.lane).ok_or_else(|| Error::damaged("a lane is missing"))?.tip;
        Ok(())
    }

    /// Runs one transaction of uneven size, and records its outcome.
    pub async fn write(&mut self, world: &World, random: &mut (impl Rng + Send)) -> Result<()> {
        let ending = match random.random_range(0..40) {
            0 => Ending::RollBack,
            1 => Ending::TwoPhases,
            _ => Ending::Commit,
        };
        self.record(world, random, None, ending).await
    }

    /// A write that first changes the whole of `stock`. It is never prepared, since one that was
    /// left behind would lock every audit out.
    pub async fn migrate(&mut self, world: &World, random: &mut (impl Rng + Send)) -> Result<()> {
        assert_eq!(self.lane, MIGRATING_LANE);
        let ending = if random.random_ratio(1, 8) { Ending::RollBack } else { Ending::Commit };
        let migration = migrations::any(world.bulk, random);
        self.record(world, random, Some(migration), ending).await
    }

    async fn record(
        &mut self,
        world: &World,
        random: &mut (impl Rng + Send),
        migration: Option<Migration>,
        ending: Ending,
    ) -> Result<()> {
        let id = random.random_range(1..i64::MAX as u64);
        let size = if random.random_ratio(1, 200) { 2000 } else { random.random_range(1..8) };
        let (doing, start) = (if migration.is_some() { "migrate" } else { "commit" }, now());
        let result = world.attempt(doing, self.transact(id, size, migration, ending)).await;
        let outcome = match &result {
            _ if ending == Ending::RollBack => Outcome::RolledBack,
            Ok(landmark) => Outcome::Acknowledged(landmark.positions),
            Err(_) => Outcome::Unknown,
        };
        let Self { compute, lane, tip: parent, .. } = *self;
        let commit =
            Commit { branch: self.branch.id, compute, lane, id, parent, outcome, migration };
        world.record(start, Operation::Commit(commit));
        let landmark = result?;
        if ending != Ending::RollBack {
            self.tip = id;
            self.branch.remember(landmark);
        }
        Ok(())
    }

    async fn transact(
        &self,
        id: WriteId,
        size: u32,
        migration: Option<Migration>,
        ending: Ending,
    ) -> Result<Landmark> {
        const INSERTED: &str = "select pg_current_wal_insert_lsn()";
        const FLUSHED: &str = "select pg_current_wal_flush_lsn(),
            (extract(epoch from clock_timestamp()) * 1e6)::bigint";
        let Self { lane, tip, session, .. } = self;
        let begin = format!("begin; {INSERTED}");
        let change = format!("select advance({lane}, {tip}, {id}, {size}); {INSERTED}");
        let (mut rows, body) = match migration {
            None => (Rows::new(), format!("{begin}; {change}")),
            Some(migration) => {
                let begun = session.rows(&begin).await?;
                migrations::run(session, migration, id).await?;
                (begun, change)
            }
        };
        rows.extend(match ending {
            Ending::Commit => session.rows(&format!("{body}; commit; {FLUSHED}")).await?,
            Ending::RollBack => session.rows(&format!("{body}; rollback; {FLUSHED}")).await?,
            Ending::TwoPhases => [
                session.rows(&format!("{body}; prepare transaction '{lane}-{id}'")).await?,
                session.rows(&format!("commit prepared '{lane}-{id}'")).await?,
                session.rows(FLUSHED).await?,
            ]
            .concat(),
        });
        let positions = Positions {
            begun: field(&rows, 0, 0)?,
            changed: field(&rows, 2, 0)?,
            committed: field(&rows, 3, 0)?,
        };
        let (block, clock) = (field(&rows, 1, 0)?, Timestamp(field(&rows, 3, 1)?));
        Ok(Landmark { write: id, positions, block, clock })
    }
}

fn field<T: FromStr>(rows: &Rows, row: usize, column: usize) -> Result<T> {
    let parsed = rows.get(row).and_then(|row| row.get(column)?.parse().ok());
    parsed.ok_or_else(|| Error::damaged(format_args!("an answer of the wrong shape: {rows:?}")))
}

fn describe(error: tokio_postgres::Error) -> Error {
    match error.as_db_error() {
        Some(error) => {
            Error::unavailable(format_args!("{} {}", error.code().code(), error.message()))
        }
        None => Error::unavailable(error),
    }
}

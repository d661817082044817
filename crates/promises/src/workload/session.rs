//! One Postgres connection, and the transactions and queries that are recorded.

use std::str::FromStr;
use std::sync::Arc;

use rand::Rng;
use silt_base::{Error, Result};
use tokio::task::JoinHandle;
use tokio_postgres::SimpleQueryMessage;

use super::world::{Branch, Landmark, World};
use crate::record::*;

type Rows = Vec<Vec<String>>;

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

    /// Reads every row of the database, and records what it saw.
    pub async fn audit(
        &self,
        world: &World,
        branch: BranchId,
        source: Source,
    ) -> Result<Vec<Lane>> {
        let start = now();
        let rows = world.attempt("audit", self.rows("select * from audit")).await?;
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
        world.record(start, Operation::Read { branch, source, lanes: lanes.clone() });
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
        let lanes = self.session.audit(world, self.branch.id, Source::Writer(self.compute)).await?;
        self.tip = lanes.get(self.lane).ok_or_else(|| Error::damaged("a lane is missing"))?.tip;
        Ok(())
    }

    /// Runs one transaction of uneven size, and records its outcome.
    pub async fn write(&mut self, world: &World, random: &mut (impl Rng + Send)) -> Result<()> {
        let id = random.random_range(1..i64::MAX as u64);
        let size = if random.random_ratio(1, 200) { 2000 } else { random.random_range(1..8) };
        let ending = match random.random_range(0..40) {
            0 => Ending::RollBack,
            1 => Ending::TwoPhases,
            _ => Ending::Commit,
        };
        let start = now();
        let result = world.attempt("commit", self.transact(id, size, ending)).await;
        let outcome = match &result {
            _ if ending == Ending::RollBack => Outcome::RolledBack,
            Ok(landmark) => Outcome::Acknowledged(landmark.positions),
            Err(_) => Outcome::Unknown,
        };
        let Self { compute, lane, tip: parent, .. } = *self;
        let commit = Commit { branch: self.branch.id, compute, lane, id, parent, outcome };
        world.record(start, Operation::Commit(commit));
        let landmark = result?;
        if ending != Ending::RollBack {
            self.tip = id;
            self.branch.remember(landmark);
        }
        Ok(())
    }

    async fn transact(&self, id: WriteId, size: u32, ending: Ending) -> Result<Landmark> {
        const INSERTED: &str = "select pg_current_wal_insert_lsn()";
        const FLUSHED: &str = "select pg_current_wal_flush_lsn()";
        let Self { lane, tip, session, .. } = self;
        let body =
            format!("begin; {INSERTED}; select advance({lane}, {tip}, {id}, {size}); {INSERTED}");
        let rows = match ending {
            Ending::Commit => session.rows(&format!("{body}; commit; {FLUSHED}")).await?,
            Ending::RollBack => session.rows(&format!("{body}; rollback; {FLUSHED}")).await?,
            Ending::TwoPhases => [
                session.rows(&format!("{body}; prepare transaction '{lane}-{id}'")).await?,
                session.rows(&format!("commit prepared '{lane}-{id}'")).await?,
                session.rows(FLUSHED).await?,
            ]
            .concat(),
        };
        let positions = Positions {
            begun: field(&rows, 0, 0)?,
            changed: field(&rows, 2, 0)?,
            committed: field(&rows, 3, 0)?,
        };
        Ok(Landmark { write: id, positions, block: field(&rows, 1, 0)? })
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

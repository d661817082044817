//! One Postgres connection, and the audits that are made through it.

use std::str::FromStr;
use std::sync::Arc;

use futures::{SinkExt, TryStreamExt};
use silt_base::{Error, ErrorKind, Result};
use silt_forwarder::Forwarder;
use tokio::task::JoinHandle;
use tokio_postgres::SimpleQueryMessage;
use tokio_postgres::error::SqlState;

use super::forwarders::Route;
use super::world::World;
use crate::record::*;

pub type Rows = Vec<Vec<String>>;

pub const COMPUTE_ID: &str =
    "select (extract(epoch from pg_postmaster_start_time()) * 1e6)::bigint";
const AUDIT_LANES: &str = "select * from audit";
/// A table that is being rewritten looks empty to an older snapshot, so the lock comes first.
const AUDIT_EVERYTHING: &str = "lock stock in access share mode;
    select * from audit, stock_by_scan() scan, stock_by_index() index order by lane";
const LANE_COLUMNS: usize = 8;
/// The one class of SQLSTATE that leaves a statement's outcome unknown.
const CONNECTION_ERRORS: &str = "08";

pub struct Failure {
    pub error: Error,
    /// The statement that the server reported as failed, counted from zero.
    pub statement: Option<usize>,
}

/// How much an audit reads.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Lanes,
    Everything,
}

pub struct Session {
    client: tokio_postgres::Client,
    connection: JoinHandle<Result<(), tokio_postgres::Error>>,
    pub forwarder: Option<Arc<Forwarder>>,
}

impl Session {
    pub async fn connect(world: &World, url: &str) -> Result<Self> {
        Self::connect_by(world.forwarders.next_route(), world, url).await
    }

    pub async fn connect_by(route: Route, world: &World, url: &str) -> Result<Self> {
        let forwarder = world.forwarders.on(route, url).await?;
        let own = forwarder.as_ref().map(|it| format!("{}?sslmode=disable", it.url()));
        let connected = tokio_postgres::connect(own.as_deref().unwrap_or(url), world.tls.clone());
        let (client, connection) = connected.await.map_err(describe)?;
        Ok(Self { client, connection: tokio::spawn(connection), forwarder })
    }

    /// The rows of all statements in `sql`.
    pub async fn rows(&self, sql: &str) -> Result<Rows> {
        self.try_rows(sql).await.map_err(|failure| failure.error)
    }

    pub async fn try_rows(&self, sql: &str) -> Result<Rows, Failure> {
        let (mut rows, mut answered) = (Rows::new(), 0);
        let read = async {
            let mut messages = std::pin::pin!(self.client.simple_query_raw(sql).await?);
            while let Some(message) = messages.try_next().await? {
                match message {
                    SimpleQueryMessage::Row(row) => {
                        let text = |column| row.get(column).unwrap_or("0").to_owned();
                        rows.push((0..row.len()).map(text).collect());
                    }
                    SimpleQueryMessage::CommandComplete(_) => answered += 1,
                    _ => {}
                }
            }
            Ok::<_, tokio_postgres::Error>(())
        };
        let Err(error) = read.await else { return Ok(rows) };
        let is_certain = error.code().is_some_and(|it| !it.code().starts_with(CONNECTION_ERRORS));
        Err(Failure { error: describe(error), statement: is_certain.then_some(answered) })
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
        let audit = async { findings(&self.rows(sql).await?, reach) };
        let (lanes, stock) = world.attempt("audit", audit).await?;
        world.record(start, Operation::Read { branch, source, lanes: lanes.clone(), stock });
        Ok(lanes)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.connection.abort();
    }
}

fn findings(rows: &Rows, reach: Reach) -> Result<(Vec<Lane>, Option<[Stock; 2]>)> {
    let lane = |row| {
        Ok(Lane {
            lane: field(rows, row, 0)?,
            tip: field(rows, row, 1)?,
            depth: field(rows, row, 2)?,
            cells: field(rows, row, 3)?,
            cells_sum: field(rows, row, 4)?,
            entries_by_scan: field(rows, row, 5)?,
            entries_by_index: field(rows, row, 6)?,
            bad_paddings: field(rows, row, 7)?,
        })
    };
    let stock = |column| -> Result<Stock> {
        Ok(Stock { items: field(rows, 0, column)?, total: field(rows, 0, column + 1)? })
    };
    let stock = match reach {
        Reach::Lanes => None,
        Reach::Everything => Some([stock(LANE_COLUMNS)?, stock(LANE_COLUMNS + 2)?]),
    };
    Ok(((0..rows.len()).map(lane).collect::<Result<_>>()?, stock))
}

pub fn field<T: FromStr>(rows: &Rows, row: usize, column: usize) -> Result<T> {
    let parsed = rows.get(row).and_then(|row| row.get(column)?.parse().ok());
    parsed.ok_or_else(|| Error::damaged(format_args!("{MISSHAPEN}: {rows:?}")))
}

fn describe(error: tokio_postgres::Error) -> Error {
    let Some(error) = error.as_db_error() else { return Error::unavailable(error) };
    let kind = match *error.code() {
        SqlState::SNAPSHOT_TOO_OLD => ErrorKind::NotKept,
        // The last is what a standby says to `begin read write`.
        SqlState::INVALID_PASSWORD
        | SqlState::READ_ONLY_SQL_TRANSACTION
        | SqlState::FEATURE_NOT_SUPPORTED => ErrorKind::Denied,
        _ => ErrorKind::Unavailable,
    };
    Error::new(kind, format_args!("{} {}", error.code().code(), error.message()))
}

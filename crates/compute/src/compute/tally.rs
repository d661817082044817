//! What a fork's writer has done, for the report on that fork.

use std::time::Duration;

use silt_base::{ComputeId, Error, Result};
use silt_postgres::spell;
use silt_postgres::tally::Tally;
use silt_wire::protocol::reports::{StatementTimes, WriterTally};
use tokio::time::timeout;
use tokio_postgres::Row;

use super::Compute;
use crate::postmaster::{AdminSession, failed};

const POSTGRES_PATIENCE: Duration = Duration::from_secs(5);

/// The library makes this function give the rows of `pg_stat_statements`. The user 10 is the one as
/// which operators and the host log in.
const SLOWEST: &str = "select convert_to(left(coalesce(query, '(its text was not kept)'), 1000), 'SQL_ASCII'), \
        calls, (total * 1000)::int8, (longest * 1000)::int8 \
    from json_to_recordset('[]') as it (userid oid, dbid oid, toplevel bool, queryid int8, query text, \
        plans int8, p1 float8, p2 float8, p3 float8, p4 float8, p5 float8, \
        calls int8, total float8, shortest float8, longest float8, mean float8, deviation float8, \
        rows int8, b1 int8, b2 int8, b3 int8, b4 int8, b5 int8, b6 int8, b7 int8, b8 int8, b9 int8, \
        b10 int8, reading float8, writing float8, records int8, images int8, bytes numeric) \
    where userid <> 10 and toplevel order by total desc limit 20";

impl Compute {
    /// `None` unless it counts. One that still runs first has all its WAL saved.
    pub async fn tally(&self, id: ComputeId) -> Result<Option<WriterTally>> {
        let (Some(writer), true) = (self.wal.writer(), self.wal.is_counted()) else {
            return Ok(None);
        };
        if self.sessions.closing.check().is_ok() {
            // Nothing waits for the record of a rollback, which ends its transaction's locks.
            let flush = async { self.sessions.open_admin().await?.flush_wal().await };
            let _ = tokio::join!(timeout(POSTGRES_PATIENCE, flush), self.note_statements());
        }
        let Some(tally) = self.wal.tally(None) else { return Ok(None) };
        let saved = self.termination().guard(writer.wait_saved(tally.end)).await.flatten();
        match saved {
            Ok(()) => Ok(Some(self.with_statements(id, &tally))),
            Err(_) if self.termination().check().is_err() => Ok(self.last_tally(id)),
            Err(error) => Err(Error::unavailable(error)),
        }
    }

    /// For one that has ended. `None` if it has counted a commit that may not be saved.
    pub fn last_tally(&self, id: ComputeId) -> Option<WriterTally> {
        let tally = self.wal.tally(Some(self.wal.writer()?.saved()))?;
        Some(self.with_statements(id, &tally))
    }

    fn with_statements(&self, compute: ComputeId, tally: &Tally) -> WriterTally {
        let statements = self.slowest_statements.lock().clone();
        WriterTally { compute, tally: tally.encode().into(), statements }
    }

    /// Postgres forgets its statements when it stops.
    pub(super) async fn note_statements(&self) {
        let ask = async { slowest(&self.sessions.open_admin().await?).await };
        match timeout(POSTGRES_PATIENCE, ask).await.map_err(Error::unavailable).flatten() {
            Ok(statements) => *self.slowest_statements.lock() = Some(statements),
            Err(error) => {
                tracing::info!(compute = self.label, %error, "cannot list its statements")
            }
        }
    }
}

async fn slowest(session: &AdminSession) -> Result<Vec<StatementTimes>> {
    let read = |row: &Row| {
        let number = |column| row.try_get::<_, i64>(column).map(i64::unsigned_abs);
        Ok(StatementTimes {
            text: spell(row.try_get(0)?),
            calls: number(1)?,
            total_micros: number(2)?,
            longest_micros: number(3)?,
        })
    };
    let rows = session.client.query_typed(SLOWEST, &[]).await.map_err(failed)?;
    rows.iter().map(read).collect::<Result<_, _>>().map_err(failed)
}

//! What the repairs share that a writer makes, in SQL, before it admits a client.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Context, Error, Result};
use silt_postgres::directory::Snapshot;
use silt_postgres::image::{CLOSE_DATABASES, OPEN_DATABASES};
use tokio::time::timeout;
use tokio_postgres::Row;
use tokio_postgres::types::FromSql;

use crate::postmaster::{AdminSession, failed};
use crate::session::Sessions;
use crate::storage::Storage;

/// A connection limit of -2 marks a database that is half dropped.
const NAMES: &str = "select namesend(datname) from pg_database \
    where oid = any('{$1}') and datconnlimit <> -2 order by oid";
/// Autovacuum gives way after a second. Any other holder is a prepared transaction, which will not.
pub(super) const LOCK_TIMEOUT: &str = "set lock_timeout = '3s'";
/// A prepared transaction can also hold up the login to a database, where no `lock_timeout` applies.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Repair<'a> {
    /// The compute's, for the log.
    pub name: &'a str,
    pub storage: &'a Storage,
    pub sessions: &'a Arc<Sessions>,
}

impl Repair<'_> {
    /// Safe to cut short and repeat. The error is for clients.
    pub async fn run(
        &self,
        has_stale_brin: bool,
        start: &Snapshot,
        scratch_pages: u32,
    ) -> Result<()> {
        if has_stale_brin {
            let fault = "BRIN indexes that Silt 0.1 copied may miss rows";
            self.brin_indexes().await.map_err(|error| self.refusal(fault, &error))?;
        }
        let Some(epoch) = start.doubted_epoch() else { return Ok(()) };
        let fault = "unlogged indexes that Silt 0.2 saved may miss rows";
        let repaired = self.unlogged_indexes(epoch, scratch_pages).await;
        repaired.map_err(|error| self.refusal(fault, &error))
    }

    fn refusal(&self, fault: &str, error: &Error) -> Error {
        tracing::warn!(compute = self.name, fault, %error, "cannot repair its indexes");
        Error::conflict(format_args!(
            "{fault}, and cannot be set aside ({error}): \
             have an operator remove the cause with `silt url --admin`, and retry"
        ))
    }

    /// Runs `work` while the host can log in to the databases that allow no connections.
    pub(super) async fn with_open_databases(
        &self,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.execute(&[CLOSE_DATABASES, OPEN_DATABASES].concat()).await?;
        let outcome = work.await;
        self.execute(CLOSE_DATABASES).await.and(outcome)
    }

    /// Closes those that a crash in the middle of that has left open. No client needs it to succeed.
    pub async fn close_databases(&self) {
        if let Err(error) = self.execute(CLOSE_DATABASES).await {
            tracing::warn!(compute = self.name, %error, "cannot close what a repair has opened");
        }
    }

    /// The names of the databases with these OIDs.
    pub(super) async fn names(&self, databases: &[u32]) -> Result<Vec<Vec<u8>>> {
        let oids = Vec::from_iter(databases.iter().map(u32::to_string)).join(",");
        let rows = query(&self.session(None).await?, &about(NAMES, oids)).await?;
        rows.iter().map(|row| column(row, 0)).collect()
    }

    pub(super) async fn execute(&self, script: &str) -> Result<()> {
        let script = format!("{LOCK_TIMEOUT}; {script}");
        self.session(None).await?.client.batch_execute(&script).await.map_err(failed)
    }

    /// In `database`, or else in any.
    pub(super) async fn session(&self, database: Option<&[u8]>) -> Result<AdminSession> {
        let open = async {
            match database {
                Some(name) => AdminSession::enter(name, self.sessions.connect_worker()?).await,
                None => AdminSession::open(|| self.sessions.connect_worker()).await,
            }
        };
        timeout(LOGIN_TIMEOUT, open).await.map_err(|_| Error::unavailable("it is locked"))?
    }
}

pub(super) fn in_database(name: &[u8], outcome: Result<()>) -> Result<()> {
    outcome.context(format_args!("database {:?}", String::from_utf8_lossy(name)))
}

/// `statement`, with OIDs in place of `$1`.
pub(super) fn about(statement: &str, oids: impl ToString) -> String {
    statement.replace("$1", &oids.to_string())
}

pub(super) async fn query(session: &AdminSession, statement: &str) -> Result<Vec<Row>> {
    session.client.query_typed(statement, &[]).await.map_err(failed)
}

pub(super) fn column<'a, T: FromSql<'a>>(row: &'a Row, number: usize) -> Result<T> {
    row.try_get(number).map_err(failed)
}

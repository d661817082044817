//! The host's own questions to Postgres, asked in SQL because Postgres is unmodified.

use silt_base::{Error, Lsn, Result};
use silt_postgres::image::{ADMIN_ROLE, APP_DATABASE};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Config, NoTls};

use super::rule::Transaction;
use crate::log::Log;
use crate::sandbox::Socket;

/// Any will do, but each of them can be dropped or closed.
const DATABASES: [&str; 3] = ["postgres", "template1", APP_DATABASE];

/// These outrank whatever was set for the role or the database.
const SETTINGS: &str = "-c search_path=pg_catalog -c synchronous_commit=on -c jit=off \
    -c default_transaction_read_only=off -c default_transaction_isolation=read\\ committed \
    -c statement_timeout=0 -c lock_timeout=0 -c force_parallel_mode=off -c role=none";

/// Whoever changes a page holds, until its transaction ends, a lock on its transaction id or a lock
/// on the relation that no reader takes. So a long `pg_dump` or `pg_amcheck` pins nothing.
const WRITERS: &str = "select distinct pid, virtualtransaction from pg_locks \
    where granted and pid <> pg_backend_pid() and locktype not in ('virtualxid', 'advisory') \
    and mode not in ('AccessShareLock', 'RowShareLock', 'ShareLock', 'SIReadLock')";

/// Postgres has no call that flushes its log, but the commit of an empty message does.
const FLUSH: &str = "select pg_logical_emit_message(true, 'silt', '') \
    where pg_current_wal_insert_lsn() > pg_current_wal_flush_lsn()";

const END: &str = "select pg_terminate_backend(pid) from pg_locks \
    where pid = $1 and virtualxid = $2 and virtualtransaction = $2";

const VACUUMS: &str = "select from pg_stat_activity where backend_type = 'autovacuum worker' \
    and query like 'autovacuum:%'";

/// A superuser's session. It is kept only briefly, as it would stop its database being copied.
pub struct Monitor(Client);

impl Monitor {
    pub async fn connect(socket: &Socket) -> Result<Self> {
        let mut failure = Error::internal("there is no database to connect to");
        for database in DATABASES {
            let mut config = Config::new();
            config.user(ADMIN_ROLE).dbname(database).application_name("silt").options(SETTINGS);
            match config.connect_raw(socket.connect().await?, NoTls).await {
                Ok((client, connection)) => {
                    tokio::spawn(connection);
                    return Ok(Self(client));
                }
                Err(error) => failure = failed(error),
            }
        }
        Err(failure)
    }

    /// The running transactions that may have changed a page.
    pub async fn writers(&self) -> Result<Vec<Transaction>> {
        let rows = self.0.query_typed(WRITERS, &[]).await.map_err(failed)?;
        let read = |row: &tokio_postgres::Row| {
            Ok(Transaction { backend: row.try_get(0)?, virtual_id: row.try_get(1)? })
        };
        rows.iter().map(read).collect::<Result<_, _>>().map_err(failed)
    }

    /// Saves every record that Postgres has made so far, and returns a position that covers them.
    pub async fn save_log(&self, log: &Log) -> Result<Lsn> {
        self.0.batch_execute(FLUSH).await.map_err(failed)?;
        log.save().await
    }

    pub async fn is_vacuuming(&self) -> Result<bool> {
        Ok(!self.0.query_typed(VACUUMS, &[]).await.map_err(failed)?.is_empty())
    }

    /// Ends the session of `transaction`, unless that has gone on to another.
    pub async fn end(&self, transaction: &Transaction) -> Result<()> {
        let Transaction { backend, virtual_id } = transaction;
        let ended =
            self.0.query_typed(END, &[(backend, Type::INT4), (virtual_id, Type::TEXT)]).await;
        ended.map(drop).map_err(failed)
    }
}

fn failed(error: tokio_postgres::Error) -> Error {
    error.as_db_error().map_or_else(|| Error::unavailable(&error), Error::unavailable)
}

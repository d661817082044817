//! The host's own questions to Postgres, asked in SQL because Postgres is unmodified.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Error, Result};
use silt_postgres::image::{ADMIN_ROLE, APP_DATABASE};
use silt_wire::security::Verifier;
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::sync::Mutex;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Config, NoTls, Row};
use tokio_util::task::AbortOnDropHandle;

/// Any will do, but each of them can be dropped or closed.
const DATABASES: [&str; 3] = ["postgres", "template1", APP_DATABASE];

/// These outrank whatever was set for the role or the database.
const SETTINGS: &str = "-c search_path=pg_catalog -c synchronous_commit=on -c jit=off \
    -c default_transaction_read_only=off -c default_transaction_isolation=read\\ committed \
    -c statement_timeout=0 -c lock_timeout=0 -c max_parallel_workers_per_gather=0 -c role=none \
    -c client_min_messages=error -c idle_session_timeout=0 -c log_statement=none \
    -c log_min_duration_statement=-1";

/// Postgres may be hostile, and the client library would buffer all that it sends.
/// This is the answer to some 20,000 questions.
const RECEIVED_BYTES_MAX: u64 = 8 << 20;

/// Postgres has no call that flushes its WAL, but the commit of an empty message does.
const FLUSH: &str = "select pg_logical_emit_message(true, 'silt', '') \
    where pg_current_wal_insert_lsn() > pg_current_wal_flush_lsn()";

const VACUUMS: &str = "select from pg_stat_activity where backend_type = 'autovacuum worker' \
    and query like 'autovacuum:%'";

const MAKE_APP_SUPERUSER: &str = "do $$ begin \
    if exists (select from pg_authid where rolname = 'app' and not rolsuper) \
    then alter role app superuser; end if; end $$";

/// Background workers are the first superuser, whose OID is 10.
const HAS_SAFE_SEARCH_PATH: &str = "select from pg_db_role_setting \
    where (setdatabase, setrole) = (0, 10) and 'search_path=pg_catalog, pg_temp' = any (setconfig)";
const SET_SAFE_SEARCH_PATH: &str = "do $$ begin \
    execute format('alter role %s set search_path = pg_catalog, pg_temp', 10::oid::regrole); end $$";

const CONTEXT: &str = "select context from pg_settings where lower(name) = $1";
const TRY_SETTING: &str = "select from set_config($1, $2, true)";
const UNAPPLIED: &str = "select name from pg_file_settings where error is not null \
    and sourcefile like '%/branch.conf'";

/// Compares the name's bytes, as a login does, whatever the database's encoding.
const ROLE: &str = "select rolsuper, rolcanlogin, coalesce(rolvaliduntil < now(), false), \
    rolpassword from pg_authid where rolname = convert_from($1, 'SQL_ASCII')";
/// Less than the five seconds that Postgres waits for a database to be free before it copies it.
const ROLES_SESSION_KEPT_FOR: Duration = Duration::from_secs(3);

/// A superuser's session. It is kept only briefly, as it would stop its database being copied.
pub struct AdminSession {
    client: Client,
    _connection: AbortOnDropHandle<Result<(), tokio_postgres::Error>>,
}

impl AdminSession {
    /// `connect` gives a socket to a new backend.
    pub async fn open(connect: impl Fn() -> Result<UnixStream>) -> Result<Self> {
        let mut failure = Error::internal("there is no database to connect to");
        for database in DATABASES {
            let mut config = Config::new();
            config.user(ADMIN_ROLE).dbname(database).application_name("silt").options(SETTINGS);
            let (reader, writer) = connect()?.into_split();
            let socket = tokio::io::join(reader.take(RECEIVED_BYTES_MAX), writer);
            match config.connect_raw(socket, NoTls).await {
                Ok((client, connection)) => {
                    let _connection = AbortOnDropHandle::new(tokio::spawn(connection));
                    return Ok(Self { client, _connection });
                }
                Err(error) => failure = failed(error),
            }
        }
        Err(failure)
    }

    /// Has Postgres flush every record that it has made so far.
    pub async fn flush_wal(&self) -> Result<()> {
        self.client.batch_execute(FLUSH).await.map_err(failed)
    }

    pub async fn make_app_superuser(&self) -> Result<()> {
        self.client.batch_execute(MAKE_APP_SUPERUSER).await.map_err(failed)
    }

    /// Gives background workers a search path that outranks the database's, which a tenant can
    /// set. Returns whether those that run already may have another.
    pub async fn pin_workers_search_path(&self) -> Result<bool> {
        if !self.client.query_typed(HAS_SAFE_SEARCH_PATH, &[]).await.map_err(failed)?.is_empty() {
            return Ok(false);
        }
        self.client.batch_execute(SET_SAFE_SEARCH_PATH).await.map(|()| true).map_err(failed)
    }

    /// Fails with `Invalid` unless any role could `SET` this.
    pub async fn try_session_setting(&self, name: &str, value: &str) -> Result<()> {
        let rows = self.client.query_typed(CONTEXT, &[(&name, Type::TEXT)]).await;
        match rows.map_err(failed)?.first().map(|row| row.try_get(0)) {
            Some(Ok("user")) => {}
            Some(_) => return Err(Error::invalid("it cannot be set for a branch")),
            None => return Err(Error::invalid("there is no such setting")),
        }
        let both = [(&name as _, Type::TEXT), (&value as _, Type::TEXT)];
        let tried = self.client.query_typed(TRY_SETTING, &both).await;
        tried.map(drop).map_err(|error| match error.as_db_error() {
            Some(refusal) => Error::invalid(refusal),
            None => failed(error),
        })
    }

    /// A setting in the branch's file that Postgres does not accept.
    pub async fn unapplied_setting(&self) -> Result<Option<String>> {
        let rows = self.client.query_typed(UNAPPLIED, &[]).await.map_err(failed)?;
        Ok(rows.first().map(|row| row.try_get(0).unwrap_or_default()))
    }

    pub async fn is_vacuuming(&self) -> Result<bool> {
        Ok(!self.client.query_typed(VACUUMS, &[]).await.map_err(failed)?.is_empty())
    }
}

/// A row of `pg_authid`.
pub struct RoleRow {
    pub is_superuser: bool,
    pub can_log_in: bool,
    /// By `VALID UNTIL`.
    pub has_expired: bool,
    /// `None` unless it has a SCRAM password.
    pub password: Option<Verifier>,
}

/// Asks about roles at each login. Logins that come close together share one [`AdminSession`].
#[derive(Default)]
pub struct Roles(Arc<Mutex<Option<Arc<AdminSession>>>>);

impl Roles {
    /// `None` if there is no such role.
    pub async fn find(
        &self,
        role: &str,
        connect: impl Fn() -> Result<UnixStream>,
    ) -> Result<Option<RoleRow>> {
        let session = {
            let mut shared = self.0.lock().await;
            match shared.clone().filter(|session| !session.client.is_closed()) {
                Some(session) => session,
                None => {
                    let session = Arc::new(AdminSession::open(connect).await?);
                    let kept = self.0.clone();
                    tokio::spawn(async move {
                        tokio::time::sleep(ROLES_SESSION_KEPT_FOR).await;
                        kept.lock().await.take();
                    });
                    shared.insert(session).clone()
                }
            }
        };
        let rows = session.client.query_typed(ROLE, &[(&role.as_bytes(), Type::BYTEA)]).await;
        let decode = |row: &Row| {
            Ok(RoleRow {
                is_superuser: row.try_get(0)?,
                can_log_in: row.try_get(1)?,
                has_expired: row.try_get(2)?,
                password: row.try_get::<_, Option<&str>>(3)?.and_then(|text| text.parse().ok()),
            })
        };
        rows.map_err(failed)?.first().map(decode).transpose().map_err(failed)
    }
}

fn failed(error: tokio_postgres::Error) -> Error {
    error.as_db_error().map_or_else(|| Error::unavailable(&error), Error::unavailable)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn a_postgres_that_begins_a_message_of_two_gigabytes_is_not_listened_to() {
        let (ours, mut postgres) = UnixStream::pair().unwrap();
        let ours = parking_lot::Mutex::new(Some(ours));
        let open = AdminSession::open(|| ours.lock().take().ok_or(Error::unavailable("gone")));
        let flood = async move {
            postgres.write_all(b"N\x7f\xff\xff\xff").await?;
            postgres.write_all(&vec![0; 64 << 20]).await
        };
        let (session, flooded) = tokio::join!(open, flood);
        assert!(session.is_err() && flooded.is_err());
    }
}

//! The host's own questions to Postgres, asked in SQL because Postgres is unmodified.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Error, PostgresVersion, Result};
use silt_postgres::directory::superuser_options;
use silt_postgres::image::{ADMIN_ROLE, APP_DATABASE, APP_ROLE};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::net::UnixStream;
use tokio::sync::{Mutex, OnceCell};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Config, NoTls};
use tokio_util::task::AbortOnDropHandle;

/// Any will do, but each of them can be dropped or closed.
const DATABASES: [&str; 3] = ["postgres", "template1", APP_DATABASE];

/// Postgres may be hostile, and the client library would buffer all that it sends.
/// This is the answer to some 10,000 questions.
const RECEIVED_BYTES_MAX: u64 = 1 << 20;
const RELAYED_BYTES: usize = 8 << 10;

/// Postgres has no call that flushes its WAL, but the commit of an empty message does.
const FLUSH: &str = "select pg_logical_emit_message(true, 'silt', '') \
    where pg_current_wal_insert_lsn() > pg_current_wal_flush_lsn()";

/// It names no view, since an imported one could run the source's code as a superuser.
const VACUUMS: &str = "select from pg_stat_get_activity(null) \
    where backend_type = 'autovacuum worker' and query like 'autovacuum:%'";

/// Compares the name's bytes, as a login does, whatever the database's encoding.
const IS_SUPERUSER: &str =
    "select rolsuper from pg_authid where rolname = convert_from($1, 'SQL_ASCII')";
/// Less than the five seconds that Postgres waits for a database to be free before it copies it.
const ROLES_SESSION_KEPT_FOR: Duration = Duration::from_secs(3);

/// A new backend, which waits for its startup packet.
pub struct Backend {
    pub socket: UnixStream,
    pub version: PostgresVersion,
}

/// A superuser's session. It is kept only briefly, as it would stop its database being copied.
pub struct AdminSession {
    pub client: Client,
    _connection: AbortOnDropHandle<Result<(), tokio_postgres::Error>>,
    _relay: AbortOnDropHandle<std::io::Result<()>>,
}

impl AdminSession {
    pub async fn open(connect: impl Fn() -> Result<Backend>) -> Result<Self> {
        let mut failure = Error::internal("there is no database to connect to");
        for database in DATABASES {
            match Self::enter(database.as_bytes(), connect()?).await {
                Ok(session) => return Ok(session),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    pub async fn enter(database: &[u8], backend: Backend) -> Result<Self> {
        let Backend { socket: backend, version } = backend;
        let mut config = Config::new();
        config.user(ADMIN_ROLE).application_name("silt").options(superuser_options(version));
        let (ours, theirs) = tokio::io::duplex(RELAYED_BYTES);
        let _relay = AbortOnDropHandle::new(tokio::spawn(relay(theirs, backend, database.into())));
        let (reader, writer) = tokio::io::split(ours);
        let socket = tokio::io::join(reader.take(RECEIVED_BYTES_MAX), writer);
        let (client, connection) = config.connect_raw(socket, NoTls).await.map_err(failed)?;
        Ok(Self { client, _connection: AbortOnDropHandle::new(tokio::spawn(connection)), _relay })
    }

    /// Has Postgres flush every record that it has made so far.
    pub async fn flush_wal(&self) -> Result<()> {
        self.client.batch_execute(FLUSH).await.map_err(failed)
    }

    pub async fn is_vacuuming(&self) -> Result<bool> {
        Ok(!self.client.query_typed(VACUUMS, &[]).await.map_err(failed)?.is_empty())
    }
}

/// Adds to the startup packet what the client library cannot say: a database's name has no encoding,
/// and not every database can be converted to UTF-8. The last value of a parameter counts.
async fn relay(
    mut client: DuplexStream,
    mut backend: UnixStream,
    database: Vec<u8>,
) -> std::io::Result<()> {
    const LENGTH_BYTES: usize = size_of::<u32>();
    let mut packet = vec![0; client.read_u32().await? as usize - LENGTH_BYTES];
    client.read_exact(&mut packet).await?;
    packet.pop();
    packet.extend([b"client_encoding\0SQL_ASCII\0database\0", &database[..], b"\0\0"].concat());
    let length = (LENGTH_BYTES + packet.len()) as u32;
    backend.write_all(&[&length.to_be_bytes(), &packet[..]].concat()).await?;
    tokio::io::copy_bidirectional(&mut client, &mut backend).await.map(drop)
}

/// Asks about roles at each login. Logins that come close together share one [`AdminSession`].
#[derive(Default)]
pub struct Roles {
    session: Arc<Mutex<Option<Arc<AdminSession>>>>,
    promoted: OnceCell<()>,
}

impl Roles {
    /// Makes `app` a superuser, unless it is one. Only the first call that succeeds asks Postgres.
    pub async fn promote_app(&self, connect: impl Fn() -> Result<Backend>) -> Result<()> {
        let promote = || async {
            if self.is_superuser(APP_ROLE, &connect).await? == Some(false) {
                let session = AdminSession::open(&connect).await?;
                let statement = format!("alter role {APP_ROLE} superuser");
                session.client.batch_execute(&statement).await.map_err(failed)?;
            }
            Ok(())
        };
        self.promoted.get_or_try_init(promote).await.copied()
    }

    /// `None` if there is no such role.
    pub async fn is_superuser(
        &self,
        role: &str,
        connect: impl Fn() -> Result<Backend>,
    ) -> Result<Option<bool>> {
        let session = {
            let mut shared = self.session.lock().await;
            match shared.clone().filter(|session| !session.client.is_closed()) {
                Some(session) => session,
                None => {
                    let session = Arc::new(AdminSession::open(connect).await?);
                    let kept = self.session.clone();
                    tokio::spawn(async move {
                        tokio::time::sleep(ROLES_SESSION_KEPT_FOR).await;
                        kept.lock().await.take();
                    });
                    shared.insert(session).clone()
                }
            }
        };
        let rows =
            session.client.query_typed(IS_SUPERUSER, &[(&role.as_bytes(), Type::BYTEA)]).await;
        rows.map_err(failed)?.first().map(|row| row.try_get(0).map_err(failed)).transpose()
    }
}

pub fn failed(error: tokio_postgres::Error) -> Error {
    error.as_db_error().map_or_else(|| Error::unavailable(&error), Error::unavailable)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn a_postgres_that_begins_a_message_of_two_gigabytes_is_not_listened_to() {
        let (ours, mut postgres) = UnixStream::pair().unwrap();
        let ours =
            parking_lot::Mutex::new(Some(Backend { socket: ours, version: PostgresVersion::V15 }));
        let open = AdminSession::open(|| ours.lock().take().ok_or(Error::unavailable("gone")));
        let flood = async move {
            postgres.write_all(b"N\x7f\xff\xff\xff").await?;
            postgres.write_all(&vec![0; 64 << 20]).await
        };
        let (session, flooded) = tokio::join!(open, flood);
        assert!(session.is_err() && flooded.is_err());
    }
}

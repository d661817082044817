//! The host's own questions to Postgres, asked in SQL because Postgres is unmodified.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{Error, PostgresVersion, Result};
use silt_postgres::directory::superuser_options;
use silt_postgres::image::{APP_DATABASE, APP_ROLE};
use silt_preload_protocol::FIRST_SUPERUSER;
use silt_wire::protocol::control::Login;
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
/// A startup packet begins with its length, and the protocol's version.
const LENGTH_BYTES: usize = size_of::<u32>();
const HEADER_BYTES: usize = 2 * LENGTH_BYTES;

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
        config.user(FIRST_SUPERUSER).application_name("silt").options(superuser_options(version));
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
/// and not every database can be converted to UTF-8.
async fn relay(
    mut client: DuplexStream,
    mut backend: UnixStream,
    database: Vec<u8>,
) -> std::io::Result<()> {
    let mut packet = vec![0; client.read_u32().await? as usize];
    client.read_exact(&mut packet[LENGTH_BYTES..]).await?;
    set_parameter(&mut packet, "client_encoding", b"SQL_ASCII");
    set_parameter(&mut packet, "database", &database);
    backend.write_all(&packet).await?;
    tokio::io::copy_bidirectional(&mut client, &mut backend).await.map(drop)
}

/// Has an operator's startup packet name the superuser. The user `admin` of `silt url --admin` is that
/// role's name only in a tenant that was not imported.
pub fn name_superuser(packet: &mut Vec<u8>) {
    let words = Vec::from_iter(packet.get(HEADER_BYTES..).unwrap_or_default().split(|it| *it == 0));
    if words.chunks(2).any(|pair| pair == [b"user", Login::ADMIN_ROLE.as_bytes()]) {
        set_parameter(packet, "user", FIRST_SUPERUSER.as_bytes());
    }
}

/// The last value of a parameter counts.
fn set_parameter(packet: &mut Vec<u8>, name: &str, value: &[u8]) {
    packet.pop();
    packet.extend([name.as_bytes(), b"\0", value, b"\0\0"].concat());
    let length = packet.len() as u32;
    packet[..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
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

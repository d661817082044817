//! A connection to Postgres whose answers are plain text, ready to compare with a model's.

use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;
use silt_api::PostgresUrl;
use silt_base::{Error, Result};
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage, Socket};

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

static TCP_USER_TIMEOUT: OnceLock<Duration> = OnceLock::new();

pub struct Session {
    client: Client,
    url: String,
    /// As `host:port`. `None` if the URL was not a branch's.
    gateway: Option<String>,
}

impl Session {
    /// Has every later session of this process fail once its gateway's machine has been silent for
    /// `limit`, as libpq's `tcp_user_timeout` does. Nothing on the other side could end it.
    pub fn give_up_on_silent_machines_after(limit: Duration) {
        TCP_USER_TIMEOUT.get_or_init(|| limit);
    }

    /// Goes through the URL's gateways as libpq does: on to the next if one cannot be reached or
    /// is slow, but not if it refuses the login.
    pub async fn connect(url: &str) -> Result<Self> {
        let session = |client, gateway| Self { client, url: url.to_owned(), gateway };
        let parts = match PostgresUrl::parse(url) {
            Ok(parts) if parts.gateways.len() > 1 => parts,
            parts => {
                let gateway = parts.ok().and_then(|mut parts| parts.gateways.pop());
                return Ok(session(log_in(url).await.map_err(sql_error)?, gateway));
            }
        };
        let mut failures = Vec::new();
        for (gateway, url) in parts.attempts() {
            match tokio::time::timeout(PostgresUrl::CONNECT_TIMEOUT, log_in(&url)).await {
                Ok(Ok(client)) => return Ok(session(client, Some(gateway.to_owned()))),
                Ok(Err(error)) if is_final(&error) => return Err(sql_error(error)),
                Ok(Err(error)) => failures.push(format!("{gateway}: {}", sql_error(error))),
                Err(_) => failures.push(format!("{gateway}: timed out")),
            }
        }
        Err(Error::unavailable(failures.join("; ")))
    }

    /// The gateway that it goes through, as `host:port`.
    pub fn gateway(&self) -> Option<&str> {
        self.gateway.as_deref()
    }

    /// A second connection to the same database.
    pub async fn another(&self) -> Result<Self> {
        Self::connect(&self.url).await
    }

    /// The pages that this database has read into shared buffers since its statistics began.
    pub async fn pages_read(&self) -> Result<u64> {
        self.text("select pg_stat_force_next_flush()").await?;
        // Shared catalogs are counted under database 0.
        self.number(
            "select sum(pg_stat_get_db_blocks_fetched(id) - pg_stat_get_db_blocks_hit(id)) from
             (select oid from pg_database where datname = current_database() union all select 0) it (id)",
        )
        .await
    }

    /// For prepared and pipelined statements. Map their errors with [`sql_error`].
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Runs `sql`, and returns its rows as `psql -At` would print them.
    pub async fn text(&self, sql: &str) -> Result<String> {
        let messages = self.client.simple_query(sql).await;
        let messages = messages.map_err(|error| sql_error(error).context(abbreviated(sql)))?;
        let rows = messages.iter().filter_map(|message| {
            let SimpleQueryMessage::Row(row) = message else { return None };
            let fields = (0..row.len()).map(|column| row.get(column).unwrap_or_default());
            Some(fields.collect::<Vec<_>>().join("|"))
        });
        Ok(rows.collect::<Vec<_>>().join("\n"))
    }

    /// Runs a query whose answer is one whole number.
    pub async fn number(&self, sql: &str) -> Result<u64> {
        let text = self.text(sql).await?;
        text.parse().map_err(|_| Error::internal(format_args!("{sql} answered {text:?}")))
    }

    /// Fails unless `sql` answers `expected`.
    pub async fn expect(&self, sql: &str, expected: &str) -> Result<()> {
        let found = self.text(sql).await?;
        if found != expected {
            let [sql, found, expected] = [sql, &found, expected].map(abbreviated);
            return Err(Error::damaged(format_args!("{sql}: got {found}, not {expected}")));
        }
        Ok(())
    }

    /// Fills `table` from lines in `COPY`'s text format, which lack their line ends.
    pub async fn copy(&self, table: &str, lines: impl Iterator<Item = String>) -> Result<()> {
        self.copy_with(table, "", lines).await
    }

    /// The same with `COPY`'s `options`, such as `(freeze)`.
    pub async fn copy_with(
        &self,
        table: &str,
        options: &str,
        mut lines: impl Iterator<Item = String>,
    ) -> Result<()> {
        const LINES_PER_MESSAGE: usize = 1000;
        let sink = self.client.copy_in(&format!("copy {table} from stdin {options}")).await;
        let mut sink = std::pin::pin!(sink.map_err(sql_error)?);
        loop {
            let chunk: String =
                lines.by_ref().take(LINES_PER_MESSAGE).map(|line| line + "\n").collect();
            if chunk.is_empty() {
                return sink.finish().await.map(drop).map_err(sql_error);
            }
            sink.send(Bytes::from(chunk)).await.map_err(sql_error)?;
        }
    }
}

async fn log_in(url: &str) -> Result<Client, tokio_postgres::Error> {
    let mut config: Config = url.parse()?;
    if let Some(&limit) = TCP_USER_TIMEOUT.get() {
        config.tcp_user_timeout(limit);
        config.keepalives_idle(KEEPALIVE_INTERVAL).keepalives_interval(KEEPALIVE_INTERVAL);
    }
    match super::tls::connector() {
        Some(tls) => log_in_with(&config, tls).await,
        None => log_in_with(&config, NoTls).await,
    }
}

async fn log_in_with(
    config: &Config,
    tls: impl MakeTlsConnect<Socket, Stream: Send + 'static>,
) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = config.connect(tls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Whether libpq would try no further host: after any error from the server but "cannot connect
/// now", and after a connection that was lost during the login.
fn is_final(error: &tokio_postgres::Error) -> bool {
    match error.code() {
        Some(code) => *code != tokio_postgres::error::SqlState::CANNOT_CONNECT_NOW,
        None => !error.to_string().contains("error connecting to server"),
    }
}

pub fn sql_error(error: tokio_postgres::Error) -> Error {
    match std::error::Error::source(&error) {
        Some(cause) => Error::unavailable(format_args!("{error}: {cause}")),
        None => Error::unavailable(error),
    }
}

/// The start of `text` on one line, for messages.
pub fn abbreviated(text: &str) -> String {
    const WORDS_MAX: usize = 30;
    text.split_whitespace().take(WORDS_MAX).collect::<Vec<_>>().join(" ")
}

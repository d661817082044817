//! A connection to Postgres whose answers are plain text, ready to compare with a model's.

use bytes::Bytes;
use futures::SinkExt;
use silt_base::{Error, Result};
use silt_forwarder::Forwarder;
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage, Socket};
use tokio_postgres_rustls::MakeRustlsConnect;

pub struct Session {
    client: Client,
    url: String,
    tls: Option<MakeRustlsConnect>,
}

impl Session {
    pub async fn connect(url: &str) -> Result<Self> {
        Self::connect_with(url, super::tls::connector()).await
    }

    pub async fn connect_through(forwarder: &Forwarder) -> Result<Self> {
        Self::connect_with(forwarder.url(), Some(super::tls::connector_for(forwarder)?)).await
    }

    async fn connect_with(url: &str, tls: Option<MakeRustlsConnect>) -> Result<Self> {
        let client = match tls.clone() {
            Some(tls) => open(url, tls).await?,
            None => open(url, NoTls).await?,
        };
        Ok(Self { client, url: url.to_owned(), tls })
    }

    /// A second connection to the same database.
    pub async fn another(&self) -> Result<Self> {
        Self::connect_with(&self.url, self.tls.clone()).await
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

async fn open(
    url: &str,
    tls: impl MakeTlsConnect<Socket, Stream: Send + 'static>,
) -> Result<Client> {
    let (client, connection) = tokio_postgres::connect(url, tls).await.map_err(sql_error)?;
    tokio::spawn(connection);
    Ok(client)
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

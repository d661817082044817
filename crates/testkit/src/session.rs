//! A Postgres connection with short ways to ask and to assert.

use silt_api::PostgresUrl;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

pub struct Session {
    /// For parameters, COPY and the like.
    pub client: Client,
}

impl Session {
    pub async fn connect(url: &str) -> Self {
        Self::try_connect(url).await.unwrap_or_else(|error| panic!("connect: {error}"))
    }

    pub async fn try_connect(url: &str) -> Result<Self, String> {
        // This driver cannot read a list of ports.
        let first = PostgresUrl::parse(url).ok().filter(|url| url.gateways.len() > 1);
        let first = first.and_then(|url| Some(url.attempts().next()?.1));
        let connected = tokio_postgres::connect(first.as_deref().unwrap_or(url), NoTls).await;
        let (client, connection) = connected.map_err(describe)?;
        tokio::spawn(connection);
        Ok(Self { client })
    }

    /// Runs one or more statements.
    pub async fn execute(&self, sql: &str) {
        self.rows(sql).await;
    }

    /// Each row as `psql --no-align` prints it: its columns joined by `|`, with NULL empty.
    pub async fn rows(&self, sql: &str) -> Vec<String> {
        self.try_rows(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    pub async fn try_rows(&self, sql: &str) -> Result<Vec<String>, String> {
        let messages = self.client.simple_query(sql).await.map_err(describe)?;
        let rows = messages.iter().filter_map(|message| {
            let SimpleQueryMessage::Row(row) = message else { return None };
            let columns = (0..row.len()).map(|column| row.get(column).unwrap_or_default());
            Some(columns.collect::<Vec<_>>().join("|"))
        });
        Ok(rows.collect())
    }

    /// The only row.
    pub async fn value(&self, sql: &str) -> String {
        let [row] =
            self.rows(sql).await.try_into().unwrap_or_else(|rows| panic!("{sql}: {rows:?}"));
        row
    }

    /// The only row, as a number.
    pub async fn number(&self, sql: &str) -> i64 {
        let value = self.value(sql).await;
        value.parse().unwrap_or_else(|_| panic!("{sql}: {value:?} is not a number"))
    }
}

fn describe(error: tokio_postgres::Error) -> String {
    error.as_db_error().map_or_else(|| format!("{error:?}"), ToString::to_string)
}

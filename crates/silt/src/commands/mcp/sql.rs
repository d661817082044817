//! Runs an agent's SQL, within a limit on its time and on the size of its answer.

use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use serde::Serialize;
use silt_base::{Error, Result};
use silt_forwarder::{Forwarder, Options};
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage};

/// What one reply may take of a model's context.
pub const REPLY_BYTES_MAX: usize = 100_000;
const ROWS_MAX: usize = 1000;
const STATEMENTS_MAX: usize = 1000;
const USUAL_TIMEOUT_SECONDS: u32 = 60;
const CANCEL_TIMEOUT: Duration = Duration::from_secs(5);
/// The two times differ only in a transaction that an earlier message began.
const IS_IN_TRANSACTION: &str =
    "select where pg_catalog.now() operator(pg_catalog.<>) pg_catalog.statement_timestamp()";

pub struct Session {
    client: Client,
    /// It checks the gateway, and gets past one that is dead.
    _forwarder: Forwarder,
}

#[derive(Default, Serialize)]
pub struct Answer {
    results: Vec<StatementResult>,
    /// Whether rows or statements were left out.
    truncated: bool,
    #[serde(skip)]
    rows: usize,
    #[serde(skip)]
    bytes: usize,
}

#[derive(Default, Serialize)]
struct StatementResult {
    columns: Vec<String>,
    rows: Vec<Vec<Option<String>>>,
    /// The rows that it returned or changed.
    row_count: u64,
}

impl Session {
    pub async fn connect(url: &str, database: Option<&str>) -> Result<Self> {
        let forwarder = Forwarder::start(url, Options::default()).await?;
        let mut config: Config = forwarder.url().parse().map_err(describe)?;
        database.map(|name| config.dbname(name));
        let (client, connection) = config.connect(NoTls).await.map_err(describe)?;
        tokio::spawn(connection);
        Ok(Self { client, _forwarder: forwarder })
    }

    /// Cancels the SQL in Postgres too, if it takes too long or the caller gives up.
    pub async fn run(
        self,
        sql: &str,
        timeout_seconds: Option<u32>,
        abandoned: impl Future<Output = ()>,
    ) -> Result<Answer> {
        let seconds = timeout_seconds.unwrap_or(USUAL_TIMEOUT_SECONDS);
        let mut answer = pin!(self.answer(sql));
        tokio::select! {
            answer = &mut answer => return answer,
            () = sleep(Duration::from_secs(seconds.into())) => {}
            () = abandoned => {}
        }
        // The forwarder must live until the cancel has arrived, which only the statement's end shows.
        let cancel = self.client.cancel_token();
        let ended =
            timeout(CANCEL_TIMEOUT, async { tokio::join!(cancel.cancel_query(NoTls), answer) });
        if let Ok((_, Ok(answer))) = ended.await {
            return Ok(answer);
        }
        Err(Error::unavailable(format_args!(
            "cancelled, with a limit of {seconds} s; check whether it had committed before repeating it"
        )))
    }

    async fn answer(&self, sql: &str) -> Result<Answer> {
        let mut messages = pin!(self.client.simple_query_raw(sql).await.map_err(describe)?);
        let (mut answer, mut current) = (Answer::default(), StatementResult::default());
        while let Some(message) = messages.try_next().await.map_err(describe)? {
            answer.add(&mut current, message);
        }
        // The SQL has succeeded by now, so a failure of this question must not say otherwise.
        let open = self.client.simple_query(IS_IN_TRANSACTION).await.unwrap_or_default();
        if open.iter().any(|message| matches!(message, SimpleQueryMessage::Row(_))) {
            return Err(Error::invalid("the SQL left a transaction open, which is rolled back"));
        }
        Ok(answer)
    }
}

impl Answer {
    fn add(&mut self, current: &mut StatementResult, message: SimpleQueryMessage) {
        match message {
            SimpleQueryMessage::RowDescription(columns) => {
                let names = Vec::from_iter(columns.iter().map(|it| it.name().to_owned()));
                if self.has_room_for(names.iter().map(String::as_str)) {
                    current.columns = names;
                }
            }
            SimpleQueryMessage::Row(row) => {
                let values = (0..row.len()).map(|column| row.try_get(column).unwrap_or_default());
                self.rows += 1;
                if self.has_room_for(values.clone().map(Option::unwrap_or_default)) {
                    current.rows.push(values.map(|value| value.map(String::from)).collect());
                }
            }
            SimpleQueryMessage::CommandComplete(row_count) => {
                let done = StatementResult { row_count, ..std::mem::take(current) };
                match self.results.len() {
                    ..STATEMENTS_MAX => self.results.push(done),
                    _ => self.truncated = true,
                }
            }
            _ => {}
        }
    }

    /// Once something is left out, so is all that follows: the rows shown are always the first.
    fn has_room_for<'a>(&mut self, values: impl Iterator<Item = &'a str>) -> bool {
        self.bytes += values.map(|value| value.len() + r#""","#.len()).sum::<usize>();
        self.truncated |= self.bytes > REPLY_BYTES_MAX || self.rows > ROWS_MAX;
        !self.truncated
    }
}

/// Postgres's own message, with its SQLSTATE, detail and hint.
fn describe(error: tokio_postgres::Error) -> Error {
    let text = match (error.as_db_error(), std::error::Error::source(&error)) {
        (Some(found), _) => format!("SQLSTATE {}: {found}", found.code().code()),
        (None, Some(cause)) => format!("{error}: {cause}"),
        (None, None) => error.to_string(),
    };
    Error::invalid(&text[..text.floor_char_boundary(REPLY_BYTES_MAX)])
}

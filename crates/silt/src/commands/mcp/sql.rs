//! Runs an agent's SQL, within a limit on its time and on the size of its answer.

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;
use serde::Serialize;
use silt_api::PostgresUrl;
use silt_base::{Context, Error, Result};
use tokio::time::{sleep, timeout};
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;

/// What one reply may take of a model's context.
pub const REPLY_BYTES_MAX: usize = 100_000;
const ROWS_MAX: usize = 1000;
const STATEMENTS_MAX: usize = 1000;
const USUAL_TIMEOUT_SECONDS: u32 = 60;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const CANCEL_TIMEOUT: Duration = Duration::from_secs(5);
/// The two times differ only in a transaction that an earlier message began.
const IS_IN_TRANSACTION: &str =
    "select where pg_catalog.now() operator(pg_catalog.<>) pg_catalog.statement_timestamp()";

pub struct Session {
    client: Client,
    tls: MakeRustlsConnect,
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
    /// With TLS, the gateway is verified against `ca_file`, or else the system's authorities.
    pub async fn connect(
        url: &str,
        database: Option<&str>,
        ca_file: Option<&Path>,
    ) -> Result<Self> {
        let url = PostgresUrl::parse(url)?;
        let attempts = Vec::from_iter(url.attempts().map(|(_, url)| url));
        let mut failure = Error::unavailable("no gateway answered in time");
        for url in &attempts {
            let mut config: Config = url.parse().map_err(describe)?;
            database.map(|name| config.dbname(name));
            let tls = connector(ca_file, config.get_ssl_mode() == SslMode::Require)?;
            match timeout(CONNECT_TIMEOUT / attempts.len() as u32, config.connect(tls.clone()))
                .await
            {
                Ok(Ok((client, connection))) => {
                    tokio::spawn(connection);
                    return Ok(Self { client, tls });
                }
                // Every gateway would refuse the same login.
                Ok(Err(error)) if error.code().is_some() => return Err(describe(error)),
                Ok(Err(error)) => failure = describe(error),
                Err(_) => {}
            }
        }
        Err(failure)
    }

    /// Cancels the SQL in Postgres too, if it takes too long or the caller gives up.
    pub async fn run(
        self,
        sql: &str,
        timeout_seconds: Option<u32>,
        abandoned: impl Future<Output = ()>,
    ) -> Result<Answer> {
        let seconds = timeout_seconds.unwrap_or(USUAL_TIMEOUT_SECONDS);
        tokio::select! {
            answer = self.answer(sql) => return answer,
            () = sleep(Duration::from_secs(seconds.into())) => {}
            () = abandoned => {}
        }
        let _ = timeout(CANCEL_TIMEOUT, self.client.cancel_token().cancel_query(self.tls)).await;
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

fn connector(ca_file: Option<&Path>, needs_tls: bool) -> Result<MakeRustlsConnect> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions().map_err(Error::internal)?;
    let mut roots = RootCertStore::empty();
    if let Some(path) = ca_file {
        let certificates = CertificateDer::pem_file_iter(path).map_err(Error::invalid);
        roots.add_parsable_certificates(certificates.context(path.display())?.flatten());
    }
    let builder = match ca_file {
        None if needs_tls => builder.with_platform_verifier().map_err(Error::internal)?,
        _ => builder.with_root_certificates(roots),
    };
    Ok(MakeRustlsConnect::new(builder.with_no_client_auth()))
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

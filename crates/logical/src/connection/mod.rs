//! Sessions with the source and with the branch that is loaded.

mod libpq;
mod settings;
mod tls;

use std::process::{Output, Stdio};
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use serde::de::DeserializeOwned;
use silt_base::{Context, Error, Result};
use silt_postgres::Binaries;
use tokio::process::Command;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, SimpleQueryMessage};
use tokio_util::task::AbortOnDropHandle;

use self::settings::Settings;
use crate::printable;

/// Makes both sides spell values alike and in full, whatever is set for their roles and databases.
/// With `row_security` off, a query that a policy would thin fails instead.
const SPELLING: [&str; 13] = [
    "search_path = ''",
    "datestyle = iso",
    "intervalstyle = postgres",
    "extra_float_digits = 3",
    "bytea_output = hex",
    "lc_monetary = 'C'",
    "xmloption = content",
    "array_nulls = on",
    "standard_conforming_strings = on",
    "quote_all_identifiers = off",
    "row_security = off",
    "client_min_messages = error",
    "jit = off",
];
/// Each with the major version of Postgres that brought it.
const NO_TIMEOUTS: [(&str, u32); 4] = [
    ("statement_timeout = 0", 0),
    ("idle_in_transaction_session_timeout = 0", 0),
    ("idle_session_timeout = 0", 14),
    ("transaction_timeout = 0", 17),
];

/// How to reach one database.
#[derive(Clone)]
pub struct Server(Settings);

impl FromStr for Server {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let unknown = || Error::invalid("that is no URL like postgresql://user@host/database");
        settings::parse(text).map(Self).ok_or_else(unknown)
    }
}

impl Server {
    /// A user's own server, for which libpq's files and variables give what `text` does not. Of
    /// several, it is the one that `psql` chooses.
    pub async fn of_user(text: &str, database: Option<&str>) -> Result<Self> {
        let mut server: Self = text.parse()?;
        server.0.extend(database.map(|name| ("dbname".into(), name.into())));
        libpq::complete(&mut server.0)?;
        if libpq::leave_a_choice(&server.0) {
            let output = server.psql(&[r"\echo :HOST", r"\echo :PORT", r"\echo :USER"]).await?;
            let [printed, complaint] =
                [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
            match Vec::from_iter(printed.lines()).try_into() {
                Ok(reached) => libpq::pin(&mut server.0, reached),
                Err(_) => {
                    return Err(Error::unavailable(format_args!(
                        "connecting to the source: {}",
                        complaint.trim()
                    )));
                }
            }
        }
        if !server.0.contains_key("password") {
            server.0.extend(libpq::filed_password(&server.0).map(|it| ("password".into(), it)));
        }
        Ok(server)
    }

    pub(crate) fn with(&self, key: &str, value: &str) -> Self {
        let mut changed = self.clone();
        changed.0.insert(key.into(), value.into());
        changed
    }

    /// Whether its files can be copied, which takes a replication connection.
    pub async fn allows_base_backup(&self) -> Result<bool> {
        Ok(self.with("replication", "true").psql(&["IDENTIFY_SYSTEM"]).await?.status.success())
    }

    async fn psql(&self, commands: &[&str]) -> Result<Output> {
        // The password is kept out of the list of processes.
        let public = settings::write(self.0.iter().filter(|(key, _)| *key != "password"));
        let newest = Binaries::installed()?.into_iter().max_by_key(Binaries::version);
        let mut psql = Command::new(newest.expect("there is at least one").path("psql"));
        psql.args(["--no-password", "--no-psqlrc", "--dbname", &public]).stdin(Stdio::null());
        psql.envs(self.0.get("password").map(|it| ("PGPASSWORD", it))).kill_on_drop(true);
        psql.args(commands.iter().flat_map(|it| ["--command", it])).output().await.context("psql")
    }

    /// Logs in, sends nothing, and returns when the server hangs up.
    pub async fn stay_logged_in(&self) -> Result<()> {
        let mut session = self.log_in().await?;
        (&mut session._connection).await.map_err(Error::internal)
    }

    /// A session in which `setup` has run. What it sets lasts, so this is only for Silt's own
    /// branches. For the source, see [`crate::reader::Reader`].
    pub(crate) async fn connect(&self, setup: &str) -> Result<Session> {
        let session = self.log_in().await?;
        let settings = String::from_iter(session.settings().map(|it| format!("SET {it}; ")));
        session.run(&(settings + setup)).await?;
        Ok(session)
    }

    /// A session in which nothing has run.
    pub(crate) async fn log_in(&self) -> Result<Session> {
        let mut config = libpq::config(&self.0)?;
        config.ssl_mode(match self.0.get("sslmode").map(String::as_str) {
            Some("disable") => SslMode::Disable,
            None | Some("allow" | "prefer") => SslMode::Prefer,
            Some("require" | "verify-ca" | "verify-full") => SslMode::Require,
            Some(other) => return Err(Error::invalid(format_args!("{other:?} is no sslmode"))),
        });
        config.application_name("silt tenant import");
        let (client, mut connection) =
            config.connect(tls::connector(&self.0)?).await.map_err(failure)?;
        let [version, encoding, is_superuser] =
            ["server_version", "server_encoding", "is_superuser"]
                .map(|name| connection.parameter(name).unwrap_or_default().to_owned());
        let ending = Arc::new(OnceLock::new());
        let noted = ending.clone();
        // The client hears of the end only when the connection is dropped, which is after this.
        let connection = tokio::spawn(async move {
            if let Err(error) = (&mut connection).await {
                noted.get_or_init(|| failure(error));
            }
        });
        let user = config.get_user().unwrap_or("the source's role").to_owned();
        let _connection = AbortOnDropHandle::new(connection);
        Ok(Session { client, version, encoding, is_superuser, user, ending, _connection })
    }
}

pub struct Session {
    pub client: Client,
    /// Such as `17.2 (Debian 17.2-1)`.
    pub version: String,
    /// `on` or `off`.
    pub is_superuser: String,
    encoding: String,
    user: String,
    /// Why the connection ended.
    ending: Arc<OnceLock<Error>>,
    _connection: AbortOnDropHandle<()>,
}

impl Session {
    /// What must be set before it reads or writes a value, each as `name = value`.
    pub fn settings(&self) -> impl Iterator<Item = &'static str> {
        let major = self.version.split(|it: char| !it.is_ascii_digit()).next();
        let major: u32 = major.and_then(|it| it.parse().ok()).unwrap_or_default();
        let no_timeouts = NO_TIMEOUTS.into_iter().filter(move |(_, since)| major >= *since);
        let raw_bytes = (self.encoding == "SQL_ASCII").then_some("client_encoding = 'SQL_ASCII'");
        no_timeouts.map(|(setting, _)| setting).chain(SPELLING).chain(raw_bytes)
    }

    pub async fn run(&self, sql: &str) -> Result<()> {
        self.client.batch_execute(sql).await.map_err(|it| self.failure(it))
    }

    /// Of a closed connection, `error` says neither whose it was nor what the server gave as the reason.
    pub fn failure(&self, error: tokio_postgres::Error) -> Error {
        if !error.is_closed() {
            return failure(error);
        }
        let why = self.ending.get().cloned().unwrap_or_else(|| failure(error));
        Error::unavailable(format_args!("the session of {} ended: {why}", self.user))
    }

    /// The rows of one query, by the names of its columns.
    pub async fn rows<T: DeserializeOwned>(&self, query: &str) -> Result<Vec<T>> {
        let query = format!("SELECT pg_catalog.to_json(answer) FROM (\n{query}\n) answer");
        let messages = self.client.simple_query(&query).await.map_err(|it| self.failure(it))?;
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(row.try_get(0).map_err(failure)),
            _ => None,
        });
        rows.map(|json| serde_json::from_str(json?.unwrap_or_default()).map_err(Error::invalid))
            .collect()
    }

    pub async fn row<T: DeserializeOwned>(&self, query: &str) -> Result<T> {
        self.rows(query).await?.pop().ok_or_else(|| Error::invalid("the server gave no answer"))
    }
}

/// Leaves out an error's detail and context, which quote rows.
fn failure(error: tokio_postgres::Error) -> Error {
    match (error.as_db_error(), std::error::Error::source(&error)) {
        (Some(refusal), _) => Error::invalid(printable(refusal.message())),
        (None, Some(cause)) => Error::unavailable(format_args!("{error}: {cause}")),
        (None, None) => Error::unavailable(error),
    }
}

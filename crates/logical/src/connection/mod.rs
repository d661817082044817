//! Sessions with the source and with the branch that is loaded.

mod settings;
mod tls;

use std::process::Stdio;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use serde::de::DeserializeOwned;
use silt_base::{Context, Error, Result};
use silt_postgres::Binaries;
use tokio::process::Command;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config, SimpleQueryMessage};
use tokio_util::task::AbortOnDropHandle;

use self::settings::Settings;
use crate::printable;

/// The variables that stand in for settings, as in libpq.
const VARIABLES: [(&str, &str); 10] = [
    ("host", "PGHOST"),
    ("port", "PGPORT"),
    ("user", "PGUSER"),
    ("password", "PGPASSWORD"),
    ("dbname", "PGDATABASE"),
    ("sslmode", "PGSSLMODE"),
    ("sslrootcert", "PGSSLROOTCERT"),
    ("sslcert", "PGSSLCERT"),
    ("sslkey", "PGSSLKEY"),
    ("channel_binding", "PGCHANNELBINDING"),
];

/// Makes both sides spell values alike and in full, whatever is set for their roles and databases.
/// With `row_security` off, a query that a policy would thin fails instead.
const SESSION: &str = "SET search_path = ''; SET datestyle = iso; SET intervalstyle = postgres;
    SET extra_float_digits = 3; SET bytea_output = hex; SET lc_monetary = 'C';
    SET xmloption = content; SET array_nulls = on; SET standard_conforming_strings = on;
    SET row_security = off; SET client_min_messages = error; SET jit = off;
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout',
        'transaction_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout');
    SELECT set_config('client_encoding', 'SQL_ASCII', false)
    WHERE current_setting('server_encoding') = 'SQL_ASCII'";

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
    /// A user's own server, for which libpq's variables give what `text` does not.
    pub fn of_user(text: &str, database: Option<&str>) -> Result<Self> {
        let Self(mut settings) = text.parse()?;
        settings.extend(database.map(|name| ("dbname".into(), name.into())));
        for (key, variable) in VARIABLES {
            if let Some(value) = std::env::var(variable).ok().filter(|it| !it.is_empty()) {
                settings.entry(key.into()).or_insert(value);
            }
        }
        // Anybody can get a certificate from one of the system's authorities.
        if settings.get("sslrootcert").is_some_and(|it| it == "system") {
            settings.insert("sslmode".into(), "verify-full".into());
        }
        Ok(Self(settings))
    }

    pub(crate) fn with(&self, key: &str, value: &str) -> Self {
        let mut changed = self.clone();
        changed.0.insert(key.into(), value.into());
        changed
    }

    /// Whether its files can be copied, which takes a replication connection.
    pub async fn allows_base_backup(&self) -> Result<bool> {
        let mut psql = self.with("replication", "true").program(&Binaries::installed()?[0], "psql");
        let asked = psql.args(["--no-psqlrc", "--command", "IDENTIFY_SYSTEM"]).output().await;
        Ok(asked.context("psql")?.status.success())
    }

    /// One of Postgres's clients, with the password kept out of the list of processes.
    pub(crate) fn program(&self, binaries: &Binaries, name: &str) -> Command {
        let public = settings::write(self.0.iter().filter(|(key, _)| *key != "password"));
        let mut command = Command::new(binaries.path(name));
        command.args(["--no-password", "--dbname", &public]).stdin(Stdio::null());
        command.envs(self.0.get("password").map(|it| ("PGPASSWORD", it))).kill_on_drop(true);
        command
    }

    /// A session in which `setup` has run.
    pub(crate) async fn connect(&self, setup: &str) -> Result<Session> {
        let plain = self.0.iter().filter(|(key, _)| !tls::SETTINGS.contains(&key.as_str()));
        let mut config: Config = settings::write(plain).parse().map_err(failure)?;
        config.ssl_mode(match self.0.get("sslmode").map(String::as_str) {
            Some("disable") => SslMode::Disable,
            None | Some("allow" | "prefer") => SslMode::Prefer,
            Some("require" | "verify-ca" | "verify-full") => SslMode::Require,
            Some(other) => return Err(Error::invalid(format_args!("{other:?} is no sslmode"))),
        });
        config.application_name("silt tenant import");
        let (client, mut connection) =
            config.connect(tls::connector(&self.0)?).await.map_err(failure)?;
        let ending = Arc::new(OnceLock::new());
        let noted = ending.clone();
        // The client hears of the end only when the connection is dropped, which is after this.
        let connection = tokio::spawn(async move {
            if let Err(error) = (&mut connection).await {
                noted.get_or_init(|| failure(error));
            }
        });
        let user = config.get_user().unwrap_or("the source's role").to_owned();
        let session =
            Session { client, user, ending, _connection: AbortOnDropHandle::new(connection) };
        session.run(&format!("{SESSION}; {setup}")).await?;
        Ok(session)
    }
}

pub struct Session {
    pub client: Client,
    user: String,
    /// Why the connection ended.
    ending: Arc<OnceLock<Error>>,
    _connection: AbortOnDropHandle<()>,
}

impl Session {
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

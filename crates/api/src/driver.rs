//! A branch's URL in the syntax of each driver.
//!
//! The default URL is libpq's, and proves the gateway by channel binding, so it needs no file. A
//! driver that cannot do that must check the certificate, and be told of its authority.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::os::unix::ffi::OsStringExt;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};
use utoipa::{IntoParams, ToSchema};

const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'_').remove(b'-').remove(b'.').remove(b'/').remove(b',');
/// asyncpg reads a file of authorities or none, so it is pointed at the system's.
const SYSTEM_AUTHORITIES: &str = "/etc/ssl/certs/ca-certificates.crt";
/// Without this, the JDBC driver looks only in `~/.postgresql`.
const JAVA_AUTHORITIES: &str = "sslfactory=org.postgresql.ssl.DefaultJavaSSLFactory";

/// Who will read a URL.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum,
)]
#[serde(rename_all = "kebab-case")]
pub enum Driver {
    /// psql, psycopg, Ruby's pg, PHP, rust-postgres
    #[default]
    Libpq,
    /// Names one gateway
    NodePostgres,
    /// Also for other drivers that read libpq's URLs but have no channel binding
    Asyncpg,
    /// With its default driver
    Sqlalchemy,
    /// With psycopg 3
    SqlalchemyPsycopg,
    /// With asyncpg
    SqlalchemyAsyncpg,
    /// PostgreSQL's own driver for Java
    Jdbc,
    /// Names one gateway, for libpq behind a parser of URLs that takes no more
    Rails,
}

/// The form in which to return a URL.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DriverQuery {
    /// `libpq` unless given.
    #[serde(default)]
    #[param(inline)]
    pub driver: Driver,
    /// With TLS, the path of the gateways' authority where the driver runs. Unless given, a driver
    /// that checks certificates trusts its system's authorities.
    pub authority_file: Option<String>,
}

/// `postgresql://user:password@host:port,host:port/database?settings`, still percent-encoded. URL
/// libraries do not accept its list of gateways.
#[derive(Clone, Copy)]
pub struct PostgresUrl<'a> {
    user: &'a str,
    password: &'a str,
    gateways: &'a str,
    database: &'a str,
    settings: &'a str,
}

impl<'a> PostgresUrl<'a> {
    /// Takes a URL in the default form apart.
    pub fn parse(url: &'a str) -> Result<Self> {
        let parts = || {
            let (credentials, place) = url.strip_prefix("postgresql://")?.split_once('@')?;
            let ((user, password), (gateways, rest)) =
                (credentials.split_once(':')?, place.split_once('/')?);
            let (database, settings) = rest.split_once('?').unwrap_or((rest, ""));
            Some(Self { user, password, gateways, database, settings })
        };
        parts().ok_or_else(|| Error::internal("the controller gave a URL of an unknown form"))
    }

    pub fn uses_tls(&self) -> bool {
        self.setting("sslmode").is_some()
    }

    /// As a gateway takes it: `role.tenant.branch`.
    pub fn user(&self) -> &'a str {
        self.user
    }

    /// It has no character that needs an escape.
    pub fn password(&self) -> &'a str {
        self.password
    }

    /// The database's name, which need not be UTF-8.
    pub fn database(&self) -> Vec<u8> {
        percent_decode_str(self.database).collect()
    }

    /// Each gateway's host and port, once, in the order in which to try them.
    pub fn gateways(&self) -> Result<Vec<(String, u16)>> {
        let ((hosts, ports), mut list) = (self.hosts_and_ports(), Vec::new());
        for (host, port) in hosts.split(',').zip(ports.split(',')) {
            let no_port = |_| Error::invalid(format_args!("the gateway {host} has no port {port}"));
            let gateway = (host.to_owned(), port.parse().map_err(no_port)?);
            if !list.contains(&gateway) {
                list.push(gateway);
            }
        }
        Ok(list)
    }

    /// The URL of the same database at a forwarder. Only one beyond loopback demands TLS.
    pub fn through(&self, forwarder: SocketAddr, user: &str, password: &str) -> String {
        let demands = ["sslmode", "channel_binding"].into_iter();
        let demands = demands.filter(|_| !forwarder.ip().is_loopback());
        let settings = demands.filter_map(|name| Some(format!("{name}={}", self.setting(name)?)));
        PostgresUrl { user, password, gateways: &forwarder.to_string(), ..*self }
            .write("postgresql", settings)
    }

    /// The URL of another of the branch's databases, whose name is percent-encoded.
    pub fn with_database(&self, database: &str) -> String {
        PostgresUrl { database, ..*self }.write("postgresql", [self.settings.to_owned()])
    }

    /// The URL as `driver` takes it. `authority_file` is as in [`DriverQuery`].
    pub fn for_driver(&self, driver: Driver, authority_file: Option<&str>) -> String {
        PostgresUrl { database: &self.database_for(driver), ..*self }
            .in_syntax_of(driver, authority_file)
    }

    /// The database's name, without the escapes that `driver` would take for a part of it.
    fn database_for(&self, driver: Driver) -> String {
        let is_plain: fn(char) -> bool = match driver {
            // It uses JavaScript's `decodeURI`.
            Driver::NodePostgres => |letter| ";/:@&=+$,".contains(letter),
            // Before 2.1 it decodes nothing.
            Driver::Sqlalchemy | Driver::SqlalchemyPsycopg | Driver::SqlalchemyAsyncpg => {
                |letter| !letter.is_control() && !"%?".contains(letter)
            }
            _ => return self.database.to_owned(),
        };
        let Ok(name) = percent_decode_str(self.database).decode_utf8() else {
            return self.database.to_owned();
        };
        let spell = |it: char| if is_plain(it) { it.to_string() } else { escape(&it.to_string()) };
        name.chars().map(spell).collect()
    }

    fn in_syntax_of(&self, driver: Driver, authority_file: Option<&str>) -> String {
        let Self { user, password, gateways, database, settings } = *self;
        let authority = |path| format!("sslrootcert={}", escape(path));
        let verification = |trust: Option<String>| {
            ["sslmode=verify-full".to_owned()].into_iter().chain(trust).filter(|_| self.uses_tls())
        };
        let for_asyncpg =
            verification(Some(authority(authority_file.unwrap_or(SYSTEM_AUTHORITIES))));
        // SQLAlchemy reads one host before the slash, and hands the settings to its driver.
        let with_gateways_as_settings = |scheme| {
            let (hosts, ports) = self.hosts_and_ports();
            let place = format!("host={}&port={ports}", escape(&hosts));
            Self { gateways: "", ..*self }.write(scheme, [place, settings.to_owned()])
        };
        match driver {
            Driver::Libpq | Driver::Rails => self.seen_by(driver).with_database(database),
            Driver::NodePostgres => self
                .seen_by(driver)
                .write("postgresql", verification(authority_file.map(authority))),
            Driver::Asyncpg => self.write("postgresql", for_asyncpg),
            Driver::Sqlalchemy => with_gateways_as_settings("postgresql"),
            Driver::SqlalchemyPsycopg => with_gateways_as_settings("postgresql+psycopg"),
            // asyncpg has no argument for the authority but its own URL. The password stays outside
            // that, where SQLAlchemy knows to hide it from logs.
            Driver::SqlalchemyAsyncpg => {
                let inner = format!("postgresql://{gateways}{}", query(for_asyncpg));
                Self { gateways: "", ..*self }
                    .write("postgresql+asyncpg", [format!("dsn={}", escape(&inner))])
            }
            Driver::Jdbc => {
                let trust = authority_file.map_or(JAVA_AUTHORITIES.to_owned(), authority);
                let timeout = self.setting("connect_timeout");
                let settings = [format!("user={user}&password={password}")]
                    .into_iter()
                    .chain(verification(Some(trust)))
                    .chain(timeout.map(|seconds| format!("connectTimeout={seconds}")));
                format!("jdbc:postgresql://{gateways}/{database}{}", query(settings))
            }
        }
    }

    /// The variables that lead libpq, and `driver` if it reads them, to the same place.
    pub fn variables(&self, driver: Driver) -> Vec<(&'static str, OsString)> {
        let seen = self.seen_by(driver);
        let (hosts, ports) = seen.hosts_and_ports();
        // A database's name need not be UTF-8.
        let decoded = |text| OsString::from_vec(percent_decode_str(text).collect());
        let place = [
            ("PGHOST", hosts.into()),
            ("PGPORT", ports.into()),
            ("PGUSER", decoded(self.user)),
            ("PGPASSWORD", decoded(self.password)),
            ("PGDATABASE", decoded(self.database)),
        ];
        let settings = [
            ("PGSSLMODE", "sslmode"),
            ("PGCHANNELBINDING", "channel_binding"),
            ("PGCONNECT_TIMEOUT", "connect_timeout"),
        ]
        .map(|(variable, name)| Some((variable, seen.setting(name)?.into())));
        place.into_iter().chain(settings.into_iter().flatten()).collect()
    }

    /// If `driver` takes only one of several gateways, libpq's URL of that one, with a `suffix` to
    /// the user's name.
    pub fn to_only_gateway_of(&self, driver: Driver, suffix: &str) -> Option<String> {
        let seen = PostgresUrl { user: &format!("{}{suffix}", self.user), ..self.seen_by(driver) };
        (seen.gateways != self.gateways).then(|| seen.with_database(self.database))
    }

    /// With only as many gateways as `driver` can take.
    fn seen_by(&self, driver: Driver) -> Self {
        match (driver, self.gateways.split_once(',')) {
            (Driver::NodePostgres | Driver::Rails, Some((first, _))) => {
                // The timeout, which comes last, is for moving on. Here it would only cut a wake short.
                let settings = self.settings.split("connect_timeout=").next().unwrap_or_default();
                Self { gateways: first, settings: settings.trim_end_matches('&'), ..*self }
            }
            _ => *self,
        }
    }

    /// Two lists, each separated by commas.
    fn hosts_and_ports(&self) -> (String, String) {
        let split = |gateway: &'a str| match gateway.rsplit_once(':') {
            Some((host, port)) if !port.ends_with(']') => (host.trim_matches(['[', ']']), port),
            _ => (gateway.trim_matches(['[', ']']), "5432"),
        };
        let (hosts, ports): (Vec<_>, Vec<_>) = self.gateways.split(',').map(split).unzip();
        (hosts.join(","), ports.join(","))
    }

    fn setting(&self, name: &str) -> Option<&'a str> {
        self.settings.split('&').find_map(|setting| setting.strip_prefix(name)?.strip_prefix('='))
    }

    fn write(&self, scheme: &str, settings: impl IntoIterator<Item = String>) -> String {
        let Self { user, password, gateways, database, .. } = self;
        format!("{scheme}://{user}:{password}@{gateways}/{database}{}", query(settings))
    }
}

fn query(settings: impl IntoIterator<Item = String>) -> String {
    let settings = Vec::from_iter(settings.into_iter().filter(|setting| !setting.is_empty()));
    if settings.is_empty() { String::new() } else { format!("?{}", settings.join("&")) }
}

fn escape(text: &str) -> String {
    utf8_percent_encode(text, ESCAPED).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_database_has_only_the_escapes_that_its_driver_undoes() {
        let url = PostgresUrl::parse("postgresql://u:p@a:1/a%2Eb%24%20%C3%A9%3F%0A").unwrap();
        for (driver, name) in [
            (Driver::Libpq, "/a%2Eb%24%20%C3%A9%3F%0A"),
            (Driver::NodePostgres, "/a.b$%20%C3%A9%3F%0A"),
            (Driver::Sqlalchemy, "/a.b$ é%3F%0A?"),
        ] {
            assert!(url.for_driver(driver, None).contains(name), "{driver:?}");
        }
    }

    #[test]
    fn a_url_with_one_gateway_has_no_timeout() {
        let url = "postgresql://u:p@a:1,b:1,a:1/db?sslmode=require&connect_timeout=2";
        let url = PostgresUrl::parse(url).unwrap();
        assert_eq!(url.for_driver(Driver::Rails, None), "postgresql://u:p@a:1/db?sslmode=require");
        let has_timeout = |it| url.variables(it).iter().any(|it| it.0 == "PGCONNECT_TIMEOUT");
        let drivers = [Driver::Libpq, Driver::Rails, Driver::NodePostgres];
        assert_eq!(drivers.map(has_timeout), [true, false, false]);
    }
}

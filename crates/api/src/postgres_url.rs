//! Writes and reads a branch's Postgres URL, which may name several gateways.
//!
//! Many drivers, such as `pg` for Node.js, reject libpq's list of hosts. So only the first gateway
//! stands where a host is expected, and the list follows a `#`. URL libraries ignore all that comes
//! after it, whereas libpq takes the `#` for the value of a setting and reads on:
//!
//! ```text
//! postgresql://user:password@a:5432/app?application_name=#&host=a,b,a,b,a,b&connect_timeout=2
//! ```

use std::fmt;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use silt_base::{Error, Result};

const DEFAULT_PORT: &str = "5432";
/// Every driver knows this setting, and none minds its value.
const LIST_FOLLOWS: &str = "application_name=#";
/// How often libpq goes through the gateways. Its timeout also bounds the wait for a wake, which
/// may take longer than one round; each later attempt joins the same wake.
const ROUNDS: usize = 3;

/// The parts of a URL, still percent-encoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PostgresUrl {
    pub user: String,
    pub password: String,
    /// Each as `host:port`, the best first. Never empty.
    pub gateways: Vec<String>,
    pub database: String,
    /// Each as `name=value`, apart from those that choose a gateway.
    pub settings: Vec<String>,
}

impl PostgresUrl {
    /// How long libpq waits for one of several gateways to finish a login. It allows no less.
    /// Without it, libpq waits for minutes for a machine that has lost power, and for ever for a
    /// gateway that is frozen.
    pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

    /// Also reads a list of hosts in libpq's usual place.
    pub fn parse(url: &str) -> Result<Self> {
        let parts = || {
            let (credentials, place) = url.strip_prefix("postgresql://")?.split_once('@')?;
            let ((user, password), (hosts, rest)) =
                (credentials.split_once(':')?, place.split_once('/')?);
            let (database, query) = rest.split_once('?').unwrap_or((rest, ""));
            let (query, list) = query.split_once(LIST_FOLLOWS).unwrap_or((query, ""));
            let mut gateways = Vec::from_iter(hosts.split(',').map(str::to_owned));
            for gateway in listed(list) {
                if gateways.iter().all(|known| split(known) != split(&gateway)) {
                    gateways.push(gateway);
                }
            }
            let settings = query.split_terminator('&').map(str::to_owned).collect();
            let [user, password, database] = [user, password, database].map(str::to_owned);
            Some(Self { user, password, gateways, database, settings })
        };
        parts().ok_or_else(|| Error::invalid("this is not a URL that Silt gives"))
    }

    /// The gateways that libpq tries, in order, each with a URL that names it alone.
    pub fn attempts(&self) -> impl Iterator<Item = (&str, String)> {
        self.rounds().map(|gateway| {
            (gateway, Self { gateways: vec![gateway.to_owned()], ..self.clone() }.to_string())
        })
    }

    /// The variables that lead libpq to the same place.
    pub fn variables(&self) -> Vec<(&'static str, String)> {
        let (hosts, ports): (Vec<_>, Vec<_>) = self.rounds().map(split).unzip();
        let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let mut variables = vec![
            ("PGHOST", hosts.join(",")),
            ("PGPORT", ports.join(",")),
            ("PGUSER", decoded(&self.user)),
            ("PGPASSWORD", decoded(&self.password)),
            ("PGDATABASE", decoded(&self.database)),
        ];
        let mode = self.settings.iter().find_map(|setting| setting.strip_prefix("sslmode="));
        variables.extend(mode.map(|mode| ("PGSSLMODE", mode.to_owned())));
        let authority = self.settings.iter().find_map(|it| it.strip_prefix("sslrootcert="));
        variables.extend(authority.map(|file| ("PGSSLROOTCERT", decoded(file))));
        if self.gateways.len() > 1 {
            variables.push(("PGCONNECT_TIMEOUT", Self::CONNECT_TIMEOUT.as_secs().to_string()));
        }
        variables
    }

    fn rounds(&self) -> impl Iterator<Item = &str> {
        let rounds = if self.gateways.len() > 1 { ROUNDS } else { 1 };
        std::iter::repeat_n(&self.gateways, rounds).flatten().map(String::as_str)
    }
}

impl fmt::Display for PostgresUrl {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { user, password, gateways, database, .. } = self;
        let mut settings = self.settings.clone();
        if gateways.len() > 1 {
            let (hosts, ports): (Vec<_>, Vec<_>) = self.rounds().map(split).unzip();
            settings.extend([LIST_FOLLOWS.to_owned(), format!("host={}", hosts.join(","))]);
            // SQLAlchemy needs any other port listed, and tokio-postgres cannot read such a list.
            if ports.iter().any(|&port| port != DEFAULT_PORT) {
                settings.push(format!("port={}", ports.join(",")));
            }
            settings.push(format!("connect_timeout={}", Self::CONNECT_TIMEOUT.as_secs()));
        }
        write!(out, "postgresql://{user}:{password}@{}/{database}", gateways[0])?;
        if settings.is_empty() { Ok(()) } else { write!(out, "?{}", settings.join("&")) }
    }
}

/// The host, without the brackets of an IPv6 address, and the port.
fn split(gateway: &str) -> (&str, &str) {
    let parts = gateway.rsplit_once(':').filter(|(_, port)| !port.ends_with(']'));
    let (host, port) = parts.unwrap_or((gateway, DEFAULT_PORT));
    (host.trim_matches(['[', ']']), port)
}

/// The gateways in the `host` and `port` settings of `list`.
fn listed(list: &str) -> Vec<String> {
    let values = |name| list.split('&').find_map(|setting| setting.strip_prefix(name));
    let ports = values("port=").unwrap_or(DEFAULT_PORT).split(',').cycle();
    let hosts = values("host=").unwrap_or_default().split_terminator(',');
    let join = |(host, port): (&str, &str)| match host.contains(':') {
        true => format!("[{host}]:{port}"),
        false => format!("{host}:{port}"),
    };
    hosts.zip(ports).map(join).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_library_sees_the_first_gateway_and_we_read_them_all_back() {
        for gateways in ["a:1", "a:1,b:1", "a:1,b:2", "[::1]:1,[::2]:1", "a,b:5432"] {
            for query in ["", "?sslmode=require"] {
                let url = PostgresUrl::parse(&format!("postgresql://u:p@{gateways}/app{query}"));
                let url = url.unwrap();
                assert_eq!(url.gateways.join(","), gateways);
                assert_eq!(PostgresUrl::parse(&url.to_string()).unwrap(), url);

                let seen = reqwest::Url::parse(&url.to_string()).unwrap();
                assert_eq!(seen.authority(), format!("u:p@{}", url.gateways[0]));
                assert!(seen.query_pairs().all(|(name, _)| name != "host" && name != "port"));
            }
        }
    }
}

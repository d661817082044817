//! Gives the settings of a user's connection the meaning that they have for `psql`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use silt_base::{Context, Error, Result};
use tokio_postgres::Config;

use super::settings::{self, Settings};
use super::{failure, tls};

/// The variables that stand in for settings.
const VARIABLES: [(&str, &str); 27] = [
    ("host", "PGHOST"),
    ("hostaddr", "PGHOSTADDR"),
    ("port", "PGPORT"),
    ("user", "PGUSER"),
    ("password", "PGPASSWORD"),
    ("passfile", "PGPASSFILE"),
    ("dbname", "PGDATABASE"),
    ("options", "PGOPTIONS"),
    ("connect_timeout", "PGCONNECT_TIMEOUT"),
    ("target_session_attrs", "PGTARGETSESSIONATTRS"),
    ("load_balance_hosts", "PGLOADBALANCEHOSTS"),
    ("sslmode", "PGSSLMODE"),
    ("sslnegotiation", "PGSSLNEGOTIATION"),
    ("sslrootcert", "PGSSLROOTCERT"),
    ("sslcert", "PGSSLCERT"),
    ("sslkey", "PGSSLKEY"),
    ("sslcertmode", "PGSSLCERTMODE"),
    ("sslsni", "PGSSLSNI"),
    ("sslcrl", "PGSSLCRL"),
    ("sslcrldir", "PGSSLCRLDIR"),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION"),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION"),
    ("requiressl", "PGREQUIRESSL"),
    ("channel_binding", "PGCHANNELBINDING"),
    ("gssencmode", "PGGSSENCMODE"),
    ("require_auth", "PGREQUIREAUTH"),
    ("requirepeer", "PGREQUIREPEER"),
];

/// These have done their work before a session begins, or change nothing about a copy.
#[rustfmt::skip]
const WITHOUT_EFFECT: [&str; 22] = [
    "service", "passfile", "target_session_attrs", "load_balance_hosts", "client_encoding",
    "fallback_application_name", "replication", "sslcompression", "sslpassword", "sslkeylogfile",
    "gssencmode", "gsslib", "gssdelegation", "krbsrvname", "min_protocol_version",
    "max_protocol_version", "oauth_issuer", "oauth_client_id", "oauth_client_secret", "oauth_scope",
    "scram_client_key", "scram_server_key",
];
/// Checks of the server that our sessions cannot make. To go on would give less safety than was asked for.
const UNCHECKED: [&str; 4] = ["sslcrl", "sslcrldir", "require_auth", "requirepeer"];

/// Adds what a service file and the environment give for the settings that are missing.
pub fn complete(settings: &mut Settings) -> Result<()> {
    if let Some(service) = settings.get("service").cloned().or_else(|| variable("PGSERVICE")) {
        for (key, value) in service_settings(&service)? {
            settings.entry(key).or_insert(value);
        }
    }
    for (key, name) in VARIABLES {
        if let Some(value) = variable(name) {
            settings.entry(key.into()).or_insert(value);
        }
    }
    settings.retain(|_, value| !value.is_empty());
    let [ssl, require_ssl] = ["ssl", "requiressl"].map(|key| settings.remove(key));
    if ssl.is_some_and(|it| it == "true") || require_ssl.is_some_and(|it| it == "1") {
        settings.entry("sslmode".into()).or_insert("require".into());
    }
    // Anybody can get a certificate from one of the system's authorities.
    if settings.get("sslrootcert").is_some_and(|it| it == "system") {
        settings.insert("sslmode".into(), "verify-full".into());
    }
    Ok(())
}

/// Whether libpq has a choice to make, or a default of its own to apply, before the server and the
/// role are known.
pub fn leave_a_choice(settings: &Settings) -> bool {
    let places = ["host", "hostaddr"].map(|key| settings.get(key));
    places == [None, None]
        || places.iter().flatten().any(|list| list.contains(','))
        || settings.get("target_session_attrs").is_some_and(|it| it != "any")
        || !settings.contains_key("user")
}

/// Leaves only the server that libpq has reached, so that all sessions can share a snapshot.
pub fn pin(settings: &mut Settings, [host, port, user]: [&str; 3]) {
    if let Some(addresses) = settings.get("hostaddr") {
        let hosts = settings.get("host").unwrap_or(addresses);
        let mut pairs = hosts.split(',').zip(addresses.split(','));
        let address = pairs.find(|(name, address)| *name == host || *address == host);
        let address = address.map(|(_, it)| it.to_owned()).filter(|it| !it.is_empty());
        settings.remove("hostaddr");
        settings.extend(address.map(|address| ("hostaddr".into(), address)));
    }
    let pinned = [("host", host), ("port", port), ("user", user), ("target_session_attrs", "any")];
    settings.extend(pinned.map(|(key, value)| (key.into(), value.into())));
}

/// The password that the password file has for these settings.
pub fn filed_password(settings: &Settings) -> Option<String> {
    let path = settings.get("passfile").map(PathBuf::from).or_else(|| in_home(".pgpass"))?;
    // libpq passes over a file that others can read.
    fs::metadata(&path).ok().filter(|it| it.permissions().mode() & 0o077 == 0)?;
    let get = |key| settings.get(key).map(String::as_str);
    let (host, user) = (get("host").or(get("hostaddr"))?, get("user")?);
    let rest = [get("port").unwrap_or("5432"), get("dbname").unwrap_or(user), user];
    let text = fs::read_to_string(path).ok()?;
    text.lines().map(fields).find_map(|fields| {
        let [first, a, b, c, password, ..] = &fields[..] else { return None };
        let is_host =
            ["*", host].contains(&&**first) || first == "localhost" && host.starts_with('/');
        let is_rest = [a, b, c].into_iter().zip(rest).all(|(it, ours)| it == "*" || it == ours);
        (is_host && is_rest).then(|| password.clone())
    })
}

/// All but what TLS needs.
pub fn config(settings: &Settings) -> Result<Config> {
    let mut plain = Settings::new();
    for (key, value) in settings {
        let key = match key.as_str() {
            key if UNCHECKED.contains(&key) || (key, &**value) == ("gssencmode", "require") => {
                return Err(Error::invalid(format_args!(
                    "a copy over SQL cannot check what {key}={value} asks for: leave that out, \
                     and use sslmode=verify-full or channel_binding=require"
                )));
            }
            key if tls::SETTINGS.contains(&key) || WITHOUT_EFFECT.contains(&key) => continue,
            "keepalives_count" => "keepalives_retries",
            key => key,
        };
        plain.insert(key.into(), value.clone());
    }
    let parsed = settings::write(plain.iter()).parse();
    parsed.map_err(|error| Error::invalid(failure(error)))
}

fn service_settings(service: &str) -> Result<Vec<(String, String)>> {
    let own = variable("PGSERVICEFILE").map(PathBuf::from).or_else(|| in_home(".pg_service.conf"));
    let shared = PathBuf::from(variable("PGSYSCONFDIR").unwrap_or("/etc/postgresql-common".into()));
    let heading = format!("[{service}]");
    for path in own.into_iter().chain([shared.join("pg_service.conf")]).filter(|it| it.exists()) {
        let text = fs::read_to_string(&path).context(path.display())?;
        let mut lines = text.lines().map(str::trim).filter(|line| !line.starts_with('#'));
        if lines.any(|line| line == heading) {
            let pairs =
                lines.take_while(|it| !it.starts_with('[')).filter_map(|it| it.split_once('='));
            return Ok(pairs.map(|(key, value)| (key.into(), value.into())).collect());
        }
    }
    Err(Error::invalid(format_args!("no service file defines the service {service:?}")))
}

/// Those of a line of the password file, in which a backslash protects the next letter.
fn fields(line: &str) -> Vec<String> {
    let (mut fields, mut field, mut letters) = (Vec::new(), String::new(), line.chars());
    while let Some(letter) = letters.next() {
        match letter {
            ':' => fields.push(std::mem::take(&mut field)),
            '\\' => field.push(letters.next().unwrap_or('\\')),
            _ => field.push(letter),
        }
    }
    fields.push(field);
    fields
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

pub fn in_home(path: &str) -> Option<PathBuf> {
    std::env::home_dir().map(|home| home.join(path))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn parse(text: &str) -> Settings {
        settings::parse(text).unwrap()
    }

    #[test]
    fn a_setting_keeps_its_meaning_or_is_refused_by_name() {
        let given = "keepalives_count=5 tcp_user_timeout=1500 gssencmode=disable client_encoding=x";
        let taken = config(&parse(given)).unwrap();
        assert_eq!(taken.get_keepalives_retries(), Some(5));
        assert_eq!(taken.get_tcp_user_timeout(), Some(&Duration::from_millis(1500)));
        for key in ["gssencmode", "require_auth", "sslcrl", "sslmod"] {
            let refusal = config(&parse(&format!("{key}=require"))).unwrap_err();
            assert!(refusal.to_string().contains(key), "{refusal}");
        }
    }

    #[test]
    fn only_the_server_that_was_reached_is_left() {
        let mut settings = parse("host=a,b hostaddr=127.0.0.1,127.0.0.2 port=1,2");
        assert!(leave_a_choice(&settings));
        pin(&mut settings, ["b", "2", "me"]);
        let pinned = "host=b hostaddr=127.0.0.2 port=2 user=me target_session_attrs=any";
        assert_eq!((leave_a_choice(&settings), settings), (false, parse(pinned)));
    }
}

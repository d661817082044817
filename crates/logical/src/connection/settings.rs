//! libpq's two syntaxes for a connection. `tokio-postgres` refuses the settings that name
//! certificates, so a connection string is taken apart here.

use std::collections::BTreeMap;

use percent_encoding::percent_decode_str;

pub type Settings = BTreeMap<String, String>;

pub fn parse(text: &str) -> Option<Settings> {
    match text.strip_prefix("postgresql://").or(text.strip_prefix("postgres://")) {
        Some(url) => parse_url(url),
        None => parse_pairs(text),
    }
}

/// As `key='value'` pairs.
pub fn write<'a>(settings: impl Iterator<Item = (&'a String, &'a String)>) -> String {
    let quoted = |value: &str| value.replace('\\', r"\\").replace('\'', r"\'");
    Vec::from_iter(settings.map(|(key, value)| format!("{key}='{}'", quoted(value)))).join(" ")
}

fn parse_url(url: &str) -> Option<Settings> {
    let credentials = url.split_once('@').filter(|(before, _)| !before.contains('/'));
    let (credentials, rest) = credentials.unwrap_or(("", url));
    let (user, password) = credentials.split_once(':').unwrap_or((credentials, ""));
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (servers, database) = rest.split_once('/').unwrap_or((rest, ""));
    let (hosts, ports): (Vec<_>, Vec<_>) = (servers.split(','))
        .map(|it| it.rsplit_once(':').filter(|_| !it.ends_with(']')).unwrap_or((it, "")))
        .map(|(host, port)| (host.trim_matches(['[', ']']), port))
        .unzip();
    let (hosts, ports) = (hosts.join(","), ports.join(","));
    let keys = ["user", "password", "host", "port", "dbname"];
    let parts = keys.into_iter().zip([user, password, &hosts, &ports, database]);
    let query = query.split('&').filter(|it| !it.is_empty()).map(|it| it.split_once('='));
    let decode = |text| Some(percent_decode_str(text).decode_utf8().ok()?.into_owned());
    let pairs = parts.filter(|(_, value)| !value.is_empty()).map(Some).chain(query);
    pairs.map(|pair| Some((decode(pair?.0)?, decode(pair?.1)?))).collect()
}

fn parse_pairs(mut text: &str) -> Option<Settings> {
    let mut settings = Settings::new();
    while !text.trim().is_empty() {
        let (key, rest) = text.split_once('=')?;
        let quoted = rest.trim_start().strip_prefix('\'');
        let (mut letters, mut value) = (quoted.unwrap_or(rest.trim_start()).chars(), String::new());
        loop {
            match (letters.next(), quoted) {
                (Some('\\'), _) => value.push(letters.next()?),
                (Some('\''), Some(_)) | (None, None) => break,
                (Some(letter), None) if letter.is_whitespace() => break,
                (letter, _) => value.push(letter?),
            }
        }
        settings.insert(key.trim().into(), value);
        text = letters.as_str();
    }
    Some(settings)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_syntaxes_give_the_same_settings() {
        let url = parse("postgres://me:it%27s%20%5C@[::1]:1,db:2/shop?sslrootcert=a%20b").unwrap();
        let pairs =
            r"user=me password = 'it\'s \\' host=::1,db port=1,2 dbname=shop sslrootcert=a\ b";
        assert_eq!(parse(pairs).unwrap(), url);
        assert_eq!(parse(&write(url.iter())).unwrap(), url);
        assert_eq!(write(parse("postgresql:///?host=/a@b").unwrap().iter()), "host='/a@b'");
        for broken in ["host='open", "shop", "postgresql://db?sslmode", "mysql://db"] {
            assert_eq!(parse(broken), None, "{broken}");
        }
    }
}

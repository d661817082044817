//! Reads an operator's settings as Postgres reads the lines of `postgresql.conf`.

use std::str::FromStr;
use std::sync::LazyLock;

use regex::{Captures, Regex};
use silt_base::{Error, Result};

/// One entry with its separator. Unlike in Postgres's file, a bare value may have spaces and commas.
static ENTRY: LazyLock<Regex> = LazyLock::new(|| {
    let entry = r"(?x) ^ [\ \t\u{feff}]*
        (?: (?<name> [A-Za-z_][\w.]* ) [\ \t]* = [\ \t]*
            (?: ' (?<quoted> (?: [^'\\\n] | '' | \\. )* ) '
              | (?<bare> (?: [^'‘’“”;\#\s] [^';\#\n]*? )? ) ) )?
        [\ \t\r]* (?: \# [^;\n]* )? (?: [;\n] | $ )";
    Regex::new(entry).expect("a fixed pattern")
});
static ESCAPE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"''|\\([0-7]{1,3})|\\(.)").expect("a fixed pattern"));

/// Names in lower case, and values without their quotes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettingList(pub Vec<(String, String)>);

impl FromStr for SettingList {
    type Err = Error;

    fn from_str(mut text: &str) -> Result<Self> {
        let mut settings = Vec::new();
        while !text.is_empty() {
            let entry = ENTRY.captures(text).ok_or_else(|| refusal(text))?;
            if let Some(name) = entry.name("name") {
                let value = match entry.name("quoted") {
                    Some(quoted) => ESCAPE.replace_all(quoted.as_str(), unescape).into_owned(),
                    None => entry["bare"].to_owned(),
                };
                settings.push((name.as_str().to_ascii_lowercase(), value));
            }
            text = &text[entry[0].len()..];
        }
        Ok(Self(settings))
    }
}

fn refusal(rest: &str) -> Error {
    let entry = rest.split([';', '\n']).next().unwrap_or_default().trim();
    Error::invalid(format_args!(
        "{entry:?} is not a setting like work_mem=8MB or search_path='shop, public'; a value with \
         a quote, a # or a ; must stand between straight single quotes"
    ))
}

fn unescape(escape: &Captures) -> String {
    let octal = escape.get(1).and_then(|digits| u8::from_str_radix(digits.as_str(), 8).ok());
    match (octal, escape.get(2).map(|it| it.as_str())) {
        (Some(byte), _) => char::from(byte).to_string(),
        (_, Some("b")) => "\u{8}".into(),
        (_, Some("f")) => "\u{c}".into(),
        (_, Some("n")) => "\n".into(),
        (_, Some("r")) => "\r".into(),
        (_, Some("t")) => "\t".into(),
        (_, other) => other.unwrap_or("'").into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Vec<String> {
        let list: SettingList = text.parse().unwrap();
        list.0.into_iter().map(|(name, value)| format!("{name}<{value}>")).collect()
    }

    #[test]
    fn a_line_of_postgresql_conf_means_what_it_does_there() {
        for (text, meaning) in [
            ("search_path = 'shop, public'", "search_path<shop, public>"),
            ("search_path = '\"$user\", public'\t# it's a path", "search_path<\"$user\", public>"),
            ("search_path=\"$user\", public ", "search_path<\"$user\", public>"),
            ("TimeZone = Asia/Tokyo # here", "timezone<Asia/Tokyo>"),
            (r"shop.motto='it''s; #1, \'so\' \\ \101\t'", "shop.motto<it's; #1, 'so' \\ A\t>"),
            ("cluster_name=''", "cluster_name<>"),
            ("cluster_name=", "cluster_name<>"),
        ] {
            assert_eq!(read(text), [meaning]);
        }
    }

    #[test]
    fn semicolons_and_line_breaks_separate_settings() {
        for text in
            ["a=1;b='2';", "\u{feff}# first\r\na = 1 # one\r\n\r\nb = '2'\r\n", "a=1 # x; b=2"]
        {
            assert_eq!(read(text), ["a<1>", "b<2>"]);
        }
    }

    #[test]
    fn what_could_be_misread_is_refused_by_name() {
        for entry in ["jit", "jit='off", "path='a', 'b'", "path=‘a, b’", "path=a, 'b'", "a b=1"]
        {
            let error = format!("a=1;{entry};b=2").parse::<SettingList>().unwrap_err();
            assert!(error.to_string().contains(&format!("{entry:?}")), "{error}");
        }
    }
}

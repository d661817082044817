//! Reads an operator's settings as Postgres reads the lines of `postgresql.conf`.

use std::str::FromStr;
use std::sync::LazyLock;

use regex::{Regex, bytes};
use silt_base::{Error, Result};

/// One entry with its separator. Unlike in Postgres's file, a bare value may have spaces and commas.
static ENTRY: LazyLock<Regex> = LazyLock::new(|| {
    let entry = r"(?x) ^ [\ \t\u{feff}]*
        (?: (?<name> [A-Za-z_][\w.]* ) [\ \t]* = [\ \t]*
            (?: ' (?<quoted> (?: [^'\\\n] | '' | \\. )* ) '
              | (?<bare> (?: [^'‘’“”;\#\s] [^';\#\n]*? )? ) ) )?
        [\ \t\r]* (?<comment> \# .* )? (?: [;\n] | $ )";
    Regex::new(entry).expect("a fixed pattern")
});
/// To Postgres this is still the comment, but in a list with semicolons it is the next setting.
static AFTER_COMMENT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r";\s*([A-Za-z_][\w.]*)\s*=").expect("a fixed pattern"));
static ESCAPE: LazyLock<bytes::Regex> =
    LazyLock::new(|| bytes::Regex::new(r"''|\\([0-7]{1,3})|\\(.)").expect("a fixed pattern"));

/// Names in lower case, and values without their quotes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettingList(pub Vec<(String, String)>);

impl FromStr for SettingList {
    type Err = Error;

    fn from_str(mut text: &str) -> Result<Self> {
        let mut settings = Vec::new();
        while !text.is_empty() {
            let entry = ENTRY.captures(text).ok_or_else(|| refusal(text))?;
            let comment = entry.name("comment").map_or("", |it| it.as_str());
            if let Some(hidden) = AFTER_COMMENT.captures(comment) {
                return Err(Error::invalid(format_args!(
                    "{} may or may not be part of the comment {comment:?}; put each setting on a \
                     line of its own, and a value with a # between single quotes",
                    &hidden[1]
                )));
            }
            if let Some(name) = entry.name("name") {
                let value = match entry.name("quoted") {
                    Some(quoted) => unquote(quoted.as_str())?,
                    None if entry["bare"].is_empty() && !comment.is_empty() => {
                        return Err(refusal(text));
                    }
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

/// An octal escape is a byte, and several may make one character.
fn unquote(quoted: &str) -> Result<String> {
    String::from_utf8(ESCAPE.replace_all(quoted.as_bytes(), unescape).into_owned())
        .map_err(|_| Error::invalid(format_args!("the escapes in '{quoted}' are not UTF-8")))
}

fn unescape(escape: &bytes::Captures) -> Vec<u8> {
    let [octal, other] = [1, 2].map(|group| escape.get(group).map(|it| it.as_bytes()));
    match (octal, other) {
        (Some(digits), _) => vec![digits.iter().fold(0, |byte, digit| byte << 3 | (digit - b'0'))],
        (_, Some(b"b")) => b"\x08".into(),
        (_, Some(b"f")) => b"\x0c".into(),
        (_, Some(b"n")) => b"\n".into(),
        (_, Some(b"r")) => b"\r".into(),
        (_, Some(b"t")) => b"\t".into(),
        (_, other) => other.unwrap_or(b"'").into(),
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
            (r"shop.name='caf\303\251 \é'", "shop.name<café é>"),
            ("cluster_name=''", "cluster_name<>"),
            ("cluster_name=", "cluster_name<>"),
        ] {
            assert_eq!(read(text), [meaning]);
        }
    }

    #[test]
    fn semicolons_and_line_breaks_separate_settings() {
        for text in [
            "a=1;b='2';",
            "\u{feff}# first\r\na = 1 # one\r\n\r\nb = '2'\r\n",
            "#c = 3 # defaults to 'x'; use '*' for all\na = 1 # was 0; see below\nb = 2 # in kB;",
        ] {
            assert_eq!(read(text), ["a<1>", "b<2>"]);
        }
    }

    #[test]
    fn a_comment_that_may_hide_a_setting_or_a_value_is_refused() {
        for text in ["a=1 # x; b=2", "#a = 1; b = 2\nc = 3", "shop.color=#fff;b=2"] {
            let error = text.parse::<SettingList>().unwrap_err().to_string();
            assert!(error.contains("b may or may not be part of the comment"), "{error}");
        }
        let error = "shop.color=#fff".parse::<SettingList>().unwrap_err().to_string();
        assert!(error.contains("\"shop.color=#fff\" is not a setting"), "{error}");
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

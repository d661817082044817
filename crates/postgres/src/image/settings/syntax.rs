//! The syntax of `postgresql.conf` and of `postmaster.opts`.

/// Whether Postgres would read all of `text` as the name of a setting.
pub fn is_name(text: &str) -> bool {
    text.split('.').all(|part| !part.is_empty() && part.bytes().all(is_of_word))
}

fn is_of_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii() || b"_$".contains(&byte)
}

/// A line that Postgres would refuse.
#[derive(Debug, PartialEq)]
pub struct Malformed;

/// The name, in lower case, and the value that a line of a configuration file gives, if any.
pub fn assignment(line: &[u8]) -> Result<Option<(String, String)>, Malformed> {
    let is_end = |rest: &[u8]| rest.trim_ascii_start().first().is_none_or(|it| *it == b'#');
    if is_end(line) {
        return Ok(None);
    }
    let (name, rest) = take_while(line.trim_ascii_start(), |it| is_of_word(it) || it == b'.');
    let rest = rest.trim_ascii_start();
    let rest = rest.strip_prefix(b"=").unwrap_or(rest).trim_ascii_start();
    let (value, rest) = match rest.strip_prefix(b"'") {
        Some(quoted) => unquote(quoted)?,
        None if is_end(rest) || b":/".contains(&rest[0]) => return Err(Malformed),
        None => {
            let (word, rest) = take_while(rest, |it| is_of_word(it) || b"+-./:".contains(&it));
            (word.to_vec(), rest)
        }
    };
    let [name, value] = [name, &value].map(|it| String::from_utf8_lossy(it).into_owned());
    let is_whole = is_name(&name) && is_end(rest);
    is_whole.then(|| Some((name.to_ascii_lowercase(), value))).ok_or(Malformed)
}

fn take_while(text: &[u8], belongs: impl Fn(u8) -> bool) -> (&[u8], &[u8]) {
    text.split_at(text.iter().position(|it| !belongs(*it)).unwrap_or(text.len()))
}

/// The value that begins at `rest`, and what follows its closing quote.
fn unquote(mut rest: &[u8]) -> Result<(Vec<u8>, &[u8]), Malformed> {
    let mut value = Vec::new();
    loop {
        let byte;
        (byte, rest) = match rest {
            [] => return Err(Malformed),
            [b'\'', b'\'', after @ ..] => (b'\'', after),
            [b'\'', after @ ..] => return Ok((value, after)),
            [b'\\', b'0'..=b'7', ..] => {
                let octal = &rest[1..rest.len().min(4)];
                let (digits, _) = take_while(octal, |it| matches!(it, b'0'..=b'7'));
                let byte = digits.iter().fold(0, |sum, it| (sum << 3) | (it - b'0'));
                (byte, &rest[1 + digits.len()..])
            }
            [b'\\', letter, after @ ..] => {
                let place = b"bfnrt".iter().position(|it| it == letter);
                (place.map_or(*letter, |it| b"\x08\x0c\n\r\t"[it]), after)
            }
            [byte, after @ ..] => (*byte, after),
        };
        value.push(byte);
    }
}

/// What a server's last start was told on its command line.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommandLine {
    /// The argument of `-D`, which may also be a directory of configuration files alone.
    pub directory: Option<String>,
    /// By name, in lower case.
    pub settings: Vec<(String, String)>,
}

impl CommandLine {
    /// Postgres writes its program, and then each argument between quotes, with nothing escaped.
    pub fn parse(text: &str) -> Self {
        let quoted = text.trim_end().split_once(" \"").and_then(|it| it.1.strip_suffix('"'));
        let (mut arguments, mut line) =
            (quoted.unwrap_or_default().split("\" \""), Self::default());
        while let Some(argument) = arguments.next() {
            let (option, attached) = argument.split_at_checked(2).unwrap_or_default();
            let mut value = || if attached.is_empty() { arguments.next() } else { Some(attached) };
            match option {
                "-D" => line.directory = value().map(String::from),
                "-c" | "--" => line.settings.extend(value().and_then(|it| {
                    let (name, value) = it.split_once('=')?;
                    Some((name.to_ascii_lowercase().replace('-', "_"), value.into()))
                })),
                "-e" => line.settings.push(("datestyle".into(), "iso, dmy".into())),
                _ => {}
            }
        }
        line
    }

    /// The last value that it gives to a setting.
    pub fn value(&self, name: &str) -> Option<&str> {
        self.settings.iter().rev().find(|it| it.0 == name).map(|it| &*it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_read_as_postgres_reads_them() {
        for (line, name, value) in [
            ("TimeZone = Asia/Tokyo# east", "timezone", "Asia/Tokyo"),
            ("\textra_float_digits -3\r", "extra_float_digits", "-3"),
            (r"app.motto='it''s # \'\101\t\\' # so", "app.motto", "it's # 'A\t\\"),
            ("search_path = ''", "search_path", ""),
        ] {
            assert_eq!(assignment(line.as_bytes()), Ok(Some((name.into(), value.into()))));
        }
        assert_eq!(assignment(b"  # port = 1"), Ok(None));
        for line in ["port =", "datestyle = iso, dmy", "a = 'open", "= 1", "root:x:0", "a. = 1"] {
            assert_eq!(assignment(line.as_bytes()), Err(Malformed), "{line}");
        }
    }

    #[test]
    fn a_command_line_has_three_ways_to_give_a_setting() {
        let text = r#"/bin/postgres "-D" "/a b" "-h" "" "-c" "search_path="A", "B"" "-cx.y=1" "--Config-File=/c""#;
        let settings = [("search_path", r#""A", "B""#), ("x.y", "1"), ("config_file", "/c")];
        let settings = settings.map(|(name, value)| (name.into(), value.into())).into();
        assert_eq!(
            CommandLine::parse(&format!("{text}\n")),
            CommandLine { directory: Some("/a b".into()), settings }
        );
        assert_eq!(CommandLine::parse("/bin/postgres\n"), CommandLine::default());
    }
}

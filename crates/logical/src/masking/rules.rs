//! The rules file: a TOML table for each of the source's, with a line for each column.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::path::Path;

use serde::Deserialize;
use silt_base::{Context, Error, Result};
use toml::Spanned;

use crate::printable;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum Rule {
    Keep,
    Hash,
    Hide,
    Value(String),
}

impl TryFrom<toml::Value> for Rule {
    type Error = &'static str;

    fn try_from(written: toml::Value) -> Result<Self, Self::Error> {
        let table = written.as_table().filter(|table| table.len() == 1);
        match (written.as_str(), table.and_then(|table| table.get("value")?.as_str())) {
            (Some("keep"), _) => Ok(Self::Keep),
            (Some("hash"), _) => Ok(Self::Hash),
            (Some("hide"), _) => Ok(Self::Hide),
            (_, Some(value)) => Ok(Self::Value(value.into())),
            _ => Err(r#"a rule is "keep", "hash", "hide" or { value = "text" }"#),
        }
    }
}

pub type Named<T> = BTreeMap<Spanned<String>, T>;

pub struct Rules {
    file: String,
    text: String,
    /// By schema, table and column.
    pub(super) schemas: Named<Named<Named<Rule>>>,
}

impl Rules {
    pub fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).context(path.display())?;
        Self::parse(path.display().to_string(), text)
    }

    fn parse(file: String, text: String) -> Result<Self> {
        let blank = Self { file, text, schemas: Named::new() };
        match toml::from_str::<Named<_>>(&blank.text) {
            // A failed draft leaves such a file, and a refresh with it would empty every table.
            Ok(schemas) if schemas.is_empty() => Err(blank.mistake(0..0, "there are no rules")),
            Ok(schemas) => Ok(Self { schemas, ..blank }),
            Err(error) => {
                let why = match error.message() {
                    why if why.ends_with("expected a map") => {
                        "a rule belongs under a schema and a table, as in [public.users]"
                    }
                    why => why,
                };
                Err(blank.mistake(error.span().unwrap_or_default(), why))
            }
        }
    }

    pub(super) fn mistake(&self, place: Range<usize>, why: impl Display) -> Error {
        let line = 1 + self.text.bytes().take(place.start).filter(|it| *it == b'\n').count();
        Error::invalid(printable(&format!("{}, line {line}: {why}", self.file)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_from_windows_reads_the_same() {
        let text = "[public.\"a.b\"]\nid = 'keep' # integer\n\nborn = { value = \"2000-01-01\" }\n";
        let [plain, windows] = [text.into(), format!("\u{feff}{}", text.replace('\n', "\r\n"))]
            .map(|text| Rules::parse("rules".into(), text).unwrap().schemas);
        assert_eq!(plain["public"]["a.b"]["born"], Rule::Value("2000-01-01".into()));
        assert_eq!(plain, windows);
    }

    #[test]
    fn a_mistake_is_refused_with_its_line() {
        for (third, why) in [
            ("email = 'hsah'", "line 3: a rule is"),
            ("email = { value = 'a', keep = true }", "line 3: a rule is"),
            ("email = hash", "line 3: "),
            ("id = 'hash'", "line 3: duplicate key"),
            ("[orders]\nid = 'keep'", "line 4: a rule belongs under"),
        ] {
            let text = format!("[public.users]\nid = 'keep'\n{third}\n");
            let error = Rules::parse("rules".into(), text).err().unwrap().to_string();
            assert!(error.contains(why), "{error}");
        }
        assert!(Rules::parse("rules".into(), "# nothing\n".into()).is_err());
    }
}

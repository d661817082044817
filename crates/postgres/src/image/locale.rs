//! The locale by which a new tenant sorts text.

use std::str::FromStr;

use silt_base::{Error, Result};

const LENGTH_MAX: usize = 100;

/// A language tag such as `en-US` or `de-u-co-phonebk`: only letters, digits and hyphens.
#[derive(Clone, Debug)]
pub struct IcuLocale(String);

impl IcuLocale {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Has a row if ICU knows the language. Postgres 15 would silently sort any other like `und`.
    pub(super) fn language_query(&self) -> String {
        let language = self.0.split('-').next().unwrap_or_default().to_lowercase();
        format!("SELECT oid FROM pg_collation WHERE collname = '{language}-x-icu'")
    }
}

impl FromStr for IcuLocale {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let tag = text.replace('_', "-");
        let is_subtag =
            |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphanumeric());
        if tag.len() > LENGTH_MAX || !tag.split('-').all(is_subtag) {
            return Err(Error::invalid("an ICU locale is a language tag, such as en-US or de"));
        }
        Ok(Self(tag))
    }
}

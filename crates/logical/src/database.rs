//! Gives a branch's database the source's encoding and locale.

use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use silt_base::Result;
use silt_postgres::image::APP_DATABASE;

use crate::connection::{Server, Session};
use crate::plan::Omission;
use crate::rehearsal::refusal;

#[derive(Clone, PartialEq, Eq, Deserialize)]
pub struct Database {
    pub major: u32,
    pub encoding: String,
    collation: String,
    ctype: String,
    provider: Provider,
    locale: String,
    icu_rules: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
enum Provider {
    #[serde(rename = "c")]
    Libc,
    #[serde(rename = "i")]
    Icu,
    #[serde(rename = "b")]
    Builtin,
}

impl Database {
    pub async fn of(session: &Session) -> Result<Self> {
        session.row(include_str!("sql/database.sql")).await
    }

    /// Makes the branch's empty database anew, unless it is like this already. Returns Postgres's
    /// reason if it cannot.
    pub async fn create(&self, branch: &Server) -> Result<Option<String>> {
        // An empty branch's databases are all alike.
        let session = branch.with("dbname", "postgres").connect("").await?;
        if *self == (Self { major: self.major, ..Self::of(&session).await? }) {
            let exists = format!("SELECT FROM pg_database WHERE datname = '{APP_DATABASE}'");
            if !session.rows::<serde::de::IgnoredAny>(&exists).await?.is_empty() {
                return Ok(None);
            }
        }
        session.run(&format!("DROP DATABASE IF EXISTS {APP_DATABASE}")).await?;
        refusal(&session, &self.statement()).await
    }

    /// Like [`Self::create`], but changes into the nearest locale that the branch's host has.
    pub async fn create_nearest(&mut self, branch: &Server) -> Result<Option<Omission>> {
        let Some(why) = self.create(branch).await? else { return Ok(None) };
        let own = if self.provider == Provider::Libc { &self.collation } else { &self.locale };
        let what = format!("the locale {own}");
        let plain = if self.encoding == "UTF8" { "C.UTF-8" } else { "C" };
        if self.provider == Provider::Libc && !matches!(&*self.collation, "C" | "POSIX") {
            let language = self.collation.split(['.', '@']).next().unwrap_or_default();
            (self.provider, self.locale) = (Provider::Icu, language.replace('_', "-"));
        }
        (self.collation, self.ctype) = (plain.into(), plain.into());
        if self.provider != Provider::Libc && self.create(branch).await?.is_none() {
            let why = format!("{why}; text sorts as {} without the C library", self.locale);
            return Ok(Some(Omission::new(&what, &why)));
        }
        (self.provider, self.locale, self.icu_rules) = (Provider::Libc, String::new(), None);
        match self.create(branch).await? {
            Some(why) => Err(silt_base::Error::invalid(why)),
            None => {
                let why = format!("{why}; text sorts by code point");
                Ok(Some(Omission { is_essential: true, ..Omission::new(&what, &why) }))
            }
        }
    }

    fn statement(&self) -> String {
        let [encoding, collation, ctype, locale] =
            [&self.encoding, &self.collation, &self.ctype, &self.locale]
                .map(|it| escape_literal(it));
        let provider = match (self.provider, self.icu_rules.as_deref().map(escape_literal)) {
            (Provider::Libc, _) => "libc".into(),
            (Provider::Icu, None) => format!("icu ICU_LOCALE {locale}"),
            (Provider::Icu, Some(rules)) => format!("icu ICU_LOCALE {locale} ICU_RULES {rules}"),
            (Provider::Builtin, _) => format!("builtin BUILTIN_LOCALE {locale}"),
        };
        format!(
            "CREATE DATABASE {APP_DATABASE} TEMPLATE template0 ENCODING {encoding} \
             LC_COLLATE {collation} LC_CTYPE {ctype} LOCALE_PROVIDER {provider}"
        )
    }
}

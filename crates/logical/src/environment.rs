//! The settings under which the source computes values.

mod custom;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use serde::Deserialize;
use serde::de::IgnoredAny;
use silt_base::Result;
use silt_postgres::image::{
    ANSWER_SETTINGS, APP_DATABASE, is_essential_setting, omission_of_settings,
};

use crate::connection::Session;
use crate::plan::Omission;
use crate::step::{Phase, Step};

/// Rows and definitions are written for the reader's values of these, and others would misread them.
const READ_CONSTANTS: [&str; 3] = ["array_nulls", "lc_monetary", "xmloption"];
/// The reading role's own settings, which hide the server's.
const OF_READER: [&str; 3] = ["user", "database user", "client"];
const OF_SERVER: [&str; 2] = ["configuration file", "command line"];
/// Every session of ours gives this one itself, so none can see the server's.
const CLIENT_ENCODING: &str = "client_encoding";
/// Readers often have their own search path or styles of output. These two change which rows match.
const DECIDE_ROWS: [&str; 2] = ["timezone", "default_text_search_config"];
/// Has a row if the reading role is the application's own. Its settings then made the source's rows
/// and come along with it, and they cannot be reset without changing production.
const READER_OWNS_TABLES: &str = "SELECT FROM pg_catalog.pg_class JOIN pg_catalog.pg_roles owner
    ON owner.oid = relowner WHERE rolname = session_user AND NOT rolsuper AND relkind = 'r' LIMIT 1";

#[derive(Deserialize)]
struct Setting {
    name: String,
    value: String,
    /// The catalog has it, for every role.
    is_stored: bool,
    is_of_server: bool,
}

/// What a role with no settings of its own gets in the source's database.
pub struct Environment {
    settings: Vec<Setting>,
    /// Those of the server that do not come along.
    omissions: Vec<Omission>,
}

impl Environment {
    /// `source` must be in a transaction, and have no other statement under way.
    pub async fn of(source: &Session) -> Result<Self> {
        #[derive(Deserialize)]
        struct Origin {
            name: String,
            source: String,
        }
        source.run("SAVEPOINT reader; RESET ALL").await?;
        let origins: Vec<Origin> = source
            .rows("SELECT pg_catalog.lower(name) AS name, source FROM pg_catalog.pg_settings")
            .await?;
        source.run("ROLLBACK TO reader; RELEASE reader").await?;
        let is_of_reader = |name: &str| {
            let origin = origins.iter().find(|it| it.name == name);
            origin.is_some_and(|it| OF_READER.contains(&&*it.source))
        };
        let names =
            ANSWER_SETTINGS.into_iter().filter(|it| *it != CLIENT_ENCODING && !it.contains('.'));
        let names = format!("{{{}}}", Vec::from_iter(names).join(","));
        let query = include_str!("sql/effective_settings.sql").replace(":names", &names);
        let mut settings: Vec<Setting> = source.rows(&query).await?;
        let can_be_reset = source.rows::<IgnoredAny>(READER_OWNS_TABLES).await?.is_empty();
        let hidden = settings.extract_if(.., |it| !it.is_stored && is_of_reader(&it.name));
        let mut omissions = Vec::from_iter(hidden.map(|it| Omission {
            is_essential: can_be_reset && DECIDE_ROWS.contains(&&*it.name),
            ..hidden_by_reader(&it.name)
        }));
        let configured = origins.iter().filter(|it| OF_SERVER.contains(&&*it.source));
        let dropped = configured.map(|it| &*it.name).filter(|it| !ANSWER_SETTINGS.contains(it));
        omissions.extend(omission_of_settings(dropped));
        Ok(Self { settings, omissions })
    }

    pub fn stored_values(&mut self) -> impl Iterator<Item = &mut String> {
        self.settings.iter_mut().filter(|it| it.is_stored).map(|it| &mut it.value)
    }

    pub fn omissions(&self) -> impl Iterator<Item = Omission> {
        self.omissions.iter().cloned()
    }

    /// Gives the branch's database what the source has from its server, where the branch's differs.
    pub fn steps(&self) -> impl Iterator<Item = Step> {
        self.settings.iter().filter(|it| it.is_of_server).map(|setting| {
            let [name, value] = [&setting.name, &setting.value].map(|it| escape_literal(it));
            let block = format!(
                "BEGIN IF {value} IS DISTINCT FROM
                    (SELECT reset_val FROM pg_settings WHERE lower(name) = {name})
                THEN PERFORM set_config({name}, {value}, true);
                    ALTER DATABASE {APP_DATABASE} SET {} FROM CURRENT;
                END IF; END",
                escape_identifier(&setting.name)
            );
            let what = format!("the server's {}", setting.name);
            let step = Step::new(Phase::Settings, what, format!("DO {}", escape_literal(&block)));
            Step { is_essential: is_essential_setting(&setting.name), ..step }
        })
    }

    /// Puts the rest of a transaction under these settings.
    pub fn for_queries(&self) -> String {
        enter(self.settings.iter()) + "SET LOCAL row_security = on;"
    }

    /// Has the values that a transaction has for these settings last for the rest of its session.
    pub fn keep(&self) -> String {
        let names = self.settings.iter().map(|it| &*it.name).chain(["search_path"]);
        String::from_iter(names.map(escape_literal).map(|name| {
            format!(
                "SELECT pg_catalog.set_config({name}, it, false)
                FROM pg_catalog.current_setting({name}, true) it WHERE it IS NOT NULL;"
            )
        }))
    }

    /// Like [`Self::for_queries`], for statements that also read the source's text.
    pub fn for_loading(&self) -> String {
        enter(self.settings.iter().filter(|it| !READ_CONSTANTS.contains(&&*it.name)))
    }
}

fn hidden_by_reader(name: &str) -> Omission {
    let why = "the reading role or its URL has a value of its own, which hides it";
    Omission::new(&format!("the server's {name}"), why)
}

/// A value that the branch refuses is passed over here, and named by the step that would store it.
fn enter<'a>(settings: impl Iterator<Item = &'a Setting>) -> String {
    let attempts = String::from_iter(settings.map(|setting| {
        let [name, value] = [&setting.name, &setting.value].map(|it| escape_literal(it));
        format!(
            "BEGIN PERFORM pg_catalog.set_config({name}, {value}, true);
            EXCEPTION WHEN data_exception OR syntax_error_or_access_rule_violation THEN END;"
        )
    }));
    format!("DO {};\n", escape_literal(&format!("BEGIN {attempts} END")))
}

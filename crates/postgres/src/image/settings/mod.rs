//! Gives an imported tenant those settings of its source's server on which answers depend.
//!
//! A compute has no configuration files of the tenant's, so they are stored as by `ALTER ROLE ALL SET`.
//! Like a server's configuration, that holds in every database, later ones too, and yields to
//! whatever is set for a database or a role.

mod files;
mod running;
mod stopped;
mod syntax;

use std::collections::{BTreeMap, BTreeSet};

use silt_base::Result;

use super::staging::{StagingDirectory, TEMPLATE_DATABASE};
use super::{Omission, SuperuserAccess};

/// The settings of Postgres and of common extensions that change what a statement returns or stores.
pub const ANSWER_SETTINGS: [&str; 30] = [
    "array_nulls",
    "backslash_quote",
    "bytea_output",
    "client_encoding",
    "datestyle",
    "default_text_search_config",
    "default_transaction_deferrable",
    "default_transaction_isolation",
    "extra_float_digits",
    "gin_fuzzy_search_limit",
    "intervalstyle",
    "lc_monetary",
    "lc_numeric",
    "lc_time",
    "quote_all_identifiers",
    "search_path",
    "session_replication_role",
    "standard_conforming_strings",
    "timezone",
    "timezone_abbreviations",
    "transform_null_equals",
    "xmlbinary",
    "xmloption",
    "hnsw.ef_search",
    "hnsw.iterative_scan",
    "ivfflat.probes",
    "pg_trgm.similarity_threshold",
    "pg_trgm.strict_word_similarity_threshold",
    "pg_trgm.word_similarity_threshold",
    "plpgsql.variable_conflict",
];
/// What Postgres has without a configuration, for each of [`crate::directory::ANSWER_DEFAULTS`].
const BUILT_IN: [(&str, &str); 3] = [
    ("timezone", "GMT"),
    ("datestyle", "iso, mdy"),
    ("default_text_search_config", "pg_catalog.simple"),
];
/// The control file brings this one along.
const IN_CONTROL_FILE: &str = "track_commit_timestamp";
/// Every compute has settings of its own that begin with these.
const PREFIXES_OF_COMPUTES: [&str; 2] = ["pg_stat_statements", "silt"];

/// The settings that a server was given.
#[derive(Clone, Default, Hash)]
pub struct ServerSettings {
    /// By name, in lower case. The last value that Postgres read.
    values: BTreeMap<String, String>,
    /// Those that a running server's libraries define or hide. Few roles may read which it preloads.
    of_libraries: BTreeSet<String>,
    /// The part of the configuration that could not be read.
    pub unread: Option<Omission>,
}

/// Names those of a server's settings that are not among the [`ANSWER_SETTINGS`].
pub fn omission_of_settings<'a>(names: impl Iterator<Item = &'a str>) -> Option<Omission> {
    let names = Vec::from_iter(names).join(", ");
    let why = "compute hosts have their own; use ALTER DATABASE for any that you need";
    (!names.is_empty()).then(|| Omission::new(&format!("the server's settings {names}"), why))
}

/// Whether `name` has the form of an application's or an extension's setting, and is not Silt's.
pub fn is_custom_setting(name: &str) -> bool {
    syntax::is_name(name)
        && name.split_once('.').is_some_and(|(prefix, _)| !PREFIXES_OF_COMPUTES.contains(&prefix))
}

/// The constants that `sql` gives to `current_setting`, also from within another constant.
pub fn names_read_by(sql: &str) -> Vec<String> {
    let name = |rest: &str| {
        let argument = rest.trim_start().strip_prefix('(')?.trim_start().strip_prefix('\'')?;
        Some(argument.trim_start_matches('\'').split_once('\'')?.0.to_owned())
    };
    sql.to_ascii_lowercase().split("current_setting").skip(1).filter_map(name).collect()
}

/// Whether an import stops if it cannot keep this one. A machine has few locales, and a custom setting
/// may be for a library that it lacks.
pub fn is_essential_setting(name: &str) -> bool {
    !name.starts_with("lc_") && !name.contains('.')
}

impl ServerSettings {
    /// A host's defaults are not all Postgres's, so a server that sets none must still be given these.
    fn built_in() -> Self {
        let values = BUILT_IN.map(|(name, it)| (name.into(), it.into())).into();
        Self { values, ..Self::default() }
    }

    /// Every role can read what is stored. Every role could also read a custom setting in the source,
    /// unless a library that was preloaded there hid it.
    fn is_kept(&self, name: &str) -> bool {
        let lists = self.values.iter().filter(|(name, _)| name.ends_with("_preload_libraries"));
        let mut libraries = lists.flat_map(|(_, list)| list.split([',', '/', '.', '"', ' ']));
        let prefix = name.split('.').next();
        let is_its_library = |it: &str| [Some(it), it.strip_prefix("pg_")].contains(&prefix);
        let is_of_library = self.of_libraries.contains(name) || libraries.any(is_its_library);
        ANSWER_SETTINGS.contains(&name) || is_custom_setting(name) && !is_of_library
    }

    /// Stores those that are kept in a copy that has been sanitized, and returns the rest.
    pub fn store(self, staging: &StagingDirectory) -> Result<Vec<Omission>> {
        let all = self.values.iter().filter(|(name, _)| *name != IN_CONTROL_FILE);
        let (kept, dropped): (Vec<_>, Vec<_>) = all.partition(|(name, _)| self.is_kept(name));
        let mut omissions = Vec::from_iter(self.unread.clone());
        omissions.extend(omission_of_settings(dropped.iter().map(|(name, _)| name.as_str())));

        let mut refuse = |name: &str, why: &str| {
            let omission = Omission::new(&format!("the server's {name}"), why);
            omissions.push(Omission { is_essential: is_essential_setting(name), ..omission });
        };
        let mut script =
            "CREATE TEMPORARY TABLE wanted (name text, digits text, why text);\n\n".to_owned();
        for (name, value) in kept {
            if name == "timezone" && value.eq_ignore_ascii_case("localtime") {
                refuse(name, "`localtime` means another zone on each machine");
            } else if value.contains(char::REPLACEMENT_CHARACTER) {
                refuse(name, "its value is not UTF-8");
            } else {
                assert!(syntax::is_name(name), "the name needs no escaping");
                let digits = hex::encode(value);
                script += &format!("INSERT INTO wanted VALUES ('{name}', '{digits}');\n\n");
            }
        }
        script += include_str!("store.sql");
        let refusals = "SELECT name || ' ' || why FROM wanted WHERE why IS NOT NULL";
        for row in staging.rows(TEMPLATE_DATABASE.as_bytes(), &script, refusals)? {
            let row = String::from_utf8_lossy(&row);
            let (name, why) = row.split_once(' ').unwrap_or_default();
            refuse(name, why);
        }
        Ok(omissions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::ANSWER_DEFAULTS;

    #[test]
    fn each_default_of_a_host_is_overridden() {
        assert_eq!(BUILT_IN.map(|it| it.0), ANSWER_DEFAULTS.map(|it| it.0));
    }

    #[test]
    fn a_name_is_found_in_an_expression_and_in_dynamic_sql() {
        let sql = "CURRENT_SETTING ( 'App.Region'::text, true); 'current_setting(''a.b'')'; current_setting(c)";
        assert_eq!(names_read_by(sql), ["app.region", "a.b"]);
    }

    #[test]
    fn a_custom_setting_is_kept_unless_a_preloaded_library_or_silt_has_it() {
        let libraries = "\"$libdir/anon.so\", pg_cron,plpgsql".into();
        let values = [("shared_preload_libraries".into(), libraries)].into();
        let settings = ServerSettings { values, ..ServerSettings::default() };
        for name in ["app.region", "plpgsql.variable_conflict", "timezone"] {
            assert!(settings.is_kept(name), "{name}");
        }
        for name in ["anon.salt", "cron.host", "silt.app", "pg_stat_statements.max", "a.b'", "port"]
        {
            assert!(!settings.is_kept(name), "{name}");
        }
    }
}
